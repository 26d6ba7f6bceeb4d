package fault

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"slices"
)

// AllPeers matches every peer name in BlockInbound and BlockOutbound.
const AllPeers = "*"

const (
	maxDelayMilliseconds     = 3600 * 1000
	maxClockSkewMilliseconds = 100 * 365 * 24 * 3600 * 1000
)

// Settings is the content of a fault file. The zero value injects no fault.
type Settings struct {
	// ReplyDelayMilliseconds delays every RPC reply without limiting throughput.
	ReplyDelayMilliseconds int64 `json:"reply_delay_ms,omitempty"`
	// BlockInbound lists the peers whose RPC messages are silently discarded.
	BlockInbound []string `json:"block_inbound,omitempty"`
	// BlockOutbound lists the peers to which no RPC message is sent. A server
	// still executes their requests.
	BlockOutbound []string `json:"block_outbound,omitempty"`
	// ClockSkewMilliseconds is added to Injector.Now. It may be negative.
	ClockSkewMilliseconds int64 `json:"clock_skew_ms,omitempty"`
	// DiskFull makes a storage server's writes fail as on a full disk.
	DiskFull bool `json:"disk_full,omitempty"`
	// SyncError makes a storage server's fsync calls fail.
	SyncError bool `json:"sync_error,omitempty"`
	// SyncDelayMilliseconds adds to each of them.
	SyncDelayMilliseconds int64 `json:"sync_delay_ms,omitempty"`
	// DiskReadsPerSecond limits a storage server's reads of fragments, and DiskLatencyMilliseconds adds to each.
	DiskReadsPerSecond      int   `json:"disk_reads_per_second,omitempty"`
	DiskLatencyMilliseconds int64 `json:"disk_latency_ms,omitempty"`
	// LinkMegabitsPerSecond limits the RPC traffic of the process in each direction.
	LinkMegabitsPerSecond int `json:"link_mbit_per_second,omitempty"`
}

// WriteSettings atomically replaces the fault file at path. A running process
// applies the file when it receives SIGUSR1.
func WriteSettings(path string, settings Settings) error {
	if err := settings.validateRanges(); err != nil {
		return err
	}
	content, err := json.Marshal(settings)
	if err != nil {
		return err
	}
	temporaryPath := path + ".tmp"
	if err := os.WriteFile(temporaryPath, append(content, '\n'), 0o600); err != nil {
		return err
	}
	return os.Rename(temporaryPath, path)
}

// readSettings treats a missing or empty file as the zero Settings.
func readSettings(path string) (Settings, error) {
	var settings Settings
	content, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return Settings{}, err
	}
	decoder := json.NewDecoder(bytes.NewReader(content))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&settings); err != nil && err != io.EOF {
		return Settings{}, err
	}
	if _, err := decoder.Token(); err != io.EOF {
		return Settings{}, errors.New("unexpected data after the JSON object")
	}
	return settings, settings.validateRanges()
}

func (s Settings) validateRanges() error {
	if s.ReplyDelayMilliseconds < 0 || s.ReplyDelayMilliseconds > maxDelayMilliseconds {
		return fmt.Errorf("reply_delay_ms=%d is outside the range 0 to %d", s.ReplyDelayMilliseconds, maxDelayMilliseconds)
	}
	if s.DiskLatencyMilliseconds < 0 || s.DiskLatencyMilliseconds > maxDelayMilliseconds {
		return fmt.Errorf("disk_latency_ms=%d is outside the range 0 to %d", s.DiskLatencyMilliseconds, maxDelayMilliseconds)
	}
	if s.SyncDelayMilliseconds < 0 || s.SyncDelayMilliseconds > maxDelayMilliseconds {
		return fmt.Errorf("sync_delay_ms=%d is outside the range 0 to %d", s.SyncDelayMilliseconds, maxDelayMilliseconds)
	}
	if s.DiskReadsPerSecond < 0 || s.LinkMegabitsPerSecond < 0 {
		return fmt.Errorf("disk_reads_per_second=%d and link_mbit_per_second=%d must not be negative", s.DiskReadsPerSecond, s.LinkMegabitsPerSecond)
	}
	if s.ClockSkewMilliseconds < -maxClockSkewMilliseconds || s.ClockSkewMilliseconds > maxClockSkewMilliseconds {
		return fmt.Errorf("clock_skew_ms=%d exceeds the limit of %d in magnitude", s.ClockSkewMilliseconds, maxClockSkewMilliseconds)
	}
	return nil
}

func containsPeer(names []string, peerName string) bool {
	return slices.Contains(names, peerName) || slices.Contains(names, AllPeers)
}

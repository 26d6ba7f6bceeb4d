// Package fault injects network, clock and disk faults into a process for
// testing. Only a process started with --fault-file has an Injector.
package fault

import (
	"fmt"
	"log/slog"
	"os"
	"os/signal"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// Injector holds the active Settings. It is safe for concurrent use, and a nil
// Injector injects no fault.
type Injector struct {
	current    atomic.Pointer[snapshot]
	stopReload func()
	disk       throttle
	link       [Outbound + 1]throttle
}

type snapshot struct {
	Settings
	replaced chan struct{}
}

// noFaults is the snapshot of a nil Injector.
var noFaults snapshot

// NewInjector returns an Injector that only SetSettings changes.
func NewInjector(settings Settings) *Injector {
	injector := &Injector{}
	injector.SetSettings(settings)
	return injector
}

// OpenInjector reads the fault file at path, which need not exist, and reads
// it again on every SIGUSR1. It returns nil if path is empty.
func OpenInjector(path string) (*Injector, error) {
	if path == "" {
		return nil, nil
	}
	// Subscribing first ensures that no update between the two steps is missed.
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, syscall.SIGUSR1)
	settings, err := readSettings(path)
	if err != nil {
		signal.Stop(signals)
		return nil, fmt.Errorf("fault file %s: %w", path, err)
	}
	injector := NewInjector(settings)
	injector.stopReload = sync.OnceFunc(func() {
		signal.Stop(signals)
		close(signals)
	})
	go func() {
		for range signals {
			injector.reloadSettings(path)
		}
	}()
	return injector, nil
}

func (i *Injector) reloadSettings(path string) {
	settings, err := readSettings(path)
	if err != nil {
		slog.Error("invalid fault file; previous settings remain active", "path", path, "error", err)
		return
	}
	i.SetSettings(settings)
	slog.Warn("fault settings applied", "path", path, "settings", fmt.Sprintf("%+v", settings))
}

// Close stops reloading the fault file.
func (i *Injector) Close() {
	if i != nil && i.stopReload != nil {
		i.stopReload()
	}
}

// SetSettings replaces the active settings and takes ownership of their slices.
func (i *Injector) SetSettings(settings Settings) {
	if i == nil {
		return
	}
	if previous := i.current.Swap(&snapshot{settings, make(chan struct{})}); previous != nil {
		close(previous.replaced)
	}
}

func (i *Injector) getSnapshot() *snapshot {
	if i == nil {
		return &noFaults
	}
	return i.current.Load()
}

// GetChangeSignal returns a channel that the next change of settings closes.
func (i *Injector) GetChangeSignal() <-chan struct{} { return i.getSnapshot().replaced }

// GetReplyDelay returns the delay to add to every RPC reply.
func (i *Injector) GetReplyDelay() time.Duration {
	return time.Duration(i.getSnapshot().ReplyDelayMilliseconds) * time.Millisecond
}

// HasBlocks reports whether the messages of any peer must be discarded.
func (i *Injector) HasBlocks() bool {
	if i == nil {
		return false
	}
	settings := i.current.Load()
	return len(settings.BlockInbound)|len(settings.BlockOutbound) != 0
}

// IsInboundBlocked reports whether messages from peerName must be discarded.
func (i *Injector) IsInboundBlocked(peerName string) bool {
	return i != nil && containsPeer(i.getSnapshot().BlockInbound, peerName)
}

// IsOutboundBlocked reports whether messages to peerName must be discarded.
func (i *Injector) IsOutboundBlocked(peerName string) bool {
	return i != nil && containsPeer(i.getSnapshot().BlockOutbound, peerName)
}

// IsDiskFull reports whether disk writes must fail with ENOSPC.
func (i *Injector) IsDiskFull() bool { return i.getSnapshot().DiskFull }

// HasSyncError reports whether fsync must fail.
func (i *Injector) HasSyncError() bool { return i.getSnapshot().SyncError }

// GetSyncDelay returns the delay to add to every fsync.
func (i *Injector) GetSyncDelay() time.Duration {
	return time.Duration(i.getSnapshot().SyncDelayMilliseconds) * time.Millisecond
}

// Now returns the wall-clock time plus the injected skew. Use it for
// timestamps only: a change of skew distorts measured durations.
func (i *Injector) Now() time.Time {
	return time.Now().Add(time.Duration(i.getSnapshot().ClockSkewMilliseconds) * time.Millisecond)
}

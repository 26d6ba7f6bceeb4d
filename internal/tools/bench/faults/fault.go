// Package faults injects scripted or seeded random faults into a local cluster,
// records their timeline, and decides from it which refusals are permitted.
package faults

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"ecstore/internal/base/fault"
	"ecstore/internal/tools/bench/fields"
	"ecstore/internal/tools/clusterfile"
)

// Kind is a type of fault.
type Kind string

// The kinds of fault. docs/development/benchmarking.md describes them.
const (
	Lag       Kind = "lag"
	Pause     Kind = "pause"
	Kill      Kind = "kill"
	Restart   Kind = "restart"
	Cut       Kind = "cut"
	Wipe      Kind = "wipe"
	LoseFlash Kind = "lose-flash"
	Restore   Kind = "restore"
	Corrupt   Kind = "corrupt"
	DiskFull  Kind = "disk-full"
	Skew      Kind = "skew"
	SlowDisk  Kind = "slow-disk"
	SlowLink  Kind = "slow-link"
)

// randomKinds leaves out the kinds that lower the capacity, because their refusals depend on the load, and
// LoseFlash, which not every cluster can have.
var (
	randomKinds = []Kind{Lag, Pause, Kill, Restart, Cut, Wipe, Restore, Corrupt, DiskFull, Skew}
	kinds       = slices.Concat(randomKinds, []Kind{SlowDisk, SlowLink, LoseFlash})
)

func (k Kind) lowersCapacity() bool { return k == SlowDisk || k == SlowLink }

func (k Kind) losesData() bool { return k == Wipe || k == LoseFlash || k == Restore || k == Corrupt }

func (k Kind) usesFaultFile() bool {
	return k == Lag || k == Cut || k == DiskFull || k == Skew || k.lowersCapacity()
}

// supportsRole reports whether the fault has an effect on a process with role.
func (k Kind) supportsRole(role string) bool {
	switch k {
	case Pause, Kill, Restart:
		return true
	case Skew, SlowLink:
		return role == clusterfile.RoleProxy || role == clusterfile.RoleStorage
	default:
		return role == clusterfile.RoleStorage
	}
}

// Directions of a Cut, as seen from the affected server.
const (
	directionBoth     = "both"
	directionInbound  = "in"
	directionOutbound = "out"
)

// untilLoadEnds is a Duration that no run reaches.
const untilLoadEnds = 1_000_000 * time.Hour

// Fault is one fault on a set of processes.
type Fault struct {
	Kind Kind
	// At counts from the start of the measured load.
	At, Duration time.Duration

	// Exactly one of these selects the processes. Counts choose by the seed.
	IDs         []string
	ServerCount int
	RackCount   int
	// Role restricts ServerCount.
	Role string

	Delay     time.Duration // of Lag
	ClockSkew time.Duration // of Skew
	Direction string        // of Cut
	Peers     []string      // of Cut; empty means all
	ByteCount int           // of Corrupt

	ReadsPerSecond    int           // of SlowDisk; 0 means unlimited
	Latency           time.Duration // of SlowDisk
	MegabitsPerSecond int           // of SlowLink
}

func newFault(kind Kind) Fault {
	return Fault{Kind: kind, Delay: 200 * time.Millisecond, ClockSkew: 5 * time.Minute, Direction: directionBoth, ByteCount: 64,
		ReadsPerSecond: 640, MegabitsPerSecond: 1000}
}

// Parse parses a fault such as "at=10s,for=20s,kind=lag,servers=3,delay=200ms".
func Parse(text string) (Fault, error) {
	parsed := newFault("")
	parsed.Duration = untilLoadEnds
	err := fields.Parse(text, fields.Setters{
		"kind": fields.SetString(&parsed.Kind), "at": fields.SetDuration(&parsed.At), "for": fields.SetDuration(&parsed.Duration),
		"ids": fields.SetList(&parsed.IDs), "servers": fields.SetInt(&parsed.ServerCount), "racks": fields.SetInt(&parsed.RackCount),
		"role": fields.SetString(&parsed.Role), "delay": fields.SetDuration(&parsed.Delay), "skew": fields.SetDuration(&parsed.ClockSkew),
		"direction": fields.SetString(&parsed.Direction), "peers": fields.SetList(&parsed.Peers), "bytes": fields.SetInt(&parsed.ByteCount),
		"reads": fields.SetInt(&parsed.ReadsPerSecond), "latency": fields.SetDuration(&parsed.Latency), "mbit": fields.SetInt(&parsed.MegabitsPerSecond),
	})
	if parsed.Duration == untilLoadEnds && (parsed.Kind == Restart || parsed.Kind == Wipe || parsed.Kind == LoseFlash) {
		parsed.Duration = 0
	}
	if parsed.Role == "" {
		parsed.Role = clusterfile.RoleStorage
		if parsed.Kind == Skew {
			parsed.Role = clusterfile.RoleProxy
		}
	}
	if err == nil {
		err = parsed.validate()
	}
	if err != nil {
		return Fault{}, fmt.Errorf("fault %q: %w", text, err)
	}
	return parsed, nil
}

func (f *Fault) validate() error {
	selectorCount := min(len(f.IDs), 1) + min(f.ServerCount, 1) + min(f.RackCount, 1)
	switch {
	case !slices.Contains(kinds, f.Kind):
		return fmt.Errorf("kind=%q must be one of %v", f.Kind, kinds)
	case f.At < 0 || f.At > untilLoadEnds || f.Duration < 0 || f.Duration > untilLoadEnds:
		return fmt.Errorf("at=%s and for=%s must be from 0 to %s", f.At, f.Duration, untilLoadEnds)
	case f.ServerCount < 0 || f.RackCount < 0 || selectorCount != 1:
		return errors.New("exactly one of ids, a positive servers and a positive racks is required")
	case f.Delay < time.Millisecond || f.Delay > time.Hour:
		return fmt.Errorf("delay=%s must be from 1ms to 1h", f.Delay)
	case f.Direction != directionBoth && f.Direction != directionInbound && f.Direction != directionOutbound:
		return fmt.Errorf("direction=%q must be %s, %s or %s", f.Direction, directionBoth, directionInbound, directionOutbound)
	case f.ByteCount < 1:
		return fmt.Errorf("bytes=%d must be positive", f.ByteCount)
	case f.ReadsPerSecond < 0 || f.Latency < 0 || f.Latency > time.Hour:
		return fmt.Errorf("reads=%d must not be negative, and latency=%s must be from 0 to 1h", f.ReadsPerSecond, f.Latency)
	case f.MegabitsPerSecond < 1:
		return fmt.Errorf("mbit=%d must be positive", f.MegabitsPerSecond)
	}
	return nil
}

func (f *Fault) overlaps(other *Fault) bool {
	return f.At <= other.At+other.Duration && other.At <= f.At+f.Duration
}

// describeParameters returns the parameters that the fault's kind uses.
func (f *Fault) describeParameters() string {
	switch f.Kind {
	case Lag:
		return fmt.Sprintf("delay=%s", f.Delay)
	case Skew:
		return fmt.Sprintf("skew=%s", f.ClockSkew)
	case Corrupt:
		return fmt.Sprintf("bytes=%d", f.ByteCount)
	case SlowDisk:
		return fmt.Sprintf("reads=%d latency=%s", f.ReadsPerSecond, f.Latency)
	case SlowLink:
		return fmt.Sprintf("mbit=%d", f.MegabitsPerSecond)
	case Cut:
		return fmt.Sprintf("direction=%s peers=%v", f.Direction, f.listBlockedPeers())
	default:
		return ""
	}
}

func (f *Fault) listBlockedPeers() []string {
	if len(f.Peers) == 0 {
		return []string{fault.AllPeers}
	}
	return f.Peers
}

// buildSettings returns the fault file of a kind that uses one.
func (f *Fault) buildSettings() fault.Settings {
	settings := fault.Settings{DiskFull: f.Kind == DiskFull}
	switch f.Kind {
	case Lag:
		settings.ReplyDelayMilliseconds = f.Delay.Milliseconds()
	case Skew:
		settings.ClockSkewMilliseconds = f.ClockSkew.Milliseconds()
	case SlowDisk:
		settings.DiskReadsPerSecond, settings.DiskLatencyMilliseconds = f.ReadsPerSecond, f.Latency.Milliseconds()
	case SlowLink:
		settings.LinkMegabitsPerSecond = f.MegabitsPerSecond
	case Cut:
		if f.Direction != directionOutbound {
			settings.BlockInbound = f.listBlockedPeers()
		}
		if f.Direction != directionInbound {
			settings.BlockOutbound = f.listBlockedPeers()
		}
	}
	return settings
}

package protocol

import (
	"time"

	"ecstore/internal/base/mutation"
)

// feedHold keeps the tombstones that the change feed may not have logged. It only avoids gaps: the feed detects a
// reclaim beyond its checkpoint by itself. It can therefore stay in memory, and a restarted server reclaims nothing
// for the reclaim age, within which the feed renews it.
type feedHold struct {
	released DataTimestamp
	progress uint64
	// since is the uptime at which progress last changed.
	since time.Duration
}

// GetFeedHoldAge returns how long a change feed without progress delays the reclaim of tombstones.
func (t Timing) GetFeedHoldAge() time.Duration { return 24 * t.ReclaimAge }

// HoldTombstones keeps the tombstones above released, until progress has not changed for Timing.GetFeedHoldAge.
func (m *PartitionMemory) HoldTombstones(released DataTimestamp, progress uint64, uptime time.Duration) {
	hold := feedHold{released, progress, uptime}
	if previous := m.feedHold.Load(); previous != nil && previous.progress == progress {
		hold.since = previous.since
	}
	m.feedHold.Store(&hold)
}

// ReleaseTombstones ends HoldTombstones.
func (m *PartitionMemory) ReleaseTombstones() { m.feedHold.Store(nil) }

// GetReclaimLimit returns the highest timestamp that a server with the view p may reclaim at the given uptime.
func (m *PartitionMemory) GetReclaimLimit(p *Partition, uptime time.Duration, timing Timing) DataTimestamp {
	hold := m.feedHold.Load()
	if hold == nil || hold.released.Compare(p.Watermarks.Reclaim) >= 0 || mutation.IsDisabled("a feed holds the tombstones above its checkpoint") {
		return p.Watermarks.Reclaim
	}
	if uptime-hold.since > timing.GetFeedHoldAge() && !mutation.IsDisabled("the hold of a stuck feed expires") {
		return p.Watermarks.Reclaim
	}
	return hold.released
}

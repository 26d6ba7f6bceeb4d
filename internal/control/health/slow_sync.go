package health

import (
	"slices"
	"time"
)

const (
	// SlowSyncDuration is several times what a sync takes on a busy hard disk.
	SlowSyncDuration = 100 * time.Millisecond
	// slowSyncFactor keeps a load that slows all disks alike from naming any of them.
	slowSyncFactor = 5
)

// getSlowSyncLimit returns the Report.SyncDuration from which a server counts as slow.
func (c *Cluster) getSlowSyncLimit() time.Duration {
	var durations []time.Duration
	for index := range c.Nodes {
		if duration := c.Nodes[index].syncDuration; duration > 0 {
			durations = append(durations, duration)
		}
	}
	if len(durations) == 0 {
		return SlowSyncDuration
	}
	slices.Sort(durations)
	return max(SlowSyncDuration, slowSyncFactor*durations[len(durations)/2]).Round(time.Millisecond)
}

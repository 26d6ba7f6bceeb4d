package coordinator

import (
	"time"

	"ecstore/internal/protocol/change"
)

// StartStopwatch returns a change.Stopwatch on the clock of the deadlines.
func (c *Cluster) StartStopwatch() change.Stopwatch {
	started := getUptime()
	return func() (time.Duration, bool) {
		return getUptime() - started, int64(started+c.config.Timing.Deadline) <= c.lastExpiredDeadline.Load()
	}
}

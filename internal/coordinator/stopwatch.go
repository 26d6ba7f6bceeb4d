package coordinator

import (
	"time"

	"ecstore/internal/protocol"
)

// StartStopwatch returns a protocol.Stopwatch on the clock of the deadlines.
func (c *Cluster) StartStopwatch() protocol.Stopwatch {
	started := getUptime()
	return func() (time.Duration, bool) {
		return getUptime() - started, int64(started+c.config.Timing.Deadline) <= c.lastExpiredDeadline.Load()
	}
}

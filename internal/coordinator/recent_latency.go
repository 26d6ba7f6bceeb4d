package coordinator

import (
	"sync/atomic"
	"time"
)

// latencyLifetime is how long a recentLatency outlasts the next reply that would have come under a steady load.
const latencyLifetime = 100 * time.Millisecond

// recentLatency is a median that expires. Only reads update it, so a lasting one would make changes wait for batches
// long after a burst of reads has ended. Concurrent updates may overwrite each other.
type recentLatency struct{ median, observedAt atomic.Int64 }

// getMedian returns 0 once the median has expired.
func (l *recentLatency) getMedian(now time.Duration) time.Duration {
	median := time.Duration(l.median.Load())
	if now-time.Duration(l.observedAt.Load()) > median+latencyLifetime {
		return 0
	}
	return median
}

// observeLatency lets an expired median fall to latency at once. It never rises by more than a step, because of outliers.
func (l *recentLatency) observeLatency(latency, now time.Duration) {
	median := stepToward(time.Duration(l.median.Load()), latency)
	if l.getMedian(now) == 0 {
		median = min(median, latency)
	}
	l.median.Store(int64(median))
	l.observedAt.Store(int64(now))
}

// getBatchingLatency is the argument of rpc.Client.FollowReplyLatency.
func (c *Cluster) getBatchingLatency() (latency time.Duration, isOverloaded bool) {
	now := getUptime()
	return c.recentLatency.getMedian(now), int64(now) < c.overloadEnd.Load()
}

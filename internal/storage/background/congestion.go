package background

import (
	"sync"
	"time"

	"ecstore/internal/protocol"
)

// congestionControl delays the steps of recovery while most peers reply late. Without it, servers
// that share an overloaded machine or network keep so many scans outstanding that the replies miss
// their timeout, no inventory query completes, and the overload outlasts its cause (journal/scale.md).
type congestionControl struct {
	timing protocol.Timing

	mutex sync.Mutex
	delay time.Duration
	// expiry is when the delay ends, unless more replies are late.
	expiry time.Time
	// doubledAt is the time of the latest increase.
	doubledAt time.Time
}

// recordScan doubles the delay after a scan whose median reply has used a quarter of its timeout, and
// shrinks it after another. A scan that began before the latest increase says nothing about its effect. Without that rule,
// one stall under many concurrent scans would raise the delay to its maximum.
func (c *congestionControl) recordScan(medianLatency time.Duration, now time.Time) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if now.After(c.expiry) {
		c.delay = 0
	}
	deadline := c.timing.Deadline
	switch {
	case medianLatency <= c.timing.GetMaxPromptLatency():
		c.delay -= c.delay / 8
	case !now.Add(-medianLatency).Before(c.doubledAt):
		c.delay, c.expiry, c.doubledAt = min(max(2*c.delay, deadline/20), 2*deadline), now.Add(4*deadline), now
	}
}

// getDelay returns how long a step waits while it holds its semaphore.
func (c *congestionControl) getDelay(now time.Time) time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if now.After(c.expiry) {
		return 0
	}
	return c.delay
}

package admission

import (
	"math/rand/v2"
	"time"
)

const (
	// A refusal costs about a sixth of a read. Beyond minRefusalRate and refusalsPerCost times the served cost, refusals are
	// delayed. A reserve of refusalReserve lets a burst be refused at once, since whatever waits in its clients prolongs it.
	minRefusalRate, refusalsPerCost, refusalReserve = 2000, 2, 16 * time.Second
	maxRefusalDelay                                 = time.Second
)

// PaceRefusal returns when a client may be told of a refusal. Clients that retry at once could otherwise occupy every processor.
func (l *Limiter) PaceRefusal() { time.Sleep(l.scheduleRefusal(rand.N(maxRefusalDelay))) }

// scheduleRefusal returns the delay of a refusal. jitter is random and below maxRefusalDelay.
func (l *Limiter) scheduleRefusal(jitter time.Duration) time.Duration {
	delay, isScheduled := l.refusals.schedule(1, time.Duration(l.refusalReserve.Load()), maxRefusalDelay)
	if !isScheduled {
		// With equal delays, requests that arrived together would keep returning together.
		return maxRefusalDelay + jitter
	}
	return delay
}

func (c *controller) isRefusing() bool { return c.now.Sub(c.lastRefusalTime) <= rateWindow }

func (c *controller) isShedding() bool { return c.now.Sub(c.lastRefusalTime) < limitedConfig.Memory }

func (c *controller) adjustRefusals(elapsed time.Duration) {
	if c.load.limitedChange.refused > 0 {
		c.lastRefusalTime = c.now
		if c.load.viewerRate == 0 {
			c.reportOverload(rateWindow)
		}
	}
	// The rate has to outlast the drop in throughput that a burst causes.
	servedRate, reserve, window := c.load.servedRate, refusalReserve, refusalReserve
	if c.load.viewerRate > 0 && c.isShedding() {
		// Refusals take the viewers' processors, so their rate falls with that of the limited operations.
		servedRate, reserve, window = c.load.limitedRate, adjustmentInterval, viewerWindow
	}
	updatePeak(&c.refusalRate, minRefusalRate+refusalsPerCost*servedRate, elapsed, window)
	c.limiter.refusals.rate.Store(int64(c.refusalRate))
	c.limiter.refusalReserve.Store(int64(reserve))
	// Refusals begin only once the load is known to be the cause and not to fit, and never for saturatedCapacity clients.
	isUndecided := c.pause.isActive() && c.isSaturated() || c.trial.isActive || c.isStarved() || c.mayServersLag()
	if c.hasBacklog() && (isUndecided || c.load.limitedPendingCount <= saturatedCapacity) {
		c.postponeRefusals((excessPeriodCount + 1) * rateWindow)
	}
}

// postponeRefusals keeps refusals from beginning within delay. It does not end them.
func (c *controller) postponeRefusals(delay time.Duration) {
	if !c.isShedding() {
		c.limiter.limited.postponeShedding(c.now.Add(delay))
	}
}

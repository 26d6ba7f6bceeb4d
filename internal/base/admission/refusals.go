package admission

import (
	"math/rand/v2"
	"time"

	"golang.org/x/time/rate"
)

const (
	// A refusal costs about a sixth of a read. Beyond minRefusalRate and refusalsPerCost times the served cost, refusals are
	// delayed. A reserve of refusalReserve lets a burst be refused at once, since whatever waits in its clients prolongs it.
	minRefusalRate, refusalsPerCost, refusalReserve = 2000, 2, 16 * time.Second
	maxRefusalDelay                                 = time.Second
)

// PaceRefusal returns when a client may be told of a refusal. Clients that retry at once could otherwise occupy every processor.
func (l *Limiter) PaceRefusal() {
	now := time.Now()
	reservation := l.refusals.ReserveN(now, 1)
	delay := reservation.DelayFrom(now)
	if delay > maxRefusalDelay {
		reservation.CancelAt(now)
		// With equal delays, requests that arrived together would keep returning together.
		delay = maxRefusalDelay + rand.N(maxRefusalDelay)
	}
	time.Sleep(delay)
}

func (c *controller) isShedding() bool { return c.now.Sub(c.lastRefusalTime) < floodConfig.Memory }

func (c *controller) adjustRefusals(elapsed time.Duration) {
	// The rate has to outlast the drop in throughput that a burst causes.
	updatePeak(&c.refusalRate, minRefusalRate+refusalsPerCost*c.load.servedRate, elapsed, refusalReserve)
	reserve := refusalReserve
	if c.load.floodChange.refused > 0 {
		c.lastRefusalTime = c.now
		if c.load.viewerRate == 0 {
			c.reportOverload(rateWindow)
		}
	}
	if c.load.viewerRate > 0 && c.isShedding() {
		// Spending the reserve would take the viewers' processors.
		reserve = adjustmentInterval
	}
	c.limiter.refusals.SetLimitAt(c.now, rate.Limit(c.refusalRate))
	c.limiter.refusals.SetBurstAt(c.now, int(c.refusalRate*reserve.Seconds()))
	// Refusals begin only once a pause has shown that the load is the cause, and never for saturatedCapacity clients.
	if c.load.floodCount > 0 && !c.isShedding() && (c.pause.hasNewFloods || c.load.runningFloodCount+c.limiter.GetWaiterCount() <= saturatedCapacity) {
		c.limiter.floods.postponeShedding(c.now.Add(2 * rateWindow))
	}
}

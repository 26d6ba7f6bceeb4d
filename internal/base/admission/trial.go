package admission

import "time"

// The limit that protects viewers is below the capacity of the cluster, so it would refuse a load just below that capacity for good.
// Floods whose demand is not far above the limit therefore get a trial with a higher target. They end if their queue empties in it.

const (
	// The demand has to exceed the served rate by minExcessRatio, in each of excessPeriodCount periods. Clients that each wait
	// for their reply have no excess. It must stay below maxDemandFactor times the served rate.
	minExcessRatio, maxDemandFactor = 0.03, 1.75
	excessPeriodCount               = 3
	trialDuration, minTrialInterval = 2 * time.Second, 30 * time.Second
)

type trial struct {
	startTime, endTime time.Time
	// periodStart is zero until the first period. counts covers the current one, and excessCount consecutive ones with an excess.
	periodStart time.Time
	counts      flowTotals
	excessCount int
}

func (c *controller) isInTrial() bool { return c.now.Before(c.trial.endTime) }

func (c *controller) startTrial() {
	c.trial.startTime, c.trial.endTime = c.now, c.now.Add(trialDuration+4*c.latency)
	if !c.isShedding() {
		c.limiter.floods.postponeShedding(c.trial.endTime)
	}
}

func (c *controller) updateTrial() {
	t, load := &c.trial, &c.load
	if load.floodCount == 0 {
		*t = trial{periodStart: c.now}
		return
	}
	t.counts.arrived += load.floodChange.arrived
	t.counts.served += load.floodChange.served
	if c.now.Sub(t.periodStart) < rateWindow {
		return
	}
	t.excessCount++
	// A short queue also grows when the clients of a closed loop move between proxies.
	if float64(t.counts.arrived) <= (1+minExcessRatio)*float64(t.counts.served) || c.limiter.GetWaiterCount() < int64(floodConfig.MinLength/2) && !c.isShedding() {
		t.excessCount = 0
	}
	t.periodStart, t.counts = c.now, flowTotals{}
	switch {
	case c.isInTrial() && c.limiter.GetWaiterCount() == 0:
		t.endTime = t.endTime.Add(rateWindow)
	case t.excessCount >= excessPeriodCount && load.floodDemand < maxDemandFactor*load.floodRate && c.now.Sub(t.startTime) >= minTrialInterval:
		c.startTrial()
	}
}

package admission

import "time"

// A load that the low target holds back gets a trial at the high target, unless it is too large to fit. The trial lasts while
// its backlog shrinks or is small, and until the load has become usual.

const (
	// Trials end at the multiples of trialInterval on the wall clock, because a proxy with the high target starves one with the low target.
	trialInterval = time.Second
	// In each of them, the backlog has to fall to shrinkRatio of what it was. A failed trial is repeated once the demand has done so, or after trialBackoff.
	shrinkRatio, trialBackoff = 0.85, time.Minute
	// The queue is long from longQueueLength operations, or if it takes longQueueDelay to serve.
	longQueueLength, longQueueDelay = 256, 250 * time.Millisecond
	// In each of excessPeriodCount periods of a rateWindow, the arrivals have to exceed the served operations by minExcessFactor.
	// Clients that each wait for their reply have no excess.
	minExcessFactor, excessPeriodCount = 1.02, 3
	// A cluster that serves its load has at most smallBacklog limited operations of a proxy.
	smallBacklog = saturatedCapacity / 2
	// From maxTrialCapacity on, a trial has the low target. Further writes add almost no throughput, and thousands that start together stall the reads.
	maxTrialCapacity = usualMixCapacity
	// capacityTolerance covers the error of the estimate in mayDemandFit.
	capacityTolerance = 1.1
	// starvedShare is below the share of its demand that a flood gets, since refusals are paced.
	starvedShare = 1.0 / 8
)

type trial struct {
	isActive bool
	// backlog is the number of limited operations that has to shrink. It follows their peak until settleTime.
	backlog    int64
	settleTime time.Time
	// failureTime is zero unless the last trial has failed, at failedDemand.
	failureTime  time.Time
	failedDemand float64
	// period counts the limited operations of the current period, and excessCount the consecutive earlier ones with an excess.
	period      flowTotals
	excessCount int
	// starvationStart is the last time at which isStarved was false.
	starvationStart time.Time
}

// mayDemandFit reports whether the cluster may be able to serve all limited operations. In a queue with random arrivals, the
// utilization is 1 - base/latency. Many servers in parallel reach that latency only at a higher one, so this overestimates the capacity.
func (c *controller) mayDemandFit() bool {
	utilization := 1 - float64(c.baseLatency)/float64(c.getLowTarget())
	return c.load.limitedDemand*utilization <= capacityTolerance*c.load.limitedRate
}

// hasLongQueue also holds while refusals keep the queue short.
func (c *controller) hasLongQueue() bool {
	return c.isRefusing() || float64(c.load.waiterCount) >= min(max(c.load.limitedRate*longQueueDelay.Seconds(), drainedCount), longQueueLength)
}

// isStarved reports whether operations wait although the capacity is so low that they cannot cause the latency.
func (c *controller) isStarved() bool {
	return c.hasLongQueue() && c.capacity <= drainedCount*WriteCost && c.load.limitedRate < starvedShare*c.load.limitedDemand
}

// updateTrial takes the time of the previous adjustment.
func (c *controller) updateTrial(previous time.Time) {
	t, load := &c.trial, &c.load
	if t.isActive || !c.isStarved() {
		t.starvationStart = c.now
	}
	if t.isActive {
		c.continueTrial(previous)
		return
	}
	t.period.arrived += load.limitedChange.arrived
	t.period.served += load.limitedChange.served
	if c.hasPassedMultiple(rateWindow, previous) {
		t.excessCount++
		if !c.hasLongQueue() || float64(t.period.arrived) <= minExcessFactor*float64(t.period.served) {
			t.excessCount = 0
		}
		t.period = flowTotals{}
	}
	mayRepeat := c.now.Sub(t.failureTime) >= trialBackoff || load.limitedDemand < shrinkRatio*t.failedDemand
	// A starvation that has outlasted a pause, and any trial that fails, is due to the successful trial of another proxy.
	if t.excessCount >= excessPeriodCount && mayRepeat && c.mayDemandFit() || c.now.Sub(t.starvationStart) > pauseInterval {
		t.isActive, t.excessCount, t.failureTime = load.viewerRate > 0, 0, time.Time{}
		t.restartInterval(c.now)
	}
}

// restartInterval allows for a backlog that grows until the capacity has reached the high target.
func (t *trial) restartInterval(now time.Time) {
	t.backlog, t.settleTime = 0, now.Add(trialInterval/2)
}

func (c *controller) continueTrial(previous time.Time) {
	t, pendingCount := &c.trial, c.load.limitedPendingCount
	switch {
	case c.now.Before(t.settleTime):
		t.backlog = max(t.backlog, pendingCount)
	case !c.hasPassedMultiple(trialInterval, previous) || c.now.Sub(t.settleTime) < trialInterval/2:
	case c.isRefusing() || t.backlog > smallBacklog && pendingCount > max(int64(shrinkRatio*float64(t.backlog)), smallBacklog):
		// A backlog that is new may be due to a stall, so it gets one interval to shrink.
		t.isActive, t.failureTime, t.failedDemand = false, c.now, c.load.limitedDemand
	default:
		t.isActive, t.backlog = c.load.viewerRate > 0 && (c.hasBacklog() || !c.isUsualRate() && !c.isUsualMix()), pendingCount
	}
}

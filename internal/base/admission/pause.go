package admission

import (
	"cmp"
	"time"
)

// A latency does not show its cause. The controller therefore pauses the limited operations, and measures the latency that remains.
// If that is low, they are the cause. Otherwise a surge of reads is, or the servers lag, which no limit can help.

const (
	// All proxies pause at the multiples of pauseInterval on the wall clock. One that paused alone would take the others'
	// load for the base, and the proxies would raise each other's targets without bound. Without a queue, they pause less often.
	pauseInterval, rarePauseInterval = 2 * time.Second, 8 * time.Second
	// minPeriodicPause covers the differences between their clocks, and between the times in which their operations drain.
	minPeriodicPause = 30 * time.Millisecond
	// Operations that outlast minLagPause and 1.5 times the latency wait for something else than the cluster's capacity.
	minLagPause = 100 * time.Millisecond
	// The latency is still falling if a measurement is below fallingRatio times the previous one.
	fallingRatio = 0.75
	// A latency is a lag of the servers only if it exceeds maxLagDelayRatio times the scheduling delay of this process.
	maxLagDelayRatio = 8
	// drainedCount operations cause no queue.
	drainedCount = 16
)

type pause struct {
	// startTime is zero outside a pause.
	startTime  time.Time
	isPeriodic bool
	// These are 0 before the first measurement of the pause. The lowest one counts, because another proxy may end its pause earlier.
	lastLatency, minLatency time.Duration
}

func (p *pause) isActive() bool { return !p.startTime.IsZero() }

// hasQueue also holds while refusals keep the queue so short that it is empty at times.
func (c *controller) hasQueue() bool {
	return c.load.waiterCount > 0 || c.isRefusing()
}

// hasBacklog reports whether limited operations queue, here or possibly in the cluster.
func (c *controller) hasBacklog() bool {
	return c.hasQueue() || c.load.limitedPendingCount > smallBacklog || c.load.hasLimitedReads && c.isSaturated()
}

// isPeriodicPauseDue reports whether the time of a periodic pause has come since previous.
func (c *controller) isPeriodicPauseDue(previous time.Time) bool {
	interval := pauseInterval
	if !c.hasQueue() {
		interval = rarePauseInterval
	}
	return c.hasBacklog() && c.followsLatency() && !c.isUsualMix() && c.latency > 0 && c.hasPassedMultiple(interval, previous)
}

// hasPassedMultiple reports whether the wall clock has passed a multiple of interval since previous.
func (c *controller) hasPassedMultiple(interval time.Duration, previous time.Time) bool {
	return previous.UnixNano()/int64(interval) != c.now.UnixNano()/int64(interval)
}

// isLatencyUnexplained reports whether viewers have a latency that no proxy's limit permits.
func (c *controller) isLatencyUnexplained() bool {
	if !c.isSaturated() || c.load.viewerRate == 0 || c.load.waiterCount == 0 || c.isUsualMix() && c.load.limitedPendingCount <= saturatedCapacity {
		return false
	}
	return c.latency > 2*c.getHighTarget()
}

// mayServersLag reports whether viewers exceed the high target, and the pause that shows the cause is still to come.
func (c *controller) mayServersLag() bool {
	return !c.hasPausedInBacklog && c.load.viewerRate > 0 && !c.isUsualMix() && c.latency > c.getHighTarget()
}

func (c *controller) startPause(isPeriodic bool) {
	c.pause = pause{startTime: c.now, isPeriodic: isPeriodic}
	c.limiter.sampler.discardSamples()
	c.limiter.limited.SetCapacity(0)
}

func (c *controller) continuePause() {
	if c.load.viewerRate == 0 {
		// There are no other reads whose latency could be measured.
		c.limiter.limited.admitBeyondCapacity(PriorityInteractive, minSampleCount)
	}
	if c.latency == 0 || c.haveReadsStopped() || c.measurementTime.Equal(c.now) && c.evaluatePause() {
		c.pause, c.saturatedCount, c.hasPausedInBacklog = pause{}, 0, true
	}
}

// evaluatePause follows each measurement, and reports whether the pause has ended.
func (c *controller) evaluatePause() (hasEnded bool) {
	p := &c.pause
	p.minLatency = min(cmp.Or(p.minLatency, c.latency), c.latency)
	duration, isSaturated := c.now.Sub(p.startTime), p.minLatency > c.getSaturatedLatency()
	isFalling := p.lastLatency == 0 || float64(c.latency) < fallingRatio*float64(p.lastLatency)
	hasDrained := c.load.getRunningCount() <= drainedCount || duration >= minLagPause+c.latency*3/2
	p.lastLatency = c.latency
	c.limiter.sampler.discardSamples()
	switch {
	case !isSaturated && !p.isPeriodic:
		c.capacity = max(c.capacity/2, minCapacity)
		return true
	case isFalling || !hasDrained:
		return false
	case isSaturated && c.limitSurges():
		return false
	case duration < minPeriodicPause || isSaturated && duration < minLagPause:
		// The operations of other proxies may still be draining.
		return false
	case !isSaturated && c.latency > c.getSaturatedLatency():
		// Other work has begun during the pause.
		return true
	case isSaturated && c.load.viewerRate > 0 && c.schedulingDelay*maxLagDelayRatio > float64(p.minLatency):
		// This process lacks processor time, perhaps for the requests that arrive during the pause. The base follows in steps if that lasts.
		// Without viewers, a lower base would only spend more of that time on refusals.
		c.baseLatency = c.getSaturatedLatency()
		return true
	case isSaturated:
		// A write takes two round trips, and a bucket gets two thirds of the capacity. As much again drains the queue.
		c.capacity, c.trial.failureTime = max(c.capacity, 6*c.load.limitedDemand*p.minLatency.Seconds()), time.Time{}
		c.postponeRefusals(time.Second + 4*c.latency)
	}
	c.baseLatency = p.minLatency
	return true
}

package admission

import (
	"time"
)

// A latency does not show its cause. The controller therefore pauses the floods, and measures the latency that remains.
// If that is low, the floods are the cause. Otherwise another flow is, or the servers lag, which no limit can help.

const (
	// All proxies pause at the multiples of pauseInterval on the wall clock. One that paused alone would take the others'
	// floods for the base, and the proxies would raise each other's targets without bound. Floods without a queue pause less often.
	pauseInterval, rarePauseInterval = 2 * time.Second, 8 * time.Second
	// minPeriodicPause covers the differences between their clocks, and between the times in which their floods drain.
	minPeriodicPause = 30 * time.Millisecond
	// Operations that outlast minLagPause and 1.5 times the latency wait for something else than the cluster's capacity.
	minLagPause = 100 * time.Millisecond
	// The latency is still falling if a measurement is below fallingRatio times the previous one.
	fallingRatio = 0.75
	// drainedCount operations cause no queue.
	drainedCount = 16
)

type pause struct {
	// startTime is zero outside a pause.
	startTime                time.Time
	isPeriodic, hasNewFloods bool
	// lastLatency is 0 before the first measurement of the pause.
	lastLatency time.Duration
}

func (p *pause) isActive() bool { return !p.startTime.IsZero() }

// isPauseDue reports whether the time of a periodic pause has come since previous.
func (c *controller) isPauseDue(previous time.Time) bool {
	interval := pauseInterval
	if c.limiter.GetWaiterCount() == 0 {
		interval = rarePauseInterval
	}
	return c.hasBacklog() && c.latency > 0 && c.hasPassedMultiple(interval, previous)
}

// hasPassedMultiple reports whether the wall clock has passed a multiple of interval since previous.
func (c *controller) hasPassedMultiple(interval time.Duration, previous time.Time) bool {
	return previous.UnixNano()/int64(interval) != c.now.UnixNano()/int64(interval)
}

func (c *controller) startPause(p pause) {
	p.startTime = c.now
	c.pause = p
	c.limiter.sampler.discardSamples()
	c.limiter.floods.SetCapacity(0)
}

func (c *controller) continuePause() {
	if c.load.viewerRate == 0 {
		// There are no other reads whose latency could be measured.
		c.limiter.floods.admitBeyondCapacity(PriorityInteractive, minSampleCount)
	}
	if c.latency == 0 || c.measurementTime.Equal(c.now) && c.evaluatePause() {
		if c.pause.hasNewFloods {
			c.slowStartEnd = c.now.Add(slowStartDuration)
		}
		c.pause, c.saturatedCount = pause{}, 0
	}
}

// evaluatePause follows each measurement, and reports whether the pause has ended.
func (c *controller) evaluatePause() (hasEnded bool) {
	p := &c.pause
	duration, isSaturated := c.now.Sub(p.startTime), c.latency > c.getSaturatedLatency()
	isFalling := p.lastLatency == 0 || float64(c.latency) < fallingRatio*float64(p.lastLatency)
	hasDrained := c.load.runningFloodCount <= drainedCount || duration >= minLagPause+c.latency*3/2
	p.lastLatency = c.latency
	c.limiter.sampler.discardSamples()
	switch {
	case !isSaturated && !p.isPeriodic:
		return true
	case isFalling || !hasDrained || duration < minPeriodicPause:
		return false
	case !isSaturated:
		c.baseLatency = c.latency
		return true
	case c.addFloods(c.findReadCauses()) || c.addFloods(c.findLargestFlows(func(f *flowState) bool { return f.isWrite() && !f.isSteady() }, drainedCount)):
		return false
	case duration < minLagPause:
		// The floods of other proxies may still be draining.
		return false
	}
	c.baseLatency, c.capacity = c.latency, MaxCapacity
	c.startTrial()
	return true
}

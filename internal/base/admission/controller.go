package admission

import (
	"math"
	"time"
)

const (
	adjustmentInterval = 10 * time.Millisecond

	// Beside viewers, limited operations and bulk work may raise the latency to a factor times the base, plus targetMargin. That factor
	// rises by 1 for work that has rateRatio times the viewers' rate, so a small load takes little from a large one.
	targetMargin, rateRatio = 200 * time.Microsecond, 128
	// minViewerRate reads a second suffice to measure their latency.
	minViewerRate = 100
	// maxStepRatio is the most by which a limit grows in a rateWindow.
	maxStepRatio = 8
)

// controller sets the limits of a Limiter.
type controller struct {
	limiter        *Limiter
	reportOverload func(time.Duration)
	flows          []*flowState
	now            time.Time
	load           loadSummary

	// latency is the last measurement, from measurementTime. baseLatency is the latency without limited operations and bulk work.
	latency, baseLatency time.Duration
	measurementTime      time.Time
	// schedulingDelay is the recent peak of the time by which the adjustments are late, in nanoseconds.
	schedulingDelay float64
	// saturatedCount counts the latest consecutive measurements that have shown saturation.
	saturatedCount int
	// hasPausedInBacklog is set if a pause has ended since the present backlog began.
	hasPausedInBacklog bool

	// capacity is that of the limited operations, except during a pause. peakUse is the highest recent cost of those that run.
	capacity, peakUse float64
	trial             trial
	pause             pause
	calibration       calibration
	lastRefusalTime   time.Time
	refusalRate       float64
}

// addFlow requires the mutex of the Limiter.
func (c *controller) addFlow(f *flowState) {
	c.flows = append(c.flows, f)
	if f.pacer != nil {
		c.setInitialBulkRate(f)
	}
	if len(c.flows) == 1 {
		c.now = time.Now()
		c.scheduleAdjustment()
	}
}

// scheduleAdjustment follows the wall clock, so that all proxies begin a periodic pause together.
func (c *controller) scheduleAdjustment() {
	time.AfterFunc(adjustmentInterval-time.Duration(time.Now().UnixNano())%adjustmentInterval, func() {
		c.limiter.mutex.Lock()
		defer c.limiter.mutex.Unlock()
		c.adjustLimits()
		if len(c.flows) > 0 {
			c.scheduleAdjustment()
		}
	})
}

func (c *controller) adjustLimits() {
	previous := c.now
	c.now = time.Now()
	elapsed := max(c.now.Sub(previous), time.Microsecond)
	updatePeak(&c.schedulingDelay, float64(max(elapsed-adjustmentInterval, 0)), elapsed, viewerWindow)
	c.summarizeFlows(elapsed)
	c.measureLatency()
	c.hasPausedInBacklog = c.hasPausedInBacklog && c.hasBacklog()
	c.updateTrial(previous)
	c.updateCalibration(previous)
	switch {
	case c.isSaturated() && c.load.pendingReadCount > c.load.getRunningCount() && c.limitSurges():
	case c.pause.isActive():
		c.pause.isPeriodic = c.pause.isPeriodic || c.hasPassedMultiple(pauseInterval, previous)
		c.continuePause()
	case c.isPeriodicPauseDue(previous):
		c.startPause(true)
	case c.isLatencyUnexplained():
		c.startPause(false)
	default:
		c.adjustCapacity(elapsed)
		c.adjustBaseLatency(elapsed, c.adjustBulkRates(elapsed))
	}
	c.updateLimitedReads()
	c.adjustSampling()
	c.adjustRefusals(elapsed)
}

// computeTarget returns the latency that viewers accept for work with the given rate.
func (c *controller) computeTarget(factor, rate float64) time.Duration {
	return min(time.Duration(float64(c.baseLatency)*(factor+rate/c.load.viewerRate/rateRatio))+targetMargin, c.getSaturatedLatency())
}

// computeStep returns the factor by which a limit moves toward the one that results in target. It is slow
// compared with the latency, which is also the delay of the feedback.
func (c *controller) computeStep(target, elapsed time.Duration) float64 {
	ratio := min(max(float64(target)/float64(max(c.latency, 1)), 0.25), maxStepRatio)
	return math.Pow(ratio, min(elapsed.Seconds()/(rateWindow+2*c.latency).Seconds(), 1))
}

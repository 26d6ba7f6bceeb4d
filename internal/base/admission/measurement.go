package admission

import (
	"math"
	"time"
)

// adjustSampling measures the viewers, or all reads if there are none.
func (c *controller) adjustSampling() {
	isSampled := func(f *flowState) bool { return f.isRead() && (c.load.viewerRate == 0 || !f.isLimited.Load()) }
	var readCount int64
	for _, f := range c.flows {
		if isSampled(f) {
			readCount += f.change.served
		}
	}
	threshold := uint32(math.MaxUint32 * targetSampleCount / max(readCount, targetSampleCount))
	for _, f := range c.flows {
		if isSampled(f) {
			f.sampleThreshold.Store(threshold)
		} else {
			f.sampleThreshold.Store(0)
		}
	}
}

// hasFrequentReads reports whether a pause would get its measurements soon. With fewer reads it would leave the cluster idle.
func (c *controller) hasFrequentReads() bool {
	return c.load.readRate >= minViewerRate || c.load.pendingReadCount > drainedCount
}

// haveReadsStopped also holds if clients that send both reads and writes all wait in the queue.
func (c *controller) haveReadsStopped() bool {
	return c.load.pendingReadCount == 0 && c.now.Sub(c.measurementTime) > rateWindow
}

// measureLatency sets latency to 0 once there have been no reads for a second. Rare reads only teach the base.
func (c *controller) measureLatency() {
	if median, isValid := c.limiter.sampler.takeMedian(); isValid {
		c.latency, c.measurementTime = max(median, 1), c.now
		c.setInitialBaseLatency()
		c.saturatedCount++
	} else if c.now.Sub(c.measurementTime) > time.Second+2*c.latency {
		c.latency = 0
	} else if excessCount := c.load.pendingReadCount - drainedCount; excessCount > 0 && c.load.viewerRate > 0 {
		// No read ends, so the last measurement is too low. By Little's law, those that wait have done so for about this long.
		c.latency = max(c.latency, min(time.Duration(float64(excessCount)/c.load.readRate*float64(time.Second)), c.now.Sub(c.measurementTime)))
	}
	if !c.hasFrequentReads() && (c.load.waiterCount > 0 || c.load.pendingCount > saturatedCapacity) {
		c.latency = 0
	}
	if c.latency <= c.getSaturatedLatency() {
		c.saturatedCount = 0
	}
}

// setInitialBaseLatency does not take the queue of a load that precedes every read for the base. A pause corrects a base that is too low.
func (c *controller) setInitialBaseLatency() {
	switch {
	case c.baseLatency != 0:
	case c.load.pendingCount > saturatedCapacity:
		c.baseLatency = min(c.latency, minLowTarget)
	default:
		c.baseLatency = c.latency
	}
}

// isSaturated ignores a single measurement, which may follow a stall of this process.
func (c *controller) isSaturated() bool { return c.saturatedCount >= 2 }

// adjustBaseLatency lets the base rise only while no limit could lower the latency, and too slowly to follow the start of an overload.
func (c *controller) adjustBaseLatency(elapsed time.Duration, canSlowBulkWork bool) {
	base := float64(c.baseLatency)
	switch {
	case c.latency == 0:
	case c.latency < c.baseLatency/2 || c.latency < c.baseLatency && c.isCalibrating():
		moveAverage(&base, float64(c.latency), elapsed, rateWindow)
	case c.latency < c.baseLatency:
		moveAverage(&base, float64(c.latency), elapsed, usualWindow/2)
	case !c.hasQueue() && (c.isUsualMix() || c.load.limitedPendingCount <= drainedCount) && c.load.pendingCount <= saturatedCapacity && !canSlowBulkWork:
		moveAverage(&base, float64(min(c.latency, c.getSaturatedLatency())), elapsed, usualWindow)
	}
	c.baseLatency = time.Duration(base)
}

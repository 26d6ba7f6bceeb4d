package admission

import (
	"math"
	"slices"
	"time"
)

const (
	adjustmentInterval = 10 * time.Millisecond

	// The cluster is saturated above twice the base latency plus saturationMargin.
	saturationMargin = 5 * time.Millisecond
	// Beside viewers, floods and bulk work may raise the latency to a factor times the base, plus targetMargin. That factor
	// rises by 1 for work that has rateRatio times the viewers' rate, so a small load takes little from a large one.
	targetMargin, rateRatio = 200 * time.Microsecond, 128
	// minViewerRate reads a second suffice to measure their latency.
	minViewerRate = 100
)

// controller sets the limits of a Limiter.
type controller struct {
	limiter        *Limiter
	reportOverload func(time.Duration)
	flows          []*flowState
	now            time.Time
	load           loadSummary

	// latency is the last measurement, from measurementTime. baseLatency is the latency without floods and bulk work.
	latency, baseLatency time.Duration
	measurementTime      time.Time
	// saturatedCount counts the latest consecutive measurements that have shown saturation.
	saturatedCount int

	// capacity is that of the floods, except during a pause.
	capacity        float64
	slowStartEnd    time.Time
	pause           pause
	trial           trial
	calibration     calibration
	lastRefusalTime time.Time
	refusalRate     float64
}

// loadSummary holds sums over flows. Rates are costs per second.
type loadSummary struct {
	servedRate   float64
	pendingCount int64
	// readRate counts the reads that arrive in a second, and pendingReadCount those that wait or run.
	readRate         float64
	pendingReadCount int64
	// viewerRate covers the unlimited reads, or is 0 if they have fewer than minViewerRate viewers. steadyViewerRate omits surges.
	viewerRate, steadyViewerRate           float64
	floodCount                             int
	floodRate, usualFloodRate, floodDemand float64
	// floodChange counts the floods' operations since the previous adjustment, and runningFloodCount those that have started.
	floodChange       flowTotals
	runningFloodCount int64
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
	c.summarizeFlows(elapsed)
	c.measureLatency()
	c.updateTrial()
	c.updateCalibration(previous)
	switch {
	case c.isSaturated() && c.detectFloods():
	case c.pause.isActive():
		c.continuePause()
	case c.isPauseDue(previous):
		c.startPause(pause{isPeriodic: true})
	default:
		c.adjustCapacity(elapsed)
		c.adjustBaseLatency(elapsed, c.adjustBulkRates(elapsed))
	}
	c.limitPendingOperations()
	c.releaseFloods()
	c.adjustSampling()
	c.adjustRefusals(elapsed)
}

func (c *controller) summarizeFlows(elapsed time.Duration) {
	waiterCount, isHeldBack := c.limiter.GetWaiterCount(), c.hasBacklog() || c.pause.isActive()
	load, viewerCountRate := loadSummary{runningFloodCount: -waiterCount}, 0.0
	for _, f := range c.flows {
		f.updateRates(elapsed, f.isFlood.Load() && isHeldBack)
		load.servedRate += f.servedRate
		if f.pacer == nil {
			load.pendingCount += f.totals.getPending()
		}
		if f.isRead() {
			load.readRate += f.operationRate
			load.pendingReadCount += f.totals.getPending()
		}
		if f.isFlood.Load() {
			load.floodCount++
			load.floodRate += f.servedRate
			load.floodDemand += f.peakRate
			load.usualFloodRate += f.usualRate
			load.floodChange.arrived += f.change.arrived
			load.floodChange.served += f.change.served
			load.floodChange.refused += f.change.refused
			load.runningFloodCount += f.totals.getPending()
		} else if f.isRead() && f.viewerRate >= 1 {
			viewerCountRate += f.viewerRate
			load.viewerRate += max(f.servedRate, f.usualRate)
			if f.isSteady() && f.peakRate <= surgeFactor*f.usualRate {
				load.steadyViewerRate += max(f.arrivalRate, f.usualRate)
			}
		}
	}
	if load.steadyViewerRate < minViewerRate {
		load.steadyViewerRate = 0
	}
	if viewerCountRate < minViewerRate {
		load.viewerRate, load.steadyViewerRate = 0, 0
	}
	c.load = load
	c.flows = slices.DeleteFunc(c.flows, func(f *flowState) bool {
		// A request that has just found f is not counted, which is harmless.
		return f.isIdle() && c.limiter.flows.CompareAndDelete(f.request.getFlowID().getKey(), f)
	})
}

// adjustSampling measures the viewers, or all reads if there are none.
func (c *controller) adjustSampling() {
	isSampled := func(f *flowState) bool { return f.isRead() && (c.load.viewerRate == 0 || f.isUnlimited()) }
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

// measureLatency sets latency to 0 once there have been no reads for a second. Rare reads only teach the base.
func (c *controller) measureLatency() {
	if median, isValid := c.limiter.sampler.takeMedian(); isValid {
		c.latency, c.measurementTime = max(median, 1), c.now
		c.setInitialBaseLatency()
		c.saturatedCount++
	} else if c.now.Sub(c.measurementTime) > time.Second+2*c.latency {
		c.latency = 0
	}
	if !c.hasFrequentReads() && (c.load.floodCount > 0 || c.load.pendingCount > saturatedCapacity) {
		c.latency = 0
	}
	if c.latency <= c.getSaturatedLatency() {
		c.saturatedCount = 0
	}
}

// setInitialBaseLatency does not take the queue of a flood that precedes every read for the base. A pause corrects a base that is too low.
func (c *controller) setInitialBaseLatency() {
	switch {
	case c.baseLatency != 0:
	case c.load.pendingCount > saturatedCapacity:
		c.baseLatency = min(c.latency, minFloodTarget)
	default:
		c.baseLatency = c.latency
	}
}

func (c *controller) getSaturatedLatency() time.Duration { return 2*c.baseLatency + saturationMargin }

// isSaturated ignores a single measurement, which may follow a stall of this process.
func (c *controller) isSaturated() bool { return c.saturatedCount >= 2 }

// adjustBaseLatency lets the base rise only while no limit could lower the latency, and too slowly to follow the start of a flood.
func (c *controller) adjustBaseLatency(elapsed time.Duration, canSlowBulkWork bool) {
	base := float64(c.baseLatency)
	switch {
	case c.latency == 0:
	case c.latency < c.baseLatency && c.isCalibrating():
		moveAverage(&base, float64(c.latency), elapsed, rateWindow)
	case c.latency < c.baseLatency:
		moveAverage(&base, float64(c.latency), elapsed, usualWindow/2)
	case c.load.floodCount == 0 && c.load.pendingCount <= saturatedCapacity && !canSlowBulkWork:
		moveAverage(&base, float64(min(c.latency, c.getSaturatedLatency())), elapsed, usualWindow)
	}
	c.baseLatency = time.Duration(base)
}

// computeTarget returns the latency that viewers accept for work with the given rate.
func (c *controller) computeTarget(factor, rate float64) time.Duration {
	return min(time.Duration(float64(c.baseLatency)*(factor+rate/c.load.viewerRate/rateRatio))+targetMargin, c.getSaturatedLatency())
}

// computeStep returns the factor by which a limit moves toward the one that results in target. It is slow
// compared with the latency, which is also the delay of the feedback.
func (c *controller) computeStep(target, elapsed time.Duration) float64 {
	ratio := min(max(float64(target)/float64(max(c.latency, 1)), 0.25), 2)
	return math.Pow(ratio, min(elapsed.Seconds()/(rateWindow+2*c.latency).Seconds(), 1))
}

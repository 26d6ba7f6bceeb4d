package admission

import (
	"math"
	"time"
)

// Limits are in the units of Request.Cost. journal/rerender.md has the measurements.
const (
	// Writes are limited only while more than maxWritesPerViewer of them arrive for each read of a viewer. Clients that
	// alternate between reads and writes keep their ratio under any limit, so a mix below this ratio is never limited.
	maxWritesPerViewer = 0.5
	// The target of the latency is writeTargetFactor times its base, plus writeTargetMargin.
	writeTargetFactor = 2
	writeTargetMargin = 1500 * time.Microsecond
	// minWriteLimit keeps reads from starving writes.
	minWriteLimit = 128
	// Above the target, the limit falls by the ratio of latency to target, and at most to half, per writeDecreaseWindow.
	// Otherwise it rises e-fold per writeIncreaseWindow.
	writeDecreaseWindow, writeIncreaseWindow = 100 * time.Millisecond, 500 * time.Millisecond
)

// WriteSample describes the load of a process during Duration.
type WriteSample struct {
	Duration time.Duration
	// Latency is the current one of the resources that reads and writes share.
	Latency time.Duration
	// ViewerRate is the result of Isolator.GetViewerRate.
	ViewerRate float64
	// ArrivalCount includes the writes that were refused.
	ArrivalCount int64
	// RunningCost is the cost of the writes in progress.
	RunningCost int64
}

// WriteLimit computes the capacity of a Semaphore for writes, so that a flood of writes gets only what viewers leave.
// Unlike an Isolator, it needs no history, and so it also applies to the busiest tenant. The zero WriteLimit is ready for use.
type WriteLimit struct {
	// limit is 0 before the first sample.
	limit, arrivalRate float64
	base               baseLatency
	// unavoidableLatency is the lowest latency since the limit was last at minWriteLimit.
	unavoidableLatency time.Duration
}

// AdjustLimit returns the capacity for the time until the next sample, which is at most maxCapacity.
func (w *WriteLimit) AdjustLimit(sample WriteSample, maxCapacity int64) int64 {
	w.arrivalRate += (float64(sample.ArrivalCount)/sample.Duration.Seconds() - w.arrivalRate) * computeWeight(sample.Duration, rateWindow)
	isFlood := sample.ViewerRate >= minViewerRate && w.arrivalRate > maxWritesPerViewer*sample.ViewerRate
	w.adjustBase(&sample, isFlood)
	target := writeTargetFactor*w.base.value + writeTargetMargin
	switch {
	case w.limit == 0 || sample.ViewerRate < minViewerRate:
		w.limit = math.Inf(1)
	case isFlood && sample.Latency > target:
		// The limit may be far above the running cost, and lowering it would then have no effect for a long time.
		w.limit = min(w.limit, 2*float64(sample.RunningCost))
		w.limit *= math.Pow(max(target.Seconds()/sample.Latency.Seconds(), 0.5), computeWeight(sample.Duration, writeDecreaseWindow))
	default:
		w.limit *= 1 + computeWeight(sample.Duration, writeIncreaseWindow)
	}
	w.limit = max(w.limit, minWriteLimit)
	return int64(min(w.limit, float64(maxCapacity)))
}

// adjustBase lets the base rise during a flood only to the latency that remains at the lowest limit. Servers that are
// distant or slow for another reason thus do not keep the limit low.
func (w *WriteLimit) adjustBase(sample *WriteSample, isFlood bool) {
	if w.limit == minWriteLimit || sample.Latency < w.unavoidableLatency {
		w.unavoidableLatency = sample.Latency
	}
	w.base.addSample(sample.Duration, sample.Latency, isFlood && w.base.value >= w.unavoidableLatency)
}

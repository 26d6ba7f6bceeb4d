package admission

import (
	"slices"
	"time"
)

// loadSummary holds sums over flows. Rates are costs per second.
type loadSummary struct {
	servedRate   float64
	pendingCount int64
	// readRate counts the reads that arrive in a second, and pendingReadCount those that wait or run.
	readRate         float64
	pendingReadCount int64
	// viewerRate covers the unlimited reads, or is 0 if they have fewer than minViewerRate viewers. steadyViewerRate omits surges.
	// viewerDemand is the sum of their peakRate.
	viewerRate, steadyViewerRate, viewerDemand float64
	// limitedRate, usualLimitedRate and limitedDemand are the sums of servedRate, usualRate and peakRate over the limited flows.
	limitedRate, usualLimitedRate, limitedDemand float64
	// limitedCountRate is limitedDemand with a write counted as a read.
	limitedCountRate float64
	// limitedPendingCount includes waiterCount.
	limitedPendingCount, waiterCount int64
	// limitedChange counts the limited operations since the previous adjustment.
	limitedChange   flowTotals
	hasLimitedReads bool
}

// getRunningCount returns the number of limited operations that have started.
func (s *loadSummary) getRunningCount() int64 { return s.limitedPendingCount - s.waiterCount }

func (c *controller) summarizeFlows(elapsed time.Duration) {
	isHeldBack := c.hasBacklog() || c.pause.isActive()
	load, viewerCountRate := loadSummary{waiterCount: c.limiter.GetWaiterCount()}, 0.0
	for _, f := range c.flows {
		isLimited := f.isLimited.Load()
		f.updateRates(elapsed, isLimited && isHeldBack)
		load.servedRate += f.servedRate
		if f.pacer == nil {
			load.pendingCount += f.totals.getPending()
		}
		if f.isRead() {
			load.readRate += f.operationRate
			load.pendingReadCount += f.totals.getPending()
		}
		if isLimited {
			load.hasLimitedReads = load.hasLimitedReads || f.isRead()
			load.limitedRate += f.servedRate
			load.usualLimitedRate += f.usualRate
			load.limitedDemand += f.peakRate
			load.limitedCountRate += f.peakRate / float64(f.request.Cost)
			load.limitedPendingCount += f.totals.getPending()
			load.limitedChange.arrived += f.change.arrived
			load.limitedChange.served += f.change.served
			load.limitedChange.refused += f.change.refused
		} else if f.isRead() && f.viewerRate >= 1 {
			viewerCountRate += f.viewerRate
			load.viewerRate += max(f.servedRate, f.usualRate)
			load.viewerDemand += f.peakRate
			if !f.isSurging() {
				load.steadyViewerRate += max(f.arrivalRate, f.usualRate)
			}
		}
	}
	if load.steadyViewerRate < minViewerRate {
		load.steadyViewerRate = 0
	}
	if viewerCountRate < minViewerRate {
		load.viewerRate, load.steadyViewerRate, load.viewerDemand = 0, 0, 0
	}
	c.load = load
	c.flows = slices.DeleteFunc(c.flows, func(f *flowState) bool {
		// A request that has just found f is not counted, which is harmless.
		return f.isIdle() && c.limiter.flows.CompareAndDelete(f.request.getFlowID().getKey(), f)
	})
}

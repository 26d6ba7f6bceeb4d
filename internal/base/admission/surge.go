package admission

import "time"

// Reads start at once. Those of a bucket are limited, as writes are, only if they have surged and the cluster stays saturated without
// any write. Reads at their usual rate are therefore never limited, however many of them a lag holds up.

const (
	// Reads surge above surgeFactor times their usual rate.
	surgeFactor = 2
	// releaseDelay is the time without an excess after which reads are no longer limited.
	releaseDelay = time.Second
)

func (f *flowState) isSurging() bool { return f.peakRate > surgeFactor*f.usualRate }

// findSurges returns the unlimited reads whose limit would help: those that have outgrown the steady viewers, or else the largest ones
// if they have more than saturatedCapacity operations.
func (c *controller) findSurges() (surges []*flowState) {
	isSurge := func(f *flowState) bool { return f.isUnlimitedRead() && f.isSurging() }
	for _, f := range c.flows {
		if isSurge(f) && c.load.steadyViewerRate > 0 && f.arrivalRate > c.load.steadyViewerRate {
			surges = append(surges, f)
		}
	}
	if surges == nil {
		return c.findLargestFlows(isSurge, saturatedCapacity)
	}
	return surges
}

// findLargestFlows returns nil unless the flows that match have more than maxPendingCount operations.
// It then returns those of them that have at least half of the mean.
func (c *controller) findLargestFlows(matches func(*flowState) bool, maxPendingCount int64) (largest []*flowState) {
	var flowCount, pendingCount int64
	for _, f := range c.flows {
		if count := f.totals.getPending(); count > 0 && matches(f) {
			flowCount, pendingCount = flowCount+1, pendingCount+count
		}
	}
	if pendingCount <= maxPendingCount {
		return nil
	}
	for _, f := range c.flows {
		if matches(f) && 2*f.totals.getPending()*flowCount >= pendingCount {
			largest = append(largest, f)
		}
	}
	return largest
}

// limitSurges reports whether it has found any, and has then begun a pause. By Little's law, the new capacity results in at most the base latency.
func (c *controller) limitSurges() bool {
	if !c.limitReads(c.findSurges()) {
		return false
	}
	c.capacity = max(float64(c.load.pendingCount-c.load.waiterCount)*float64(c.baseLatency)/float64(c.latency), drainedCount)
	c.startPause(false)
	return true
}

// limitReads reports whether flows has any.
func (c *controller) limitReads(flows []*flowState) bool {
	for _, f := range flows {
		f.isLimited.Store(true)
		f.lastExcessTime = c.now
	}
	return len(flows) > 0
}

// updateLimitedReads releases the reads that no longer wait, and applies MaxCapacity to those that pile up for any reason.
func (c *controller) updateLimitedReads() {
	for _, f := range c.flows {
		switch {
		case !f.isRead() || !f.isLimited.Load():
		case f.change.refused > 0 || c.hasBacklog() && f.isSurging() && 4*f.totals.getPending() >= c.load.pendingCount-c.load.pendingReadCount:
			// Reads that are few beside the pending writes are not the cause of the backlog.
			f.lastExcessTime = c.now
		case c.now.Sub(f.lastExcessTime) >= releaseDelay:
			f.isLimited.Store(false)
		}
	}
	c.limitReads(c.findLargestFlows((*flowState).isUnlimitedRead, MaxCapacity/2))
}

package admission

import (
	"slices"
	"time"
)

const (
	// A flow is steady up to steadyFactor times its usual rate, and surges above surgeFactor times that. The gap keeps
	// flows that begin together from yielding to each other.
	steadyFactor, surgeFactor = 1.5, 2
	// releaseDelay is the time without an excess after which a flow is no longer a flood.
	releaseDelay = time.Second
)

func (f *flowState) isSteady() bool { return f.arrivalRate <= steadyFactor*f.usualRate }

// findCauses returns the unlimited flows that match, and are a likely cause of a saturation: those that surge beyond the steady
// viewers, and the largest ones if they have more than saturatedCapacity operations. A closed loop of reads and writes is no surge
// beside steady viewers, so it keeps its throughput.
func (c *controller) findCauses(matches func(*flowState) bool) []*flowState {
	causes, steadyRate := c.findLargestFlows(matches, saturatedCapacity), c.load.steadyViewerRate
	for _, f := range c.flows {
		if steadyRate > 0 && f.isUnlimited() && matches(f) && f.arrivalRate > max(surgeFactor*f.usualRate, steadyRate) && !slices.Contains(causes, f) {
			causes = append(causes, f)
		}
	}
	return causes
}

// findLargestFlows returns nil unless the unlimited flows that match have more than maxPendingCount operations.
// It then returns those of them that have at least half of the mean.
func (c *controller) findLargestFlows(matches func(*flowState) bool, maxPendingCount int64) (largest []*flowState) {
	var flowCount, pendingCount int64
	for _, f := range c.flows {
		if count := f.totals.getPending(); count > 0 && f.isUnlimited() && matches(f) {
			flowCount, pendingCount = flowCount+1, pendingCount+count
		}
	}
	if pendingCount <= maxPendingCount {
		return nil
	}
	for _, f := range c.flows {
		if f.isUnlimited() && matches(f) && 2*f.totals.getPending()*flowCount >= pendingCount {
			largest = append(largest, f)
		}
	}
	return largest
}

// findReadCauses omits the reads that have stayed at their usual rate, however many of them a lag holds up.
func (c *controller) findReadCauses() []*flowState {
	return c.findCauses(func(f *flowState) bool { return f.isRead() && f.peakRate > steadyFactor*f.usualRate })
}

// detectFloods follows a saturation, and reports whether it has begun a pause. Reads become a flood only if no flood of writes can
// be what delays them, or once a pause has shown that.
func (c *controller) detectFloods() bool {
	if c.addFloods(c.findCauses((*flowState).isWrite)) || c.load.floodCount == 0 && c.addFloods(c.findReadCauses()) {
		return true
	}
	if c.pause.isActive() || c.load.floodCount == 0 {
		return false
	}
	// A latency far above every target has another cause than the known floods, or their capacity is far too high.
	if c.load.viewerRate > 0 && c.latency > 4*c.getSaturatedLatency() || c.findReadCauses() != nil {
		c.capacity = max(min(c.capacity, 2*float64(c.limiter.floods.GetUsed()))/2, minCapacity)
		c.startPause(pause{})
		return true
	}
	return false
}

// addFloods reports whether there are any. By Little's law, the new capacity results in at most the base latency.
func (c *controller) addFloods(floods []*flowState) bool {
	if len(floods) == 0 {
		return false
	}
	runningCost := c.limiter.floods.GetUsed()
	for _, f := range floods {
		runningCost += f.totals.getPending() * f.request.Cost
	}
	c.capacity = min(c.capacity, max(float64(runningCost)*float64(c.baseLatency)/float64(c.latency), minCapacity))
	c.markFloods(floods)
	c.startPause(pause{hasNewFloods: true})
	return true
}

func (c *controller) markFloods(flows []*flowState) {
	for _, f := range flows {
		f.isFlood.Store(true)
		f.lastExcessTime = c.now
	}
}

// limitPendingOperations applies MaxCapacity to operations that pile up for any other reason.
func (c *controller) limitPendingOperations() {
	c.markFloods(c.findLargestFlows((*flowState).isUnlimited, MaxCapacity/2))
}

// hasBacklog reports whether operations of the floods queue, here or possibly in the cluster.
func (c *controller) hasBacklog() bool {
	return c.limiter.GetWaiterCount() > 0 || c.load.runningFloodCount > saturatedCapacity/2 || c.load.floodCount > 0 && c.isSaturated()
}

func (c *controller) releaseFloods() {
	for _, f := range c.flows {
		switch {
		case !f.isFlood.Load():
		case f.change.refused > 0 || c.pause.hasNewFloods || c.hasBacklog() && !f.isSteady():
			f.lastExcessTime = c.now
		case c.now.Sub(f.lastExcessTime) >= releaseDelay:
			f.isFlood.Store(false)
		}
	}
}

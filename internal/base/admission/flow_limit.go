package admission

import (
	"cmp"
	"math"
	"time"
)

// Costs are in units of one small read, and rates are per second. journal/isolation.md has the measurements.
const (
	// The target of the latency is targetFactor times its base, plus targetMargin. The factor rises by 1 for a flow
	// that has targetRateRatio times the rate of those that it yields to, so a small load takes little from a large one.
	targetFactor, targetMargin, targetRateRatio = 1.25, 200 * time.Microsecond, 128
	// A flow yields only to flows that have minViewerRate reads of viewers in all, and a usual rate of minUsualRate.
	// The latter keeps the order in which tenants reach a new process from mattering.
	minViewerRate, minUsualRate = 100, 50
	// Slow flows would need up to 21 s for minUsualRate. minUsualShare of their current rate suffices, which takes 3.4 s.
	minUsualShare = 0.1
	// A flow keeps minFlowRate, minFlowShare of the rate of the flows that it yields to, and burstFactor times its usual rate.
	// burstFactor exceeds the 3 attempts of a client that retries, so a limit cannot sustain the backlog of a usual load.
	minFlowRate, minFlowShare, burstFactor = 512, 0.25, 4
	// Until its queue is empty, an interactive flow keeps a rate that rises, with the time constant drainDelay, toward the one that serves the
	// queue in drainDelay. That lag makes it overshoot the arrival rate of clients that do not wait for each other, so their queue ends.
	drainDelay = time.Second
	// Any other flow keeps the rate that serves its queue in maxBulkDelay.
	maxBulkDelay = 4 * time.Second
	// While the flows above it have no viewers, a flow has no limit. Its rate is then not usual from overloadPendingCost on.
	overloadPendingCost = 128
	// An interactive flow is slowed down only if its waiting and running requests cost at least minPendingCost, and
	// pendingCostFactor times those of the flows that it yields to. While it has burst credit, it keeps the rate of minPendingCost per latency.
	minPendingCost, pendingCostFactor = 16, 2
	// Above the target, a limit falls by the ratio of latency to target per decreaseWindow. Below it, the limit
	// rises e-fold per increaseWindow, up to maxLimitFactor times the rate of its flow.
	decreaseWindow, increaseWindow, maxLimitFactor = 50 * time.Millisecond, time.Second, 4
	// The burst credit of a new flow is initialBurstCredit. maxBurstCredit covers a burst of 3 s and the recovery from it.
	initialBurstCredit, maxBurstCredit = 400 * time.Millisecond, 8 * time.Second
	// From backlogPendingCost on, a flow has a backlog even if it yields to no other.
	backlogPendingCost = 512
)

// isolatedFlow is one flow of an Isolator.
type isolatedFlow struct {
	*pacer
	isInteractive bool
	meter
	// limit bounds costRate, unless it is 0.
	limit float64
	// usualRate is the mean costRate of an interactive flow while it is far below its limit. It is 0 for any other flow.
	usualRate float64
	// drainRate is the admittedRate that the queue of the flow guarantees it.
	drainRate float64
	// burstCredit falls while the flow has a backlog, and rises while its load is usual.
	burstCredit time.Duration
}

// protectedLoad is the sum over the flows to which one flow yields.
type protectedLoad struct{ costRate, usualRate, viewerRate, pendingCost, standingCost float64 }

func (p *protectedLoad) addFlow(f *isolatedFlow) {
	p.costRate += f.costRate
	p.usualRate += f.usualRate
	p.viewerRate += f.viewerRate
	p.pendingCost += f.pendingCost
	p.standingCost += f.standingCost
}

func (p *protectedLoad) isEstablished() bool {
	return p.usualRate >= minUsualRate || p.viewerRate >= minViewerRate && p.usualRate >= minUsualShare*p.costRate
}

// computeGuaranteedRate returns the lowest limit of a flow that has usualRate, or 0 if p needs no protection.
func (p *protectedLoad) computeGuaranteedRate(usualRate float64) float64 {
	if p.viewerRate < minViewerRate || !p.isEstablished() {
		return 0
	}
	// A rise that all flows share, as after the start of the process, counts as usual.
	return max(minFlowRate, minFlowShare*p.costRate, burstFactor*usualRate*max(p.costRate/p.usualRate, 1))
}

func (f *isolatedFlow) hasViewers() bool { return f.viewerRate >= minViewerRate }

func (f *isolatedFlow) hasExcessDemand() bool {
	if f.limit == 0 {
		return f.pendingCost >= overloadPendingCost
	}
	return f.hasWaiters() || f.limit < 2*f.costRate
}

func (f *isolatedFlow) adjustDrainRate(duration time.Duration) {
	switch {
	case !f.hasWaiters():
		f.drainRate = 0
	case !f.isInteractive:
		f.drainRate = f.pendingCost / maxBulkDelay.Seconds()
	default:
		f.drainRate += max(f.pendingCost/drainDelay.Seconds()-f.drainRate, 0) * computeWeight(duration, drainDelay)
	}
}

func (f *isolatedFlow) hasBacklog(protected *protectedLoad) bool {
	return f.hasWaiters() || f.pendingCost >= backlogPendingCost ||
		f.limit > 0 && f.pendingCost*f.getCostFactor() >= pendingCostFactor*max(minPendingCost, protected.pendingCost)
}

func (f *isolatedFlow) adjustBurstCredit(protected *protectedLoad, duration time.Duration, isUsual bool) {
	if f.hasBacklog(protected) {
		f.burstCredit = max(f.burstCredit-duration, 0)
	} else if isUsual {
		f.burstCredit = min(f.burstCredit+duration, maxBurstCredit)
	}
}

// mayBurst is false for a new flow that starts with backlogPendingCost, which a load that fits does not reach.
func (f *isolatedFlow) mayBurst() bool {
	return f.burstCredit > initialBurstCredit || f.burstCredit > 0 && f.pendingCost < backlogPendingCost
}

// computeRateForConcurrency returns the rate that keeps runningCost in progress at latency, by Little's law.
func computeRateForConcurrency(runningCost float64, latency time.Duration) float64 {
	return runningCost / max(latency, targetMargin).Seconds()
}

// computePacingRate returns the admitted cost per second, or 0 for no limit.
func (f *isolatedFlow) computePacingRate() int64 {
	return int64(math.Ceil(f.limit / f.getCostFactor()))
}

// adjustLimit returns the lower bound that it has applied to f.limit.
func (f *isolatedFlow) adjustLimit(protected *protectedLoad, duration, latency, baseLatency time.Duration) (guaranteedRate float64) {
	guaranteedRate = protected.computeGuaranteedRate(f.usualRate)
	if guaranteedRate == 0 {
		f.limit = 0
		return 0
	}
	guaranteedRate = max(guaranteedRate, f.drainRate*f.getCostFactor())
	target := float64(baseLatency)*(targetFactor+f.costRate/protected.costRate/targetRateRatio) + float64(targetMargin)
	maxLimit := maxLimitFactor * max(f.costRate, guaranteedRate)
	limit := cmp.Or(f.limit, maxLimit)
	switch {
	case f.isInteractive && f.pendingCost*f.getCostFactor() < max(minPendingCost, pendingCostFactor*protected.standingCost):
		limit = maxLimit
	case float64(latency) > target:
		limit = min(limit, 2*f.costRate) * math.Pow(target/float64(latency), computeWeight(duration, decreaseWindow))
	default:
		limit = min(limit*(1+computeWeight(duration, increaseWindow)), maxLimit)
	}
	if f.isInteractive && f.mayBurst() {
		limit = max(limit, computeRateForConcurrency(minPendingCost, latency))
	}
	f.limit = max(limit, guaranteedRate)
	return guaranteedRate
}

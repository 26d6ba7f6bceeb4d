package admission

import "time"

// The latency of reads rises well before the cluster is full, so a target that protects viewers also holds back a load that the
// cluster could serve. There are therefore two targets. The low one applies unless the high one may avoid refusals.

const (
	// The cluster is saturated above twice the base latency plus saturationMargin. The high target is that plus highTargetMargin.
	saturationMargin, highTargetMargin = 5 * time.Millisecond, 15 * time.Millisecond
	// Without viewers, only throughput matters. A proxy with few operations in progress spends its processors on refusals.
	throughputMargin = 100 * time.Millisecond
	// The low target is lowTargetFactor times the base latency. Batches and commits cause minLowTarget well below the capacity.
	lowTargetFactor, minLowTarget = 1.5, 2 * time.Millisecond
	// All proxies see the same latency, so equal targets would leave any division of the cluster among them stable. The target
	// therefore falls by these slopes between a proxy that serves none of its demand and one that serves all of it.
	lowFairnessSlope, highFairnessSlope = 0.15, 0.5
	// Up to usualFactor times the usual rate counts as usual.
	usualFactor = 1.5
	// usualMixRatio exceeds the 32 changes for 80 reads of a map service.
	usualMixRatio = 0.5
)

func (c *controller) getSaturatedLatency() time.Duration { return 2*c.baseLatency + saturationMargin }

func (c *controller) getHighTarget() time.Duration { return c.getSaturatedLatency() + highTargetMargin }

func (c *controller) getLowTarget() time.Duration {
	return max(c.computeTarget(lowTargetFactor, c.load.limitedRate), minLowTarget)
}

// isUsualMix reports whether few limited operations arrive for each read of a viewer. The same clients may then send both,
// and each wait for its reply, so that holding back writes would stop reads too.
func (c *controller) isUsualMix() bool {
	return c.load.limitedCountRate < usualMixRatio*c.load.viewerDemand
}

// isUsualRate lets a load recover from a burst, although its retries make it look like one that cannot fit.
func (c *controller) isUsualRate() bool {
	return c.load.limitedRate < usualFactor*c.load.usualLimitedRate
}

// chooseTarget returns the latency that reads may have beside the limited operations.
func (c *controller) chooseTarget() time.Duration {
	unservedShare := max(1-c.load.limitedRate/max(c.load.limitedDemand, 1), 0)
	if c.load.viewerRate == 0 {
		return c.getHighTarget() + throughputMargin
	}
	if c.isUsualMix() || c.isUsualRate() || c.trial.isActive && c.capacity < maxTrialCapacity {
		return time.Duration(float64(c.getHighTarget()) * (1 + highFairnessSlope*unservedShare))
	}
	return time.Duration(float64(c.getLowTarget()) * (1 + lowFairnessSlope*(unservedShare-0.5)))
}

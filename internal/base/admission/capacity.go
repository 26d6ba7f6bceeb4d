package admission

import "time"

const (
	// MaxCapacity bounds the memory of the operations in progress.
	MaxCapacity = 16384
	// saturatedCapacity keeps a cluster busy with large batches. minCapacity admits one write.
	saturatedCapacity, minCapacity = 1024, WriteCost
	// floodFactor is the factor of the floods' target. Batches and commits cause minFloodTarget well below the capacity.
	floodFactor, minFloodTarget = 1.5, 2 * time.Millisecond
	// All proxies see the same latency, so equal targets would leave any division of the cluster among them stable. The target
	// therefore falls by fairnessSlope between floods that get none of their demand and those that get all of it.
	fairnessSlope = 0.15
	// Beside viewers, the capacity returns from a pause in resumeStepCount adjustments, because operations that start together delay them.
	resumeStepCount = 12
	// For slowStartDuration after a flood has begun, slowStartStep multiplies the capacity at each measurement far below the target.
	slowStartStep, slowStartDuration = 1.2, 500 * time.Millisecond
)

// chooseFloodTarget holds the floods below saturation, unless no viewer gains from that or the cluster may be able to serve them.
// That is so for their usual rate, for a demand below that of the viewers, as in a closed loop of both, and during a trial.
func (c *controller) chooseFloodTarget() time.Duration {
	switch {
	case c.load.floodRate < steadyFactor*c.load.usualFloodRate || c.load.floodDemand < c.load.viewerRate:
		return 2 * c.getSaturatedLatency()
	case c.load.viewerRate == 0 || c.isInTrial():
		return c.getSaturatedLatency()
	}
	target, servedShare := max(c.computeTarget(floodFactor, c.load.floodRate), minFloodTarget), min(c.load.floodRate/c.load.floodDemand, 1)
	return time.Duration(float64(target) * (1 + fairnessSlope*(0.5-servedShare)))
}

func (c *controller) adjustCapacity(elapsed time.Duration) {
	floods, target := c.limiter.floods, c.chooseFloodTarget()
	step := c.computeStep(target, elapsed)
	switch {
	case step < 1 && c.limiter.GetWaiterCount() == 0:
		c.capacity = min(c.capacity, 2*float64(max(floods.GetUsed(), c.load.runningFloodCount)))
	case step > 1 && floods.GetCapacity() < int64(c.capacity/slowStartStep):
		// The latency does not show the whole capacity yet.
		step = 1
	case c.now.Before(c.slowStartEnd) && c.measurementTime.Equal(c.now) && c.latency < (c.baseLatency+target)/2:
		step = slowStartStep
	}
	c.capacity = min(max(c.capacity*step, minCapacity), MaxCapacity)
	switch {
	case c.load.floodCount == 0:
		c.capacity = MaxCapacity
		floods.SetCapacity(MaxCapacity)
	case c.load.viewerRate == 0:
		c.capacity = max(c.capacity, saturatedCapacity)
		floods.SetCapacity(int64(c.capacity))
	default:
		floods.SetCapacity(min(int64(c.capacity), floods.GetCapacity()+max(int64(c.capacity/resumeStepCount), minCapacity)))
	}
}

package admission

import "time"

const (
	// MaxCapacity bounds the memory of the operations in progress.
	MaxCapacity = 16384
	// saturatedCapacity keeps a cluster busy with large batches. minCapacity admits one write.
	saturatedCapacity, minCapacity = 1024, WriteCost
	// usualMixCapacity admits saturatedCapacity writes, of which one bucket gets two thirds of the capacity.
	usualMixCapacity = saturatedCapacity * WriteCost * 3 / 2
	// Beside viewers, the capacity is at most headroomFactor times its recent use, or idleCapacity. A sudden load
	// therefore waits in the queue, and not in the cluster in front of the viewers' reads.
	headroomFactor, idleCapacity = 4, 256
	// Beside viewers, the capacity returns from a pause in resumeStepCount adjustments, because operations that start together delay them.
	resumeStepCount = 12
)

// followsLatency reports whether holding back the limited operations can help any read.
func (c *controller) followsLatency() bool { return c.load.hasLimitedReads || c.load.viewerRate > 0 }

// adjustCapacity moves the capacity toward the one at which reads have the target latency.
func (c *controller) adjustCapacity(elapsed time.Duration) {
	limited, hasWaiters := c.limiter.limited, c.hasQueue()
	used := float64(limited.GetUsed())
	updatePeak(&c.peakUse, used, elapsed, viewerWindow)
	switch step := c.computeStep(c.chooseTarget(), elapsed); {
	case !c.followsLatency():
		c.capacity = MaxCapacity
	case c.latency == 0 || c.haveReadsStopped():
	case step < 1 && !hasWaiters:
		c.capacity = min(c.capacity, max(2*used, drainedCount)) * step
	case step > 1 && limited.GetCapacity() < int64(0.8*c.capacity):
		// The latency does not show the whole capacity yet.
	default:
		c.capacity *= step
	}
	if c.load.viewerRate == 0 {
		c.capacity = min(max(c.capacity, saturatedCapacity), MaxCapacity)
		limited.SetCapacity(int64(c.capacity))
		return
	}
	if c.isUsualMix() {
		// It keeps its batches, and need not yield to bulk work or wait for a pause if the servers lag.
		c.capacity = max(c.capacity, usualMixCapacity)
	}
	if !hasWaiters || c.isUsualMix() {
		c.capacity = min(c.capacity, max(headroomFactor*c.peakUse, idleCapacity))
	}
	c.capacity = min(max(c.capacity, minCapacity), MaxCapacity)
	limited.SetCapacity(min(int64(c.capacity), limited.GetCapacity()+max(int64(c.capacity/resumeStepCount), minCapacity)))
}

package proxy

import "time"

// Congestion is read from the reply latency, which includes the queues of this process,
// the network and the servers. journal/admission.md has the measurements.
const (
	adjustmentInterval = 50 * time.Millisecond

	// maxCapacity bounds the memory of operations in progress.
	maxCapacity = 16384
	// Longer queues make larger batches, so the capacity falls only after congestionDuration above
	// saturatedDelay, and only to saturatedCapacity.
	congestionDuration = 200 * time.Millisecond
	saturatedDelay     = 10 * time.Millisecond
	saturatedCapacity  = 1024
	// From a load of highLoad, highLoadDelay applies instead, because a quick cluster never reaches saturatedDelay.
	highLoad      = 1400
	highLoadDelay = 3 * time.Millisecond
)

// loadSample describes one adjustmentInterval.
type loadSample struct {
	replyLatency      time.Duration
	used, waiterCount int64
	hasRefused        bool
	// throughput is in operations per second.
	throughput float64
}

func (s *loadSample) hasBacklog() bool {
	return s.hasRefused || s.used+s.waiterCount > saturatedCapacity/2
}

// limitController adjusts the limit on operations in progress.
type limitController struct {
	// capacity keeps the cluster busy.
	capacity int64
	// baseLatency is the reply latency of the last second without a backlog.
	baseLatency, delayedDuration time.Duration
	// throughput is smoothed over a few samples. peakThroughput halves in 9 s, so it outlasts the drops that a burst causes.
	throughput, peakThroughput float64
}

func (c *limitController) adjustLimits(sample *loadSample) {
	c.throughput += (sample.throughput - c.throughput) / 4
	c.peakThroughput = max(c.peakThroughput-c.peakThroughput/256, c.throughput)
	if !sample.hasBacklog() {
		c.baseLatency += (sample.replyLatency - c.baseLatency) / 16
	}
	c.adjustCapacity(sample)
}

func (c *limitController) adjustCapacity(sample *loadSample) {
	target := saturatedDelay
	if sample.used+sample.waiterCount >= highLoad {
		target = highLoadDelay
	}
	if sample.replyLatency <= 2*c.baseLatency+target || !sample.hasBacklog() {
		c.capacity, c.delayedDuration = c.capacity+c.capacity/8, 0
	} else {
		c.delayedDuration += adjustmentInterval
		if c.delayedDuration > congestionDuration || c.capacity < maxCapacity {
			c.capacity = min(c.capacity, sample.used) * 3 / 4
		}
	}
	c.capacity = min(max(c.capacity, saturatedCapacity), maxCapacity)
}

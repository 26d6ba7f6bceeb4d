package proxy

import (
	"sync/atomic"
	"time"

	"ecstore/internal/base/admission"
)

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

// loadSample describes one adjustmentInterval. Rates are per second.
type loadSample struct {
	duration, replyLatency time.Duration
	used                   int64
	throughput             float64
	// rates divides throughput by tenant.
	rates         [rateCounterCount]float64
	busiestTenant admission.Tenant
	// backlog counts the requests that wait for admission or for their refusal.
	backlog    int64
	hasRefused bool

	tileReadRate float64
}

// takeRate resets count.
func (s *loadSample) takeRate(count *atomic.Int64) float64 {
	return float64(count.Swap(0)) / s.duration.Seconds()
}

func (s *loadSample) hasBacklog() bool { return s.hasRefused || s.used+s.backlog > saturatedCapacity/2 }

// isDelayed lowers base to the reply latency, and reports whether that exceeds twice base by target.
func (s *loadSample) isDelayed(base *time.Duration, target time.Duration) bool {
	*base = min(*base, s.replyLatency)
	return s.replyLatency > 2**base+target
}

// capacityController seeks the capacity at which the cluster is busy and its queues are short.
type capacityController struct {
	capacity int64
	// baseLatency is the reply latency without a backlog: that of disks and distance.
	baseLatency, delayedDuration time.Duration
	// recentThroughput is smoothed over a few samples.
	recentThroughput float64
}

func (c *capacityController) adjustCapacity(sample *loadSample) int64 {
	c.recentThroughput += (sample.throughput - c.recentThroughput) / 4
	if !sample.hasBacklog() {
		c.baseLatency += (sample.replyLatency - c.baseLatency) / 16
	}
	target := saturatedDelay
	if sample.used+sample.backlog >= highLoad {
		target = highLoadDelay
	}
	if !sample.isDelayed(&c.baseLatency, target) || !sample.hasBacklog() {
		c.capacity, c.delayedDuration = c.capacity+c.capacity/8, 0
	} else if c.delayedDuration += adjustmentInterval; c.delayedDuration > congestionDuration || c.capacity < maxCapacity {
		c.capacity = min(c.capacity, sample.used) * 3 / 4
	}
	c.capacity = min(max(c.capacity, saturatedCapacity), maxCapacity)
	return c.capacity
}

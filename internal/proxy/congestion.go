package proxy

import (
	"math"
	"time"

	"ecstore/internal/base/admission"
)

// The controllers of this file read congestion from the reply latency, which includes the queues of this process,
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

	// Bulk uploads yield to viewers from a delay of viewerDelay.
	viewerDelay = time.Millisecond
	// Fewer than minViewerRate reads a second do not justify that.
	minViewerRate = 100
	// minUploadRate is the share of bulk uploads, in bytes a second, however slow the replies are.
	minUploadRate = 64 << 20
)

// loadSample describes one adjustmentInterval. Rates are per second.
type loadSample struct {
	replyLatency time.Duration
	used         int64
	throughput   float64
	// rates divides throughput by tenant.
	rates [rateCounterCount]float64
	// backlog counts the requests that wait for admission or for their refusal.
	backlog       int64
	hasRefused    bool
	refusedTenant admission.Tenant

	tileReadRate, uploadRate float64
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
	if !sample.isDelayed(&c.baseLatency, saturatedDelay) || !sample.hasBacklog() {
		c.capacity, c.delayedDuration = c.capacity+c.capacity/8, 0
	} else if c.delayedDuration += adjustmentInterval; c.delayedDuration > congestionDuration || c.capacity < maxCapacity {
		c.capacity = min(c.capacity, sample.used) * 3 / 4
	}
	c.capacity = min(max(c.capacity, saturatedCapacity), maxCapacity)
	return c.capacity
}

// uploadController lowers the rate of bulk uploads while they delay the reads of tiles.
type uploadController struct {
	// rate is the limit, and recentRate what the uploads have used.
	rate, recentRate float64
	baseLatency      time.Duration
}

func (c *uploadController) adjustRate(sample *loadSample) float64 {
	c.recentRate += (sample.uploadRate - c.recentRate) / 8
	switch {
	case !sample.isDelayed(&c.baseLatency, viewerDelay) || sample.tileReadRate < minViewerRate:
		if c.rate += c.rate / 16; c.rate > 4*max(c.recentRate, minUploadRate) {
			c.rate = math.MaxFloat64
		}
	case c.rate > minUploadRate:
		c.rate = max(min(c.rate, 2*c.recentRate)*3/4, minUploadRate)
	default:
		// Something else causes this latency.
		c.baseLatency += (c.baseLatency + viewerDelay) / 64
	}
	return c.rate
}

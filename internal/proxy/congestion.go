package proxy

import (
	"math"
	"time"
)

// The controllers of this file read congestion from the reply latency, which includes the queues of this process,
// the network and the servers. journal/admission.md has the measurements.
const (
	adjustmentInterval = 50 * time.Millisecond

	// maxCapacity bounds the memory of operations in progress.
	maxCapacity = 16384
	// Longer queues make larger batches, so the capacity falls only after congestionDuration above
	// saturatedDelay, and only to saturatedCapacity.
	congestionDuration = 500 * time.Millisecond
	saturatedDelay     = 10 * time.Millisecond
	saturatedCapacity  = 1024
	// Clients that delay others get lower bounds, for isolationDuration after their last refusal.
	isolatedDelay     = time.Millisecond
	isolatedCapacity  = 32
	isolationDuration = time.Second
	// Isolation begins with probeDuration at the lowest capacity, which shows the base latency.
	probeDuration = 500 * time.Millisecond

	// Fewer than minViewerRate operations a second do not justify a lower throughput for others.
	minViewerRate = 100
	// minUploadRate is the share of bulk uploads, in bytes a second, however slow the replies are.
	minUploadRate = 64 << 20
)

// loadSample describes one adjustmentInterval. Rates are per second.
type loadSample struct {
	replyLatency time.Duration
	used         int64
	throughput   float64
	// If hasRefused, usedByOthers and otherThroughput leave out the bucket that was refused last.
	hasRefused      bool
	usedByOthers    int64
	otherThroughput float64

	tileReadRate, uploadRate float64
}

// isDelayed lowers base to the reply latency, and reports whether that exceeds twice base by target.
func (s *loadSample) isDelayed(base *time.Duration, target time.Duration) bool {
	*base = min(*base, s.replyLatency)
	return s.replyLatency > 2**base+target
}

// capacityController seeks the capacity at which the cluster is busy and its queues are short.
type capacityController struct {
	capacity int64
	// baseLatency is the part of the reply latency that a lower capacity has failed to remove.
	baseLatency time.Duration
	// delayedDuration and meanThroughput cover the consecutive slow samples that precede a reduction from maxCapacity.
	delayedDuration time.Duration
	meanThroughput  float64
	// recentThroughput is smoothed over a few samples.
	recentThroughput                   float64
	remainingIsolation, remainingProbe time.Duration
}

func (c *capacityController) adjustCapacity(sample *loadSample) int64 {
	c.recentThroughput += (sample.throughput - c.recentThroughput) / 4
	c.remainingIsolation = max(c.remainingIsolation-adjustmentInterval, 0)
	if sample.hasRefused && sample.otherThroughput >= minViewerRate {
		if c.remainingIsolation == 0 {
			c.baseLatency, c.remainingProbe = sample.replyLatency, probeDuration
		}
		c.remainingIsolation = isolationDuration
	}
	target, minCapacity := saturatedDelay, int64(saturatedCapacity)
	if c.remainingIsolation > 0 {
		target, minCapacity = isolatedDelay, min(isolatedCapacity+2*sample.usedByOthers, saturatedCapacity)
	}
	switch isDelayed := sample.isDelayed(&c.baseLatency, target); {
	case c.remainingProbe > 0:
		c.capacity, c.remainingProbe = minCapacity, c.remainingProbe-adjustmentInterval
	case !isDelayed:
		c.capacity, c.delayedDuration = c.capacity+c.capacity/8, 0
	case c.capacity == maxCapacity && c.delayedDuration < congestionDuration:
		c.delayedDuration += adjustmentInterval
		c.meanThroughput += (sample.throughput - c.meanThroughput) / float64(c.delayedDuration/adjustmentInterval)
	case c.remainingIsolation == 0 && c.recentThroughput < max(c.meanThroughput/2, 1):
		// Throughput fell with the capacity, so the latency is that of disks, distance or lag, not of a queue.
		c.baseLatency, c.capacity, c.delayedDuration = sample.replyLatency, maxCapacity, 0
	default:
		c.capacity = min(c.capacity, 2*sample.used) * 3 / 4
	}
	c.capacity = min(max(c.capacity, minCapacity), maxCapacity)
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
	case !sample.isDelayed(&c.baseLatency, isolatedDelay) || sample.tileReadRate < minViewerRate:
		if c.rate += c.rate / 16; c.rate > 4*max(c.recentRate, minUploadRate) {
			c.rate = math.MaxFloat64
		}
	case c.rate > minUploadRate:
		c.rate = max(min(c.rate, 2*c.recentRate)*3/4, minUploadRate)
	default:
		// Something else causes this latency.
		c.baseLatency += (c.baseLatency + isolatedDelay) / 64
	}
	return c.rate
}

package proxy

import (
	"cmp"
	"sync/atomic"
	"time"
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

const (
	// Floods are limited while other buckets have minViewerRate, so that the reply latency stays within floodLatencyFactor
	// times the usual one. The factor rises by 1 for each floodRateRatio operations of floods per operation of the others.
	floodLatencyFactor, floodRateRatio = 1.25, 32
	minFloodLimit                      = 1
	// A limit can sustain the refusals of a load that the cluster could serve. It is therefore raised for probeDuration
	// after firstProbeDelay, and again whenever the flood has lasted probeBackoff times longer.
	firstProbeDelay, probeDuration, probeBackoff = 20 * time.Second, 4 * time.Second, 8
	// A probe raises it from minProbeLimit to probeShare of the capacity, so other buckets need not wait beside two floods.
	minProbeLimit, probeShare = 128, 0.375
)

// loadSample describes one adjustmentInterval. Rates are per second.
type loadSample struct {
	duration, replyLatency time.Duration
	used, waiterCount      int64
	hasRefused, hasFlood   bool
	// floodRate counts the operations of flooding buckets, and otherRate all others.
	floodRate, otherRate, tileReadRate, tileByteRate float64
}

// takeRate resets count.
func (s *loadSample) takeRate(count *atomic.Int64) float64 {
	return float64(count.Swap(0)) / s.duration.Seconds()
}

func (s *loadSample) hasBacklog() bool {
	return s.hasRefused || s.hasFlood || s.used+s.waiterCount > saturatedCapacity/2
}

// limitController adjusts the limits on operations in progress.
type limitController struct {
	// capacity keeps the cluster busy. floodLimit, unless it is 0, applies to each flooding bucket.
	capacity, floodLimit int64
	// baseLatency is the reply latency of the last second without a backlog, and usualLatency that of a longer time.
	// limitedLatency is that at minFloodLimit. It decays, so that it is measured again.
	baseLatency, usualLatency, limitedLatency time.Duration
	delayedDuration, floodDuration            time.Duration
	// floodRate and otherRate are smoothed over a few samples.
	floodRate, otherRate float64
	// peakRate is the highest sum of both. It halves in 9 s, so it outlasts the drops in throughput that a burst causes.
	peakRate float64
}

func (c *limitController) adjustLimits(sample *loadSample) {
	c.floodRate += (sample.floodRate - c.floodRate) / 4
	c.otherRate += (sample.otherRate - c.otherRate) / 4
	c.peakRate = max(c.peakRate-c.peakRate/256, c.floodRate+c.otherRate)
	// Many operations at the lowest limit belong to a further flood that has yet to be detected.
	if c.floodLimit == minFloodLimit && sample.used < saturatedCapacity/4 {
		c.limitedLatency += (sample.replyLatency - c.limitedLatency) / 16
	} else {
		c.limitedLatency -= c.limitedLatency / 256
	}
	if !sample.hasBacklog() {
		c.baseLatency += (sample.replyLatency - c.baseLatency) / 16
		// The rise is bounded, because a flood may have its backlog at another proxy.
		c.usualLatency += min((sample.replyLatency-c.usualLatency)/16, c.usualLatency/128+2*time.Microsecond)
	}
	c.adjustCapacity(sample)
	c.adjustFloodLimit(sample)
}

func (c *limitController) adjustCapacity(sample *loadSample) {
	target := saturatedDelay
	if sample.used+sample.waiterCount >= highLoad {
		target = highLoadDelay
	}
	if sample.replyLatency <= 2*c.baseLatency+target || !sample.hasBacklog() {
		c.capacity, c.delayedDuration = c.capacity+c.capacity/8, 0
	} else if c.delayedDuration += adjustmentInterval; c.delayedDuration > congestionDuration || c.capacity < maxCapacity {
		c.capacity = min(c.capacity, sample.used) * 3 / 4
	}
	c.capacity = min(max(c.capacity, saturatedCapacity), maxCapacity)
}

func (c *limitController) adjustFloodLimit(sample *loadSample) {
	if c.floodDuration == 0 && sample.hasFlood {
		// The flood has been counted among the others so far.
		c.floodRate, c.otherRate = c.floodRate+c.otherRate, 0
	}
	if c.floodDuration += adjustmentInterval; !sample.hasFlood {
		c.floodDuration = 0
	}
	switch {
	case !sample.hasFlood || c.otherRate < minViewerRate:
		c.floodLimit = 0
	case isProbeDue(c.floodDuration):
		c.floodLimit = min(max(c.floodLimit+c.floodLimit/8, minProbeLimit), int64(probeShare*float64(c.capacity)))
	case float64(sample.replyLatency) > float64(max(c.usualLatency, c.limitedLatency))*(floodLatencyFactor+c.floodRate/c.otherRate/floodRateRatio):
		c.floodLimit = max(min(cmp.Or(c.floodLimit, sample.used), sample.used)*3/4, minFloodLimit)
	case c.floodLimit > 0:
		c.floodLimit = min(c.floodLimit+c.floodLimit/16+1, maxCapacity)
	}
}

// isLowestLimitInsufficient is false for a bucket that recovers from a burst, since usualLatency includes its normal load.
func (c *limitController) isLowestLimitInsufficient() bool {
	return c.floodLimit > 0 && !isProbeDue(c.floodDuration) && float64(c.limitedLatency) > floodLatencyFactor*float64(c.usualLatency)
}

func isProbeDue(floodDuration time.Duration) bool {
	start := firstProbeDelay
	for start*probeBackoff <= floodDuration {
		start *= probeBackoff
	}
	return start <= floodDuration && floodDuration < start+probeDuration
}

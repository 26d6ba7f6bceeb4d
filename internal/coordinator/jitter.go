package coordinator

import (
	"sync/atomic"
	"time"
)

// Votes come from memory. If they are late about as often as fetches, the cause is jitter of the network or of the
// processors, and the disks have room for hedges. journal/jitter.md has the measurements.
const (
	// minHedgeMultiple replaces hedgeMultiple during jitter, as far as the budget allows.
	minHedgeMultiple = 2
	jitterDiskCost   = diskCost / 4
	// minJitterLatency is the median from which requests wait to share packets, so that a hedge adds few.
	minJitterLatency = 2 * time.Millisecond
	// A lateFraction is in units of 1/lateFractionScale, and covers about lateFractionSampleCount samples.
	lateFractionScale       = 1 << 20
	lateFractionSampleCount = 256
	minJitterFraction       = lateFractionScale / 100
	// spareVoteDuration bridges the gaps of the detector, which covers only a tenth of a second of a busy proxy.
	spareVoteDuration = 2 * time.Second
)

// lateFraction is the moving average of the replies that take over minHedgeMultiple median votes.
type lateFraction struct{ atomic.Int32 }

func (f *lateFraction) observeReply(isLate bool) {
	step := -f.Load()
	if isLate {
		step += lateFractionScale
	}
	f.Add(step / lateFractionSampleCount)
}

type jitterDetector struct {
	votes, fetches lateFraction
}

// detectJitter takes a sample of classRead or classFetch.
func (c *Cluster) detectJitter(class trafficClass, latency, now time.Duration) {
	median, fraction := c.latencies[classRead].getMedian(), &c.jitter.votes
	if class == classFetch {
		fraction = &c.jitter.fetches
	}
	fraction.observeReply(latency > minHedgeMultiple*median)
	lateVotes := c.jitter.votes.Load()
	hasJitter := median >= minJitterLatency && lateVotes >= minJitterFraction && c.jitter.fetches.Load() < 2*lateVotes &&
		int64(now) >= c.overloadEnd.Load()
	if c.hasJitter.Load() != hasJitter {
		c.hasJitter.Store(hasJitter)
	}
	if hasJitter && c.spareVoteEnd.Load() < int64(now+spareVoteDuration/2) {
		c.spareVoteEnd.Store(int64(now + spareVoteDuration))
	}
	if score := &c.latencies[classFetch].spreadScore; hasJitter && score.Load() != 0 {
		score.Store(0)
	}
}

// NeedsSpareVotes reports whether many replies have recently been late although the disks were prompt, and the proxy is not overloaded.
func (c *Cluster) NeedsSpareVotes() bool {
	return c.spareVoteEnd.Load() != 0 && c.needsSpareVotesAt(getUptime())
}

func (c *Cluster) needsSpareVotesAt(now time.Duration) bool {
	return int64(now) < c.spareVoteEnd.Load() && int64(now) >= c.overloadEnd.Load()
}

// getHedgeCost returns the tokens for one request of a hedge.
func (c *Cluster) getHedgeCost(class trafficClass) int64 {
	if c.hasJitter.Load() {
		return min(getRequestCost(class), jitterDiskCost)
	}
	return getRequestCost(class)
}

// getFirstHedgeDelay is getHedgeDelay, shortened during jitter while less than half of the budget is used. The
// delay thus settles where the hedges equal the budget's income.
func (c *Cluster) getFirstHedgeDelay(class trafficClass) time.Duration {
	delay := c.getHedgeDelay(class)
	if class > classFetch || !c.hasJitter.Load() {
		return delay
	}
	unusedShare := min(max(1-2*float64(c.hedges.usedTokens.Load())/maxHedgeTokens, 0), 1)
	return delay - time.Duration(unusedShare*float64(delay-hedgeMargins[class])*(hedgeMultiple-minHedgeMultiple)/hedgeMultiple)
}

package rpc

import (
	"sync/atomic"
	"time"
)

// With many hosts a link carries about one frame per millisecond, so the intervals of
// computeSweepInterval batch nothing, and every frame costs a packet and a wake-up. When those
// costs saturate the network or the servers, replies get slow. Holding requests for a part of the
// reply latency then removes more queueing than it adds. journal/scale.md has the measurements.
const (
	// latencyDivisor keeps the feedback stable, since the latency includes half of the interval.
	latencyDivisor = 2
	// A shorter wait only slows a few clients that each wait for their reply.
	minCongestionInterval = time.Millisecond
	maxCongestionInterval = 50 * time.Millisecond
	// minFramesPerInterval exempts links that are too quiet to gain from the wait.
	minFramesPerInterval = 0.25
	// Beyond maxFramesPerInterval, a longer wait saves little and would only prolong a latency spike.
	maxFramesPerInterval = 16
)

// FollowReplyLatency sets the function that returns the present latency of calls that need no disk write, or 0 if that is
// unknown. While the connections are busy, interactive requests wait up to half of it to share a write. isOverloaded lifts
// maxFramesPerInterval, because throughput then matters more than latency.
func (c *Client) FollowReplyLatency(getLatency func() (latency time.Duration, isOverloaded bool)) {
	c.flushers.congestion.getLatency.Store(&getLatency)
}

// congestionSource holds the argument of Client.FollowReplyLatency.
type congestionSource struct {
	getLatency atomic.Pointer[func() (time.Duration, bool)]
}

// getReplyLatency accepts a nil s.
func (s *congestionSource) getReplyLatency() (latency time.Duration, isOverloaded bool) {
	if s == nil || s.getLatency.Load() == nil {
		return 0, false
	}
	return (*s.getLatency.Load())()
}

// computeCongestionInterval returns the sweep interval for frameCount frames to peerCount peers
// within elapsed.
func computeCongestionInterval(elapsed, replyLatency time.Duration, peerCount, frameCount int, isOverloaded bool) time.Duration {
	interval := min(replyLatency/latencyDivisor, maxCongestionInterval)
	frameGap := float64(peerCount) * float64(elapsed) / float64(max(frameCount, 1))
	if !isOverloaded {
		interval = time.Duration(min(float64(interval), maxFramesPerInterval*frameGap))
	}
	if interval < minCongestionInterval || float64(interval) < minFramesPerInterval*frameGap {
		return 0
	}
	return interval
}

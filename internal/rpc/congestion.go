package rpc

import "time"

// With hundreds of peers a link carries less than one frame per millisecond, so the intervals of
// computeSweepInterval batch nothing, and every frame costs a packet and a wake-up. When those
// costs saturate the network or the servers, replies get slow. Holding requests for a part of the
// reply latency then removes more queueing than it adds. journal/scale.md has the measurements.
const (
	// latencyDivisor keeps the feedback stable, since the latency includes half of the interval.
	latencyDivisor        = 2
	minCongestionInterval = 2 * time.Millisecond
	maxCongestionInterval = 50 * time.Millisecond
	// minFramesPerInterval exempts links that are too quiet to gain from the wait.
	minFramesPerInterval = 0.25
)

// SetReplyLatency reports the typical latency of calls that need no disk write. While it is several
// milliseconds and the peers are busy, interactive requests wait up to half of it to share a write.
func (c *Client) SetReplyLatency(latency time.Duration) {
	if c.flushers.replyLatency.Load() != int64(latency) {
		c.flushers.replyLatency.Store(int64(latency))
	}
}

// computeCongestionInterval returns the sweep interval for frameCount frames to peerCount peers
// within elapsed.
func computeCongestionInterval(elapsed, replyLatency time.Duration, peerCount, frameCount int) time.Duration {
	interval := min(replyLatency/latencyDivisor, maxCongestionInterval)
	if interval < minCongestionInterval || float64(frameCount)*float64(interval) < minFramesPerInterval*float64(peerCount)*float64(elapsed) {
		return 0
	}
	return interval
}

package coordinator

import (
	"time"

	"ecstore/internal/protocol"
)

// GetDecodingDelay returns what the ten windows that replace one of a run cost the servers. It is added to the hedge delay, because on
// hard disks the slowest of ten is seldom quicker than a late one, and makes others late.
func (c *Cluster) GetDecodingDelay() time.Duration {
	return min(protocol.DataFragmentCount*c.latencies[classWindow].getMedian(), maxWindowHedgeDelay)
}

// MayAvoidRun reports whether ten windows from other servers may replace one from n from the start.
func (n *Node) MayAvoidRun() bool {
	c, now := n.cluster, getUptime()
	if n.hasLastingLag(now) {
		return true
	}
	mean, isRecent := n.latencies[classWindow].getMean(now)
	return c.mayAvoidCopy(n, now) && (!isRecent || mean > c.GetWindowHedgeDelay()+c.GetDecodingDelay())
}

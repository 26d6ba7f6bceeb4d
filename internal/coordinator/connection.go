package coordinator

import (
	"time"

	"ecstore/internal/protocol"
	"ecstore/internal/rpc"
)

// A change needs several round trips within one deadline, so its short messages avoid the connections on which fragments queue.
// That is decided for each connection, which the servers of a storage host share. A second one to every host would double the
// packets, and a large cluster always has a slow host.

// observeReplyQueue follows each reply. A slow disk also triggers it, which costs only a connection.
func (n *Node) observeReplyQueue(class trafficClass, latency, now time.Duration) {
	if deadline := n.cluster.config.Timing.Deadline; class == classFetch && latency > deadline/20 {
		n.fetchBacklogEnd.Store(int64(now + deadline))
		n.Peer.MarkLateReplies(rpc.LaneInteractive, now+deadline)
	}
}

// observeExpiredFragment follows a fragment that has arrived after the deadline of its read. If that continues, the link carries
// only replies that nobody waits for, and every new read would time out behind them. A pause of either process causes
// such fragments too, but all at once.
func (n *Node) observeExpiredFragment(now time.Duration) {
	deadline := n.cluster.config.Timing.Deadline
	switch age := now - time.Duration(n.expiredFragmentTime.Load()); {
	case age > deadline:
		n.expiredFragmentTime.Store(int64(now))
	case age > deadline/5:
		n.expiredFragmentTime.Store(0)
		n.Peer.DiscardBacklog(rpc.LaneInteractive)
	}
}

// HasFetchBacklog reports whether a read of key needs a server whose fragments are arriving, but late.
func (c *Cluster) HasFetchBacklog(key string) bool {
	now := int64(getUptime())
	return c.needsAnyNode(key, func(node *Node) bool { return now < node.fetchBacklogEnd.Load() })
}

// hasQueuedFragments reports whether a reply on LaneInteractive would wait behind the fragments of this server or of another on its host.
func (n *Node) hasQueuedFragments(now time.Duration) bool {
	return int64(now) < n.fetchBacklogEnd.Load() || n.Peer.HasLateReplies(rpc.LaneInteractive, now)
}

// chooseConnection prefers the connection of reads, whose batches all requests then share. It keeps the commit
// of a bulk write behind the first land to its slot, whose fragment the reply must list.
func (r *Run) chooseConnection(slot protocol.Slot, request *protocol.Request) rpc.Lane {
	if !r.FetchesFragments && r.Nodes[slot].hasQueuedFragments(r.now) {
		r.changeLaneSlots.Add(slot)
	}
	isShort := r.lane == rpc.LaneInteractive || r.DrainedSlots.Contains(slot) ||
		r.permit != nil && request.NeedsDeadline() && r.answered[classBulk].Contains(slot)
	switch {
	case !isShort:
		return r.lane
	case r.changeLaneSlots.Contains(slot):
		return rpc.LaneChange
	}
	return rpc.LaneInteractive
}

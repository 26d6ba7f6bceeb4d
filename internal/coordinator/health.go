package coordinator

import (
	"errors"
	"sync/atomic"
	"time"

	"ecstore/internal/protocol"
	"ecstore/internal/rpc"
)

// A Run records in its Nodes and its Cluster what the outcomes of its calls show about the servers.

// shedLatency is what a shed fetch counts as, so that a quick refusal is not taken for a quick disk.
const shedLatency = 2 * maxHedgeDelay

func (r *Run) recordError(node *Node, err error) {
	if !errors.Is(err, rpc.ErrQueueFull) {
		node.setConditions(conditionDown, true)
	} else if r.lane == rpc.LaneInteractive {
		node.setConditions(conditionSlowReads|conditionSlowWrites, true)
	}
}

// recordLatency needs reply only for classFetch.
func (r *Run) recordLatency(slot protocol.Slot, class trafficClass, reply *protocol.Reply, latency time.Duration) {
	switch {
	case class != classFetch:
	case reply.Status == protocol.StatusOverloaded:
		latency = max(latency, shedLatency)
	case len(reply.Fragments) == 0 || len(reply.Fragments[0].Data) == 0:
		class = classRead
	case latency > r.cluster.config.Timing.Deadline:
		r.Nodes[slot].observeExpiredFragment(r.now)
	}
	r.Nodes[slot].observeReplyQueue(class, latency, r.now)
	r.answered[class].Add(slot)
	random := r.drawRandom()
	weight := r.cluster.sampler.drawWeight(random, r.now)
	if weight != 0 && (class == classRead || class == classFetch) {
		r.cluster.observeReadSample(latency, r.now)
	}
	if class == classFetch || class == classBulk {
		weight = drawRareWeight(random)
	}
	r.Nodes[slot].observeLatency(class, latency, r.now, weight)
	if class == classRead || class == classFetch {
		r.Nodes[slot].clearLagMark(latency)
		// Servers on this machine share their processors, so none of them is quicker than a late one.
		if weight != 0 && !r.Nodes[slot].isLoopback {
			r.cluster.detectJitter(class, latency, r.now)
		}
	}
	// Late replies count too: an operation with spare slots ends before its hedge can fire.
	switch isLate := latency > r.cluster.getHedgeDelay(class); {
	case class == classWrite:
		r.Nodes[slot].setConditions(conditionSlowWrites, isLate)
	case class == classRead && isLate && r.answered.getReads().Count() > protocol.VoteQuorum:
		r.Nodes[slot].setConditions(conditionSlowReads, true)
	}
}

func (r *Run) recordReply(slot protocol.Slot, reply *protocol.Reply) {
	node := r.Nodes[slot]
	// sentAt may be that of a later request to the slot, so only the start certainly precedes the reply.
	node.observeClock(protocol.ClockReading{Remote: reply.Clock, Earliest: r.schedule.start, Latest: r.now}, r.sentAt[slot], reply.Status == protocol.StatusExpired)
	if reply.Assignment != nil {
		r.cluster.LearnAssignment(r.partition, reply.Assignment)
	}
	if reply.Status == protocol.StatusOK && reply.ReplicaState != protocol.ReplicaVoter && !r.joining.Contains(slot) {
		node.setConditions(conditionNonVoter, true)
	}
	if reply.Status == protocol.StatusFailed && r.lane == rpc.LaneInteractive {
		node.setConditions(conditionSlowWrites, true)
	}
}

// markStragglers marks the servers that owe a reply as slow only if others have answered, since otherwise
// this process may be the slow one.
func (r *Run) markStragglers(class trafficClass, answered protocol.SlotSet, slowness condition) {
	// One late whole copy marks no server, because each read that avoided it would read ten disks.
	if answered == 0 || class == classFetch && answered.Count() <= protocol.VoteQuorum {
		return
	}
	for slot := range r.outstanding[class].All() {
		if r.now-r.sentAt[slot] >= r.cluster.getHedgeDelay(class)/2 {
			r.Nodes[slot].setConditions(slowness, true)
		}
	}
}

// minLag is far above the latency of a busy server.
const minLag = 100 * time.Millisecond

// markLagging marks the servers that have owed a read its reply for minLag, although others have answered. Unless
// clearLagMark ends it, a mark outlasts the next hedge timer, which doubles the age.
func (r *Run) markLagging() {
	for slot := range r.outstanding.getReads().All() {
		if age := r.now - r.sentAt[slot]; age >= minLag && r.answered.getReads() != 0 {
			// Concurrent marks may overwrite each other.
			for _, lagEnd := range [...]*atomic.Int64{&r.Nodes[slot].lagEnd, &r.cluster.lagEnd} {
				lagEnd.Store(max(lagEnd.Load(), int64(r.now+2*age)))
			}
		}
	}
}

// clearLagMark ends the mark of a server that has answered a read within minLag. Beside a slow disk, such a reply
// only shows that the read hit a cache.
func (n *Node) clearLagMark(latency time.Duration) {
	if n.lagEnd.Load() != 0 && latency < minLag && !n.HasSlowDisk() {
		n.lagEnd.Store(0)
	}
}

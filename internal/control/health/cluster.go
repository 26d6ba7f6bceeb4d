package health

import (
	"slices"

	"ecstore/internal/placement"
	"ecstore/internal/protocol"
	"ecstore/internal/protocol/quorum"
)

// Cluster is the redundancy of a cluster after one round of probes. It is immutable.
type Cluster struct {
	Map *placement.Map
	// Nodes is in the order of Map.Nodes, and Partitions in that of Map.Partitions.
	Nodes      []Node
	Partitions []Partition
}

// Partition holds what the holders of one partition have shown. Its zero value, for a partition of which
// nothing is known, is the worst.
type Partition struct {
	// Counted holds the slots whose servers work and have joined.
	Counted protocol.SlotSet
	// Voters and NonEmptyReplicas are as in quorum.HasCurrentQuorum.
	Voters           protocol.SlotSet
	NonEmptyReplicas protocol.SlotSet `json:"Witnesses"`
	// Writable holds the slots whose acknowledgement a write can get and count.
	Writable protocol.SlotSet
	// Complete holds the voters that have the home fragment of every version that they know to be committed.
	Complete protocol.SlotSet
	// Unsettled holds the slots that have keys which are not known to be complete on all slots.
	Unsettled protocol.SlotSet
	// Unreachable holds the slots that some proxy cannot reach.
	Unreachable protocol.SlotSet
	// KeyCount and UnfoundCount are the highest that a slot reported.
	KeyCount, UnfoundCount int64
	// AwaitedDestinations holds the failed new holders of an unpublished epoch that too few working servers could store.
	AwaitedDestinations []protocol.NodeID `json:",omitempty"`
	// rebuildCount is the sum of the backlogs of the voters that lack fragments.
	rebuildCount int64
	// isReported means that at least one holder has reported its slot.
	isReported bool
	// isCutOff means that some slot is Unreachable, and that no proxy reaches enough of Writable for a write.
	isCutOff bool
}

// Assess evaluates probes, which is in the order of m.Nodes.
func Assess(m *placement.Map, probes []Probe, proxies ...ProxyReport) *Cluster {
	c := &Cluster{Map: m, Nodes: ListNodes(m), Partitions: make([]Partition, len(m.Partitions))}
	for index, probe := range probes {
		c.Nodes[index].applyProbe(probe)
		if probe.Report != nil {
			c.applySlots(&c.Nodes[index], probe.Report.Slots)
		}
	}
	c.applyProxyReports(proxies)
	typicalKeyCount := c.estimateKeysPerPartition()
	for index := range c.Partitions {
		// Repair does not see the complete objects of a partition whose servers are down.
		if p := &c.Partitions[index]; p.IsUnavailable() && c.findServedSlots(protocol.PartitionID(index)).Count() < protocol.DataFragmentCount {
			p.UnfoundCount = max(p.UnfoundCount, p.KeyCount)
			if !p.isReported {
				p.UnfoundCount = typicalKeyCount
			}
		}
	}
	return c
}

// estimateKeysPerPartition returns the mean of the reported partitions, over which a hash spreads the keys, and at least 1.
func (c *Cluster) estimateKeysPerPartition() int64 {
	var keyCount, partitionCount int64
	for index := range c.Partitions {
		if p := &c.Partitions[index]; p.isReported {
			keyCount, partitionCount = keyCount+p.KeyCount, partitionCount+1
		}
	}
	return max(1, keyCount/max(1, partitionCount))
}

// findServedSlots returns the slots of which a holder or a former holder responds. Both have the same fragments.
func (c *Cluster) findServedSlots(partition protocol.PartitionID) (served protocol.SlotSet) {
	for index, id := range ListServers(&c.Map.Partitions[partition]) {
		if n := &c.Nodes[id-1]; index < protocol.SlotCount && n.Condition != ConditionDown {
			served.Add(protocol.Slot(index))
		} else if slot, isReported := n.lostSlots[partition]; isReported {
			served.Add(slot)
		}
	}
	return served
}

func (c *Cluster) applyProxyReports(proxies []ProxyReport) {
	isUnreachable := make([]bool, len(c.Nodes)+1)
	for _, proxy := range proxies {
		for _, id := range proxy.Unreachable {
			if c.Map.GetNode(id) == nil {
				continue
			}
			isUnreachable[id] = true
			if n := &c.Nodes[id-1]; slices.Index(Conditions, n.Condition) > slices.Index(Conditions, ConditionUnreachable) {
				n.Condition, n.Error = ConditionUnreachable, "no answer to the ping of "+proxy.Name
			}
		}
	}
	for partition := range c.Partitions {
		for slot, id := range c.Map.Partitions[partition].Nodes {
			if isUnreachable[id] {
				c.Partitions[partition].Unreachable.Add(protocol.Slot(slot))
			}
		}
		p, holders := &c.Partitions[partition], c.Map.Partitions[partition].Nodes[:]
		reachesQuorum := func(proxy ProxyReport) bool {
			return (p.Writable &^ proxy.findUnreachableSlots(holders)).Count() >= protocol.CommitQuorum
		}
		p.isCutOff = p.Unreachable != 0 && !slices.ContainsFunc(proxies, reachesQuorum)
	}
}

func (r *ProxyReport) findUnreachableSlots(holders []protocol.NodeID) (slots protocol.SlotSet) {
	for slot, id := range holders {
		if slices.Contains(r.Unreachable, id) {
			slots.Add(protocol.Slot(slot))
		}
	}
	return slots
}

// applySlots counts only the slots that the map gives to n, whose server may have an older or a newer map.
func (c *Cluster) applySlots(n *Node, reports []SlotReport) {
	voterCount, completeCount := 0, 0
	n.lostSlots = map[protocol.PartitionID]protocol.Slot{}
	for _, report := range reports {
		if int(report.Partition) >= len(c.Partitions) {
			continue
		}
		assignment, p := &c.Map.Partitions[report.Partition], &c.Partitions[report.Partition]
		slot, isHolder := assignment.FindSlot(n.ID)
		if !isHolder {
			// A wiped server that starts from an outdated map takes itself for an empty holder.
			if report.ReplicaState != protocol.ReplicaEmpty || report.KeyCount > 0 {
				n.lostSlots[report.Partition] = report.Slot
			}
			continue
		}
		// The report of a joining slot may stem from an earlier assignment period of the same server.
		report.LacksFragments = report.LacksFragments || assignment.Joining.Contains(slot) || n.mayLackAnyFragment()
		p.applySlot(slot, &report, n)
		if p.Voters.Contains(slot) {
			voterCount++
		}
		if p.Complete.Contains(slot) {
			completeCount++
		}
	}
	if n.Condition == ConditionUp && voterCount < n.Slots {
		n.Condition = ConditionCatchingUp
	} else if n.Condition == ConditionUp && completeCount < n.Slots {
		n.Condition = ConditionRebuilding
	}
}

func (p *Partition) applySlot(slot protocol.Slot, report *SlotReport, n *Node) {
	addIf := func(slots *protocol.SlotSet, condition bool) {
		if condition {
			slots.Add(slot)
		}
	}
	isVoter := report.ReplicaState == protocol.ReplicaVoter
	p.isReported = true
	addIf(&p.Counted, n.IsWorking() && report.ReplicaState != protocol.ReplicaJoining)
	countVote(slot, report.ReplicaState, &p.Voters, &p.NonEmptyReplicas)
	addIf(&p.Writable, p.Counted.Contains(slot) && n.Condition != ConditionFull)
	addIf(&p.Complete, isVoter && !report.LacksFragments)
	addIf(&p.Unsettled, report.UnsettledKeyCount > 0)
	p.KeyCount, p.UnfoundCount = max(p.KeyCount, report.KeyCount), max(p.UnfoundCount, report.UnfoundCount)
	if isVoter && report.LacksFragments {
		p.rebuildCount += report.UnsettledKeyCount
	}
}

// GetAvailable returns the slots on which both reads and writes can rely.
func (p *Partition) GetAvailable() protocol.SlotSet { return p.Complete & p.Writable &^ p.Unreachable }

// IsDegraded reports whether an object may lack a fragment, or a write a slot.
func (p *Partition) IsDegraded() bool {
	return p.GetAvailable() != protocol.AllSlots || p.Unsettled != 0
}

// IsUnavailable reports whether no write can succeed.
func (p *Partition) IsUnavailable() bool {
	return p.Writable.Count() < protocol.CommitQuorum || !p.HasQuorum()
}

// HasQuorum reports whether the slots can establish the current state of a key, as catch-up requires too.
func (p *Partition) HasQuorum() bool {
	return quorum.HasCurrentQuorum(p.Voters, p.NonEmptyReplicas, true)
}

// countMissingFragments estimates from above: it counts every key for a slot that does not vote.
func (p *Partition) countMissingFragments() int64 {
	return p.KeyCount*int64(protocol.SlotCount-p.Voters.Count()) + p.rebuildCount
}

// countUnfoundObjects ignores the count of a repair pass from before the servers returned: every
// acknowledged write survives the loss of protocol.ToleratedLossCount slots.
func (p *Partition) countUnfoundObjects() int64 {
	if protocol.SlotCount-p.Complete.Count() <= protocol.ToleratedLossCount {
		return 0
	}
	return p.UnfoundCount
}

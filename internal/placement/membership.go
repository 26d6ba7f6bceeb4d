package placement

import (
	"slices"

	"ecstore/internal/base/format"
	"ecstore/internal/protocol"
)

// MarkJoined clears the joining slot of node. A report from another epoch is ignored, because the
// node may have lost the slot and received it again since.
func (m *Map) MarkJoined(node protocol.NodeID, partition protocol.PartitionID, epoch protocol.Epoch) {
	if !m.hasEpoch(partition, epoch) {
		return
	}
	if slot, holds := m.Partitions[partition].FindSlot(node); holds {
		m.Partitions[partition].Joining.Remove(slot)
	}
}

// MarkCopied records that node has copied the slot of its planned move. Advance completes the move.
func (m *Map) MarkCopied(node protocol.NodeID, partition protocol.PartitionID, epoch protocol.Epoch) {
	index := slices.IndexFunc(m.Moves, func(move Move) bool { return move.Partition == partition && move.Destination == node })
	if index >= 0 && m.hasEpoch(partition, epoch) {
		m.Moves[index].Copied = true
	}
}

func (m *Map) hasEpoch(partition protocol.PartitionID, epoch protocol.Epoch) bool {
	return uint64(partition) < uint64(len(m.Partitions)) && m.Partitions[partition].Epoch == epoch
}

// Advance performs the next step of every membership change: it completes copied moves, replaces
// dead and removed nodes, and plans moves that drain nodes and even out the load. down holds the
// nodes that do not respond. Repeated calls reach a map that no longer changes.
func (m *Map) Advance(down map[protocol.NodeID]bool) {
	// A server of version 1 drops a whole partition once it has lost its slot.
	if m.ClusterVersion < format.Version2 {
		return
	}
	p := newPlanner(m, down)
	p.resolveMoves()
	p.replaceLostSlots()
	p.planDrainMoves()
	p.planBalanceMoves()
	p.removeDrainedNodes()
}

// changeHolder is the only place that changes Assignment.Nodes.
func changeHolder(assignment *protocol.Assignment, slot protocol.Slot, node protocol.NodeID) {
	assignment.Epoch++
	assignment.Nodes[slot] = node
	assignment.Joining.Add(slot)
}

// resolveMoves cancels the moves that cannot finish and completes those that are copied.
func (p *planner) resolveMoves() {
	p.Moves = slices.DeleteFunc(p.Moves, func(move Move) bool {
		assignment := &p.Partitions[move.Partition]
		if p.members[move.Destination].State != StateActive || p.down[move.Destination] ||
			slices.ContainsFunc(assignment.Nodes[:], p.isLost) {
			return true
		}
		if !move.Copied || !p.isHealthy(assignment) {
			return false
		}
		changeHolder(assignment, move.Slot, move.Destination)
		return true
	})
	p.countSlots()
}

func (p *planner) isLost(id protocol.NodeID) bool {
	return p.members[id].State.IsLost()
}

// replaceLostSlots gives the slots of dead and removed nodes to other nodes, with no copy step.
func (p *planner) replaceLostSlots() {
	for partition := range p.Partitions {
		assignment := &p.Partitions[partition]
		for slot := range protocol.AllSlots.All() {
			if !p.isLost(assignment.Nodes[slot]) || !p.canReplace(assignment, slot) {
				continue
			}
			if destination := p.selectReplacement(assignment, slot); destination != nil {
				p.members[assignment.Nodes[slot]].countSlot(slot, -1)
				destination.countSlot(slot, 1)
				p.incomingCounts[destination.ID]++
				changeHolder(assignment, slot, destination.ID)
			}
		}
	}
}

// canReplace reports whether CommitQuorum other slots are complete and reachable, which also keeps
// the joining slots within MaxJoiningSlots. With fewer, a new holder could not catch up, and the
// old one may have the only copy of a fragment that is needed.
func (p *planner) canReplace(assignment *protocol.Assignment, replaced protocol.Slot) bool {
	sourceCount := 0
	for slot := range (protocol.AllSlots &^ assignment.Joining).All() {
		if slot != replaced && !p.down[assignment.Nodes[slot]] {
			sourceCount++
		}
	}
	return sourceCount >= protocol.CommitQuorum
}

// removeDrainedNodes removes a draining node once it has no slots and its group has no joining
// slot, whose data the node may still be keeping for the new holder.
func (p *planner) removeDrainedNodes() {
	joiningGroups := make(map[uint32]bool)
	for _, assignment := range p.Partitions {
		for slot := range assignment.Joining.All() {
			joiningGroups[p.members[assignment.Nodes[slot]].Group] = true
		}
	}
	slotCounts := p.CountSlots()
	for _, m := range p.members[1:] {
		if m.State == StateDraining && slotCounts[m.ID] == 0 && !joiningGroups[m.Group] {
			m.State = StateRemoved
		}
	}
}

// EstimateRemainingSlots returns about how many slots still have to move or to be rebuilt, if every
// active node responds. It is 0 exactly when no change is pending and Advance would start none.
func (m *Map) EstimateRemainingSlots() int {
	next := m.Clone()
	next.Advance(nil)
	p := newPlanner(next, nil)
	count := len(next.Moves) + next.CountJoiningSlots()
	if count == 0 && next.HasSameContent(m) {
		return 0
	}
	for _, g := range p.groups {
		for _, member := range g.members {
			count += max(int(g.getLoad(0)*float64(member.Weight))-member.slotCount, 0)
		}
	}
	return max(count, 1)
}

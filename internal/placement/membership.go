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
		m.Partitions[partition].FinishJoins(1 << slot)
	}
}

// MarkClean empties the list of former holders, which no holder has needed in epoch.
func (m *Map) MarkClean(node protocol.NodeID, partition protocol.PartitionID, epoch protocol.Epoch) {
	if !m.hasEpoch(partition, epoch) {
		return
	}
	if _, holds := m.Partitions[partition].FindSlot(node); holds && m.Partitions[partition].Joining == 0 {
		m.Partitions[partition].History = nil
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
// nodes that do not respond, and full those that refuse fragments. Repeated calls reach a map that no longer changes.
func (m *Map) Advance(down, full map[protocol.NodeID]bool) {
	// The holders vote on each epoch only from version 3 on.
	if m.ClusterVersion < format.Version3 {
		return
	}
	p := newPlanner(m, down, full)
	p.resolveMoves()
	for p.resizeGroup() {
		p.countSlots()
	}
	p.replaceLostSlots()
	p.planDrainMoves()
	changingGroups := p.planGroupMoves()
	p.planSpreadMoves()
	p.planBalanceMoves(changingGroups)
	p.removeDrainedNodes()
}

// resolveMoves cancels the moves that cannot finish and completes those that are copied.
func (p *planner) resolveMoves() {
	p.Moves = slices.DeleteFunc(p.Moves, func(move Move) bool {
		assignment := &p.Partitions[move.Partition]
		if !p.isEligible(p.members[move.Destination]) || slices.ContainsFunc(assignment.Nodes[:], p.isLost) {
			return true
		}
		if !move.Copied || !p.isHealthy(assignment) {
			return false
		}
		assignment.ChangeHolder(move.Slot, move.Destination)
		return true
	})
	p.countSlots()
}

func (p *planner) isLost(id protocol.NodeID) bool {
	return p.members[id].State.IsLost()
}

// canReplace reports whether a new holder of slot could join with the servers that respond. Safety
// does not depend on that, because the old holder stays listed.
func (p *planner) canReplace(assignment *protocol.Assignment, slot protocol.Slot) bool {
	anyDestination := protocol.NodeID(len(p.Nodes) + 1)
	if !assignment.CanChangeHolder(slot, anyDestination) {
		return false
	}
	next := *assignment
	next.ChangeHolder(slot, anyDestination)
	return next.IsEstablished(func(id protocol.NodeID) bool { return !p.down[id] })
}

// removeDrainedNodes removes a draining node once no assignment lists it, so that its disk is not needed.
func (p *planner) removeDrainedNodes() {
	for _, m := range p.members[1:] {
		if m.State == StateDraining && !slices.ContainsFunc(p.Partitions, func(a protocol.Assignment) bool { return a.IsListed(m.ID) }) {
			m.State = StateRemoved
		}
	}
}

// EstimateRemainingSlots returns about how many slots still have to move or to be rebuilt, if every
// active node responds and those of full stay full. It is 0 exactly when no change is pending and Advance would start none.
func (m *Map) EstimateRemainingSlots(full map[protocol.NodeID]bool) int {
	next := m.Clone()
	next.Advance(nil, full)
	p := newPlanner(next, nil, full)
	count := len(next.Moves)
	for partition := range next.Partitions {
		assignment := &next.Partitions[partition]
		count += max(assignment.Joining.Count(), len(assignment.GetFormerHolders()))
	}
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

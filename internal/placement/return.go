package placement

import (
	"slices"

	"ecstore/internal/protocol"
)

// ReturnSlots gives node back those of slots for which it is still a former holder, without a copy step:
// it has more of their fragments than their new holders. It skips a partition in which a holder is down,
// or whose spread would suffer.
func (m *Map) ReturnSlots(node protocol.NodeID, slots map[protocol.PartitionID]protocol.Slot, down map[protocol.NodeID]bool) {
	p := newPlanner(m, down, nil)
	for partition, slot := range slots {
		assignment := &m.Partitions[partition]
		isPossible := assignment.IsListed(node) && assignment.CanChangeHolder(slot, node) && !p.moving[partition] && p.canReplace(assignment, slot) &&
			!slices.ContainsFunc(assignment.Nodes[:], func(id protocol.NodeID) bool { return down[id] })
		if isPossible && p.getSpreadLoss(assignment, slot, p.members[node]) == 0 &&
			p.getOverlap(assignment, slot, p.members[node]) <= p.getOverlap(assignment, slot, p.members[assignment.Nodes[slot]]) {
			assignment.ChangeHolder(slot, node)
		}
	}
}

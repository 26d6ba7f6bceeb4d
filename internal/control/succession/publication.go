package succession

import (
	"slices"

	"ecstore/internal/placement"
	"ecstore/internal/protocol"
)

// applySuccessors advances m towards the chosen successors, and returns the partitions that it has changed.
func (p Proposer) applySuccessors(m *placement.Map, chosen map[protocol.PartitionID]protocol.Assignment) map[protocol.PartitionID]bool {
	if len(chosen) == 0 {
		return nil
	}
	isApplied, staged := map[protocol.PartitionID]bool{}, m.Clone()
	var notifications []vote
	for partition, successor := range chosen {
		next, isPublishable := p.planAssignment(m, partition, successor)
		if isPublishable && next.Epoch == successor.Epoch {
			m.Partitions[partition], isApplied[partition] = next, true
		} else if isPublishable {
			staged.Partitions[partition] = next
			notifications = append(notifications, vote{partition: partition, base: m.Partitions[partition].Epoch, promised: chosenBallot, accepted: chosenBallot, successor: successor})
		}
	}
	// The holders of an intermediate epoch must be unable to choose another successor.
	for partition, t := range p.runRound(staged, notifications) {
		if t.missingCount <= 0 {
			m.Partitions[partition], isApplied[partition] = staged.Partitions[partition], true
		}
	}
	return isApplied
}

// planAssignment returns successor with its joins and history. If successor changes more slots than can join at once, the
// result may be an intermediate epoch. Slots change in ascending order, so all proposers derive the same holders for it.
// isPublishable is false if m lacks a node or a finished join that the result requires, or if its new holders could not join.
func (p Proposer) planAssignment(m *placement.Map, partition protocol.PartitionID, successor protocol.Assignment) (next protocol.Assignment, isPublishable bool) {
	next = m.Partitions[partition]
	if slices.ContainsFunc(successor.Nodes[:], func(id protocol.NodeID) bool { return m.GetNode(id) == nil }) {
		return next, false
	}
	for slot := range protocol.AllSlots.All() {
		if next.Nodes[slot] == successor.Nodes[slot] {
			continue
		}
		// See placement.Map.AbandonRemovedHolders.
		var skippedJoins protocol.SlotSet
		if p.Abandoned[next.Nodes[slot]] {
			skippedJoins = protocol.AllSlots
		}
		next.FinishJoins(skippedJoins)
		if !next.CanChangeHolder(slot, successor.Nodes[slot]) {
			// Only a removed holder makes the planner propose again, which publishes the remaining slots.
			if m.GetNode(next.Nodes[slot]).State != placement.StateRemoved {
				return next, false
			}
			break
		}
		next.ChangeHolder(slot, successor.Nodes[slot])
		next.FinishJoins(skippedJoins)
	}
	// The join of a failed holder does not finish, so protocol.MaxJoiningSlots of them would block an intermediate epoch.
	failedCount := len(slices.DeleteFunc(slices.Clone(successor.Nodes[:]), p.IsWorking))
	if next.Nodes == successor.Nodes {
		next.Epoch = successor.Epoch
	} else if next.Epoch == m.Partitions[partition].Epoch || failedCount >= protocol.MaxJoiningSlots {
		return next, false
	}
	// The acceptance of a loss continues until the partition takes writes, and needs no join.
	return next, len(p.Abandoned) > 0 || next.IsEstablished(p.IsWorking)
}

package placement

import (
	"cmp"

	"ecstore/internal/protocol"
)

// minRebuildHostCount is the number of hosts over which the lost slots of one host are spread, if the failure domains
// allow it. The sources then bound the time of a rebuild, and no destination does. See journal/placement.md.
const minRebuildHostCount = 6

// rebuild counts the lost slots of one host by the host domain of their new holders.
type rebuild struct {
	maxSlotsPerHost int
	slotCounts      map[int]int
}

// getExcess returns the slots by which one more would put the host of m above its share.
func (r *rebuild) getExcess(m *member) int {
	return max(r.slotCounts[m.domains[hostLevel]]+1-r.maxSlotsPerHost, 0)
}

func (p *planner) getRebuild(lost *member) *rebuild {
	host := lost.domains[hostLevel]
	if p.rebuilds[host] == nil {
		lostCount := 0
		for _, m := range p.members[1:] {
			if m.domains[hostLevel] == host && m.State.IsLost() {
				lostCount += m.slotCount
			}
		}
		p.rebuilds[host] = &rebuild{(lostCount + minRebuildHostCount - 1) / minRebuildHostCount, map[int]int{}}
	}
	return p.rebuilds[host]
}

// replaceLostSlots gives the slots of dead and removed nodes to other nodes, with no copy step.
func (p *planner) replaceLostSlots() {
	for partition := range p.Partitions {
		assignment := &p.Partitions[partition]
		for slot := range protocol.AllSlots.All() {
			if p.isLost(assignment.Nodes[slot]) && p.canReplace(assignment, slot) {
				p.replaceHolder(protocol.PartitionID(partition), slot)
			}
		}
	}
}

// replaceHolder reports whether it has found a node for slot, whose holder is lost.
func (p *planner) replaceHolder(partition protocol.PartitionID, slot protocol.Slot) bool {
	assignment, destination := &p.Partitions[partition], p.selectReplacement(partition, slot)
	if destination == nil {
		return false
	}
	lost := p.members[assignment.Nodes[slot]]
	r := p.getRebuild(lost)
	if r.getExcess(destination) > 0 {
		destination = p.selectLessBusyHost(r, partition, slot, destination)
	}
	r.slotCounts[destination.domains[hostLevel]]++
	lost.countSlot(slot, -1)
	destination.countSlot(slot, 1)
	p.incomingCounts[destination.ID]++
	assignment.ChangeHolder(slot, destination.ID)
	return true
}

// selectLessBusyHost returns the node with the least excess among those that protect the partition as well as
// preferred does. It accepts more overlap, and after that another group. Planned moves undo either later.
// It passes over a node that is above the mean and has grown by maxSpreadOverload, which could fill up while preferred stays empty.
func (p *planner) selectLessBusyHost(r *rebuild, partition protocol.PartitionID, slot protocol.Slot, preferred *member) *member {
	assignment, best := &p.Partitions[partition], preferred
	totalWeight := 0.0
	for _, g := range p.groups {
		totalWeight += g.weight
	}
	maxLoad := max(maxSpreadOverload*float64(len(p.Partitions)*protocol.SlotCount)/totalWeight, preferred.getLoad(1))
	isOverloaded := func(m *member) bool {
		return m.getLoad(0) >= max(maxLoad, maxSpreadOverload*m.getLoad(-float64(p.incomingCounts[m.ID])))
	}
	for _, candidates := range [][]*member{p.homes[partition].members, p.members[1:]} {
		excessLimit := r.getExcess(best)
		for _, candidate := range candidates {
			if r.getExcess(candidate) >= excessLimit || isOverloaded(candidate) || !p.isEligible(candidate) || !assignment.CanChangeHolder(slot, candidate.ID) {
				continue
			}
			order := cmp.Or(
				cmp.Compare(r.getExcess(candidate), r.getExcess(best)),
				cmp.Compare(p.getOverlap(assignment, slot, candidate), p.getOverlap(assignment, slot, best)),
				cmp.Compare(p.getReplacementCost(candidate), p.getReplacementCost(best)))
			if order < 0 && p.protectsEqually(assignment, slot, candidate, preferred) {
				best = candidate
			}
		}
	}
	return best
}

// protectsEqually reports whether the partition has at least the tolerances with candidate in slot that it has with reference.
func (p *planner) protectsEqually(assignment *protocol.Assignment, slot protocol.Slot, candidate, reference *member) bool {
	holders, referenceHolders := assignment.Nodes, assignment.Nodes
	holders[slot], referenceHolders[slot] = candidate.ID, reference.ID
	for level := range levelCount {
		maxSlots, lossCount := measureTolerance(p.members, &holders, level)
		referenceMaxSlots, referenceLossCount := measureTolerance(p.members, &referenceHolders, level)
		if maxSlots > referenceMaxSlots || lossCount < referenceLossCount {
			return false
		}
	}
	return true
}

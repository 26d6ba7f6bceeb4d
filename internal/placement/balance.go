package placement

import (
	"cmp"
	"slices"

	"ecstore/internal/protocol"
)

// heldSlot is a slot that a planned move could take from its holder.
type heldSlot struct {
	partition protocol.PartitionID
	slot      protocol.Slot
	overlap   overlap
}

// planBalanceMoves evens out each group. Every move lowers the total overlap, or keeps it and
// lowers the imbalance, so the process terminates.
func (p *planner) planBalanceMoves(skipped map[*group]bool) {
	heldSlots := make([][]heldSlot, len(p.members))
	for _, partition := range p.listMovablePartitions() {
		assignment := &p.Partitions[partition]
		for slot := range (protocol.AllSlots &^ p.findForeignSlots(assignment, p.homes[partition])).All() {
			id := assignment.Nodes[slot]
			heldSlots[id] = append(heldSlots[id], heldSlot{partition, slot, p.getOverlap(assignment, slot, p.members[id])})
		}
	}
	for _, g := range p.groups {
		if skipped[g] {
			continue
		}
		mean := g.getLoad(0)
		// Moving only from above the mean to below it never moves a slot twice.
		p.balanceGroup(g, heldSlots, func(source, destination *member) bool {
			return source.getLoad(0) > mean && destination.getLoad(0) < mean
		})
		if slices.ContainsFunc(g.members, func(m *member) bool { return p.incomingCounts[m.ID] > 0 || p.down[m.ID] }) {
			continue
		}
		// Failure domains can make the mean unreachable; then any improvement is accepted.
		p.balanceGroup(g, heldSlots, func(_, _ *member) bool { return true })
		p.improveSpread(g, heldSlots)
	}
}

func (p *planner) canReceive(m *member) bool {
	return p.isEligible(m) && p.incomingCounts[m.ID] < maxIncomingSlots
}

// balanceGroup repeatedly moves a slot to the least loaded node from the most loaded one that can
// give it a slot.
func (p *planner) balanceGroup(g *group, heldSlots [][]heldSlot, isAllowed func(source, destination *member) bool) {
	sources, destinations := slices.Clone(g.members), slices.Clone(g.members)
	for len(destinations) > 0 {
		destination := slices.MinFunc(destinations, func(a, b *member) int { return cmp.Compare(a.getLoad(0.5), b.getLoad(0.5)) })
		slices.SortStableFunc(sources, func(a, b *member) int { return cmp.Compare(b.getLoad(-0.5), a.getLoad(-0.5)) })
		moved := p.canReceive(destination) && slices.ContainsFunc(sources, func(source *member) bool {
			return source.getLoad(-0.5) > destination.getLoad(0.5) && isAllowed(source, destination) &&
				p.moveBestSlot(source, destination, heldSlots[source.ID])
		})
		if !moved {
			destinations = slices.DeleteFunc(destinations, func(m *member) bool { return m == destination })
		}
	}
}

// improveSpread moves the slot with the most overlap in each partition out of its failure domain, if
// a node with room allows that.
func (p *planner) improveSpread(g *group, heldSlots [][]heldSlot) {
	worstSlots := make([]heldSlot, len(p.Partitions))
	for _, source := range g.members {
		for _, held := range heldSlots[source.ID] {
			if held.overlap > worstSlots[held.partition].overlap {
				worstSlots[held.partition] = held
			}
		}
	}
	for _, held := range worstSlots {
		if held.overlap == 0 || p.moving[held.partition] {
			continue
		}
		var best *member
		for _, destination := range g.members {
			overlap := p.getOverlap(&p.Partitions[held.partition], held.slot, destination)
			isUseful := overlap < held.overlap && destination.getLoad(0) < g.getLoad(0)*maxSpreadOverload
			if held.overlap >= unsafeOverlap {
				// selectProtectedLevel has bounded the load that such moves cause.
				isUseful = overlap < unsafeOverlap
			}
			if isUseful && p.canReceive(destination) && (best == nil || destination.getLoad(0.5) < best.getLoad(0.5)) &&
				(held.overlap >= unsafeOverlap || p.getSpreadLoss(&p.Partitions[held.partition], held.slot, destination) == 0) {
				best = destination
			}
		}
		if best != nil {
			p.addMove(Move{Partition: held.partition, Slot: held.slot, Destination: best.ID})
		}
	}
}

// moveBestSlot plans the move that lowers the overlap most, or at least does not raise it, and costs no tolerance.
// Among equals it keeps the share of parity slots even. It reports whether there was such a move.
func (p *planner) moveBestSlot(source, destination *member, slots []heldSlot) bool {
	preferParity := source.getParitySurplus() > destination.getParitySurplus()
	var best *heldSlot
	bestScore := overlap(-1)
	for index := range slots {
		held := &slots[index]
		// A former holder may have the fragments of a slot that is still being rebuilt, so the balance can wait for that.
		if 2*held.overlap+1 <= bestScore || p.moving[held.partition] || slices.Contains(p.Partitions[held.partition].GetFormerHolders(), destination.ID) {
			continue
		}
		score := 2 * (held.overlap - p.getOverlap(&p.Partitions[held.partition], held.slot, destination))
		if isParity := held.slot >= protocol.DataFragmentCount; isParity == preferParity {
			score++
		}
		if score > bestScore && p.getSpreadLoss(&p.Partitions[held.partition], held.slot, destination) == 0 {
			best, bestScore = held, score
		}
	}
	if best != nil {
		p.addMove(Move{Partition: best.partition, Slot: best.slot, Destination: destination.ID})
	}
	return best != nil
}

package placement

import (
	"cmp"
	"slices"

	"ecstore/internal/protocol"
)

// domainCounts has the slots of a partition in each domain of one level, in any order.
type domainCounts [protocol.SlotCount]int

// countSlotsByDomain puts the count of each domain at the index of its first slot.
func countSlotsByDomain(members []*member, holders []protocol.NodeID, level domainLevel) (counts domainCounts) {
	var domains [protocol.SlotCount]int
	for index, id := range holders {
		domains[index] = members[id].domains[level]
		counts[slices.Index(domains[:], domains[index])]++
	}
	return counts
}

// getTolerance returns DomainTolerance.MaxSlots and ToleratedLosses.
func (counts domainCounts) getTolerance() (maxSlots, lossCount int) {
	slices.SortFunc(counts[:], func(a, b int) int { return b - a })
	for lostSlots := counts[0]; lostSlots <= protocol.MaxUnavailableSlots; lostSlots += counts[lossCount] {
		lossCount++
	}
	return counts[0], lossCount
}

// spreadGoal has, for each level, the most slots of a partition that one domain should hold.
type spreadGoal [levelCount]int

// selectSpreadGoal returns the lowest counts that fill no domain beyond maxProtectionOverload of its share.
// A level that cannot be kept to MaxUnavailableSlots gets SlotCount.
func selectSpreadGoal(members []*member) (goal spreadGoal) {
	domainCount := 0
	for _, m := range members {
		domainCount = max(domainCount, slices.Max(m.domains[:])+1)
	}
	for level := range levelCount {
		counts, weights, totalWeight := make([]float64, domainCount), make([]float64, domainCount), 0.0
		for _, m := range members {
			if m.isLasting() {
				counts[m.domains[level]]++
				weights[m.domains[level]] += float64(m.Weight)
				totalWeight += float64(m.Weight)
			}
		}
		goal[level] = protocol.SlotCount
		for maxSlots := protocol.MaxUnavailableSlots; maxSlots > 0; maxSlots-- {
			capacity := 0.0
			for domain, weight := range weights {
				capacity += min(float64(maxSlots), counts[domain], maxProtectionOverload*protocol.SlotCount*weight/totalWeight)
			}
			if capacity >= protocol.SlotCount {
				goal[level] = maxSlots
			}
		}
	}
	return goal
}

// getSharedSlots counts the slots other than slot in the domains of candidate.
func (p *planner) getSharedSlots(assignment *protocol.Assignment, slot protocol.Slot, candidate *member) (shared sharedSlots) {
	for other, id := range assignment.Nodes {
		if protocol.Slot(other) != slot {
			shared.addHolder(candidate, p.members[id])
		}
	}
	return shared
}

// getSharingLimits returns, for each level, the most other slots with which a new holder of slot can share a
// domain while the partition keeps its tolerance and gets no further from p.goal.
func (p *planner) getSharingLimits(assignment *protocol.Assignment, slot protocol.Slot) sharedSlots {
	limits := p.getSharedSlots(assignment, slot, p.members[assignment.Nodes[slot]])
	others := assignment.Nodes
	others[slot] = others[protocol.SlotCount-1]
	for level := range levelCount {
		maxSlots, lossCount := measureTolerance(p.members, &assignment.Nodes, level)
		counts := countSlotsByDomain(p.members, others[:protocol.SlotCount-1], level)
		for index, count := range counts {
			if count <= int(limits[level]) || count >= p.goal[level] {
				continue
			}
			next := counts
			next[index]++
			if nextMaxSlots, nextLossCount := next.getTolerance(); lossCount == 0 || nextMaxSlots <= maxSlots && nextLossCount >= lossCount {
				limits[level] = uint8(count)
			}
		}
	}
	return limits
}

// getSpreadLoss ranks by how much s exceeds limits, in the order of overlap. It is 0 if s is within them.
func (s *sharedSlots) getSpreadLoss(limits sharedSlots, protectedLevel domainLevel) overlap {
	var excess sharedSlots
	for level := range levelCount {
		excess[level] = s[level] - min(s[level], limits[level])
	}
	loss := excess.getOverlap(levelCount)
	if excess[protectedLevel] > 0 && s[protectedLevel] >= protocol.MaxUnavailableSlots {
		loss += unsafeOverlap
	}
	return loss
}

// getSpreadLoss returns 0 if the partition loses no tolerance with candidate as the holder of slot.
func (p *planner) getSpreadLoss(assignment *protocol.Assignment, slot protocol.Slot, candidate *member) overlap {
	shared := p.getSharedSlots(assignment, slot, candidate)
	return shared.getSpreadLoss(p.getSharingLimits(assignment, slot), candidate.protectedLevel)
}

// hasBetterCandidate reports whether a node that is down or full would cost less tolerance than destination. A dead
// node may never return, so it counts only if destination would break the rule of the protected level.
func (p *planner) hasBetterCandidate(assignment *protocol.Assignment, slot protocol.Slot, destination *member) bool {
	loss, limits := p.getSpreadLoss(assignment, slot, destination), p.getSharingLimits(assignment, slot)
	return loss > 0 && slices.ContainsFunc(p.members[1:], func(m *member) bool {
		if !m.isLasting() || p.isEligible(m) || slices.Contains(assignment.Nodes[:], m.ID) {
			return false
		}
		shared := p.getSharedSlots(assignment, slot, m)
		otherLoss := shared.getSpreadLoss(limits, m.protectedLevel)
		return otherLoss < loss && (m.State == StateActive || otherLoss < unsafeOverlap && loss >= unsafeOverlap)
	})
}

// findExcessSlots returns the slots in the domains of level that hold more than p.goal allows.
func (p *planner) findExcessSlots(assignment *protocol.Assignment, level domainLevel) (excess protocol.SlotSet) {
	for first, count := range countSlotsByDomain(p.members, assignment.Nodes[:], level) {
		if count <= p.goal[level] {
			continue
		}
		for slot, id := range assignment.Nodes {
			if p.members[id].domains[level] == p.members[assignment.Nodes[first]].domains[level] {
				excess.Add(protocol.Slot(slot))
			}
		}
	}
	return excess
}

// planSpreadMoves brings each partition closer to p.goal, at no level's cost, and in another group if necessary.
func (p *planner) planSpreadMoves() {
	for _, partition := range p.listMovablePartitions() {
		for level := zoneLevel; level < levelCount && !p.moving[partition]; level++ {
			for _, candidates := range [][]*member{p.homes[partition].members, p.members[1:]} {
				if p.planSpreadMove(partition, level, candidates) {
					break
				}
			}
		}
	}
}

// planSpreadMove reports whether one of candidates can take an excess slot, now or after its incoming slots.
func (p *planner) planSpreadMove(partition protocol.PartitionID, level domainLevel, candidates []*member) (hasCandidate bool) {
	assignment := &p.Partitions[partition]
	excess := slices.Collect(p.findExcessSlots(assignment, level).All())
	slices.SortStableFunc(excess, func(a, b protocol.Slot) int {
		return cmp.Compare(p.members[assignment.Nodes[b]].getLoad(-0.5), p.members[assignment.Nodes[a]].getLoad(-0.5))
	})
	for _, slot := range excess {
		var best *member
		limits := p.getSharingLimits(assignment, slot)
		limits[level] = uint8(p.goal[level] - 1)
		for _, candidate := range candidates {
			if !p.isEligible(candidate) || best != nil && candidate.getLoad(0.5) >= best.getLoad(0.5) || !assignment.CanChangeHolder(slot, candidate.ID) {
				continue
			}
			if shared := p.getSharedSlots(assignment, slot, candidate); shared.getSpreadLoss(limits, candidate.protectedLevel) == 0 {
				best = candidate
			}
		}
		if best != nil {
			if p.canReceive(best) {
				p.addMove(Move{Partition: partition, Slot: slot, Destination: best.ID})
			}
			return true
		}
	}
	return false
}

// CountPoorlySpreadPartitions returns how many partitions have more slots in one failure domain than the nodes require.
func (m *Map) CountPoorlySpreadPartitions() (count int) {
	members := newMembers(m.Nodes)
	p := &planner{Map: m, members: members, goal: selectSpreadGoal(members[1:])}
	for index := range m.Partitions {
		for level := range levelCount {
			if p.findExcessSlots(&m.Partitions[index], level) != 0 {
				count++
				break
			}
		}
	}
	return count
}

// canKeepTolerances reports whether members have enough failure domains for the tolerances that the map has.
func canKeepTolerances(members []*member, tolerances DomainTolerances) bool {
	for level := range levelCount {
		nodeCounts, capacity := map[int]int{}, 0
		for _, m := range members {
			nodeCounts[m.domains[level]]++
			if nodeCounts[m.domains[level]] <= tolerances[level].MaxSlots {
				capacity++
			}
		}
		if tolerances[level].ToleratedLosses > 0 && capacity < protocol.SlotCount {
			return false
		}
	}
	return true
}

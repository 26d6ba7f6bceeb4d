package placement

import (
	"cmp"
	"maps"
	"slices"

	"ecstore/internal/protocol"
)

const (
	// maxIncomingSlots bounds the planned moves and joining slots of one destination.
	maxIncomingSlots = 8
	// maxSpreadOverload bounds the load, relative to its group, that a node accepts in order to
	// improve the spread. Without it the first node of a new rack would receive every partition.
	maxSpreadOverload = 1.03
	// maxGroupOverload is the load, relative to the cluster, above which whole partitions leave a group.
	maxGroupOverload = 1.02
	// maxProtectionOverload is the load that a domain accepts so that the cluster survives the loss of any one.
	maxProtectionOverload = 1.5
)

// planner changes a map. Its slot counts treat pending moves as complete.
type planner struct {
	*Map
	down, full map[protocol.NodeID]bool
	members    []*member
	goal       spreadGoal
	groups     []*group
	// groupsByID has an entry, possibly without members, for the group of every node.
	groupsByID map[uint32]*group
	// homes is indexed by protocol.PartitionID; see selectHomes.
	homes []*group
	// incomingCounts is indexed by protocol.NodeID.
	incomingCounts []int
	moving         map[protocol.PartitionID]bool
	// rebuilds is indexed by the host domain of the lost nodes.
	rebuilds map[int]*rebuild
}

func newPlanner(m *Map, down, full map[protocol.NodeID]bool) *planner {
	p := &planner{Map: m, down: down, full: full, rebuilds: map[int]*rebuild{}}
	p.countSlots()
	return p
}

func (p *planner) countSlots() {
	p.members = newMembers(p.Nodes)
	p.goal = selectSpreadGoal(p.members[1:])
	p.incomingCounts = make([]int, len(p.members))
	p.moving = make(map[protocol.PartitionID]bool)
	for _, assignment := range p.Partitions {
		for slot, id := range assignment.Nodes {
			p.members[id].countSlot(protocol.Slot(slot), 1)
		}
		for slot := range assignment.Joining.All() {
			p.incomingCounts[assignment.Nodes[slot]]++
		}
	}
	for _, move := range p.Moves {
		p.countMove(move)
	}
	p.groupsByID = make(map[uint32]*group)
	for _, m := range p.members[1:] {
		if p.groupsByID[m.Group] == nil {
			p.groupsByID[m.Group] = &group{id: m.Group}
		}
		p.groupsByID[m.Group].slotCount += m.slotCount
		if m.State == StateActive {
			p.groupsByID[m.Group].add(m)
		}
	}
	p.groups = slices.SortedFunc(maps.Values(p.groupsByID), func(a, b *group) int { return cmp.Compare(a.id, b.id) })
	p.homes = p.selectHomes()
}

func (p *planner) countMove(move Move) {
	p.members[p.Partitions[move.Partition].Nodes[move.Slot]].countSlot(move.Slot, -1)
	p.members[move.Destination].countSlot(move.Slot, 1)
	p.incomingCounts[move.Destination]++
	p.moving[move.Partition] = true
}

func (p *planner) addMove(move Move) {
	p.Moves = append(p.Moves, move)
	p.countMove(move)
}

// isEligible reports whether m may become the holder of another slot.
func (p *planner) isEligible(m *member) bool {
	return m.State == StateActive && !p.down[m.ID] && !p.full[m.ID]
}

// isHealthy reports whether all slots are complete and reachable, as a planned move requires.
func (p *planner) isHealthy(assignment *protocol.Assignment) bool {
	return assignment.Joining == 0 &&
		!slices.ContainsFunc(assignment.Nodes[:], func(id protocol.NodeID) bool { return p.down[id] || p.isLost(id) })
}

func (p *planner) listMovablePartitions() []protocol.PartitionID {
	var partitions []protocol.PartitionID
	for partition := range protocol.PartitionID(len(p.Partitions)) {
		if !p.moving[partition] && p.isHealthy(&p.Partitions[partition]) {
			partitions = append(partitions, partition)
		}
	}
	return partitions
}

// getOverlap returns the overlap that candidate would have as the holder of slot.
func (p *planner) getOverlap(assignment *protocol.Assignment, slot protocol.Slot, candidate *member) overlap {
	shared := p.getSharedSlots(assignment, slot, candidate)
	return shared.getOverlap(candidate.protectedLevel)
}

// selectReplacement leaves the home of partition only if that has no candidate, or if a node elsewhere costs less tolerance.
func (p *planner) selectReplacement(partition protocol.PartitionID, slot protocol.Slot) *member {
	assignment := &p.Partitions[partition]
	best, loss := p.selectCandidate(assignment, slot, p.homes[partition].members)
	if best == nil || loss > 0 {
		if other, otherLoss := p.selectCandidate(assignment, slot, p.members[1:]); best == nil || otherLoss < loss {
			return other
		}
	}
	return best
}

// selectCandidate returns the least loaded candidate that keeps the spread of the partition or, if
// there is none, harms it least, and the result of getSpreadLoss for it.
func (p *planner) selectCandidate(assignment *protocol.Assignment, slot protocol.Slot, candidates []*member) (best *member, bestLoss overlap) {
	currentOverlap, bestOverlap := p.getOverlap(assignment, slot, p.members[assignment.Nodes[slot]]), nodeOverlap
	limits := p.getSharingLimits(assignment, slot)
	for _, candidate := range candidates {
		isCheaper := best != nil && p.getReplacementCost(candidate) < p.getReplacementCost(best)
		if bestLoss == 0 && bestOverlap == currentOverlap && !isCheaper ||
			!p.isEligible(candidate) || !assignment.CanChangeHolder(slot, candidate.ID) {
			continue
		}
		shared := p.getSharedSlots(assignment, slot, candidate)
		loss, overlap := shared.getSpreadLoss(limits, candidate.protectedLevel), max(shared.getOverlap(candidate.protectedLevel), currentOverlap)
		order := cmp.Or(cmp.Compare(loss, bestLoss), cmp.Compare(overlap, bestOverlap))
		if overlap < nodeOverlap && (best == nil || order < 0 || order == 0 && isCheaper) {
			best, bestLoss, bestOverlap = candidate, loss, overlap
		}
	}
	return best, bestLoss
}

// getReplacementCost orders nodes by load. Among equals it prefers one that is not rebuilding a
// slot already, because a rebuild lasts as long as its busiest destination.
func (p *planner) getReplacementCost(m *member) float64 {
	return m.getLoad(0.5 + 0.5*float64(min(p.incomingCounts[m.ID], 1)))
}

// planDrainMoves leaves a slot on its draining holder while a node that is down or full would protect it better.
func (p *planner) planDrainMoves() {
	for _, partition := range p.listMovablePartitions() {
		assignment := &p.Partitions[partition]
		for slot := range protocol.AllSlots.All() {
			if p.members[assignment.Nodes[slot]].State != StateDraining {
				continue
			}
			destination := p.selectReplacement(partition, slot)
			if destination != nil && p.hasBetterCandidate(assignment, slot, destination) {
				continue
			}
			if destination != nil && p.canReceive(destination) {
				p.addMove(Move{Partition: partition, Slot: slot, Destination: destination.ID})
			}
			break
		}
	}
}

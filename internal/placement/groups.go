package placement

import (
	"cmp"
	"slices"

	"ecstore/internal/protocol"
)

// The size of a group bounds the peers of a node, and is the number of nodes that rebuild a dead one.
// See journal/placement.md.
const (
	targetGroupSize = 136
	// A smaller group is merged into another.
	minGroupSize = targetGroupSize / 4
	// A larger group is split if that keeps its hosts whole, and one above maxGroupSize in any case.
	splitGroupSize = 2 * targetGroupSize
	maxGroupSize   = 3 * targetGroupSize
)

// group is the active nodes with one value of Node.Group.
type group struct {
	id        uint32
	members   []*member
	weight    float64
	slotCount int
}

func (g *group) add(m *member) {
	m.Group = g.id
	g.members = append(g.members, m)
	g.weight += float64(m.Weight)
}

func (g *group) getLoad(extraSlots float64) float64 {
	return (float64(g.slotCount) + extraSlots) / g.weight
}

// countNeighbors returns the number of members that share the domain of other at level.
func (g *group) countNeighbors(other *member, level domainLevel) (count int) {
	for _, m := range g.members {
		if m.domains[level] == other.domains[level] {
			count++
		}
	}
	return count
}

func newGroups(parts [][]*member, firstID uint32) []*group {
	groups := make([]*group, len(parts))
	for index, part := range parts {
		groups[index] = &group{id: firstID + uint32(index)}
		for _, m := range part {
			groups[index].add(m)
		}
	}
	return groups
}

// listHosts returns the members of each host, in the order of the failure domains.
func listHosts(members []*member) (hosts [][]*member) {
	for _, m := range slices.SortedStableFunc(slices.Values(members), func(a, b *member) int { return slices.Compare(a.domains[:], b.domains[:]) }) {
		if len(hosts) == 0 || hosts[len(hosts)-1][0].domains != m.domains {
			hosts = append(hosts, nil)
		}
		hosts[len(hosts)-1] = append(hosts[len(hosts)-1], m)
	}
	return hosts
}

// distributeUnits works round-robin, so that every part has an equal share of every wider failure domain.
func distributeUnits(units [][]*member, partCount int) [][]*member {
	parts := make([][]*member, partCount)
	for index, unit := range units {
		parts[index%partCount] = append(parts[index%partCount], unit...)
	}
	return parts
}

func sumWeights(members []*member) (sum float64) {
	for _, m := range members {
		sum += float64(m.Weight)
	}
	return sum
}

// isInsufficient reports whether members are too few for a group, or protect a partition less than the cluster can.
func isInsufficient(members []*member) bool {
	return len(members) < minGroupSize || selectProtectedLevel(members) > members[0].protectedLevel
}

// divideByHost returns up to maxPartCount parts of whole hosts, so that a proxy that serves one part needs few
// connections. It returns nil unless each part can spread a partition over 14 hosts without overloading one.
func divideByHost(members []*member, maxPartCount int) [][]*member {
	hosts := listHosts(members)
	for partCount := maxPartCount; partCount*maxGroupSize >= len(members); partCount-- {
		parts := distributeUnits(hosts, partCount)
		if !slices.ContainsFunc(parts, func(part []*member) bool {
			maxHostWeight := sumWeights(part) / protocol.SlotCount
			return isInsufficient(part) || slices.ContainsFunc(listHosts(part), func(host []*member) bool { return sumWeights(host) > maxHostWeight })
		}) {
			return parts
		}
	}
	return nil
}

func divideByNode(members []*member, partCount int) [][]*member {
	return distributeUnits(slices.Collect(slices.Chunk(slices.Concat(listHosts(members)...), 1)), partCount)
}

// divideNewNodes forms groups of nodes that hold no slot yet.
func divideNewNodes(members []*member) [][]*member {
	partCount := (len(members) + targetGroupSize - 1) / targetGroupSize
	if parts := divideByHost(members, partCount); parts != nil {
		return parts
	}
	return divideByNode(members, partCount)
}

// assignGroups gives a group to the added nodes, which p does not have. Enough of them, in enough failure domains, form groups of their own.
// Otherwise a new disk joins a group of its host, and a new host one that has the least of its rack. Among
// those, the one with the most slots per weight wins.
func (p *planner) assignGroups(added []*member) {
	if len(added) >= targetGroupSize {
		parts, tolerances := divideNewNodes(added), p.GetDomainTolerances()
		if !slices.ContainsFunc(parts, func(part []*member) bool { return isInsufficient(part) || !canKeepTolerances(part, tolerances) }) {
			newGroups(parts, p.getUnusedGroupID())
			return
		}
	}
	compareLoads := func(a, b *group) int { return cmp.Compare(a.getLoad(0), b.getLoad(0)) }
	for _, host := range listHosts(added) {
		candidates := slices.DeleteFunc(slices.Clone(p.groups), func(g *group) bool { return g.countNeighbors(host[0], hostLevel) == 0 })
		if len(candidates) == 0 {
			candidates = append(candidates, slices.MaxFunc(p.groups, func(a, b *group) int {
				return cmp.Or(min(len(a.members), 1)-min(len(b.members), 1), b.countNeighbors(host[0], rackLevel)-a.countNeighbors(host[0], rackLevel), compareLoads(a, b))
			}))
		}
		for _, m := range host {
			slices.MaxFunc(candidates, compareLoads).add(m)
		}
	}
}

func (p *planner) getUnusedGroupID() uint32 { return p.groups[len(p.groups)-1].id + 1 }

// listLastingMembers returns the lasting members of each of p.groups.
func (p *planner) listLastingMembers() [][]*member {
	parts := make([][]*member, len(p.groups))
	for _, m := range p.members[1:] {
		if index := slices.Index(p.groups, p.groupsByID[m.Group]); m.isLasting() {
			parts[index] = append(parts[index], m)
		}
	}
	return parts
}

// resizeGroup merges one insufficient group into the smallest other, or splits one that has grown too large. It
// reports whether it did. No split leaves an insufficient group, so repeated calls end.
func (p *planner) resizeGroup() bool {
	parts := slices.DeleteFunc(p.listLastingMembers(), func(part []*member) bool { return len(part) == 0 })
	for index, part := range parts {
		if len(parts) > 1 && isInsufficient(part) {
			smallest := slices.MinFunc(slices.Delete(parts, index, index+1), func(a, b []*member) int { return len(a) - len(b) })
			newGroups([][]*member{part}, smallest[0].Group)
			return true
		}
		var pieces [][]*member
		if len(part) > splitGroupSize {
			pieces = divideByHost(part, len(part)/targetGroupSize)
		}
		if pieces == nil && len(part) > maxGroupSize {
			pieces = divideByNode(part, len(part)/targetGroupSize)
		}
		if len(pieces) > 1 && !slices.ContainsFunc(pieces, isInsufficient) {
			newGroups(pieces[1:], p.getUnusedGroupID())
			return true
		}
	}
	return false
}

// selectHomes returns the group in which each partition belongs: the one that has most of its slots, unless that has
// more than its share of the partitions. A move to the home raises the partition's rank there, so the choice is stable.
func (p *planner) selectHomes() []*group {
	weights, totalWeight := make([]float64, len(p.groups)), 0.0
	for index, part := range p.listLastingMembers() {
		weights[index] = sumWeights(part)
		totalWeight += weights[index]
	}
	type candidate struct{ partition, groupIndex int }
	var candidatesBySlotCount [protocol.SlotCount + 1][]candidate
	for partition := range p.Partitions {
		for index, g := range p.groups {
			slotCount := protocol.SlotCount - p.findForeignSlots(&p.Partitions[partition], g).Count()
			candidatesBySlotCount[slotCount] = append(candidatesBySlotCount[slotCount], candidate{partition, index})
		}
	}
	homes, counts := make([]*group, len(p.Partitions)), make([]float64, len(p.groups))
	for slotCount, candidates := range slices.Backward(candidatesBySlotCount[:]) {
		partitionsPerWeight := float64(len(p.Partitions)) / totalWeight
		if slotCount > 0 {
			partitionsPerWeight *= maxGroupOverload
		}
		for _, c := range candidates {
			if homes[c.partition] == nil && (totalWeight == 0 || counts[c.groupIndex] < partitionsPerWeight*weights[c.groupIndex]) {
				homes[c.partition] = p.groups[c.groupIndex]
				counts[c.groupIndex]++
			}
		}
	}
	return homes
}

func (p *planner) findForeignSlots(assignment *protocol.Assignment, home *group) (foreign protocol.SlotSet) {
	for slot, id := range assignment.Nodes {
		if p.members[id].Group != home.id {
			foreign.Add(protocol.Slot(slot))
		}
	}
	return foreign
}

// planGroupMoves moves one slot of each partition to its home, unless that costs tolerance.
// It returns the groups whose load is changing by such moves.
func (p *planner) planGroupMoves() map[*group]bool {
	for _, partition := range p.listMovablePartitions() {
		assignment, home := &p.Partitions[partition], p.homes[partition]
		for slot := range p.findForeignSlots(assignment, home).All() {
			if !slices.ContainsFunc(home.members, p.canReceive) {
				break
			}
			destination, loss := p.selectCandidate(assignment, slot, home.members)
			if destination == nil || loss > 0 {
				continue
			}
			if p.canReceive(destination) {
				p.addMove(Move{Partition: partition, Slot: slot, Destination: destination.ID})
			}
			break
		}
	}
	changing := map[*group]bool{}
	for _, move := range p.Moves {
		assignment, home := &p.Partitions[move.Partition], p.homes[move.Partition]
		for slot := range p.findForeignSlots(assignment, home).All() {
			changing[home], changing[p.groupsByID[p.members[assignment.Nodes[slot]].Group]] = true, true
		}
	}
	return changing
}

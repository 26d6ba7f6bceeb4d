package placement

import (
	"ecstore/internal/protocol"
)

// member is the working state of one node while a map is built or changed.
type member struct {
	*Node
	domains [levelCount]int
	// protectedLevel is the same for all members; see selectProtectedLevel.
	protectedLevel domainLevel
	// slotCount and parityCount treat pending moves as complete.
	slotCount, parityCount int
}

// getLoad returns the slots per unit of weight if the node held extraSlots more. Comparing the
// source at -0.5 with the destination at +0.5 tells whether a move reduces the sum of
// slotCount²/Weight, which is minimal when slots are proportional to weights.
func (m *member) getLoad(extraSlots float64) float64 {
	return (float64(m.slotCount) + extraSlots) / float64(m.Weight)
}

// getParitySurplus returns how many parity slots the node holds above its proportional share.
func (m *member) getParitySurplus() float64 {
	const parityShare = float64(protocol.SlotCount-protocol.DataFragmentCount) / protocol.SlotCount
	return float64(m.parityCount) - parityShare*float64(m.slotCount)
}

// isLasting includes a dead node, so that an outage changes no goal of the planner.
func (m *member) isLasting() bool { return m.State == StateActive || m.State == StateDead }

func (m *member) countSlot(slot protocol.Slot, increment int) {
	m.slotCount += increment
	if slot >= protocol.DataFragmentCount {
		m.parityCount += increment
	}
}

// newMembers returns one member per node, indexed by protocol.NodeID, with no slots counted.
func newMembers(nodes []Node) []*member {
	domains := make(map[[3]string]int)
	getDomainIndex := func(path [3]string) int {
		if _, exists := domains[path]; !exists {
			domains[path] = len(domains)
		}
		return domains[path]
	}
	members := make([]*member, len(nodes)+1)
	for index := range nodes {
		node := &nodes[index]
		members[node.ID] = &member{Node: node, domains: [levelCount]int{
			getDomainIndex([3]string{node.Zone}),
			getDomainIndex([3]string{node.Zone, node.Rack}),
			getDomainIndex([3]string{node.Zone, node.Rack, node.GetHost()}),
		}}
	}
	level := selectProtectedLevel(members[1:])
	for _, m := range members[1:] {
		m.protectedLevel = level
	}
	return members
}

// selectProtectedLevel returns the widest level whose domains can each be kept to MaxUnavailableSlots of
// a partition, without filling one beyond maxProtectionOverload of its share. It returns levelCount if
// there is none.
func selectProtectedLevel(members []*member) domainLevel {
	for level, maxSlots := range selectSpreadGoal(members) {
		if maxSlots <= protocol.MaxUnavailableSlots {
			return domainLevel(level)
		}
	}
	return levelCount
}

// sharedSlots counts the other slots of a partition in each failure domain of one node, and lastly on the node itself.
type sharedSlots [levelCount + 1]uint8

func (s *sharedSlots) addHolder(candidate, holder *member) {
	for level := range levelCount {
		if candidate.domains[level] != holder.domains[level] {
			return
		}
		s[level]++
	}
	if candidate == holder {
		s[levelCount]++
	}
}

// overlap ranks the candidates for a slot. Lower is better: a shared host outweighs any number of shared
// racks, and a rack any number of zones.
type overlap int

const (
	// unsafeOverlap or more means that the partition would not survive the loss of one domain of the protected level.
	unsafeOverlap overlap = 1 << (12 + iota)
	// nodeOverlap means that the node already holds a slot of the partition.
	nodeOverlap
)

func (s *sharedSlots) getOverlap(protectedLevel domainLevel) overlap {
	if s[levelCount] > 0 {
		return nodeOverlap
	}
	total := overlap(s[hostLevel])<<8 | overlap(s[rackLevel])<<4 | overlap(s[zoneLevel])
	if s[protectedLevel] >= protocol.MaxUnavailableSlots {
		total += unsafeOverlap
	}
	return total
}

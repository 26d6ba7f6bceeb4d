package placement

import "ecstore/internal/protocol"

// member is the working state of one node while a map is built or changed.
type member struct {
	*Node
	zone, rack, host int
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
		host := getDomainIndex([3]string{node.Zone, node.Rack, node.Host})
		if node.Host == "" {
			host = -int(node.ID)
		}
		members[node.ID] = &member{
			Node: node,
			zone: getDomainIndex([3]string{node.Zone}),
			rack: getDomainIndex([3]string{node.Zone, node.Rack}),
			host: host,
		}
	}
	return members
}

// overlap counts the other slots of a partition in the failure domains of one node. Lower is
// better: a shared host outweighs any number of shared racks, and a rack any number of zones.
type overlap int

const (
	zoneOverlap overlap = 1 << (4 * iota)
	rackOverlap
	hostOverlap
	// nodeOverlap or more means that the node already holds a slot of the partition.
	nodeOverlap
)

func (m *member) getOverlap(other *member) overlap {
	switch {
	case m == other:
		return nodeOverlap
	case m.host == other.host:
		return hostOverlap + rackOverlap + zoneOverlap
	case m.rack == other.rack:
		return rackOverlap + zoneOverlap
	case m.zone == other.zone:
		return zoneOverlap
	}
	return 0
}

package placement

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"unicode"

	"golang.org/x/text/unicode/norm"

	"ecstore/internal/base/format"
	"ecstore/internal/protocol"
)

const (
	// DefaultPartitionCount gives each of 600 servers about 96 slots.
	DefaultPartitionCount = 4096
	// MaxPartitionCount bounds the size of the map.
	MaxPartitionCount = 65536
	// DefaultWeight is the weight of a node that specifies none.
	DefaultWeight = 100
)

// BuildMap returns version 1 of a map, without a ClusterID. It numbers the nodes from 1 in the
// given order. The result depends only on the arguments.
func BuildMap(nodes []Node, partitionCount int) (*Map, error) {
	if len(nodes) < protocol.SlotCount {
		return nil, fmt.Errorf("node count %d is below the minimum of %d", len(nodes), protocol.SlotCount)
	}
	if partitionCount < 1 || partitionCount > MaxPartitionCount {
		return nil, fmt.Errorf("partition count %d is outside the range 1 to %d", partitionCount, MaxPartitionCount)
	}
	m := &Map{Version: 1, ClusterVersion: format.Latest, Partitions: make([]protocol.Assignment, partitionCount)}
	if err := m.appendNodes(nodes); err != nil {
		return nil, err
	}
	groups := newGroups(divideNewNodes(newMembers(m.Nodes)[1:]), 0)
	random := rand.New(rand.NewPCG(1, 1))
	for partition := range m.Partitions {
		selected := slices.MinFunc(groups, func(a, b *group) int {
			return cmp.Compare(a.getLoad(protocol.SlotCount/2), b.getLoad(protocol.SlotCount/2))
		})
		selected.slotCount += protocol.SlotCount
		m.Partitions[partition] = assignSlots(selectHolders(selected.members, random), random)
	}
	return m, nil
}

// AddNodes appends active nodes without slots.
func (m *Map) AddNodes(nodes []Node) error {
	p := newPlanner(m, nil, nil)
	firstIndex := len(m.Nodes)
	if err := m.appendNodes(nodes); err != nil {
		return err
	}
	p.assignGroups(newMembers(m.Nodes)[firstIndex+1:])
	return nil
}

func (m *Map) appendNodes(nodes []Node) error {
	for _, node := range nodes {
		node.ID, node.State = protocol.NodeID(len(m.Nodes)+1), StateActive
		node.Weight = cmp.Or(node.Weight, DefaultWeight)
		if err := m.ValidateNode(&node); err != nil {
			return err
		}
		m.Nodes = append(m.Nodes, node)
	}
	return nil
}

// ValidateSpelling refuses a value that looks like another one. "r1 " would be a rack apart from "r1", and
// both could get a slot of one partition.
func ValidateSpelling(value string) error {
	switch {
	case value != strings.TrimSpace(value):
		return fmt.Errorf("value %q has leading or trailing whitespace", value)
	case strings.ContainsFunc(value, func(r rune) bool { return !unicode.IsPrint(r) }):
		return fmt.Errorf("value %q has a non-printable character", value)
	case !norm.NFC.IsNormalString(value):
		return fmt.Errorf("value %+q is not in Unicode normalization form C, expected %+q", value, norm.NFC.String(value))
	}
	return nil
}

// selectHolders picks SlotCount candidates, by least overlap and then by least load.
func selectHolders(candidates []*member, random *rand.Rand) []*member {
	random.Shuffle(len(candidates), func(i, j int) { candidates[i], candidates[j] = candidates[j], candidates[i] })
	shared := make([]sharedSlots, len(candidates))
	holders := make([]*member, protocol.SlotCount)
	for holderIndex := range holders {
		best, bestOverlap := 0, nodeOverlap
		for index, candidate := range candidates {
			if overlap := shared[index].getOverlap(candidate.protectedLevel); overlap < bestOverlap ||
				overlap == bestOverlap && candidate.getLoad(0.5) < candidates[best].getLoad(0.5) {
				best, bestOverlap = index, overlap
			}
		}
		holders[holderIndex] = candidates[best]
		for index, candidate := range candidates {
			shared[index].addHolder(candidate, candidates[best])
		}
	}
	return holders
}

// assignSlots gives the parity slots, which serve fewer reads, to the holders that have the fewest.
func assignSlots(holders []*member, random *rand.Rand) protocol.Assignment {
	slices.SortStableFunc(holders, func(a, b *member) int { return cmp.Compare(b.getParitySurplus(), a.getParitySurplus()) })
	random.Shuffle(protocol.DataFragmentCount, func(i, j int) { holders[i], holders[j] = holders[j], holders[i] })
	assignment := protocol.Assignment{Epoch: 1}
	for slot, holder := range holders {
		assignment.Nodes[slot] = holder.ID
		holder.countSlot(protocol.Slot(slot), 1)
	}
	return assignment
}

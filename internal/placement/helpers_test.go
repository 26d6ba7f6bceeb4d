package placement

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"ecstore/internal/protocol"
)

// makeNodes returns nodes numbered from firstIndex, distributed round-robin over rackCount racks.
func makeNodes(firstIndex, count, rackCount int) []Node {
	var nodes []Node
	for index := firstIndex; index < firstIndex+count; index++ {
		nodes = append(nodes, Node{
			Name: fmt.Sprintf("storage-%d", index), Address: fmt.Sprintf("host-%d:7000", index),
			AdminAddress: fmt.Sprintf("host-%d:7001", index), Rack: fmt.Sprintf("rack-%d", index%rackCount),
		})
	}
	return nodes
}

func mustBuildMap(t testing.TB, nodes []Node, partitionCount int) *Map {
	m, err := BuildMap(nodes, partitionCount)
	require.NoError(t, err)
	require.NoError(t, m.Validate())
	return m
}

// advanceChecked runs Advance and checks the rules of a membership change. It returns the number of
// slots that changed their holder.
func advanceChecked(t require.TestingT, m *Map, down map[protocol.NodeID]bool) (changedCount int) {
	before := m.Clone()
	m.Advance(down, nil)
	require.NoError(t, m.Validate())
	isDown := func(id protocol.NodeID) bool { return down[id] }
	for partition, after := range m.Partitions {
		previous := before.Partitions[partition]
		if after == previous {
			continue
		}
		require.Greater(t, after.Epoch, previous.Epoch)
		require.Equal(t, previous.Joining, after.Joining&previous.Joining, "only a report clears a joining slot")
		for slot := range protocol.AllSlots.All() {
			if after.Nodes[slot] == previous.Nodes[slot] {
				continue
			}
			changedCount++
			require.True(t, after.IsListed(previous.Nodes[slot]))
			require.True(t, after.Joining.Contains(slot))
			require.False(t, down[after.Nodes[slot]])
			if state := before.GetNode(previous.Nodes[slot]).State; state == StateActive || state == StateDraining {
				require.Contains(t, before.Moves, Move{protocol.PartitionID(partition), slot, after.Nodes[slot], true})
				require.Zero(t, previous.Joining)
				require.False(t, slices.ContainsFunc(previous.Nodes[:], isDown))
			}
		}
	}
	for _, move := range m.Moves {
		if assignment := m.Partitions[move.Partition]; assignment.Joining != 0 || slices.ContainsFunc(assignment.Nodes[:], isDown) {
			require.Contains(t, before.Moves, move, "a new move needs a healthy partition")
		}
	}
	return changedCount
}

// reportAll reports every copy, join and clean partition that isFinished selects.
func reportAll(m *Map, isFinished func() bool) {
	for _, move := range m.Moves {
		if isFinished() {
			m.MarkCopied(move.Destination, move.Partition, m.Partitions[move.Partition].Epoch)
		}
	}
	for partition, assignment := range m.Partitions {
		for slot := range assignment.Joining.All() {
			if isFinished() {
				m.MarkJoined(assignment.Nodes[slot], protocol.PartitionID(partition), assignment.Epoch)
			}
		}
		if assignment.History != nil && isFinished() {
			m.MarkClean(assignment.Nodes[0], protocol.PartitionID(partition), assignment.Epoch)
		}
	}
}

// converge completes all changes and returns the number of slots that moved.
func converge(t require.TestingT, m *Map, down map[protocol.NodeID]bool) (movedCount int) {
	for range 1000 {
		before := m.Clone()
		reportAll(m, func() bool { return true })
		movedCount += advanceChecked(t, m, down)
		if m.HasSameContent(before) {
			return movedCount
		}
	}
	require.Fail(t, "the map does not converge")
	return 0
}

// getLoadRange returns the lowest and highest ratio of an active node's slots to its share.
func getLoadRange(m *Map) (lowest, highest float64) {
	slotCounts := m.CountSlots()
	var loads []float64
	var totalWeight float64
	for _, node := range m.Nodes {
		if node.State == StateActive {
			loads = append(loads, float64(slotCounts[node.ID])/float64(node.Weight))
			totalWeight += float64(node.Weight)
		}
	}
	mean := float64(len(m.Partitions)*protocol.SlotCount) / totalWeight
	return slices.Min(loads) / mean, slices.Max(loads) / mean
}

func requireEven(t *testing.T, m *Map) {
	lowest, highest := getLoadRange(m)
	t.Logf("load from %.3f to %.3f of the share", lowest, highest)
	require.Greater(t, lowest, 0.95)
	require.Less(t, highest, 1.05)
}

// getMaxSlotsPerDomain returns the most slots that one partition has in one failure domain.
func getMaxSlotsPerDomain(m *Map, getDomain func(*Node) string) (highest int) {
	for _, assignment := range m.Partitions {
		counts := map[string]int{}
		for _, id := range assignment.Nodes {
			domain := getDomain(m.GetNode(id))
			counts[domain]++
			highest = max(highest, counts[domain])
		}
	}
	return highest
}

func getRack(node *Node) string { return node.Rack }

// getPeerCountRange returns the fewest and most peers of a node that holds a slot.
func getPeerCountRange(m *Map) (lowest, highest int) {
	peers := map[protocol.NodeID]map[protocol.NodeID]bool{}
	for _, assignment := range m.Partitions {
		for _, id := range assignment.Nodes {
			if peers[id] == nil {
				peers[id] = map[protocol.NodeID]bool{}
			}
			for _, peer := range assignment.Nodes {
				peers[id][peer] = true
			}
		}
	}
	lowest = len(m.Nodes)
	for _, set := range peers {
		lowest, highest = min(lowest, len(set)-1), max(highest, len(set)-1)
	}
	return lowest, highest
}

// getParityShareRange returns the lowest and highest fraction of parity slots on a node.
func getParityShareRange(m *Map) (lowest, highest float64) {
	lowest = 1
	for _, member := range newPlanner(m, nil, nil).members[1:] {
		share := float64(member.parityCount) / float64(member.slotCount)
		lowest, highest = min(lowest, share), max(highest, share)
	}
	return lowest, highest
}

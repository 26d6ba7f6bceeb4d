package placement

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"ecstore/internal/protocol"
)

func TestGrowthByTenPercentMovesNearTheMinimum(t *testing.T) {
	for _, test := range []struct {
		name                    string
		rackCount, newRackCount int
		slotsPerRack            int
	}{
		{"40 racks grow", 40, 0, 1}, {"4 racks join 40", 40, 4, 1}, {"12 racks grow", 12, 0, 2}, {"1 rack joins 12", 12, 1, 2},
	} {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			m := mustBuildMap(t, makeNodes(0, 600, test.rackCount), DefaultPartitionCount)
			added := makeNodes(600, 60, test.rackCount)
			for index := range added {
				if test.newRackCount > 0 {
					added[index].Rack = fmt.Sprint("new-rack-", index%test.newRackCount)
				}
			}
			require.NoError(t, m.AddNodes(added))
			minimum := float64(DefaultPartitionCount*protocol.SlotCount) * 60 / 660
			require.InEpsilon(t, minimum, m.EstimateRemainingSlots(nil), 0.05)

			movedCount := converge(t, m, nil)
			_, mostPeers := getPeerCountRange(m)
			lowestShare, highestShare := getParityShareRange(m)
			t.Logf("moved %.3f times the minimum; at most %d peers; parity share %.3f to %.3f", float64(movedCount)/minimum, mostPeers, lowestShare, highestShare)
			require.Less(t, float64(movedCount), 1.2*minimum)
			requireEven(t, m)
			require.LessOrEqual(t, mostPeers, 150)
			require.Equal(t, test.slotsPerRack, getMaxSlotsPerDomain(m, getRack))
			require.Zero(t, m.EstimateRemainingSlots(nil))
		})
	}
}

func TestFirstNodeOfNewRackIsNotOverloaded(t *testing.T) {
	m := mustBuildMap(t, makeNodes(0, 60, 6), 512)
	require.NoError(t, m.AddNodes([]Node{{Name: "extra", Address: "extra:1", Rack: "new-rack"}}))
	converge(t, m, nil)
	requireEven(t, m)
}

func TestDeadNodeIsRebuiltByManyNodes(t *testing.T) {
	m := mustBuildMap(t, makeNodes(0, 600, 40), DefaultPartitionCount)
	before, down := m.CountSlots(), map[protocol.NodeID]bool{7: true}
	m.GetNode(7).State = StateDead
	require.Equal(t, before[7], advanceChecked(t, m, down))
	destinationCount := 0
	for id, count := range m.CountSlots() {
		if count > before[id] {
			destinationCount++
		}
	}
	t.Logf("%d slots went to %d nodes", before[7], destinationCount)
	require.Greater(t, destinationCount, 80)
	require.Equal(t, 1, getMaxSlotsPerDomain(m, getRack))
	require.Less(t, converge(t, m, down), 10)
}

func TestDrainMovesOnlyTheDrainedSlots(t *testing.T) {
	m := mustBuildMap(t, makeNodes(0, 100, 20), 512)
	slotCount := m.CountSlots()[3]
	m.GetNode(3).State = StateDraining
	for m.GetNode(3).State == StateDraining {
		reportAll(m, func() bool { return true })
		slotCount -= advanceChecked(t, m, nil)
	}
	require.Equal(t, StateRemoved, m.GetNode(3).State)
	require.Zero(t, m.CountJoiningSlots(), "the node keeps its data until the new holders are complete")
	require.Zero(t, m.CountSlots()[3])
	require.InDelta(t, 0, slotCount, 5)
	require.Equal(t, 1, getMaxSlotsPerDomain(m, getRack))
}

func TestReplacementKeepsTenCompleteSlots(t *testing.T) {
	m := mustBuildMap(t, makeNodes(0, 14, 14), 16)
	require.NoError(t, m.AddNodes(makeNodes(14, 6, 14)))
	down := map[protocol.NodeID]bool{}
	for id := range protocol.NodeID(5) {
		m.Nodes[id].State, down[id+1] = StateRemoved, true
	}
	require.Zero(t, advanceChecked(t, m, down), "9 servers cannot rebuild a slot")

	delete(down, 5)
	require.Equal(t, 16*protocol.MaxJoiningSlots, advanceChecked(t, m, down))
	converge(t, m, down)
	require.Equal(t, make([]int, 6), m.CountSlots()[:6])
}

func TestReportsOfOtherEpochsOrNodesAreIgnored(t *testing.T) {
	m := mustBuildMap(t, makeNodes(0, 14, 14), 16)
	require.NoError(t, m.AddNodes(makeNodes(14, 1, 20)))
	m.Advance(nil, nil)
	move, before := m.Moves[0], m.Clone()
	m.MarkCopied(move.Destination, move.Partition, 2)
	m.MarkCopied(1, move.Partition, 1)
	m.MarkCopied(move.Destination, 16, 1)
	require.True(t, m.HasSameContent(before))

	m.MarkCopied(move.Destination, move.Partition, 1)
	require.Zero(t, advanceChecked(t, m, map[protocol.NodeID]bool{1: true}), "a down server delays the move")
	require.Equal(t, 1, advanceChecked(t, m, nil))
	m.MarkJoined(move.Destination, move.Partition, 1)
	require.Equal(t, 1, m.CountJoiningSlots())
	m.MarkJoined(move.Destination, move.Partition, 2)
	require.Zero(t, m.CountJoiningSlots())
}

func TestRandomChangesKeepRulesAndConverge(t *testing.T) {
	for seed := range uint64(40) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			rackCount := 1 + random.IntN(20)
			m := mustBuildMap(t, makeNodes(0, 30, rackCount), 64)
			down := map[protocol.NodeID]bool{}
			for range 60 {
				node := &m.Nodes[random.IntN(len(m.Nodes))]
				switch action := random.IntN(10); {
				case action == 0:
					added := makeNodes(len(m.Nodes), 1, rackCount+3)
					added[0].Weight = 50 + random.Uint32N(200)
					require.NoError(t, m.AddNodes(added))
				case action == 1:
					down[node.ID] = true
				case action == 2:
					clear(down)
				case action == 3 && node.State != StateRemoved:
					node.State = NodeState(random.IntN(int(StateRemoved) + 1))
				}
				reportAll(m, func() bool { return random.IntN(3) == 0 })
				advanceChecked(t, m, down)
			}
			converge(t, m, nil)
			require.Zero(t, m.EstimateRemainingSlots(nil))
			slotCounts := m.CountSlots()
			for _, node := range m.Nodes {
				require.Equal(t, node.State == StateActive, slotCounts[node.ID] > 0, "node %+v", node)
			}
		})
	}
}

func TestSpreadIsRestoredAfterForcedReplacement(t *testing.T) {
	m := mustBuildMap(t, makeNodes(0, 42, 14), 256)
	down := map[protocol.NodeID]bool{1: true, 15: true, 29: true}
	for id := range down {
		m.GetNode(id).State = StateDead
	}
	converge(t, m, down)
	require.Equal(t, 2, getMaxSlotsPerDomain(m, getRack), "13 racks remain")

	for id := range down {
		m.GetNode(id).State = StateActive
	}
	converge(t, m, nil)
	require.Equal(t, 1, getMaxSlotsPerDomain(m, getRack))
	requireEven(t, m)
}

func TestFullNodesReceiveNoSlot(t *testing.T) {
	m := mustBuildMap(t, makeNodes(0, 24, 24), 128)
	require.NoError(t, m.AddNodes(makeNodes(24, 1, 25)))
	m.Advance(nil, nil)
	require.NotEmpty(t, m.Moves)
	m.GetNode(1).State, m.GetNode(2).State = StateDead, StateDraining
	full, initialCounts := map[protocol.NodeID]bool{3: true, 4: true, 25: true}, m.CountSlots()
	for round := 0; m.EstimateRemainingSlots(full) > 0; round++ {
		require.Less(t, round, 100)
		m.Advance(nil, full)
		reportAll(m, func() bool { return true })
		for id := range full {
			require.LessOrEqual(t, m.CountSlots()[id], initialCounts[id])
		}
	}
	require.Equal(t, []int{0, 0}, m.CountSlots()[1:3])
}

package placement

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"ecstore/internal/protocol"
)

// addHost adds one host with diskCount nodes in rack, and returns their IDs.
func addHost(t *testing.T, m *Map, rack string, diskCount int) map[protocol.NodeID]bool {
	nodes, ids := makeNodes(len(m.Nodes), diskCount, 1), map[protocol.NodeID]bool{}
	for index := range nodes {
		nodes[index].Host, nodes[index].Rack, nodes[index].Zone = fmt.Sprint("added-host-", len(m.Nodes)), rack, "zone-0"
		ids[protocol.NodeID(len(m.Nodes)+index+1)] = true
	}
	require.NoError(t, m.AddNodes(nodes))
	return ids
}

func describeRackAndHostTolerances(m *Map) string {
	return m.GetDomainTolerances()[rackLevel:].String()
}

// convergeWithFullNodes completes all changes that are possible while the nodes of down and full stay so.
func convergeWithFullNodes(t *testing.T, m *Map, down, full map[protocol.NodeID]bool) {
	for round := 0; ; round++ {
		require.Less(t, round, 1000, "the map does not converge")
		before := m.Clone()
		reportAll(m, func() bool { return true })
		m.Advance(down, full)
		if m.HasSameContent(before) {
			return
		}
	}
}

func TestDrainWaitsForTheNodesThatKeepTheTolerance(t *testing.T) {
	for _, condition := range []string{"down", "full", "dead"} {
		t.Run(condition, func(t *testing.T) {
			m := mustBuildMap(t, makeRackedHosts(4, 4, 4, 1), 16)
			for index := range m.Nodes {
				m.Nodes[index].State = StateDraining
			}
			down, full := map[protocol.NodeID]bool{}, map[protocol.NodeID]bool{}
			addHost(t, m, "new-rack-0", 14)
			for rack := 1; rack < 4; rack++ {
				for id := range addHost(t, m, fmt.Sprint("new-rack-", rack), 14) {
					down[id], full[id] = condition != "full", condition == "full"
					if condition == "dead" {
						m.GetNode(id).State = StateDead
					}
				}
			}
			convergeWithFullNodes(t, m, down, full)
			require.Equal(t, "1 rack, 1 host", describeRackAndHostTolerances(m))

			for id := range down {
				m.GetNode(id).State = StateActive
			}
			converge(t, m, nil)
			require.Equal(t, "1 rack, 1 host", describeRackAndHostTolerances(m))
			require.Equal(t, make([]int, 17), m.CountSlots()[:17])
		})
	}
}

func TestGrowthByFewLargeRacksKeepsTheTolerance(t *testing.T) {
	m := mustBuildMap(t, makeRackedHosts(14, 3, 14, 1), 64)
	added := makeHosts(340, targetGroupSize, 17)
	for index := range added {
		added[index].Zone, added[index].Rack = "zone-0", fmt.Sprint("new-rack-", index/34)
	}
	require.NoError(t, m.AddNodes(added))
	converge(t, m, nil)
	require.Equal(t, "4 racks, 4 hosts", describeRackAndHostTolerances(m))
	require.NotContains(t, m.CountSlots()[1:], 0)
}

func TestAddedHostPutsNoThirdSlotIntoItsRack(t *testing.T) {
	m := mustBuildMap(t, makeRackedHosts(7, 5, 7, 1), 16)
	added := addHost(t, m, "rack-0", 5)
	converge(t, m, nil)
	require.Equal(t, 2, getMaxSlotsPerDomain(m, getRack))
	for id := range added {
		require.Positive(t, m.CountSlots()[id])
	}
}

func TestDeadHostOfAGroupOfFourteenIsReplacedInAnotherGroup(t *testing.T) {
	for _, isOtherGroupFull := range []bool{false, true} {
		t.Run(fmt.Sprint("other group full=", isOtherGroupFull), func(t *testing.T) {
			m := mustBuildMap(t, makeRackedHosts(28, 5, 28, 1), 32)
			down, full := map[protocol.NodeID]bool{}, map[protocol.NodeID]bool{}
			for index, node := range m.Nodes {
				full[node.ID] = isOtherGroupFull && node.Group != m.Nodes[0].Group
				if node.Host == m.Nodes[0].Host {
					m.Nodes[index].State, down[node.ID] = StateDead, true
				}
			}
			convergeWithFullNodes(t, m, down, full)
			require.Equal(t, make([]int, 6), m.CountSlots()[:6], "a replacement does not wait for the spread")
			require.Equal(t, isOtherGroupFull, m.CountPoorlySpreadPartitions() > 0)

			converge(t, m, down)
			require.Equal(t, "4 racks, 4 hosts", describeRackAndHostTolerances(m))
			require.Zero(t, m.CountPoorlySpreadPartitions())
		})
	}
}

// requireMoveKeepsTolerances fails if move costs a tolerance, unless it corrects the protected level, or drains a node
// and no active node could take the slot at no cost.
func requireMoveKeepsTolerances(t *testing.T, m *Map, move Move) {
	members, assignment := newMembers(m.Nodes), &m.Partitions[move.Partition]
	keepsTolerances := func(node Node) bool {
		holders := assignment.Nodes
		holders[move.Slot] = node.ID
		for level := range levelCount {
			previousMaxSlots, previousLossCount := measureTolerance(members, &assignment.Nodes, level)
			if maxSlots, lossCount := measureTolerance(members, &holders, level); previousLossCount > 0 && (maxSlots > previousMaxSlots || lossCount < previousLossCount) {
				return false
			}
		}
		return true
	}
	if level := members[1].protectedLevel; level < levelCount {
		if _, lossCount := measureTolerance(members, &assignment.Nodes, level); lossCount == 0 {
			return
		}
	}
	if keepsTolerances(*m.GetNode(move.Destination)) {
		return
	}
	require.Equal(t, StateDraining, m.GetNode(assignment.Nodes[move.Slot]).State, "%+v costs a tolerance", move)
	for _, node := range m.Nodes {
		if node.State == StateActive && !slices.Contains(assignment.Nodes[:], node.ID) {
			require.False(t, keepsTolerances(node), "%+v costs a tolerance that node %d would keep", move, node.ID)
		}
	}
}

func TestRandomPlannedMovesKeepTolerancesWithUnavailableNodes(t *testing.T) {
	for seed := range uint64(60) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 0))
			rackCount := 1 + random.IntN(16)
			m := mustBuildMap(t, makeRackedHosts(5+random.IntN(30), 3+random.IntN(4), rackCount, 1), 32)
			down, full := map[protocol.NodeID]bool{}, map[protocol.NodeID]bool{}
			for range 150 {
				host := m.Nodes[random.IntN(len(m.Nodes))].Host
				action := random.IntN(40)
				for index, node := range m.Nodes {
					switch {
					case node.Host != host || node.State != StateActive:
					case action < 2:
						m.Nodes[index].State = StateDraining
					case action < 5:
						full[node.ID] = true
					case action == 5:
						down[node.ID] = true
					}
				}
				switch action {
				case 6, 7, 8:
					for id := range addHost(t, m, fmt.Sprint("rack-", random.IntN(rackCount+3)), 1+random.IntN(14)) {
						down[id] = action != 6 // The host has not been started.
					}
				case 9:
					clear(down)
				case 10:
					clear(full)
				}
				reportAll(m, func() bool { return true })
				previousMoves := slices.Clone(m.Moves)
				m.Advance(down, full)
				for _, move := range m.Moves {
					if !slices.Contains(previousMoves, move) {
						requireMoveKeepsTolerances(t, m, move)
					}
				}
			}
			addHost(t, m, "last-rack", protocol.SlotCount)
			converge(t, m, nil)
			for _, node := range m.Nodes {
				require.NotEqual(t, StateDraining, node.State)
			}
		})
	}
}

func TestMovesAfterAReplacementKeepTheTolerance(t *testing.T) {
	m := mustBuildMap(t, makeRackedHosts(10, 4, 7, 1), 32)
	expected := describeRackAndHostTolerances(m)
	removeNode(t, m, 1)
	converge(t, m, nil)
	require.Equal(t, expected, describeRackAndHostTolerances(m))
}

func TestReplacementOfAHostPrefersItsEmptySuccessor(t *testing.T) {
	m := mustBuildMap(t, makeRackedHosts(10, 4, 5, 1), 512)
	before, down := m.CountSlots(), map[protocol.NodeID]bool{1: true, 2: true, 3: true, 4: true}
	addHost(t, m, m.Nodes[0].Rack, 4)
	for id := range down {
		m.GetNode(id).State = StateRemoved
	}
	advanceChecked(t, m, down)
	require.Zero(t, m.CountSlots()[1])
	require.LessOrEqual(t, float64(slices.Max(m.CountSlots())), 1.05*float64(slices.Max(before)))
}

func TestBalanceGivesNoSlotToAFormerHolder(t *testing.T) {
	m := mustBuildMap(t, makeNodes(0, 16, 16), 16)
	m.GetNode(6).State = StateDead
	advanceChecked(t, m, map[protocol.NodeID]bool{6: true})
	for index := range m.Partitions {
		m.Partitions[index].FinishJoins(protocol.AllSlots)
	}
	m.GetNode(6).State = StateActive
	advanceChecked(t, m, nil)
	for _, move := range m.Moves {
		require.NotContains(t, m.Partitions[move.Partition].GetFormerHolders(), move.Destination)
	}
	converge(t, m, nil)
	require.Equal(t, protocol.SlotCount, m.CountSlots()[6])
}

package placement

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"ecstore/internal/protocol"
)

// makeRackedHosts distributes hosts of diskCount nodes round-robin over the racks, and those over the zones.
func makeRackedHosts(hostCount, diskCount, rackCount, zoneCount int) []Node {
	nodes := makeHosts(0, hostCount*diskCount, diskCount)
	for index := range nodes {
		rack := index / diskCount % rackCount
		nodes[index].Rack, nodes[index].Zone = fmt.Sprint("rack-", rack), fmt.Sprint("zone-", rack%zoneCount)
	}
	return nodes
}

// removeNode replaces one node, and returns the number of its slots that each host receives.
func removeNode(t *testing.T, m *Map, id protocol.NodeID) map[string]int {
	m.GetNode(id).State = StateRemoved
	advanceChecked(t, m, map[protocol.NodeID]bool{id: true})
	slotCounts := map[string]int{}
	for _, assignment := range m.Partitions {
		for slot := range assignment.Joining.All() {
			slotCounts[m.GetNode(assignment.Nodes[slot]).Host]++
		}
	}
	return slotCounts
}

func TestLostDiskIsRebuiltOnSeveralHosts(t *testing.T) {
	// With 13 or 14 racks, only the 4 or 5 hosts of the disk's own rack keep the tolerances.
	for rackCount, minHostCount := range map[int]int{4: 6, 10: 6, 12: 6, 13: 4, 14: 4, 20: 6} {
		t.Run(fmt.Sprint(rackCount, " racks"), func(t *testing.T) {
			t.Parallel()
			initial := mustBuildMap(t, makeRackedHosts(60, 10, rackCount, 1), 1024)
			for id := protocol.NodeID(1); id <= 600; id += 130 {
				slotCounts, lostCount := removeNode(t, initial.Clone(), id), initial.CountSlots()[id]
				highestCount := slices.Max(slices.Collect(maps.Values(slotCounts)))
				t.Logf("%d slots went to %d hosts, at most %d to one", lostCount, len(slotCounts), highestCount)
				require.LessOrEqual(t, highestCount, (lostCount+minHostCount-1)/minHostCount)
			}
		})
	}
}

func TestReplacementKeepsTolerancesAndReturnsToItsGroup(t *testing.T) {
	for seed := range uint64(24) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 0))
			m := mustBuildMap(t, makeRackedHosts(15+random.IntN(30), 4+random.IntN(5), 1+random.IntN(20), 1+random.IntN(5)), 256)
			converge(t, m, nil)
			// Each host keeps a disk, so a replacement with equal tolerances exists.
			for _, index := range random.Perm(len(m.Nodes))[:3] {
				before, members := m.Clone(), newMembers(m.Nodes)
				removeNode(t, m, m.Nodes[index].ID)
				require.Zero(t, m.CountSlots()[m.Nodes[index].ID])
				for partition := range m.Partitions {
					for level := range levelCount {
						previousMaxSlots, previousLossCount := measureTolerance(members, &before.Partitions[partition].Nodes, level)
						maxSlots, lossCount := measureTolerance(members, &m.Partitions[partition].Nodes, level)
						require.LessOrEqual(t, maxSlots, previousMaxSlots, levelNames[level])
						require.GreaterOrEqual(t, lossCount, previousLossCount, levelNames[level])
					}
				}
				converge(t, m, nil)
				for partition, group := range m.ListPartitionGroups() {
					for _, id := range m.Partitions[partition].Nodes {
						require.Equal(t, group, m.GetNode(id).Group)
					}
				}
			}
		})
	}
}

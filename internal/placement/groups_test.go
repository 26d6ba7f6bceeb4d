package placement

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"ecstore/internal/protocol"
)

// makeHosts returns nodes numbered from firstIndex, diskCount on each host, with the hosts in 6 racks.
func makeHosts(firstIndex, count, diskCount int) []Node {
	nodes := makeNodes(firstIndex, count, 1)
	for index := range nodes {
		host := (firstIndex + index) / diskCount
		nodes[index].Host, nodes[index].Rack = fmt.Sprint("host-", host), fmt.Sprint("rack-", host%6)
	}
	return nodes
}

func requireWholeHosts(t *testing.T, m *Map) {
	groups := map[string]uint32{}
	for _, node := range m.Nodes {
		if expected, exists := groups[node.Host]; exists {
			require.Equal(t, expected, node.Group, node.Host)
		}
		groups[node.Host] = node.Group
	}
}

func TestGroupsConsistOfWholeHosts(t *testing.T) {
	m := mustBuildMap(t, makeHosts(0, 600, 10), DefaultPartitionCount)
	requireWholeHosts(t, m)
	_, mostPeers := getPeerCountRange(m)
	require.Equal(t, 140, mostPeers)
	require.Equal(t, "1 rack, 4 hosts", m.GetDomainTolerances()[rackLevel:].String())
	require.Less(t, m.GetMaxRelativeLoad(), 1.08)
	require.Less(t, converge(t, m, nil), 50, "the first map is nearly balanced")
}

func TestGrowthKeepsThePeerCountBounded(t *testing.T) {
	for _, test := range []struct {
		name                             string
		diskCount, firstCount, increment int
		maxMovedRatio                    float64
	}{
		{"at once", 1, 14, 586, 1.1}, {"in steps", 1, 24, 72, 1.5}, {"by hosts", 10, 60, 60, 1.8},
	} {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			const partitionCount = 1024
			m := mustBuildMap(t, makeHosts(0, test.firstCount, test.diskCount), partitionCount)
			movedCount, minimum := 0, 0.0
			for len(m.Nodes) < 600 {
				require.NoError(t, m.AddNodes(makeHosts(len(m.Nodes), test.increment, test.diskCount)))
				minimum += float64(partitionCount*protocol.SlotCount*test.increment) / float64(len(m.Nodes))
				movedCount += converge(t, m, nil)
				_, mostPeers := getPeerCountRange(m)
				t.Logf("%d nodes: %d peers, load %.2f, moved %.2f times the minimum", len(m.Nodes), mostPeers, m.GetMaxRelativeLoad(), float64(movedCount)/minimum)
				require.Less(t, mostPeers, splitGroupSize)
				require.Less(t, m.GetMaxRelativeLoad(), 1.15)
				require.Equal(t, 1, m.GetDomainTolerances()[rackLevel].ToleratedLosses)
			}
			requireWholeHosts(t, m)
			require.Less(t, float64(movedCount), test.maxMovedRatio*minimum)
		})
	}
}

func TestRemainderOfADrainedGroupJoinsAnother(t *testing.T) {
	m := mustBuildMap(t, makeHosts(0, 144, 1), 256)
	keptCount := 0
	for index, node := range m.Nodes {
		if node.Group == 1 {
			keptCount++
			if keptCount > 5 {
				m.Nodes[index].State = StateDraining
			}
		}
	}
	converge(t, m, nil)
	for _, node := range m.Nodes {
		require.True(t, node.State == StateRemoved || node.Group == 0 && m.CountSlots()[node.ID] > 0, "%+v", node)
	}
}

package placement

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"ecstore/internal/protocol"
)

// makeRacks returns racks of diskCount nodes without a Host, on the given numbers of machines.
func makeRacks(diskCount int, hostCounts ...int) (nodes []Node) {
	for rack, hostCount := range hostCounts {
		for disk := range diskCount {
			nodes = append(nodes, Node{
				Name: fmt.Sprint("storage-", len(nodes)), Rack: fmt.Sprint("rack-", rack),
				Address: fmt.Sprintf("host-%d-%d:%d", rack, disk%hostCount, 7000+disk),
			})
		}
	}
	return nodes
}

func TestRacksWithFewHostsStayWithinFourSlots(t *testing.T) {
	m := mustBuildMap(t, makeRacks(24, 6, 3, 3, 2), 512)
	require.Equal(t, "no zone (14 of a partition's slots in one), 1 rack, 2 hosts", m.GetDomainTolerances().String())
	m.GetNode(30).State, m.GetNode(90).State = StateDraining, StateRemoved
	converge(t, m, map[protocol.NodeID]bool{90: true})
	require.Equal(t, 4, getMaxSlotsPerDomain(m, getRack))
}

func TestHostDefaultsToTheAddress(t *testing.T) {
	m := mustBuildMap(t, makeRacks(72, 6), 512)
	require.Equal(t, DomainTolerance{Level: "host", MaxSlots: 3, ToleratedLosses: 1}, m.GetDomainTolerances()[hostLevel])
}

func TestUnsafeMapsAreCorrectedByPlannedMoves(t *testing.T) {
	for name, test := range map[string]struct {
		nodes []Node
		level domainLevel
	}{
		"six hosts": {makeRacks(72, 6), hostLevel}, "four racks": {makeRacks(24, 6, 3, 3, 2), rackLevel},
		"a small fourth rack": {makeRacks(24, 6, 3, 3, 2)[:81], rackLevel},
	} {
		m := mustBuildMap(t, makeNodes(0, len(test.nodes), 1), 256)
		for index, node := range test.nodes {
			m.Nodes[index].Address, m.Nodes[index].Rack = node.Address, node.Rack
		}
		require.Zero(t, m.GetDomainTolerances()[test.level].ToleratedLosses, name)
		converge(t, m, nil)
		require.Equal(t, 1, m.GetDomainTolerances()[test.level].ToleratedLosses, name)
	}
}

func TestContradictoryNodesAreRefused(t *testing.T) {
	first := Node{Name: "a", Address: "h1:7000", AdminAddress: "[2001:db8::1]:7100", Rack: "r1"}
	for _, test := range []struct {
		node    Node
		message string
	}{
		{Node{Address: "H1.:07000", Rack: "r1"}, "repeats the name or address"},
		{Node{Address: "[2001:DB8:0::1]:7100"}, "repeats the name or address"},
		{Node{Address: "h2:7000", AdminAddress: "h1:7000"}, "repeats the name or address"},
		{Node{Address: "h2:7000", AdminAddress: "h2:7000"}, "both its address and its admin address"},
		{Node{Address: "h2:70000"}, "is not HOST:PORT"},
		{Node{Address: "h1:7001", Rack: "r2"}, `host "h1" is in zone "", rack "r2"`},
		{Node{Address: "h2:7000", Host: "h1", Rack: "r2"}, `host "h1" is in zone "", rack "r2"`},
	} {
		test.node.Name = "b"
		require.ErrorContains(t, new(Map).appendNodes([]Node{first, test.node}), test.message)
	}
}

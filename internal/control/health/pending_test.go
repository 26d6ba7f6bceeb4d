package health

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"ecstore/internal/placement"
	"ecstore/internal/protocol"
)

// removeFourHolders stops and removes the first holders of partition 0.
func removeFourHolders(m *placement.Map, probes []Probe) {
	for _, id := range m.Partitions[0].Nodes[:4] {
		m.GetNode(id).State = placement.StateRemoved
		stopServer(&probes[id-1])
	}
}

func TestFullHolderAndFourLostHoldersBlockAPartition(t *testing.T) {
	m := buildTestMap(t, 18)
	probes := newHealthyProbes(m)
	removeFourHolders(m, probes)
	require.False(t, Assess(m, probes).IsBlocked(0))
	probes[m.Partitions[0].Nodes[4]-1].Report.Status.Full = true
	require.True(t, Assess(m, probes).IsBlocked(0))
}

func TestFailedDestinationIsAwaitedUntilItIsRemoved(t *testing.T) {
	m := buildTestMap(t, 18)
	probes, successor := newHealthyProbes(m), m.Partitions[0]
	removeFourHolders(m, probes)
	destination := &m.Nodes[slices.IndexFunc(m.Nodes, func(node placement.Node) bool { return !successor.IsListed(node.ID) })]
	successor.ChangeHolder(5, destination.ID)
	assessCluster := func() *Cluster {
		c := Assess(m, probes)
		c.ApplyPendingEpochs(map[protocol.PartitionID]protocol.Assignment{0: successor})
		return c
	}
	require.Empty(t, assessCluster().formatAwaitedDestinations())
	stopServer(&probes[destination.ID-1])
	require.Equal(t, destination.Name, assessCluster().formatAwaitedDestinations())
	require.False(t, assessCluster().IsBlocked(0))
	destination.State = placement.StateRemoved
	require.True(t, assessCluster().IsBlocked(0))
}

func TestOneLostHolderBesideFourFullOnesIsNotReportedAsALoss(t *testing.T) {
	m := buildTestMap(t, 18)
	probes, holders := newHealthyProbes(m), m.Partitions[0].Nodes
	m.GetNode(holders[0]).State = placement.StateRemoved
	stopServer(&probes[holders[0]-1])
	for _, id := range holders[1:5] {
		probes[id-1].Report.Status.Full = true
	}
	c := Assess(m, probes)
	var codes []string
	for _, problem := range c.ListProblems(new(c.Summarize())) {
		codes = append(codes, problem.Code)
	}
	require.NotContains(t, codes, "blocked")
	require.Contains(t, codes, "full-quorum")
}

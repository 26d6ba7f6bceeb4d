package operator

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"ecstore/internal/base/format"
	"ecstore/internal/placement"
)

func buildMapWithSpareNodes(t *testing.T) *placement.Map {
	nodes := make([]placement.Node, 20)
	for index := range nodes {
		nodes[index] = placement.Node{Name: fmt.Sprint("storage-", index), Address: fmt.Sprint("storage.invalid:", index), AdminAddress: fmt.Sprint("admin.invalid:", index)}
	}
	m, err := placement.BuildMap(nodes, 20)
	require.NoError(t, err)
	return m
}

func TestCancelledDrainLeavesNoMove(t *testing.T) {
	original := buildMapWithSpareNodes(t)
	m, names := original.Clone(), []string{"storage-0"}
	require.NoError(t, setNodeStates(m, names, placement.StateDraining))
	m.Advance(nil, nil)
	require.NotEmpty(t, m.Moves)
	require.NoError(t, cancelDrains(m, names))
	m.Advance(nil, nil)
	require.True(t, m.HasSameContent(original))
}

func TestNodesExchangeAddressesOnlyTogetherAndAtVersion2(t *testing.T) {
	m := buildMapWithSpareNodes(t)
	updates := []NodeUpdate{
		{"storage-0", func(node *placement.Node) { node.Address = "storage.invalid:1" }},
		{"storage-1", func(node *placement.Node) { node.Address = "storage.invalid:0" }},
	}
	require.NoError(t, applyNodeUpdates(m.Clone(), updates))
	require.ErrorContains(t, applyNodeUpdates(m.Clone(), updates[:1]), "repeats the name or address")
	m.ClusterVersion = format.Version1
	require.ErrorIs(t, applyNodeUpdates(m, updates), format.ErrUpgradePending)
}

func TestInventoryCannotRenameAServer(t *testing.T) {
	m := buildMapWithSpareNodes(t)
	inventory := m.Clone().Nodes
	inventory[3].Name = "renamed"
	for _, drainsUnlisted := range []bool{false, true} {
		_, err := PlanInventory(m, inventory, drainsUnlisted)
		require.ErrorContains(t, err, `of node "storage-3", which the file lacks: a server cannot be renamed`)
	}
	m.Nodes[3].State = placement.StateDead
	plan, err := PlanInventory(m, inventory, true)
	require.NoError(t, err, "a dead server is removed at once, which frees its address")
	require.Len(t, plan.Steps, 2)
}

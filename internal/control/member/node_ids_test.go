package member

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"ecstore/internal/control/operator"
	"ecstore/internal/placement"
	"ecstore/internal/protocol"
)

// addNodeToEachCopy adds another node in each of two copies of the control plane, and calls injectFault in between.
func (c *testCluster) addNodeToEachCopy(injectFault func()) (original, copied *placement.Map) {
	switchToCopy := c.copyMemberDirectory()
	original, err := c.ChangeNodes(c.t.Context(), operator.NodeChanges{Add: c.createServers(1)})
	require.NoError(c.t, err)
	switchToCopy()
	injectFault()
	copied, err = c.ChangeNodes(c.t.Context(), operator.NodeChanges{Add: c.createServers(1)})
	require.NoError(c.t, err)
	return original, copied
}

func getLastNode(m *placement.Map) placement.Node { return m.Nodes[len(m.Nodes)-1] }

func (c *testCluster) stopFirstServers(count int) {
	for _, server := range c.servers[:count] {
		server.stop()
	}
}

func TestCopiesOfAControlPlaneAssignDistinctNodeIDs(t *testing.T) {
	c := startLoggingCluster(t)
	original, copied := c.addNodeToEachCopy(func() { c.stopFirstServers(protocol.SlotCount/2 - 1) })
	require.NotEqual(t, getLastNode(original).ID, getLastNode(copied).ID)
	for _, pair := range [][2]*placement.Map{{original, copied}, {copied, original}} {
		merged := pair[0].Clone()
		merged.MergeProgress(pair[1])
		require.Equal(t, []placement.Node{getLastNode(original), getLastNode(copied)}, merged.Nodes[protocol.SlotCount:])
	}
}

func TestControlPlaneThatLacksANodeAddsNone(t *testing.T) {
	c := startLoggingCluster(t)
	switchToCopy := c.copyMemberDirectory()
	original, err := c.ChangeNodes(t.Context(), operator.NodeChanges{Add: c.createServers(1)})
	require.NoError(t, err)
	c.servers[0].stop()
	(&fakeServer{cluster: c, node: c.servers[0].node}).listen(t, original)
	switchToCopy()
	_, err = c.ChangeNodes(t.Context(), operator.NodeChanges{Add: c.createServers(1)})
	require.ErrorContains(t, err, "the control plane is outdated")
}

func TestRefusedAndConcurrentAdditionsSkipNoNodeID(t *testing.T) {
	c := startLoggingCluster(t)
	_, err := c.ChangeNodes(t.Context(), operator.NodeChanges{Add: []placement.Node{c.servers[0].node}})
	require.ErrorContains(t, err, "repeats the name")
	var additions errgroup.Group
	for _, node := range c.createServers(4) {
		additions.Go(func() error {
			_, err := c.ChangeNodes(t.Context(), operator.NodeChanges{Add: []placement.Node{node}})
			return err
		})
	}
	require.NoError(t, additions.Wait())
	m, err := c.ReadMap(t.Context())
	require.NoError(t, err)
	require.Len(t, m.Nodes, len(c.servers))
}

func TestCanceledAdditionReleasesItsLock(t *testing.T) {
	c := startLoggingCluster(t)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	for _, server := range c.servers {
		server.registry.PutRecord = func(string, []byte) error { cancel(); return nil }
	}
	_, err := c.ChangeNodes(ctx, operator.NodeChanges{Add: c.createServers(1)})
	require.Error(t, err)
	locks, err := c.ReadKeys(t.Context(), operator.MembershipLockPrefix, clientv3.WithPrefix())
	require.NoError(t, err)
	require.Empty(t, locks.Kvs)
}

func TestAddressOfANeededRemovedServerIsNotReused(t *testing.T) {
	t.Parallel()
	c, ctx := startTestCluster(t, 1, protocol.SlotCount+1), t.Context()
	removed := c.servers[0]
	// No server reports a finished rebuild, so the partitions keep listing the removed one.
	m, err := c.ChangeNodes(ctx, operator.NodeChanges{Remove: []string{removed.node.Name}})
	require.NoError(t, err)
	addition := operator.NodeChanges{Add: []placement.Node{removed.node}}
	update := operator.NodeChanges{Update: []operator.NodeUpdate{{Name: "storage-1", Apply: func(node *placement.Node) { node.Address = removed.node.Address }}}}
	for _, changes := range []operator.NodeChanges{addition, update} {
		_, err = c.ChangeNodes(ctx, changes)
		require.ErrorContains(t, err, "still runs and keeps needed fragments")
	}
	removed.stop()
	_, err = operator.PlanInventory(m, m.Nodes, false)
	require.ErrorContains(t, err, "whose fragments are still needed")
	_, err = c.ChangeNodes(ctx, addition)
	require.NoError(t, err)
}

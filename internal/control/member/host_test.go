package member

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"ecstore/internal/control"
)

func (c *restorableCluster) listHostedServers() []*restartableServer {
	return slices.DeleteFunc(slices.Clone(c.servers), func(server *restartableServer) bool { return !server.usesHost })
}

func TestDisksOfAHostShareOneConnectionAndOneMap(t *testing.T) {
	t.Parallel()
	c := startRestorableCluster(t)
	changed, err := c.control.ChangeNodes(t.Context(), newAdminAddressUpdate(c.servers[0].node.Name, "changed.invalid:1"))
	require.NoError(t, err)
	hosted := c.listHostedServers()
	for _, server := range hosted[1:] {
		require.Same(t, hosted[0].client.Etcd, server.client.Etcd)
	}
	var incarnation uint64
	// A disk that has had to load the state itself shares the map again after the next change.
	waitUntil(t, "one map for all disks", func() bool {
		incarnation++
		hosted[0].client.PublishIncarnation(t.Context(), 1, incarnation)
		first := hosted[0].client.GetMap()
		return first.Version >= changed.Version && !slices.ContainsFunc(hosted, func(server *restartableServer) bool { return server.client.GetMap() != first })
	})
}

func TestRunningDisksOfAHostUploadTheirMapAfterARollback(t *testing.T) {
	t.Parallel()
	c := startRestorableCluster(t)
	oldDirectory := c.control.copyState()
	const expectedAddress = "changed.invalid:1"
	name := c.servers[0].node.Name
	changed, err := c.control.ChangeNodes(t.Context(), newAdminAddressUpdate(name, expectedAddress))
	require.NoError(t, err)
	for _, server := range c.listHostedServers() {
		waitUntil(t, "the changed map", func() bool { return server.client.GetMap().Version >= changed.Version })
	}
	c.stopServers(slices.DeleteFunc(slices.Clone(c.servers), func(server *restartableServer) bool { return server.usesHost }))

	c.control.restartIn(oldDirectory)
	waitUntil(t, "the upload", func() bool { return c.readMap().FindNode(name).AdminAddress == expectedAddress })
	for _, server := range c.listHostedServers() {
		require.GreaterOrEqual(t, server.client.GetMap().Version, changed.Version)
	}
}

func TestDiskOfAHostWritesNothingToTheControlPlaneOfAnotherCluster(t *testing.T) {
	t.Parallel()
	c, other := startRestorableCluster(t), startRestorableCluster(t)
	c.control.restartIn(other.control.copyState())
	disk := c.listHostedServers()[0].client
	var err error
	waitUntil(t, "an answer of the other control plane", func() bool {
		_, err = disk.Commit(t.Context(), nil, control.PutIncarnation(1, 1))
		return err == nil || strings.Contains(err.Error(), "cluster_id")
	})
	require.ErrorContains(t, err, c.clusterID)
}

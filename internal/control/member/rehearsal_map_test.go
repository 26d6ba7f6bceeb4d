package member

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"ecstore/internal/base/format"
	"ecstore/internal/control"
	"ecstore/internal/control/client"
	"ecstore/internal/control/controltest"
	"ecstore/internal/control/operator"
	"ecstore/internal/placement"
	"ecstore/internal/rpc"
)

func TestRehearsalIsAnotherCluster(t *testing.T) {
	t.Parallel()
	c, ctx := startRestorableCluster(t), t.Context()
	scratch := c.startControlPlane()
	clusterID, err := scratch.RestoreRehearsal(ctx, c.takeBackup())
	require.NoError(t, err)
	require.NotEqual(t, c.clusterID, clusterID)
	expectedKeys, err := c.control.ListAccessKeys(ctx)
	require.NoError(t, err)
	keys, err := scratch.ListAccessKeys(ctx)
	require.NoError(t, err)
	require.Equal(t, expectedKeys, keys)
	scratch.recordConfirmations()
	require.ErrorContains(t, scratch.ResumeMembership(ctx, controltest.Credentials, true), "none of the 15 servers")

	directory, backup := t.TempDir(), filepath.Join(t.TempDir(), "backup")
	require.NoError(t, scratch.Backup(ctx, backup))
	replica, err := scratch.connect(client.Options{Directory: directory})
	require.NoError(t, err)
	require.NoError(t, replica.Close())
	replica, err = c.control.connect(client.Options{Directory: directory, Name: c.servers[0].node.Name})
	if err == nil {
		defer replica.Close()
		err = replica.WaitForMismatch(ctx)
	}
	require.ErrorIs(t, err, control.ErrClusterMismatch)
	c.control.restartIn(t.TempDir())
	require.ErrorIs(t, c.control.Restore(ctx, backup), rpc.ErrWrongNode)
}

// writeVersion3Rehearsal returns a directory as a rehearsal before cluster version 4 has left it. Its cache has the real
// cluster ID, the given generation, a removed node and a later epoch.
func (c *restorableCluster) writeVersion3Rehearsal(generation uint64) (directory string) {
	s, err := control.ReadSnapshot(c.takeBackup())
	require.NoError(c.t, err)
	m := s.ClusterMap
	m.ClusterVersion, m.Version = format.Version3, generation*placement.VersionsPerGeneration+1000
	m.Nodes[0].State = placement.StateRemoved
	m.Partitions[0].Epoch += 100
	s.Incarnations[1] = 1 << 62
	directory = c.t.TempDir()
	require.NoError(c.t, control.WriteSnapshot(filepath.Join(directory, client.CacheFileName), s))
	return directory
}

func (c *restorableCluster) requireNoTraceOfRehearsal(client *client.Client) {
	waitUntil(c.t, "the real map", func() bool { return client.GetClusterVersion() == format.Latest })
	for _, m := range []*placement.Map{client.GetMap(), c.readMap()} {
		require.Equal(c.t, placement.StateActive, m.Nodes[0].State)
		require.Less(c.t, int(m.Partitions[0].Epoch), 100)
	}
	require.False(c.t, c.control.isSuperseded())
}

func TestDirectoryOfAVersion3RehearsalIsDiscarded(t *testing.T) {
	t.Parallel()
	c := startRestorableCluster(t)
	for _, generation := range []uint64{0, 5} {
		for _, options := range []client.Options{{Name: "spare"}, {Name: c.servers[1].node.Name}, {Name: "proxy", WithCatalog: true}} {
			options.Directory = c.writeVersion3Rehearsal(generation)
			client, err := c.control.connect(options)
			require.NoError(t, err)
			defer client.Close()
			c.requireNoTraceOfRehearsal(client)
			require.False(t, client.GetSettings().MembershipPaused)
			require.Empty(t, client.GetIncarnations())
		}
	}
}

func TestRestoreIgnoresTheMapsOfAVersion3Rehearsal(t *testing.T) {
	t.Parallel()
	c, ctx := startRestorableCluster(t), t.Context()
	holder, backup := c.servers[1], filepath.Join(c.writeVersion3Rehearsal(5), client.CacheFileName)
	c.stopServers(c.servers[1:2])
	holder.directory = c.writeVersion3Rehearsal(5)
	proxyDirectory := c.writeVersion3Rehearsal(5)
	c.control.restartIn(t.TempDir())
	c.startServers(c.servers)
	proxy := c.startProxy(c.control, proxyDirectory)
	waitUntil(t, "the servers' map in the proxy", func() bool { return proxy.GetClusterVersion() == format.Latest })
	require.NoError(t, c.control.Restore(ctx, backup))
	require.Zero(t, c.readMap().GetGeneration())
	c.requireNoTraceOfRehearsal(holder.client)
	c.requireNoTraceOfRehearsal(proxy.Client)
}

func TestProbedServerOfAVersion3RehearsalStopsNoMember(t *testing.T) {
	c, ctx := startLoggingCluster(t), t.Context()
	server := c.newClientWithMapVersion(1 + placement.VersionsPerGeneration)
	server.GetMap().ClusterVersion = format.Version3
	c.servers[0].client.Store(server)
	cluster, err := c.QueryCluster(ctx, controltest.Credentials)
	require.NoError(t, err)
	servers, fence := operator.NewOperatorProber(controltest.Credentials), c.members[0].server.filter.fence
	defer servers.Close()
	require.NoError(t, fence.checkServers(ctx, c.Database, servers, cluster.Map, cluster.Nodes))
	require.NoError(t, fence.superseded.Err())
}

func TestMemberAtVersion3OnlyRefusesALaterGeneration(t *testing.T) {
	c, ctx := startLoggingCluster(t), t.Context()
	pause, err := c.PauseMembership(ctx) // The pause holds the upgrade.
	require.NoError(t, err)
	m, err := c.UpdateMap(ctx, func(m *placement.Map) error {
		m.ClusterVersion = format.Version3
		return nil
	}, pause)
	require.NoError(t, err)
	m.Version += placement.VersionsPerGeneration
	fence := c.members[0].server.filter.fence
	require.Error(t, fence.checkGeneration(ctx, c.Database, m))
	require.NoError(t, fence.superseded.Err())
}

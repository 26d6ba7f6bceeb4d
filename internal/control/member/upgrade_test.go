package member

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"ecstore/internal/base/format"
	"ecstore/internal/control"
	"ecstore/internal/control/catalog"
	"ecstore/internal/control/controltest"
	"ecstore/internal/control/health"
	"ecstore/internal/control/operator"
	"ecstore/internal/object"
	"ecstore/internal/placement"
	"ecstore/internal/protocol"
)

func TestProcessOfAnotherClusterCannotWrite(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1, protocol.SlotCount)
	access := c.access
	access.GetMap = func() *placement.Map { return &placement.Map{ClusterID: "other"} }
	foreign, err := operator.New(access)
	require.NoError(t, err)
	defer foreign.Close()
	_, err = foreign.ReadMap(t.Context())
	require.NoError(t, err)
	_, err = foreign.UpdateSettings(t.Context(), func(settings *control.Settings) { settings.ScrubGeneration++ })
	require.ErrorContains(t, err, `cluster_id="other"`)
}

func TestIncarnationNeverDecreases(t *testing.T) {
	t.Parallel()
	client := startTestCluster(t, 1, protocol.SlotCount).connect(t.TempDir(), false)
	for _, incarnation := range []uint64{9, 10, 2} {
		client.PublishIncarnation(t.Context(), 1, incarnation)
	}
	client.PublishIncarnation(t.Context(), 2, 1)
	waitUntil(t, "the last incarnation", func() bool { return client.GetIncarnations()[2] == 1 })
	require.EqualValues(t, 10, client.GetIncarnations()[1])
}

// startClusterAtVersion returns a cluster whose only awaited process is the test's own.
func startClusterAtVersion(t *testing.T, version format.Version) *testCluster {
	c := startTestCluster(t, 1, protocol.SlotCount)
	m, err := c.ReadMap(t.Context())
	require.NoError(t, err)
	m.ClusterVersion = version
	operations := []clientv3.Op{clientv3.OpPut(control.MapKey, string(m.Encode())), clientv3.OpPut(control.VersionKey, control.FormatSortableNumber(uint64(version)))}
	for _, node := range m.Nodes[1:] {
		operations = append(operations, clientv3.OpPut(control.FormatStorageKey(node.ID), control.EncodeJSON(control.Registration{MinVersion: format.Latest, MaxVersion: format.Latest})))
	}
	_, err = c.Commit(t.Context(), nil, operations...)
	require.NoError(t, err)
	c.members[0].stop()
	c.members[0].start(t)
	c.waitForAwaitedProcesses("server storage-0")
	return c
}

func (c *testCluster) waitForAwaitedProcesses(expected ...string) {
	waitUntil(c.t, fmt.Sprint("awaited processes ", expected), func() bool {
		status, err := c.ReadUpgradeStatus(c.t.Context())
		return err == nil && status.RequiredVersion < format.Latest && slices.Equal(status.AwaitedProcesses, expected)
	})
}

func TestOldClientHoldsTheUpgrade(t *testing.T) {
	t.Parallel()
	for _, version := range []format.Version{format.Version1, format.Version2, format.Version3} {
		c := startClusterAtVersion(t, version)
		old := c.dialWithoutHeaders()
		waitUntil(t, "the member reports its old client", func() bool {
			response, err := old.Get(metadata.AppendToOutgoingContext(t.Context(), control.VersionHeader, fmt.Sprint(version)), control.OldClientPrefix, clientv3.WithPrefix())
			return err == nil && len(operator.ListOldClients(response.Kvs)) > 0
		})
		go c.connect(t.TempDir(), false).RegisterServer(t.Context(), 1, func() format.Version { return version }, func() string { return "proxy-7" })
		c.waitForAwaitedProcesses("the recent client 127.0.0.1", "the recent client proxy-7")
	}
}

func TestVersion4FollowsTheSnapshotOfTheLog(t *testing.T) {
	t.Parallel()
	c, ctx := startClusterAtVersion(t, format.Version2), t.Context()
	c.LostKey.Store(object.LogSnapshotKey)
	c.reportSettledSlots(func(*health.SlotReport) {})
	server := c.connect(t.TempDir(), false)
	go server.RegisterServer(ctx, 1, func() format.Version { return format.Latest }, func() string { return "" })
	waitUntil(t, "cluster_version=3 and the end of repair", func() bool {
		return server.GetClusterVersion() == format.Version3 && !c.getUpgradeStatus().AwaitsRepair
	})
	u := upgrader{DB: c.DB, openLog: c.members[0].options.OpenLog}
	status := c.getUpgradeStatus()
	require.Contains(t, status.String(), "snapshot of the catalog")
	require.ErrorIs(t, u.advanceUpgrade(ctx, status, nil), object.ErrUnavailable)
	require.Equal(t, format.Version3, server.GetClusterVersion())

	c.LostKey.Store("")
	waitUntil(t, "the latest cluster version", func() bool { return server.GetClusterVersion() == format.Latest })
	require.NoError(t, c.Store.Delete(object.FormatLogKey(1), nil))
	replayed := catalog.NewContents()
	require.NoError(t, c.Log.UpdateContents(&replayed))
	require.Equal(t, c.readContents(), replayed)
	require.Contains(t, replayed.AccessKeys, c.accessKey.ID)
}

func TestReportOfASilentProxyOutlastsItsReconnection(t *testing.T) {
	t.Parallel()
	c, ctx := startTestCluster(t, 1, protocol.SlotCount), t.Context()
	_, err := c.Commit(ctx, nil, clientv3.OpPut(control.ReplicaPrefix+"old", "5"))
	require.NoError(t, err)
	u, stepCount := upgrader{DB: c.DB}, 0
	for ; ; stepCount++ {
		response, err := c.ReadKeys(ctx, control.ReplicaPrefix, clientv3.WithPrefix())
		require.NoError(t, err)
		if response.Count == 0 {
			break
		}
		require.NoError(t, u.removeStoppedProxies(ctx, response.Kvs))
	}
	require.Equal(t, 1+control.OldProcessSilenceSteps, stepCount)
}

func TestOlderReleaseCannotStartAnUpgradedMember(t *testing.T) {
	t.Parallel()
	member := startTestCluster(t, 1, protocol.SlotCount).members[0]
	waitUntil(t, "the failure of an older release's first step", func() bool {
		_, err := os.Stat(filepath.Join(member.options.Directory, "tls", "3", "ca.pem"))
		return err == nil
	})
	for _, releaseDirectory := range []string{"tls", "tls/3"} {
		_, err := controltest.Credentials.WriteTLSFiles(filepath.Join(member.options.Directory, releaseDirectory))
		require.Error(t, err)
	}
	member.stop()
	member.start(t)
}

func TestEmptyControlPlaneRefusesAnOlderRestore(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1, protocol.SlotCount)
	c.members[0].stop()
	c.members[0].options.Directory = t.TempDir()
	c.members[0].start(t)
	c.waitForQuorum()
	_, err := c.dialWithoutHeaders().Put(t.Context(), control.MapKey, "")
	require.ErrorContains(t, err, "install the current release")
}

// dialWithoutHeaders returns a client of version 1.
func (c *testCluster) dialWithoutHeaders() *clientv3.Client {
	client, err := clientv3.New(clientv3.Config{
		Endpoints: c.access.Endpoints, TLS: c.access.TLS, DialOptions: []grpc.DialOption{grpc.WithAuthority(c.access.TLS.ServerName)},
	})
	require.NoError(c.t, err)
	c.t.Cleanup(func() { client.Close() })
	return client
}

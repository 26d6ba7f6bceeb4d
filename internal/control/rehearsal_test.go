package control

import (
	"net"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ecstore/internal/control/catalog/mirror"
	"ecstore/internal/placement"
	"ecstore/internal/rpc"
	"ecstore/internal/testutil/knownissue"
)

// writeRehearsalBackup returns a backup with the effects of a forced resume without the servers, and of the removal of node 1.
func (c *testCluster) writeRehearsalBackup() string {
	path := c.takeBackup()
	s, err := readSnapshot(path)
	require.NoError(c.t, err)
	s.catalog.LogSequence = mirror.GetNextSeriesStart(s.catalog.LogSequence)
	s.clusterMap.Version += resumeVersionIncrement
	s.clusterMap.Nodes[0].State = placement.StateRemoved
	require.NoError(c.t, writeSnapshot(path, s))
	return path
}

func TestBackupOfARehearsalBeginsNoSeries(t *testing.T) {
	c, ctx := startLoggingCluster(t), t.Context()
	backup := c.writeRehearsalBackup()
	require.NoError(t, c.CreateAccessKey(ctx, c.log, GenerateAccessKey("newer")))
	expected := c.readContents()
	openLog := func(*placement.Map) *mirror.Log { return c.log }
	require.ErrorIs(t, CheckBackup(backup, openLog), mirror.ErrUnknownSeries)
	require.NoError(t, CheckBackup(c.takeBackup(), openLog))
	c.restoreBackup(backup)
	for _, force := range []bool{false, true} {
		require.ErrorIs(t, c.ReplayCatalogLog(ctx, c.log, force), mirror.ErrUnknownSeries)
	}

	// docs/operator/deployment.md describes this edit for an operator who has no other backup.
	edited, err := readSnapshot(backup)
	require.NoError(t, err)
	edited.catalog.LogSequence = 0
	require.NoError(t, writeSnapshot(backup, edited))
	c.restoreBackup(backup)
	require.NoError(t, c.ReplayCatalogLog(ctx, c.log, false))
	require.Equal(t, expected, c.readContents())
}

func TestBackupOfARehearsalAdoptsTheCheckpointWithItsSequence(t *testing.T) {
	c, ctx := startLoggingCluster(t), t.Context()
	backup := c.writeRehearsalBackup()
	require.NoError(t, c.CreateAccessKey(ctx, c.log, GenerateAccessKey("newer")))
	expected := c.readContents()
	expected.LogSequence = mirror.GetNextSeriesStart(expected.LogSequence)
	require.NoError(t, c.log.StoreChange(expected.LogSequence, expected.BuildCheckpoint()))
	c.restoreBackup(backup)
	require.NoError(t, c.ReplayCatalogLog(ctx, c.log, false))
	require.NoError(t, c.flushOutbox(ctx, c.log))
	require.Equal(t, expected, c.readContents())
}

func TestOnlyAHolderSupersedesAMember(t *testing.T) {
	c, ctx := startLoggingCluster(t), t.Context()
	pause, err := c.pauseMembership(ctx)
	require.NoError(t, err)
	m, err := c.updateMap(ctx, func(m *placement.Map) error {
		m.Nodes = append(m.Nodes, placement.Node{ID: 15, Name: "spare", Address: c.allocateAddress(), Weight: 1})
		return nil
	}, pause)
	require.NoError(t, err)
	fence, laterVersion := c.members[0].server.filter.fence, m.Version+resumeVersionIncrement

	cluster, err := c.queryCluster(ctx, testCredentials)
	require.NoError(t, err)
	cluster.Nodes[14].MapVersion = laterVersion
	leader := &controller{database: c.database, monitor: new(monitor), fence: fence}
	leader.monitor.latest.Store(&observation{cluster: cluster})
	_, err = leader.runStep(ctx)
	assert.ErrorContains(t, err, "spare")
	require.NoError(t, fence.superseded.Err(), "after a probe")

	for _, name := range []string{"unknown", "spare", "storage-1"} {
		server := &Client{options: ClientOptions{Access: c.access, Directory: t.TempDir(), Name: name}}
		cached := newState()
		cached.clusterMap = m.Clone()
		cached.clusterMap.Version = laterVersion
		require.NoError(t, writeSnapshot(server.getCachePath(), cached))
		require.NoError(t, fence.superseded.Err(), "before the request of %s", name)
		server, err = Connect(ctx, server.options)
		require.NoError(t, err)
		t.Cleanup(func() { server.Close() })
	}
	waitUntil(t, "the holder's request", func() bool { return fence.superseded.Err() != nil })
}

func TestKnownIssueForcedReplayWithoutTheLogAcceptsARehearsal(t *testing.T) {
	c, ctx, key := startLoggingCluster(t), t.Context(), GenerateAccessKey("newer")
	backup := c.writeRehearsalBackup()
	require.NoError(t, c.CreateAccessKey(ctx, c.log, key))
	replica := c.readContents()
	c.restoreBackup(backup)
	c.isUnavailable.Store(true)
	waitUntil(t, "the replay", func() bool { return c.replayCatalogLog(ctx, c.log, replica, true) == nil })
	keys := c.readContents().AccessKeys
	knownissue.ExpectFailure(t, func(t assert.TestingT) { assert.Contains(t, keys, key.ID) })
}

// The backup of a real forced resume has the same sequence as a rehearsal's, but is later than a copy of the previous series.
func TestForcedReplayIgnoresACopyFromBeforeARealForcedResume(t *testing.T) {
	c, ctx, key := startLoggingCluster(t), t.Context(), GenerateAccessKey("revoked")
	require.NoError(t, c.CreateAccessKey(ctx, c.log, key))
	replica := c.readContents()
	require.NoError(t, c.RevokeAccessKey(ctx, c.log, key.ID))
	c.isUnavailable.Store(true)
	for range 2 {
		c.restoreBackup(c.takeBackup())
		waitUntil(t, "the replay", func() bool { return c.replayCatalogLog(ctx, c.log, replica, true) == nil })
		require.NotContains(t, c.readContents().AccessKeys, key.ID)
	}
}

func TestKnownIssueRestoreAdoptsTheMapOfARehearsal(t *testing.T) {
	c := startLoggingCluster(t)
	server := &Client{database: c.database, lifetime: t.Context(), options: ClientOptions{Directory: t.TempDir()}}
	_, err := server.loadState()
	require.NoError(t, err)
	c.restoreBackup(c.writeRehearsalBackup())
	_, err = server.loadState()
	require.NoError(t, err)
	knownissue.ExpectFailure(t, func(t assert.TestingT) { assert.Equal(t, placement.StateActive, server.GetMap().Nodes[0].State) })
}

func TestKnownIssueRehearsalDirectoryOfAHolderSupersedesAMember(t *testing.T) {
	c := startLoggingCluster(t)
	m, err := c.readMap(t.Context())
	require.NoError(t, err)
	fence, err := openGenerationFence(t.TempDir())
	require.NoError(t, err)
	require.Error(t, fence.checkGeneration(t.Context(), c.database, m.ClusterID, "storage-1", m.Version+resumeVersionIncrement, false))
	knownissue.ExpectFailure(t, func(t assert.TestingT) { assert.NoError(t, fence.superseded.Err()) })
}

func TestProxyFetchesALaterGenerationOnlyFromAHolder(t *testing.T) {
	c := startLoggingCluster(t)
	rehearsed, err := readSnapshot(c.writeRehearsalBackup())
	require.NoError(t, err)
	spare, clusterID := new(Client), rehearsed.clusterMap.ClusterID
	spare.state.Store(rehearsed)
	listener, err := net.Listen("tcp", c.allocateAddress())
	require.NoError(t, err)
	transport := rpc.NewServer(rpc.ServerConfig{ClusterID: clusterID, NodeID: 1, Credentials: testCredentials}, rpc.HandlerFunc(spare.HandleMapRequest))
	go transport.Serve(listener)
	defer transport.Close()

	proxy := &Client{lifetime: t.Context(), servers: rpc.NewClient(rpc.ClientConfig{ClusterID: clusterID, Name: "proxy", Credentials: testCredentials})}
	defer proxy.servers.Close()
	proxy.state.Store(&state{clusterMap: &placement.Map{ClusterID: clusterID, Version: 1, Nodes: []placement.Node{{ID: 1, Name: "spare", Address: listener.Addr().String()}}}})
	// A fetch can exceed logPollInterval under load.
	for attempt := 0; attempt < 30 && proxy.GetMap().Version == 1; attempt++ {
		proxy.fetchNewerMap()
	}
	require.Zero(t, getGeneration(proxy.GetMap().Version))

	withHolder := proxy.GetMap().Clone()
	withHolder.Partitions = slices.Clone(rehearsed.clusterMap.Partitions[:1])
	for slot := range withHolder.Partitions[0].Nodes {
		withHolder.Partitions[0].Nodes[slot] = 1
	}
	proxy.state.Store(&state{clusterMap: withHolder})
	waitUntil(t, "the holder's map", func() bool {
		proxy.fetchNewerMap()
		return proxy.GetMap().Version == rehearsed.clusterMap.Version
	})
}

func TestProxyDoesNotServeAKeyThatARefusedBackupRevokes(t *testing.T) {
	c := startLoggingCluster(t)
	proxy := &Client{database: c.database, lifetime: t.Context(), options: ClientOptions{Directory: t.TempDir(), WithCatalog: true}}
	_, err := proxy.loadState()
	require.NoError(t, err)
	require.NoError(t, c.CreateAccessKey(t.Context(), c.log, GenerateAccessKey("remaining"))) // Restore refuses an empty catalog.
	require.NoError(t, c.commitRevocation(t.Context(), c.accessKey.ID))
	c.restoreBackup(c.writeRehearsalBackup())
	_, err = proxy.loadState()
	require.NoError(t, err)
	require.Error(t, proxy.checkKnownChanges())
}

func TestProxyDoesNotServeALaterKeyThatARefusedBackupRevokes(t *testing.T) {
	c := startLoggingCluster(t)
	proxy := &Client{database: c.database, lifetime: t.Context(), options: ClientOptions{Directory: t.TempDir(), WithCatalog: true}}
	_, err := proxy.loadState()
	require.NoError(t, err)
	laterKey := GenerateAccessKey("later")
	require.NoError(t, c.CreateAccessKey(t.Context(), c.log, laterKey))
	require.NoError(t, c.commitRevocation(t.Context(), laterKey.ID))
	c.restoreBackup(c.writeRehearsalBackup())
	_, err = proxy.loadState()
	require.NoError(t, err)
	require.Error(t, proxy.checkKnownChanges())
}

func TestKnownIssueSpareOfAnEarlierRehearsalRemovesAServer(t *testing.T) {
	c := startLoggingCluster(t)
	rehearsed, err := readSnapshot(c.writeRehearsalBackup())
	require.NoError(t, err)
	restored, err := c.readMap(t.Context())
	require.NoError(t, err)
	restored.Version += 2 * resumeVersionIncrement
	spare := &Client{options: ClientOptions{Name: "spare"}}
	merged := spare.mergeMaps(rehearsed.clusterMap, restored)
	knownissue.ExpectFailure(t, func(t assert.TestingT) { assert.Equal(t, placement.StateActive, merged.Nodes[0].State) })
}

func TestRefusedRehearsalBackupStopsNoProxy(t *testing.T) {
	c := startLoggingCluster(t)
	proxy := &Client{database: c.database, lifetime: t.Context(), options: ClientOptions{Directory: t.TempDir(), WithCatalog: true}}
	_, err := proxy.loadState()
	require.NoError(t, err)
	require.NoError(t, proxy.checkKnownChanges())
	c.restoreBackup(c.writeRehearsalBackup())
	_, err = proxy.loadState()
	require.NoError(t, err)
	require.NoError(t, proxy.checkKnownChanges())

	// After a real forced resume the log has the series, and the proxy must not confirm its earlier copy.
	resumed := c.readContents()
	delete(resumed.AccessKeys, c.accessKey.ID)
	require.NoError(t, c.log.StoreChange(resumed.LogSequence, resumed.BuildCheckpoint()))
	proxy.log, proxy.readClocks = c.log, readSystemClocks
	require.NoError(t, proxy.probeLog())
	require.NotContains(t, proxy.state.Load().catalog.AccessKeys, c.accessKey.ID)
}

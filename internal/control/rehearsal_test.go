package control

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ecstore/internal/control/catalog/mirror"
	"ecstore/internal/placement"
	"ecstore/internal/testutil/knownissue"
)

// writeRehearsalBackup returns a backup with the effects of a forced resume without the servers, and of the removal of node 1.
func (c *testCluster) writeRehearsalBackup() string {
	path := c.takeBackup()
	s, err := readSnapshot(path)
	require.NoError(c.t, err)
	s.catalog.LogSequence = mirror.GetNextSeriesStart(s.catalog.LogSequence)
	s.clusterMap.Version += placement.VersionsPerGeneration
	s.clusterMap.Nodes[0].State = placement.StateRemoved
	require.NoError(c.t, writeSnapshot(path, s))
	return path
}

func TestBackupOfARehearsalBeginsNoSeries(t *testing.T) {
	c, ctx := startLoggingCluster(t), t.Context()
	backup := c.writeRehearsalBackup()
	require.NoError(t, c.CreateAccessKey(ctx, c.log, GenerateAccessKey("newer")))
	expected := c.readContents()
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

package control

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ecstore/internal/control/catalog"
	"ecstore/internal/control/catalog/mirror"
	"ecstore/internal/testutil/knownissue"
)

// forceRestoreWithProxy restores backup without the log, after a proxy has uploaded a copy with uploadedSequence.
func (c *testCluster) forceRestoreWithProxy(backup string, uploadedSequence int64) {
	c.isUnavailable.Store(true)
	c.restoreBackup(backup)
	waitUntil(c.t, "the upload of the proxy's copy", func() bool { return c.readContents().LogSequence == uploadedSequence })
	require.NoError(c.t, c.ReplayCatalogLog(c.t.Context(), c.log, true))
}

func TestRepeatedForcedReplayKeepsTheCopyOfARunningProxy(t *testing.T) {
	c, ctx := startLoggingCluster(t), t.Context()
	backup := c.takeBackup()
	require.NoError(t, c.CreateAccessKey(ctx, c.log, GenerateAccessKey("newer")))
	require.NoError(t, c.RevokeAccessKey(ctx, c.log, c.accessKey.ID))
	proxy, sequence := c.connect(t.TempDir(), true), c.readContents().LogSequence
	c.forceRestoreWithProxy(backup, sequence)
	expected := c.readContents()
	waitUntil(t, "the proxy's load of the new series", func() bool { return proxy.state.Load().catalog.LogSequence == expected.LogSequence })
	c.forceRestoreWithProxy(backup, sequence)
	require.Equal(t, expected, c.readContents())
}

func TestKnownIssueRepeatedForcedReplayIgnoresARestartedProxy(t *testing.T) {
	c, ctx := startLoggingCluster(t), t.Context()
	backup := c.takeBackup()
	require.NoError(t, c.RevokeAccessKey(ctx, c.log, c.accessKey.ID))
	c.isUnavailable.Store(true)
	for range 2 {
		replica := c.readContents()
		require.NotContains(t, replica.AccessKeys, c.accessKey.ID)
		c.restoreBackup(backup)
		waitUntil(t, "the replay", func() bool { return c.replayCatalogLog(ctx, c.log, replica, true) == nil })
	}
	keys := c.readContents().AccessKeys
	knownissue.ExpectFailure(t, func(t assert.TestingT) { assert.NotContains(t, keys, c.accessKey.ID) })
}

func TestRevocationAfterSkippedSeriesReachesOlderCopies(t *testing.T) {
	c, ctx := startLoggingCluster(t), t.Context()
	backup := c.takeBackup()
	var proxies []*Client
	c.isUnavailable.Store(true)
	for range 3 {
		proxies = append(proxies, newDisconnectedClient(c.log, c.readContents()))
		c.restoreBackup(c.takeBackup())
		require.NoError(t, c.ReplayCatalogLog(ctx, c.log, true))
	}
	c.isUnavailable.Store(false)
	require.NoError(t, c.RevokeAccessKey(ctx, c.log, c.accessKey.ID))
	expected := c.readContents()
	for _, proxy := range proxies {
		require.NoError(t, proxy.probeLog())
		require.Equal(t, expected, proxy.state.Load().catalog)
	}
	c.restoreBackup(backup)
	require.NoError(t, c.ReplayCatalogLog(ctx, c.log, false))
	require.Equal(t, expected, c.readContents())
}

func TestProbeReplacesACachedSeriesStartByTheCheckpoint(t *testing.T) {
	for _, name := range []string{"checkpoint", "later entry", "snapshot"} {
		t.Run(name, func(t *testing.T) {
			l, start := newTestLog(), mirror.GetNextSeriesStart(1)
			client := newProbingClient(t, l)
			cached := client.state.Load()
			cached.catalog.LogSequence, cached.allowsLookahead = start, true
			cached.unloggedRevocations = map[string]*struct{}{"unlogged": {}}
			stored := cached.catalog.Clone()
			delete(stored.AccessKeys, "revoked")
			stored.AccessKeys["unlogged"] = &catalog.AccessKey{Secret: "secret"}
			if name == "snapshot" {
				require.NoError(t, l.log.FillGaps(t.Context(), stored))
			} else {
				require.NoError(t, l.log.StoreChange(start, stored.BuildCheckpoint()))
			}
			if name == "later entry" {
				require.NoError(t, l.log.StoreChange(start+1, catalog.Change{Contents: catalog.Contents{LogSequence: start + 1}}))
			}
			client.lookAhead()
			assert.Nil(t, client.lookaheadEnd.Load())
			require.NoError(t, client.probeLog())
			require.Equal(t, map[string]*catalog.AccessKey{"valid": {}}, client.state.Load().catalog.AccessKeys)
		})
	}
}

func TestUnreadablePreviousSeriesDoesNotFailAFlush(t *testing.T) {
	l := newTestLog()
	l.isUnavailable.Store(true)
	require.NoError(t, l.log.FillSkippedSeries(mirror.GetNextSeriesStart(mirror.GetNextSeriesStart(1)), catalog.Contents{}))
}

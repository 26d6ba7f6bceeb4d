package control

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"ecstore/internal/base/format"
	"ecstore/internal/control/catalog"
	"ecstore/internal/placement"
)

// startLeasedClient returns a proxy whose control plane renews its lease and delivers no change. It requires a synctest bubble.
func startLeasedClient(t *testing.T, l *testLog) *Client {
	client := newProbingClient(t, l)
	client.subscribers = map[chan struct{}]struct{}{}
	client.state.Load().catalogRevision = 1
	client.leaseEnd.Store(client.readClocks().addDuration(time.Hour))
	go client.runLeaseChecks()
	return client
}

func TestLeaseDoesNotOutlastARevocationThroughAnotherControlPlane(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newTestLog()
		client := startLeasedClient(t, l)
		time.Sleep(logPollInterval + time.Millisecond) // The revocation has just missed a check.
		l.storeRevocation(t, 2)
		l.storeRevocation(t, 3)
		time.Sleep(maxCatalogAge)
		_, err := client.GetAccessKey(t.Context(), "revoked")
		require.Error(t, err)
		_, err = client.GetAccessKey(t.Context(), "valid")
		require.NoError(t, err)
	})
}

func TestLeaseOutlastsFailedChecksAndAChangeInProgress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newTestLog()
		client := startLeasedClient(t, l)
		l.isUnavailable.Store(true)
		time.Sleep(10 * logPollInterval)
		require.True(t, client.HasLease())
		l.isUnavailable.Store(false)
		require.NoError(t, l.log.StoreChange(2, catalog.Change{Contents: catalog.Contents{LogSequence: 2}}))
		time.Sleep(10 * logPollInterval)
		require.True(t, client.HasLease())
	})
}

func TestLeaseCheckCostsTwoReads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newTestLog()
		startLeasedClient(t, l)
		time.Sleep(logPollInterval + time.Millisecond) // The first check also searches for a gap.
		l.callCount.Store(0)
		time.Sleep(10 * logPollInterval)
		require.EqualValues(t, 2*10, l.callCount.Load())
	})
}

func TestProxyFindsAChangeOfAnotherControlPlane(t *testing.T) {
	c := startLoggingCluster(t)
	proxy, expected := c.connect(t.TempDir(), true), c.readContents()
	change := catalog.Change{Contents: catalog.Contents{Buckets: map[string]*catalog.Bucket{"other": {Name: "other"}}, LogSequence: expected.LogSequence + 1}}
	require.NoError(t, c.log.StoreChange(change.LogSequence, change))
	expected.ApplyChange(&change)
	waitUntil(t, "the replay", func() bool { return c.readContents().LogSequence == expected.LogSequence })
	c.waitForContents(proxy, expected)
}

// startConfirmedCluster returns a cluster without proxies, whose member has compared the catalog with the log.
func startConfirmedCluster(t *testing.T) *testCluster {
	c := startLoggingCluster(t)
	member := c.members[0]
	member.stop()
	member.options.skipsLogComparisons = false
	member.start(t)
	waitUntil(t, "the member's confirmation", member.server.confirmation.Load)
	waitUntil(t, "the reconnection", func() bool { _, err := c.ReadMap(t.Context()); return err == nil })
	return c
}

func TestProxyStartsWhileTheLogIsUnavailable(t *testing.T) {
	c := startConfirmedCluster(t)
	c.isUnavailable.Store(true)
	proxy := c.connect(t.TempDir(), true)
	waitUntil(t, "the lease", proxy.HasLease)
	_, err := proxy.GetAccessKey(t.Context(), c.accessKey.ID)
	require.NoError(t, err)
}

func TestMemberFindsAChangeOfAnotherControlPlaneWithoutAProxy(t *testing.T) {
	c := startConfirmedCluster(t)
	sequence := c.readContents().LogSequence + 1
	revocation := catalog.Contents{AccessKeys: map[string]*catalog.AccessKey{c.accessKey.ID: nil}, LogSequence: sequence}
	require.NoError(t, c.log.StoreChange(sequence, catalog.Change{Contents: revocation}))
	waitUntil(t, "the start of the replay", func() bool { _, err := c.readLogPosition(t.Context()); return err == errReplayPending })
	c.isUnavailable.Store(true)
	_, err := c.connect(t.TempDir(), true).GetAccessKey(t.Context(), c.accessKey.ID)
	require.ErrorIs(t, err, errCatalogBehind)
}

func TestRolledBackControlPlaneGrantsNoLeaseWhileTheLogIsUnavailable(t *testing.T) {
	c, ctx := startConfirmedCluster(t), t.Context()
	rollBack := c.copyMemberDirectory()
	require.NoError(t, c.RevokeAccessKey(ctx, c.log, c.accessKey.ID))
	expected := c.readContents()
	c.isUnavailable.Store(true)
	rollBack()
	proxy := c.connect(t.TempDir(), true)
	revision := proxy.state.Load().catalogRevision
	reported, err := proxy.renewLease(replicaPrefix+proxy.instanceID, revision, true)
	require.NoError(t, err)
	require.Equal(t, revision, reported)
	require.False(t, proxy.HasLease())

	c.isUnavailable.Store(false)
	waitUntil(t, "the replay", func() bool { return c.readContents().LogSequence == expected.LogSequence })
	c.waitForContents(proxy, expected)
}

func TestChangeOfTheMapCancelsNoReloadOfTheCatalog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		proxy := newDisconnectedClient(nil, catalog.NewContents())
		proxy.options.WithCatalog, proxy.refreshRequests = true, make(chan struct{}, 1)
		watchCtx, restartWatch := context.WithCancel(t.Context())
		go proxy.serveRefreshRequests(watchCtx, restartWatch)
		proxy.RequestRefresh()
		synctest.Wait()
		proxy.adoptLaterMap(&placement.Map{Version: 2, ClusterVersion: format.Latest})
		time.Sleep(2 * refreshDelay)
		require.Error(t, watchCtx.Err())
	})
}

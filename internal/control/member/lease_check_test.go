package member

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ecstore/internal/control"
	"ecstore/internal/control/catalog"
	"ecstore/internal/control/catalogdb"
	"ecstore/internal/control/client"
	"ecstore/internal/testutil/knownissue"
)

func TestProxyFindsAChangeOfAnotherControlPlane(t *testing.T) {
	c := startLoggingCluster(t)
	proxy, expected := c.connect(t.TempDir(), true), c.readContents()
	change := catalog.Change{Contents: catalog.Contents{Buckets: map[string]*catalog.Bucket{"other": {Name: "other"}}, LogSequence: expected.LogSequence + 1}}
	require.NoError(t, c.Log.StoreChange(change.LogSequence, change))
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
	c.IsUnavailable.Store(true)
	proxy := c.connect(t.TempDir(), true)
	waitUntil(t, "the lease", proxy.HasLease)
	_, err := proxy.GetAccessKey(t.Context(), c.accessKey.ID)
	require.NoError(t, err)
}

func TestMemberFindsAChangeOfAnotherControlPlaneWithoutAProxy(t *testing.T) {
	c := startConfirmedCluster(t)
	sequence := c.readContents().LogSequence + 1
	revocation := catalog.Contents{AccessKeys: map[string]*catalog.AccessKey{c.accessKey.ID: nil}, LogSequence: sequence}
	require.NoError(t, c.Log.StoreChange(sequence, catalog.Change{Contents: revocation}))
	waitUntil(t, "the start of the replay", func() bool { _, err := c.ReadLogPosition(t.Context()); return err == catalogdb.ErrReplayPending })
	c.IsUnavailable.Store(true)
	_, err := c.connect(t.TempDir(), true).GetAccessKey(t.Context(), c.accessKey.ID)
	require.ErrorIs(t, err, client.ErrCatalogBehind)
}

func TestRolledBackControlPlaneGrantsNoLeaseWhileTheLogIsUnavailable(t *testing.T) {
	c, ctx := startConfirmedCluster(t), t.Context()
	rollBack := c.copyMemberDirectory()
	require.NoError(t, c.RevokeAccessKey(ctx, c.Log, c.accessKey.ID))
	expected := c.readContents()
	c.IsUnavailable.Store(true)
	rollBack()
	proxy := c.connect(t.TempDir(), true)
	revision := proxy.State.Load().CatalogRevision
	reported, err := proxy.RenewLease(control.ReplicaPrefix+proxy.InstanceID, revision, true)
	require.NoError(t, err)
	require.Equal(t, revision, reported)
	require.False(t, proxy.HasLease())

	c.IsUnavailable.Store(false)
	waitUntil(t, "the replay", func() bool { return c.readContents().LogSequence == expected.LogSequence })
	c.waitForContents(proxy, expected)
}

func TestKnownIssueRestartedMemberGrantsNoLeaseWhileTheLogIsUnavailable(t *testing.T) {
	c := startConfirmedCluster(t)
	c.IsUnavailable.Store(true)
	c.members[0].stop()
	c.members[0].start(t)
	waitUntil(t, "the reconnection", func() bool { _, err := c.ReadMap(t.Context()); return err == nil })
	proxy := c.connect(t.TempDir(), true)
	_, err := proxy.RenewLease(control.ReplicaPrefix+proxy.InstanceID, proxy.State.Load().CatalogRevision, true)
	require.NoError(t, err)
	knownissue.ExpectFailure(t, func(t assert.TestingT) { assert.True(t, proxy.HasLease()) })

	c.IsUnavailable.Store(false)
	waitUntil(t, "the lease", proxy.HasLease)
}

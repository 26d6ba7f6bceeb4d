package control

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ecstore/internal/control/catalog"
	"ecstore/internal/control/catalog/mirror"
	"ecstore/internal/object"
	"ecstore/internal/protocol"
)

// newProbingClient returns a proxy without a lease, whose copy has log_sequence=1 and the access keys "revoked" and "valid".
func newProbingClient(t *testing.T, l *testLog) *Client {
	contents := catalog.NewContents()
	contents.LogSequence, contents.AccessKeys["revoked"], contents.AccessKeys["valid"] = 1, new(catalog.AccessKey), new(catalog.AccessKey)
	return newLogFollower(t.Context(), l.log, contents)
}

func (l *testLog) storeRevocation(t *testing.T, sequence int64) {
	revocation := catalog.Contents{AccessKeys: map[string]*catalog.AccessKey{"revoked": nil}, LogSequence: sequence}
	require.NoError(t, l.log.StoreChange(sequence, catalog.Change{Contents: revocation}))
}

func requireRevocation(t *testing.T, client *Client) {
	_, err := client.GetAccessKey(t.Context(), "valid")
	require.NoError(t, err)
	_, err = client.GetAccessKey(t.Context(), "revoked")
	require.ErrorIs(t, err, errNoLease)
	require.NoError(t, client.CheckCatalog())
}

func TestFailedProbeConfirmsNoCatalog(t *testing.T) {
	t.Parallel()
	l := newTestLog()
	client := newProbingClient(t, l)
	l.storeRevocation(t, 2)
	l.lostKey.Store(object.FormatLogKey(2))
	_, err := client.GetAccessKey(t.Context(), "revoked")
	require.ErrorIs(t, err, errCatalogUnconfirmed)
	require.ErrorIs(t, client.CheckCatalog(), errCatalogUnconfirmed)
	l.lostKey.Store("")
	requireRevocation(t, client)
}

func TestProbeDoesNotEndAtALostEntry(t *testing.T) {
	t.Parallel()
	l := newTestLog()
	client := newProbingClient(t, l)
	l.storeRevocation(t, 3)
	_, err := client.GetAccessKey(t.Context(), "revoked")
	require.ErrorIs(t, err, errCatalogUnconfirmed)

	current := catalog.Contents{AccessKeys: map[string]*catalog.AccessKey{"valid": {Secret: "secret"}}, LogSequence: 3}
	require.NoError(t, l.log.FillGaps(t.Context(), current))
	requireRevocation(t, client)
}

func TestRolledBackControlPlaneIsDetectedAfterALostEntry(t *testing.T) {
	c, ctx := startLoggingCluster(t), t.Context()
	rollBack, lostSequence := c.copyMemberDirectory(), c.readContents().LogSequence+1
	for range 2 {
		require.NoError(t, c.CreateAccessKey(ctx, c.log, GenerateAccessKey("newer")))
	}
	require.NoError(t, c.store.Delete(object.FormatLogKey(lostSequence), nil))
	rollBack()
	for _, log := range []*mirror.Log{c.log, mirror.NewLog(c.store, testCredentials)} {
		laterSequence, err := log.FindLaterSequence(lostSequence - 1)
		require.NoError(t, err)
		require.Equal(t, lostSequence+1, laterSequence)
	}
	_, err := c.checkLogEnd(ctx, c.log)
	require.ErrorIs(t, err, errReplayPending)
}

// measureProbe returns the number of sequential reads in one probe. It requires a synctest bubble.
func (l *testLog) measureProbe(t *testing.T, client *Client) (roundCount int) {
	const latency = 100 * time.Millisecond
	l.store.InjectError = func(method, _ string) error {
		if method == "Get" {
			time.Sleep(latency)
		}
		return nil
	}
	start := time.Now()
	require.NoError(t, client.probeLog())
	return int(time.Since(start) / latency)
}

func TestProbeAppliesAChangeInTwoRoundTrips(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newTestLog()
		client := newProbingClient(t, l)
		l.storeRevocation(t, 2)
		require.Equal(t, 2, l.measureProbe(t, client))
		require.NotContains(t, client.state.Load().catalog.AccessKeys, "revoked")
	})
}

func TestProbeAppliesVersion1RevocationsInOneRoundTrip(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newTestLog()
		client := newProbingClient(t, l)
		contents := &client.state.Load().catalog
		contents.LogSequence, contents.Buckets["tiles"] = 0, &catalog.Bucket{Name: "tiles"}
		l.storeVersion1Record(t, object.FormatRevocationKey("revoked"), "")
		l.lostKey.Store(object.FormatRevocationKey("revoked"))
		require.ErrorIs(t, client.probeLog(), object.ErrUnavailable)
		require.Equal(t, 1, l.measureProbe(t, client))
		require.NotContains(t, client.state.Load().catalog.AccessKeys, "revoked")
	})
}

func TestVersion1ProbesDoNotOverlap(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newTestLog()
		client := newProbingClient(t, l)
		client.state.Load().catalog.LogSequence = 0
		l.lostKey.Store(object.FormatRevocationKey("revoked")) // A failing probe runs for probeInterval.
		var elapsed atomic.Int64
		client.readClocks = func() clockPair { return clockPair{monotonic: time.Duration(elapsed.Load())} }
		first := client.startProbe()
		elapsed.Store(int64(probeInterval))
		assert.True(t, (<-client.startProbe()).Shared)
		<-first
	})
}

func TestListBucketsWithoutALeaseHasANewBucket(t *testing.T) {
	t.Parallel()
	l := newTestLog()
	client := newProbingClient(t, l)
	require.NoError(t, client.probeLog())
	creation := catalog.Contents{Buckets: map[string]*catalog.Bucket{"new": {Name: "new"}}, LogSequence: 2}
	require.NoError(t, l.log.StoreChange(2, catalog.Change{Contents: creation}))
	buckets, err := client.ListBuckets(t.Context())
	require.NoError(t, err)
	require.Len(t, buckets, 1)
}

func TestListBucketsWithoutALogOmitsNoNewBucket(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1, protocol.SlotCount)
	replica := newLogFollower(t.Context(), c.log, catalog.NewContents())
	require.NoError(t, c.InsertBucket(t.Context(), catalog.Bucket{Name: "new"}))
	_, err := replica.ListBuckets(t.Context())
	require.ErrorIs(t, err, errNoLease)

	require.NoError(t, c.flushChanges(t.Context(), c.log))
	buckets, err := replica.ListBuckets(t.Context())
	require.NoError(t, err)
	require.Len(t, buckets, 1)
}

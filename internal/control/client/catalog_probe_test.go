package client

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ecstore/internal/control/catalog"
	"ecstore/internal/control/controltest"
	"ecstore/internal/object"
)

func TestSlowReadOfAnEntryPostponesNoChange(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const latency = 900 * time.Millisecond
		l := controltest.NewMemoryLog()
		client := newProbingClient(t, l)
		client.State.Load().AllowsLookahead = true
		l.StoreRevocation(t, 2)
		l.Store.InjectError = func(string, string) error { time.Sleep(latency); return nil }
		probe := client.startProbe()
		time.Sleep(latency + time.Millisecond)
		isPending := client.IsConfirmationPending()
		require.NoError(t, (<-probe).Err)
		require.False(t, isPending)
	})
}

// newProbingClient returns a proxy without a lease, whose copy has log_sequence=1 and the access keys "revoked" and "valid".
func newProbingClient(t *testing.T, l *controltest.MemoryLog) *Client {
	contents := catalog.NewContents()
	contents.LogSequence, contents.AccessKeys["revoked"], contents.AccessKeys["valid"] = 1, new(catalog.AccessKey), new(catalog.AccessKey)
	return NewLogFollower(t.Context(), l.Log, contents)
}

func requireRevocation(t *testing.T, client *Client) {
	_, err := client.GetAccessKey(t.Context(), "valid")
	require.NoError(t, err)
	_, err = client.GetAccessKey(t.Context(), "revoked")
	require.ErrorIs(t, err, ErrNoLease)
	require.NoError(t, client.CheckCatalog())
}

func TestFailedProbeConfirmsNoCatalog(t *testing.T) {
	t.Parallel()
	l := controltest.NewMemoryLog()
	client := newProbingClient(t, l)
	l.StoreRevocation(t, 2)
	l.LostKey.Store(object.FormatLogKey(2))
	_, err := client.GetAccessKey(t.Context(), "revoked")
	require.ErrorIs(t, err, ErrCatalogUnconfirmed)
	require.ErrorIs(t, client.CheckCatalog(), ErrCatalogUnconfirmed)
	l.LostKey.Store("")
	requireRevocation(t, client)
}

func TestProbeDoesNotEndAtALostEntry(t *testing.T) {
	t.Parallel()
	l := controltest.NewMemoryLog()
	client := newProbingClient(t, l)
	l.StoreRevocation(t, 3)
	_, err := client.GetAccessKey(t.Context(), "revoked")
	require.ErrorIs(t, err, ErrCatalogUnconfirmed)

	current := catalog.Contents{AccessKeys: map[string]*catalog.AccessKey{"valid": {Secret: "secret"}}, LogSequence: 3}
	require.NoError(t, l.Log.FillGaps(t.Context(), current))
	requireRevocation(t, client)
}

func TestProbeAppliesAChangeInTwoRoundTrips(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := controltest.NewMemoryLog()
		client := newProbingClient(t, l)
		l.StoreRevocation(t, 2)
		require.Equal(t, 2, measureProbe(t, l, client))
		require.NotContains(t, client.State.Load().Catalog.AccessKeys, "revoked")
	})
}

func TestProbeAppliesVersion1RevocationsInOneRoundTrip(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := controltest.NewMemoryLog()
		client := newProbingClient(t, l)
		contents := &client.State.Load().Catalog
		contents.LogSequence, contents.Buckets["tiles"] = 0, &catalog.Bucket{Name: "tiles"}
		l.StoreVersion1Record(t, object.FormatRevocationKey("revoked"), "")
		l.LostKey.Store(object.FormatRevocationKey("revoked"))
		require.ErrorIs(t, client.ProbeLog(), object.ErrUnavailable)
		require.Equal(t, 1, measureProbe(t, l, client))
		require.NotContains(t, client.State.Load().Catalog.AccessKeys, "revoked")
	})
}

func TestVersion1ProbesDoNotOverlap(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := controltest.NewMemoryLog()
		client := newProbingClient(t, l)
		client.State.Load().Catalog.LogSequence = 0
		l.LostKey.Store(object.FormatRevocationKey("revoked")) // A failing probe runs for probeInterval.
		var elapsed atomic.Int64
		client.ReadClocks = func() ClockPair { return ClockPair{Monotonic: time.Duration(elapsed.Load())} }
		first := client.startProbe()
		elapsed.Store(int64(probeInterval))
		assert.True(t, (<-client.startProbe()).Shared)
		<-first
	})
}

func TestListBucketsWithoutALeaseHasANewBucket(t *testing.T) {
	t.Parallel()
	l := controltest.NewMemoryLog()
	client := newProbingClient(t, l)
	require.NoError(t, client.ProbeLog())
	creation := catalog.Contents{Buckets: map[string]*catalog.Bucket{"new": {Name: "new"}}, LogSequence: 2}
	require.NoError(t, l.Log.StoreChange(2, catalog.Change{Contents: creation}))
	buckets, err := client.ListBuckets(t.Context())
	require.NoError(t, err)
	require.Len(t, buckets, 1)
}

// measureProbe returns the number of sequential reads in one probe. It requires a synctest bubble.
func measureProbe(t *testing.T, l *controltest.MemoryLog, client *Client) (roundCount int) {
	const latency = 100 * time.Millisecond
	l.Store.InjectError = func(method, _ string) error {
		if method == "Get" {
			time.Sleep(latency)
		}
		return nil
	}
	start := time.Now()
	require.NoError(t, client.ProbeLog())
	return int(time.Since(start) / latency)
}

package client

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ecstore/internal/base/format"
	"ecstore/internal/control/catalog"
	"ecstore/internal/control/catalog/mirror"
	"ecstore/internal/control/controltest"
	"ecstore/internal/placement"
)

// A rehearsal with storage servers of its own could fork the log at any number.
func TestVersion4DiscardsAnOlderCopyWithAnyNumber(t *testing.T) {
	forked := catalog.Contents{Buckets: map[string]*catalog.Bucket{"forked": {}}, LogSequence: 7}
	proxy := NewDisconnected(nil, forked)
	proxy.GetMap().ClusterVersion = format.Version3
	proxy.LeaseEnd.Store(proxy.ReadClocks().AddDuration(LeaseDuration))
	proxy.AdoptLaterMap(&placement.Map{ClusterVersion: format.Version4})
	_, err := proxy.GetBucket(t.Context(), "forked")
	require.ErrorIs(t, err, ErrCatalogBehind)
}

func TestCatalogOfARehearsalIsNotConfirmedAtVersion3(t *testing.T) {
	t.Parallel()
	l, termStart := controltest.NewMemoryLog(), mirror.GetNextTermStart(1)
	l.Log = l.OpenAtVersion(format.Version3)
	client := newProbingClient(t, l)
	l.StoreRevocation(t, 2)
	client.State.Load().Catalog.LogSequence = termStart
	_, err := client.GetAccessKey(t.Context(), "revoked")
	require.ErrorIs(t, err, ErrCatalogUnconfirmed)

	require.NoError(t, l.Log.StoreChange(termStart, client.State.Load().Catalog.BuildCheckpoint()))
	_, err = client.GetAccessKey(t.Context(), "valid")
	require.NoError(t, err)
}

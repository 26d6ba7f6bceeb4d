package client

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"ecstore/internal/base/format"
	"ecstore/internal/control/catalog"
	"ecstore/internal/control/catalogdb"
	"ecstore/internal/control/controltest"
)

func TestPollCostFollowsTheChanges(t *testing.T) {
	l, contents := controltest.NewMemoryLog(), catalog.NewContents()
	contents.LogSequence = 7
	for index := range 5000 {
		contents.Buckets[fmt.Sprint(index)], contents.AccessKeys[fmt.Sprint(index/2)] = &catalog.Bucket{}, &catalog.AccessKey{}
	}
	client := NewDisconnected(l.Log, contents)
	require.NoError(t, client.ApplyLog())
	require.EqualValues(t, 2, l.CallCount.Load())

	require.NoError(t, l.Log.StoreChange(8, catalog.Change{Contents: catalog.Contents{AccessKeys: map[string]*catalog.AccessKey{"3": nil}, LogSequence: 8}}))
	l.CallCount.Store(0)
	require.NoError(t, client.ApplyLog())
	require.EqualValues(t, 3, l.CallCount.Load())
	_, err := client.GetAccessKey(t.Context(), "3")
	require.ErrorIs(t, err, ErrNoLease)
}

func TestUnknownNamesAreAnsweredFromTheCopy(t *testing.T) {
	client := NewDisconnected(nil, catalog.NewContents())
	_, err := client.GetBucket(t.Context(), "favicon.ico")
	require.ErrorIs(t, err, ErrNoLease)
	client.LeaseEnd.Store(&ClockPair{time.Second, time.Second})
	_, err = client.GetBucket(t.Context(), "favicon.ico")
	require.ErrorIs(t, err, catalog.ErrNoSuchBucket)
	_, err = client.GetAccessKey(t.Context(), "unknown")
	require.ErrorIs(t, err, catalog.ErrNoSuchAccessKey)
}

func TestFlushWaitsForAsLongAsEntriesAreStored(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var storedCount atomic.Int64
		ctx, cancel := context.WithCancel(t.Context())
		go cancelWithoutProgress(ctx, cancel, catalogdb.LogTimeout, storedCount.Load)
		for range 10 {
			time.Sleep(catalogdb.LogTimeout / 2)
			storedCount.Add(1)
		}
		require.NoError(t, ctx.Err())
		time.Sleep(2 * catalogdb.LogTimeout)
		require.Error(t, ctx.Err())
	})
}

func TestProxyRefusesLookupsBelowVersion3(t *testing.T) {
	proxy := NewDisconnected(nil, catalog.Contents{Buckets: map[string]*catalog.Bucket{"tiles": {}}, LogSequence: 1})
	proxy.GetMap().ClusterVersion = format.Version2
	_, err := proxy.GetBucket(t.Context(), "tiles")
	require.ErrorIs(t, err, format.ErrUpgradePending)
}

package client

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"ecstore/internal/base/format"
	"ecstore/internal/control/catalog"
	"ecstore/internal/control/catalogdb"
	"ecstore/internal/control/controltest"
	"ecstore/internal/placement"
)

// startLeasedClient returns a proxy whose control plane renews its lease and delivers no change. It requires a synctest bubble.
func startLeasedClient(t *testing.T, l *controltest.MemoryLog) *Client {
	client := newProbingClient(t, l)
	client.subscribers = map[chan struct{}]struct{}{}
	client.State.Load().CatalogRevision = 1
	client.LeaseEnd.Store(client.ReadClocks().AddDuration(time.Hour))
	go client.runLeaseChecks()
	return client
}

func TestLeaseDoesNotOutlastARevocationThroughAnotherControlPlane(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := controltest.NewMemoryLog()
		client := startLeasedClient(t, l)
		time.Sleep(catalogdb.LogPollInterval + time.Millisecond) // The revocation has just missed a check.
		l.StoreRevocation(t, 2)
		l.StoreRevocation(t, 3)
		time.Sleep(catalogdb.MaxCatalogAge)
		_, err := client.GetAccessKey(t.Context(), "revoked")
		require.Error(t, err)
		_, err = client.GetAccessKey(t.Context(), "valid")
		require.NoError(t, err)
	})
}

func TestLeaseOutlastsFailedChecksAndAChangeInProgress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := controltest.NewMemoryLog()
		client := startLeasedClient(t, l)
		l.IsUnavailable.Store(true)
		time.Sleep(10 * catalogdb.LogPollInterval)
		require.True(t, client.HasLease())
		l.IsUnavailable.Store(false)
		require.NoError(t, l.Log.StoreChange(2, catalog.Change{Contents: catalog.Contents{LogSequence: 2}}))
		time.Sleep(10 * catalogdb.LogPollInterval)
		require.True(t, client.HasLease())
	})
}

func TestLeaseCheckCostsTwoReads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := controltest.NewMemoryLog()
		startLeasedClient(t, l)
		time.Sleep(catalogdb.LogPollInterval + time.Millisecond) // The first check also searches for a gap.
		l.CallCount.Store(0)
		time.Sleep(10 * catalogdb.LogPollInterval)
		require.EqualValues(t, 2*10, l.CallCount.Load())
	})
}

func TestChangeOfTheMapCancelsNoReloadOfTheCatalog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		proxy := NewDisconnected(nil, catalog.NewContents())
		proxy.Options.WithCatalog, proxy.refreshRequests = true, make(chan struct{}, 1)
		watchCtx, restartWatch := context.WithCancel(t.Context())
		go proxy.serveRefreshRequests(watchCtx, restartWatch)
		proxy.RequestRefresh()
		synctest.Wait()
		proxy.AdoptLaterMap(&placement.Map{Version: 2, ClusterVersion: format.Latest})
		time.Sleep(2 * refreshDelay)
		require.Error(t, watchCtx.Err())
	})
}

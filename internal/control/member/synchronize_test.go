package member

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ecstore/internal/control"
	"ecstore/internal/control/client"
)

// A load consists of several reads, of which the later ones can wait for a connection to a restored control plane.
func TestWatchEndsIfTheControlPlaneWasReplacedAfterTheLoad(t *testing.T) {
	c := startLoggingCluster(t)
	for range 20 {
		_, err := c.Commit(t.Context(), nil, control.TouchCatalog())
		require.NoError(t, err)
	}
	server := &client.Client{DB: c.DB, Lifetime: t.Context(), Options: client.Options{Directory: t.TempDir()}}
	revision, err := server.LoadState()
	require.NoError(t, err)
	c.restoreBackup(c.takeBackup())
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	require.ErrorContains(t, server.WatchPrefix(ctx, control.ClusterPrefix, revision, server.ApplyEvents), "the watch has reached a member at revision")
}

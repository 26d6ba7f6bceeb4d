package control

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// A load consists of several reads, of which the later ones can wait for a connection to a restored control plane.
func TestWatchEndsIfTheControlPlaneWasReplacedAfterTheLoad(t *testing.T) {
	c := startLoggingCluster(t)
	for range 20 {
		_, err := c.commit(t.Context(), nil, touchCatalog())
		require.NoError(t, err)
	}
	server := &Client{catalogDatabase: c.catalogDatabase, lifetime: t.Context(), options: ClientOptions{Directory: t.TempDir()}}
	revision, err := server.loadState()
	require.NoError(t, err)
	c.restoreBackup(c.takeBackup())
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	require.ErrorContains(t, server.watchPrefix(ctx, clusterPrefix, revision, server.applyEvents), "the watch has reached a member at revision")
}

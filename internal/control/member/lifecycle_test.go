package member

import (
	"context"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"ecstore/internal/control/catalog"
	"ecstore/internal/control/catalogdb"
)

func TestRestoreRevivesNoLifecycleRule(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1, 14)
	ctx, cancel := context.WithCancel(t.Context())
	var watcher sync.WaitGroup
	defer watcher.Wait()
	defer cancel()
	removed, kept := catalog.Bucket{Name: "removed", Lifecycle: "old rules"}, catalog.Bucket{Name: "kept"}
	require.NoError(t, c.InsertBucket(ctx, removed))
	require.NoError(t, c.InsertBucket(ctx, kept))
	var announced sync.Map
	requireAnnouncement := func(name string) {
		waitUntil(t, "the announcement of "+name, func() bool { return announced.CompareAndDelete(name, true) })
	}
	server := c.connect(t.TempDir(), false)
	watcher.Go(func() { server.WatchLifecycles(ctx, func(name string) { announced.Store(name, true) }) })
	requireAnnouncement("removed")
	require.False(t, announced.CompareAndDelete("kept", true))

	proxy, backup := c.connect(t.TempDir(), true), c.takeBackup()
	require.NoError(t, proxy.UpdateBucket(ctx, &removed, func(bucket *catalog.Bucket) { bucket.Lifecycle = "" }))
	require.NoError(t, proxy.UpdateBucket(ctx, &kept, func(bucket *catalog.Bucket) { bucket.Lifecycle = "new rules" }))
	requireAnnouncement("kept")
	require.NoError(t, proxy.Close())
	requireRules := func(name, expected string) {
		bucket, err := c.ReadCurrentBucket(ctx, name)
		require.NoError(t, err)
		require.Equal(t, expected, bucket.Lifecycle)
	}

	c.restoreBackup(backup)
	_, err := c.ReadCurrentBucket(ctx, "removed")
	require.ErrorIs(t, err, catalogdb.ErrReplayPending)
	require.NoError(t, c.ReplayCatalogLog(ctx, c.Log, false))
	requireRules("removed", "")
	requireRules("kept", "new rules")
	requireAnnouncement("kept")
}

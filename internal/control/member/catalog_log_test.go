package member

import (
	"fmt"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"ecstore/internal/base/format"
	"ecstore/internal/control"
	"ecstore/internal/control/catalog"
	"ecstore/internal/control/catalog/mirror"
	"ecstore/internal/control/catalogdb"
	"ecstore/internal/control/client"
	"ecstore/internal/control/operator"
	"ecstore/internal/object"
)

func (c *testCluster) takeBackup() string {
	path := filepath.Join(c.t.TempDir(), "backup.json")
	require.NoError(c.t, c.Backup(c.t.Context(), path))
	return path
}

func (c *testCluster) restoreBackup(path string) {
	c.followControlPlane()
	for _, member := range c.members {
		member.stop()
		member.options.Directory = c.t.TempDir()
	}
	c.startMembers()
	waitUntil(c.t, "restore", func() bool { return c.Restore(c.t.Context(), path) == nil })
}

func (c *testCluster) readContents() catalog.Contents {
	s, err := c.ReadCatalog(c.t.Context())
	require.NoError(c.t, err)
	return s.Catalog
}

// insertBucket is CreateBucket without a proxy.
func (c *testCluster) insertBucket(bucket catalog.Bucket) {
	_, err := c.ChangeCatalog(c.t.Context(), c.Log, client.NewInsertion(bucket))
	require.NoError(c.t, err)
}

// putInOutbox commits a change of buckets as cluster version 2 did, which leaves its entry in the outbox.
func (c *testCluster) putInOutbox(buckets ...catalog.Bucket) error {
	change := catalog.Change{Contents: catalog.NewContents()}
	for _, bucket := range buckets {
		change.Buckets[bucket.Name] = &bucket
	}
	_, err := c.Commit(c.t.Context(), nil, append(catalogdb.PutEntries(change.Contents, format.Version2), catalogdb.IncrementLogSequence(), catalogdb.PutOutboxEntry(change), control.TouchCatalog())...)
	return err
}

func TestRestoreKeepsTheChangesSinceTheBackup(t *testing.T) {
	t.Parallel()
	c, ctx := startTestCluster(t, 1, 14), t.Context()
	public, recreated := catalog.Bucket{Name: "public", Policy: "open"}, catalog.Bucket{Name: "recreated", ID: "OLD"}
	require.NoError(t, c.InsertBucket(ctx, public))
	backupWithoutLog := c.takeBackup()
	proxy := c.connect(t.TempDir(), true)
	require.NoError(t, proxy.CreateBucket(ctx, recreated))
	backupWithLog := c.takeBackup()

	require.NoError(t, c.CreateAccessKey(ctx, c.Log, operator.GenerateAccessKey("newer")))
	require.NoError(t, c.RevokeAccessKey(ctx, c.Log, c.accessKey.ID))
	require.NoError(t, proxy.UpdateBucket(ctx, &public, func(bucket *catalog.Bucket) { bucket.Policy = "" }))
	require.NoError(t, proxy.DeleteBucket(ctx, &recreated))
	require.NoError(t, proxy.CreateBucket(ctx, catalog.Bucket{Name: "recreated", ID: "NEW"}))
	require.ErrorIs(t, proxy.UpdateBucket(ctx, &recreated, func(*catalog.Bucket) {}), catalog.ErrNoSuchBucket)
	expected := c.readContents()

	for _, path := range []string{backupWithLog, backupWithoutLog} {
		c.IsUnavailable.Store(true)
		c.restoreBackup(path)
		waitUntil(t, "the proxy sees the restore", func() bool { return proxy.State.Load().IsReplayPending })
		newProxy := c.connect(t.TempDir(), true)
		require.Equal(t, expected, proxy.State.Load().Catalog)
		require.Equal(t, catalog.NewContents(), newProxy.State.Load().Catalog)
		require.ErrorIs(t, proxy.CreateBucket(ctx, catalog.Bucket{Name: "early"}), catalogdb.ErrReplayPending)

		c.IsUnavailable.Store(false)
		for _, client := range []*client.Client{proxy, newProxy} {
			waitUntil(t, "replay", func() bool { return !client.State.Load().IsReplayPending })
			require.Equal(t, expected, client.State.Load().Catalog)
		}
		require.Equal(t, expected, c.readContents())
		require.NoError(t, newProxy.Close())
	}
}

func TestLogHasNoGapAfterFailedFlushesAndARestore(t *testing.T) {
	t.Parallel()
	c, ctx := startTestCluster(t, 1, 14), t.Context()
	require.NoError(t, c.FlushOutbox(ctx, c.Log))
	for _, name := range []string{"a", "b", "c"} {
		require.NoError(t, c.putInOutbox(catalog.Bucket{Name: name}))
	}
	c.restoreBackup(c.takeBackup())
	require.NoError(t, c.ReplayCatalogLog(ctx, c.Log, false))

	var writers errgroup.Group
	writers.SetLimit(8)
	for index := range catalogdb.CatalogBatchSize + 20 {
		writers.Go(func() error {
			if err := c.putInOutbox(catalog.Bucket{Name: fmt.Sprint(index)}); err != nil || index < catalogdb.CatalogBatchSize+10 {
				return err
			}
			return c.FlushOutbox(ctx, c.Log)
		})
	}
	require.NoError(t, writers.Wait())
	require.NoError(t, c.FlushOutbox(ctx, c.Log))
	replayed := catalog.NewContents()
	require.NoError(t, c.Log.UpdateContents(&replayed))
	require.Equal(t, c.readContents(), replayed)
}

func TestTrimmedLogRestoresAnOlderBackup(t *testing.T) {
	t.Parallel()
	c, ctx := startTestCluster(t, 1, 14), t.Context()
	require.NoError(t, c.FlushOutbox(ctx, c.Log))
	path, disconnected := c.takeBackup(), client.NewDisconnected(c.Log, c.readContents())
	require.NoError(t, c.RevokeAccessKey(ctx, c.Log, c.accessKey.ID))
	insertBuckets := func(prefix string, bucketCount int) (entryCount int) {
		var writers errgroup.Group
		writers.SetLimit(16)
		for index := range bucketCount {
			writers.Go(func() error { return c.putInOutbox(catalog.Bucket{Name: fmt.Sprint(prefix, index)}) })
		}
		require.NoError(t, writers.Wait())
		require.NoError(t, c.FlushOutbox(ctx, c.Log))
		for sequence := range c.readContents().LogSequence {
			if _, err := c.Store.Get(object.GetRequest{Key: object.FormatLogKey(sequence + 1), MetadataOnly: true}); err == nil {
				entryCount++
			}
		}
		return entryCount
	}
	c.LostKey.Store(object.LogSnapshotKey)
	require.Equal(t, mirror.RetainedEntryCount+3, insertBuckets("a", mirror.RetainedEntryCount), "no entry is deleted without a snapshot")
	c.LostKey.Store("")
	require.Equal(t, mirror.RetainedEntryCount, insertBuckets("b", 1))
	require.Equal(t, mirror.RetainedEntryCount, insertBuckets("c", mirror.RetainedEntryCount+1))
	require.Equal(t, mirror.RetainedEntryCount, insertBuckets("d", 1))

	expected := c.readContents()
	require.NoError(t, disconnected.ApplyLog())
	require.Equal(t, expected, disconnected.State.Load().Catalog)
	c.restoreBackup(path)
	c.LostKey.Store(object.LogSnapshotKey)
	require.ErrorIs(t, c.ReplayCatalogLog(ctx, c.Log, false), object.ErrUnavailable)
	c.LostKey.Store("")
	require.NoError(t, c.ReplayCatalogLog(ctx, c.Log, false))
	require.Equal(t, expected, c.readContents())
}

func TestProxyCompletesARestoreWhoseLogEntriesAreLost(t *testing.T) {
	t.Parallel()
	c, ctx := startTestCluster(t, 1, 14), t.Context()
	proxy, backup := c.connect(t.TempDir(), true), c.takeBackup()
	require.NoError(t, c.RevokeAccessKey(ctx, c.Log, c.accessKey.ID))
	require.NoError(t, proxy.CreateBucket(ctx, catalog.Bucket{Name: "newer"}))
	expected := c.readContents()
	c.LostKey.Store(object.FormatLogKey(1))
	c.restoreBackup(backup)
	waitUntil(t, "replay", func() bool { return c.ReplayCatalogLog(ctx, c.Log, false) == nil })
	require.Equal(t, expected, c.readContents())
}

func TestBucketIsInsertedDirectlyOnlyBeforeTheLogStarts(t *testing.T) {
	t.Parallel()
	c, ctx := startTestCluster(t, 1, 14), t.Context()
	require.NoError(t, c.InsertBucket(ctx, catalog.Bucket{Name: "first"}))
	require.ErrorIs(t, c.InsertBucket(ctx, catalog.Bucket{Name: "first"}), catalog.ErrBucketExists)
	c.requireLogMatchesCatalog()
	require.ErrorContains(t, c.InsertBucket(ctx, catalog.Bucket{Name: "second"}), "log has started")
	require.Len(t, c.readContents().Buckets, 1)
}

func TestCatalogNeitherChangesNorReplaysBelowVersion3(t *testing.T) {
	t.Parallel()
	c, ctx := startTestCluster(t, 1, 14), t.Context()
	log, expected := c.OpenAtVersion(format.Version2), c.readContents()
	require.ErrorIs(t, c.CreateAccessKey(ctx, log, operator.GenerateAccessKey("refused")), format.ErrUpgradePending)
	require.ErrorIs(t, c.RevokeAccessKey(ctx, log, c.accessKey.ID), format.ErrUpgradePending)
	c.restoreBackup(c.takeBackup())
	require.ErrorIs(t, c.ReplayCatalogLog(ctx, log, false), format.ErrUpgradePending)
	require.Equal(t, expected, c.readContents())
	require.Zero(t, c.CallCount.Load())
}

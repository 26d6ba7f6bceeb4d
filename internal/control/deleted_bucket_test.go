package control

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ecstore/internal/control/catalog"
)

func TestOnlyDeleteBucketMakesAPrefixDeleted(t *testing.T) {
	t.Parallel()
	c, ctx := startTestCluster(t, 1, 14), t.Context()
	requireDeleted := func(bucket catalog.Bucket, expected bool) {
		t.Helper()
		isDeleted, err := c.IsPrefixDeleted(ctx, bucket.FormatKey(""))
		require.NoError(t, err)
		require.Equal(t, expected, isDeleted)
	}
	withID, withoutID := catalog.Bucket{Name: "tiles", ID: "FIRST"}, catalog.Bucket{Name: "tiles"}
	requireDeleted(withID, false)
	require.NoError(t, c.InsertBucket(ctx, withID))
	proxy, backup := c.connect(t.TempDir(), true), c.takeBackup()
	require.ErrorIs(t, proxy.DeleteBucket(ctx, &catalog.Bucket{Name: "tiles", ID: "FIRST", DeletionToken: "canceled"}), catalog.ErrDeletionCanceled)
	requireDeleted(withID, false)
	require.NoError(t, proxy.DeleteBucket(ctx, &withID))
	for range 2 {
		require.NoError(t, c.InsertBucket(ctx, withoutID))
		requireDeleted(withID, true)
		requireDeleted(withoutID, false)
		require.NoError(t, proxy.DeleteBucket(ctx, &withoutID))
		requireDeleted(withoutID, true)
	}
	require.NoError(t, proxy.Close())

	c.restoreBackup(backup)
	requireDeleted(withID, false)
	requireDeleted(withoutID, false)
}

func TestBucketIsCreatedASecondAfterItsPredecessorWasDeleted(t *testing.T) {
	t.Parallel()
	c, ctx := startTestCluster(t, 1, 14), t.Context()
	proxy := c.connect(t.TempDir(), true)
	for _, first := range []catalog.Bucket{{Name: "tiles", ID: "FIRST"}, {Name: "layers"}} {
		require.NoError(t, proxy.CreateBucket(ctx, first))
		require.NoError(t, proxy.DeleteBucket(ctx, &first))
		deletedAt := time.Now()
		require.NoError(t, proxy.CreateBucket(ctx, catalog.Bucket{Name: first.Name, ID: "SECOND"}))
		require.GreaterOrEqual(t, time.Since(deletedAt), time.Second)
	}
}

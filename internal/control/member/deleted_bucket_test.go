package member

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ecstore/internal/control/catalog"
	"ecstore/internal/control/catalogdb"
	"ecstore/internal/control/client"
	"ecstore/internal/object"
	"ecstore/internal/testutil/knownissue"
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
		c.insertBucket(withoutID)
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

func TestDeletedPrefixOutlastsARestore(t *testing.T) {
	c, ctx := startLoggingCluster(t), t.Context()
	proxy, backup, bucket := c.connect(t.TempDir(), true), c.takeBackup(), catalog.Bucket{Name: "tiles", ID: "FIRST"}
	require.NoError(t, proxy.CreateBucket(ctx, bucket))
	require.NoError(t, proxy.DeleteBucket(ctx, &bucket))
	require.NoError(t, proxy.Close())
	c.restoreBackup(backup)
	require.NoError(t, c.ReplayCatalogLog(ctx, c.Log, false))
	proxy = c.connect(t.TempDir(), true)
	requireDeleted := func(keyPrefix string, expected bool) {
		isDeleted, err := proxy.IsPrefixDeleted(ctx, keyPrefix)
		require.NoError(t, err)
		require.Equal(t, expected, isDeleted, keyPrefix)
	}
	requireDeleted(bucket.FormatKey(""), true)
	requireDeleted("tiles:MISSING/", false)
	// The loss of entries of the log can revive the bucket.
	c.insertBucket(bucket)
	requireDeleted(bucket.FormatKey(""), false)
}

func TestKnownIssueRestoreForgetsADeletionThatTheServersHaveNotRecorded(t *testing.T) {
	c, ctx, bucket := startLoggingCluster(t), t.Context(), catalog.Bucket{Name: "tiles", ID: "FIRST"}
	c.insertBucket(bucket)
	proxy := c.connect(t.TempDir(), true)
	c.LostKey.Store(object.FormatDeletionKey(bucket.FormatKey("")))
	require.NoError(t, proxy.DeleteBucket(ctx, &bucket))
	require.NoError(t, proxy.Close())
	c.LostKey.Store("")
	c.restoreBackup(c.takeBackup())
	require.NoError(t, c.ReplayCatalogLog(ctx, c.Log, false))
	isDeleted, err := c.connect(t.TempDir(), true).IsPrefixDeleted(ctx, bucket.FormatKey(""))
	require.NoError(t, err)
	knownissue.ExpectFailure(t, func(t assert.TestingT) { assert.True(t, isDeleted) })
}

func TestRecreationOutlastsEveryCopyOfTheDeletedBucket(t *testing.T) {
	c, ctx, first := startLoggingCluster(t), t.Context(), catalog.Bucket{Name: "tiles", ID: "FIRST"}
	proxy := c.connect(t.TempDir(), true)
	require.NoError(t, proxy.CreateBucket(ctx, first))
	contents := catalog.NewContents()
	contents.LogSequence = 1
	disconnected := client.NewLogFollower(ctx, c.Log, contents)
	_, err := disconnected.GetBucket(ctx, first.Name)
	require.NoError(t, err)
	require.NoError(t, proxy.DeleteBucket(ctx, &first))
	require.NoError(t, proxy.CreateBucket(ctx, catalog.Bucket{Name: first.Name, ID: "SECOND"}))
	bucket, err := disconnected.GetBucket(ctx, first.Name)
	require.NoError(t, err)
	require.Equal(t, "SECOND", bucket.ID)
}

func TestRecreationWaitsForADeletionDuringItsAttempt(t *testing.T) {
	c, ctx, first := startLoggingCluster(t), t.Context(), catalog.Bucket{Name: "tiles", ID: "FIRST"}
	proxy, otherProxy := c.connect(t.TempDir(), true), c.connect(t.TempDir(), true)
	var deletedAt time.Time
	require.NoError(t, proxy.CreateBucket(catalog.WithClient(ctx, sync.OnceValue(func() bool {
		require.NoError(t, otherProxy.CreateBucket(ctx, first))
		require.NoError(t, otherProxy.DeleteBucket(ctx, &first))
		deletedAt = time.Now()
		return false
	})), catalog.Bucket{Name: first.Name, ID: "SECOND"}))
	require.GreaterOrEqual(t, time.Since(deletedAt), catalogdb.MaxCatalogAge)
}

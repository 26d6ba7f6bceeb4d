package member

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ecstore/internal/control/catalog"
	"ecstore/internal/control/catalog/mirror"
	"ecstore/internal/control/operator"
	"ecstore/internal/object"
	"ecstore/internal/testutil/knownissue"
)

func TestBucketChangesStopWhileTheSnapshotLacksSpace(t *testing.T) {
	c, ctx := startLoggingCluster(t), t.Context()
	var hasSpace atomic.Bool
	c.Store.InjectError = func(method, key string) error {
		if method == "Put" && key == object.LogSnapshotKey && !hasSpace.Load() {
			return object.ErrNoSpace
		}
		return nil
	}
	proxy := c.connect(t.TempDir(), true)
	for index := range mirror.RetainedEntryCount {
		require.NoError(t, proxy.CreateBucket(ctx, catalog.Bucket{Name: fmt.Sprint("bucket-", index), Policy: "{}", PublicRead: true}))
	}
	bucket := c.readContents().Buckets["bucket-0"]
	require.NoError(t, proxy.UpdateBucket(ctx, bucket, func(b *catalog.Bucket) { b.Policy = "" }))
	require.NoError(t, proxy.UpdateBucket(ctx, bucket, func(b *catalog.Bucket) { b.PublicRead = false }))
	require.ErrorIs(t, proxy.UpdateBucket(ctx, bucket, func(b *catalog.Bucket) { b.Policy = "{}" }), object.ErrNoSpace)
	require.ErrorIs(t, proxy.UpdateBucket(ctx, bucket, func(b *catalog.Bucket) { b.PublicRead = true }), object.ErrNoSpace)
	require.ErrorIs(t, proxy.CreateBucket(ctx, catalog.Bucket{Name: "last"}), object.ErrNoSpace)
	require.NoError(t, c.RevokeAccessKey(ctx, c.Log, c.accessKey.ID))
	hasSpace.Store(true)
	require.NoError(t, proxy.CreateBucket(ctx, catalog.Bucket{Name: "last"}))
}

func TestEntryThatMakesALargeBucketPrivateIsSmall(t *testing.T) {
	c, ctx := startLoggingCluster(t), t.Context()
	proxy, large := c.connect(t.TempDir(), true), strings.Repeat("x", 20<<10)
	bucket := catalog.Bucket{Name: "tiles", Policy: large, CORS: large, PublicRead: true}
	require.NoError(t, proxy.CreateBucket(ctx, bucket))
	backup := c.takeBackup()
	for _, test := range []struct {
		update  func(*catalog.Bucket)
		isSmall bool
	}{
		{func(b *catalog.Bucket) { b.PublicRead, b.ConfigurationVersion = false, 1 }, true},
		{func(b *catalog.Bucket) { b.Policy, b.Tags = "", "a=b" }, false},
		{func(b *catalog.Bucket) { b.Policy = large }, false},
		{func(b *catalog.Bucket) { b.Policy, b.ConfigurationVersion = "", 2 }, true},
	} {
		sequence := c.readContents().LogSequence + 1
		require.NoError(t, proxy.UpdateBucket(ctx, &bucket, test.update))
		entry, _, err := object.ReadContent(c.Store, object.FormatLogKey(sequence))
		require.NoError(t, err)
		require.Equal(t, test.isSmall, len(entry) < 512)
		c.requireLogMatchesCatalog()
	}
	expected := c.readContents()
	require.NoError(t, proxy.Close())
	c.restoreBackup(backup)
	require.NoError(t, c.ReplayCatalogLog(ctx, c.Log, false))
	require.Equal(t, expected, c.readContents())
}

func (c *testCluster) refuseSnapshots() {
	c.Store.InjectError = func(method, key string) error {
		if method == "Put" && key == object.LogSnapshotKey {
			return object.ErrNoSpace
		}
		return nil
	}
}

func TestAcceptedLossNeedsNoSpaceForALogWithoutGaps(t *testing.T) {
	c := startLoggingCluster(t)
	c.refuseSnapshots()
	require.NoError(t, c.ReplaceHiddenRecords(t.Context(), c.Store, c.Log, new(operator.Loss)))
	c.requireLogMatchesCatalog()
}

func TestKnownIssueFullServersRefuseTheRepairOfTheLog(t *testing.T) {
	c := startLoggingCluster(t)
	c.refuseSnapshots()
	c.loseEntryBeforeRevocation()
	err := c.ReplaceHiddenRecords(t.Context(), c.Store, c.Log, new(operator.Loss))
	knownissue.ExpectFailure(t, func(t assert.TestingT) { assert.NotErrorIs(t, err, object.ErrNoSpace) })
}

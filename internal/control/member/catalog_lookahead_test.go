package member

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"ecstore/internal/control"
	"ecstore/internal/control/catalog"
	"ecstore/internal/control/catalogdb"
	"ecstore/internal/control/client"
	"ecstore/internal/object"
)

// startFromCache returns a proxy without the control plane that has the present catalog.
func (c *testCluster) startFromCache() (_ *client.Client, loseNextEntry func()) {
	directory := c.t.TempDir()
	require.NoError(c.t, c.connect(directory, true).Close())
	cached, err := control.ReadSnapshot(filepath.Join(directory, client.CacheFileName))
	require.NoError(c.t, err)
	client := client.NewLogFollower(c.t.Context(), c.Log, cached.Catalog)
	client.State.Store(cached)
	return client, func() { c.LostKey.Store(object.FormatLogKey(cached.Catalog.LogSequence + 1)) }
}

func TestUnfinishedEntryStopsOnlyListBuckets(t *testing.T) {
	c := startLoggingCluster(t)
	replica, loseNextEntry := c.startFromCache()
	loseNextEntry()
	_, err := replica.GetAccessKey(t.Context(), c.accessKey.ID)
	require.NoError(t, err)
	_, err = replica.ListBuckets(t.Context())
	require.ErrorIs(t, err, client.ErrCatalogUnconfirmed)
}

func TestLookaheadPassesNoCompletedWithdrawal(t *testing.T) {
	bucket := catalog.Bucket{Name: "tiles", ID: "FIRST", Policy: "open"}
	for name, withdrawAccess := range map[string]func(*testCluster, *client.Client) error{
		"revocation": func(c *testCluster, _ *client.Client) error {
			return c.RevokeAccessKey(c.t.Context(), c.Log, c.accessKey.ID)
		},
		"import": func(c *testCluster, _ *client.Client) error {
			return c.importSecret("replaced")
		},
		"policy": func(c *testCluster, author *client.Client) error {
			require.NoError(c.t, author.UpdateBucket(c.t.Context(), &bucket, func(bucket *catalog.Bucket) { bucket.Policy = "" }))
			return author.WaitForAllProxies(c.t.Context())
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := startLoggingCluster(t)
			author := c.connect(t.TempDir(), true)
			require.NoError(t, author.CreateBucket(t.Context(), bucket))
			replica, loseNextEntry := c.startFromCache()
			require.NoError(t, withdrawAccess(c, author))
			loseNextEntry()
			_, err := replica.GetBucket(t.Context(), bucket.Name)
			require.ErrorIs(t, err, client.ErrCatalogUnconfirmed)
		})
	}
}

func TestLookaheadPassesNoCompletedBucketChange(t *testing.T) {
	bucket := catalog.Bucket{Name: "tiles", ID: "FIRST", Tags: "old"}
	for name, changeBucket := range map[string]func(*client.Client) error{
		"update": func(author *client.Client) error {
			return author.UpdateBucket(t.Context(), &bucket, func(bucket *catalog.Bucket) { bucket.Tags = "new" })
		},
		"deletion": func(author *client.Client) error { return author.DeleteBucket(t.Context(), &bucket) },
	} {
		t.Run(name, func(t *testing.T) {
			c := startLoggingCluster(t)
			author := c.connect(t.TempDir(), true)
			require.NoError(t, author.CreateBucket(t.Context(), bucket))
			replica, loseNextEntry := c.startFromCache()
			require.NoError(t, changeBucket(author))
			loseNextEntry()
			_, err := replica.GetBucket(t.Context(), bucket.Name)
			require.ErrorIs(t, err, client.ErrCatalogUnconfirmed)
		})
	}
}

// queueEmptyEntry returns the result of a call of StoreEmptyEntry that writeLogExclusively admits only after releaseQueue.
func (c *testCluster) queueEmptyEntry() (_ <-chan error, releaseQueue func()) {
	author, result := c.connect(c.t.TempDir(), true), make(chan error, 1)
	require.NoError(c.t, author.FlushSemaphore.Acquire(c.t.Context(), 1))
	go func() { result <- author.StoreEmptyEntry() }()
	return result, func() { author.FlushSemaphore.Release(1) }
}

func TestLaterChangeReplacesAQueuedSecondEntry(t *testing.T) {
	c := startLoggingCluster(t)
	result, releaseQueue := c.queueEmptyEntry()
	defer releaseQueue()
	waitUntil(t, "the result of storeEmptyEntry", func() bool {
		_, err := c.ChangeCatalog(t.Context(), c.Log, catalogdb.EmptyEdit)
		return err == nil && len(result) > 0
	})
	require.NoError(t, <-result)
}

func TestChangeInTheOutboxReplacesNoSecondEntry(t *testing.T) {
	c := startLoggingCluster(t)
	result, releaseQueue := c.queueEmptyEntry()
	for range 5 {
		require.NoError(t, c.putInOutbox())
	}
	releaseQueue()
	require.NoError(t, <-result)
	position, err := c.ReadLogPosition(t.Context())
	require.NoError(t, err)
	require.Zero(t, position.OutboxCount)
}

func TestReuseOfANameStoresTheSecondEntryOfAnInterruptedDeletion(t *testing.T) {
	c, bucket := startLoggingCluster(t), catalog.Bucket{Name: "tiles", ID: "FIRST"}
	author := c.connect(t.TempDir(), true)
	require.NoError(t, author.CreateBucket(t.Context(), bucket))
	require.NoError(t, author.ChangeBucket(t.Context(), &bucket, bucket.FormatKey(""), func(*catalog.Bucket) (*catalog.Bucket, error) { return nil, nil }))
	deletionSequence := c.readContents().LogSequence
	require.NoError(t, author.CreateBucket(t.Context(), catalog.Bucket{Name: bucket.Name, ID: "SECOND"}))
	secondEntry, err := c.Log.ReadChange(deletionSequence + 1)
	require.NoError(t, err)
	require.Empty(t, secondEntry.Buckets)
}

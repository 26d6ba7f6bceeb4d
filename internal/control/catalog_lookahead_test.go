package control

import (
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"ecstore/internal/control/catalog"
	"ecstore/internal/object"
)

// startFromCache returns a proxy without the control plane that has the present catalog.
func (c *testCluster) startFromCache() (_ *Client, loseNextEntry func()) {
	directory := c.t.TempDir()
	require.NoError(c.t, c.connect(directory, true).Close())
	cached, err := readSnapshot(filepath.Join(directory, CacheFileName))
	require.NoError(c.t, err)
	client := newProbingClient(c.t, c.testLog)
	client.state.Store(cached)
	return client, func() { c.lostKey.Store(object.FormatLogKey(cached.catalog.LogSequence + 1)) }
}

func TestUnfinishedEntryStopsOnlyListBuckets(t *testing.T) {
	c := startLoggingCluster(t)
	client, loseNextEntry := c.startFromCache()
	loseNextEntry()
	_, err := client.GetAccessKey(t.Context(), c.accessKey.ID)
	require.NoError(t, err)
	_, err = client.ListBuckets(t.Context())
	require.ErrorIs(t, err, errCatalogUnconfirmed)
}

func TestLookaheadPassesNoCompletedWithdrawal(t *testing.T) {
	bucket := catalog.Bucket{Name: "tiles", ID: "FIRST", Policy: "open"}
	for name, withdrawAccess := range map[string]func(*testCluster, *Client) error{
		"revocation": func(c *testCluster, _ *Client) error { return c.RevokeAccessKey(c.t.Context(), c.log, c.accessKey.ID) },
		"policy": func(c *testCluster, author *Client) error {
			require.NoError(c.t, author.UpdateBucket(c.t.Context(), &bucket, func(bucket *catalog.Bucket) { bucket.Policy = "" }))
			return author.WaitForAllProxies(c.t.Context())
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := startLoggingCluster(t)
			author := c.connect(t.TempDir(), true)
			require.NoError(t, author.CreateBucket(t.Context(), bucket))
			client, loseNextEntry := c.startFromCache()
			require.NoError(t, withdrawAccess(c, author))
			loseNextEntry()
			_, err := client.GetBucket(t.Context(), bucket.Name)
			require.ErrorIs(t, err, errCatalogUnconfirmed)
		})
	}
}

func TestLookaheadPassesNoCompletedBucketChange(t *testing.T) {
	bucket := catalog.Bucket{Name: "tiles", ID: "FIRST", Tags: "old"}
	for name, changeBucket := range map[string]func(*Client) error{
		"update": func(author *Client) error {
			return author.UpdateBucket(t.Context(), &bucket, func(bucket *catalog.Bucket) { bucket.Tags = "new" })
		},
		"deletion": func(author *Client) error { return author.DeleteBucket(t.Context(), &bucket) },
	} {
		t.Run(name, func(t *testing.T) {
			c := startLoggingCluster(t)
			author := c.connect(t.TempDir(), true)
			require.NoError(t, author.CreateBucket(t.Context(), bucket))
			client, loseNextEntry := c.startFromCache()
			require.NoError(t, changeBucket(author))
			loseNextEntry()
			_, err := client.GetBucket(t.Context(), bucket.Name)
			require.ErrorIs(t, err, errCatalogUnconfirmed)
		})
	}
}

func TestSlowReadOfAnEntryPostponesNoChange(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const latency = 900 * time.Millisecond
		l := newTestLog()
		client := newProbingClient(t, l)
		client.state.Load().allowsLookahead = true
		l.storeRevocation(t, 2)
		l.store.InjectError = func(string, string) error { time.Sleep(latency); return nil }
		probe := client.startProbe()
		time.Sleep(latency + time.Millisecond)
		isPending := client.IsConfirmationPending()
		require.NoError(t, (<-probe).Err)
		require.False(t, isPending)
	})
}

package s3_test

import (
	"context"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ecstore/internal/control/catalog"
	"ecstore/internal/control/catalog/catalogtest"
	"ecstore/internal/object"
	"ecstore/internal/protocol"
	"ecstore/internal/proxy/s3"
	"ecstore/internal/storage/storagetest"
)

// putDirectly commits storeKey as a proxy does that crashes before its last check of the bucket.
func putDirectly(t *testing.T, store object.Store, storeKey string) {
	_, err := store.Put(object.PutRequest{Key: storeKey, Body: strings.NewReader("data"), Size: 4, Finish: func(uint64) (string, error) { return "", nil }})
	require.NoError(t, err)
}

func TestOnlyObjectsOfDeletedBucketsAreCollected(t *testing.T) {
	t.Parallel()
	cluster := storagetest.StartCluster(t, protocol.SlotCount, 1)
	f, store := newClusterFixture(t, cluster, time.Now), newProxy(cluster, time.Now)
	// A control plane that was restored from an old backup lacks a bucket that nobody has deleted.
	expectsRemoval := map[string]bool{"missing:ID/key": false}
	// The first bucket has no ID, and the third is not deleted.
	for index := range 3 {
		current, err := f.catalog.GetBucket(t.Context(), *bucket)
		require.NoError(t, err)
		expectsRemoval[current.FormatKey("0/0/0.png")] = index < 2
		if index < 2 {
			f.requireStatus(http.StatusNoContent, f.sendSigned("DELETE", "/tiles", ""))
			f.requireStatus(http.StatusOK, f.sendSigned("PUT", "/tiles", ""))
		}
	}
	for storeKey := range expectsRemoval {
		putDirectly(t, store, storeKey)
	}
	deletedCount, err := s3.CollectOrphans(t.Context(), store, f.catalog)
	require.NoError(t, err)
	require.Equal(t, 2, deletedCount)
	for storeKey, isRemoved := range expectsRemoval {
		if _, err := store.Get(object.GetRequest{Key: storeKey, MetadataOnly: true}); isRemoved {
			require.ErrorIs(t, err, object.ErrNotFound, storeKey)
		} else {
			require.NoError(t, err, storeKey)
		}
	}
}

// revivingCatalog reports every prefix as deleted, and then runs reviveBucket.
type revivingCatalog struct {
	catalog.Catalog
	reviveBucket func()
}

func (c revivingCatalog) IsPrefixDeleted(context.Context, string) (bool, error) {
	c.reviveBucket()
	return true, nil
}

func TestCollectionKeepsTheWritesToARevivedBucket(t *testing.T) {
	store := newFixture(t).store
	putDirectly(t, store, "revived:ID/overwritten")
	deletedCount, err := s3.CollectOrphans(t.Context(), store, revivingCatalog{catalogtest.NewCatalog(), func() {
		putDirectly(t, store, "revived:ID/overwritten")
		putDirectly(t, store, "revived:ID/created")
	}})
	require.NoError(t, err)
	require.Zero(t, deletedCount)
	require.Equal(t, 2, store.CountKeys())
}

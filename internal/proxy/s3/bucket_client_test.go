package s3_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ecstore/internal/control/catalog"
	"ecstore/internal/control/catalog/catalogtest"
	"ecstore/internal/proxy/s3"
)

const attributesPolicy = `{"Statement": {"Effect": "Allow", "Principal": "*", "Action": ["s3:GetObject", "s3:GetObjectAttributes"], "Resource": "arn:aws:s3:::tiles/*"}}`

// hookedCatalog calls beforeChange at the start of each change, as if the control plane were slow.
type hookedCatalog struct {
	catalog.Catalog
	beforeChange func(method string)
}

func (c hookedCatalog) CreateBucket(ctx context.Context, bucket catalog.Bucket) error {
	c.beforeChange("CreateBucket")
	return c.Catalog.CreateBucket(ctx, bucket)
}

func (c hookedCatalog) UpdateBucket(ctx context.Context, bucket *catalog.Bucket, update func(*catalog.Bucket)) error {
	c.beforeChange("UpdateBucket")
	return c.Catalog.UpdateBucket(ctx, bucket, update)
}

func (c hookedCatalog) DeleteBucket(ctx context.Context, marked *catalog.Bucket) error {
	c.beforeChange("DeleteBucket")
	return c.Catalog.DeleteBucket(ctx, marked)
}

func TestBucketChangeChecksItsClientInTheCatalog(t *testing.T) {
	for _, test := range []struct{ catalogMethod, method, target, body string }{
		{"CreateBucket", "PUT", "/other", ""},
		{"UpdateBucket", "PUT", "/tiles?policy", attributesPolicy},
		{"UpdateBucket", "DELETE", "/tiles", ""},
		{"DeleteBucket", "DELETE", "/tiles", ""},
	} {
		f := newFixture(t, func(config *s3.Config) {
			keys := config.Catalog.(*catalogtest.Catalog)
			config.Catalog = hookedCatalog{config.Catalog, func(method string) {
				if method == test.catalogMethod {
					keys.PutAccessKey(catalog.AccessKey{ID: adminKey.ID, Secret: adminKey.Secret, Expires: time.Now().Add(-time.Hour)})
				}
			}}
		})
		f.requireError(403, "InvalidAccessKeyId", f.sendSigned(test.method, test.target, test.body))
		buckets, err := f.catalog.ListBuckets(t.Context())
		require.NoError(t, err)
		require.Len(t, buckets, 1, test)
		require.Empty(t, buckets[0].Policy+buckets[0].DeletionToken, test)
	}
}

// markForDeletion returns the bucket "tiles" with a pending deletion.
func markForDeletion(t *testing.T, buckets catalog.Catalog) *catalog.Bucket {
	require.NoError(t, buckets.UpdateBucket(t.Context(), getTilesBucket(t, buckets), func(bucket *catalog.Bucket) { bucket.DeletionToken = "token" }))
	return getTilesBucket(t, buckets)
}

func getTilesBucket(t *testing.T, buckets catalog.Catalog) *catalog.Bucket {
	bucket, err := buckets.GetBucket(t.Context(), "tiles")
	require.NoError(t, err)
	return bucket
}

func TestRepeatedCreateBucketOutdatesTheProbeOfAPendingDeletion(t *testing.T) {
	f := newFixture(t)
	unmarked := getTilesBucket(t, f.catalog)
	f.requireStatus(200, f.sendSigned("PUT", "/tiles", ""))
	require.Same(t, unmarked, getTilesBucket(t, f.catalog))

	marked := markForDeletion(t, f.catalog)
	f.requireStatus(200, f.sendSigned("PUT", "/tiles", ""))
	require.NotSame(t, marked, getTilesBucket(t, f.catalog), "the entry needs a new revision")
	require.Equal(t, marked, getTilesBucket(t, f.catalog), "the deletion continues if its client still waits")
}

func TestCreateBucketReplacesAConcurrentlyDeletedBucket(t *testing.T) {
	f := newFixture(t, func(config *s3.Config) {
		buckets := config.Catalog
		config.Catalog = hookedCatalog{buckets, func(method string) {
			if method == "UpdateBucket" {
				require.NoError(t, buckets.DeleteBucket(t.Context(), getTilesBucket(t, buckets)))
			}
		}}
	})
	marked := markForDeletion(t, f.catalog)
	f.requireStatus(200, f.sendSigned("PUT", "/tiles", ""))
	require.False(t, marked.HasSameIdentity(getTilesBucket(t, f.catalog)))
}

// Package catalogtest provides an in-memory catalog.Catalog for tests and benchmarks.
package catalogtest

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"ecstore/internal/base/format"
	"ecstore/internal/control/catalog"
)

// Catalog is an in-memory catalog.Catalog.
type Catalog struct {
	// IsDisconnected makes HasLease false.
	IsDisconnected atomic.Bool

	accessKeys sync.Map // ID to *catalog.AccessKey
	buckets    sync.Map // name to *catalog.Bucket
	// deletedPrefixes is a set of store key prefixes.
	deletedPrefixes sync.Map
}

// NewCatalog returns a Catalog with accessKeys and no buckets.
func NewCatalog(accessKeys ...catalog.AccessKey) *Catalog {
	c := &Catalog{}
	for _, accessKey := range accessKeys {
		c.PutAccessKey(accessKey)
	}
	return c
}

// PutAccessKey adds or replaces an access key.
func (c *Catalog) PutAccessKey(accessKey catalog.AccessKey) {
	c.accessKeys.Store(accessKey.ID, &accessKey)
}

// DeleteAccessKey revokes an access key.
func (c *Catalog) DeleteAccessKey(id string) { c.accessKeys.Delete(id) }

// GetAccessKey implements catalog.Catalog.
func (c *Catalog) GetAccessKey(_ context.Context, id string) (*catalog.AccessKey, error) {
	if value, found := c.accessKeys.Load(id); found {
		return value.(*catalog.AccessKey), nil
	}
	return nil, catalog.ErrNoSuchAccessKey
}

// GetBucket implements catalog.Catalog.
func (c *Catalog) GetBucket(_ context.Context, name string) (*catalog.Bucket, error) {
	if value, found := c.buckets.Load(name); found {
		return value.(*catalog.Bucket), nil
	}
	return nil, catalog.ErrNoSuchBucket
}

// ListBuckets implements catalog.Catalog.
func (c *Catalog) ListBuckets(context.Context) ([]*catalog.Bucket, error) {
	var buckets []*catalog.Bucket
	for _, value := range c.buckets.Range {
		buckets = append(buckets, value.(*catalog.Bucket))
	}
	slices.SortFunc(buckets, func(a, b *catalog.Bucket) int { return strings.Compare(a.Name, b.Name) })
	return buckets, nil
}

// CreateBucket implements catalog.Catalog.
func (c *Catalog) CreateBucket(ctx context.Context, bucket catalog.Bucket) error {
	if err := catalog.CheckClient(ctx); err != nil {
		return err
	}
	if _, found := c.buckets.LoadOrStore(bucket.Name, &bucket); found {
		return catalog.ErrBucketExists
	}
	c.deletedPrefixes.Delete(bucket.FormatKey(""))
	return nil
}

// UpdateBucket implements catalog.Catalog.
func (c *Catalog) UpdateBucket(ctx context.Context, bucket *catalog.Bucket, update func(*catalog.Bucket)) error {
	for {
		current, _ := c.GetBucket(ctx, bucket.Name)
		if !bucket.HasSameIdentity(current) {
			return catalog.ErrNoSuchBucket
		}
		updated := *current
		update(&updated)
		if err := catalog.CheckClient(ctx); err != nil {
			return err
		}
		if c.buckets.CompareAndSwap(bucket.Name, current, &updated) {
			return nil
		}
	}
}

// DeleteBucket implements catalog.Catalog.
func (c *Catalog) DeleteBucket(ctx context.Context, marked *catalog.Bucket) error {
	for {
		current, _ := c.GetBucket(ctx, marked.Name)
		if !marked.HasSameIdentity(current) {
			return catalog.ErrNoSuchBucket
		}
		if current.DeletionToken != marked.DeletionToken {
			return catalog.ErrDeletionCanceled
		}
		if err := catalog.CheckClient(ctx); err != nil {
			return err
		}
		if c.buckets.CompareAndDelete(marked.Name, current) {
			c.deletedPrefixes.Store(marked.FormatKey(""), true)
			return nil
		}
	}
}

// IsPrefixDeleted implements catalog.Catalog.
func (c *Catalog) IsPrefixDeleted(_ context.Context, keyPrefix string) (bool, error) {
	_, isDeleted := c.deletedPrefixes.Load(keyPrefix)
	return isDeleted, nil
}

// WaitForReplicas implements catalog.Catalog. There are no replicas.
func (c *Catalog) WaitForReplicas(context.Context) error { return nil }

// WaitForAllProxies implements catalog.Catalog.
func (c *Catalog) WaitForAllProxies(context.Context) error { return nil }

// GetBucketForExpiry implements catalog.Catalog.
func (c *Catalog) GetBucketForExpiry(ctx context.Context, name string) (*catalog.Bucket, error) {
	if !c.HasLease() {
		return nil, errors.New("the catalog has no lease")
	}
	return c.GetBucket(ctx, name)
}

// HasLease implements catalog.Catalog.
func (c *Catalog) HasLease() bool { return !c.IsDisconnected.Load() }

// GetClusterVersion implements catalog.Catalog.
func (c *Catalog) GetClusterVersion() format.Version { return format.Latest }

// IsConfirmationPending implements catalog.Catalog.
func (c *Catalog) IsConfirmationPending() bool { return false }

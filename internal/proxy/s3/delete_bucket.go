package s3

import (
	"context"
	"crypto/rand"
	"fmt"
	"net/http"

	"ecstore/internal/control/catalog"
	"ecstore/internal/control/catalog/mirror"
	"ecstore/internal/object"
	"ecstore/internal/proxy/s3/multipart"
	"ecstore/internal/s3api/s3err"
)

// deleteBucket marks the bucket, waits until the proxies know that, lists the bucket, and deletes it
// if it is empty and still marked. A write commits and then calls retainBucket. So either the
// listing sees the object, or the write sees the mark and cancels the deletion or fails. A proxy
// that cannot learn of the mark sees the fence, a copy of the mark on the storage servers.
// CollectOrphans removes the object of a write that has failed in this way.
func (s *Server) deleteBucket(r *request) error {
	if err := s.checkBucketEmpty(r.bucket); err != nil {
		return err
	}
	var marked catalog.Bucket
	ctx := r.newChangeContext()
	if err := s.config.Catalog.UpdateBucket(ctx, r.bucket, func(bucket *catalog.Bucket) {
		if bucket.DeletionToken == "" {
			bucket.DeletionToken, bucket.DeletionCount = rand.Text(), bucket.DeletionCount+1
		}
		marked = *bucket
	}); err != nil {
		return convertCatalogError(err)
	}
	if err := s.deleteMarkedBucket(ctx, &marked); err != nil {
		// A mark that stays is cleared by the next write, which then depends on the control plane.
		_ = s.retainBucket(r.bucket)
		return err
	}
	s.rules.Delete(r.bucketName)
	s.collectFeed(&marked)
	return r.sendStatus(http.StatusNoContent)
}

func (s *Server) deleteMarkedBucket(ctx context.Context, bucket *catalog.Bucket) error {
	if err := mirror.StoreFences(s.config.Store, bucket); err != nil {
		return err
	}
	if err := s.config.Catalog.WaitForReplicas(context.Background()); err != nil {
		return convertCatalogError(err)
	}
	if err := s.checkBucketEmpty(bucket); err != nil {
		return err
	}
	// A later bucket with the same name can have the same key prefix, so its uploads are told apart by listing first.
	uploads, err := multipart.FindUploads(s.config.Store, bucket.FormatKey(""))
	if err != nil {
		return err
	}
	if err := s.config.Catalog.DeleteBucket(ctx, bucket); err != nil {
		return convertCatalogError(err)
	}
	multipart.DeleteRecords(s.config.Store, uploads)
	return nil
}

// checkBucketEmpty lists only the heads, because every key with a noncurrent version has one.
func (s *Server) checkBucketEmpty(bucket *catalog.Bucket) error {
	page, err := s.config.Store.List(object.ListRequest{Prefix: bucket.FormatKey(""), Limit: 1, IncludesHidden: bucket.IsVersioned()})
	if err == nil && (len(page.Entries) > 0 || page.Truncated) {
		err = s3err.BucketNotEmpty.Errorf("bucket %q contains objects, versions or delete markers", bucket.Name)
	}
	return err
}

// retainBucket fails if requested was deleted, and cancels a pending deletion. Without one it reads
// only local memory, as long as the catalog has its lease.
func (s *Server) retainBucket(requested *catalog.Bucket) error {
	return s.updateMarkedBucket(requested, func(bucket *catalog.Bucket) { bucket.DeletionToken = "" })
}

// updateMarkedBucket fails if requested was deleted, and applies update if its deletion is pending.
func (s *Server) updateMarkedBucket(requested *catalog.Bucket, update func(*catalog.Bucket)) error {
	hasLease := s.config.Catalog.HasLease()
	bucket, err := s.config.Catalog.GetBucket(context.Background(), requested.Name)
	if err == nil && !requested.HasSameIdentity(bucket) {
		err = catalog.ErrNoSuchBucket
	}
	if err == nil && bucket.DeletionToken != "" {
		err = s.config.Catalog.UpdateBucket(context.Background(), bucket, update)
	} else if err == nil && !hasLease {
		return s.checkFence(bucket)
	}
	return convertCatalogError(err)
}

// checkFence fails if a deletion has begun that bucket does not show. Concurrent calls share their reads.
func (s *Server) checkFence(bucket *catalog.Bucket) error {
	if isFenced, err := mirror.HasPendingDeletion(s.config.Store, bucket); err != nil {
		// SlowDown would tell the client that nothing was done, but the write may be committed.
		return fmt.Errorf("%w: %w", s3err.ServiceUnavailable.Errorf("cannot read the deletion fence of bucket %q; retry with backoff", bucket.Name), err)
	} else if !isFenced {
		return nil
	}
	return s3err.ServiceUnavailable.Errorf("bucket %q may have been deleted, and this proxy cannot reach the control plane", bucket.Name)
}

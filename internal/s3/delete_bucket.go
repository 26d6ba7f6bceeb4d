package s3

import (
	"cmp"
	"context"
	"crypto/rand"
	"net/http"

	"ecstore/internal/catalog"
	"ecstore/internal/object"
	"ecstore/internal/s3/multipart"
	"ecstore/internal/s3/s3err"
)

// deleteBucket marks the bucket, waits until the proxies know that, lists the bucket, and deletes it
// if it is empty and still marked. A write commits and then calls retainBucket. So either the
// listing sees the object, or the write sees the mark and cancels the deletion or fails.
func (s *Server) deleteBucket(r *request) error {
	if err := s.checkBucketEmpty(r.bucketName); err != nil {
		return err
	}
	var token string
	if err := s.config.Catalog.UpdateBucket(context.Background(), r.bucketName, func(bucket *catalog.Bucket) {
		token = cmp.Or(bucket.DeletionToken, rand.Text())
		bucket.DeletionToken = token
	}); err != nil {
		return convertCatalogError(err)
	}
	if err := s.deleteMarkedBucket(r.bucketName, token); err != nil {
		// A mark that stays is cleared by the next write, which then depends on the control plane.
		_ = s.retainBucket(r.bucketName)
		return err
	}
	s.rules.Delete(r.bucketName)
	return r.sendStatus(http.StatusNoContent)
}

func (s *Server) deleteMarkedBucket(name, token string) error {
	if err := s.config.Catalog.WaitForReplicas(context.Background()); err != nil {
		return convertCatalogError(err)
	}
	if err := s.checkBucketEmpty(name); err != nil {
		return err
	}
	// A later bucket with the same name must not inherit the uploads.
	if err := multipart.AbortUploads(s.config.Store, object.FormatKey(name, "")); err != nil {
		return err
	}
	return convertCatalogError(s.config.Catalog.DeleteBucket(context.Background(), name, token))
}

func (s *Server) checkBucketEmpty(name string) error {
	page, err := s.config.Store.List(object.ListRequest{Prefix: object.FormatKey(name, ""), Limit: 1})
	if err == nil && (len(page.Entries) > 0 || page.Truncated) {
		err = s3err.BucketNotEmpty.Errorf("bucket %q contains objects", name)
	}
	return err
}

// retainBucket fails if the bucket was deleted, and cancels a pending deletion. Without one it reads
// only local memory.
func (s *Server) retainBucket(name string) error {
	bucket, err := s.config.Catalog.GetBucket(context.Background(), name)
	if err == nil && bucket.DeletionToken != "" {
		err = s.config.Catalog.UpdateBucket(context.Background(), name, func(bucket *catalog.Bucket) { bucket.DeletionToken = "" })
	}
	return convertCatalogError(err)
}

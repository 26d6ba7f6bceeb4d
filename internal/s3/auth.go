package s3

import (
	"context"
	"slices"
	"strings"

	"ecstore/internal/catalog"
	"ecstore/internal/s3/httpserver"
	"ecstore/internal/s3/s3err"
	"ecstore/internal/s3/sigv4"
)

var errAccessDenied = s3err.AccessDenied.Errorf("Access Denied")

// authenticate sets r.accessKey if the request has a valid signature, and leaves it nil if the
// request has none.
func (s *Server) authenticate(r *request) (err error) {
	signed := sigv4.Request{Method: r.Method, Path: r.path, RawPath: r.RawPath, Query: r.query, Headers: r.Headers}
	if r.signature, err = s.verifier.Parse(&signed, r.now); err != nil {
		return err
	}
	if r.signature.AccessKeyID != "" {
		accessKey, err := s.config.Catalog.GetAccessKey(context.Background(), r.signature.AccessKeyID)
		if err != nil {
			return convertCatalogError(err)
		}
		if err := s.verifier.Verify(&signed, &r.signature, accessKey.Secret); err != nil {
			return err
		}
		r.accessKey = accessKey
	}
	r.copyQueryHeaders()
	return nil
}

// copyQueryHeaders restores the x-amz-* headers that a presigner moved into the query. They go in
// front, so that they take precedence.
func (r *request) copyQueryHeaders() {
	for _, parameter := range r.query {
		if name := parameter.Name; len(name) > len("x-amz-") && strings.EqualFold(name[:len("x-amz-")], "x-amz-") {
			r.Headers = slices.Insert(r.Headers, 0, httpserver.Header{Name: strings.ToLower(name), Value: parameter.Value})
		}
	}
}

// authorize checks the caller's permission for r.operation, and sets r.bucket.
func (s *Server) authorize(r *request) (err error) {
	if r.accessKey == nil || r.accessKey.ReadOnly && r.isWrite() ||
		r.bucketName != "" && !canUseBucket(r.accessKey, r.bucketName) {
		return errAccessDenied
	}
	if r.bucketName != "" && r.operation.route != createBucketRoute {
		r.bucket, err = s.getBucket(r.bucketName)
	}
	return err
}

func canUseBucket(accessKey *catalog.AccessKey, bucketName string) bool {
	return len(accessKey.Buckets) == 0 || slices.Contains(accessKey.Buckets, bucketName)
}

func (s *Server) getBucket(name string) (*catalog.Bucket, error) {
	bucket, err := s.config.Catalog.GetBucket(context.Background(), name)
	return bucket, convertCatalogError(err)
}

package s3

import (
	"context"
	"slices"
	"strings"

	"ecstore/internal/control/catalog"
	"ecstore/internal/proxy/s3/httpserver"
	"ecstore/internal/proxy/s3/policy"
	"ecstore/internal/proxy/s3/s3err"
	"ecstore/internal/proxy/s3/sigv4"
	"ecstore/internal/proxy/s3/uri"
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
	return r.copyQueryHeaders()
}

// copyQueryHeaders restores the x-amz-* headers that a presigner moved into the query. A client may
// send such a value as a header too, but not another one.
func (r *request) copyQueryHeaders() error {
	const prefix = "x-amz-"
	sentHeaders := r.Headers
	for _, parameter := range r.query {
		// The JavaScript SDK presigns every upload with the CRC32 of an empty body.
		isPlaceholder := parameter == uri.Parameter{Name: "x-amz-checksum-crc32", Value: "AAAAAA=="}
		if len(parameter.Name) <= len(prefix) || !strings.EqualFold(parameter.Name[:len(prefix)], prefix) || isPlaceholder {
			continue
		}
		name := strings.ToLower(parameter.Name)
		if value, isSent := sentHeaders.Lookup(name); !isSent {
			r.Headers = append(r.Headers, httpserver.Header{Name: name, Value: parameter.Value})
		} else if value != strings.TrimSpace(parameter.Value) && name != "x-amz-date" {
			return s3err.InvalidArgument.Errorf("header %.64q differs from the query parameter of that name", name)
		}
	}
	return nil
}

// isAuthorized reports whether the caller may perform r.operation.
func (s *Server) isAuthorized(r *request) bool {
	switch {
	case r.bucketName == "":
		return r.accessKey != nil
	case r.isWrite():
		return canUseBucket(r.accessKey, r.bucketName) && !r.accessKey.ReadOnly
	case r.key == "":
		return s.canRead(r.accessKey, r.bucket, r.operation.action, r.query.Get("prefix"))
	}
	action := r.operation.action
	if _, hasVersion := r.query.Lookup("versionId"); hasVersion && action == policy.GetObject {
		action = policy.GetObjectVersion
	}
	return s.canRead(r.accessKey, r.bucket, action, r.key)
}

// canRead accepts a nil accessKey. subject has the meaning that it has for policy.Policy.Allows.
func (s *Server) canRead(accessKey *catalog.AccessKey, bucket *catalog.Bucket, action policy.Action, subject string) bool {
	// As in AWS, the public-read ACL of a bucket opens its listings, not its objects.
	return canUseBucket(accessKey, bucket.Name) ||
		bucket.PublicRead && (action == policy.ListBucket || action == policy.ListVersions) ||
		s.getRules(bucket).policy.Allows(action, subject)
}

func canUseBucket(accessKey *catalog.AccessKey, bucketName string) bool {
	return accessKey != nil && (len(accessKey.Buckets) == 0 || slices.Contains(accessKey.Buckets, bucketName))
}

func (s *Server) getBucket(name string) (*catalog.Bucket, error) {
	if !isValidBucketName(name) {
		return nil, convertCatalogError(catalog.ErrNoSuchBucket)
	}
	bucket, err := s.config.Catalog.GetBucket(context.Background(), name)
	if err != nil {
		return nil, convertCatalogError(err)
	}
	return bucket, nil
}

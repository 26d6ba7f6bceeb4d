package s3

import (
	"context"
	"strings"
	"time"

	"ecstore/internal/control/catalog"
	"ecstore/internal/proxy/s3/sigv4"
	"ecstore/internal/s3api/httpheader"
	"ecstore/internal/s3api/s3err"
	"ecstore/internal/s3api/uri"
)

// authenticate sets r.accessKey if the request has a valid signature, and leaves it nil if the
// request has none.
func (s *Server) authenticate(r *request) error { return s.authenticateWith(s.verifier, r) }

func (s *Server) authenticateWith(verifier *sigv4.Verifier, r *request) (err error) {
	signed := sigv4.Request{Method: r.Method, Path: r.path, RawPath: r.RawPath, Query: r.query, Headers: r.Headers}
	if r.signature, err = verifier.Parse(&signed, r.now); err != nil {
		return err
	}
	if catalog.IsSessionKeyID(r.signature.AccessKeyID) {
		return s.authenticateSession(verifier, r, &signed)
	}
	if r.signature.AccessKeyID != "" {
		accessKey, err := s.config.Catalog.GetAccessKey(context.Background(), r.signature.AccessKeyID)
		if err != nil {
			return convertCatalogError(err)
		}
		if err := verifier.Verify(&signed, &r.signature, accessKey.Secret); err != nil {
			return err
		}
		if err := checkExpiry(accessKey, r.now); err != nil {
			return err
		}
		r.accessKey = accessKey
		r.MarkAuthenticated()
	}
	return r.copyQueryHeaders()
}

// errPermissionsChanged is retryable, because the new permissions may allow the request too.
var errPermissionsChanged = s3err.ServiceUnavailable.Errorf("the permissions of the access key changed during the request; retry")

// reloadAccessKey returns the current state of r.accessKey, or fails if the credentials of r no longer authenticate. It returns nil for an anonymous request.
func (r *request) reloadAccessKey(ctx context.Context) (*catalog.AccessKey, error) {
	if r.accessKey == nil {
		return nil, nil
	}
	current, err := r.config.Catalog.GetAccessKey(ctx, r.accessKey.ID)
	if err != nil {
		return nil, convertCatalogError(err)
	} else if current.Secret != r.accessKey.Secret {
		return nil, s3err.AccessDenied.Errorf("the secret of the access key was replaced during the request")
	}
	return current, r.checkValidity(current, r.config.Now())
}

// recheckAccessKey fails unless every decision that was based on r.accessKey still holds.
func (r *request) recheckAccessKey(ctx context.Context) error {
	current, err := r.reloadAccessKey(ctx)
	if err == nil && !current.HasSamePermissions(r.accessKey) {
		return errPermissionsChanged
	}
	return err
}

func checkExpiry(accessKey *catalog.AccessKey, now time.Time) error {
	if accessKey.IsExpired(now) {
		return s3err.InvalidAccessKeyID.Errorf("the access key expired at %s", accessKey.Expires.Format(time.RFC3339))
	}
	return nil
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
			r.Headers = append(r.Headers, httpheader.Field{Name: name, Value: parameter.Value})
		} else if value != strings.TrimSpace(parameter.Value) && name != "x-amz-date" {
			return s3err.InvalidArgument.Errorf("header %.64q differs from the query parameter of that name", name)
		}
	}
	return nil
}

func (s *Server) getBucket(name string) (*catalog.Bucket, error) {
	if !catalog.IsValidBucketName(name) {
		return nil, convertCatalogError(catalog.ErrNoSuchBucket)
	}
	bucket, err := s.config.Catalog.GetBucket(context.Background(), name)
	if err != nil {
		return nil, convertCatalogError(err)
	}
	return bucket, nil
}

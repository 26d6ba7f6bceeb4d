package s3

import (
	"cmp"
	"net/http"

	"ecstore/internal/base/format"
	"ecstore/internal/control/catalog"
	"ecstore/internal/proxy/s3/policy"
	"ecstore/internal/s3api/lifecycle"
	"ecstore/internal/s3api/s3err"
	"ecstore/internal/s3api/uri"
)

// No rule has a transition, so AWS's default is the only value of this header.
const (
	transitionSizeHeader  = "x-amz-transition-default-minimum-object-size"
	defaultTransitionSize = "all_storage_classes_128K"
)

func (s *Server) putBucketLifecycle(r *request) error {
	if value := r.Headers.Get(transitionSizeHeader); value != "" && value != defaultTransitionSize {
		return s3err.NotImplemented.Errorf("header %s with value %.64q is not supported", transitionSizeHeader, value)
	}
	body, err := r.readBody(lifecycle.MaxSize)
	if err != nil {
		return err
	}
	configuration, err := lifecycle.Parse(string(body))
	if err != nil {
		return err
	}
	if configuration.HasVersionActions() {
		if err := s.config.Store.GetClusterVersion().Require(format.Version4, "a rule for versions or delete markers"); err != nil {
			return s3err.NotImplemented.Errorf("%v", err)
		}
	}
	document, err := configuration.Encode()
	if err != nil {
		return err
	}
	r.AddHeader(transitionSizeHeader, defaultTransitionSize)
	return s.updateLifecycle(r, http.StatusOK, document)
}

// updateLifecycle waits for the other proxies if they apply the rules. Storage servers read the rules from the control plane.
func (s *Server) updateLifecycle(r *request, status int, document string) error {
	update := func(bucket *catalog.Bucket) { bucket.Lifecycle = document }
	if r.bucket.IsVersioned() {
		return s.updateBucketAccess(r, status, update)
	}
	return s.updateBucket(r, status, update)
}

func (s *Server) getBucketLifecycle(r *request) error {
	if r.bucket.Lifecycle == "" {
		return s3err.NoSuchLifecycleConfiguration.Errorf("bucket %q has no lifecycle configuration", r.bucketName)
	}
	r.AddHeader(transitionSizeHeader, defaultTransitionSize)
	return r.sendDocument("LifecycleConfiguration", s.getRules(r.bucket).lifecycle)
}

func (s *Server) deleteBucketLifecycle(r *request) error {
	return s.updateLifecycle(r, http.StatusNoContent, "")
}

// addExpirationHeader requires the permission to read tags, because the rule can reveal them.
func (s *Server) addExpirationHeader(r *request, v *version) {
	if r.bucket.Lifecycle == "" || !s.isAllowed(r.caller, r.bucket, policy.GetObjectTagging, r.key) {
		return
	}
	object := lifecycle.Object{Key: r.key, Size: v.size, TagQuery: v.tags.Query, Written: cmp.Or(v.storedTime, v.headers.LastModified)}
	if expiry, rule := s.getRules(r.bucket).lifecycle.FindExpiration(&object); rule != nil {
		value := expiry.AppendFormat(append(r.BeginHeader("x-amz-expiration"), `expiry-date="`...), http.TimeFormat)
		r.EndHeader(append(uri.AppendEscaped(append(value, `", rule-id="`...), rule.ID), '"'))
	}
}

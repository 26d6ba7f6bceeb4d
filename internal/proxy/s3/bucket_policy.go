package s3

import (
	"context"
	"io"
	"net/http"
	"runtime"
	"weak"

	"ecstore/internal/base/format"
	"ecstore/internal/control/catalog"
	"ecstore/internal/proxy/s3/cors"
	"ecstore/internal/proxy/s3/policy"
	"ecstore/internal/s3api/lifecycle"
	"ecstore/internal/s3api/notification"
	"ecstore/internal/s3api/s3err"
)

// bucketRules is the parsed form of a bucket's documents.
type bucketRules struct {
	// source is weak, so that the rules end with the catalog's record, whichever proxy deletes the bucket.
	source        weak.Pointer[catalog.Bucket]
	policy        *policy.Policy
	cors          *cors.Configuration
	lifecycle     *lifecycle.Configuration
	notifications *notification.Configuration
}

// getRules parses the documents once per change of bucket. A document that does not parse, which
// only another release can have stored, allows nothing.
func (s *Server) getRules(bucket *catalog.Bucket) *bucketRules {
	if cached, found := s.rules.Load(bucket.Name); found && cached.(*bucketRules).source.Value() == bucket {
		return cached.(*bucketRules)
	}
	rules := &bucketRules{source: weak.Make(bucket), policy: &policy.Policy{}, cors: &cors.Configuration{}, lifecycle: &lifecycle.Configuration{}}
	if parsed, err := policy.Parse(bucket.Name, bucket.Policy); err == nil {
		rules.policy = parsed
	} else if bucket.Policy != "" {
		s.config.Logger.Error("stored bucket policy is invalid", "bucket", bucket.Name, "error", err)
	}
	if parsed, err := cors.Parse(bucket.CORS); err == nil {
		rules.cors = parsed
	} else if bucket.CORS != "" {
		s.config.Logger.Error("stored CORS configuration is invalid", "bucket", bucket.Name, "error", err)
	}
	if parsed, err := lifecycle.Parse(bucket.Lifecycle); err == nil {
		rules.lifecycle = parsed
	} else if bucket.Lifecycle != "" {
		s.config.Logger.Error("stored lifecycle configuration is invalid", "bucket", bucket.Name, "error", err)
	}
	rules.notifications = &notification.Configuration{}
	if parsed, err := notification.Parse(bucket.Feed.Notifications); err == nil {
		rules.notifications = parsed
	} else if bucket.Feed.Notifications != "" {
		s.config.Logger.Error("stored notification configuration is invalid", "bucket", bucket.Name, "error", err)
	}
	s.rules.Store(bucket.Name, rules)
	runtime.AddCleanup(bucket, s.dropUnusedRules, bucket.Name)
	return rules
}

func (s *Server) dropUnusedRules(bucketName string) {
	if cached, found := s.rules.Load(bucketName); found && cached.(*bucketRules).source.Value() == nil {
		s.rules.CompareAndDelete(bucketName, cached)
	}
}

// updateBucket applies update and answers with status.
func (s *Server) updateBucket(r *request, status int, update func(*catalog.Bucket)) error {
	if err := s.updateConfiguration(r, update); err != nil {
		return convertCatalogError(err)
	}
	return r.sendStatus(status)
}

// updateBucketAccess also waits for the other proxies, even if update changes nothing: it may repeat a request that has not waited.
func (s *Server) updateBucketAccess(r *request, status int, update func(*catalog.Bucket)) error {
	err := s.updateConfiguration(r, update)
	if err == nil {
		err = s.config.Catalog.WaitForAllProxies(context.Background())
	}
	if err != nil {
		return convertCatalogError(err)
	}
	return r.sendStatus(status)
}

func (s *Server) updateConfiguration(r *request, update func(*catalog.Bucket)) error {
	return s.config.Catalog.UpdateBucket(r.newChangeContext(), r.bucket, func(bucket *catalog.Bucket) {
		update(bucket)
		bucket.ConfigurationVersion++
	})
}

func (s *Server) putBucketPolicy(r *request) error {
	body, err := r.readBody(policy.MaxSize)
	if err != nil {
		return err
	}
	parsed, err := policy.Parse(r.bucketName, string(body))
	if err != nil {
		return err
	}
	// A proxy of version 3 would discard the whole policy, and so refuse every anonymous read.
	if parsed.NamesAction(policy.GetObjectVersionTagging) {
		if err := s.config.Store.GetClusterVersion().Require(format.Version4, "a policy with s3:GetObjectVersionTagging"); err != nil {
			return err
		}
	}
	return s.updateBucketAccess(r, http.StatusNoContent, func(bucket *catalog.Bucket) { bucket.Policy = string(body) })
}

func (s *Server) getBucketPolicy(r *request) error {
	if r.bucket.Policy == "" {
		return s3err.NoSuchBucketPolicy.Errorf("bucket %q has no policy", r.bucketName)
	}
	return r.sendBody(http.StatusOK, jsonContentType, func(body io.Writer) error {
		_, err := io.WriteString(body, r.bucket.Policy)
		return err
	})
}

func (s *Server) deleteBucketPolicy(r *request) error {
	return s.updateBucketAccess(r, http.StatusNoContent, func(bucket *catalog.Bucket) { bucket.Policy = "" })
}

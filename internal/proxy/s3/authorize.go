package s3

import (
	"ecstore/internal/control/catalog"
	"ecstore/internal/object"
	"ecstore/internal/proxy/s3/policy"
	"ecstore/internal/s3api/s3err"
)

var errAccessDenied = s3err.AccessDenied.Errorf("Access Denied")

// authorizeRequest checks the action of r.operation on the resource in the request's target. A handler
// calls isAllowed for each further resource, such as the source of a copy.
func (s *Server) authorizeRequest(r *request) error {
	if r.bucketName == "" {
		// ListBuckets shows each caller only its own buckets.
		return requirePermission(r.accessKey != nil)
	}
	action, subject := r.operation.action, r.key
	if r.bucket == nil {
		return requirePermission(isAllowedByKey(r.accessKey, r.bucketName, action, ""))
	}
	if r.key == "" {
		subject = r.query.Get("prefix")
	}
	if action == policy.GetObject {
		r.canReadTags = s.isAllowed(r.accessKey, r.bucket, policy.GetObjectTagging, r.key)
		_, hasVersion := r.query.Lookup("versionId")
		action = getReadAction(hasVersion)
	}
	if s.isAllowed(r.accessKey, r.bucket, action, subject) {
		return nil
	}
	// A caller who may list a key learns that it does not exist, even without the permission to read it.
	if r.operation.action == policy.GetObject && s.isAllowed(r.accessKey, r.bucket, policy.ListBucket, r.key) {
		if _, err := s.readObject(r, object.GetRequest{Key: r.getStoreKey(), MetadataOnly: true}); err != nil {
			return err
		}
	}
	return errAccessDenied
}

func requirePermission(isAllowed bool) error {
	if !isAllowed {
		return errAccessDenied
	}
	return nil
}

func getReadAction(hasVersionID bool) policy.Action {
	if hasVersionID {
		return policy.GetObjectVersion
	}
	return policy.GetObject
}

// isAllowed reports whether the caller may perform any of actions on subject. accessKey is nil for an
// anonymous caller.
func (s *Server) isAllowed(accessKey *catalog.AccessKey, bucket *catalog.Bucket, actions policy.Action, subject string) bool {
	// As in AWS, the public-read ACL of a bucket opens its listings, not its objects.
	return isAllowedByKey(accessKey, bucket.Name, actions, subject) ||
		bucket.PublicRead && actions&(policy.ListBucket|policy.ListVersions) != 0 ||
		s.getRules(bucket).policy.Allows(actions, subject)
}

func isAllowedByKey(accessKey *catalog.AccessKey, bucketName string, actions policy.Action, subject string) bool {
	if accessKey == nil {
		return false
	}
	if accessKey.ReadOnly {
		actions &= policy.ReadActions
	}
	if len(accessKey.Buckets) == 0 {
		return actions != 0
	}
	coversBucket, coversSubject := accessKey.MatchScopes(bucketName, subject)
	return coversBucket && actions&policy.AuxiliaryActions != 0 || coversSubject && actions&(policy.ObjectActions|policy.ListingActions) != 0
}

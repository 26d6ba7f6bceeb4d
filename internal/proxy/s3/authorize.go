package s3

import (
	"ecstore/internal/control/catalog"
	"ecstore/internal/object"
	"ecstore/internal/proxy/s3/policy"
	"ecstore/internal/s3api/s3err"
)

var errAccessDenied = s3err.AccessDenied.Errorf("Access Denied")

// caller is the authenticated sender of a request. It may do what both its access key and its session policy allow.
type caller struct {
	// accessKey is nil for an anonymous caller. For temporary credentials, it is the key from which they derive.
	accessKey *catalog.AccessKey
	// sessionPolicy is nil unless the caller has temporary credentials with a policy.
	sessionPolicy *policy.SessionPolicy
}

// authorizeRequest checks the action of r.operation on the resource in the request's target. A handler
// calls isAllowed for each further resource, such as the source of a copy.
func (s *Server) authorizeRequest(r *request) error {
	if r.bucketName == "" {
		// ListBuckets shows each caller only its own buckets.
		return requirePermission(r.accessKey != nil && r.isAllowedBySession("", policy.ListBuckets, ""))
	}
	action, subject := r.operation.action, r.key
	if r.bucket == nil {
		return requirePermission(r.hasPermission(r.bucketName, action, ""))
	}
	if r.key == "" {
		subject = r.query.Get("prefix")
	}
	if action == policy.GetObject {
		r.canReadTags = s.isAllowed(r.caller, r.bucket, policy.GetObjectTagging, r.key)
		_, hasVersion := r.query.Lookup("versionId")
		action = getReadAction(hasVersion)
	}
	if r.bucket.IsVersioned() && r.operation.versionAction != 0 {
		if _, hasVersion := r.query.Lookup("versionId"); hasVersion {
			action, r.canReadTags = r.operation.versionAction, s.isAllowed(r.caller, r.bucket, policy.GetObjectVersionTagging, r.key)
		}
	}
	if r.sessionPolicy != nil && action == policy.PutObject && r.setsTags() && !r.isAllowedBySession(r.bucketName, policy.PutObjectTagging, r.key) {
		return s3err.AccessDenied.Errorf("the request sets tags, but the session policy does not allow s3:PutObjectTagging")
	}
	if s.isAllowed(r.caller, r.bucket, action, subject) {
		return nil
	}
	// A caller who may list a key learns that it does not exist, even without the permission to read it.
	if r.operation.action == policy.GetObject && (action == policy.GetObject || !r.bucket.IsVersioned()) && s.isAllowed(r.caller, r.bucket, policy.ListBucket, r.key) {
		headerOffset := r.MarkHeaders()
		if _, err := s.readObject(r, object.GetRequest{Key: r.getStoreKey(), MetadataOnly: true}); err != nil {
			return err
		} else if r.bucket.IsVersioned() {
			r.TruncateHeaders(headerOffset) // The caller must not learn the version ID.
		}
	}
	return errAccessDenied
}

// setsTags reports whether an upload or a copy specifies the tags of its object.
func (r *request) setsTags() bool {
	return r.Headers.Get("x-amz-tagging") != "" || r.hasBodyTags() || r.Headers.Get("x-amz-tagging-directive") == "REPLACE"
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

// isAllowed reports whether c may perform any of actions on subject.
func (s *Server) isAllowed(c caller, bucket *catalog.Bucket, actions policy.Action, subject string) bool {
	keyActions := actions
	if c.sessionPolicy != nil {
		var denied policy.Action
		keyActions, denied = c.sessionPolicy.Evaluate(actions, bucket.Name, subject)
		actions &^= denied
	}
	// As in AWS, the public-read ACL of a bucket opens its listings, not its objects.
	return isAllowedByKey(c.accessKey, bucket.Name, keyActions, subject) ||
		bucket.PublicRead && actions&(policy.ListBucket|policy.ListVersions) != 0 ||
		s.getRules(bucket).policy.Allows(actions, subject)
}

// hasPermission is isAllowed without the permissions that a bucket gives to everyone.
func (c caller) hasPermission(bucketName string, actions policy.Action, subject string) bool {
	if c.sessionPolicy != nil {
		actions, _ = c.sessionPolicy.Evaluate(actions, bucketName, subject)
	}
	return isAllowedByKey(c.accessKey, bucketName, actions, subject)
}

// isAllowedBySession checks only the session policy, for an action that follows from another one which the access key has.
func (c caller) isAllowedBySession(bucketName string, action policy.Action, subject string) bool {
	if c.sessionPolicy == nil {
		return true
	}
	allowed, _ := c.sessionPolicy.Evaluate(action, bucketName, subject)
	return allowed != 0
}

func isAllowedByKey(accessKey *catalog.AccessKey, bucketName string, actions policy.Action, subject string) bool {
	if accessKey == nil {
		return false
	}
	if accessKey.ReadOnly {
		actions &= policy.ReadActions
	}
	if accessKey.NoDelete {
		actions &^= policy.DeleteObject | policy.VersionRemovingActions
	} else if accessKey.NoDeleteVersions {
		actions &^= policy.VersionRemovingActions
	}
	if len(accessKey.Buckets) == 0 {
		return actions != 0
	}
	coversBucket, coversSubject := accessKey.MatchScopes(bucketName, subject)
	return coversBucket && actions&policy.AuxiliaryActions != 0 || coversSubject && actions&(policy.ObjectActions|policy.PrefixActions) != 0
}

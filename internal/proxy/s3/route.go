package s3

import (
	"strings"

	"ecstore/internal/protocol/stamp"
	"ecstore/internal/proxy/s3/policy"
	"ecstore/internal/s3api/feedapi"
	"ecstore/internal/s3api/s3err"
)

// level is the kind of resource that a request addresses.
type level uint8

const (
	serviceLevel level = iota
	bucketLevel
	objectLevel
)

// route selects an operation.
type route struct {
	level  level
	method string
	// selector is a subresource, with copySuffix if the request has x-amz-copy-source.
	selector string
}

const copySuffix = "+copy"

type operation struct {
	name   string
	route  route
	handle func(*Server, *request) error
	// action is the permission that the operation requires. Of several, one suffices.
	action policy.Action
	// versionAction replaces action in a request with a versionId in a versioned bucket. It is 0 if the operation accepts none.
	versionAction policy.Action
	// conditions has the preconditions of a write.
	conditions conditionHeaders
	// acceptsBodyTags says that the body may start with the tags of a new object.
	acceptsBodyTags bool
	// acceptsStamp says that the write may have stamp.WriteParameter.
	acceptsStamp bool
	// isFrequent marks the operations of the peak load. Their handlers must not retain a string of the request.
	isFrequent bool
	// index is the position in operations.
	index int
}

var (
	unknownOperation   = &operation{name: "Unknown"}
	preflightOperation = &operation{name: "Preflight", handle: (*Server).answerPreflight}

	createBucketRoute   = route{bucketLevel, "PUT", ""}
	deleteObjectsRoute  = route{bucketLevel, "POST", "delete"}
	completeUploadRoute = route{objectLevel, "POST", "uploadId"}
)

// operations is searched in order, so the most frequent ones come first.
var operations = []*operation{
	{name: "GetObject", route: route{objectLevel, "GET", ""}, handle: (*Server).getObject, action: policy.GetObject, versionAction: policy.GetObjectVersion, isFrequent: true},
	{name: "PutObject", route: route{objectLevel, "PUT", ""}, handle: (*Server).putObject, action: policy.PutObject, conditions: acceptsIfMatch | acceptsIfNoneMatch, acceptsBodyTags: true, isFrequent: true, acceptsStamp: true},
	{name: "PutObjectTagging", route: route{objectLevel, "PUT", "tagging"}, handle: (*Server).putObjectTagging, action: policy.PutObjectTagging, versionAction: policy.PutObjectVersionTagging, isFrequent: true, acceptsStamp: true},
	{name: "HeadObject", route: route{objectLevel, "HEAD", ""}, handle: (*Server).getObject, action: policy.GetObject, versionAction: policy.GetObjectVersion},
	{name: "DeleteObject", route: route{objectLevel, "DELETE", ""}, handle: (*Server).deleteObject, action: policy.DeleteObject, versionAction: policy.DeleteObjectVersion, conditions: acceptsIfMatch, acceptsStamp: true},
	{name: "GetStampedObject", route: route{objectLevel, "GET", stamp.ReadSubresource}, handle: (*Server).getStampedObject, action: policy.GetObject},
	{name: "HeadStampedObject", route: route{objectLevel, "HEAD", stamp.ReadSubresource}, handle: (*Server).getStampedObject, action: policy.GetObject},
	{name: "GetObjectTagging", route: route{objectLevel, "GET", "tagging"}, handle: (*Server).getObjectTagging, action: policy.GetObjectTagging, versionAction: policy.GetObjectVersionTagging},
	{name: "DeleteObjectTagging", route: route{objectLevel, "DELETE", "tagging"}, handle: (*Server).deleteObjectTagging, action: policy.DeleteObjectTagging, versionAction: policy.DeleteObjectVersionTagging},
	{name: "CopyObject", route: route{objectLevel, "PUT", "+copy"}, handle: (*Server).copyObject, action: policy.PutObject, conditions: acceptsIfMatch | acceptsIfNoneMatch},
	{name: "GetObjectAttributes", route: route{objectLevel, "GET", "attributes"}, handle: (*Server).getObjectAttributes, action: policy.GetObject, versionAction: policy.GetObjectVersion},
	{name: "GetObjectAcl", route: route{objectLevel, "GET", "acl"}, handle: (*Server).getObjectACL, action: policy.GetObjectACL, versionAction: policy.GetObjectVersionACL},
	{name: "PutObjectAcl", route: route{objectLevel, "PUT", "acl"}, handle: (*Server).putObjectACL, action: policy.PutObjectACL, versionAction: policy.PutObjectVersionACL},

	{name: "CreateMultipartUpload", route: route{objectLevel, "POST", "uploads"}, handle: (*Server).createMultipartUpload, action: policy.PutObject, acceptsBodyTags: true},
	{name: "UploadPart", route: route{objectLevel, "PUT", "uploadId"}, handle: (*Server).uploadPart, action: policy.PutObject},
	{name: "UploadPartCopy", route: route{objectLevel, "PUT", "uploadId+copy"}, handle: (*Server).uploadPartCopy, action: policy.PutObject},
	{name: "CompleteMultipartUpload", route: completeUploadRoute, handle: (*Server).completeMultipartUpload, action: policy.PutObject, conditions: acceptsIfMatch | acceptsIfNoneMatch, acceptsStamp: true},
	{name: "AbortMultipartUpload", route: route{objectLevel, "DELETE", "uploadId"}, handle: (*Server).abortMultipartUpload, action: policy.AbortUpload},
	{name: "ListParts", route: route{objectLevel, "GET", "uploadId"}, handle: (*Server).listParts, action: policy.ListParts},
	{name: "ListMultipartUploads", route: route{bucketLevel, "GET", "uploads"}, handle: (*Server).listMultipartUploads, action: policy.ListUploads},

	{name: "ListObjects", route: route{bucketLevel, "GET", ""}, handle: (*Server).listObjects, action: policy.ListBucket},
	{name: "ListObjectsV2", route: route{bucketLevel, "GET", "list-type"}, handle: (*Server).listObjectsV2, action: policy.ListBucket},
	{name: "ListObjectVersions", route: route{bucketLevel, "GET", "versions"}, handle: (*Server).listObjectVersions, action: policy.ListVersions},
	{name: "DeleteObjects", route: deleteObjectsRoute, handle: (*Server).deleteObjects, action: policy.SubmitDeletions},
	{name: "StartCopyRun", route: route{bucketLevel, "POST", copyRunName}, handle: (*Server).startCopyRun, action: policy.UseCopyRun},
	{name: "GetCopyRun", route: route{bucketLevel, "GET", copyRunName}, handle: (*Server).getCopyRun, action: policy.UseCopyRun},

	{name: "ListBuckets", route: route{serviceLevel, "GET", ""}, handle: (*Server).listBuckets},
	{name: "CreateBucket", route: createBucketRoute, handle: (*Server).createBucket, action: policy.CreateBucket | policy.RepeatCreateBucket},
	{name: "HeadBucket", route: route{bucketLevel, "HEAD", ""}, handle: (*Server).headBucket, action: policy.ProbeBucket | policy.ListBucket},
	{name: "DeleteBucket", route: route{bucketLevel, "DELETE", ""}, handle: (*Server).deleteBucket, action: policy.DeleteBucket},
	{name: "GetBucketLocation", route: route{bucketLevel, "GET", "location"}, handle: (*Server).getBucketLocation, action: policy.GetBucketLocation},
	{name: "GetBucketVersioning", route: route{bucketLevel, "GET", "versioning"}, handle: (*Server).getBucketVersioning, action: policy.GetBucketVersioning},
	{name: "PutBucketVersioning", route: route{bucketLevel, "PUT", "versioning"}, handle: (*Server).putBucketVersioning, action: policy.PutBucketVersioning},
	{name: "GetObjectLockConfiguration", route: route{bucketLevel, "GET", "object-lock"}, handle: (*Server).getObjectLockConfiguration, action: policy.GetObjectLockConfiguration},
	{name: "GetBucketPolicy", route: route{bucketLevel, "GET", "policy"}, handle: (*Server).getBucketPolicy, action: policy.GetBucketPolicy},
	{name: "PutBucketPolicy", route: route{bucketLevel, "PUT", "policy"}, handle: (*Server).putBucketPolicy, action: policy.PutBucketPolicy},
	{name: "DeleteBucketPolicy", route: route{bucketLevel, "DELETE", "policy"}, handle: (*Server).deleteBucketPolicy, action: policy.DeleteBucketPolicy},
	{name: "GetBucketCors", route: route{bucketLevel, "GET", "cors"}, handle: (*Server).getBucketCORS, action: policy.GetBucketCORS},
	{name: "PutBucketCors", route: route{bucketLevel, "PUT", "cors"}, handle: (*Server).putBucketCORS, action: policy.PutBucketCORS},
	{name: "DeleteBucketCors", route: route{bucketLevel, "DELETE", "cors"}, handle: (*Server).deleteBucketCORS, action: policy.PutBucketCORS},
	{name: "GetBucketTagging", route: route{bucketLevel, "GET", "tagging"}, handle: (*Server).getBucketTagging, action: policy.GetBucketTagging},
	{name: "PutBucketTagging", route: route{bucketLevel, "PUT", "tagging"}, handle: (*Server).putBucketTagging, action: policy.PutBucketTagging},
	{name: "DeleteBucketTagging", route: route{bucketLevel, "DELETE", "tagging"}, handle: (*Server).deleteBucketTagging, action: policy.PutBucketTagging},
	{name: "GetBucketLifecycleConfiguration", route: route{bucketLevel, "GET", "lifecycle"}, handle: (*Server).getBucketLifecycle, action: policy.GetBucketLifecycle},
	{name: "PutBucketLifecycleConfiguration", route: route{bucketLevel, "PUT", "lifecycle"}, handle: (*Server).putBucketLifecycle, action: policy.PutBucketLifecycle},
	{name: "DeleteBucketLifecycle", route: route{bucketLevel, "DELETE", "lifecycle"}, handle: (*Server).deleteBucketLifecycle, action: policy.PutBucketLifecycle},
	{name: "GetBucketAcl", route: route{bucketLevel, "GET", "acl"}, handle: (*Server).getBucketACL, action: policy.GetBucketACL},
	{name: "PutBucketAcl", route: route{bucketLevel, "PUT", "acl"}, handle: (*Server).putBucketACL, action: policy.PutBucketACL},

	{name: "GetBucketNotificationConfiguration", route: route{bucketLevel, "GET", "notification"}, handle: (*Server).getBucketNotification, action: policy.GetBucketNotification},
	{name: "PutBucketNotificationConfiguration", route: route{bucketLevel, "PUT", "notification"}, handle: (*Server).putBucketNotification, action: policy.PutBucketNotification},
	{name: "GetBucketFeed", route: route{bucketLevel, "GET", feedapi.FeedSubresource}, handle: (*Server).getFeed, action: policy.GetBucketNotification},
	{name: "PutBucketFeed", route: route{bucketLevel, "PUT", feedapi.FeedSubresource}, handle: (*Server).putFeed, action: policy.PutBucketNotification},
	{name: "DeleteBucketFeed", route: route{bucketLevel, "DELETE", feedapi.FeedSubresource}, handle: (*Server).deleteFeed, action: policy.PutBucketNotification},
	{name: "GetChanges", route: route{bucketLevel, "GET", feedapi.ChangesSubresource}, handle: (*Server).getChanges, action: policy.ReadChanges},
	{name: "GetChangeStream", route: route{bucketLevel, "GET", watchParameter}, handle: (*Server).watchBucket, action: policy.ReadChanges},
	{name: "GetCursor", route: route{bucketLevel, "GET", feedapi.CursorSubresource}, handle: (*Server).getCursor, action: policy.ReadChanges},
	{name: "PutCursor", route: route{bucketLevel, "PUT", feedapi.CursorSubresource}, handle: (*Server).putCursor, action: policy.PutCursor},
	{name: "DeleteCursor", route: route{bucketLevel, "DELETE", feedapi.CursorSubresource}, handle: (*Server).deleteCursor, action: policy.PutCursor},

	stsOperation,
	preflightOperation,
	unknownOperation,
}

func init() {
	for index, operation := range operations {
		operation.index = index
	}
}

// isSubresource reports whether a query parameter selects an operation of S3, supported or not.
// Other unknown parameters, such as x-id or a cache buster, are ignored.
func isSubresource(name string) bool {
	switch name {
	case "abac", "accelerate", "acl", "analytics", "annotation", "attributes", "cors", "delete", "encryption",
		"intelligent-tiering", "inventory", "legal-hold", "lifecycle", "list-type", "location", "logging",
		"metadataAnnotationTable", "metadataConfiguration", "metadataInventoryTable", "metadataJournalTable", "metadataTable", "metrics",
		"notification", "object-lock", "ownershipControls", "policy", "policyStatus", "publicAccessBlock",
		"renameObject", "replication", "requestPayment", "restore", "retention", "select", "session", "tagging",
		"torrent", "uploadId", "uploads", "versioning", "versions", "website", copyRunName, stamp.ReadSubresource,
		feedapi.FeedSubresource, feedapi.ChangesSubresource, feedapi.CursorSubresource:
		return true
	}
	return false
}

func (r *request) selectOperation() error {
	if r.Method == "OPTIONS" && r.bucketName != "" {
		r.operation = preflightOperation
		return nil
	}
	selected := route{level: objectLevel, method: r.Method}
	if r.bucketName == "" {
		if r.isSTSCall() {
			r.operation = stsOperation
			return nil
		}
		selected.level = serviceLevel
	} else if r.key == "" {
		selected.level = bucketLevel
	}
	for _, parameter := range r.query {
		// watchParameter is repeated for each kind of event, and is an ordinary parameter for an object.
		startsWatch := selected.level != objectLevel && parameter.Name == watchParameter && selected.selector != watchParameter
		if !isSubresource(parameter.Name) && !startsWatch {
			continue
		}
		if selected.selector != "" {
			return s3err.InvalidArgument.Errorf("subresources %q and %q conflict", selected.selector, parameter.Name)
		}
		selected.selector = parameter.Name
	}
	if r.Method == "PUT" && r.hasCopySource() {
		selected.selector += copySuffix
	}
	for _, operation := range operations {
		if operation.route == selected {
			r.operation = operation
			return nil
		}
	}
	if selected == (route{bucketLevel, "POST", ""}) {
		return s3err.NotImplemented.Errorf("form uploads (POST Object) are not supported; use a presigned PUT URL, or temporary credentials")
	}
	if selected.selector != "" {
		return s3err.NotImplemented.Errorf("%.16s with subresource %q is not supported", r.Method, selected.selector)
	}
	return s3err.MethodNotAllowed.Errorf("method %.16q is not allowed on this resource", r.Method)
}

// hasCopySource also looks at the query, where a presigned URL can carry the header.
func (r *request) hasCopySource() bool {
	for _, parameter := range r.query {
		if strings.EqualFold(parameter.Name, "x-amz-copy-source") {
			return true
		}
	}
	_, found := r.Headers.Lookup("x-amz-copy-source")
	return found
}

// isWrite reports whether the request can change anything.
func (r *request) isWrite() bool { return r.Method != "GET" && r.Method != "HEAD" }

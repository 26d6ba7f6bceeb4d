package s3

import (
	"strings"

	"ecstore/internal/s3/s3err"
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
	// index is the position in operations.
	index int
}

var unknownOperation = &operation{name: "Unknown"}

var operations = []*operation{
	unknownOperation,
	{name: "GetObject", route: route{objectLevel, "GET", ""}, handle: (*Server).getObject},
	{name: "PutObject", route: route{objectLevel, "PUT", ""}, handle: (*Server).putObject},
	{name: "PutObjectTagging", route: route{objectLevel, "PUT", "tagging"}, handle: (*Server).putObjectTagging},
	{name: "HeadObject", route: route{objectLevel, "HEAD", ""}, handle: (*Server).getObject},
	{name: "DeleteObject", route: route{objectLevel, "DELETE", ""}, handle: (*Server).deleteObject},
	{name: "GetObjectTagging", route: route{objectLevel, "GET", "tagging"}, handle: (*Server).getObjectTagging},
	{name: "DeleteObjectTagging", route: route{objectLevel, "DELETE", "tagging"}, handle: (*Server).deleteObjectTagging},

	{name: "ListBuckets", route: route{serviceLevel, "GET", ""}, handle: (*Server).listBuckets},
	{name: "CreateBucket", route: createBucketRoute, handle: (*Server).createBucket},
	{name: "HeadBucket", route: route{bucketLevel, "HEAD", ""}, handle: (*Server).headBucket},
	{name: "DeleteBucket", route: route{bucketLevel, "DELETE", ""}, handle: (*Server).deleteBucket},
	{name: "GetBucketLocation", route: route{bucketLevel, "GET", "location"}, handle: (*Server).getBucketLocation},
	{name: "GetBucketVersioning", route: route{bucketLevel, "GET", "versioning"}, handle: (*Server).getBucketVersioning},
	{name: "GetObjectLockConfiguration", route: route{bucketLevel, "GET", "object-lock"}, handle: (*Server).getObjectLockConfiguration},
}

var createBucketRoute = route{bucketLevel, "PUT", ""}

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
		"metadataConfiguration", "metadataInventoryTable", "metadataJournalTable", "metadataTable", "metrics",
		"notification", "object-lock", "ownershipControls", "policy", "policyStatus", "publicAccessBlock",
		"renameObject", "replication", "requestPayment", "restore", "retention", "select", "session", "tagging",
		"torrent", "uploadId", "uploads", "versioning", "versions", "website":
		return true
	}
	return false
}

func (r *request) selectOperation() error {
	selected := route{level: objectLevel, method: r.Method}
	if r.bucketName == "" {
		selected.level = serviceLevel
	} else if r.key == "" {
		selected.level = bucketLevel
	}
	for _, parameter := range r.query {
		if !isSubresource(parameter.Name) {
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
	if selected.selector != "" || selected == (route{bucketLevel, "POST", ""}) {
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

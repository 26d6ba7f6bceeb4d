package s3

import (
	"slices"
	"strings"

	"ecstore/internal/base/format"
	"ecstore/internal/proxy/s3/sigv4"
	"ecstore/internal/s3api/httpheader"
	"ecstore/internal/s3api/s3err"
)

const (
	// ownerID is the one account that owns every bucket and object.
	ownerID = "ecstore"
	// storageClass is the class of every object.
	storageClass = "STANDARD"
)

// acceptedStorageClasses differ from storageClass only in their price, or in promising less.
var acceptedStorageClasses = []string{storageClass, "REDUCED_REDUNDANCY", "STANDARD_IA", "ONEZONE_IA", "INTELLIGENT_TIERING", "GLACIER_IR"}

// unsupportedPrefixes start the names of headers whose features the server does not have.
var unsupportedPrefixes = []string{
	"x-amz-server-side-encryption", "x-amz-copy-source-server-side-encryption", "x-amz-object-lock-",
	"x-amz-grant-", "x-amz-website-redirect-location", "x-amz-write-offset-bytes", "x-amz-if-match-",
	"x-amz-mfa", "x-amz-rename-source",
}

// rejectUnsupported refuses a request that would otherwise succeed with part of it ignored.
func (r *request) rejectUnsupported() error {
	for _, header := range r.Headers {
		if err := r.checkHeader(header); err != nil {
			return err
		}
	}
	for _, parameter := range r.query {
		if parameter.Name == "versionId" {
			if err := r.selectVersion(parameter.Value); err != nil {
				return err
			}
		}
	}
	if _, found := r.query.Lookup("partNumber"); found && r.isWrite() && !strings.HasPrefix(r.operation.route.selector, "uploadId") {
		return s3err.InvalidArgument.Errorf("partNumber requires uploadId")
	}
	return nil
}

func (r *request) checkHeader(header httpheader.Field) error {
	// Clients send an option that is not configured as an empty header.
	if header.Value == "" && strings.HasPrefix(header.Name, "x-amz-") {
		return nil
	}
	isSupported := true
	switch header.Name {
	case "host", "authorization", "x-amz-date", "x-amz-content-sha256":
	case "x-amz-copy-source-if-modified-since", "x-amz-copy-source-if-unmodified-since":
		// HTTP makes a read ignore an invalid date or a list of dates. A copy would then overwrite its destination.
		dates := r.joinHeader(header.Name)
		if _, isValid := parseDate(dates); !isValid {
			return s3err.InvalidArgument.Errorf("%s %.64q is not one HTTP date", header.Name, dates)
		}
	case "x-amz-object-lock-legal-hold":
		isSupported = header.Value == "OFF"
	case sigv4.TaggingLengthHeader:
		// Below version 4, an older proxy would store the tags as a part of the object.
		isSupported = r.operation.acceptsBodyTags && r.config.Store.GetClusterVersion() >= format.Version4
	case "content-range":
		isSupported = !r.isWrite()
	case "x-amz-storage-class":
		isSupported = slices.Contains(acceptedStorageClasses, header.Value)
	case "x-amz-bucket-object-lock-enabled":
		isSupported = strings.EqualFold(header.Value, "false")
	case "x-amz-object-ownership":
		isSupported = header.Value == "ObjectWriter" || header.Value == "BucketOwnerPreferred"
	case "x-amz-acl":
		// With one owner, the bucket-owner ACLs mean the same as private.
		isSupported = header.Value == "private" || header.Value == "bucket-owner-full-control" ||
			header.Value == "bucket-owner-read" || header.Value == "public-read"
	case sessionTokenHeader:
		if r.session == nil {
			return s3err.InvalidToken.Errorf("the request has a session token, but is not signed with temporary credentials of this cluster")
		}
	case "x-amz-expected-bucket-owner", "x-amz-source-expected-bucket-owner":
		if header.Value != ownerID {
			return s3err.AccessDenied.Errorf("%s is %.64q, but the owner is %q", header.Name, header.Value, ownerID)
		}
	default:
		isSupported = !strings.HasPrefix(header.Name, "x-amz-") || !slices.ContainsFunc(unsupportedPrefixes,
			func(prefix string) bool { return strings.HasPrefix(header.Name, prefix) })
	}
	if isSupported {
		return nil
	}
	// The value of an encryption header can be a key, which must not reach the log.
	if strings.Contains(header.Name, "encryption") {
		return s3err.NotImplemented.Errorf("header %.80s is not supported", header.Name)
	}
	return s3err.NotImplemented.Errorf("header %.80q with value %.64q is not supported", header.Name, header.Value)
}

package bucketcopy

import (
	"encoding/hex"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"ecstore/internal/protocol/stamp"
)

const (
	metadataPrefix = "X-Amz-Meta-"
	// sourceETagHeader holds the original's ETag in a copy whose own ETag differs from it.
	sourceETagHeader = metadataPrefix + "Ecstore-Source-Etag"
	// copyETagHeader holds the copy's own ETag, because a client may write other bytes with the metadata that it has read.
	copyETagHeader = metadataPrefix + "Ecstore-Copy-Etag"
)

var standardHeaders = []string{"Cache-Control", "Content-Disposition", "Content-Encoding", "Content-Language", "Content-Type", "Expires"}

// description is everything about an object but its bytes.
type description struct {
	size             int64
	etag, sourceETag string
	// md5 is nil if the ETag is not the MD5 of the bytes.
	md5 []byte
	// isStaticLargeObject says that a Swift manifest has the MD5s of the segments.
	isStaticLargeObject bool
	// headers has the standard headers and the metadata, by their canonical S3 names.
	headers, tags map[string]string
	// stamp is that of the state, and storedStamp the one with which it was written. They are also set with errNotFound, and only if the Bucket uses stamps.
	stamp, storedStamp stamp.Stamp
	hasLocalTags       bool
	// age is that of stamp.AgeHeader, or nil if the response lacks it.
	age *time.Duration
}

// parseDescription reads a response to GET or HEAD whose metadata names start with responseMetadataPrefix.
func parseDescription(header http.Header, responseMetadataPrefix string) (description, error) {
	size, err := strconv.ParseInt(header.Get("Content-Length"), 10, 64)
	if err != nil {
		return description{}, fmt.Errorf("Content-Length of the response: %w", err)
	}
	d := description{size: size, etag: strings.Trim(header.Get("Etag"), `"`), headers: map[string]string{}}
	if digest, err := hex.DecodeString(d.etag); err == nil && len(digest) == 16 {
		d.md5 = digest
	}
	for _, name := range standardHeaders {
		if value := header.Get(name); value != "" {
			d.headers[name] = value
		}
	}
	// Some stores keep the token that described the upload's framing, and no store accepts it for a plain body.
	if encodings := normalizeHeaders(d.headers)["Content-Encoding"]; encodings == "" {
		delete(d.headers, "Content-Encoding")
	} else if strings.Contains(strings.ToLower(d.headers["Content-Encoding"]), "aws-chunked") {
		d.headers["Content-Encoding"] = encodings
	}
	for name, values := range header {
		if suffix, isMetadata := strings.CutPrefix(name, responseMetadataPrefix); isMetadata {
			d.headers[metadataPrefix+suffix] = strings.Join(values, ",")
		}
	}
	if d.headers[copyETagHeader] == d.etag {
		d.sourceETag = d.headers[sourceETagHeader]
	}
	delete(d.headers, sourceETagHeader)
	delete(d.headers, copyETagHeader)
	return d, nil
}

// isCopyOf compares the bytes and the headers, but not the tags.
func (d description) isCopyOf(original description) bool {
	hasSameBytes := original.etag != "" && (d.etag == original.etag || d.sourceETag == original.etag) ||
		original.sourceETag != "" && d.etag == original.sourceETag
	return hasSameBytes && d.size == original.size && d.hasHeadersOf(original)
}

func (d description) hasHeadersOf(original description) bool {
	return maps.Equal(normalizeHeaders(d.headers), normalizeHeaders(original.headers))
}

// normalizeHeaders applies the changes that S3 makes to the headers of an upload, and that no further upload would undo.
func normalizeHeaders(headers map[string]string) map[string]string {
	normalized := map[string]string{"Content-Type": "binary/octet-stream"}
	maps.Copy(normalized, headers)
	encodings := slices.DeleteFunc(strings.Split(headers["Content-Encoding"], ","), func(encoding string) bool {
		return strings.EqualFold(strings.TrimSpace(encoding), "aws-chunked")
	})
	normalized["Content-Encoding"] = strings.TrimSpace(strings.Join(encodings, ","))
	return normalized
}

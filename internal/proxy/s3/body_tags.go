package s3

import (
	"io"
	"strconv"

	"ecstore/internal/object"
	"ecstore/internal/proxy/s3/sigv4"
	"ecstore/internal/s3api/metadata"
	"ecstore/internal/s3api/s3err"
)

// maxBodyTagsLength exceeds the 34,579 bytes of the largest tag set in which every byte is percent-encoded.
const maxBodyTagsLength = 36 << 10

// hasBodyTags reports whether the body starts with the tags of the new object, in the form of x-amz-tagging. The
// largest tag set does not fit in a request head, and a second request would publish the bytes without their tags.
func (r *request) hasBodyTags() bool {
	_, hasHeader := r.Headers.Lookup(sigv4.TaggingLengthHeader)
	return hasHeader
}

// readBodyTags returns the tags register, and leaves only the bytes of the object in body. The tags count toward
// x-amz-content-sha256, which covers the request, but not toward the digests that describe the object.
func (r *request) readBodyTags(body *payload) (string, error) {
	if _, hasHeaderTags := r.Headers.Lookup("x-amz-tagging"); hasHeaderTags {
		return "", s3err.InvalidArgument.Errorf("the request has both x-amz-tagging and %s", sigv4.TaggingLengthHeader)
	}
	text := r.Headers.Get(sigv4.TaggingLengthHeader)
	maxLength := min(body.size, maxBodyTagsLength)
	length, err := strconv.ParseInt(text, 10, 64)
	if err != nil || length < 0 || length > maxLength {
		return "", s3err.InvalidArgument.Errorf("%s %.64q is not between 0 and %d", sigv4.TaggingLengthHeader, text, maxLength)
	}
	if !r.ChargeMemory(int(length)) {
		return "", object.ErrOverloaded
	}
	encoded := make([]byte, length)
	if _, err := io.ReadFull(&payload{source: body.source, size: length, sha256Hash: body.sha256Hash}, encoded); err != nil {
		return "", err
	}
	body.size -= length
	return metadata.ParseTaggingHeader(string(encoded))
}

// readUploadTags is readBodyTags for CreateMultipartUpload, whose body has nothing but the tags.
func (r *request) readUploadTags() (string, error) {
	body, err := r.openUpload()
	if err != nil {
		return "", err
	}
	tags, err := r.readBodyTags(body)
	if err != nil {
		return "", err
	}
	if body.size != 0 {
		return "", s3err.InvalidArgument.Errorf("the body of %s has %d bytes after its tags", r.operation.name, body.size)
	}
	if _, err := body.finish(0); err != nil {
		return "", err
	}
	// The store writes the record of an upload without a client, and the tags may have arrived after a revocation.
	if r.isAbandoned() {
		return "", object.ErrAbandoned
	}
	return tags, nil
}

package bucketcopy

import (
	"bytes"
	"context"
	"crypto/md5"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/aws/smithy-go/encoding/httpbinding"
	"github.com/aws/smithy-go/middleware"
	smithyhttp "github.com/aws/smithy-go/transport/http"

	"ecstore/internal/protocol/stamp"
)

// destinationWrite is one change of a key of the destination.
type destinationWrite struct {
	*Bucket
	key string
	// presentETag is that of the version that the write replaces, or empty if the key was absent.
	presentETag string
	// runToken is the result of a call of getRunToken that has preceded the read of the source.
	runToken string
	// stamp, unless it is zero, takes the place of presentETag. replaces is the value of stamp.ReplacesParameter, or empty.
	stamp    stamp.Stamp
	replaces string
	// expected is the value of stamp.ExpectedParameter, or empty. lostOffset, unless it is nil, is that of stamp.LostParameter.
	expected   string
	lostOffset *int64
	// partSizes, between two clusters, has the parts of the source's object, so that the copy has its ETag. If the source does
	// not know them, originalETag is the value of stamp.ETagParameter.
	partSizes    []int64
	originalETag string
}

// addCondition is the option of the request that replaces the object.
func (w destinationWrite) addCondition(options *s3.Options) {
	if w.stamp.IsZero() {
		requireETag(w.presentETag)(options)
	}
	if w.usesStamps {
		AddQuery(w.formatStampQuery())(options)
	}
}

func (w destinationWrite) putTags(ctx context.Context, tags map[string]string) error {
	tagging := &types.Tagging{TagSet: []types.Tag{}}
	for name, value := range tags {
		tagging.TagSet = append(tagging.TagSet, types.Tag{Key: &name, Value: &value})
	}
	_, err := w.client.PutObjectTagging(ctx, &s3.PutObjectTaggingInput{Bucket: &w.name, Key: w.formatKey(w.key), Tagging: tagging}, w.addRunToken)
	return err
}

func (w destinationWrite) deleteObject(ctx context.Context) error {
	_, err := w.client.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: &w.name, Key: w.formatKey(w.key)}, w.addCondition, w.addRunToken)
	return err
}

// streamBody lets the SDK send a body that it cannot read twice.
var streamBody = s3.WithAPIOptions(v4.SwapComputePayloadSHA256ForUnsignedPayloadMiddleware)

func setHeaders(headers map[string]string) func(*s3.Options) {
	return func(options *s3.Options) {
		for name, value := range headers {
			setHeader := smithyhttp.SetHeaderValue
			// The SDK would sign the value without its Unicode spaces. Only x-amz-* has to be signed.
			if strings.TrimSpace(value) != value && slices.Contains(standardHeaders, name) {
				setHeader = setUnsignedHeader
			}
			options.APIOptions = append(options.APIOptions, setHeader(name, value))
		}
	}
}

func setUnsignedHeader(name, value string) func(*middleware.Stack) error {
	editHeader := func(id string, edit func(http.Header)) middleware.FinalizeMiddleware {
		return middleware.FinalizeMiddlewareFunc(id+name,
			func(ctx context.Context, input middleware.FinalizeInput, next middleware.FinalizeHandler) (middleware.FinalizeOutput, middleware.Metadata, error) {
				edit(input.Request.(*smithyhttp.Request).Header)
				return next.HandleFinalize(ctx, input)
			})
	}
	return func(stack *middleware.Stack) error {
		return errors.Join(
			stack.Finalize.Add(editHeader("Remove", func(header http.Header) { header.Del(name) }), middleware.Before),
			stack.Finalize.Add(editHeader("Set", func(header http.Header) { header.Set(name, value) }), middleware.After))
	}
}

// requireETag makes a write conditional. An empty etag requires that the key does not exist.
func requireETag(etag string) func(*s3.Options) { return setHeaders(formatETagCondition(etag)) }

func formatETagCondition(etag string) map[string]string {
	if etag == "" {
		return map[string]string{"If-None-Match": "*"}
	}
	return map[string]string{"If-Match": `"` + etag + `"`}
}

// putObject publishes the bytes, headers and tags of original together, and returns the ETag of the copy.
func (w destinationWrite) putObject(ctx context.Context, original description, body io.Reader) (etag string, err error) {
	switch {
	case !original.hasLongTags():
		etag, err = w.uploadObject(ctx, original, body, sendTagsInHead(original.tags))
	case w.usesStamps || w.runToken != "": // A store that has either also accepts tags in the body.
		etag, err = w.uploadObject(ctx, original, body, sendTagsInBody(original.tags))
	case original.size <= maxCopyObjectSize:
		etag, err = w.uploadThroughTemporaryKey(ctx, original, body)
	default:
		// No other request publishes such an object with its tags, so the key fails if the store refuses the head.
		etag, err = w.uploadObject(ctx, original, body, sendTagsInHead(original.tags))
	}
	etag = strings.Trim(etag, `"`)
	if err != nil || w.usesStamps {
		return etag, err
	}
	return etag, w.recordSourceETag(ctx, etag, original)
}

// uploadObject applies the option tags to the request that creates the object or its multipart upload.
func (w destinationWrite) uploadObject(ctx context.Context, original description, body io.Reader, tags func(*s3.Options)) (etag string, _ error) {
	if !w.usesStamps && original.size > w.PartSize {
		w.partSizes = w.divideIntoParts(original.size)
	}
	if len(w.partSizes) > 0 {
		return w.uploadInParts(ctx, original, body, tags)
	}
	return w.uploadWhole(ctx, original, body, tags)
}

func (b *Bucket) divideIntoParts(size int64) (partSizes []int64) {
	for offset := int64(0); offset < size; offset += b.PartSize {
		partSizes = append(partSizes, min(b.PartSize, size-offset))
	}
	return partSizes
}

func (w destinationWrite) formatCopySource() *string {
	return aws.String(httpbinding.EscapePath(w.name+"/"+*w.formatKey(w.key), false))
}

// getContentType is for the input of a request, without which the SDK removes that header for an empty body.
func (d description) getContentType() *string { return aws.String(d.headers["Content-Type"]) }

func (w destinationWrite) uploadWhole(ctx context.Context, original description, body io.Reader, tags func(*s3.Options)) (etag string, _ error) {
	input := &s3.PutObjectInput{Bucket: &w.name, Key: w.formatKey(w.key), Body: body, ContentLength: &original.size, ContentType: original.getContentType()}
	if original.md5 != nil {
		input.ContentMD5 = aws.String(base64.StdEncoding.EncodeToString(original.md5))
	}
	output, err := w.client.PutObject(ctx, input, streamBody, setHeaders(original.headers), tags, w.addCondition, w.addRunToken)
	if err != nil {
		return "", err
	}
	return aws.ToString(output.ETag), nil
}

func (w destinationWrite) uploadInParts(ctx context.Context, original description, body io.Reader, tags func(*s3.Options)) (etag string, err error) {
	upload, err := w.client.CreateMultipartUpload(ctx,
		&s3.CreateMultipartUploadInput{Bucket: &w.name, Key: w.formatKey(w.key), ContentType: original.getContentType()},
		streamBody, setHeaders(original.headers), tags, omitResponseKey)
	if err != nil {
		return "", err
	}
	defer func() {
		if err != nil {
			ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), abortTimeout)
			defer cancel()
			// If this fails too, the destination aborts the upload when it expires.
			w.client.AbortMultipartUpload(ctx, &s3.AbortMultipartUploadInput{Bucket: &w.name, Key: w.formatKey(w.key), UploadId: upload.UploadId})
		}
	}()
	digest := md5.New()
	if original.md5 != nil {
		body = io.TeeReader(body, digest)
	}
	var completed types.CompletedMultipartUpload
	for index, length := range w.partSizes {
		partNumber := int32(index + 1)
		part, err := w.client.UploadPart(ctx, &s3.UploadPartInput{
			Bucket: &w.name, Key: w.formatKey(w.key), UploadId: upload.UploadId, PartNumber: &partNumber,
			Body: io.LimitReader(body, length), ContentLength: &length,
		}, streamBody)
		if err != nil {
			return "", err
		}
		completed.Parts = append(completed.Parts, types.CompletedPart{PartNumber: &partNumber, ETag: part.ETag})
	}
	if actual := digest.Sum(nil); original.md5 != nil && !bytes.Equal(actual, original.md5) {
		return "", fmt.Errorf("the source's bytes have MD5 %x, but its ETag is %x", actual, original.md5)
	}
	output, err := w.client.CompleteMultipartUpload(ctx,
		&s3.CompleteMultipartUploadInput{Bucket: &w.name, Key: w.formatKey(w.key), UploadId: upload.UploadId, MultipartUpload: &completed},
		w.addCondition, w.addRunToken, omitResponseKey)
	if err != nil {
		return "", err
	}
	return aws.ToString(output.ETag), nil
}

// recordSourceETag adds the ETags to the metadata of the copy with etag, by a self-copy, since the upload could not know etag.
func (w destinationWrite) recordSourceETag(ctx context.Context, etag string, original description) error {
	sourceETag := original.etag
	if sourceETag == etag {
		sourceETag = original.sourceETag
	}
	if sourceETag == "" {
		return nil
	}
	_, err := w.client.CopyObject(ctx, &s3.CopyObjectInput{
		Bucket: &w.name, Key: w.formatKey(w.key), CopySource: w.formatCopySource(),
		CopySourceIfMatch: aws.String(`"` + etag + `"`), MetadataDirective: types.MetadataDirectiveReplace, ContentType: original.getContentType(),
	}, setHeaders(original.headers), setHeaders(map[string]string{sourceETagHeader: sourceETag, copyETagHeader: etag}), w.addRunToken)
	if getStatusCode(err) == http.StatusRequestHeaderFieldsTooLarge || getErrorCode(err) == "MetadataTooLarge" {
		return nil // The copy is complete without the record, which only saves the next run a transfer.
	}
	return err
}

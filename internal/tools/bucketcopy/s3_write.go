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
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/aws/smithy-go/encoding/httpbinding"
	"github.com/aws/smithy-go/middleware"
	smithyhttp "github.com/aws/smithy-go/transport/http"
)

// maxTaggingHeaderLength bounds the tags together with the stored headers. That leaves room in any store's request head for the longest key and the signature.
const maxTaggingHeaderLength = 3 << 10

// maxEcstoreTaggingHeaderLength leaves that room in the 24 KiB of ecstore.
const maxEcstoreTaggingHeaderLength = 20 << 10

// isHeadRefusal reports whether ecstore or its load balancer has refused a request head. A 400 with a request ID concerns the object instead.
func isHeadRefusal(err error) bool {
	refusal, ok := errors.AsType[*smithyhttp.ResponseError](err)
	return ok && (refusal.HTTPStatusCode() == http.StatusRequestHeaderFieldsTooLarge ||
		refusal.HTTPStatusCode() == http.StatusBadRequest && refusal.Response.Header.Get("X-Amz-Request-Id") == "")
}

// finishTags follows an upload without its tags. It outlasts ctx and retries, because the source may no longer have them later.
func (b *Bucket) finishTags(ctx context.Context, key string, tags map[string]string) error {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), requestTimeout)
	defer cancel()
	return retryAttempts(ctx, func(ctx context.Context, _ *time.Timer) error { return b.putTags(ctx, key, tags) })
}

func (b *Bucket) putTags(ctx context.Context, key string, tags map[string]string) error {
	tagging := &types.Tagging{TagSet: []types.Tag{}}
	for name, value := range tags {
		tagging.TagSet = append(tagging.TagSet, types.Tag{Key: &name, Value: &value})
	}
	_, err := b.client.PutObjectTagging(ctx, &s3.PutObjectTaggingInput{Bucket: &b.name, Key: b.formatKey(key), Tagging: tagging})
	return err
}

func (b *Bucket) deleteObject(ctx context.Context, key, presentETag string) error {
	_, err := b.client.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: &b.name, Key: b.formatKey(key)}, requireETag(presentETag))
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
func requireETag(etag string) func(*s3.Options) {
	if etag == "" {
		return setHeaders(map[string]string{"If-None-Match": "*"})
	}
	return setHeaders(map[string]string{"If-Match": `"` + etag + `"`})
}

// putObject replaces the version with presentETag. Tags that do not fit in the head follow in a request of their own.
func (b *Bucket) putObject(ctx context.Context, key, presentETag string, original description, body io.Reader) (etag string, _ error) {
	tags := url.Values{}
	for name, value := range original.tags {
		tags.Set(name, value)
	}
	headerLength := len(tags.Encode())
	for name, value := range original.headers {
		headerLength += 2*len(name) + len(value) // The signature repeats each name.
	}
	hasLongTags := len(tags) > 0 && headerLength > maxTaggingHeaderLength
	defersTags := hasLongTags && (headerLength > maxEcstoreTaggingHeaderLength || !b.isEcstore.Load() || b.refusesLongHeads.Load())
	if defersTags {
		clear(tags)
	}
	upload := b.uploadWhole
	if original.size > b.PartSize {
		upload = b.uploadInParts
	}
	etag, err := upload(ctx, key, original, body, setHeaders(map[string]string{"X-Amz-Tagging": tags.Encode()}), requireETag(presentETag))
	if hasLongTags && !defersTags && isHeadRefusal(err) {
		b.refusesLongHeads.Store(true)
		return "", fmt.Errorf("an upload with header_length=%d got status %d", headerLength, getStatusCode(err)) // This error is retried.
	}
	if etag = strings.Trim(etag, `"`); err == nil && defersTags {
		err = b.finishTags(ctx, key, original.tags)
	}
	if err == nil {
		err = b.recordSourceETag(ctx, key, etag, original)
	}
	return etag, err
}

// getContentType is for the input of a request, without which the SDK removes that header for an empty body.
func (d description) getContentType() *string { return aws.String(d.headers["Content-Type"]) }

func (b *Bucket) uploadWhole(ctx context.Context, key string, original description, body io.Reader, tags, condition func(*s3.Options)) (etag string, _ error) {
	input := &s3.PutObjectInput{Bucket: &b.name, Key: b.formatKey(key), Body: body, ContentLength: &original.size, ContentType: original.getContentType()}
	if original.md5 != nil {
		input.ContentMD5 = aws.String(base64.StdEncoding.EncodeToString(original.md5))
	}
	output, err := b.client.PutObject(ctx, input, streamBody, setHeaders(original.headers), tags, condition)
	if err != nil {
		return "", err
	}
	return aws.ToString(output.ETag), nil
}

func (b *Bucket) uploadInParts(ctx context.Context, key string, original description, body io.Reader, tags, condition func(*s3.Options)) (etag string, err error) {
	upload, err := b.client.CreateMultipartUpload(ctx,
		&s3.CreateMultipartUploadInput{Bucket: &b.name, Key: b.formatKey(key), ContentType: original.getContentType()}, setHeaders(original.headers), tags)
	if err != nil {
		return "", err
	}
	defer func() {
		if err != nil {
			ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), abortTimeout)
			defer cancel()
			// If this fails too, the destination aborts the upload when it expires.
			b.client.AbortMultipartUpload(ctx, &s3.AbortMultipartUploadInput{Bucket: &b.name, Key: b.formatKey(key), UploadId: upload.UploadId})
		}
	}()
	digest := md5.New()
	if original.md5 != nil {
		body = io.TeeReader(body, digest)
	}
	var completed types.CompletedMultipartUpload
	for offset := int64(0); offset < original.size; offset += b.PartSize {
		partNumber, length := int32(len(completed.Parts)+1), min(b.PartSize, original.size-offset)
		part, err := b.client.UploadPart(ctx, &s3.UploadPartInput{
			Bucket: &b.name, Key: b.formatKey(key), UploadId: upload.UploadId, PartNumber: &partNumber,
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
	output, err := b.client.CompleteMultipartUpload(ctx,
		&s3.CompleteMultipartUploadInput{Bucket: &b.name, Key: b.formatKey(key), UploadId: upload.UploadId, MultipartUpload: &completed}, condition)
	if err != nil {
		return "", err
	}
	return aws.ToString(output.ETag), nil
}

// recordSourceETag adds the ETags to the metadata of the copy with etag, by a self-copy, since the upload could not know etag.
func (b *Bucket) recordSourceETag(ctx context.Context, key, etag string, original description) error {
	sourceETag := original.etag
	if sourceETag == etag {
		sourceETag = original.sourceETag
	}
	if sourceETag == "" {
		return nil
	}
	_, err := b.client.CopyObject(ctx, &s3.CopyObjectInput{
		Bucket: &b.name, Key: b.formatKey(key), CopySource: aws.String(httpbinding.EscapePath(b.name+"/"+*b.formatKey(key), false)),
		CopySourceIfMatch: aws.String(`"` + etag + `"`), MetadataDirective: types.MetadataDirectiveReplace, ContentType: original.getContentType(),
	}, setHeaders(original.headers), setHeaders(map[string]string{sourceETagHeader: sourceETag, copyETagHeader: etag}))
	if getStatusCode(err) == http.StatusRequestHeaderFieldsTooLarge || getErrorCode(err) == "MetadataTooLarge" {
		return nil // The copy is complete without the record, which only saves the next run a transfer.
	}
	return err
}

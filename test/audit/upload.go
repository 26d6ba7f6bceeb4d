package audit

import (
	"bytes"
	"context"
	"slices"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
)

// maxAttemptCount is how often an SDK sends a request that is refused.
const maxAttemptCount = 3

// Upload is a multipart upload that has all its parts.
type Upload struct {
	write Request
	id    *string
	parts []types.CompletedPart
}

// UploadMultipart writes size new bytes in parts. Each call goes to the proxy that pickClient returns.
func UploadMultipart(pickClient func() *Client, key string, size int64) {
	upload := UploadParts(pickClient, key, size)
	for range maxAttemptCount {
		if upload == nil || !pickClient().CompleteUpload(upload).isRefused() {
			return
		}
	}
}

// UploadParts is UploadMultipart without the completion. It returns nil if a call fails.
func UploadParts(pickClient func() *Client, key string, size int64) *Upload {
	r := newWrite(key, size, Condition{})
	r.Content.IsMultipart = true
	var uploadID *string
	runStep := func(call func(context.Context, *Client) error) bool {
		c := pickClient()
		return c.record(&Request{Kind: KindUploadStep, Key: key}, func(ctx context.Context) error { return call(ctx, c) }).isSuccess()
	}
	if !runStep(func(ctx context.Context, c *Client) error {
		output, err := c.S3.CreateMultipartUpload(ctx, &s3.CreateMultipartUploadInput{Bucket: &c.Bucket, Key: &key, Tagging: r.formatTagging(), Metadata: r.formatMetadata()})
		if err == nil {
			uploadID = output.UploadId
		}
		return err
	}) {
		return nil
	}
	var parts []types.CompletedPart
	for part := range slices.Chunk(r.Content.generateBody(), partSize) {
		number := aws.Int32(int32(len(parts) + 1))
		if !runStep(func(ctx context.Context, c *Client) error {
			output, err := c.S3.UploadPart(ctx, &s3.UploadPartInput{Bucket: &c.Bucket, Key: &key, UploadId: uploadID, PartNumber: number, Body: bytes.NewReader(part)})
			if err == nil {
				parts = append(parts, types.CompletedPart{PartNumber: number, ETag: output.ETag})
			}
			return err
		}) {
			return nil
		}
	}
	return &Upload{*r, uploadID, parts}
}

// SetCondition applies condition to every attempt to complete u. It must precede the first.
func (u *Upload) SetCondition(condition Condition) {
	u.write.IfMatch, u.write.IfNoneMatch = condition.IfMatch, condition.IfNoneMatch
}

// CompleteUpload makes one attempt to complete upload.
func (c *Client) CompleteUpload(upload *Upload) *Request {
	r := new(upload.write)
	return c.record(r, func(ctx context.Context) error {
		output, err := c.S3.CompleteMultipartUpload(ctx, &s3.CompleteMultipartUploadInput{
			Bucket: &c.Bucket, Key: &r.Key, UploadId: upload.id, MultipartUpload: &types.CompletedMultipartUpload{Parts: upload.parts},
			IfMatch: formatOptional(r.IfMatch), IfNoneMatch: formatOptional(r.IfNoneMatch),
		})
		if err == nil {
			r.ETag, r.VersionID = aws.ToString(output.ETag), aws.ToString(output.VersionId)
			r.HasEarlyStatus = hasEarlyStatus(output.ResultMetadata)
		}
		return err
	})
}

// AbortUpload aborts an upload that some request also tries to complete.
func (c *Client) AbortUpload(upload *Upload) *Request {
	r := &Request{Kind: KindAbort, Key: upload.write.Key, Content: upload.write.Content}
	return c.record(r, func(ctx context.Context) error {
		_, err := c.S3.AbortMultipartUpload(ctx, &s3.AbortMultipartUploadInput{Bucket: &c.Bucket, Key: &r.Key, UploadId: upload.id})
		return err
	})
}

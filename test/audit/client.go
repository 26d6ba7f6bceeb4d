package audit

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	awsmiddleware "github.com/aws/aws-sdk-go-v2/aws/middleware"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/aws/smithy-go"
	"github.com/aws/smithy-go/middleware"
	smithyhttp "github.com/aws/smithy-go/transport/http"
	"github.com/cespare/xxhash/v2"
)

const (
	// valueName is the name of the one tag and the one user header of every object.
	valueName      = "audit"
	requestTimeout = time.Minute
)

// Client records its calls to one proxy. S3 must not retry.
type Client struct {
	S3         *s3.Client
	Bucket     string
	ProxyIndex int
	Recorder   *Recorder
}

func generateValue() string { return strconv.FormatUint(rand.Uint64(), 36) }

func getResponse(metadata middleware.Metadata) *http.Response {
	return awsmiddleware.GetRawResponse(metadata).(*smithyhttp.Response).Response
}

// hasEarlyStatus applies to a copy or a completion, whose response otherwise has a length.
func hasEarlyStatus(metadata middleware.Metadata) bool {
	return getResponse(metadata).ContentLength < 0
}

// execute times call, and sets the status of a request that failed.
func (c *Client) execute(request *Request, call func(context.Context) error) {
	ctx, cancel := context.WithTimeout(context.Background(), requestTimeout)
	defer cancel()
	request.ProxyIndex, request.Status, request.Start = c.ProxyIndex, http.StatusOK, c.Recorder.ReadClock()
	err := call(ctx)
	request.End = c.Recorder.ReadClock()
	if err == nil {
		return
	}
	request.Status, request.Error = StatusIncomplete, err.Error()
	if failure, found := errors.AsType[*smithyhttp.ResponseError](err); found && failure.HTTPStatusCode() >= 300 {
		request.Status = failure.HTTPStatusCode()
		request.parseReadHeaders(failure.Response.Header)
		// Only a response with heartbeats has no length.
		if refusal, found := errors.AsType[smithy.APIError](err); found && request.Status == http.StatusInternalServerError && failure.Response.ContentLength < 0 {
			request.Status = cmp.Or(lateErrorStatuses[refusal.ErrorCode()], request.Status)
		}
	}
}

// lateErrorStatuses has the status of each error that can follow a heartbeat, in the body of a 200. The SDK reports 500 for all of them.
var lateErrorStatuses = map[string]int{
	"NoSuchKey": http.StatusNotFound, "NoSuchUpload": http.StatusNotFound,
	"PreconditionFailed": http.StatusPreconditionFailed, "ServiceUnavailable": http.StatusServiceUnavailable,
}

func (c *Client) record(request *Request, call func(context.Context) error) *Request {
	c.execute(request, call)
	c.Recorder.addRequest(*request)
	return request
}

func (r *Request) parseReadHeaders(header http.Header) {
	r.ETag, r.Header = header.Get("ETag"), header.Get("X-Amz-Meta-"+valueName)
	r.Tag = strings.TrimPrefix(header.Get("X-Ecstore-Tagging"), valueName+"=")
	r.LastModified, _ = http.ParseTime(header.Get("Last-Modified"))
	r.VersionID, r.IsDeleteMarker = header.Get("X-Amz-Version-Id"), header.Get("X-Amz-Delete-Marker") == "true"
	r.BackendRequests, _ = strconv.Atoi(header.Get("X-Ecstore-Backend-Requests"))
}

func (r *Request) formatTagging() *string { return aws.String(valueName + "=" + r.Value) }

func (r *Request) formatMetadata() map[string]string { return map[string]string{valueName: r.Value} }

// PutObject writes size new bytes. size must be at least 8, for the ETag to be unique.
func (c *Client) PutObject(key string, size int64) *Request {
	return c.PutObjectIf(key, size, Condition{})
}

// PutObjectIf is PutObject with a condition.
func (c *Client) PutObjectIf(key string, size int64, condition Condition) *Request {
	return c.recordPut(newWrite(key, size, condition))
}

func newWrite(key string, size int64, condition Condition) *Request {
	return &Request{
		Kind: KindWrite, Key: key, Value: generateValue(), Content: Content{Seed: rand.Uint64(), Size: size}, IfMatch: condition.IfMatch, IfNoneMatch: condition.IfNoneMatch,
	}
}

func (c *Client) recordPut(r *Request) *Request {
	body := bytes.NewReader(r.Content.generateBody())
	return c.record(r, func(ctx context.Context) error {
		output, err := c.S3.PutObject(ctx, &s3.PutObjectInput{
			Bucket: &c.Bucket, Key: &r.Key, Body: body, Tagging: r.formatTagging(), Metadata: r.formatMetadata(),
			IfMatch: formatOptional(r.IfMatch), IfNoneMatch: formatOptional(r.IfNoneMatch),
		})
		if err == nil {
			r.ETag, r.VersionID = aws.ToString(output.ETag), aws.ToString(output.VersionId)
		}
		return err
	})
}

// CopyObject copies sourceKey, which is not multipart, to a key that no other request writes.
func (c *Client) CopyObject(sourceKey, key string) *Request {
	r := &Request{Kind: KindCopy, Key: key, SourceKey: sourceKey, Value: generateValue()}
	return c.recordCopy(r, &s3.CopyObjectInput{CopySource: aws.String(c.Bucket + "/" + sourceKey), TaggingDirective: types.TaggingDirectiveReplace, Tagging: r.formatTagging()})
}

// CopyObjectIf writes size new bytes to a key of their own, and copies them to key with a condition.
func (c *Client) CopyObjectIf(key string, size int64, condition Condition) {
	source := c.PutObject("source/"+generateValue(), size)
	if !source.isSuccess() || condition == (Condition{}) {
		return
	}
	c.copyWrite(source, key, condition)
}

// copyWrite copies the object of source, which no other request writes, to key.
func (c *Client) copyWrite(source *Request, key string, condition Condition) {
	r := newWrite(key, source.Content.Size, condition)
	r.Content = source.Content
	c.recordCopy(r, &s3.CopyObjectInput{
		CopySource: aws.String(c.Bucket + "/" + source.Key), TaggingDirective: types.TaggingDirectiveReplace, Tagging: r.formatTagging(),
		IfMatch: formatOptional(r.IfMatch), IfNoneMatch: formatOptional(r.IfNoneMatch),
	})
}

// UpdateHeader sets a new header value by a self-copy.
func (c *Client) UpdateHeader(key string) *Request {
	return c.recordCopy(&Request{Kind: KindHeader, Key: key, Value: generateValue()}, &s3.CopyObjectInput{CopySource: aws.String(c.Bucket + "/" + key)})
}

// UpdateMetadata sets a new tag and header value by one self-copy, if the ETag is ifMatch or that is empty.
func (c *Client) UpdateMetadata(key, ifMatch string) *Request {
	r := &Request{Kind: KindMetadata, Key: key, Value: generateValue(), IfMatch: ifMatch}
	return c.recordCopy(r, &s3.CopyObjectInput{
		CopySource: aws.String(c.Bucket + "/" + key), CopySourceIfMatch: formatOptional(ifMatch), TaggingDirective: types.TaggingDirectiveReplace, Tagging: r.formatTagging(),
	})
}

// UpdateChecksum sends a self-copy that only names a checksum algorithm.
func (c *Client) UpdateChecksum(key string) *Request {
	return c.recordCopy(&Request{Kind: KindChecksum, Key: key}, &s3.CopyObjectInput{CopySource: aws.String(c.Bucket + "/" + key), ChecksumAlgorithm: types.ChecksumAlgorithmCrc32c})
}

func (c *Client) recordCopy(r *Request, input *s3.CopyObjectInput) *Request {
	input.Bucket, input.Key = &c.Bucket, &r.Key
	if r.Value != "" {
		input.MetadataDirective, input.Metadata = types.MetadataDirectiveReplace, r.formatMetadata()
	}
	return c.record(r, func(ctx context.Context) error {
		output, err := c.S3.CopyObject(ctx, input)
		if err == nil {
			r.ETag, r.VersionID = aws.ToString(output.CopyObjectResult.ETag), aws.ToString(output.VersionId)
			r.HasEarlyStatus = hasEarlyStatus(output.ResultMetadata)
			r.LastModified = aws.ToTime(output.CopyObjectResult.LastModified).Truncate(time.Second)
		}
		return err
	})
}

// UpdateTag sets a new tag value.
func (c *Client) UpdateTag(key string) *Request { return c.UpdateVersionTag(key, "") }

// UpdateVersionTag is UpdateTag for the version with versionID, or for the current one if that is empty.
func (c *Client) UpdateVersionTag(key, versionID string) *Request {
	r := &Request{Kind: KindTag, Key: key, Value: generateValue(), RequestedID: versionID}
	return c.record(r, func(ctx context.Context) error {
		tagging := &types.Tagging{TagSet: []types.Tag{{Key: aws.String(valueName), Value: &r.Value}}}
		output, err := c.S3.PutObjectTagging(ctx, &s3.PutObjectTaggingInput{Bucket: &c.Bucket, Key: &key, Tagging: tagging, VersionId: formatOptional(versionID)})
		if err == nil {
			r.VersionID = aws.ToString(output.VersionId)
		}
		return err
	})
}

// DeleteObject deletes key.
func (c *Client) DeleteObject(key string) *Request { return c.DeleteObjectIf(key, "") }

// DeleteObjectIf deletes key if its ETag is ifMatch or that is empty.
func (c *Client) DeleteObjectIf(key, ifMatch string) *Request {
	return c.recordDelete(&Request{Kind: KindDelete, Key: key, IfMatch: ifMatch})
}

func (c *Client) recordDelete(r *Request) *Request {
	return c.record(r, func(ctx context.Context) error {
		output, err := c.S3.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: &c.Bucket, Key: &r.Key, IfMatch: formatOptional(r.IfMatch), VersionId: formatOptional(r.RequestedID)})
		if err == nil {
			r.VersionID = aws.ToString(output.VersionId)
		}
		return err
	})
}

// DeleteObjects deletes distinct keys in one call, and records a request for each.
func (c *Client) DeleteObjects(keys ...string) {
	document, output, call := &types.Delete{}, &s3.DeleteObjectsOutput{}, Request{Kind: KindDelete}
	for _, key := range keys {
		document.Objects = append(document.Objects, types.ObjectIdentifier{Key: &key})
	}
	c.execute(&call, func(ctx context.Context) (err error) {
		output, err = c.S3.DeleteObjects(ctx, &s3.DeleteObjectsInput{Bucket: &c.Bucket, Delete: document})
		return err
	})
	for _, key := range keys {
		r := call
		r.Key = key
		if !r.isSuccess() {
			c.Recorder.addRequest(r)
			continue
		}
		if index := slices.IndexFunc(output.Deleted, func(d types.DeletedObject) bool { return *d.Key == key }); index >= 0 {
			r.VersionID = aws.ToString(output.Deleted[index].DeleteMarkerVersionId)
		} else {
			r.Status, r.Error = http.StatusInternalServerError, "the key is neither deleted nor refused with a retryable code"
			for _, failure := range output.Errors {
				if *failure.Key == key && (*failure.Code == "ServiceUnavailable" || *failure.Code == "SlowDown") {
					r.Status, r.Error = http.StatusServiceUnavailable, aws.ToString(failure.Message)
				}
			}
		}
		c.Recorder.addRequest(r)
	}
}

// GetOptions modifies GetObject.
type GetOptions struct {
	VersionID                          string
	Range                              Range
	IfMatch, IfNoneMatch               string
	IfModifiedSince, IfUnmodifiedSince Validator
	// BeforeBody runs between the response's headers and its body, of which it may read a prefix.
	BeforeBody func(body io.Reader)
}

func formatOptional(value string) *string {
	if value == "" {
		return nil
	}
	return &value
}

func (v Validator) getDate() *time.Time {
	if v == (Validator{}) {
		return nil
	}
	return &v.Date
}

// GetObject reads key.
func (c *Client) GetObject(key string, options GetOptions) *Request {
	r := &Request{Kind: KindGet, Key: key, Range: options.Range, IfMatch: options.IfMatch, IfNoneMatch: options.IfNoneMatch, RequestedID: options.VersionID}
	input := &s3.GetObjectInput{Bucket: &c.Bucket, Key: &key, IfMatch: formatOptional(r.IfMatch), IfNoneMatch: formatOptional(r.IfNoneMatch), VersionId: formatOptional(r.RequestedID)}
	r.IfModifiedSince, r.IfUnmodifiedSince = options.IfModifiedSince, options.IfUnmodifiedSince
	input.IfModifiedSince, input.IfUnmodifiedSince = r.IfModifiedSince.getDate(), r.IfUnmodifiedSince.getDate()
	if r.Range != (Range{}) {
		input.Range = aws.String(fmt.Sprintf("bytes=%d-%d", r.Range.Offset, r.Range.Offset+r.Range.Length-1))
	}
	return c.record(r, func(ctx context.Context) error {
		output, err := c.S3.GetObject(ctx, input)
		if err != nil {
			return err
		}
		defer output.Body.Close()
		response := getResponse(output.ResultMetadata)
		r.parseReadHeaders(response.Header)
		r.Status, r.Size = response.StatusCode, response.ContentLength
		if output.ContentRange != nil {
			if _, err := fmt.Sscanf(*output.ContentRange, "bytes %d-%d/%d", &r.Received.Offset, new(int64), &r.Size); err != nil {
				return err
			}
		}
		var prefix bytes.Buffer
		if options.BeforeBody != nil {
			options.BeforeBody(io.TeeReader(output.Body, &prefix))
		}
		digest := xxhash.New()
		r.Received.Length, err = io.Copy(digest, io.MultiReader(&prefix, output.Body))
		r.Digest = digest.Sum64()
		return err
	})
}

// HeadObject reads the metadata of key.
func (c *Client) HeadObject(key string) *Request {
	r := &Request{Kind: KindHead, Key: key}
	return c.record(r, func(ctx context.Context) error {
		output, err := c.S3.HeadObject(ctx, &s3.HeadObjectInput{Bucket: &c.Bucket, Key: &key})
		if err == nil {
			r.parseReadHeaders(getResponse(output.ResultMetadata).Header)
			r.Size = aws.ToInt64(output.ContentLength)
		}
		return err
	})
}

// GetTags reads the tag of key.
func (c *Client) GetTags(key string) *Request { return c.GetVersionTags(key, "") }

// GetVersionTags is GetTags for the version with versionID, or for the current one if that is empty.
func (c *Client) GetVersionTags(key, versionID string) *Request {
	r := &Request{Kind: KindGetTags, Key: key, RequestedID: versionID}
	return c.record(r, func(ctx context.Context) error {
		output, err := c.S3.GetObjectTagging(ctx, &s3.GetObjectTaggingInput{Bucket: &c.Bucket, Key: &key, VersionId: formatOptional(versionID)})
		if err == nil {
			r.VersionID = aws.ToString(output.VersionId)
			for _, tag := range output.TagSet {
				r.Tag += aws.ToString(tag.Value)
			}
		}
		return err
	})
}

// ListObjects lists prefix to its end or to the first failure, and records a request for each page.
func (c *Client) ListObjects(prefix string, pageSize int32) {
	input := &s3.ListObjectsV2Input{Bucket: &c.Bucket, Prefix: &prefix, MaxKeys: &pageSize}
	for startAfter := ""; ; {
		r := &Request{Kind: KindList, Key: prefix, StartAfter: startAfter}
		c.record(r, func(ctx context.Context) error {
			output, err := c.S3.ListObjectsV2(ctx, input)
			if err == nil {
				r.IsTruncated, input.ContinuationToken = aws.ToBool(output.IsTruncated), output.NextContinuationToken
				for _, object := range output.Contents {
					r.Entries = append(r.Entries, Entry{Key: aws.ToString(object.Key), ETag: aws.ToString(object.ETag), Size: aws.ToInt64(object.Size)})
				}
			}
			return err
		})
		if !r.IsTruncated || len(r.Entries) == 0 {
			return
		}
		startAfter = r.Entries[len(r.Entries)-1].Key
	}
}

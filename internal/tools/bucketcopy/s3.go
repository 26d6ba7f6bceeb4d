package bucketcopy

import (
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"iter"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	awsmiddleware "github.com/aws/aws-sdk-go-v2/aws/middleware"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/aws/smithy-go"
	"github.com/aws/smithy-go/middleware"
	smithyhttp "github.com/aws/smithy-go/transport/http"
)

// defaultPartSize fits the largest object, 5 TiB, into S3's 10,000 parts. Parts are streamed, not buffered.
const defaultPartSize = 1 << 30

// Bucket is the keys of an S3 bucket that start with a prefix.
type Bucket struct {
	client       *s3.Client
	name, prefix string
	// PartSize is also the size above which an object is uploaded in parts.
	PartSize int64
}

// newTransport never decompresses: a tile with "Content-Encoding: gzip" is copied as it is stored.
func newTransport() *http.Transport {
	transport := http.DefaultTransport.(*http.Transport).Clone()
	transport.DisableCompression = true
	transport.MaxIdleConns, transport.MaxIdleConnsPerHost = 0, 4096
	return transport
}

// OpenBucket takes a location of the form http[s]://HOST[:PORT]/BUCKET[/PREFIX]. The prefix is not percent-decoded.
func OpenBucket(location, region string, credentials aws.Credentials) (*Bucket, error) {
	scheme, rest, _ := strings.Cut(location, "://")
	host, path, _ := strings.Cut(rest, "/")
	name, prefix, _ := strings.Cut(path, "/")
	if (scheme != "http" && scheme != "https") || host == "" || name == "" {
		return nil, fmt.Errorf("%q is not of the form http[s]://HOST[:PORT]/BUCKET[/PREFIX]", location)
	}
	client := s3.New(s3.Options{
		BaseEndpoint: aws.String(scheme + "://" + host), Region: region, UsePathStyle: true,
		Credentials: aws.CredentialsProviderFunc(func(context.Context) (aws.Credentials, error) { return credentials, nil }),
		// net/http would follow a 301 or 302 of a PUT with a GET, whose success the SDK would report.
		HTTPClient: &http.Client{Transport: newTransport(), CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }},
		// A streamed body cannot be sent again, so Job retries the whole key.
		Retryer: aws.NopRetryer{},
	})
	return &Bucket{client: client, name: name, prefix: prefix, PartSize: defaultPartSize}, nil
}

// Overlaps reports whether a key can belong to both, as far as their locations show.
func (b *Bucket) Overlaps(other *Bucket) bool {
	return *b.client.Options().BaseEndpoint == *other.client.Options().BaseEndpoint && b.name == other.name &&
		(strings.HasPrefix(b.prefix, other.prefix) || strings.HasPrefix(other.prefix, b.prefix))
}

func getStatusCode(err error) int {
	if response, ok := errors.AsType[*smithyhttp.ResponseError](err); ok {
		return response.HTTPStatusCode()
	}
	return 0
}

// isPermanent reports whether a server has refused the request for what it is, not for its timing.
func isPermanent(err error) bool {
	status := getStatusCode(err)
	return status == http.StatusNotImplemented ||
		(status/100 == 4 && status != http.StatusRequestTimeout && status != http.StatusTooManyRequests)
}

func translateNotFound(err error) error {
	if getStatusCode(err) == http.StatusNotFound {
		return errNotFound
	}
	return err
}

func (b *Bucket) formatKey(key string) *string { return aws.String(b.prefix + key) }

func (b *Bucket) checkAccess(ctx context.Context) error {
	return retryAttempts(ctx, func(ctx context.Context, _ *time.Timer) error {
		_, err := b.client.ListObjectsV2(ctx, &s3.ListObjectsV2Input{Bucket: &b.name, Prefix: &b.prefix, MaxKeys: aws.Int32(1)})
		return err
	})
}

func (b *Bucket) getPrefix() string { return b.prefix }

func (b *Bucket) listKeys(ctx context.Context, keyPrefix string, pageSize int) iter.Seq2[string, error] {
	return func(yield func(string, error) bool) {
		pages := s3.NewListObjectsV2Paginator(b.client, &s3.ListObjectsV2Input{
			Bucket: &b.name, Prefix: b.formatKey(keyPrefix), MaxKeys: new(int32(pageSize)), EncodingType: types.EncodingTypeUrl,
		})
		for pages.HasMorePages() {
			var page *s3.ListObjectsV2Output
			if err := retryAttempts(ctx, func(ctx context.Context, _ *time.Timer) (err error) {
				page, err = pages.NextPage(ctx)
				return err
			}); err != nil {
				yield("", err)
				return
			}
			for _, entry := range page.Contents {
				key, err := aws.ToString(entry.Key), error(nil)
				if page.EncodingType == types.EncodingTypeUrl {
					key, err = url.QueryUnescape(key)
				}
				if !yield(strings.TrimPrefix(key, b.prefix), err) {
					return
				}
			}
			if aws.ToBool(page.IsTruncated) && !pages.HasMorePages() {
				yield("", errors.New("a truncated page has no continuation token: the server does not support ListObjectsV2"))
			}
		}
	}
}

// requestTags makes ecstore and MinIO return the tags with the version that they belong to.
var requestTags = s3.WithAPIOptions(smithyhttp.SetHeaderValue("X-Amz-Tagging-Directive", "ACCESS"))

func (b *Bucket) describeObject(ctx context.Context, key string) (description, error) {
	output, err := b.client.HeadObject(ctx, &s3.HeadObjectInput{Bucket: &b.name, Key: b.formatKey(key)}, requestTags)
	if err != nil {
		return description{}, translateNotFound(err)
	}
	return b.readDescription(ctx, key, output.ResultMetadata)
}

func (b *Bucket) openObject(ctx context.Context, key string) (description, io.ReadCloser, error) {
	output, err := b.client.GetObject(ctx, &s3.GetObjectInput{Bucket: &b.name, Key: b.formatKey(key)}, requestTags)
	if err != nil {
		return description{}, nil, translateNotFound(err)
	}
	d, err := b.readDescription(ctx, key, output.ResultMetadata)
	if err != nil {
		output.Body.Close()
	}
	return d, output.Body, err
}

func (b *Bucket) readDescription(ctx context.Context, key string, result middleware.Metadata) (description, error) {
	header := awsmiddleware.GetRawResponse(result).(*smithyhttp.Response).Header
	d, err := parseDescription(header, metadataPrefix)
	if err != nil {
		return d, err
	}
	if header.Get("X-Amz-Server-Side-Encryption") != "" {
		d.md5 = nil
	}
	d.tags = map[string]string{}
	if encoded, hasTags := header["X-Amz-Tagging"]; hasTags {
		tags, err := url.ParseQuery(encoded[0])
		for name := range tags {
			d.tags[name] = tags.Get(name)
		}
		return d, err
	}
	// A missing x-amz-tagging-count can mean that the access key may not read tags, so it proves nothing.
	output, err := b.client.GetObjectTagging(ctx, &s3.GetObjectTaggingInput{Bucket: &b.name, Key: b.formatKey(key)})
	if refusal, ok := errors.AsType[smithy.APIError](err); ok && refusal.ErrorCode() == "NoSuchTagSet" {
		return d, nil // Several servers answer this for an object without tags.
	} else if err != nil {
		return d, translateNotFound(err)
	}
	for _, tag := range output.TagSet {
		d.tags[aws.ToString(tag.Key)] = aws.ToString(tag.Value)
	}
	return d, nil
}

func (b *Bucket) putTags(ctx context.Context, key string, tags map[string]string) error {
	tagging := &types.Tagging{TagSet: []types.Tag{}}
	for name, value := range tags {
		tagging.TagSet = append(tagging.TagSet, types.Tag{Key: &name, Value: &value})
	}
	_, err := b.client.PutObjectTagging(ctx, &s3.PutObjectTaggingInput{Bucket: &b.name, Key: b.formatKey(key), Tagging: tagging})
	return err
}

func (b *Bucket) deleteObject(ctx context.Context, key string) error {
	_, err := b.client.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: &b.name, Key: b.formatKey(key)})
	return err
}

// streamBody lets the SDK send a body that it cannot read twice.
var streamBody = s3.WithAPIOptions(v4.SwapComputePayloadSHA256ForUnsignedPayloadMiddleware)

func (b *Bucket) putObject(ctx context.Context, key string, original description, body io.Reader) error {
	tags := url.Values{}
	for name, value := range original.tags {
		tags.Set(name, value)
	}
	headers := []func(*middleware.Stack) error{smithyhttp.SetHeaderValue("X-Amz-Tagging", tags.Encode())}
	for name, value := range original.headers {
		headers = append(headers, smithyhttp.SetHeaderValue(name, value))
	}
	if original.md5 == nil || original.size > b.PartSize {
		headers = append(headers, smithyhttp.SetHeaderValue(sourceETagHeader, original.etag))
	}
	// The SDK removes the Content-Type header of an empty body unless the input has set it.
	contentType := aws.String(original.headers["Content-Type"])
	if original.size > b.PartSize {
		upload, err := b.client.CreateMultipartUpload(ctx,
			&s3.CreateMultipartUploadInput{Bucket: &b.name, Key: b.formatKey(key), ContentType: contentType}, s3.WithAPIOptions(headers...))
		if err != nil {
			return err
		}
		if err = b.uploadParts(ctx, key, upload.UploadId, original.size, body); err != nil {
			// If this fails too, the destination aborts the upload when it expires.
			b.client.AbortMultipartUpload(ctx, &s3.AbortMultipartUploadInput{Bucket: &b.name, Key: b.formatKey(key), UploadId: upload.UploadId})
		}
		return err
	}
	input := &s3.PutObjectInput{Bucket: &b.name, Key: b.formatKey(key), Body: body, ContentLength: &original.size, ContentType: contentType}
	if original.md5 != nil {
		input.ContentMD5 = aws.String(base64.StdEncoding.EncodeToString(original.md5))
	}
	_, err := b.client.PutObject(ctx, input, streamBody, s3.WithAPIOptions(headers...))
	return err
}

func (b *Bucket) uploadParts(ctx context.Context, key string, uploadID *string, size int64, body io.Reader) error {
	var completed types.CompletedMultipartUpload
	for offset := int64(0); offset < size; offset += b.PartSize {
		partNumber, length := int32(len(completed.Parts)+1), min(b.PartSize, size-offset)
		part, err := b.client.UploadPart(ctx, &s3.UploadPartInput{
			Bucket: &b.name, Key: b.formatKey(key), UploadId: uploadID, PartNumber: &partNumber,
			Body: io.LimitReader(body, length), ContentLength: &length,
		}, streamBody)
		if err != nil {
			return err
		}
		completed.Parts = append(completed.Parts, types.CompletedPart{PartNumber: &partNumber, ETag: part.ETag})
	}
	_, err := b.client.CompleteMultipartUpload(ctx,
		&s3.CompleteMultipartUploadInput{Bucket: &b.name, Key: b.formatKey(key), UploadId: uploadID, MultipartUpload: &completed})
	return err
}

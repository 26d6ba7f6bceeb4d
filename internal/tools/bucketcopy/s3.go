package bucketcopy

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"net/http"
	"net/url"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/aws/smithy-go"
	"github.com/aws/smithy-go/middleware"
	smithyhttp "github.com/aws/smithy-go/transport/http"
	"golang.org/x/sync/errgroup"

	"ecstore/internal/s3api/s3err"
	"ecstore/internal/tools/location"
)

// defaultPartSize fits the largest object, 5 TiB, into S3's 10,000 parts. Parts are streamed, not buffered.
const defaultPartSize = 1 << 30

const maxPartCount, maxConcurrentPartReads = 10_000, 16

var errNoContinuationToken = errors.New("a truncated page has no continuation token: the server does not support ListObjectsV2")

// Bucket is the keys of an S3 bucket that start with a prefix.
type Bucket struct {
	client       *s3.Client
	endpoints    *endpointSet
	name, prefix string
	// signer, credentials and region serve the requests that bypass client.
	signer      *v4.Signer
	credentials aws.Credentials
	region      string
	// usesStamps says that reads return stamps, and that writes have them.
	usesStamps bool
	// PartSize is also the size above which an object is uploaded in parts. A write with a stamp keeps the parts of the source instead.
	PartSize int64
	// newestToken is nil unless the bucket is a destination of a run.
	newestToken atomic.Pointer[string]
	// IsReplica says that no client writes to the bucket, which saves each write a round trip.
	IsReplica bool
}

// newTransport never decompresses: a tile with "Content-Encoding: gzip" is copied as it is stored.
func newTransport() *http.Transport {
	transport := http.DefaultTransport.(*http.Transport).Clone()
	transport.DisableCompression = true
	transport.MaxIdleConns, transport.MaxIdleConnsPerHost = 0, 16384
	// A tile and its head then take one system call.
	transport.WriteBufferSize = 32 << 10
	return transport
}

// OpenBucket takes the text of a location.Location.
func OpenBucket(text, region string, credentials aws.Credentials) (*Bucket, error) {
	parsed, err := location.Parse(text)
	if err != nil {
		return nil, err
	}
	endpoints := &endpointSet{transport: newTransport()}
	for _, base := range parsed.Endpoints {
		base.Path = "/" + parsed.Bucket
		endpoints.endpoints = append(endpoints.endpoints, &endpoint{bucketURL: base})
	}
	client := s3.New(s3.Options{
		EndpointResolverV2: endpoints, HTTPClient: endpoints, Region: region, UsePathStyle: true,
		Credentials: aws.CredentialsProviderFunc(func(context.Context) (aws.Credentials, error) { return credentials, nil }),
		// A streamed body cannot be sent again, so Job retries the whole key.
		Retryer:    aws.NopRetryer{},
		APIOptions: []func(*middleware.Stack) error{saveResponseHeader},
	})
	return &Bucket{
		client: client, endpoints: endpoints, name: parsed.Bucket, prefix: parsed.Prefix, PartSize: defaultPartSize,
		signer: v4.NewSigner(func(options *v4.SignerOptions) { options.DisableURIPathEscaping = true }), credentials: credentials, region: region,
	}, nil
}

func getErrorCode(err error) string {
	if refusal, ok := errors.AsType[smithy.APIError](err); ok {
		return refusal.ErrorCode()
	}
	return ""
}

func getStatusCode(err error) int {
	if response, ok := errors.AsType[*smithyhttp.ResponseError](err); ok {
		return response.HTTPStatusCode()
	}
	return 0
}

// isPermanent reports whether a server has refused the request for what it is, not for its timing.
func isPermanent(err error) bool {
	switch getErrorCode(err) {
	case "RequestTimeout", "IncompleteBody", "BadDigest":
		return false
	case s3err.RequestTimeTooSkewed.Name: // The wrong clock may be that of one proxy.
		return false
	case "InsufficientStorage": // A long completion reports it after the status 200.
		return true
	}
	status := getStatusCode(err)
	return status == http.StatusNotImplemented || status == http.StatusInsufficientStorage ||
		(status/100 == 4 && status != http.StatusRequestTimeout && status != http.StatusTooManyRequests)
}

func translateNotFound(err error) error {
	if getStatusCode(err) == http.StatusNotFound {
		return errNotFound
	}
	return err
}

// translateConflict makes the failed condition of a write retryable.
func translateConflict(err error) error {
	if status := getStatusCode(err); status == http.StatusPreconditionFailed || status == http.StatusConflict || getErrorCode(err) == "NoSuchKey" || getErrorCode(err) == s3err.StampRefused.Name {
		return errChanged
	}
	return err
}

func (b *Bucket) formatKey(key string) *string { return aws.String(b.prefix + key) }

// readFirstPage lists the first key, if there is one, with its owner. A page that has only skipped delete markers is empty and truncated.
func (b *Bucket) readFirstPage(ctx context.Context) (page *s3.ListObjectsV2Output, _ error) {
	input := &s3.ListObjectsV2Input{Bucket: &b.name, Prefix: &b.prefix, MaxKeys: aws.Int32(1), EncodingType: types.EncodingTypeUrl, FetchOwner: new(true)}
	for {
		err := retryAttempts(ctx, func(ctx context.Context, _ *time.Timer) (err error) {
			page, err = b.client.ListObjectsV2(ctx, input)
			return err
		})
		if err != nil || len(page.Contents) > 0 || !aws.ToBool(page.IsTruncated) {
			return page, err
		} else if aws.ToString(page.NextContinuationToken) == "" {
			return nil, errNoContinuationToken
		}
		input.ContinuationToken = page.NextContinuationToken
	}
}

func (b *Bucket) getPrefix() string { return b.prefix }

func (b *Bucket) listKeys(ctx context.Context, keyPrefix string, pageSize int) iter.Seq2[string, error] {
	return b.listKeysAfter(ctx, keyPrefix, "", pageSize)
}

func (b *Bucket) listKeysAfter(ctx context.Context, keyPrefix, startAfter string, pageSize int) iter.Seq2[string, error] {
	return func(yield func(string, error) bool) {
		input := &s3.ListObjectsV2Input{Bucket: &b.name, Prefix: b.formatKey(keyPrefix), MaxKeys: new(int32(pageSize)), EncodingType: types.EncodingTypeUrl}
		if startAfter != "" {
			input.StartAfter = b.formatKey(startAfter)
		}
		pages := s3.NewListObjectsV2Paginator(b.client, input)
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
				yield("", errNoContinuationToken)
			}
		}
	}
}

// requestTags makes ecstore and MinIO return the tags with the version that they belong to.
var requestTags = s3.WithAPIOptions(smithyhttp.SetHeaderValue("X-Amz-Tagging-Directive", "ACCESS"))

func (b *Bucket) describeObject(ctx context.Context, key string) (description, error) {
	if b.usesStamps {
		d, _, err := b.readStamped(ctx, http.MethodHead, key, "")
		return d, err
	}
	output, err := b.client.HeadObject(ctx, &s3.HeadObjectInput{Bucket: &b.name, Key: b.formatKey(key)}, requestTags)
	if err != nil {
		return description{}, translateNotFound(err)
	}
	return b.readDescription(ctx, key, output.ResultMetadata)
}

// readPartSizes returns nil unless a multipart upload has created the object that d describes. It fails with the status 501 if the
// sizes are too uneven to be stored.
func (b *Bucket) readPartSizes(ctx context.Context, key string, d description, timer *time.Timer) ([]int64, error) {
	_, countText, isMultipart := strings.Cut(d.etag, "-")
	if !isMultipart {
		return nil, nil
	}
	partCount, err := strconv.Atoi(countText)
	if err != nil || partCount < 1 || partCount > maxPartCount {
		return nil, fmt.Errorf("the ETag %q has no count of parts", d.etag)
	}
	sizes := make([]int64, partCount)
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(maxConcurrentPartReads)
	for index := range sizes {
		reads.Go(func() error {
			timer.Reset(requestTimeout)
			part, err := b.client.HeadObject(ctx, &s3.HeadObjectInput{Bucket: &b.name, Key: b.formatKey(key), PartNumber: new(int32(index + 1)), IfMatch: new(`"` + d.etag + `"`)})
			if err == nil {
				sizes[index] = aws.ToInt64(part.ContentLength)
			} else if getStatusCode(err) == http.StatusNotFound {
				return errChanged
			}
			return translateConflict(err)
		})
	}
	return sizes, reads.Wait()
}

func isEcstoreResponse(header http.Header) bool {
	return header.Get("X-Ecstore-Backend-Requests") != ""
}

func (b *Bucket) openObject(ctx context.Context, key string, _ *time.Timer) (description, io.ReadCloser, error) {
	if b.usesStamps {
		return b.readStamped(ctx, http.MethodGet, key, "")
	}
	output, err := b.client.GetObject(ctx, &s3.GetObjectInput{Bucket: &b.name, Key: b.formatKey(key)}, requestTags)
	if err != nil {
		return description{}, nil, translateNotFound(err)
	}
	d, err := b.readDescription(ctx, key, output.ResultMetadata)
	if err != nil {
		output.Body.Close()
		return d, nil, err
	}
	return d, output.Body, nil
}

// editRequest returns an option that calls edit before the request is signed.
func editRequest(name string, edit func(*smithyhttp.Request) error) func(*s3.Options) {
	return s3.WithAPIOptions(func(stack *middleware.Stack) error {
		return stack.Build.Add(middleware.BuildMiddlewareFunc(name,
			func(ctx context.Context, input middleware.BuildInput, next middleware.BuildHandler) (middleware.BuildOutput, middleware.Metadata, error) {
				if err := edit(input.Request.(*smithyhttp.Request)); err != nil {
					return middleware.BuildOutput{}, middleware.Metadata{}, err
				}
				return next.HandleBuild(ctx, input)
			}), middleware.After)
	})
}

// AddQuery returns an option that appends parameters to the query of a request.
func AddQuery(parameters url.Values) func(*s3.Options) {
	return editRequest("AddQuery", func(request *smithyhttp.Request) error {
		request.URL.RawQuery = strings.TrimPrefix(request.URL.RawQuery+"&"+parameters.Encode(), "&")
		return nil
	})
}

var keyElementPattern = regexp.MustCompile(`<Key>[^<]*</Key>`)

// omitResponseKey removes the key from the document of a response. It can have characters that XML 1.0 lacks, and the SDK refuses.
var omitResponseKey = s3.WithAPIOptions(func(stack *middleware.Stack) error {
	return stack.Deserialize.Add(middleware.DeserializeMiddlewareFunc("OmitResponseKey",
		func(ctx context.Context, input middleware.DeserializeInput, next middleware.DeserializeHandler) (middleware.DeserializeOutput, middleware.Metadata, error) {
			output, result, err := next.HandleDeserialize(ctx, input)
			if err != nil {
				return output, result, err
			}
			response := output.RawResponse.(*smithyhttp.Response)
			defer response.Body.Close()
			document, err := io.ReadAll(response.Body)
			response.Body = io.NopCloser(bytes.NewReader(keyElementPattern.ReplaceAll(document, nil)))
			return output, result, err
		}), middleware.After)
})

type responseHeaderKey struct{}

// saveResponseHeader copies the header of a response before the SDK trims Unicode spaces from its metadata in place.
func saveResponseHeader(stack *middleware.Stack) error {
	return stack.Deserialize.Add(middleware.DeserializeMiddlewareFunc("SaveResponseHeader",
		func(ctx context.Context, input middleware.DeserializeInput, next middleware.DeserializeHandler) (middleware.DeserializeOutput, middleware.Metadata, error) {
			output, result, err := next.HandleDeserialize(ctx, input)
			if err == nil {
				result.Set(responseHeaderKey{}, output.RawResponse.(*smithyhttp.Response).Header.Clone())
			}
			return output, result, err
		}), middleware.After)
}

func getResponseHeader(result middleware.Metadata) http.Header {
	return result.Get(responseHeaderKey{}).(http.Header)
}

func (b *Bucket) readDescription(ctx context.Context, key string, result middleware.Metadata) (description, error) {
	header := getResponseHeader(result)
	d, err := parseDescription(header, metadataPrefix)
	if err != nil {
		return d, err
	}
	if header.Get("X-Amz-Server-Side-Encryption") != "" {
		d.md5 = nil
	}
	d.tags = map[string]string{}
	if encoded := slices.Concat(header["X-Amz-Tagging"], header["X-Ecstore-Tagging"]); len(encoded) > 0 {
		d.tags, err = decodeTags(encoded[0])
		return d, err
	}
	// A missing x-amz-tagging-count can mean that the access key may not read tags, so it proves nothing.
	output, err := b.client.GetObjectTagging(ctx, &s3.GetObjectTaggingInput{Bucket: &b.name, Key: b.formatKey(key)})
	if err == nil {
		for _, tag := range output.TagSet {
			d.tags[aws.ToString(tag.Key)] = aws.ToString(tag.Value)
		}
	} else if getErrorCode(err) != "NoSuchTagSet" { // Several servers answer this for an object without tags.
		return d, translateNotFound(err)
	}
	if len(d.tags) == 0 && header.Get("X-Amz-Tagging-Count") == "" {
		return d, nil
	}
	return d, b.requireSameVersion(ctx, key, header)
}

// requireSameVersion fails unless key still has the version of an earlier response.
func (b *Bucket) requireSameVersion(ctx context.Context, key string, earlier http.Header) error {
	output, err := b.client.HeadObject(ctx, &s3.HeadObjectInput{Bucket: &b.name, Key: b.formatKey(key)})
	if err != nil {
		return translateNotFound(err)
	}
	for _, name := range []string{"Etag", "Last-Modified", "X-Amz-Version-Id"} {
		if getResponseHeader(output.ResultMetadata).Get(name) != earlier.Get(name) {
			return errChanged
		}
	}
	return nil
}

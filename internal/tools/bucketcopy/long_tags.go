package bucketcopy

import (
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"net/url"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	smithyhttp "github.com/aws/smithy-go/transport/http"
)

// The bytes and the tags of a copy become visible in one request, because a run can be killed between any two.

const (
	// maxTaggingHeaderLength bounds the tags together with the stored headers. That leaves room in any store's request
	// head for the longest key and the signature.
	maxTaggingHeaderLength = 3 << 10
	// maxCopyObjectSize is the limit of S3 for the source of one CopyObject.
	maxCopyObjectSize = 5 << 30
	// maxTemporaryKeyAge is the age from which a temporary key counts as left by a killed run. Deleting one that is
	// still in use only makes its run repeat the upload.
	maxTemporaryKeyAge  = 24 * time.Hour
	taggingLengthHeader = "X-Ecstore-Tagging-Length"
	temporaryKeyName    = "ecstore-copy-temporary-"
)

// temporaryKeyPattern captures the Unix time at which the key was created.
var temporaryKeyPattern = regexp.MustCompile(temporaryKeyName + `([0-9]{1,12})-[A-Z2-7]{26,}$`)

func encodeTags(tags map[string]string) string {
	values := url.Values{}
	for name, value := range tags {
		values.Set(name, value)
	}
	return values.Encode()
}

func decodeTags(encoded string) (map[string]string, error) {
	values, err := url.ParseQuery(encoded)
	tags := make(map[string]string, len(values))
	for name := range values {
		tags[name] = values.Get(name)
	}
	return tags, err
}

// hasLongTags reports whether a store may refuse a request head that has the tags of d beside its headers.
func (d description) hasLongTags() bool {
	headerLength := len(encodeTags(d.tags))
	for name, value := range d.headers {
		headerLength += 2*len(name) + len(value) // The signature repeats each name.
	}
	return len(d.tags) > 0 && headerLength > maxTaggingHeaderLength
}

func sendTagsInHead(tags map[string]string) func(*s3.Options) {
	return setHeaders(map[string]string{"X-Amz-Tagging": encodeTags(tags)})
}

// sendTagsInBody puts tags before the body of a request, which only ecstore understands.
func sendTagsInBody(tags map[string]string) func(*s3.Options) {
	encoded := encodeTags(tags)
	return editRequest("SendTagsInBody", func(request *smithyhttp.Request) error {
		var body io.Reader = strings.NewReader(encoded)
		if request.ContentLength > 0 {
			body = io.MultiReader(body, request.GetStream())
		}
		edited, err := request.SetStream(body)
		if err != nil {
			return err
		}
		edited.ContentLength = max(request.ContentLength, 0) + int64(len(encoded))
		edited.Header.Del("Content-Length")
		edited.Header.Set(taggingLengthHeader, strconv.Itoa(len(encoded)))
		*request = *edited
		return nil
	})
}

// uploadThroughTemporaryKey uploads and tags a temporary key, and publishes it by CopyObject, which carries the bytes,
// the headers and the tags together.
func (w destinationWrite) uploadThroughTemporaryKey(ctx context.Context, original description, body io.Reader) (etag string, _ error) {
	temporary := destinationWrite{Bucket: w.Bucket, key: fmt.Sprintf("%s%d-%s", temporaryKeyName, time.Now().Unix(), rand.Text()), runToken: w.runToken}
	defer func() {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), abortTimeout)
		defer cancel()
		w.deleteTemporaryKey(ctx, temporary.key) // If this fails, a later run collects the key.
	}()
	if _, err := temporary.uploadObject(ctx, original, body, sendTagsInHead(nil)); err != nil {
		return "", err
	}
	if err := temporary.putTags(ctx, original.tags); err != nil {
		return "", err
	}
	input := &s3.CopyObjectInput{Bucket: &w.name, Key: w.formatKey(w.key), CopySource: temporary.formatCopySource()}
	output, err := w.client.CopyObject(ctx, input, requireETag(w.presentETag))
	if err != nil {
		return "", err
	}
	if output.CopyObjectResult == nil {
		return "", fmt.Errorf("the response to the CopyObject from %q has no result", temporary.key)
	}
	return aws.ToString(output.CopyObjectResult.ETag), nil
}

func parseTemporaryKey(key string) (createdAt time.Time, isTemporary bool) {
	match := temporaryKeyPattern.FindStringSubmatch(key)
	if match == nil {
		return time.Time{}, false
	}
	seconds, _ := strconv.ParseInt(match[1], 10, 64) // The pattern admits only numbers that fit.
	return time.Unix(seconds, 0), true
}

// collectTemporaryKey deletes key once it is older than maxTemporaryKeyAge.
func (b *Bucket) collectTemporaryKey(ctx context.Context, key string, createdAt time.Time) error {
	if time.Since(createdAt) < maxTemporaryKeyAge {
		return nil
	}
	return b.deleteTemporaryKey(ctx, key)
}

func (b *Bucket) deleteTemporaryKey(ctx context.Context, key string) error {
	_, err := b.client.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: &b.name, Key: b.formatKey(key)})
	return err
}

package bucketcopy

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/base64"
	"encoding/hex"
	"encoding/xml"
	"io"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/aws/smithy-go"
	smithyhttp "github.com/aws/smithy-go/transport/http"

	"ecstore/internal/protocol/stamp"
	"ecstore/internal/s3api/metadata"
	"ecstore/internal/s3api/uri"
)

// The requests for one key of an ecstore cluster bypass the SDK's middleware, which took most of a replicator's processor
// time. They use its signer and its types of errors. journal/replication.md has the gain.

const (
	unsignedPayload = "UNSIGNED-PAYLOAD"
	maxErrorLength  = 64 << 10
	// maxBufferedSize is the size up to which an object is sent from memory, together with the head of its request.
	maxBufferedSize = 256 << 10
)

// directRequest is a request for one key.
type directRequest struct {
	method, key, query string
	// signedHeader must have every x-amz-* header. otherHeaders are sent as they are, which the signer would trim.
	signedHeader http.Header
	otherHeaders map[string]string
	body         io.Reader
	length       int64
	payloadHash  string
}

// sendDirect returns a response only with a 2xx status.
func (b *Bucket) sendDirect(ctx context.Context, r *directRequest) (*http.Response, error) {
	target := b.endpoints.chooseEndpoint().bucketURL
	target.Path += "/" + b.prefix + r.key
	target.RawPath, target.RawQuery = string(uri.AppendEscapedPath(nil, target.Path)), r.query
	request, err := http.NewRequestWithContext(ctx, r.method, "", r.body)
	if err != nil {
		return nil, err
	}
	payloadHash := cmp.Or(r.payloadHash, unsignedPayload)
	request.URL, request.Header, request.ContentLength = &target, r.signedHeader, r.length
	request.Header["X-Amz-Content-Sha256"] = []string{payloadHash}
	if err := b.signer.SignHTTP(ctx, b.credentials, request, payloadHash, "s3", b.region, time.Now()); err != nil {
		return nil, err
	}
	for name, value := range r.otherHeaders {
		request.Header[name] = []string{value}
	}
	response, err := b.endpoints.Do(request)
	if err != nil || response.StatusCode/100 == 2 {
		return response, err
	}
	defer response.Body.Close()
	// A response to HEAD has no body, and that of a load balancer no XML. The status then says enough.
	failure := &smithy.GenericAPIError{Code: http.StatusText(response.StatusCode)}
	if document, _ := io.ReadAll(io.LimitReader(response.Body, maxErrorLength)); len(document) > 0 {
		_ = xml.Unmarshal(document, failure)
	}
	return nil, &smithyhttp.ResponseError{Response: &smithyhttp.Response{Response: response}, Err: failure}
}

// readStamped is describeObject for the method HEAD, and openObject for GET. selector is the value of stamp.ReadSubresource.
func (b *Bucket) readStamped(ctx context.Context, method, key, selector string) (description, io.ReadCloser, error) {
	response, err := b.sendDirect(ctx, &directRequest{method: method, key: key, query: stamp.ReadSubresource + "=" + selector, signedHeader: http.Header{"X-Amz-Tagging-Directive": {"ACCESS"}}})
	if err != nil {
		d, err := describeStampedFailure(err)
		return d, nil, err
	}
	d, err := parseDescription(response.Header, metadataPrefix)
	if err == nil {
		err = d.parseStamps(response.Header)
	}
	encodedTags := response.Header["X-Amz-Tagging"]
	if err == nil && encodedTags == nil {
		err = errNoStamp
	} else if err == nil {
		d.tags, err = decodeTags(encodedTags[0])
	}
	if err != nil || method == http.MethodHead {
		response.Body.Close()
		return d, nil, err
	}
	return d, response.Body, nil
}

// sendStamped completes r with the key, the condition and the token of w.
func (w destinationWrite) sendStamped(ctx context.Context, r *directRequest) error {
	r.key, r.query = w.key, r.query+w.formatStampQuery().Encode()
	if w.runToken != "" {
		r.signedHeader.Set(runName, w.runToken)
	}
	if w.stamp.IsZero() {
		for name, value := range formatETagCondition(w.presentETag) {
			r.signedHeader.Set(name, value)
		}
	}
	response, err := w.sendDirect(ctx, r)
	if err != nil {
		return err
	}
	return response.Body.Close()
}

func (w destinationWrite) deleteStamped(ctx context.Context) error {
	return w.sendStamped(ctx, &directRequest{method: http.MethodDelete, signedHeader: http.Header{}})
}

func (w destinationWrite) putStampedTags(ctx context.Context, tags map[string]string) error {
	document := bytes.NewBufferString("<Tagging><TagSet>")
	for name, value := range tags {
		if err := xml.NewEncoder(document).Encode(metadata.Tag{Key: name, Value: value}); err != nil {
			return err
		}
	}
	document.WriteString("</TagSet></Tagging>")
	digest := sha256.Sum256(document.Bytes())
	return w.sendStamped(ctx, &directRequest{
		method: http.MethodPut, query: "tagging&", signedHeader: http.Header{}, body: document, length: int64(document.Len()), payloadHash: hex.EncodeToString(digest[:]),
	})
}

// putStampedObject sends the tags before the bytes, because those of any length fit there.
func (w destinationWrite) putStampedObject(ctx context.Context, original description, body io.Reader) error {
	tags := encodeTags(original.tags)
	r := &directRequest{
		method: http.MethodPut, signedHeader: http.Header{taggingLengthHeader: {strconv.Itoa(len(tags))}}, otherHeaders: map[string]string{},
		body: io.MultiReader(strings.NewReader(tags), body), length: int64(len(tags)) + original.size,
	}
	for name, value := range original.headers {
		if strings.HasPrefix(name, metadataPrefix) {
			r.signedHeader[name] = []string{value}
		} else {
			r.otherHeaders[name] = value
		}
	}
	if original.md5 != nil {
		r.signedHeader["Content-Md5"] = []string{base64.StdEncoding.EncodeToString(original.md5)}
	}
	if r.length <= maxBufferedSize {
		// The transport can still read the body after an early response, so the buffer is not pooled.
		content := make([]byte, r.length)
		if _, err := io.ReadFull(r.body, content); err != nil {
			return err
		}
		r.body = bytes.NewReader(content)
	}
	return w.sendStamped(ctx, r)
}

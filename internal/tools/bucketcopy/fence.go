package bucketcopy

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	smithyhttp "github.com/aws/smithy-go/transport/http"

	"ecstore/internal/s3api/s3err"
)

// An ecstore destination refuses a write whose token is older than the start of another run that covers its key. No
// condition on the key can do that: if the source has returned to the destination's state, the later run writes nothing.

const (
	// runName is both the subresource that returns a token and the header that carries one.
	runName          = "x-ecstore-copy-run"
	startDelayHeader = "X-Ecstore-Start-Delay"
	supersededCode   = "CopyRunSuperseded"
)

var errSuperseded = errors.New("another run has started during the write")

// RegisterRun fences the writes of earlier runs, and returns the time until the last of them has ended. It does nothing
// for another store, or for an ecstore cluster below version 4.
func (b *Bucket) RegisterRun(ctx context.Context) (delay time.Duration, _ error) {
	err := retryAttempts(ctx, func(ctx context.Context, _ *time.Timer) error {
		isEcstore, err := b.detectEcstore(ctx)
		if !isEcstore {
			return err
		}
		header, err := b.requestToken(ctx, http.MethodPost)
		if getStatusCode(err) == http.StatusNotImplemented {
			return nil
		} else if err != nil {
			return err
		}
		milliseconds, err := strconv.Atoi(header.Get(startDelayHeader))
		if err != nil {
			return fmt.Errorf("header %s of the response: %w", startDelayHeader, err)
		}
		delay = time.Duration(milliseconds) * time.Millisecond
		return nil
	})
	return delay, err
}

// JoinRun makes one attempt to get the token for later writes, without fencing any other write. It needs no space in the bucket, unless
// that has no readable record of runs.
func (b *Bucket) JoinRun(ctx context.Context) error {
	_, err := b.requestToken(ctx, http.MethodGet)
	if getStatusCode(err) == http.StatusNotFound || getErrorCode(err) == s3err.ServiceUnavailable.Name {
		_, err = b.requestToken(ctx, http.MethodPost)
	}
	return err
}

// detectEcstore reads a key that need not exist, because only the response to a read identifies ecstore.
func (b *Bucket) detectEcstore(ctx context.Context) (bool, error) {
	key := b.prefix + probeName
	if len(key) > maxKeyLength {
		key = b.prefix
	}
	output, err := b.client.HeadObject(ctx, &s3.HeadObjectInput{Bucket: &b.name, Key: &key})
	if err == nil {
		return isEcstoreResponse(getResponseHeader(output.ResultMetadata)), nil
	}
	refusal, hasResponse := errors.AsType[*smithyhttp.ResponseError](err)
	if hasResponse && isEcstoreResponse(refusal.Response.Header) {
		return true, nil
	}
	if getStatusCode(err) == http.StatusNotFound {
		return false, nil
	}
	return false, err
}

// adoptNewestToken follows a write that was refused with supersededCode. It always returns an error, because the key
// has to be read from the source again before a write may use the new token.
func (b *Bucket) adoptNewestToken(ctx context.Context) error {
	if _, err := b.requestToken(ctx, http.MethodGet); err != nil {
		return err
	}
	return errSuperseded
}

// requestToken stores the token of a new run for POST, and that of the newest run for GET.
func (b *Bucket) requestToken(ctx context.Context, method string) (http.Header, error) {
	// The SDK has no call for this request, which differs from HeadBucket only in its method and its query.
	selectCall := editRequest("RequestToken", func(request *smithyhttp.Request) error {
		request.Method = method
		request.URL.RawQuery = url.Values{runName: {""}, "prefix": {b.prefix}}.Encode()
		return nil
	})
	output, err := b.client.HeadBucket(ctx, &s3.HeadBucketInput{Bucket: &b.name}, selectCall)
	if err != nil {
		return nil, err
	}
	header := getResponseHeader(output.ResultMetadata)
	token := header.Get(runName)
	if token == "" {
		return nil, fmt.Errorf("the response has no header %s", runName)
	}
	b.newestToken.Store(&token)
	return header, nil
}

// getRunToken returns the present token, or "". A write may use it only for a state that it reads from the source afterwards.
func (b *Bucket) getRunToken() string { return aws.ToString(b.newestToken.Load()) }

// addRunToken is the option of each request of w that changes the key.
func (w destinationWrite) addRunToken(options *s3.Options) {
	if w.runToken != "" {
		setHeaders(map[string]string{runName: w.runToken})(options)
	}
}

package audit

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/url"
	"time"

	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	smithyhttp "github.com/aws/smithy-go/transport/http"
)

// sendBucketRequest sends a request that the SDK lacks, and returns the body of the response. It reports a failure status as the SDK does.
func (c *Client) sendBucketRequest(ctx context.Context, method string, query url.Values, header http.Header, body []byte) ([]byte, error) {
	options := c.S3.Options()
	request, err := http.NewRequestWithContext(ctx, method, *options.BaseEndpoint+"/"+c.Bucket+"?"+query.Encode(), bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	credentials, err := options.Credentials.Retrieve(ctx)
	if err != nil {
		return nil, err
	}
	digest := fmt.Sprintf("%x", sha256.Sum256(body))
	maps.Copy(request.Header, header)
	request.Header.Set("X-Amz-Content-Sha256", digest)
	if err := v4.NewSigner().SignHTTP(ctx, credentials, request, digest, "s3", options.Region, time.Now()); err != nil {
		return nil, err
	}
	response, err := options.HTTPClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	result, err := io.ReadAll(response.Body)
	if err == nil && response.StatusCode >= http.StatusMultipleChoices {
		err = &smithyhttp.ResponseError{Response: &smithyhttp.Response{Response: response}, Err: errors.New(string(result))}
	}
	return result, err
}

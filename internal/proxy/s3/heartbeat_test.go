package s3_test

import (
	"fmt"
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	awss3 "github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"ecstore/internal/object"
	"ecstore/internal/proxy/s3"
)

func useShortHeartbeat(config *s3.Config) { config.HeartbeatInterval = time.Millisecond }

// interceptCalls runs intercept before every call of one store method.
func (f *fixture) interceptCalls(interceptedMethod string, intercept func() error) {
	injector := func(method, _ string) error {
		if method == interceptedMethod {
			return intercept()
		}
		return nil
	}
	f.injector.Store(&injector)
}

func TestLongOperationsSendHeartbeats(t *testing.T) {
	f := newFixture(t, useShortHeartbeat)
	f.putObject("source", []byte("data"))
	upload, err := f.client.CreateMultipartUpload(t.Context(), &awss3.CreateMultipartUploadInput{Bucket: bucket, Key: aws.String("joined")})
	require.NoError(t, err)
	completion := fmt.Sprintf("<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>%s</ETag></Part></CompleteMultipartUpload>",
		*f.putObject("same", []byte("data")).ETag)
	const source = "x-amz-copy-source: tiles/source"
	for _, c := range []struct {
		request               *http.Request
		storeMethod, rootName string
		err                   error
	}{
		{f.newRequest("PUT", "/tiles/copy", "", source), "Put", "CopyObjectResult", nil},
		{f.newRequest("PUT", "/tiles/copy", "", source), "Put", "Error", object.ErrUnavailable},
		{f.newRequest("PUT", "/tiles/joined?partNumber=1&uploadId="+*upload.UploadId, "", source), "Put", "CopyPartResult", nil},
		{f.newRequest("POST", "/tiles/joined?uploadId="+*upload.UploadId, completion), "Compose", "CompleteMultipartUploadResult", nil},
	} {
		// The store call blocks until the client has received heartbeats.
		results := make(chan error, 1)
		f.interceptCalls(c.storeMethod, func() error { return <-results })
		response, err := f.httpClient.Do(signRequest(t, c.request, time.Now()))
		require.NoError(t, err)
		start := make([]byte, 64)
		_, err = io.ReadFull(response.Body, start)
		results <- c.err
		require.NoError(t, err)
		rest, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		require.Equal(t, http.StatusOK, response.StatusCode)
		require.Regexp(t, `^<\?xml[^>]*>\n +<`+c.rootName+`.*</`+c.rootName+`>$`, string(start)+string(rest))
	}
	f.requireContent("copy", []byte("data"))
	f.requireContent("joined", []byte("data"))
}

func TestSDKParsesResponseAfterHeartbeats(t *testing.T) {
	f := newFixture(t, useShortHeartbeat)
	expectedETag := f.putObject("source", []byte("data")).ETag
	copyObject := func(storeError error) (*types.CopyObjectResult, error) {
		f.interceptCalls("Put", func() error {
			time.Sleep(50 * time.Millisecond)
			return storeError
		})
		output, err := f.client.CopyObject(t.Context(), &awss3.CopyObjectInput{Bucket: bucket, Key: aws.String("copy"), CopySource: aws.String("tiles/source")})
		if err != nil {
			return nil, err
		}
		return output.CopyObjectResult, nil
	}
	result, err := copyObject(nil)
	require.NoError(t, err)
	require.Equal(t, expectedETag, result.ETag)
	_, err = copyObject(object.ErrUnavailable)
	requireCode(t, "ServiceUnavailable", err)
}

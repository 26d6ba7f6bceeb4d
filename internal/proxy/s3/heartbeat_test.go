package s3_test

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptrace"
	"net/textproto"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	awss3 "github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ecstore/internal/object"
	"ecstore/internal/proxy/s3"
	"ecstore/internal/testutil/knownissue"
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

// getLongCopyStatus returns the status of a copy whose store call returns storeError once the client has received 3 interim responses, or a final one.
func getLongCopyStatus(t *testing.T, userAgent string, storeError error) int {
	f := newFixture(t, useShortHeartbeat)
	f.putObject("source", []byte("data"))
	results, interimCount := make(chan error, 2), 0
	f.interceptCalls("Put", func() error { return <-results })
	request := signRequest(t, f.newRequest("PUT", "/tiles/copy", "", "x-amz-copy-source: tiles/source", "X-Ecstore-Interim-Responses: 1"), time.Now())
	request.Header.Set("User-Agent", userAgent)
	trace := &httptrace.ClientTrace{Got1xxResponse: func(int, textproto.MIMEHeader) error {
		if interimCount++; interimCount == 3 {
			results <- storeError
		}
		return nil
	}}
	response, err := f.httpClient.Do(request.WithContext(httptrace.WithClientTrace(t.Context(), trace)))
	results <- storeError
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	return response.StatusCode
}

func TestGDALGetsTheStatusOfACopyAfterHeartbeats(t *testing.T) {
	for _, userAgent := range []string{"GDAL/3.11.0", ""} {
		require.Equal(t, 200, getLongCopyStatus(t, userAgent, nil), "User-Agent %q", userAgent)
		require.Equal(t, 503, getLongCopyStatus(t, userAgent, object.ErrUnavailable), "User-Agent %q", userAgent)
	}
}

func TestGDALGetsNoUnrequestedInterimResponse(t *testing.T) {
	f := newFixture(t, useShortHeartbeat)
	f.putObject("source", []byte("data"))
	f.interceptCalls("Put", func() error {
		time.Sleep(50 * time.Millisecond)
		return object.ErrUnavailable
	})
	request := signRequest(t, f.newRequest("PUT", "/tiles/copy", "", "x-amz-copy-source: tiles/source", "User-Agent: GDAL/3.11.0"), time.Now())
	trace := &httptrace.ClientTrace{Got1xxResponse: func(status int, _ textproto.MIMEHeader) error { return fmt.Errorf("interim status %d", status) }}
	f.requireStatus(503, f.sendRequest(request.WithContext(httptrace.WithClientTrace(t.Context(), trace))))
}

func TestKnownIssueRenamedGDALGetsAnEarlyStatus(t *testing.T) {
	status := getLongCopyStatus(t, "tiler/1.0", object.ErrUnavailable)
	knownissue.ExpectFailure(t, func(t assert.TestingT) { assert.Equal(t, 503, status) })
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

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
		c.request.Header.Set("Amz-Sdk-Invocation-Id", "1")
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

// getLongRequestStatus returns the status of request, whose call of storeMethod returns storeError once the client has
// received 3 interim responses, or a final one.
func (f *fixture) getLongRequestStatus(t *testing.T, request *http.Request, userAgent, storeMethod string, storeError error) int {
	results, interimCount := make(chan error, 2), 0
	f.interceptCalls(storeMethod, func() error { return <-results })
	request.Header.Set("X-Ecstore-Interim-Responses", "1")
	request = signRequest(t, request, time.Now())
	request.Header.Set("User-Agent", userAgent)
	trace := &httptrace.ClientTrace{Got1xxResponse: func(int, textproto.MIMEHeader) error {
		interimCount++
		if interimCount == 3 {
			results <- storeError
		}
		return nil
	}}
	response, err := f.httpClient.Do(request.WithContext(httptrace.WithClientTrace(t.Context(), trace)))
	results <- storeError
	require.NoError(t, err)
	_, err = io.Copy(io.Discard, response.Body)
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	return response.StatusCode
}

func TestOnlyClientsThatParseTheBodyGetAnEarlyStatus(t *testing.T) {
	f := newFixture(t, useShortHeartbeat)
	partETag := f.putObject("source", []byte("data")).ETag
	upload, err := f.client.CreateMultipartUpload(t.Context(), &awss3.CreateMultipartUploadInput{Bucket: bucket, Key: aws.String("joined")})
	require.NoError(t, err)
	const source = "x-amz-copy-source: tiles/source"
	partPath := "/tiles/joined?partNumber=1&uploadId=" + *upload.UploadId
	require.Equal(t, 200, f.getLongRequestStatus(t, f.newRequest("PUT", partPath, "", source), "tiler/1.0", "Put", nil))
	completion := fmt.Sprintf("<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>%s</ETag></Part></CompleteMultipartUpload>", *partETag)

	// Every request fails, so 200 is an early status.
	for _, c := range []struct {
		userAgent                                    string
		expectedCopyStatus, expectedCompletionStatus int
	}{
		{"GDAL/3.11.0", 503, 503},
		{"tiler/1.0", 503, 503},
		{"", 503, 503},
		{"MinIO (linux; amd64) minio-go/v7.4.1", 503, 200},
		{"aws-sdk-go/1.55.5 (go1.22.0; linux; amd64)", 200, 200},
		{"rclone/v1.60.1", 200, 200},
	} {
		for _, path := range []string{"/tiles/copy", partPath} {
			status := f.getLongRequestStatus(t, f.newRequest("PUT", path, "", source), c.userAgent, "Put", object.ErrUnavailable)
			require.Equal(t, c.expectedCopyStatus, status, "User-Agent %q, path %s", c.userAgent, path)
		}
		request := f.newRequest("POST", "/tiles/joined?uploadId="+*upload.UploadId, completion)
		status := f.getLongRequestStatus(t, request, c.userAgent, "Compose", object.ErrUnavailable)
		require.Equal(t, c.expectedCompletionStatus, status, "User-Agent %q", c.userAgent)
	}
}

func TestUnknownClientGetsNoUnrequestedInterimResponse(t *testing.T) {
	f := newFixture(t, useShortHeartbeat)
	f.putObject("source", []byte("data"))
	f.interceptCalls("Put", func() error {
		time.Sleep(50 * time.Millisecond)
		return object.ErrUnavailable
	})
	request := signRequest(t, f.newRequest("PUT", "/tiles/copy", "", "x-amz-copy-source: tiles/source", "User-Agent: tiler/1.0"), time.Now())
	trace := &httptrace.ClientTrace{Got1xxResponse: func(status int, _ textproto.MIMEHeader) error { return fmt.Errorf("interim status %d", status) }}
	f.requireStatus(503, f.sendRequest(request.WithContext(httptrace.WithClientTrace(t.Context(), trace))))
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

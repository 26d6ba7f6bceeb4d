package bucketcopy

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/stretchr/testify/require"
)

func TestFailedEndpointGetsNoRequestUntilItAnswersAProbe(t *testing.T) {
	var isWorking atomic.Bool
	var requestCount atomic.Int64
	failing := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodPut {
			requestCount.Add(1)
		}
		if !isWorking.Load() {
			panic(http.ErrAbortHandler)
		}
	}))
	defer failing.Close()
	working := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	defer working.Close()
	bucket, err := OpenBucket(failing.URL+","+strings.TrimPrefix(working.URL, "http://")+"/tiles", "us-east-1", aws.Credentials{AccessKeyID: "id", SecretAccessKey: "secret"})
	require.NoError(t, err)
	// sendRequests lets the pause end before each request.
	sendRequests := func() (failureCount int) {
		for range 10 {
			if probeTime := bucket.endpoints.endpoints[0].probeTime.Load(); probeTime != 0 {
				bucket.endpoints.endpoints[0].probeTime.CompareAndSwap(probeTime, 1)
			}
			if response, err := bucket.sendDirect(t.Context(), &directRequest{method: http.MethodPut, key: "tile", signedHeader: http.Header{}}); err != nil {
				failureCount++
			} else {
				response.Body.Close()
			}
		}
		return failureCount
	}
	require.Equal(t, 1, sendRequests())
	isWorking.Store(true)
	require.Eventually(t, func() bool { return sendRequests() == 0 && requestCount.Load() > 1 }, time.Minute, time.Millisecond)
}

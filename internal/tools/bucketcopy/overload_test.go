package bucketcopy

import (
	"context"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/aws/smithy-go"
	smithyhttp "github.com/aws/smithy-go/transport/http"
	"github.com/stretchr/testify/require"
)

func TestSlowDownFailsAKeyOnlyIfNoOtherKeySucceeds(t *testing.T) {
	ecstoreHeader := http.Header{"X-Ecstore-Backend-Requests": {"0"}}
	for name, c := range map[string]struct {
		method      string
		header      http.Header
		bufferCount int
		expected    Summary
	}{
		"busy destination": {http.MethodPut, nil, 1, Summary{Copied: 4}},
		"busy source":      {http.MethodGet, ecstoreHeader, 1, Summary{Copied: 4}},
		"no progress":      {http.MethodPut, nil, 0, Summary{Failed: 4}},
		"another store":    {http.MethodGet, nil, 1, Summary{Copied: 1, Failed: 3}},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				buffers, job := make(chan struct{}, c.bufferCount), &Job{Concurrency: 3, ReportFailure: func(string, error) {}}
				keys := func(yield func(string, error) bool) {
					for index := 0; index < 4 && yield("layer", nil); index++ {
					}
				}
				_, err := job.processKeys(t.Context(), keys, func(context.Context, string, *time.Timer) (Summary, error) {
					select {
					case buffers <- struct{}{}:
						time.Sleep(time.Hour)
						<-buffers
						return Summary{Copied: 1}, nil
					default:
						response := &http.Response{StatusCode: http.StatusServiceUnavailable, Header: c.header, Request: &http.Request{Method: c.method}}
						return Summary{}, &smithyhttp.ResponseError{
							Response: &smithyhttp.Response{Response: response},
							Err:      &smithy.GenericAPIError{Code: "SlowDown"},
						}
					}
				})
				require.NoError(t, err)
				require.Equal(t, c.expected, job.GetSummary())
			})
		})
	}
}

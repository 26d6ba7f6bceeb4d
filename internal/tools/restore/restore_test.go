package restore

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strconv"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"
)

func TestRepeatedDeletionSucceedsOnlyOnADeleteMarker(t *testing.T) {
	for isDeleteMarker, expected := range map[bool]error{true: nil, false: errChanged} {
		server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) {
			response.Header().Set("x-amz-delete-marker", strconv.FormatBool(isDeleteMarker))
			response.WriteHeader(http.StatusPreconditionFailed)
			io.WriteString(response, "<Error><Code>PreconditionFailed</Code></Error>")
		}))
		defer server.Close()
		job := Job{Client: s3.New(s3.Options{BaseEndpoint: &server.URL, Region: "us-east-1", UsePathStyle: true}), Bucket: "tiles"}
		require.Equal(t, expected, job.deleteKey(t.Context(), &version{key: "a", etag: `"1"`}))
	}
}

package audit

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"
)

func TestErrorAfterAHeartbeatIsRecordedWithItsOwnStatus(t *testing.T) {
	for code, expected := range map[string]int{"NoSuchUpload": 404, "ServiceUnavailable": 503, "InternalError": 500} {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			w.(http.Flusher).Flush()
			fmt.Fprintf(w, " <Error><Code>%s</Code></Error>", code)
		}))
		defer server.Close()
		options := s3.Options{BaseEndpoint: &server.URL, Region: "us-east-1", UsePathStyle: true, Credentials: aws.AnonymousCredentials{}, Retryer: aws.NopRetryer{}}
		client := Client{S3: s3.New(options), Bucket: "tiles", Recorder: NewRecorder()}
		require.Equal(t, expected, client.CompleteUpload(&Upload{write: Request{Key: "a"}, id: aws.String("1")}).Status, code)
	}
}

package bucketcopy

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/stretchr/testify/require"
)

func TestOnlyARefusedHeadDefersTheTagsOfLaterObjects(t *testing.T) {
	for _, c := range []struct {
		status          int
		requestID, body string
		isHeadRefused   bool
	}{
		{http.StatusRequestHeaderFieldsTooLarge, "", "", true},
		{http.StatusBadRequest, "", "<html></html>", true},
		{http.StatusBadRequest, "1", "<Error><Code>InvalidTag</Code></Error>", false},
	} {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			io.Copy(io.Discard, r.Body)
			w.Header().Set("X-Amz-Request-Id", c.requestID)
			w.WriteHeader(c.status)
			io.WriteString(w, c.body)
		}))
		t.Cleanup(server.Close)
		bucket, err := OpenBucket(server.URL+"/tiles", "us-east-1", aws.Credentials{AccessKeyID: "id", SecretAccessKey: "secret"})
		require.NoError(t, err)
		bucket.isEcstore.Store(true)
		original := description{tags: map[string]string{"name": strings.Repeat("a", maxTaggingHeaderLength)}}
		_, err = bucket.putObject(t.Context(), "tile", "", original, strings.NewReader(""))
		require.Error(t, err)
		require.Equal(t, c.isHeadRefused, bucket.refusesLongHeads.Load(), "error=%v", err)
	}
}

package bucketcopy

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/stretchr/testify/require"

	"ecstore/internal/protocol/stamp"
	"ecstore/internal/s3api/s3err"
)

func TestHeadWithASkewedTimeIsRetried(t *testing.T) {
	var requestCount atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		if requestCount.Add(1) <= 3 {
			writer.Header().Set(s3err.CodeHeader, s3err.RequestTimeTooSkewed.Name)
			writer.WriteHeader(http.StatusForbidden)
		} else {
			writer.Header().Set(stamp.BucketHeader, "identity")
		}
	}))
	defer server.Close()
	bucket, err := OpenBucket(server.URL+"/tiles", "us-east-1", aws.Credentials{AccessKeyID: "id", SecretAccessKey: "secret"})
	require.NoError(t, err)
	_, bucketError := bucket.ReadIdentity(t.Context())
	_, _, keyError := bucket.readStamped(t.Context(), http.MethodHead, "tile", "")
	for _, err := range []error{bucketError, keyError} {
		require.ErrorContains(t, err, "clocks")
		require.True(t, IsTransient(err))
		require.False(t, IsAccessError(err))
	}
	identity, err := bucket.ProbeIdentity(t.Context())
	require.NoError(t, err)
	require.Equal(t, "identity", identity, "a run must not continue without stamps")
}

func TestEmptyTruncatedPageDoesNotMakeABucketEmpty(t *testing.T) {
	for lastPage, expected := range map[string]bool{"": true, "<Contents><Key>tile</Key></Contents>": false} {
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			page := lastPage
			if token := request.URL.Query().Get("continuation-token"); token != "xx" {
				page = "<IsTruncated>true</IsTruncated><NextContinuationToken>" + token + "x</NextContinuationToken>"
			}
			fmt.Fprintf(writer, "<ListBucketResult>%s</ListBucketResult>", page)
		}))
		defer server.Close()
		bucket, err := OpenBucket(server.URL+"/tiles", "us-east-1", aws.Credentials{AccessKeyID: "id", SecretAccessKey: "secret"})
		require.NoError(t, err)
		isEmpty, err := bucket.IsEmpty(t.Context())
		require.NoError(t, err)
		require.Equal(t, expected, isEmpty)
	}
}

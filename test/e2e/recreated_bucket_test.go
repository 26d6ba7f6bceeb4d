package e2e

import (
	"net/http"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"
)

func TestDateOfADeletedBucketValidatesNothing(t *testing.T) {
	h := startHarness(t)
	h.putObject("a", generateBody(0, 100))
	for range 3 {
		_, header, err := h.tryGet(0, "a", "")
		require.NoError(t, err)
		date, err := http.ParseTime(header.Get("Last-Modified"))
		require.NoError(t, err)
		h.deleteObject(0, "a")
		_, err = h.clients[0].DeleteBucket(t.Context(), &s3.DeleteBucketInput{Bucket: new(bucket)})
		require.NoError(t, err)
		_, err = h.clients[0].CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: new(bucket)})
		require.NoError(t, err)
		h.putObject("a", generateBody(1, 100))
		_, err = h.clients[0].HeadObject(t.Context(), &s3.HeadObjectInput{Bucket: new(bucket), Key: new("a"), IfModifiedSince: &date})
		require.NoError(t, err)
	}
}

package e2e

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"ecstore/internal/base/fault"
)

func TestAgeCountsFromTheLastRequestThatStoredTheObject(t *testing.T) {
	h, servers := startHarness(t), formatServerNames(0, 14)
	client := h.clients[0]
	setServerClocks := func(skew time.Duration) {
		h.SetFaults(fault.Settings{ClockSkewMilliseconds: skew.Milliseconds()}, servers...)
	}
	copyToSelf := func(key string, input s3.CopyObjectInput) {
		input.Bucket, input.Key, input.CopySource = aws.String(bucket), &key, aws.String(bucket+"/"+key)
		_, err := client.CopyObject(t.Context(), &input)
		require.NoError(t, err)
	}
	head := func(key string, modifiedSince *time.Time) (*s3.HeadObjectOutput, error) {
		return client.HeadObject(t.Context(), &s3.HeadObjectInput{Bucket: aws.String(bucket), Key: &key, IfModifiedSince: modifiedSince})
	}
	const overwritten, replaced, reclassified = "aged/overwritten", "aged/replaced", "aged/reclassified"
	const checksummed, overlapped = "aged/checksummed", "aged/overlapped"

	// Every later version of these keys has a timestamp in the next year.
	setServerClocks(400 * day)
	h.putObject(overwritten, []byte("first"))
	h.putObject(replaced, []byte("first"))

	setServerClocks(-3 * day)
	for _, key := range []string{overwritten, reclassified, checksummed, overlapped} {
		h.putObject(key, []byte("second"))
	}
	_, err := client.PutObject(t.Context(), &s3.PutObjectInput{Bucket: aws.String(bucket), Key: aws.String(replaced), Body: strings.NewReader("second"), IfMatch: aws.String("*")})
	require.NoError(t, err)
	h.waitUntilComplete(reclassified)
	before, err := head(reclassified, nil)
	require.NoError(t, err)

	setServerClocks(0)
	copyToSelf(reclassified, s3.CopyObjectInput{StorageClass: types.StorageClassStandard})
	copyToSelf(checksummed, s3.CopyObjectInput{ChecksumAlgorithm: types.ChecksumAlgorithmSha256})
	after, err := head(reclassified, before.LastModified)
	require.NoError(t, err)
	require.WithinDuration(t, before.LastModified.Add(3*day), *after.LastModified, time.Hour)
	require.Equal(t, before.ETag, after.ETag)
	_, err = head(reclassified, after.LastModified)
	require.Equal(t, http.StatusNotModified, getStatusCode(err))

	// Beside an unfinished write the self-copy must keep the date, which then says nothing about the age.
	h.landUnfinished(overlapped, []byte("third"), 0, 1, 2, 3, 4)
	copyToSelf(overlapped, s3.CopyObjectInput{StorageClass: types.StorageClassStandard})
	undated, err := head(overlapped, nil)
	require.NoError(t, err)
	require.WithinDuration(t, *before.LastModified, *undated.LastModified, time.Hour)
	_, err = head(overlapped, undated.LastModified)
	require.NoError(t, err)

	h.Kill(servers...)
	h.Restart(servers...)
	h.waitUntilSettled(servers...)
	h.requireKeysAfterPass(servers, []string{reclassified, overlapped})
	undated, err = head(overlapped, nil)
	require.NoError(t, err)
	expiryDate, err := http.ParseTime(strings.Split(*undated.Expiration, `"`)[1])
	require.NoError(t, err)
	require.WithinRange(t, expiryDate, after.LastModified.Add(day), after.LastModified.Add(3*day))
}

package e2e

import (
	"bytes"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"
)

func TestQuotaRefusesOnlyUploads(t *testing.T) {
	h := startHarness(t)
	ctx, client, tile := t.Context(), h.clients[0], generateBody(1, 600)
	waitForUploads := func(isRefused bool) {
		for proxyIndex := range h.clients {
			h.WaitUntil("the proxy follows the quota", func() bool {
				err := h.tryPut(proxyIndex, "a", tile)
				if err != nil {
					require.ErrorContains(t, err, "QuotaExceeded")
				}
				return isRefused == (err != nil)
			})
		}
	}
	require.NoError(t, h.tryPut(0, "a", tile))
	upload, err := client.CreateMultipartUpload(ctx, &s3.CreateMultipartUploadInput{Bucket: aws.String(bucket), Key: aws.String("b")})
	require.NoError(t, err)
	partInput := &s3.UploadPartInput{Bucket: upload.Bucket, Key: upload.Key, UploadId: upload.UploadId, PartNumber: aws.Int32(1), Body: bytes.NewReader(tile)}
	part, err := client.UploadPart(ctx, partInput)
	require.NoError(t, err)

	// Only the object and the part together reach the limit.
	h.RunCommand("bucket", "quota", bucket, "--bytes", "1000")
	waitForUploads(true)
	require.Contains(t, h.RunCommand("bucket", "list"), "1000 B, reached")
	partInput.Body = strings.NewReader("part")
	_, err = client.UploadPart(ctx, partInput)
	require.ErrorContains(t, err, "QuotaExceeded")
	_, err = client.CopyObject(ctx, &s3.CopyObjectInput{Bucket: upload.Bucket, Key: aws.String("c"), CopySource: aws.String(bucket + "/a")})
	require.ErrorContains(t, err, "QuotaExceeded")
	_, err = client.CompleteMultipartUpload(ctx, &s3.CompleteMultipartUploadInput{Bucket: upload.Bucket, Key: upload.Key, UploadId: upload.UploadId,
		MultipartUpload: &types.CompletedMultipartUpload{Parts: []types.CompletedPart{{PartNumber: partInput.PartNumber, ETag: part.ETag}}}})
	require.NoError(t, err)
	_, err = client.DeleteObjectTagging(ctx, &s3.DeleteObjectTaggingInput{Bucket: upload.Bucket, Key: upload.Key})
	require.NoError(t, err)
	_, err = client.HeadObject(ctx, &s3.HeadObjectInput{Bucket: upload.Bucket, Key: upload.Key})
	require.NoError(t, err)
	_, err = client.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: upload.Bucket, Key: upload.Key})
	require.NoError(t, err)
	waitForUploads(false)

	require.Contains(t, h.RunCommand("bucket", "quota", bucket, "--objects", "1"), "1000 B, 1 objects")
	waitForUploads(true)
	h.RunCommand("bucket", "quota", bucket, "--objects", "0", "--bytes", "0")
	require.NoError(t, h.tryPut(1, "c", tile))
	_, err = h.TryCommand("bucket", "quota", "missing", "--objects", "1")
	require.ErrorContains(t, err, "bucket does not exist")
}

package e2e

import (
	"fmt"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

func TestConcurrentSelfCopiesKeepHeadersAndChecksum(t *testing.T) {
	h := startHarnessWithCache(t)
	const keyCount = 30
	for index := range keyCount {
		key := fmt.Sprint(index)
		h.putObject(key, generateBody(1, 100))
		var copies errgroup.Group
		for proxyIndex, input := range []s3.CopyObjectInput{
			{ChecksumAlgorithm: types.ChecksumAlgorithmSha256},
			{MetadataDirective: types.MetadataDirectiveReplace, Metadata: map[string]string{"layer": "roads"}},
		} {
			input.Bucket, input.Key, input.CopySource = aws.String(bucket), &key, aws.String(bucket+"/"+key)
			copies.Go(func() error {
				_, err := h.clients[proxyIndex].CopyObject(t.Context(), &input)
				return err
			})
		}
		require.NoError(t, copies.Wait())
	}
	requireBothChanges := func() {
		for index := range keyCount {
			key := fmt.Sprint(index)
			head, err := h.clients[index%2].HeadObject(t.Context(), &s3.HeadObjectInput{Bucket: aws.String(bucket), Key: &key, ChecksumMode: types.ChecksumModeEnabled})
			require.NoError(t, err)
			require.NotNil(t, head.ChecksumSHA256, "key=%s", key)
			require.Equal(t, map[string]string{"layer": "roads"}, head.Metadata)
		}
	}
	requireBothChanges()
	servers := formatServerNames(0, 14)
	h.Kill(servers...)
	h.Restart(servers...)
	h.waitUntilSettled(servers...)
	requireBothChanges()
}

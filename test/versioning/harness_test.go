package versioning

import (
	"context"
	"io"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"ecstore/internal/base/admin"
	"ecstore/internal/tools/devcluster/devclustertest"
)

var bucket = aws.String("tiles")

// harness is a cluster with a versioned bucket.
type harness struct {
	*devclustertest.Cluster
	t       *testing.T
	s3      *s3.Client
	servers []string
}

func startHarness(t *testing.T) *harness {
	t.Parallel()
	cluster := devclustertest.Start(t, devclustertest.Options{Arguments: []string{"--partitions", "8"}})
	h := &harness{Cluster: cluster, t: t, s3: cluster.NewS3Client(0)}
	for _, process := range h.FilterByRole("storage") {
		h.servers = append(h.servers, process.ID)
	}
	_, err := h.s3.CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: bucket})
	require.NoError(t, err)
	_, err = h.s3.PutBucketVersioning(t.Context(), &s3.PutBucketVersioningInput{Bucket: bucket, VersioningConfiguration: &types.VersioningConfiguration{Status: "Enabled"}})
	require.NoError(t, err)
	return h
}

func (h *harness) putVersion(key, content string) string {
	h.t.Helper()
	output, err := h.s3.PutObject(h.t.Context(), &s3.PutObjectInput{Bucket: bucket, Key: &key, Body: strings.NewReader(content)})
	require.NoError(h.t, err)
	return *output.VersionId
}

// deleteVersion writes a delete marker if id is nil.
func (h *harness) deleteVersion(key string, id *string) string {
	h.t.Helper()
	output, err := h.s3.DeleteObject(h.t.Context(), &s3.DeleteObjectInput{Bucket: bucket, Key: &key, VersionId: id})
	require.NoError(h.t, err)
	return *output.VersionId
}

func readBody(ctx context.Context, client *s3.Client, key, id string) (*s3.GetObjectOutput, string, error) {
	output, err := client.GetObject(ctx, &s3.GetObjectInput{Bucket: bucket, Key: &key, VersionId: &id})
	if err != nil {
		return nil, "", err
	}
	defer output.Body.Close()
	content, err := io.ReadAll(output.Body)
	return output, string(content), err
}

// listVersionIDs returns the IDs of the objects and delete markers of all keys, in ascending order.
func (h *harness) listVersionIDs() (ids []string) {
	for pages := s3.NewListObjectVersionsPaginator(h.s3, &s3.ListObjectVersionsInput{Bucket: bucket, MaxKeys: aws.Int32(50)}); pages.HasMorePages(); {
		page, err := pages.NextPage(h.t.Context())
		require.NoError(h.t, err)
		for _, version := range page.Versions {
			ids = append(ids, *version.VersionId)
		}
		for _, marker := range page.DeleteMarkers {
			ids = append(ids, *marker.VersionId)
		}
	}
	slices.Sort(ids)
	return ids
}

func (h *harness) wipeDisks(names ...string) {
	h.Kill(names...)
	for _, name := range names {
		require.NoError(h.t, os.RemoveAll(h.GetProcess(name).DataDirectory))
	}
	h.Restart(names...)
}

func (h *harness) waitForRepair() {
	h.t.Helper()
	h.WaitUntil("all servers vote and have their fragments", func() bool {
		return !slices.ContainsFunc(h.servers, func(name string) bool {
			status, err := admin.GetStorageStatus(h.t.Context(), h.GetAdminAddress(name))
			return err != nil || status.Partitions == 0 || status.VoterPartitions != status.Partitions || status.UnsettledKeys > 0
		})
	})
}

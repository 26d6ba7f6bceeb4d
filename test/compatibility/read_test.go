package compatibility

import (
	"bytes"
	"io"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	awsmiddleware "github.com/aws/aws-sdk-go-v2/aws/middleware"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	smithyhttp "github.com/aws/smithy-go/transport/http"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ecstore/internal/base/format"
	"ecstore/internal/control"
	"ecstore/internal/control/client"
	"ecstore/internal/control/usage"
	"ecstore/internal/storage/engine"
	"ecstore/internal/tools/devcluster"
	"ecstore/internal/tools/devcluster/devclustertest"
)

func runOnEachArchive(t *testing.T, test func(t *testing.T, path string)) {
	t.Parallel()
	paths, err := filepath.Glob("testdata/*.tar.gz")
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			t.Parallel()
			test(t, path)
		})
	}
}

// A running cluster would hide an unreadable index, log tail or control cache, by rebuilding it.
func TestEachDirectoryOpensWithoutRepair(t *testing.T) {
	runOnEachArchive(t, func(t *testing.T, path string) {
		directory := t.TempDir()
		extractArchive(t, path, directory)
		storeDirectories, err := filepath.Glob(filepath.Join(directory, "storage-*", "store"))
		require.NoError(t, err)
		for _, storeDirectory := range storeDirectories {
			requireIntactStore(t, storeDirectory)
		}

		client, err := client.Connect(t.Context(), client.Options{
			Access:    control.Access{Endpoints: []string{formatLoopbackAddress(0)}, TLS: loadCredentials(t, directory).NewClientTLSConfig()},
			Directory: filepath.Join(directory, "proxy-0"), WithCatalog: true,
		})
		require.NoError(t, err)
		defer client.Close()
		require.Len(t, storeDirectories, len(client.GetMap().Nodes))
		cached, err := client.GetBucket(t.Context(), bucket)
		if !client.GetMap().ClusterVersion.IsOperational() {
			// The cache is intact, since the client has started from it, but it answers nothing before the upgrade.
			require.ErrorIs(t, err, format.ErrUpgradePending)
			return
		}
		require.NoError(t, err)
		require.Equal(t, readJSON[manifest](t, filepath.Join(directory, manifestFileName)).Policy, cached.Policy)
	})
}

// getStoreOptions includes the flash directory that `ecstore dev` may have put beside the store in directory.
func getStoreOptions(directory string) engine.Options {
	flashDirectory := filepath.Join(filepath.Dir(directory), "flash")
	if _, err := os.Stat(flashDirectory); err != nil {
		return engine.Options{Directory: directory}
	}
	return engine.Options{Directory: directory, FlashDirectory: flashDirectory, FlashQuotaBytes: flashQuotaBytes}
}

func requireIntactStore(t *testing.T, directory string) {
	disk, err := engine.Open(getStoreOptions(directory))
	require.NoError(t, err)
	defer disk.Close()
	recovery := disk.GetRecovery()
	require.False(t, recovery.IsNew)
	require.NoError(t, recovery.Damage)
	require.Positive(t, recovery.ReplayedRecordCount)
	require.Positive(t, disk.GetStats().LiveBytes)
	require.NoError(t, disk.Scrub(t.Context(), engine.ScrubOptions{}))
	require.Zero(t, disk.GetStats().DamagedFragmentCount)
}

func TestClusterServesEveryObject(t *testing.T) {
	runOnEachArchive(t, func(t *testing.T, path string) {
		cluster := devclustertest.Start(t, configureArchivedCluster(t, path))
		expected, client := readJSON[manifest](t, filepath.Join(cluster.Directory, manifestFileName)), cluster.NewS3Client(0)
		cluster.RunCommand("repair", "status", "--wait")
		waitForLatestVersion(t, cluster)
		requireLatestStoreFormat(t, cluster)
		requireObjects(t, client, &expected)
		requireMirror(t, cluster, &expected)
		if expected.CopyRunToken != "" {
			require.Equal(t, expected.CopyRunToken, sendCopyRunRequest(t, cluster, http.MethodGet))
		}
		if expected.FeedCursor != "" {
			requireFeed(t, cluster, &expected)
		}
		if expected.Versioned != nil {
			requireVersionedBucket(t, cluster, expected.Versioned)
		}
		for key, status := range map[string]int{publicPrefix + "tile": http.StatusOK, "later/tagged": http.StatusForbidden} {
			response, err := http.Head(cluster.Endpoints[0] + "/" + bucket + "/" + key)
			require.NoError(t, err)
			require.Equal(t, status, response.StatusCode, "anonymous read of key=%q", key)
		}

		upload := expected.OpenUpload
		requireUsage(t, cluster, &expected, usage.Bucket{Uploads: 1, UploadBytes: int64(upload.Size)})
		completeUpload(t, client, upload.Key, upload.ID, []types.CompletedPart{{PartNumber: aws.Int32(1), ETag: &upload.PartETag}})
		requireBody(t, client, upload.Key, generateBody(upload.Key, upload.Size))
		requireUsage(t, cluster, &expected, usage.Bucket{Objects: 1, Bytes: int64(upload.Size)})
		expected.DeletedKeys = append(expected.DeletedKeys, upload.Key)
		_, err := client.DeleteObject(t.Context(), &s3.DeleteObjectInput{Bucket: aws.String(bucket), Key: &upload.Key})
		require.NoError(t, err)

		// Without four servers the reads decode parity, which pins the coding matrix.
		cluster.Kill("storage-0", "storage-1", "storage-2", "storage-3")
		requireObjects(t, client, &expected)
		if expected.Versioned != nil {
			requireVersions(t, client, "", expected.Versioned.Versions)
		}
		requireUsage(t, cluster, &expected, usage.Bucket{})
		requireVersion2Features(t, client, &expected)
	})
}

func waitForLatestVersion(t *testing.T, cluster *devclustertest.Cluster) {
	client := connectControl(t, cluster)
	defer client.Close()
	cluster.WaitUntil("the cluster has the latest version", func() bool { return client.GetMap().ClusterVersion == format.Latest })
}

func configureArchivedCluster(t *testing.T, path string) devclustertest.Options {
	return devclustertest.Options{
		Arguments: []string{"--proxy-cache-size", "0"},
		PrepareDirectory: func(directory string, basePort int) {
			extractArchive(t, path, directory)
			setJSONField(t, filepath.Join(directory, "dev.json"), "base_port", basePort)
			relocateNodes(t, directory, func(index int) (string, string) {
				port := basePort + devcluster.CountPorts(index)
				return formatLoopbackAddress(port), formatLoopbackAddress(port + 1)
			})
		},
	}
}

// requireUsage expects the objects of the manifest on top of total. It waits for the upgrade, and for the deletion of parts.
func requireUsage(t *testing.T, cluster *devclustertest.Cluster, expected *manifest, total usage.Bucket) {
	t.Helper()
	for _, object := range expected.Objects {
		total.Objects, total.Bytes = total.Objects+1, total.Bytes+int64(object.Size)
	}
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		_, err := cluster.TryCommand("bucket", "list")
		require.NoError(t, err)
		require.Equal(t, total, cluster.GetUsage(bucket))
	}, time.Minute, 100*time.Millisecond)
}

func requireObjects(t *testing.T, client *s3.Client, expected *manifest) {
	for key, object := range expected.Objects {
		output := requireBody(t, client, key, generateBody(object.Seed, object.Size))
		require.Equal(t, object, &expectedObject{
			Seed: object.Seed, Size: object.Size, ETag: *output.ETag, ContentType: *output.ContentType,
			Tags: getTagging(output), LastModifiedUnixSeconds: output.LastModified.Unix(),
			IsDateAmbiguous: isDateAmbiguous(t, client, key, output.LastModified),
		}, "key=%q", key)
	}
	for _, key := range expected.DeletedKeys {
		_, err := client.GetObject(t.Context(), &s3.GetObjectInput{Bucket: aws.String(bucket), Key: &key})
		require.ErrorAs(t, err, new(*types.NoSuchKey), "key=%q", key)
	}
	page, err := client.ListObjectsV2(t.Context(), &s3.ListObjectsV2Input{Bucket: aws.String(bucket)})
	require.NoError(t, err)
	var listedKeys []string
	for _, entry := range page.Contents {
		listedKeys = append(listedKeys, *entry.Key)
	}
	require.Equal(t, slices.Sorted(maps.Keys(expected.Objects)), listedKeys)
}

func getTagging(output *s3.GetObjectOutput) string {
	return awsmiddleware.GetRawResponse(output.ResultMetadata).(*smithyhttp.Response).Header.Get("X-Ecstore-Tagging")
}

func isDateAmbiguous(t *testing.T, client *s3.Client, key string, lastModified *time.Time) bool {
	_, err := client.HeadObject(t.Context(), &s3.HeadObjectInput{Bucket: aws.String(bucket), Key: &key, IfModifiedSince: lastModified})
	if err != nil {
		require.ErrorContains(t, err, "NotModified", "key=%q", key)
	}
	return err == nil
}

// requireBody also makes the client verify the stored checksum.
func requireBody(t *testing.T, client *s3.Client, key string, expected []byte) *s3.GetObjectOutput {
	output, err := client.GetObject(t.Context(), &s3.GetObjectInput{Bucket: aws.String(bucket), Key: &key, ChecksumMode: types.ChecksumModeEnabled})
	require.NoError(t, err, "key=%q", key)
	defer output.Body.Close()
	actual, err := io.ReadAll(output.Body)
	require.NoError(t, err, "key=%q", key)
	require.True(t, bytes.Equal(expected, actual), "key=%q has other bytes", key)
	return output
}

package guides

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/ncw/swift/v2"
	"github.com/ncw/swift/v2/swifttest"
	"github.com/stretchr/testify/require"

	"ecstore/internal/control/catalog"
	"ecstore/internal/tools/bucketcopy"
	"ecstore/internal/tools/devcluster/devclustertest"
)

var unusualKeys = []string{"a b.png", "a+b.png", "100%25.png", "q?x=1&y#z", "<tag>'\".xml", "zürich/地図 🗺.png"}

// runCopy returns the summary first, because a slow run prints lines of progress in the same format.
func runCopy(t *testing.T, environment []string, arguments ...string) (output string, _ error) {
	command := exec.CommandContext(t.Context(), devclustertest.BuildBinary(t), append([]string{"copy"}, arguments...)...)
	command.Env = environment
	var diagnostics strings.Builder
	command.Stderr = &diagnostics
	summary, err := command.Output()
	return string(summary) + diagnostics.String(), err
}

func requireCopy(t *testing.T, source, destination bucket, expectedSummary string, flags ...string) {
	t.Helper()
	output, err := runCopy(t, slices.Concat(source.formatCredentials("SOURCE_"), destination.formatCredentials("")),
		append(flags, source.formatLocation(), destination.formatLocation())...)
	require.NoError(t, err, output)
	require.Regexp(t, expectedSummary, output)
}

func compressTile(content string) []byte {
	var buffer bytes.Buffer
	writer := gzip.NewWriter(&buffer)
	writer.Write([]byte(content))
	writer.Close()
	return buffer.Bytes()
}

func (b bucket) putMultipartObject(key string, content []byte) {
	upload, err := b.client.CreateMultipartUpload(b.t.Context(), &s3.CreateMultipartUploadInput{
		Bucket: &b.name, Key: &key, Tagging: new("kind=layer"), ContentType: new("image/tiff")})
	require.NoError(b.t, err)
	part, err := b.client.UploadPart(b.t.Context(), &s3.UploadPartInput{
		Bucket: &b.name, Key: &key, UploadId: upload.UploadId, PartNumber: aws.Int32(1), Body: bytes.NewReader(content)})
	require.NoError(b.t, err)
	_, err = b.client.CompleteMultipartUpload(b.t.Context(), &s3.CompleteMultipartUploadInput{Bucket: &b.name, Key: &key, UploadId: upload.UploadId,
		MultipartUpload: &types.CompletedMultipartUpload{Parts: []types.CompletedPart{{PartNumber: aws.Int32(1), ETag: part.ETag}}}})
	require.NoError(b.t, err)
}

// checkRepeatedCopies copies source, changes it in every way, and copies it again. Each run gets flags.
func checkRepeatedCopies(t *testing.T, source, destination bucket, expectedOverwriteSummary string, flags ...string) {
	for _, key := range unusualKeys {
		source.putObject(key, []byte(key), s3.PutObjectInput{Tagging: new("style=true%20color&sum=1%2B1&empty=")})
	}
	source.putObject("empty", nil, s3.PutObjectInput{ContentType: new("text/plain")})
	source.putObject("0/0/0.pbf", compressTile("vector tile"), s3.PutObjectInput{
		ContentType: new("application/x-protobuf"), ContentEncoding: new("gzip"), CacheControl: new("max-age=5"), ContentLanguage: new("de"),
		ContentDisposition: new(`inline; filename="0.pbf"`), Expires: new(time.Unix(2_000_000_000, 0)), Metadata: map[string]string{"renderer": "v7"},
	})
	source.putMultipartObject("layer.tif", bytes.Repeat([]byte("layer 1"), 200_000))
	requireCopy(t, source, destination, `^9 copied .* 0 re-tagged, 0 unchanged, 0 deleted, 0 failed`, flags...)
	require.Equal(t, source.readObjects(), destination.readObjects())
	requireCopy(t, source, destination, `^0 copied .* 0 re-tagged, 9 unchanged`, flags...)

	source.putMultipartObject("layer.tif", bytes.Repeat([]byte("layer 2"), 200_000))
	source.putObject("empty", nil, s3.PutObjectInput{ContentType: new("text/plain"), Metadata: map[string]string{"added": "later"}})
	source.putTags(unusualKeys[0], types.Tag{Key: new("style"), Value: new("infrared")})
	source.putTags(unusualKeys[1])
	_, err := source.client.DeleteObject(t.Context(), &s3.DeleteObjectInput{Bucket: &source.name, Key: &unusualKeys[2]})
	require.NoError(t, err)
	requireCopy(t, source, destination, `^2 copied .* 2 re-tagged, 4 unchanged, 0 deleted`, flags...)
	require.Contains(t, destination.readObjects(), unusualKeys[2])
	requireCopy(t, source, destination, `^0 copied .* 8 unchanged, 1 deleted`, append(flags, "--delete")...)
	require.Equal(t, source.readObjects(), destination.readObjects())

	// Without stamps, an overwrite with equal bytes needs only its tags. With them, it is a new content.
	source.putObject(unusualKeys[0], []byte(unusualKeys[0]), s3.PutObjectInput{Tagging: new("style=night")})
	source.putObject(unusualKeys[1], []byte(unusualKeys[1]), s3.PutObjectInput{Tagging: new("style=day")})
	requireCopy(t, source, destination, expectedOverwriteSummary, flags...)
	require.Equal(t, source.readObjects(), destination.readObjects())
}

func testBackup(t *testing.T, cluster *devclustertest.Cluster) {
	secondCluster := devclustertest.Start(t, devclustertest.Options{})
	original, backup := createBucket(t, cluster.NewS3Client(0), "original"), createBucket(t, secondCluster.NewS3Client(0), "backup")
	checkRepeatedCopies(t, original, backup, `^2 copied .* 0 re-tagged, 6 unchanged`)
	restored := createBucket(t, cluster.NewS3Client(0), "restored")
	requireCopy(t, backup, restored, `^8 copied`)
	require.Equal(t, original.readObjects(), restored.readObjects())

	var key catalog.AccessKey
	require.NoError(t, json.Unmarshal([]byte(cluster.RunCommand("key", "create", "--json", "--read-only", "--bucket", original.name)), &key))
	original.client = cluster.NewS3ClientWithKey(0, key.ID, key.Secret)
	requireCopy(t, original, backup, `^0 copied .* 0 re-tagged, 8 unchanged`)
}

func testMigrationFromSwift(t *testing.T, cluster *devclustertest.Cluster) {
	server, err := swifttest.NewSwiftServer("127.0.0.1")
	require.NoError(t, err)
	t.Cleanup(server.Close)
	connection := &swift.Connection{AuthUrl: server.AuthURL, UserName: swifttest.TEST_ACCOUNT, ApiKey: swifttest.TEST_ACCOUNT}
	require.NoError(t, connection.ContainerCreate(t.Context(), "tiles", nil))
	tile := compressTile("vector tile")
	for _, key := range []string{"base/0/0/0.pbf", "other/0/0/0.pbf"} {
		_, err = connection.ObjectPut(t.Context(), "tiles", key, bytes.NewReader(tile), true, "", "application/x-protobuf",
			swift.Headers{"Content-Encoding": "gzip", "X-Object-Meta-Renderer": "v7"})
		require.NoError(t, err)
	}
	destination := createBucket(t, cluster.NewS3Client(0), "from-swift")
	environment := append(destination.formatCredentials(""), "ST_AUTH="+server.AuthURL, "ST_USER="+swifttest.TEST_ACCOUNT, "ST_KEY="+swifttest.TEST_ACCOUNT)
	for _, expectedSummary := range []string{`^1 copied`, `^0 copied .* 1 unchanged`} {
		output, err := runCopy(t, environment, "swift:tiles/base/", destination.formatLocation()+"/new/")
		require.NoError(t, err, output)
		require.Regexp(t, expectedSummary, output)
	}
	require.Equal(t, map[string]storedObject{"new/0/0/0.pbf": {
		string(tile), `["application/x-protobuf" "gzip" "" "" "" ""]`, map[string]string{"renderer": "v7"}, map[string]string{},
	}}, destination.readObjects())
}

func testCopyInParts(t *testing.T, cluster *devclustertest.Cluster) {
	source, destination := createBucket(t, cluster.NewS3Client(0), "whole"), createBucket(t, cluster.NewS3Client(0), "parts")
	source.putObject("scene.tif", bytes.Repeat([]byte("seven b"), 1<<20), s3.PutObjectInput{Tagging: new("kind=scene"), Metadata: map[string]string{"band": "4"}})
	openBucket := func(b bucket) *bucketcopy.Bucket {
		return openWithSmallParts(t, cluster, startFilter(t, b, hideStamps))
	}
	for _, expected := range []bucketcopy.Summary{{Copied: 1, CopiedBytes: 7 << 20}, {Unchanged: 1}} {
		job := bucketcopy.Job{Source: openBucket(source), Destination: openBucket(destination), Concurrency: 1, ReportFailure: func(_ string, err error) { t.Error(err) }}
		require.NoError(t, job.Run(t.Context()))
		require.Equal(t, expected, job.GetSummary())
	}
	require.Equal(t, source.readObjects(), destination.readObjects())
	head, err := destination.client.HeadObject(t.Context(), &s3.HeadObjectInput{Bucket: &destination.name, Key: new("scene.tif")})
	require.NoError(t, err)
	require.Regexp(t, `-2"$`, *head.ETag)
}

// testCopyOfDirectoryMarker moves a prefix to the root of a bucket, where its marker has no key, and back.
func testCopyOfDirectoryMarker(t *testing.T, cluster *devclustertest.Cluster) {
	nested, flat := createBucket(t, cluster.NewS3Client(0), "nested"), createBucket(t, cluster.NewS3Client(0), "flat")
	nested.putObject("14/", nil, s3.PutObjectInput{})
	nested.putObject("14/tile", []byte("tile"), s3.PutObjectInput{})
	environment := slices.Concat(nested.formatCredentials("SOURCE_"), flat.formatCredentials(""))
	for _, locations := range [][2]string{{nested.formatLocation() + "/14/", flat.formatLocation()}, {flat.formatLocation(), nested.formatLocation() + "/14/"}} {
		output, err := runCopy(t, environment, "--delete", locations[0], locations[1])
		require.NoError(t, err, output)
	}
	require.Len(t, flat.readObjects(), 1)
	require.Len(t, nested.readObjects(), 2)
}

func testCopyRefusals(t *testing.T, cluster *devclustertest.Cluster) {
	empty, kept := createBucket(t, cluster.NewS3Client(0), "empty"), createBucket(t, cluster.NewS3Client(0), "kept")
	kept.putObject("tile", []byte("tile"), s3.PutObjectInput{})
	kept.putObject(strings.Repeat("k", 1024), []byte("tile"), s3.PutObjectInput{})
	environment := slices.Concat(empty.formatCredentials("SOURCE_"), kept.formatCredentials(""))
	for _, refusal := range []struct {
		expectedMessage string
		arguments       []string
	}{
		{"the source has no keys", []string{"--delete", empty.formatLocation(), kept.formatLocation()}},
		{"NoSuchBucket", []string{"--delete", empty.formatLocation() + "-absent", kept.formatLocation()}},
		{"NoSuchBucket", []string{kept.formatLocation(), empty.formatLocation() + "-absent"}},
		{"overlap", []string{kept.formatLocation(), kept.formatLocation() + "/copy/"}},
		{"must both be empty or end with a slash", []string{kept.formatLocation(), empty.formatLocation() + "/monday"}},
		{"is not of the form swift:", []string{"swift:/tiles", empty.formatLocation()}},
		{"is not of the form", []string{"s3://kept", empty.formatLocation()}},
		{"OS_AUTH_URL", []string{"swift:tiles", empty.formatLocation()}},
		{"1 copied (4 B), 0 re-tagged, 0 unchanged, 0 deleted, 1 failed", []string{kept.formatLocation(), empty.formatLocation() + "/longer/"}},
	} {
		output, err := runCopy(t, environment, refusal.arguments...)
		require.Error(t, err, output)
		require.Contains(t, output, refusal.expectedMessage)
	}
	require.Len(t, kept.readObjects(), 2)
}

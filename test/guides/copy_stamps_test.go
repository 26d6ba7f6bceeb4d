package guides

import (
	"bytes"
	"net/http"
	"reflect"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"ecstore/internal/tools/devcluster/devclustertest"
)

// hideStamps is a filter that answers HeadBucket as another store does, so that a run uses ETags instead of stamps.
func hideStamps(w http.ResponseWriter, r *http.Request) (hasAnswered bool) {
	return r.Method == http.MethodHead && strings.Count(strings.TrimSuffix(r.URL.Path, "/"), "/") == 1 && answerStatus(http.StatusOK)(w)
}

func (b bucket) putTags(key string, tags ...types.Tag) {
	_, err := b.client.PutObjectTagging(b.t.Context(), &s3.PutObjectTaggingInput{Bucket: &b.name, Key: &key, Tagging: &types.Tagging{TagSet: append([]types.Tag{}, tags...)}})
	require.NoError(b.t, err)
}

func testDryRunAndDeletionLimit(t *testing.T, cluster *devclustertest.Cluster) {
	for name, filter := range map[string]func(http.ResponseWriter, *http.Request) bool{
		"stamps": func(http.ResponseWriter, *http.Request) bool { return false }, "etags": hideStamps,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			source, destination := createBucket(t, cluster.NewS3Client(0), "dry-"+name), createBucket(t, cluster.NewS3Client(0), "dry-copy-"+name)
			var writeCount atomic.Int32
			location := startFilter(t, destination, func(w http.ResponseWriter, r *http.Request) bool {
				if r.Method != http.MethodGet && r.Method != http.MethodHead {
					writeCount.Add(1)
				}
				return filter(w, r)
			})
			run := func(flags ...string) (string, error) {
				return runCopy(t, formatCopyCredentials(source, destination), append(flags, source.formatLocation(), location)...)
			}
			for _, key := range []string{"changed", "deleted 1", "deleted 2", "equal", "tagged"} {
				source.putObject(key, []byte("render 1"), s3.PutObjectInput{})
			}
			output, err := run()
			require.NoError(t, err, output)
			source.putObject("changed", []byte("render 2"), s3.PutObjectInput{})
			source.putObject("new", []byte("render 1"), s3.PutObjectInput{})
			source.putTags("tagged", types.Tag{Key: new("style"), Value: new("infrared")})
			source.deleteObject("deleted 1")
			source.deleteObject("deleted 2")

			writeCount.Store(0)
			output, err = run("--dry-run", "--delete")
			require.NoError(t, err, output)
			require.Equal(t, []string{
				"Nothing was written. A run would end with: 2 copied (16 B), 1 re-tagged, 1 unchanged, 2 deleted, 0 failed\n",
				"copy \"changed\"\n", "copy \"new\"\n", "delete \"deleted 1\"\n", "delete \"deleted 2\"\n", "tag \"tagged\"\n",
			}, slices.Sorted(strings.Lines(output)))
			require.Zero(t, writeCount.Load())

			output, err = run("--delete", "--max-delete", "1")
			require.Error(t, err, output)
			require.Contains(t, output, "the source lacks 2 keys of the destination, which exceeds --max-delete=1")
			require.Len(t, destination.readObjects(), 6)
			output, err = run("--delete", "--max-delete", "2")
			require.NoError(t, err, output)
			require.Equal(t, source.readObjects(), destination.readObjects())
		})
	}
}

// The stamps of these objects are equal to the source's, because neither change writes a version.
func testCopyRestoresMetadataThatWasChangedAtTheDestination(t *testing.T, cluster *devclustertest.Cluster) {
	source, destination := createBucket(t, cluster.NewS3Client(0), "modified"), createBucket(t, cluster.NewS3Client(0), "modified-copy")
	source.putObject("tags", []byte("tile"), s3.PutObjectInput{Tagging: new("render=1")})
	source.putObject("headers", []byte("tile"), s3.PutObjectInput{})
	requireCopy(t, source, destination, `^2 copied`)
	destination.putTags("tags")
	_, err := destination.client.CopyObject(t.Context(), &s3.CopyObjectInput{Bucket: &destination.name, Key: new("headers"), CopySource: new("modified-copy/headers"),
		MetadataDirective: types.MetadataDirectiveReplace, ContentType: new("text/plain")})
	require.NoError(t, err)
	requireCopy(t, source, destination, `^2 copied`)
	require.Equal(t, source.readObjects(), destination.readObjects())
}

func testCopyKeepsTheETagOfUnevenParts(t *testing.T, cluster *devclustertest.Cluster) {
	source, destination := createBucket(t, cluster.NewS3Client(0), "uneven"), createBucket(t, cluster.NewS3Client(0), "uneven-copy")
	upload, err := source.client.CreateMultipartUpload(t.Context(), &s3.CreateMultipartUploadInput{Bucket: &source.name, Key: new("layer")})
	require.NoError(t, err)
	completed := new(types.CompletedMultipartUpload)
	for index, size := range []int{5 << 20, 5<<20 + 7, 3} {
		number := int32(2*index + 1)
		part, err := source.client.UploadPart(t.Context(), &s3.UploadPartInput{
			Bucket: &source.name, Key: new("layer"), UploadId: upload.UploadId, PartNumber: &number, Body: bytes.NewReader(bytes.Repeat([]byte{byte(index)}, size))})
		require.NoError(t, err)
		completed.Parts = append(completed.Parts, types.CompletedPart{PartNumber: &number, ETag: part.ETag})
	}
	original, err := source.client.CompleteMultipartUpload(t.Context(), &s3.CompleteMultipartUploadInput{Bucket: &source.name, Key: new("layer"), UploadId: upload.UploadId, MultipartUpload: completed})
	require.NoError(t, err)
	requireCopy(t, source, destination, `^1 copied`)
	copied, err := destination.client.HeadObject(t.Context(), &s3.HeadObjectInput{Bucket: &destination.name, Key: new("layer")})
	require.NoError(t, err)
	require.Equal(t, *original.ETag, *copied.ETag)
	require.Empty(t, copied.Metadata)

	// The filter answers as for an object whose part size changes 128 times, which would take 640 MiB.
	destination.deleteObject("layer")
	location := startFilter(t, source, func(w http.ResponseWriter, r *http.Request) bool {
		return r.URL.Query().Has("partNumber") && answerStatus(http.StatusNotImplemented)(w)
	})
	for _, expected := range []string{`^1 copied`, `^0 copied .* 1 unchanged`} {
		output, err := runCopy(t, formatCopyCredentials(source, destination), location, destination.formatLocation())
		require.NoError(t, err, output)
		require.Regexp(t, expected, output)
	}
	copied, err = destination.client.HeadObject(t.Context(), &s3.HeadObjectInput{Bucket: &destination.name, Key: new("layer")})
	require.NoError(t, err)
	require.Equal(t, *original.ETag, *copied.ETag)
	require.True(t, reflect.DeepEqual(source.readObjects(), destination.readObjects()))
}

// The relay removes the key from the responses, which the SDK of the test could not decode either.
func testCopyOfMultipartObjectsWithKeysThatXMLLacks(t *testing.T, cluster *devclustertest.Cluster) {
	source, destination := createBucket(t, cluster.NewS3Client(0), "no-xml"), createBucket(t, cluster.NewS3Client(0), "no-xml-copy")
	location := startRelay(t, source, func(_ *http.Response, body string) string { return strings.ReplaceAll(body, "&#x", "#x") })
	uploader := source
	uploader.client = cluster.NewS3Client(0, func(options *s3.Options) { options.BaseEndpoint = new(strings.TrimSuffix(location, "/"+source.name)) })
	for _, key := range []string{"a\x01", "a\x1b<Key>", "a\uffff"} {
		uploader.putMultipartObject(key, []byte("layer"))
	}
	requireCopy(t, source, destination, `^3 copied`)
	requireCopy(t, source, destination, `^0 copied .* 3 unchanged`)
}

// MinIO returns the token if a client has sent it after a space.
func testCopyRemovesTheFramingFromTheContentEncoding(t *testing.T, cluster *devclustertest.Cluster) {
	source, destination := createBucket(t, cluster.NewS3Client(0), "framing"), createBucket(t, cluster.NewS3Client(0), "framing-copy")
	source.putObject("tile", compressTile("tile"), s3.PutObjectInput{ContentEncoding: new("gzip")})
	location := startRelay(t, source, func(response *http.Response, body string) string {
		if response.Header.Get("Content-Encoding") != "" {
			response.Header.Set("Content-Encoding", "gzip, aws-chunked")
		}
		return body
	})
	output, err := runCopy(t, formatCopyCredentials(source, destination), location, destination.formatLocation())
	require.NoError(t, err, output)
	require.Equal(t, source.readObjects(), destination.readObjects())
}

// The relay refuses the reads of a key until that has been written.
func testCopyReplacesAndDeletesKeysWithUnreadableStamps(t *testing.T, cluster *devclustertest.Cluster) {
	source, destination := createOutdatedCopy(t, cluster, "no-stamp")
	destination.putObject("deleted", nil, s3.PutObjectInput{})
	isWritten := map[string]*atomic.Bool{"/no-stamp-copy/tile": {}, "/no-stamp-copy/deleted": {}}
	location := startFilter(t, destination, func(w http.ResponseWriter, r *http.Request) bool {
		flag := isWritten[r.URL.Path]
		if flag != nil && r.URL.Query().Get("x-ecstore-replaces") == "unreadable" {
			flag.Store(true)
		}
		return flag != nil && !flag.Load() && answerStatus(http.StatusServiceUnavailable)(w)
	})
	output, err := runCopy(t, formatCopyCredentials(source, destination), "--delete", source.formatLocation(), location)
	require.NoError(t, err, output)
	require.Equal(t, source.readObjects(), destination.readObjects())
}

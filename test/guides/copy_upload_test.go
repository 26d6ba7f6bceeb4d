package guides

import (
	"context"
	"net/http"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/aws/smithy-go/encoding/httpbinding"
	"github.com/stretchr/testify/require"

	"ecstore/internal/tools/bucketcopy"
	"ecstore/internal/tools/devcluster/devclustertest"
)

// The object has the longest key, nearly 8 KiB of stored headers, and an ETag that the copy has to record.
func testCopyOfManyMetadataEntries(t *testing.T, cluster *devclustertest.Cluster) {
	source, destination := createBucket(t, cluster.NewS3Client(0), "entries"), createBucket(t, cluster.NewS3Client(0), "entries-copy")
	key, metadata := strings.Repeat("東", 341), map[string]string{}
	for index := range int64(480) {
		metadata[strconv.FormatInt(index, 36)] = ""
	}
	source.putMultipartObject(key, []byte("layer"))
	_, err := source.client.CopyObject(t.Context(), &s3.CopyObjectInput{Bucket: &source.name, Key: &key,
		CopySource: new(httpbinding.EscapePath("entries/"+key, false)), MetadataDirective: types.MetadataDirectiveReplace, Metadata: metadata})
	require.NoError(t, err)
	output, err := runCopy(t, formatCopyCredentials(source, destination), source.formatLocation(), startFilter(t, destination, hideStamps))
	require.NoError(t, err, output)
	requireCopy(t, source, destination, `^0 copied .* 1 unchanged`)
	require.Equal(t, source.readObjects(), destination.readObjects())
}

func testCopyDoesNotRetryAFullDestination(t *testing.T, cluster *devclustertest.Cluster) {
	source, destination := createOutdatedCopy(t, cluster, "no-space")
	var writeCount atomic.Int32
	location := startFilter(t, destination, func(w http.ResponseWriter, r *http.Request) bool {
		return r.Method == http.MethodPut && writeCount.Add(1) > 0 && answerStatus(http.StatusInsufficientStorage)(w)
	})
	output, err := runCopy(t, formatCopyCredentials(source, destination), source.formatLocation(), location)
	require.Error(t, err, output)
	require.EqualValues(t, 1, writeCount.Load())
}

func testCanceledCopyAbortsItsUpload(t *testing.T, cluster *devclustertest.Cluster) {
	source, destination := createBucket(t, cluster.NewS3Client(0), "canceled"), createBucket(t, cluster.NewS3Client(0), "canceled-copy")
	source.putMultipartObject("layer", make([]byte, 6<<20))
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	location := startInterceptor(t, destination, matchMethod(http.MethodPut), func(http.ResponseWriter) bool {
		cancel()
		return true
	})
	job := bucketcopy.Job{Source: openWithSmallParts(t, cluster, source.formatLocation()), Destination: openWithSmallParts(t, cluster, location),
		Concurrency: 1, ReportFailure: func(string, error) {}}
	require.Error(t, job.Run(ctx))
	listing, err := destination.client.ListMultipartUploads(t.Context(), &s3.ListMultipartUploadsInput{Bucket: &destination.name})
	require.NoError(t, err)
	require.Empty(t, listing.Uploads)
}

func openWithSmallParts(t *testing.T, cluster *devclustertest.Cluster, location string) *bucketcopy.Bucket {
	opened, err := bucketcopy.OpenBucket(location, cluster.Region, aws.Credentials{AccessKeyID: cluster.AccessKey, SecretAccessKey: cluster.SecretKey})
	require.NoError(t, err)
	opened.PartSize = 5 << 20
	return opened
}

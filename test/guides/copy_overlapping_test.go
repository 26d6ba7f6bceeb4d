package guides

import (
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ecstore/internal/testutil/knownissue"
	"ecstore/internal/tools/devcluster/devclustertest"
)

// putTaggedTile changes the tags of "tile", and keeps its ETag.
func (b bucket) putTaggedTile(revision int32) {
	b.putObject("tile", []byte("tile"), s3.PutObjectInput{Tagging: new(fmt.Sprint("revision=", revision))})
}

func createOutdatedCopy(t *testing.T, cluster *devclustertest.Cluster, name string) (source, destination bucket) {
	source, destination = createBucket(t, cluster.NewS3Client(0), name), createBucket(t, cluster.NewS3Client(0), name+"-copy")
	destination.putTaggedTile(0)
	source.putTaggedTile(1)
	return source, destination
}

func testCopyWithSeveralDelayedWrites(t *testing.T, cluster *devclustertest.Cluster) {
	source, destination := createOutdatedCopy(t, cluster, "delayed-writes")
	var writeCount atomic.Int32
	location := startFilter(t, destination, func(_ http.ResponseWriter, r *http.Request) bool {
		if r.Method == http.MethodPut && writeCount.Add(1) <= 3 {
			source.putTaggedTile(1 + writeCount.Load())
			requireCopy(t, source, destination, `1 re-tagged`)
		}
		return false
	})
	output, err := runCopy(t, formatCopyCredentials(source, destination), source.formatLocation(), location)
	require.NoError(t, err, output)
	require.Equal(t, source.readObjects(), destination.readObjects())
}

func testCopyOfAConstantlyChangingKey(t *testing.T, cluster *devclustertest.Cluster) {
	source, destination := createOutdatedCopy(t, cluster, "changing")
	var writeCount atomic.Int32
	for _, writeDelay := range []time.Duration{0, 2 * time.Second} {
		location := startFilter(t, destination, func(_ http.ResponseWriter, r *http.Request) bool {
			if r.Method == http.MethodPut {
				source.putObject("tile", fmt.Append(nil, writeCount.Add(1)), s3.PutObjectInput{})
				time.Sleep(writeDelay)
			}
			return false
		})
		output, err := runCopy(t, formatCopyCredentials(source, destination), source.formatLocation(), location)
		require.Equal(t, writeDelay > 0, err != nil, output)
		require.Equal(t, writeDelay > 0, strings.Contains(output, "may have undone an overlapping run"), output)
	}
}

func TestKnownIssueCopyIsOlderThanItsRun(t *testing.T) {
	cluster := devclustertest.Start(t, devclustertest.Options{})
	t.Run("earlier run fails after a delayed write", func(t *testing.T) {
		t.Parallel()
		source, destination := createOutdatedCopy(t, cluster, "failed-run")
		var hasWritten atomic.Bool
		location := startFilter(t, destination, func(w http.ResponseWriter, r *http.Request) bool {
			if r.Method == http.MethodPut && !hasWritten.Swap(true) {
				source.putTaggedTile(0)
				requireCopy(t, source, destination, `1 unchanged`)
				return false
			}
			return hasWritten.Load() && answerStatus(http.StatusForbidden)(w)
		})
		output, err := runCopy(t, formatCopyCredentials(source, destination), source.formatLocation(), location)
		require.Error(t, err, output)
		knownissue.ExpectFailure(t, func(t assert.TestingT) { assert.Equal(t, source.readObjects(), destination.readObjects()) })
	})
	t.Run("key is deleted during the run", func(t *testing.T) {
		t.Parallel()
		source, destination := createOutdatedCopy(t, cluster, "deleted")
		expected := source.readObjects()["tile"]
		location := startInterceptor(t, source, matchMethod(http.MethodGet), func(http.ResponseWriter) bool {
			_, err := source.client.DeleteObject(t.Context(), &s3.DeleteObjectInput{Bucket: &source.name, Key: new("tile")})
			assert.NoError(t, err)
			return false
		})
		output, err := runCopy(t, formatCopyCredentials(source, destination), location, destination.formatLocation())
		require.NoError(t, err, output)
		knownissue.ExpectFailure(t, func(t assert.TestingT) { assert.Equal(t, expected, destination.readObjects()["tile"]) })
	})
}

package guides

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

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
	location := startFilter(t, destination, func(w http.ResponseWriter, r *http.Request) bool {
		if r.Method == http.MethodPut && writeCount.Add(1) <= 3 {
			source.putTaggedTile(1 + writeCount.Load())
			output, err := runCopy(t, formatCopyCredentials(source, destination), source.formatLocation(), startFilter(t, destination, hideStamps))
			assert.NoError(t, err, output)
			assert.Contains(t, output, "1 re-tagged")
		}
		return hideStamps(w, r)
	})
	output, err := runCopy(t, formatCopyCredentials(source, destination), source.formatLocation(), location)
	require.NoError(t, err, output)
	require.Equal(t, source.readObjects(), destination.readObjects())
}

func testCopyOfAConstantlyChangingKey(t *testing.T, cluster *devclustertest.Cluster) {
	source, destination := createOutdatedCopy(t, cluster, "changing")
	var writeCount atomic.Int32
	for _, writeDelay := range []time.Duration{0, 2 * time.Second} {
		location := startFilter(t, destination, func(w http.ResponseWriter, r *http.Request) bool {
			if r.Method == http.MethodPut {
				source.putObject("tile", fmt.Append(nil, writeCount.Add(1)), s3.PutObjectInput{})
				time.Sleep(writeDelay)
			}
			return hideStamps(w, r)
		})
		output, err := runCopy(t, formatCopyCredentials(source, destination), source.formatLocation(), location)
		require.Equal(t, writeDelay > 0, err != nil, output)
		require.Equal(t, writeDelay > 0, strings.Contains(output, "may have undone an overlapping run"), output)
	}
}

// hookedBody calls beforeLastByte once the relay has forwarded all other bytes of a request's body.
type hookedBody struct {
	io.ReadCloser
	unreadLength   int64
	beforeLastByte func()
}

func (b *hookedBody) Read(buffer []byte) (int, error) {
	if b.unreadLength == 1 {
		b.beforeLastByte()
	} else if b.unreadLength > 1 {
		buffer = buffer[:min(int64(len(buffer)), b.unreadLength-1)]
	}
	count, err := b.ReadCloser.Read(buffer)
	b.unreadLength -= int64(count)
	return count, err
}

// While a write of the first run is delayed, the source returns to the destination's state, and a second run finds
// nothing to do. The first run then fails, so no comparison of it follows that write.
func testDelayedWriteOfASupersededRun(t *testing.T, cluster *devclustertest.Cluster) {
	for name, c := range map[string]struct {
		changeSource func(source bucket)
		delaysBody   bool
	}{
		"tags":   {changeSource: func(source bucket) { source.putTaggedTile(1) }},
		"body":   {changeSource: func(source bucket) { source.putObject("tile", make([]byte, 1<<20), s3.PutObjectInput{}) }, delaysBody: true},
		"delete": {changeSource: func(source bucket) { source.deleteObject("tile") }},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			source, destination := createOutdatedCopy(t, cluster, "superseded-"+name)
			source.putObject("other", nil, s3.PutObjectInput{})
			destination.putObject("other", nil, s3.PutObjectInput{})
			c.changeSource(source)
			runSecondCopy := func() {
				source.putTaggedTile(0)
				requireCopy(t, source, destination, `^0 copied .* 0 re-tagged, 2 unchanged`)
			}
			var hasWritten atomic.Bool
			location := startFilter(t, destination, func(w http.ResponseWriter, r *http.Request) bool {
				isWrite := r.Method == http.MethodPut || r.Method == http.MethodDelete
				if !isWrite || hasWritten.Swap(true) {
					return hasWritten.Load() && answerStatus(http.StatusForbidden)(w)
				}
				if c.delaysBody {
					r.Body = &hookedBody{ReadCloser: r.Body, unreadLength: r.ContentLength, beforeLastByte: runSecondCopy}
				} else {
					runSecondCopy()
				}
				return false
			})
			output, err := runCopy(t, formatCopyCredentials(source, destination), "--delete", source.formatLocation(), location)
			require.Error(t, err, output)
			require.True(t, hasWritten.Load(), output)
			require.Equal(t, source.readObjects(), destination.readObjects())
		})
	}
}

// The deleted version cannot be read, and a run without --delete keeps the last copy of every deleted key.
func testCopyKeepsAKeyThatIsDeletedDuringTheRun(t *testing.T, cluster *devclustertest.Cluster) {
	source, destination := createOutdatedCopy(t, cluster, "deleted")
	expected := destination.readObjects()
	location := startInterceptor(t, source, func(r *http.Request) bool { return strings.HasSuffix(r.URL.Path, "/tile") }, func(http.ResponseWriter) bool {
		source.deleteObject("tile")
		return false
	})
	output, err := runCopy(t, formatCopyCredentials(source, destination), location, destination.formatLocation())
	require.NoError(t, err, output)
	require.Equal(t, expected, destination.readObjects())
}

func (b bucket) deleteObject(key string) {
	_, err := b.client.DeleteObject(b.t.Context(), &s3.DeleteObjectInput{Bucket: &b.name, Key: &key})
	assert.NoError(b.t, err)
}

package guides

import (
	"crypto/md5"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"path"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"ecstore/internal/tools/devcluster/devclustertest"
)

// copyFromSwiftMock copies the container "tiles". listings has the first page of each replica of each container. The replicas
// answer in turn, and an empty one was created last. serveObject answers all other requests.
func copyFromSwiftMock(t *testing.T, destination bucket, listings map[string][]string, serveObject http.HandlerFunc) storedObject {
	var requestCount atomic.Int32
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		replicas, isContainer := listings[path.Base(r.URL.Path)]
		if !isContainer {
			serveObject(w, r)
			return
		}
		listing := replicas[int(requestCount.Add(1))%len(replicas)]
		w.Header().Set("X-Container-Object-Count", fmt.Sprint(strings.Count(listing, "{")))
		if w.Header().Set("X-Timestamp", "1000.00000"); listing == "[]" {
			w.Header().Set("X-Timestamp", "2000.00000")
		}
		if r.URL.Query().Has("marker") {
			listing = "[]"
		}
		w.Header().Set("X-Container-Bytes-Used", "0")
		io.WriteString(w, listing)
	}))
	defer server.Close()
	output, err := runCopy(t, append(destination.formatCredentials(""), "OS_STORAGE_URL="+server.URL+"/v1/account", "OS_AUTH_TOKEN=token"),
		"--delete", "swift:tiles", destination.formatLocation())
	require.NoError(t, err, output)
	return destination.readObjects()["tile"]
}

func testCopyFromSwiftReplicaWithOldMetadata(t *testing.T, cluster *devclustertest.Cluster) {
	var requestCount atomic.Int32
	const listing = `[{"name": "tile", "last_modified": "2020-01-01T00:00:00.%d00010"}]`
	copied := copyFromSwiftMock(t, createBucket(t, cluster.NewS3Client(0), "swift-metadata"),
		map[string][]string{"tiles": append(slices.Repeat([]string{fmt.Sprintf(listing, 1)}, 15), fmt.Sprintf(listing, 2))},
		func(w http.ResponseWriter, _ *http.Request) {
			revision := "1"
			if requestCount.Add(1)%8 == 0 {
				revision = "2"
			}
			w.Header().Set("Etag", fmt.Sprintf("%x", md5.Sum([]byte("tile"))))
			w.Header().Set("X-Timestamp", "1577836800."+revision+"0001")
			w.Header().Set("X-Object-Meta-Revision", revision)
			io.WriteString(w, "tile")
		})
	require.Equal(t, map[string]string{"revision": "2"}, copied.metadata)
}

func testCopyFromSwiftReplicaWithOldSegment(t *testing.T, cluster *devclustertest.Cluster) {
	var downloadCount atomic.Int32
	segmentHash := fmt.Sprintf("%x", md5.Sum([]byte("new")))
	copied := copyFromSwiftMock(t, createBucket(t, cluster.NewS3Client(0), "swift-segments"), map[string][]string{
		"tiles":    {`[{"name": "tile"}]`},
		"segments": {fmt.Sprintf(`[{"name": "tile/1", "bytes": 3, "hash": %[1]q}, {"name": "tile/2", "bytes": 3, "hash": %[1]q}]`, segmentHash)},
	}, func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Etag", fmt.Sprintf(`"%x"`, md5.Sum([]byte(segmentHash+segmentHash))))
		w.Header().Set("X-Object-Manifest", "segments/tile/")
		if r.Method == http.MethodGet && downloadCount.Add(1) == 1 {
			io.WriteString(w, "newold")
		} else {
			io.WriteString(w, "newnew")
		}
	})
	require.Equal(t, "newnew", copied.content)
}

func testCopyFromSwiftReplicaWithoutSegments(t *testing.T, cluster *devclustertest.Cluster) {
	var requestCount atomic.Int32
	segmentHash := fmt.Sprintf("%x", md5.Sum([]byte("layer")))
	copied := copyFromSwiftMock(t, createBucket(t, cluster.NewS3Client(0), "swift-no-segments"), map[string][]string{
		"tiles":    {`[{"name": "tile"}]`},
		"segments": {"[]", fmt.Sprintf(`[{"name": "tile/1", "bytes": 5, "hash": %q}]`, segmentHash)},
	}, func(w http.ResponseWriter, _ *http.Request) {
		var hashes, content string
		if requestCount.Add(1)%8 == 0 {
			hashes, content = segmentHash, "layer"
		}
		w.Header().Set("Etag", fmt.Sprintf(`"%x"`, md5.Sum([]byte(hashes))))
		w.Header().Set("X-Object-Manifest", "segments/tile/")
		w.Header().Set("Content-Length", fmt.Sprint(len(content)))
		io.WriteString(w, content)
	})
	require.Equal(t, "layer", copied.content)
}

// If the segments fill a page of its listing, Swift sends no length, and the ETag of the manifest itself.
func testCopyFromSwiftWithoutContentLength(t *testing.T, cluster *devclustertest.Cluster) {
	copied := copyFromSwiftMock(t, createBucket(t, cluster.NewS3Client(0), "swift-no-length"), map[string][]string{
		"tiles":    {`[{"name": "tile"}]`},
		"segments": {fmt.Sprintf(`[{"name": "tile/1", "bytes": 5, "hash": "%x"}]`, md5.Sum([]byte("layer")))},
	}, func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Etag", fmt.Sprintf("%x", md5.Sum(nil)))
		w.Header().Set("X-Object-Manifest", "segments/tile/")
		http.NewResponseController(w).Flush()
		io.WriteString(w, "layer")
	})
	require.Equal(t, "layer", copied.content)
}

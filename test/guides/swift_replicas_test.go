package guides

import (
	"crypto/md5"
	"encoding/json"
	"fmt"
	"io"
	"maps"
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

// runCopyFromSwiftMock copies the container "tiles". listings has the entries of each replica of each container. The replicas
// answer in turn, and an empty one was created last. serveObject answers all other requests.
func runCopyFromSwiftMock(t *testing.T, destination bucket, listings map[string][]string, serveObject http.HandlerFunc) (string, error) {
	var requestCount atomic.Int32
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		replicas, isContainer := listings[path.Base(r.URL.Path)]
		if !isContainer {
			serveObject(w, r)
			return
		}
		listing := replicas[int(requestCount.Add(1))%len(replicas)]
		w.Header().Set("X-Container-Object-Count", fmt.Sprint(strings.Count(listing, "{")))
		w.Header().Set("X-Timestamp", "1000.00000")
		if listing == "[]" {
			w.Header().Set("X-Timestamp", "2000.00000")
		}
		var entries []map[string]any
		if err := json.Unmarshal([]byte(listing), &entries); err != nil {
			t.Errorf("parse the listing %q: %v", listing, err)
		}
		w.Header().Set("X-Container-Bytes-Used", "0")
		json.NewEncoder(w).Encode(slices.DeleteFunc(entries, func(entry map[string]any) bool { return entry["name"].(string) <= r.URL.Query().Get("marker") }))
	}))
	defer server.Close()
	return runCopy(t, append(destination.formatCredentials(""), "OS_STORAGE_URL="+server.URL+"/v1/account", "OS_AUTH_TOKEN=token"),
		"--delete", "swift:tiles", destination.formatLocation())
}

// copyFromSwiftMock requires that runCopyFromSwiftMock succeeds, and returns the copy of "tile".
func copyFromSwiftMock(t *testing.T, destination bucket, listings map[string][]string, serveObject http.HandlerFunc) storedObject {
	output, err := runCopyFromSwiftMock(t, destination, listings, serveObject)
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
		// net/http would derive the type from content, so that the object would seem to change constantly.
		w.Header().Set("Content-Type", "image/tiff")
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

// In each case 15 of 16 listings of one container are stale, and the large object has no Content-Length.
func testCopyFromSwiftReplicaWithOldNames(t *testing.T, cluster *devclustertest.Cluster) {
	const listing = `[{"name": "tile/1", "bytes": 5, "hash": "%[1]x"}%[2]s]`
	digest := md5.Sum([]byte("layer"))
	formatSegments := func(secondName string) string {
		return fmt.Sprintf(listing, digest, fmt.Sprintf(`, {"name": %q, "bytes": 5, "hash": "%x"}`, secondName, digest))
	}
	const tileListing = `[{"name": "tile"}]`
	currentSegments := formatSegments("tile/2")
	for name, listings := range map[string]map[string][]string{
		"missing-segment": {"tiles": {tileListing}, "segments": append(slices.Repeat([]string{fmt.Sprintf(listing, digest, "")}, 15), currentSegments)},
		"deleted-segment": {"tiles": {tileListing}, "segments": append(slices.Repeat([]string{formatSegments("tile/deleted")}, 15), currentSegments)},
		"missing-key":     {"tiles": append(slices.Repeat([]string{`[{"name": "zoom"}]`}, 15), `[{"name": "tile"}, {"name": "zoom"}]`), "segments": {currentSegments}},
	} {
		t.Run(name, func(t *testing.T) {
			copied := copyFromSwiftMock(t, createBucket(t, cluster.NewS3Client(0), "swift-"+name), listings, func(w http.ResponseWriter, r *http.Request) {
				if path.Base(r.URL.Path) == "deleted" {
					http.NotFound(w, r)
					return
				}
				w.Header().Set("X-Object-Manifest", "segments/tile/")
				http.NewResponseController(w).Flush()
				io.WriteString(w, "layerlayer")
			})
			require.Equal(t, "layerlayer", copied.content)
		})
	}
}

// serveSwiftReplicas serves an object whose responses have staleHeaders, except every eighth, which has currentHeaders.
func serveSwiftReplicas(staleHeaders, currentHeaders http.Header) http.HandlerFunc {
	var headCount, getCount atomic.Int32
	return func(w http.ResponseWriter, r *http.Request) {
		requestCount := &getCount
		if r.Method == http.MethodHead {
			requestCount = &headCount
		}
		maps.Copy(w.Header(), staleHeaders)
		if requestCount.Add(1)%8 == 0 {
			maps.Copy(w.Header(), currentHeaders)
		}
		w.Header().Set("Etag", fmt.Sprintf("%x", md5.Sum([]byte("tile"))))
		io.WriteString(w, "tile")
	}
}

func testCopyFromSwiftReplicaWithOldHeaders(t *testing.T, cluster *devclustertest.Cluster) {
	const listedTime, revision = "1577836800.00000", "X-Object-Meta-Revision"
	listings := map[string][]string{"tiles": {`[{"name": "tile", "last_modified": "2020-01-01T00:00:00.000000", "content_type": "image/png"}]`}}
	for name, serveObject := range map[string]http.HandlerFunc{
		"link": serveSwiftReplicas(
			http.Header{"Content-Location": {"/v1/account/other/target"}, "X-Timestamp": {"1000.00000"}}, http.Header{"X-Timestamp": {"2000.00000"}, revision: {"2"}}),
		"content-type": serveSwiftReplicas(
			http.Header{"X-Timestamp": {listedTime}, "Content-Type": {"text/plain"}}, http.Header{"Content-Type": {"image/png"}, revision: {"2"}}),
		"rewritten-type": serveSwiftReplicas(http.Header{"X-Timestamp": {listedTime}, "Content-Type": {"image/png; charset=utf-8"}, revision: {"2"}}, nil),
	} {
		t.Run(name, func(t *testing.T) {
			copied := copyFromSwiftMock(t, createBucket(t, cluster.NewS3Client(0), "swift-"+name), listings, serveObject)
			require.Equal(t, map[string]string{"revision": "2"}, copied.metadata)
		})
	}
}

func testCopyFromSwiftWithContentTypeConflict(t *testing.T, cluster *devclustertest.Cluster) {
	const listing = `[{"name": "tile", "last_modified": "2020-01-01T00:00:00.000000", "content_type": %q}]`
	destination := createBucket(t, cluster.NewS3Client(0), "swift-type-conflict")
	output, err := runCopyFromSwiftMock(t, destination, map[string][]string{"tiles": {fmt.Sprintf(listing, "text/plain"), fmt.Sprintf(listing, "image/png")}},
		serveSwiftReplicas(http.Header{"X-Timestamp": {"1577836800.00000"}, "Content-Type": {"text/plain"}}, http.Header{"Content-Type": {"image/png"}}))
	require.Error(t, err, output)
	require.Contains(t, output, "differ in Content-Type")
	require.Empty(t, destination.readObjects())
}

func testCopyFromSwiftManifestWithBarePercentSign(t *testing.T, cluster *devclustertest.Cluster) {
	copied := copyFromSwiftMock(t, createBucket(t, cluster.NewS3Client(0), "swift-percent"), map[string][]string{
		"tiles": {`[{"name": "tile"}]`},
		"50% a": {fmt.Sprintf(`[{"name": "tile/1", "bytes": 5, "hash": "%x"}]`, md5.Sum([]byte("layer")))},
	}, func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("X-Object-Manifest", "50%%20a/tile/")
		http.NewResponseController(w).Flush()
		io.WriteString(w, "layer")
	})
	require.Equal(t, "layer", copied.content)
}

package feed

import (
	"bufio"
	"bytes"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/stretchr/testify/require"

	"ecstore/internal/s3api/feedapi"
)

// outage is a proxy that answers 503 for every object, and keeps the first write of each key for a later delivery.
type outage struct {
	mutex sync.Mutex
	// writes has the bytes of the requests, by their paths.
	writes map[string][]byte
}

// startOutage returns the location of the destination behind the outage. Requests for the bucket itself pass.
func (r *replication) startOutage() (_ *outage, location string) {
	t := r.source.t
	endpoint, err := url.Parse(r.destination.Endpoints[0])
	require.NoError(t, err)
	o, relay := &outage{writes: map[string][]byte{}}, httputil.NewSingleHostReverseProxy(endpoint)
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		// The registration of a run reads a probe key.
		if !strings.Contains(strings.Trim(request.URL.Path, "/"), "/") || strings.Contains(request.URL.Path, "ecstore-copy-probe-") {
			relay.ServeHTTP(writer, request)
			return
		}
		encoded, err := httputil.DumpRequest(request, true)
		o.mutex.Lock()
		defer o.mutex.Unlock()
		if err == nil && request.Method != http.MethodHead && o.writes[request.URL.Path] == nil {
			o.writes[request.URL.Path] = encoded
		}
		writer.WriteHeader(http.StatusServiceUnavailable)
	}))
	t.Cleanup(server.Close)
	return o, server.URL + "/" + r.destination.bucket
}

// deliverWrites sends the kept writes to h, and returns their statuses.
func (o *outage) deliverWrites(h *harness) (statuses []int) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	for _, encoded := range o.writes {
		request, err := http.ReadRequest(bufio.NewReader(bytes.NewReader(encoded)))
		require.NoError(h.t, err)
		request.URL, err = url.Parse(h.Endpoints[0] + request.RequestURI)
		require.NoError(h.t, err)
		request.RequestURI = ""
		response, err := http.DefaultClient.Do(request)
		require.NoError(h.t, err)
		response.Body.Close()
		statuses = append(statuses, response.StatusCode)
	}
	return statuses
}

// waitForFailingKeys returns once the replicator has passed every acknowledged change, and has keyCount failing keys.
func (r *replication) waitForFailingKeys(keyCount int) {
	now := time.Now()
	r.source.WaitUntil("the keys keep failing", func() bool {
		progress, err := r.readProgress(r.source.t.Context())
		return err == nil && progress.watermark.After(now) && len(progress.FailingKeys) == keyCount
	})
}

// delayWritesAndChangeBack returns four delayed writes, after which each key of the source looks like that of the replica again.
// No replicator is running then.
func (r *replication) delayWritesAndChangeBack() *outage {
	source := r.source
	for _, key := range []string{"overwritten", "tagged", "recreated"} {
		source.putObject(key, "first")
	}
	source.putTag("tagged", "first")
	r.catchUp()

	interrupted := *r
	o, location := r.startOutage()
	interrupted.destinationLocation = location
	kill := interrupted.startReplicator()
	source.putObject("overwritten", "second")
	source.putTag("tagged", "second")
	source.deleteObject("recreated")
	source.putObject("deleted", "second")
	r.waitForFailingKeys(4)
	source.putObject("overwritten", "first")
	source.putTag("tagged", "first")
	source.putObject("recreated", "first")
	source.deleteObject("deleted")
	r.waitForFailingKeys(4)
	kill()
	return o
}

// Only a newer stamp stops the delayed writes.
func testDelayedWritesOfKeysThatHaveChangedBack(r *replication) {
	o := r.delayWritesAndChangeBack()
	r.startReplicator()
	r.waitUntilCurrent()
	statuses := o.deliverWrites(r.destination)
	r.requireEqualObjects()
	require.Len(r.source.t, statuses, 4)
	require.Subset(r.source.t, []int{http.StatusPreconditionFailed}, statuses)
}

// The comparison writes nothing for these keys, so no stamp stops the delayed writes.
func testDelayedWritesAfterLostEventsAreRefused(r *replication) {
	t := r.source.t
	o := r.delayWritesAndChangeBack()
	progress, err := r.readProgress(t.Context())
	require.NoError(t, err)
	// This also drops the failing keys, as if the replicator had been killed before it stored them.
	r.source.expireCursor(progress.cursorName)
	require.Contains(t, r.catchUp(), "the change feed has lost events")
	require.Equal(t, slices.Repeat([]int{http.StatusConflict}, 4), o.deliverWrites(r.destination))
	r.requireEqualObjects()
	r.destination.promoteBucket()
	require.NotContains(t, newReplication(r.destination, r.source).catchUp(), "compared", "the failback needs neither a flag nor a listing")
}

// checkDelayedWriteAfterFirstCopy delivers the PUT of an earlier replicator after a first copy that found its key absent on both sides.
func (r *replication) checkDelayedWriteAfterFirstCopy(hasDestinationObject bool) {
	source, t, interrupted := r.source, r.source.t, *r
	o, location := r.startOutage()
	interrupted.destinationLocation = location
	source.putObject("deleted", "first")
	interrupted.requireRefusal("except for 1 keys that keep failing")
	progress, err := r.readProgress(t.Context())
	require.NoError(t, err)
	require.NoError(t, source.feed.DeleteCursor(t.Context(), progress.cursorName))
	source.deleteObject("deleted")
	// The new cursor must follow the event of the deletion.
	deletionTime := time.Now()
	source.WaitUntil("the feed has passed the deletion", func() bool {
		page, err := source.feed.ReadPage(t.Context(), feedapi.CursorNow, "", 0)
		return err == nil && page.Watermark.After(deletionTime)
	})
	source.putObject("tile", "source")
	if hasDestinationObject {
		r.destination.putObject("tile", "destination")
	}
	r.catchUp("--overwrite")
	require.Equal(t, []int{http.StatusConflict}, o.deliverWrites(r.destination))
	r.requireEqualObjects()
}

// The release of cluster version 4 stores a gap_time for as long as a delayed write of its own may need a second comparison.
func testCheckpointThatAwaitsARepetitionComparesAllKeys(r *replication) {
	t := r.source.t
	r.source.putObject("tile", "source")
	r.catchUp()
	progress, err := r.readProgress(t.Context())
	require.NoError(t, err)
	r.destination.putObject("tile", "delayed")
	require.NoError(t, r.source.feed.StoreCursorWithState(t.Context(), progress.cursorName, feedapi.CursorNow, []byte(`{"gap_time": "2027-01-01T00:00:00Z"}`)))
	r.catchUp()
	r.requireEqualObjects()
}

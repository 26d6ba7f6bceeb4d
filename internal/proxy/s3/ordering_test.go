package s3_test

import (
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	awss3 "github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ecstore/internal/object"
	"ecstore/internal/protocol"
	"ecstore/internal/proxy"
	"ecstore/internal/proxy/s3"
	"ecstore/internal/storage/storagetest"
)

const raceCount = 30

func newProxy(cluster *storagetest.Cluster, now func() time.Time) *proxy.Proxy {
	return proxy.New(proxy.Config{Cluster: cluster.NewCoordinator(protocol.DefaultTiming), Now: now, Logger: slog.Default()})
}

func runConcurrently(calls ...func()) {
	var group sync.WaitGroup
	for _, call := range calls {
		group.Go(call)
	}
	group.Wait()
}

func (f *fixture) putTag(key, value string) response {
	return f.sendSigned("PUT", "/tiles/"+key+"?tagging", "<Tagging><TagSet><Tag><Key>t</Key><Value>"+value+"</Value></Tag></TagSet></Tagging>")
}

// acknowledgedChanges holds changes of a key, each with the condition that a GET meets unless it was undone.
var acknowledgedChanges = map[string]struct {
	send      func(f *fixture, key string) response
	isVisible func(response) bool
}{
	"put":    {func(f *fixture, key string) response { return f.sendSigned("PUT", "/tiles/"+key, "new") }, func(r response) bool { return r.body == "new" && r.Header.Get("X-Ecstore-Tagging") == "" }},
	"delete": {func(f *fixture, key string) response { return f.sendSigned("DELETE", "/tiles/"+key, "") }, func(r response) bool { return r.StatusCode == 404 }},
	"tag":    {func(f *fixture, key string) response { return f.putTag(key, "new") }, func(r response) bool { return r.Header.Get("X-Ecstore-Tagging") == "t=new" }},
	"headers": {func(f *fixture, key string) response {
		return f.sendSigned("PUT", "/tiles/"+key, "", "x-amz-copy-source: tiles/"+key, "x-amz-metadata-directive: REPLACE", "x-amz-meta-a: new")
	}, func(r response) bool { return r.Header.Get("x-amz-meta-a") == "new" }},
}

func TestSelfCopyUndoesNoConcurrentChange(t *testing.T) {
	t.Parallel()
	f := newClusterFixture(t, storagetest.StartCluster(t, protocol.SlotCount, 1), time.Now)
	replacesBoth := []string{"x-amz-metadata-directive: REPLACE", "x-amz-tagging-directive: REPLACE", "x-amz-tagging: t=copy"}
	for name, scenario := range map[string]struct{ headers, changes []string }{
		"tags":        {replacesBoth, []string{"put", "delete"}},
		"conditional": {append([]string{"x-amz-copy-source-if-match: " + *f.putObject("a", []byte("old")).ETag}, replacesBoth...), []string{"put", "delete"}},
		"checksum":    {[]string{"x-amz-checksum-algorithm: SHA256"}, []string{"put", "delete", "tag", "headers"}},
	} {
		for _, changeName := range scenario.changes {
			change, undoneCount := acknowledgedChanges[changeName], 0
			for range raceCount {
				f.putObject("a", []byte("old"))
				runConcurrently(func() {
					copied := f.sendSigned("PUT", "/tiles/a", "", append([]string{"x-amz-copy-source: tiles/a", "x-amz-meta-a: copy"}, scenario.headers...)...)
					assert.Contains(t, []int{200, 404, 412}, copied.StatusCode)
				}, func() { assert.Less(t, change.send(f, "a").StatusCode, 300) })
				actual := f.sendSigned("GET", "/tiles/a", "")
				isCopyOfNew := name == "tags" && actual.body == "new" && actual.Header.Get("x-amz-meta-a") == "copy" && actual.Header.Get("X-Ecstore-Tagging") == "t=copy"
				if !change.isVisible(actual) && !isCopyOfNew {
					undoneCount++
				}
			}
			assert.Zero(t, undoneCount, "self_copy=%s change=%s", name, changeName)
		}
	}
}

// pausedListener leaves connections in the kernel's queue until resume is closed, as a paused process does.
type pausedListener struct {
	net.Listener
	resume chan struct{}
}

func (l pausedListener) Accept() (net.Conn, error) {
	<-l.resume
	return l.Listener.Accept()
}

// lineCounter counts the lines of a log.
type lineCounter struct{ atomic.Int64 }

func (c *lineCounter) Write(line []byte) (int, error) {
	c.Add(1)
	return len(line), nil
}

func TestChangeOfDisconnectedClientIsNotExecuted(t *testing.T) {
	t.Parallel()
	cluster := storagetest.StartCluster(t, protocol.SlotCount, 1)
	f := newClusterFixture(t, cluster, time.Now)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	var accessLog lineCounter
	paused := s3.NewServer(s3.Config{Store: newProxy(cluster, time.Now), Catalog: f.catalog, AccessLog: true, Logger: slog.New(slog.NewTextHandler(&accessLog, nil))})
	resume := make(chan struct{})
	go paused.Serve(pausedListener{listener, resume})
	defer paused.Shutdown(t.Context())

	f.putObject("source", []byte("dead"))
	var keys []string
	for _, sendsReset := range []bool{false, true} {
		for name, newRequest := range map[string]func(key string) *http.Request{
			"put":    func(key string) *http.Request { return f.newRequest("PUT", "/tiles/"+key, "dead") },
			"delete": func(key string) *http.Request { return f.newRequest("DELETE", "/tiles/"+key, "") },
			"untag":  func(key string) *http.Request { return f.newRequest("DELETE", "/tiles/"+key+"?tagging", "") },
			"copy": func(key string) *http.Request {
				return f.newRequest("PUT", "/tiles/"+key, "", "x-amz-copy-source: tiles/source")
			},
			"self-copy": func(key string) *http.Request {
				return f.newRequest("PUT", "/tiles/"+key, "", "x-amz-copy-source: tiles/"+key, "x-amz-metadata-directive: REPLACE")
			},
			"bucket": func(key string) *http.Request { return f.newRequest("PUT", "/"+key, "") },
			"batch": func(key string) *http.Request {
				return f.newRequest("POST", "/tiles?delete", "<Delete><Object><Key>"+key+"</Key></Object></Delete>")
			},
			"complete": func(key string) *http.Request {
				u := f.createUpload(key, "", "")
				return f.newRequest("POST", "/tiles/"+key+"?uploadId="+*u.id,
					"<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>"+*u.putPart(1, []byte("dead")).ETag+"</ETag></Part></CompleteMultipartUpload>")
			},
		} {
			key := fmt.Sprintf("%s-%t", name, sendsReset)
			connection, err := net.Dial("tcp", listener.Addr().String())
			require.NoError(t, err)
			require.NoError(t, signRequest(t, newRequest(key), time.Now()).Write(connection))
			if sendsReset {
				require.NoError(t, connection.(*net.TCPConn).SetLinger(0))
			}
			require.NoError(t, connection.Close())
			f.requireStatus(200, f.sendSigned("PUT", "/tiles/"+key, "new", "x-amz-tagging: t=new", "x-amz-meta-a: new"))
			keys = append(keys, key)
		}
	}
	close(resume)
	require.Eventually(t, func() bool { return int(accessLog.Load()) >= len(keys) }, time.Minute, time.Millisecond)
	for _, key := range keys {
		actual := f.sendSigned("GET", "/tiles/"+key, "")
		assert.Equal(t, "new t=new new", actual.body+" "+actual.Header.Get("X-Ecstore-Tagging")+" "+actual.Header.Get("x-amz-meta-a"), key)
		f.requireStatus(404, f.sendSigned("HEAD", "/"+key, ""))
	}
}

// crashingStore fails every Delete, which leaves a completion as a proxy does that dies after publishing.
type crashingStore struct{ object.Store }

func (crashingStore) Delete(string, object.Client) error { return object.ErrUnavailable }

func (crashingStore) EndCompose(string, object.Receipt) error { return object.ErrUnavailable }

func TestRepeatedCompletionUndoesNoChange(t *testing.T) {
	t.Parallel()
	cluster := storagetest.StartCluster(t, protocol.SlotCount, 1)
	f := newClusterFixture(t, cluster, time.Now)
	crashing := newFixture(t, func(config *s3.Config) {
		config.Store, config.Catalog = crashingStore{newProxy(cluster, time.Now)}, f.catalog
	})
	for key, change := range acknowledgedChanges {
		u := crashing.createUpload(key, "", "")
		part := u.putPart(1, []byte("old"))
		_, err := u.completeParts(part)
		requireCode(t, "ServiceUnavailable", err)
		f.requireContent(key, []byte("old"))
		require.Less(t, change.send(f, key).StatusCode, 300)

		u.fixture = f
		_, err = u.completeParts(part)
		assert.NoError(t, err, key)
		assert.True(t, change.isVisible(f.sendSigned("GET", "/tiles/"+key, "")), key)
		f.requireError(404, "NoSuchUpload", f.sendSigned("GET", "/tiles/"+key+"?uploadId="+*u.id, ""))
	}
}

func TestExactlyOneOfCompletionAndAbortSucceeds(t *testing.T) {
	t.Parallel()
	f := newClusterFixture(t, storagetest.StartCluster(t, protocol.SlotCount, 1), time.Now)
	for index := range raceCount {
		u := f.createUpload(fmt.Sprint(index), "", "")
		part := u.putPart(1, []byte("data"))
		var completeError, abortError error
		runConcurrently(func() { _, completeError = u.completeParts(part) }, func() {
			time.Sleep(time.Duration(index) * 200 * time.Microsecond)
			_, abortError = f.client.AbortMultipartUpload(t.Context(), &awss3.AbortMultipartUploadInput{Bucket: bucket, Key: u.key, UploadId: u.id})
		})
		if completeError == nil {
			requireCode(t, "NoSuchUpload", abortError)
			f.requireContent(*u.key, []byte("data"))
		} else {
			requireCode(t, "NoSuchUpload", completeError)
			require.NoError(t, abortError)
			f.requireStatus(404, f.sendSigned("HEAD", "/tiles/"+*u.key, ""))
		}
	}
}

// interceptingStore calls beforeCompose after the completion has checked the parts.
type interceptingStore struct {
	object.Store
	beforeCompose func()
}

func (s interceptingStore) Compose(request object.ComposeRequest) error {
	s.beforeCompose()
	return s.Store.Compose(request)
}

func TestPartThatIsUploadedAgainDuringCompletion(t *testing.T) {
	t.Parallel()
	uploadAgain := make(chan func(), 1)
	store := interceptingStore{newProxy(storagetest.StartCluster(t, protocol.SlotCount, 1), time.Now), func() { (<-uploadAgain)() }}
	f := newFixture(t, func(config *s3.Config) { config.Store = store })
	u := f.createUpload("a", "", "")
	completeDuring := func(content string) error {
		uploadAgain <- func() { u.putPart(1, []byte(content)) }
		_, err := u.completeParts(u.putPart(1, []byte("data")))
		return err
	}
	requireCode(t, "InvalidPart", completeDuring("other"))
	require.NoError(t, completeDuring("data"))
	f.requireContent("a", []byte("data"))
}

// unprobedClient answers every probe, so that only IsCanceled can stop its change.
type unprobedClient struct{ object.Client }

func (unprobedClient) PollProbe(*time.Duration) bool { return true }

// departureStore delays each change that has passed the front end until its client has left.
type departureStore struct {
	object.Store
	arrivals chan struct{}
	results  chan error
}

func (s departureStore) runChange(client object.Client, change func() error) error {
	s.arrivals <- struct{}{}
	for !client.IsCanceled() {
		time.Sleep(time.Millisecond)
	}
	err := change()
	s.results <- err
	return err
}

func (s departureStore) Delete(key string, client object.Client) error {
	return s.runChange(client, func() error { return s.Store.Delete(key, unprobedClient{client}) })
}

func (s departureStore) UpdateTags(key, tags string, client object.Client) error {
	return s.runChange(client, func() error { return s.Store.UpdateTags(key, tags, unprobedClient{client}) })
}

//mutation:requires change of a disconnected client is not committed
func TestChangeOfAClientThatLeavesAfterItsProbeIsNotCommitted(t *testing.T) {
	t.Parallel()
	store := departureStore{newProxy(storagetest.StartCluster(t, protocol.SlotCount, 1), time.Now), make(chan struct{}), make(chan error)}
	f := newFixture(t, func(config *s3.Config) { config.Store = store })
	f.requireStatus(200, f.sendSigned("PUT", "/tiles/a", "live", "x-amz-tagging: render=1"))
	for _, target := range []string{"/tiles/a?tagging", "/tiles/a"} {
		connection, err := net.Dial("tcp", f.address)
		require.NoError(t, err)
		require.NoError(t, signRequest(t, f.newRequest("DELETE", target, ""), time.Now()).Write(connection))
		<-store.arrivals
		require.NoError(t, connection.Close())
		require.ErrorIs(t, <-store.results, object.ErrAbandoned)
		require.Equal(t, "render=1", f.requireStatus(200, f.sendSigned("GET", "/tiles/a", "")).Header.Get("X-Ecstore-Tagging"))
	}
}

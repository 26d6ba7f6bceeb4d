package s3_test

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ecstore/internal/control/catalog"
	"ecstore/internal/object"
	"ecstore/internal/protocol"
	"ecstore/internal/proxy/s3"
	"ecstore/internal/storage/storagetest"
	"ecstore/internal/testutil/testport"
)

// awaitProbes waits for the answers to probeCount successive probes of client.
func awaitProbes(client object.Client, probeCount int) {
	for range probeCount {
		for startTime := new(time.Duration); !client.PollProbe(startTime); {
			time.Sleep(100 * time.Microsecond)
		}
	}
}

// hookedDeleteStore replaces the Delete of its Store.
type hookedDeleteStore struct {
	object.Store
	deleteKey func(key string, client object.Client) error
}

func (s hookedDeleteStore) Delete(key string, client object.Client) error {
	return s.deleteKey(key, client)
}

//mutation:requires a change waits for the probe of its client
func TestChangeOfAClientThatIsCutOffAfterItsProbeIsNotCommitted(t *testing.T) {
	t.Parallel()
	store := newProxy(storagetest.StartCluster(t, protocol.SlotCount, 1), time.Now)
	arrived, resumed, results := make(chan struct{}), make(chan struct{}), make(chan error, 1)
	f := newFixture(t, func(config *s3.Config) {
		config.Store = hookedDeleteStore{store, func(key string, client object.Client) error {
			close(arrived)
			<-resumed
			err := store.Delete(key, client)
			results <- err
			return err
		}}
	})
	f.putObject("a", []byte("live"))
	connection, err := net.Dial("tcp", f.address)
	require.NoError(t, err)
	defer connection.Close()
	require.NoError(t, signRequest(t, f.newRequest("DELETE", "/tiles/a", ""), time.Now()).Write(connection))
	<-arrived
	testport.DropPackets(t, connection)
	close(resumed)
	require.Error(t, <-results)
	f.requireContent("a", []byte("live"))
}

// The response to the first DELETE proves that the client was connected, but only before the later PUT.
// A change probes in any case unless 10 of the servers that answer it first have earlier clock readings, so the test makes several attempts.
//
//mutation:requires a local bound needs a later reading
func TestChangeOnAReusedConnectionReplacesNoLaterPut(t *testing.T) {
	t.Parallel()
	var attempts sync.WaitGroup
	for attempt := range 4 {
		attempts.Go(func() { t.Run(strconv.Itoa(attempt), checkChangeOnAReusedConnection) })
	}
	attempts.Wait()
}

func checkChangeOnAReusedConnection(t *testing.T) {
	store := newProxy(storagetest.StartCluster(t, protocol.SlotCount, 1), time.Now)
	arrived, resumed, results := make(chan struct{}), make(chan struct{}), make(chan error, 1)
	f := newFixture(t, func(config *s3.Config) {
		config.Store = hookedDeleteStore{store, func(key string, client object.Client) error {
			if _, hasProof := client.GetProofAge(); !hasProof {
				return store.Delete(key, client)
			}
			close(arrived)
			<-resumed
			err := store.Delete(key, client)
			results <- err
			return err
		}}
	})
	// Each PUT records the clocks of the servers that answer before it ends.
	for range 10 {
		f.putObject("a", []byte("first"))
	}
	connection, err := net.Dial("tcp", f.address)
	require.NoError(t, err)
	defer connection.Close()
	require.NoError(t, signRequest(t, f.newRequest("DELETE", "/tiles/other", ""), time.Now()).Write(connection))
	_, err = http.ReadResponse(bufio.NewReader(connection), nil)
	require.NoError(t, err)
	require.NoError(t, signRequest(t, f.newRequest("DELETE", "/tiles/a", ""), time.Now()).Write(connection))
	<-arrived
	testport.DropPackets(t, connection)
	f.putObject("a", []byte("later"))
	close(resumed)
	require.Error(t, <-results)
	f.requireContent("a", []byte("later"))
}

// pipelineStore calls beforeGet before each Get, and sends the result of each conditional Put to results.
type pipelineStore struct {
	object.Store
	beforeGet func()
	results   chan<- error
}

func (s pipelineStore) Get(request object.GetRequest) (object.Object, error) {
	s.beforeGet()
	return s.Store.Get(request)
}

func (s pipelineStore) Put(request object.PutRequest) (object.Info, error) {
	info, err := s.Store.Put(request)
	if request.Condition != nil {
		s.results <- err
	}
	return info, err
}

// The client has left before the later PUT. Its HEAD returns that version, and its pipelined PUT arrives in a later segment.
//
//mutation:requires a received version needs an acknowledged response
func TestPipelinedChangeReplacesNoVersionOfAnUnacknowledgedResponse(t *testing.T) {
	t.Parallel()
	store := newProxy(storagetest.StartCluster(t, protocol.SlotCount, 1), time.Now)
	arrived, resumed, results := make(chan struct{}), make(chan struct{}), make(chan error, 1)
	f := newFixture(t, func(config *s3.Config) {
		config.Store = pipelineStore{store, sync.OnceFunc(func() { close(arrived); <-resumed }), results}
	})
	connection, err := net.Dial("tcp", f.address)
	require.NoError(t, err)
	defer connection.Close()
	require.NoError(t, signRequest(t, f.newRequest("HEAD", "/tiles/a", ""), time.Now()).Write(connection))
	<-arrived
	require.NoError(t, signRequest(t, f.newRequest("PUT", "/tiles/a", "abandoned", "If-Match: *"), time.Now()).Write(connection))
	testport.DropPackets(t, connection)
	f.putObject("a", []byte("later"))
	close(resumed)
	require.Error(t, <-results)
	f.requireContent("a", []byte("later"))
}

func TestResponseIsIntactAfterItsProbes(t *testing.T) {
	for _, c := range []struct {
		objectChange
		probeCount, expectedStatus int
		expectedBody               string
	}{
		{objectChange{"DELETE", "/tiles/a", ""}, 4, 204, "^$"},
		{objectChange{"POST", "/tiles?delete", "<Delete><Object><Key>a</Key></Object></Delete>"}, 5, 200, `^<\?xml[^<]* {2}<DeleteResult.*<Deleted><Key>a</Key>`},
	} {
		t.Run(c.method, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, func(config *s3.Config) {
				config.Store = hookedDeleteStore{config.Store, func(_ string, client object.Client) error {
					awaitProbes(client, c.probeCount)
					return nil
				}}
			})
			require.Regexp(t, c.expectedBody, f.requireStatus(c.expectedStatus, f.sendSigned(c.method, c.target, c.body)).body)
		})
	}
}

func TestDeleteObjectsStartsNoKeyAfterAnUnansweredProbe(t *testing.T) {
	const keyCount, maxConcurrency = 1000, 64
	var startedCount atomic.Int32
	var probe sync.Once
	f := newFixture(t, func(config *s3.Config) {
		// Each deletion ends as one whose deadline has passed during a probe.
		config.Store = hookedDeleteStore{config.Store, func(_ string, client object.Client) error {
			startedCount.Add(1)
			probe.Do(func() {
				client.PollProbe(new(time.Duration))
			})
			return object.ErrAbandoned
		}}
	})
	document := "<Delete>" + strings.Repeat("<Object><Key>a</Key></Object>", keyCount) + "</Delete>"
	response := f.requireStatus(200, f.sendSigned("POST", "/tiles?delete", document))
	require.Equal(t, keyCount, strings.Count(response.body, "<Code>ServiceUnavailable</Code>"))
	require.LessOrEqual(t, int(startedCount.Load()), maxConcurrency)
}

// sendChange sends change with httpVersion on a new connection.
func (f *fixture) sendChange(t *testing.T, change objectChange, httpVersion string) net.Conn {
	connection, err := net.Dial("tcp", f.address)
	require.NoError(t, err)
	t.Cleanup(func() { connection.Close() })
	var request bytes.Buffer
	require.NoError(t, signRequest(t, f.newRequest(change.method, change.target, change.body), time.Now()).Write(&request))
	_, err = connection.Write(bytes.Replace(request.Bytes(), []byte("HTTP/1.1"), []byte(httpVersion), 1))
	require.NoError(t, err)
	return connection
}

// startDroppingClient sends change with httpVersion. It drops all further packets of the client between two sends on steps.
func (f *fixture) startDroppingClient(t *testing.T, change objectChange, httpVersion string, steps <-chan struct{}) {
	connection := f.sendChange(t, change, httpVersion)
	<-steps
	testport.DropPackets(t, connection)
	<-steps
}

var deleteOneObject = objectChange{"POST", "/tiles?delete", "<Delete><Object><Key>a</Key></Object></Delete>"}

// probingComposeStore calls probeClient instead of completing an upload.
type probingComposeStore struct {
	object.Store
	probeClient func(key string, client object.Client) error
}

func (s probingComposeStore) Compose(request object.ComposeRequest) error {
	return s.probeClient(request.Key, request.Client)
}

// The client becomes unreachable after 4 probes, which have used up the start of the status line.
func TestNoChangeSkipsItsFifthProbe(t *testing.T) {
	for _, httpVersion := range []string{"HTTP/1.0", "HTTP/1.1"} {
		steps, results := make(chan struct{}), make(chan bool)
		probeClient := func(_ string, client object.Client) error {
			if client == nil {
				return nil // The completion deletes its part.
			}
			awaitProbes(client, 4)
			steps <- struct{}{}
			steps <- struct{}{}
			results <- client.PollProbe(new(time.Duration))
			return nil
		}
		f := newFixture(t, func(config *s3.Config) {
			config.Store = probingComposeStore{hookedDeleteStore{config.Store, probeClient}, probeClient}
		})
		upload := f.createUpload("a", "", "")
		parts := fmt.Sprintf("<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>%s</ETag></Part></CompleteMultipartUpload>", *upload.putPart(1, []byte("data")).ETag)
		for _, change := range []objectChange{{"DELETE", "/tiles/a", ""}, deleteOneObject, {"POST", "/tiles/a?uploadId=" + *upload.id, parts}} {
			f.startDroppingClient(t, change, httpVersion, steps)
			require.False(t, <-results, "%s %s %s", change.method, change.target, httpVersion)
		}
	}
}

func TestChangeWithoutBytesForAProbeIsRefusedAtOnce(t *testing.T) {
	f := newFixture(t, func(config *s3.Config) {
		config.Store = hookedDeleteStore{config.Store, func(_ string, client object.Client) error {
			awaitProbes(client, 4)
			assert.False(t, client.IsCanceled())
			assert.False(t, client.PollProbe(new(time.Duration)))
			assert.True(t, client.IsCanceled())
			return object.ErrAbandoned
		}}
	})
	f.requireError(503, "ServiceUnavailable", f.sendSigned("DELETE", "/tiles/a", ""))
}

// nginx uses HTTP/1.0, which has no chunks. Each key may need a probe of its own.
func TestDeleteObjectsOverHTTP10HasAProbeForEachKey(t *testing.T) {
	for _, probeCount := range []int{1, 5, 6, 7, 1000} {
		f := newFixture(t, func(config *s3.Config) {
			config.Store = hookedDeleteStore{config.Store, func(_ string, client object.Client) error {
				awaitProbes(client, probeCount)
				return nil
			}}
		})
		response, err := http.ReadResponse(bufio.NewReader(f.sendChange(t, deleteOneObject, "HTTP/1.0")), nil)
		require.NoError(t, err)
		require.Regexp(t, "^200 +OK$", response.Status)
		body, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		require.EqualValues(t, len(body), response.ContentLength)
		require.Contains(t, string(body), "<Deleted><Key>a</Key>")
	}
}

func TestClientHasReceivedOnlyAVersionOfItsOwnConnection(t *testing.T) {
	results := make(chan bool, 1)
	f := newFixture(t, func(config *s3.Config) {
		store := config.Store
		config.Store = hookedDeleteStore{store, func(key string, client object.Client) error {
			current, err := store.Get(object.GetRequest{Key: key, MetadataOnly: true})
			results <- client.HasReceivedVersion(current.Version)
			return err
		}}
	})
	f.httpClient.Transport.(*http.Transport).MaxConnsPerHost = 1
	hasReceivedCurrentVersion := func() bool {
		f.requireStatus(204, f.sendSigned("DELETE", "/tiles/a", ""))
		return <-results
	}
	f.requireStatus(200, f.sendSigned("PUT", "/tiles/a", "equal"))
	require.True(t, hasReceivedCurrentVersion())
	_, err := http.ReadResponse(bufio.NewReader(f.sendChange(t, objectChange{"PUT", "/tiles/a", "equal"}, "HTTP/1.1")), nil)
	require.NoError(t, err)
	require.False(t, hasReceivedCurrentVersion(), "another connection has written a version with the same ETag")
	f.requireStatus(200, f.sendSigned("HEAD", "/tiles/a", ""))
	require.True(t, hasReceivedCurrentVersion())
	f.httpClient.CloseIdleConnections()
	require.False(t, hasReceivedCurrentVersion())
}

// hookedUpdateCatalog replaces the UpdateBucket of its Catalog.
type hookedUpdateCatalog struct {
	catalog.Catalog
	updateBucket func(context.Context) error
}

func (c hookedUpdateCatalog) UpdateBucket(ctx context.Context, _ *catalog.Bucket, _ func(*catalog.Bucket)) error {
	return c.updateBucket(ctx)
}

func TestBucketChangeCanProbeItsClient(t *testing.T) {
	steps, results := make(chan struct{}), make(chan bool, 2)
	f := newFixture(t, func(config *s3.Config) {
		config.Catalog = hookedUpdateCatalog{config.Catalog, func(ctx context.Context) error {
			results <- catalog.GetProbe(ctx)(time.Minute)
			steps <- struct{}{}
			steps <- struct{}{}
			results <- catalog.GetProbe(ctx)(50 * time.Millisecond)
			return object.ErrAbandoned
		}}
	})
	f.startDroppingClient(t, objectChange{"DELETE", "/tiles?policy", ""}, "HTTP/1.1", steps)
	require.True(t, <-results)
	require.False(t, <-results)
}

func TestOnlyAnAcknowledgedResponseIsAProofOfTheClient(t *testing.T) {
	type proof struct {
		age      time.Duration
		hasProof bool
	}
	proofs := make(chan proof, 1)
	f := newFixture(t, func(config *s3.Config) {
		config.Store = hookedDeleteStore{config.Store, func(_ string, client object.Client) error {
			age, hasProof := client.GetProofAge()
			proofs <- proof{age, hasProof}
			return nil
		}}
	})
	connection, err := net.Dial("tcp", f.address)
	require.NoError(t, err)
	defer connection.Close()
	responses := bufio.NewReader(connection)
	sendDelete := func(isUnconfirmed bool) proof {
		request := signRequest(t, f.newRequest("DELETE", "/tiles/a", ""), time.Now())
		if isUnconfirmed {
			request.Header.Set("x-ecstore-unconfirmed-client", "1")
		}
		require.NoError(t, request.Write(connection))
		_, err := http.ReadResponse(responses, nil)
		require.NoError(t, err)
		return <-proofs
	}
	start := time.Now()
	require.False(t, sendDelete(false).hasProof, "the connection has had no response")
	second := sendDelete(false)
	require.True(t, second.hasProof)
	require.Positive(t, second.age)
	require.Less(t, second.age, time.Since(start))
	require.False(t, sendDelete(true).hasProof, "a load balancer has marked the request")
}

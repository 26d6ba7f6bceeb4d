package s3_test

import (
	"bytes"
	"context"
	"net"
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
	"ecstore/internal/testutil/knownissue"
	"ecstore/internal/testutil/testport"
)

// conditionalProofAge is a maxProofAge of a conditional change that every earlier proof exceeds.
const conditionalProofAge = time.Nanosecond

// awaitProbes probes client as probeCount ballots of a conditional change do.
func awaitProbes(client object.Client, probeCount int) {
	for range probeCount {
		for startTime := new(time.Duration); !client.(protocol.ProbedClient).PollProbe(startTime, conditionalProofAge); {
			time.Sleep(time.Millisecond)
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

func TestResponseIsIntactAfterMoreProbesThanItsStatusLineAllows(t *testing.T) {
	for _, c := range []struct {
		objectChange
		expectedStatus int
		expectedBody   string
	}{
		{objectChange{"DELETE", "/tiles/a", ""}, 204, "^$"},
		{objectChange{"POST", "/tiles?delete", "<Delete><Object><Key>a</Key></Object></Delete>"}, 200, `^<\?xml[^<]* {2}<DeleteResult.*<Deleted><Key>a</Key>`},
	} {
		t.Run(c.method, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, func(config *s3.Config) {
				config.Store = hookedDeleteStore{config.Store, func(_ string, client object.Client) error {
					awaitProbes(client, 5)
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
				client.(protocol.ProbedClient).PollProbe(new(time.Duration), 0)
			})
			return object.ErrAbandoned
		}}
	})
	document := "<Delete>" + strings.Repeat("<Object><Key>a</Key></Object>", keyCount) + "</Delete>"
	response := f.requireStatus(200, f.sendSigned("POST", "/tiles?delete", document))
	require.Equal(t, keyCount, strings.Count(response.body, "<Code>ServiceUnavailable</Code>"))
	require.LessOrEqual(t, int(startedCount.Load()), maxConcurrency)
}

// startDroppingClient sends change with httpVersion. It drops all further packets of the client between two sends on steps.
func (f *fixture) startDroppingClient(t *testing.T, change objectChange, httpVersion string, steps <-chan struct{}) {
	connection, err := net.Dial("tcp", f.address)
	require.NoError(t, err)
	t.Cleanup(func() { connection.Close() })
	var request bytes.Buffer
	require.NoError(t, signRequest(t, f.newRequest(change.method, change.target, change.body), time.Now()).Write(&request))
	_, err = connection.Write(bytes.Replace(request.Bytes(), []byte("HTTP/1.1"), []byte(httpVersion), 1))
	require.NoError(t, err)
	<-steps
	testport.DropPackets(t, connection)
	<-steps
}

// pollFifthProbe returns the result of PollProbe for a client that became unreachable after 4 probes.
func pollFifthProbe(t *testing.T, change objectChange, httpVersion string, maxProofAge time.Duration) (isAnswered bool) {
	steps, results := make(chan struct{}), make(chan bool)
	f := newFixture(t, func(config *s3.Config) {
		config.Store = hookedDeleteStore{config.Store, func(_ string, client object.Client) error {
			awaitProbes(client, 4)
			steps <- struct{}{}
			steps <- struct{}{}
			results <- client.(protocol.ProbedClient).PollProbe(new(time.Duration), maxProofAge)
			return nil
		}}
	})
	f.startDroppingClient(t, change, httpVersion, steps)
	return <-results
}

func TestUnconditionalChangeIsRefusedWithoutAFifthProbe(t *testing.T) {
	for _, httpVersion := range []string{"HTTP/1.0", "HTTP/1.1"} {
		require.False(t, pollFifthProbe(t, objectChange{"DELETE", "/tiles/a", ""}, httpVersion, 0))
	}
}

func TestKnownIssueFifthProbeIsSkipped(t *testing.T) {
	for name, isAnswered := range map[string]bool{
		"conditional":   pollFifthProbe(t, objectChange{"DELETE", "/tiles/a", ""}, "HTTP/1.1", conditionalProofAge),
		"DeleteObjects": pollFifthProbe(t, objectChange{"POST", "/tiles?delete", "<Delete><Object><Key>a</Key></Object></Delete>"}, "HTTP/1.0", 0),
	} {
		t.Run(name, func(t *testing.T) {
			knownissue.ExpectFailure(t, func(t assert.TestingT) { assert.False(t, isAnswered) })
		})
	}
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

package s3_test

import (
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ecstore/internal/object"
	"ecstore/internal/protocol"
	"ecstore/internal/proxy/s3"
	"ecstore/internal/storage/storagetest"
	"ecstore/internal/testutil/testport"
)

// proofExpiry exceeds the time for which an acknowledged probe shows that a client waits.
const proofExpiry = 260 * time.Millisecond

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
			time.Sleep(proofExpiry)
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
					for range 5 {
						time.Sleep(proofExpiry)
						for startTime := new(time.Duration); !client.(protocol.ProbedClient).PollProbe(startTime); {
							time.Sleep(time.Millisecond)
						}
					}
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
				time.Sleep(proofExpiry)
				client.(protocol.ProbedClient).PollProbe(new(time.Duration))
			})
			return object.ErrAbandoned
		}}
	})
	document := "<Delete>" + strings.Repeat("<Object><Key>a</Key></Object>", keyCount) + "</Delete>"
	response := f.requireStatus(200, f.sendSigned("POST", "/tiles?delete", document))
	require.Equal(t, keyCount, strings.Count(response.body, "<Code>ServiceUnavailable</Code>"))
	require.LessOrEqual(t, int(startedCount.Load()), maxConcurrency)
}

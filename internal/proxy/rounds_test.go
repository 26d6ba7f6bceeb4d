package proxy

import (
	"bytes"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"ecstore/internal/object"
	"ecstore/internal/protocol"
	"ecstore/internal/storage/storagetest"
	"ecstore/internal/testutil/virtualtime"
)

// countRequests returns, by kind, the requests that the servers of key have answered once the cluster is idle.
func countRequests(t *testing.T, cluster *storagetest.Cluster, key string) map[string]int {
	time.Sleep(100 * time.Millisecond)
	counts := make(map[string]int)
	for slot := range protocol.AllSlots.All() {
		registry := prometheus.NewRegistry()
		registry.MustRegister(cluster.GetHolder(key, slot).Server)
		families, err := registry.Gather()
		require.NoError(t, err)
		for _, family := range families {
			for _, sample := range family.Metric {
				if family.GetName() == "ecstore_storage_requests_total" && sample.Counter.GetValue() > 0 {
					counts[sample.Label[0].GetValue()] += int(sample.Counter.GetValue())
				}
			}
		}
	}
	return counts
}

func TestChangesTakeTwoRounds(t *testing.T) { virtualtime.Test(t, testChangesTakeTwoRounds) }

func testChangesTakeTwoRounds(t *testing.T) {
	const key = "b/tile"
	p, cluster := newSmallProxy(t, t.TempDir())
	put := func() error { return putBody(p, key, bytes.NewReader(generateBody(100)), 100) }
	updateTags := func() error { return p.UpdateTags(key, "a=b", nil) }
	// The first change compares the clocks, and the first tag update raises the tag ceilings.
	require.NoError(t, put())
	time.Sleep(time.Second)
	require.NoError(t, updateTags())
	for _, step := range []struct {
		change   func() error
		expected map[string]int
	}{
		{put, map[string]int{"land": 14, "commit": 14, "confirm": 14}},
		{updateTags, map[string]int{"read": 11, "commit": 14, "confirm": 14}},
		{func() error { return p.Delete(key, nil) }, map[string]int{"reserve": 14, "commit": 14, "confirm": 14}},
	} {
		expected := countRequests(t, cluster, key)
		for kind, count := range step.expected {
			expected[kind] += count
		}
		require.NoError(t, step.change())
		require.Equal(t, expected, countRequests(t, cluster, key))
	}
}

func TestAbandonedPutRefusesNoConditionalPut(t *testing.T) {
	virtualtime.Test(t, testAbandonedPutRefusesNoConditionalPut)
}

func testAbandonedPutRefusesNoConditionalPut(t *testing.T) {
	const key = "b/tile"
	p, cluster := newSmallProxy(t, t.TempDir())
	cluster.GetHolder(key, 3).Stop()
	created, err := putIf(p, key, generateBody(100), nil)
	require.NoError(t, err)
	time.Sleep(time.Second)
	_, err = p.Put(object.PutRequest{
		Key: key, Body: bytes.NewReader(generateBody(10)), Size: 10, Client: new(clientLostAtProbe),
		Finish: func(uint64) (string, error) { return "", nil },
	})
	require.ErrorIs(t, err, object.ErrAbandoned)
	_, err = putIf(p, key, generateBody(200), matchVersion(created))
	require.NoError(t, err)
}

// reusedClient has received a response at responseTime, and counts its probes.
type reusedClient struct {
	constantClient
	responseTime time.Time
	probeCount   int
}

func (c *reusedClient) GetProofAge() (time.Duration, bool) { return time.Since(c.responseTime), true }

func (c *reusedClient) PollProbe(*time.Duration) bool {
	c.probeCount++
	return true
}

func TestOnlyAContendedChangeProbesItsClient(t *testing.T) {
	virtualtime.Test(t, testOnlyAContendedChangeProbesItsClient)
}

func testOnlyAContendedChangeProbesItsClient(t *testing.T) {
	const key = "b/tile"
	p, _ := newSmallProxy(t, t.TempDir())
	put := func(client object.Client) error {
		_, err := p.Put(object.PutRequest{
			Key: key, Body: bytes.NewReader(generateBody(100)), Size: 100, Client: client, Finish: func(uint64) (string, error) { return "", nil },
		})
		return err
	}
	updateTags := func(client object.Client) error { return p.UpdateTags(key, "a=b", client) }
	deleteKey := func(client object.Client) error { return p.Delete(key, client) }
	for _, change := range []func(object.Client) error{put, updateTags, deleteKey} {
		for _, expectedProbeCount := range []int{0, 1} {
			require.NoError(t, put(nil))
			time.Sleep(time.Second)
			require.NoError(t, updateTags(nil))
			time.Sleep(time.Second)
			// The replies about another key have later clocks than the previous arrival.
			require.NoError(t, p.Delete("b/other", nil))
			time.Sleep(time.Second)
			client := &reusedClient{responseTime: time.Now()}
			if expectedProbeCount == 1 {
				require.NoError(t, updateTags(nil))
			}
			time.Sleep(time.Second)
			require.NoError(t, change(client))
			require.Equal(t, expectedProbeCount, client.probeCount)
		}
	}
}

package proxy

import (
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ecstore/internal/object"
	"ecstore/internal/protocol"
	"ecstore/internal/storage/storagetest"
	"ecstore/internal/testutil/knownissue"
	"ecstore/internal/testutil/virtualtime"
)

// distantClient acknowledges each probe once a call of waitForRoundTrip has returned.
type distantClient struct {
	constantClient
	waitForRoundTrip func()
	probes           sync.WaitGroup
	isAnswered       atomic.Bool
}

func (c *distantClient) PollProbe(startTime *time.Duration) bool {
	if *startTime != 0 {
		return c.isAnswered.Load()
	}
	*startTime = 1
	c.isAnswered.Store(false)
	c.probes.Go(func() {
		c.waitForRoundTrip()
		c.isAnswered.Store(true)
	})
	return false
}

func putIfExists(p *Proxy, client object.Client) error {
	_, err := p.Put(object.PutRequest{
		Key: "b/tile", Body: strings.NewReader("tile"), Size: 4, Client: client, MayBeSuperseded: true,
		Condition: &object.Condition{Matches: func(object.Info) bool { return true }, MatchesEveryObject: true},
		Finish:    func(uint64) (string, error) { return "", nil },
	})
	return err
}

// Each stored version takes a round trip, so these clients would need 6.4 s for one version each.
func TestDistantPutsThatMatchEveryObjectShareProbes(t *testing.T) {
	virtualtime.Test(t, testDistantPutsThatMatchEveryObjectShareProbes)
}

func testDistantPutsThatMatchEveryObjectShareProbes(t *testing.T) {
	const clientCount, roundTrip = 64, 100 * time.Millisecond
	cluster := storagetest.StartCluster(t, protocol.SlotCount, 1)
	proxies := []*Proxy{newCachingProxy(cluster, 0), newCachingProxy(cluster, 0)}
	putConcurrently := func(expected error) {
		var writers sync.WaitGroup
		for index := range clientCount {
			writers.Go(func() {
				client := &distantClient{waitForRoundTrip: func() { time.Sleep(roundTrip) }}
				assert.ErrorIs(t, putIfExists(proxies[index%len(proxies)], client), expected)
				client.probes.Wait()
			})
		}
		writers.Wait()
	}
	putConcurrently(object.ErrKeyAbsent)
	require.NoError(t, putBody(proxies[0], "b/tile", strings.NewReader("base"), 4))
	startTime := time.Now()
	putConcurrently(nil)
	assert.Less(t, time.Since(startTime), clientCount/4*roundTrip)
}

func TestKnownIssueProbeStarvesAConditionalChange(t *testing.T) {
	virtualtime.Test(t, testKnownIssueProbeStarvesAConditionalChange)
}

func testKnownIssueProbeStarvesAConditionalChange(t *testing.T) {
	cluster := storagetest.StartCluster(t, protocol.SlotCount, 1)
	distantProxy, localProxy := newCachingProxy(cluster, 0), newCachingProxy(cluster, 0)
	require.NoError(t, putBody(localProxy, "b/tile", strings.NewReader("tile"), 4))
	client := &distantClient{waitForRoundTrip: func() {
		assert.NoError(t, putIfExists(localProxy, nil))
		time.Sleep(300 * time.Millisecond)
	}}
	err := putIfExists(distantProxy, client)
	client.probes.Wait()
	knownissue.ExpectFailure(t, func(t assert.TestingT) { assert.NoError(t, err) })
}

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

func TestKnownIssueProbeStarvesAConditionalChange(t *testing.T) {
	virtualtime.Test(t, testKnownIssueProbeStarvesAConditionalChange)
}

func testKnownIssueProbeStarvesAConditionalChange(t *testing.T) {
	cluster := storagetest.StartCluster(t, protocol.SlotCount, 1)
	distantProxy, localProxy := newCachingProxy(cluster, 0), newCachingProxy(cluster, 0)
	require.NoError(t, putBody(localProxy, "b/tile", strings.NewReader("tile"), 4))
	putIfExists := func(p *Proxy, client object.Client) error {
		_, err := p.Put(object.PutRequest{
			Key: "b/tile", Body: strings.NewReader("tile"), Size: 4, Client: client,
			Condition: &object.Condition{Matches: func(object.Info) bool { return true }},
			Finish:    func(uint64) (string, error) { return "", nil },
		})
		return err
	}
	client := &distantClient{waitForRoundTrip: func() {
		assert.NoError(t, putIfExists(localProxy, nil))
		time.Sleep(300 * time.Millisecond)
	}}
	err := putIfExists(distantProxy, client)
	client.probes.Wait()
	knownissue.ExpectFailure(t, func(t assert.TestingT) { assert.NoError(t, err) })
}

package proxy

import (
	"strings"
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

// maxProbeCount is the number of probes that the HTTP server can send before a status.
const maxProbeCount = 4

// probeLimitedClient is a distantClient that, like an HTTP request, counts as canceled once it needs more than maxProbeCount probes.
type probeLimitedClient struct {
	distantClient
	probeCount atomic.Int32
}

func (c *probeLimitedClient) IsCanceled() bool { return c.probeCount.Load() > maxProbeCount }

func (c *probeLimitedClient) PollProbe(startTime *time.Duration) bool {
	if *startTime == 0 {
		c.probeCount.Add(1)
	}
	return !c.IsCanceled() && c.distantClient.PollProbe(startTime)
}

// The client has no round trip of its own, and another proxy replaces the base of each of its first maxProbeCount attempts.
func TestKnownIssueLocalConditionalPutExhaustsItsProbes(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		cluster := storagetest.StartCluster(t, protocol.SlotCount, 1)
		p, otherProxy := newCachingProxy(cluster, 0), newCachingProxy(cluster, 0)
		require.NoError(t, putBody(otherProxy, "b/tile", strings.NewReader("tile"), 4))
		client := new(probeLimitedClient)
		client.waitForRoundTrip = func() { assert.NoError(t, putIfExists(otherProxy, nil)) }
		startTime := time.Now()
		err := putIfExists(p, client)
		client.probes.Wait()
		knownissue.ExpectFailure(t, func(t assert.TestingT) { assert.NoError(t, err) })
		require.ErrorIs(t, err, object.ErrAbandoned)
		require.Less(t, time.Since(startTime), protocol.DefaultTiming.Deadline)
	})
}

package admission

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ecstore/internal/testutil/knownissue"
)

// The capacity follows only the latency of reads, so the backlog forms in the cluster, where its writes miss their deadline.
func TestKnownIssueWriteBurstWithoutReadsIsNotLimited(t *testing.T) {
	t.Parallel()
	const deadline = 5 * time.Second
	// The cluster serves 400 writes a second.
	runModel(t, &modelCluster{serviceTime: 500 * time.Microsecond, latency: 2 * time.Millisecond}, func(t *testing.T, c *modelCluster) {
		c.startOpenLoop(newWriters(), 200)
		time.Sleep(2 * time.Second)
		c.startOpenLoop(newWriters(), 2000)
		time.Sleep(3 * time.Second)
		backlog := c.enqueueWork(0)
		knownissue.ExpectFailure(t, func(t assert.TestingT) { assert.Less(t, backlog, deadline) })
	})
}

// The proxy cannot see that a client with an unread body has left. The queue is unbounded and serves the oldest upload first.
func TestKnownIssueAbandonedUploadsTakeTheWholeBulkRate(t *testing.T) {
	t.Parallel()
	const clientTimeout, uploadCost = 3 * time.Second, 10
	// Beside its viewers, the cluster serves 200 uploads a second.
	runModel(t, &modelCluster{serviceTime: 400 * time.Microsecond, latency: 2 * time.Millisecond}, func(t *testing.T, c *modelCluster) {
		c.startViewers(mainTenant, 500)
		uploads := c.startOpenLoop(&modelLoad{tenant: mainTenant, priority: PriorityBulk, cost: uploadCost}, 400)
		time.Sleep(8 * time.Second)
		results := measureLoad(2*time.Second, uploads)
		require.NotEmpty(t, results.latencies)
		knownissue.ExpectFailure(t, func(t assert.TestingT) { assert.Less(t, slices.Min(results.latencies), clientTimeout) })
	})
}

// The median of five reads is that of the cache or of the disks by chance, and the base latency keeps the lower one.
func TestKnownIssueMixOfCachedAndDiskReadsRefusesWrites(t *testing.T) {
	t.Parallel()
	countRefusedWrites := func(cachedPercent uint64) (refusalCount int) {
		runModel(t, &modelCluster{serviceTime: 10 * time.Microsecond, latency: 400 * time.Microsecond}, func(t *testing.T, c *modelCluster) {
			const readRate = 300
			cached, uncached := &modelLoad{tenant: mainTenant}, &modelLoad{tenant: mainTenant, clientDelay: 60 * time.Millisecond}
			c.startSenders(uncached, 1, func(int) {
				load := uncached
				if c.scheduler.drawRandom()%100 < cachedPercent {
					load = cached
				}
				c.scheduler.startTask(&c.goroutines, func() { c.sendRequest(load, PriorityInteractive) })
				c.scheduler.suspendTask(time.Second / readRate)
			})
			time.Sleep(5 * time.Second)
			refusalCount = measureLoad(8*time.Second, c.startOpenLoop(newWriters(), 1000)).refusalCount
		})
		return refusalCount
	}
	require.Zero(t, countRefusedWrites(0))
	refusalCount := countRefusedWrites(40)
	knownissue.ExpectFailure(t, func(t assert.TestingT) { assert.Zero(t, refusalCount) })
}

// The reads that a stall of the proxy has delayed arrive together, and so count as a surge.
func TestKnownIssueStallEndsTheProtectionOfViewers(t *testing.T) {
	t.Parallel()
	const viewerRate, writeRate, stallDuration = 3000, 6000, time.Second
	runModel(t, &modelCluster{serviceTime: 100 * time.Microsecond, latency: 2 * time.Millisecond}, func(t *testing.T, c *modelCluster) {
		viewers := c.startViewers(mainTenant, viewerRate)
		writers := c.startOpenLoop(newWriters(), writeRate)
		time.Sleep(3 * time.Second)
		usualLatency := measureLoad(time.Second, viewers).getLatency(0.5)

		viewers.stop()
		writers.stop()
		time.Sleep(stallDuration)
		for range viewerRate * stallDuration / time.Second {
			c.scheduler.startTask(&c.goroutines, func() { c.sendRequest(viewers, PriorityInteractive) })
		}
		c.startOpenLoop(viewers, viewerRate)
		c.startOpenLoop(writers, writeRate)
		time.Sleep(4 * time.Second)
		latency := measureLoad(time.Second, viewers).getLatency(0.5)
		knownissue.ExpectFailure(t, func(t assert.TestingT) { assert.Less(t, latency, 2*usualLatency) })
	})
}

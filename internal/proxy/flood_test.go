package proxy

import (
	"flag"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"ecstore/internal/testutil/knownissue"
)

var floodDuration = flag.Duration("flood-duration", 10*time.Minute, "simulated duration of the first flood of TestLongFloodStaysLimited")

// measureOtherBucket sends a read of tenant 1 in each interval, and returns the highest latency.
func (c *modelCluster) measureOtherBucket(t *testing.T, duration, interval time.Duration) (maxLatency time.Duration) {
	var reads sync.WaitGroup
	var mutex sync.Mutex
	for end := time.Now().Add(duration); time.Now().Before(end); time.Sleep(interval) {
		reads.Go(func() {
			start := time.Now()
			assert.NoError(t, c.executeRead(1))
			mutex.Lock()
			defer mutex.Unlock()
			maxLatency = max(maxLatency, time.Since(start))
		})
	}
	reads.Wait()
	return maxLatency
}

func TestLongFloodStaysLimited(t *testing.T) {
	const interval = 5 * time.Millisecond
	c := &modelCluster{serviceTime: 500 * time.Microsecond, latency: 10 * time.Millisecond}
	runClosedLoop(t, c, 0, func(t *testing.T) {
		c.readOtherBucket(t, time.Minute, interval, 2*c.latency)
		defer c.startClients(0, 300)()
		assert.Less(t, c.measureOtherBucket(t, *floodDuration, interval), 2*c.latency)

		defer c.startClients(10, 300)()
		c.measureOtherBucket(t, time.Second, interval)
		assert.Less(t, c.measureOtherBucket(t, time.Minute, interval), 2*c.latency, "beside a second flood")

		c.extraLatency.Store(int64(9 * c.latency))
		c.measureOtherBucket(t, 10*time.Second, interval)
		c.extraLatency.Store(0)
		c.measureOtherBucket(t, 30*time.Second, interval)
		assert.Less(t, c.measureOtherBucket(t, time.Minute, interval), 2*c.latency, "after a temporary slowdown of the cluster")
	})
}

func TestKnownIssueFloodOfANewProxyIsNotLimited(t *testing.T) {
	c := &modelCluster{serviceTime: 100 * time.Microsecond, latency: 2 * time.Millisecond}
	runClosedLoop(t, c, 3000, func(t *testing.T) {
		c.readOtherBucket(t, 3*time.Second, time.Millisecond, time.Second)
		maxLatency := c.measureOtherBucket(t, 3*time.Second, time.Millisecond)
		knownissue.ExpectFailure(t, func(t assert.TestingT) { assert.Less(t, maxLatency, 2*c.latency) })
	})
}

// After 5 s, the usual rate of the viewers is still a sixth of their 200 reads a second.
func TestFloodSoonAfterTheViewersIsLimited(t *testing.T) {
	const interval = 5 * time.Millisecond
	c := &modelCluster{serviceTime: 500 * time.Microsecond, latency: 10 * time.Millisecond}
	runClosedLoop(t, c, 0, func(t *testing.T) {
		c.readOtherBucket(t, 5*time.Second, interval, 2*c.latency)
		defer c.startClients(0, 300)()
		c.readOtherBucket(t, 30*time.Second, interval, time.Second)
		assert.Less(t, c.measureOtherBucket(t, 3*time.Second, interval), 2*c.latency)
	})
}

package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"ecstore/internal/testutil/knownissue"
)

// The processors of the proxy serve 10,000 operations of the usual mix a second. As measured, a refusal costs almost as much as a read,
// and a write five times as much. The usual rate is 75% of the throughput of 512 clients, which is five sixths of that capacity.
// journal/burst-recovery.md has the measurements.
func TestKnownIssueBacklogOfABurstOutlastsFiveSeconds(t *testing.T) {
	t.Parallel()
	const usualRate, connectionCount, burstDuration = 6250, 4096, 3 * time.Second
	cluster := &modelCluster{arrivalTime: 42 * time.Microsecond, serviceTime: 4 * time.Microsecond, writeFactor: 48, latency: time.Millisecond}
	runModel(t, cluster, func(t *testing.T, c *modelCluster) {
		pool := c.startClientPool(usualRate, connectionCount)
		maxLatency := 2 * measureLoad(3*time.Second, pool.readers).getLatency(0.99)
		pool.startBurst(burstDuration, 3)
		time.Sleep(burstDuration + 5*time.Second)
		latency := measureLoad(time.Second, pool.readers).getLatency(0.99)
		knownissue.ExpectFailure(t, func(t assert.TestingT) { assert.Less(t, latency, maxLatency) })
	})
}

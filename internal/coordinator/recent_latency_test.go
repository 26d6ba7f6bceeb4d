package coordinator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBatchingLatencyDoesNotOutlastABurstOfReads(t *testing.T) {
	const burstLatency = 40 * time.Millisecond
	cluster, burstEnd := newFixture(t, 0).cluster, getUptime()-time.Second
	for range 1000 {
		cluster.observeReadSample(burstLatency, burstEnd)
	}
	require.InEpsilon(t, burstLatency, cluster.recentLatency.getMedian(burstEnd), 0.1)
	latency, _ := cluster.getBatchingLatency()
	require.Zero(t, latency)

	// One prompt read must not revive the old median.
	cluster.observeReadSample(time.Millisecond, getUptime())
	latency, _ = cluster.getBatchingLatency()
	require.LessOrEqual(t, latency, time.Millisecond)
}

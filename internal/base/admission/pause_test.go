package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// Virtual time has no scheduling delay, so this test sets the state of the controller.
func TestPauseTakesOnlyTheLatencyOfAPunctualProcessForALag(t *testing.T) {
	const baseLatency, latency, capacity, demand = time.Millisecond, 200 * time.Millisecond, 100, 1000
	for _, testCase := range []struct {
		schedulingDelay, expectedBase time.Duration
		expectedCapacity              float64
	}{{time.Millisecond, latency, 6 * demand * latency.Seconds()}, {latency / 4, 2*baseLatency + saturationMargin, capacity}} {
		c := &NewLimiter(nil).controller
		c.baseLatency, c.latency, c.capacity, c.schedulingDelay = baseLatency, latency, capacity, float64(testCase.schedulingDelay)
		c.load.limitedDemand, c.load.viewerRate = demand, demand
		c.startPause(false)
		c.now = c.now.Add(time.Second)
		require.False(t, c.evaluatePause(), "one measurement does not show that the latency has stopped falling")
		require.True(t, c.evaluatePause())
		assert.Equal(t, testCase.expectedBase, c.baseLatency)
		assert.Equal(t, testCase.expectedCapacity, c.capacity)
	}
}

// The writes arrive at once, and no read ends while the cluster works on those that it has got.
func TestCapacityDoesNotGrowWhileNoReadEnds(t *testing.T) {
	t.Parallel()
	runModel(t, newWriteModel(1), func(t *testing.T, c *modelCluster) {
		c.startViewers(mainTenant, 5000)
		c.lag.Store(int64(500 * time.Millisecond))
		c.startClosedLoop(newWriters(), 4000)
		time.Sleep(400 * time.Millisecond)
		assert.Less(t, c.limiters[0].limited.GetUsed(), int64(saturatedCapacity))
	})
}

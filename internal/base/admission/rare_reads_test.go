package admission

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

// A pause that waits for the measurements of rare reads would leave the cluster idle.
func TestRareReadsDoNotLowerTheThroughputOfWrites(t *testing.T) {
	t.Parallel()
	for _, readRate := range []int{3, 7, 20, 60} {
		t.Run(fmt.Sprintf("read_rate=%d", readRate), func(t *testing.T) {
			runModel(t, newWriteModel(1), func(t *testing.T, c *modelCluster) {
				readers := c.startViewers(mainTenant, readRate)
				writers := c.startOpenLoop(newWriters(), 8000)
				time.Sleep(2 * time.Second)
				results := measureLoads(10*time.Second, readers, writers)
				assert.Zero(t, results[0].refusalCount)
				assert.Greater(t, results[1].getRate(), 0.9*4000)
			})
		})
	}
}

func TestLagBesideRareReadsCausesNoRefusal(t *testing.T) {
	t.Parallel()
	for _, readRate := range []int{3, 7, 20, 60} {
		t.Run(fmt.Sprintf("read_rate=%d", readRate), func(t *testing.T) {
			runModel(t, newWriteModel(1), func(t *testing.T, c *modelCluster) {
				writers := c.startOpenLoop(newWriters(), 2000)
				readers := c.startViewers(mainTenant, readRate)
				c.lag.Store(int64(900 * time.Millisecond))
				results := measureLoads(15*time.Second, readers, writers)
				assert.Zero(t, results[0].refusalCount+results[1].refusalCount)
			})
		})
	}
}

// The first measurement of such a proxy includes the queue of the flood.
func TestFloodOfWritesThatPrecedesEveryReadIsLimited(t *testing.T) {
	t.Parallel()
	runModel(t, newWriteModel(1), func(t *testing.T, c *modelCluster) {
		writers := c.startOpenLoop(newWriters(), 9000)
		time.Sleep(3 * time.Second)
		viewers := c.startViewers(mainTenant, 1000)
		results := measureLoads(4*time.Second, viewers, writers)
		assert.Zero(t, results[0].refusalCount)
		assert.Less(t, results[0].getLatency(0.5), 5*c.latency+2*saturationMargin)
		assert.Greater(t, results[1].getRate(), 0.8*3800)
	})
}

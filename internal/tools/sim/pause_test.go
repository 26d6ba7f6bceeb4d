package sim

import (
	"io"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// TestPausesNearTheDeadlineCauseNoAvoidableRefusal aims pauses of the proxy at a window that ordinary seeds rarely hit.
func TestPausesNearTheDeadlineCauseNoAvoidableRefusal(t *testing.T) {
	var pauseCount atomic.Int64
	run := func(seed uint64, trace io.Writer) (c *cluster) {
		c = newSeededCluster(seed, trace)
		defer c.stopTasks()
		defer c.recoverPanic()
		c.intercept = func(m *message) bool {
			if isFirstRequest(m) && c.drawChance(0.3) {
				pauseCount.Add(1)
				c.schedule(c.drawExchangeTime(), func() { m.from.pause(c.drawDuration(3*time.Second, timing.Deadline-maxPromptLatency)) })
			}
			return false
		}
		c.runRounds()
		return c
	}
	forEachSearchSeed(50, func(seed uint64) {
		if violation := run(seed, nil).violation; violation != nil {
			reportViolation(t, seed, violation, func(trace io.Writer) { run(seed, trace) })
		}
	})
	t.Logf("pause_count=%d", pauseCount.Load())
	require.NotZero(t, pauseCount.Load())
}

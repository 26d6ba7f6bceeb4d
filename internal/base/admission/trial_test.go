package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestTrialFailsOnlyIfItsBacklogStays(t *testing.T) {
	for name, testCase := range map[string]struct {
		// backlogs has the limited operations at the start, and then at the end of each interval.
		backlogs        []int64
		expectedFailure bool
	}{
		"shrinking":         {[]int64{3000, 2000, 1000, 100}, false},
		"stall":             {[]int64{1000, 100, 2000, 100}, false},
		"constant":          {[]int64{2000, 1990}, true},
		"flood in a trial":  {[]int64{1000, 100, 2000, 2000}, true},
		"growing from zero": {[]int64{100, 1000, 2000}, true},
	} {
		c := &NewLimiter(nil).controller
		c.now, c.load.viewerRate, c.load.limitedRate, c.trial.isActive = time.Unix(1000, 0), 1000, 1000, true
		c.trial.restartInterval(c.now)
		for _, backlog := range testCase.backlogs {
			assert.True(t, c.trial.isActive, name)
			c.load.limitedPendingCount = backlog
			c.updateTrial(c.now.Add(-adjustmentInterval))
			c.now = c.now.Add(trialInterval)
		}
		assert.Equal(t, testCase.expectedFailure, !c.trial.isActive, name)
	}
}

// On real servers, thousands of writes raise the median of the reads only to about 5 ms, which is far below the high target.
func TestTrialBoundsTheRunningWritesBelowTheHighTarget(t *testing.T) {
	c := &NewLimiter(nil).controller
	c.baseLatency, c.latency, c.capacity, c.trial.isActive = 600*time.Microsecond, 5*time.Millisecond, idleCapacity, true
	c.load = loadSummary{viewerRate: 10_000, pendingReadCount: 50, waiterCount: 2000, limitedRate: 40_000, limitedDemand: 50_000}
	for range time.Second / adjustmentInterval {
		c.adjustCapacity(adjustmentInterval)
	}
	assert.InEpsilon(t, maxTrialCapacity, c.capacity, 0.2)
}

package admission

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"ecstore/internal/testutil/knownissue"
)

// newWriteModel serves 20,000 reads or 4,000 writes a second.
func newWriteModel(proxyCount int) *modelCluster {
	return &modelCluster{serviceTime: 50 * time.Microsecond, latency: 2 * time.Millisecond, proxyCount: proxyCount}
}

func newWriters() *modelLoad { return &modelLoad{tenant: mainTenant, priority: PriorityWrite} }

func TestFloodOfWritesAtMostDoublesTheLatencyOfViewers(t *testing.T) {
	t.Parallel()
	const viewerRate, remainingWriteRate = 5000, 3000
	for _, testCase := range []struct{ factor, proxyCount int }{{2, 1}, {5, 1}, {2, 2}, {5, 3}} {
		t.Run(fmt.Sprintf("%+v", testCase), func(t *testing.T) {
			runModel(t, newWriteModel(testCase.proxyCount), func(t *testing.T, c *modelCluster) {
				viewers := c.startViewers(mainTenant, viewerRate)
				usual := measureLoad(time.Second, viewers)
				writers := c.startOpenLoop(newWriters(), testCase.factor*remainingWriteRate)
				start := measureLoad(time.Second, viewers)
				assert.Zero(t, start.refusalCount)
				assert.Less(t, start.getLatency(1), 80*time.Millisecond)
				if testCase.factor == 2 {
					// TestKnownIssueTrialOfAFloodDelaysViewers has the stricter bound for this time.
					trial := measureLoad(2*time.Second, viewers)
					assert.Zero(t, trial.refusalCount)
					assert.Less(t, trial.getLatency(1), 80*time.Millisecond)
				}

				results := measureLoads(7*time.Second, viewers, writers)
				assert.Zero(t, results[0].refusalCount)
				assert.Less(t, results[0].getLatency(0.99), 2*usual.getLatency(0.99))
				assert.Greater(t, results[1].getRate(), 0.8*remainingWriteRate)
				assert.Positive(t, results[1].refusalCount)
			})
		})
	}
}

// The first latencies of a flood at twice the capacity do not show that it cannot fit, so it gets a trial at the high target.
func TestKnownIssueTrialOfAFloodDelaysViewers(t *testing.T) {
	t.Parallel()
	runModel(t, newWriteModel(1), func(t *testing.T, c *modelCluster) {
		viewers := c.startViewers(mainTenant, 5000)
		usual := measureLoad(time.Second, viewers)
		c.startOpenLoop(newWriters(), 6000)
		time.Sleep(time.Second)
		latency := measureLoad(7*time.Second, viewers).getLatency(0.99)
		knownissue.ExpectFailure(t, func(t assert.TestingT) { assert.Less(t, latency, 2*usual.getLatency(0.99)) })
	})
}

// Only the first proxy starts a trial. If it skipped the periodic pause, the second would take its load for a lag.
func TestTrialOfOneProxyDoesNotRaiseTheBaseOfAnother(t *testing.T) {
	t.Parallel()
	for _, writeRate := range []int{4000, 8000} {
		runModel(t, newWriteModel(2), func(t *testing.T, c *modelCluster) {
			viewers := c.startOpenLoop(&modelLoad{tenant: mainTenant, proxyIndexes: []int{0, 0, 0, 1}}, 5000)
			time.Sleep(5 * time.Second)
			c.startOpenLoop(&modelLoad{tenant: mainTenant, priority: PriorityWrite, proxyIndexes: []int{0, 0, 1}}, writeRate)
			assert.Less(t, measureLoad(10*time.Second, viewers).getLatency(1), 80*time.Millisecond, "write_rate=%d", writeRate)
			assert.Less(t, measureLoad(2*time.Second, viewers).getLatency(0.5), 2*(c.latency+c.serviceTime), "write_rate=%d", writeRate)
		})
	}
}

// The latency exceeds the high target, but is too low to start a pause before the periodic one.
func TestKnownIssueShortLagDelaysWritesUntilAPause(t *testing.T) {
	t.Parallel()
	runModel(t, newWriteModel(1), func(t *testing.T, c *modelCluster) {
		const lag = 40 * time.Millisecond
		c.startViewers(mainTenant, 2000)
		writers := c.startOpenLoop(newWriters(), 1500)
		time.Sleep(3100 * time.Millisecond)
		c.lag.Store(int64(lag))
		start := measureLoad(5*time.Second, writers)
		assert.Zero(t, start.refusalCount)
		assert.Less(t, measureLoad(time.Second, writers).getLatency(1), 2*lag+2*modelCommitDelay)
		knownissue.ExpectFailure(t, func(t assert.TestingT) { assert.Less(t, start.getLatency(0.99), 4*lag+2*modelCommitDelay) })
	})
}

func TestClosedLoopOfWritesYieldsToViewers(t *testing.T) {
	t.Parallel()
	runModel(t, newWriteModel(1), func(t *testing.T, c *modelCluster) {
		viewers := c.startViewers(mainTenant, 2000)
		writers := c.startClosedLoop(newWriters(), 400)
		time.Sleep(time.Second)
		results := measureLoads(5*time.Second, viewers, writers)
		assert.Less(t, results[0].getLatency(0.5), 2*c.latency+c.serviceTime)
		assert.Greater(t, results[1].getRate(), 0.8*3600)
		assert.Zero(t, results[1].refusalCount)
	})
}

func TestClosedLoopOfTheUsualMixKeepsTheThroughput(t *testing.T) {
	t.Parallel()
	for _, testCase := range []struct{ earlierViewerRate, clientCount int }{{100, 1024}, {5000, 1024}} {
		runModel(t, newWriteModel(1), func(t *testing.T, c *modelCluster) {
			c.startViewers(mainTenant, testCase.earlierViewerRate).stop()
			readers, writers := c.startUsualMix(testCase.clientCount)
			time.Sleep(time.Second)
			results := measureLoads(4*time.Second, readers, writers)
			assert.InEpsilon(t, 20_000, results[0].getRate()+modelWriteFactor*results[1].getRate(), 0.02)
			assert.Zero(t, results[0].refusalCount+results[1].refusalCount)
		})
	}
}

func TestFloodOfReadsDoesNotStarveWrites(t *testing.T) {
	t.Parallel()
	runModel(t, newWriteModel(1), func(t *testing.T, c *modelCluster) {
		readers, writers := c.startOpenLoop(&modelLoad{tenant: mainTenant}, 30_000), c.startOpenLoop(newWriters(), 15_000)
		time.Sleep(3 * time.Second)
		results := measureLoads(time.Second, readers, writers)
		assert.Positive(t, results[0].refusalCount)
		assert.Greater(t, results[1].getRate(), 400.0)
	})
}

func TestLagCausesNoRefusal(t *testing.T) {
	t.Parallel()
	for _, lag := range []time.Duration{5 * time.Millisecond, 20 * time.Millisecond, 200 * time.Millisecond, 900 * time.Millisecond} {
		// The writes are established, or begin with the lag, or after it.
		for _, writerLead := range []time.Duration{3 * time.Second, 0, -time.Second} {
			runModel(t, newWriteModel(1), func(t *testing.T, c *modelCluster) {
				viewers, writers := c.startViewers(mainTenant, 2000), newWriters()
				setLag, startWriters := func() { c.lag.Store(int64(lag)) }, func() { c.startOpenLoop(writers, 1500) }
				c.goroutines.Go(func() {
					time.Sleep(max(writerLead, 0))
					setLag()
				})
				c.goroutines.Go(func() {
					time.Sleep(max(-writerLead, 0))
					startWriters()
				})
				results := measureLoads(10*time.Second, viewers, writers)
				assert.Zero(t, results[0].refusalCount+results[1].refusalCount, "lag=%s writer_lead=%s", lag, writerLead)
				assert.Less(t, measureLoad(time.Second, writers).getLatency(0.99), 2*lag+2*modelCommitDelay, "lag=%s writer_lead=%s", lag, writerLead)
			})
		}
	}
}

func TestWritersRegainTheirRateWhenServersStartToLagDuringAFlood(t *testing.T) {
	t.Parallel()
	for _, lag := range []time.Duration{3 * time.Millisecond, 50 * time.Millisecond} {
		runModel(t, newWriteModel(2), func(t *testing.T, c *modelCluster) {
			viewers := c.startViewers(mainTenant, 5000)
			writers := c.startOpenLoop(newWriters(), 8000)
			time.Sleep(2 * time.Second)
			c.lag.Store(int64(lag))
			time.Sleep(4 * time.Second)
			assert.Greater(t, measureLoad(2*time.Second, writers).getRate(), 0.8*3000, "lag=%s", lag)
			c.lag.Store(0)
			time.Sleep(4 * time.Second)
			assert.Less(t, measureLoad(2*time.Second, viewers).getLatency(0.5), 2*(c.latency+c.serviceTime), "lag=%s", lag)
		})
	}
}

func TestWritesThatWaitForDistantClientsAreNotLimited(t *testing.T) {
	t.Parallel()
	runModel(t, &modelCluster{serviceTime: 50 * time.Microsecond, latency: 20 * time.Millisecond}, func(t *testing.T, c *modelCluster) {
		c.startOpenLoop(&modelLoad{tenant: mainTenant}, 500)
		writers := c.startOpenLoop(&modelLoad{tenant: mainTenant, priority: PriorityWrite, clientDelay: 600 * time.Millisecond}, 3000)
		assert.Zero(t, measureLoad(6*time.Second, writers).refusalCount)
		assert.Less(t, measureLoad(time.Second, writers).getLatency(1), 660*time.Millisecond)
	})
}

// The writes more than double the latency, so the limit that protects viewers is below their rate. A stall makes them a flood.
func TestWritesThatFitAreNotRefusedAfterAStall(t *testing.T) {
	t.Parallel()
	for _, stallTime := range []time.Duration{50 * time.Millisecond, 5 * time.Second} {
		runModel(t, &modelCluster{latencyPerCost: 15 * time.Microsecond, latency: time.Millisecond}, func(t *testing.T, c *modelCluster) {
			viewers := c.startViewers(mainTenant, 2000)
			writers := c.startOpenLoop(newWriters(), 8000)
			c.goroutines.Go(func() {
				time.Sleep(stallTime)
				c.lag.Store(int64(20 * time.Millisecond))
				time.Sleep(50 * time.Millisecond)
				c.lag.Store(0)
			})
			results := measureLoads(8*time.Second, viewers, writers)
			assert.Zero(t, results[0].refusalCount+results[1].refusalCount, "stall_time=%s", stallTime)
			assert.Less(t, measureLoad(time.Second, writers).getLatency(1), 2*modelCommitDelay, "stall_time=%s", stallTime)
		})
	}
}

func TestProxiesConvergeToEqualSharesOfAFlood(t *testing.T) {
	t.Parallel()
	runModel(t, newWriteModel(2), func(t *testing.T, c *modelCluster) {
		c.startViewers(mainTenant, 5000)
		c.startOpenLoop(newWriters(), 12_000)
		time.Sleep(2500 * time.Millisecond)
		first, second := c.limiters[0], c.limiters[1]
		first.mutex.Lock()
		first.controller.capacity /= 2
		first.mutex.Unlock()
		time.Sleep(11 * time.Second)
		assert.InEpsilon(t, second.GetCapacity(), first.GetCapacity(), 0.15)
	})
}

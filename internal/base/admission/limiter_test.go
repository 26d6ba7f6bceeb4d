package admission

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ecstore/internal/testutil/knownissue"
)

var floodDuration = flag.Duration("flood-duration", 5*time.Minute, "simulated duration of the first flood of TestLongFloodStaysLimited")

func TestFloodsDoNotDelayAnotherBucket(t *testing.T) {
	t.Parallel()
	for _, testCase := range []struct{ floodCount, clientCount int }{{1, 100}, {1, 3000}, {2, 1500}} {
		t.Run(fmt.Sprintf("%+v", testCase), func(t *testing.T) {
			runModel(t, &modelCluster{serviceTime: 100 * time.Microsecond, latency: 2 * time.Millisecond}, func(t *testing.T, c *modelCluster) {
				loads := []*modelLoad{c.startViewers(mainTenant, 1000)}
				for index := range testCase.floodCount {
					loads = append(loads, c.startClosedLoop(&modelLoad{tenant: otherTenant * Tenant(1+index)}, testCase.clientCount))
				}
				start := measureLoad(time.Second, loads[0])
				assert.Zero(t, start.refusalCount)
				results := measureLoads(5*time.Second, loads...)
				assert.Less(t, results[0].getLatency(1), 2*(c.latency+c.serviceTime))
				assert.Zero(t, results[0].refusalCount)
				for _, flood := range results[1:] {
					assert.Greater(t, flood.getRate()*float64(testCase.floodCount), 0.8*9000)
				}
			})
		})
	}
}

// newGradualModel serves at most 5,000 reads a second, and reaches twice its idle latency at half of that.
func newGradualModel() *modelCluster {
	return &modelCluster{latency: time.Millisecond, latencyPerCost: 200 * time.Microsecond}
}

func TestFloodOfTheBusiestBucketIsLimited(t *testing.T) {
	t.Parallel()
	runModel(t, newGradualModel(), func(t *testing.T, c *modelCluster) {
		c.startOpenLoop(&modelLoad{tenant: mainTenant}, 1000)
		viewers := c.startViewers(otherTenant, 500)
		usual := measureLoad(time.Second, viewers)
		c.startClosedLoop(&modelLoad{tenant: mainTenant}, 64)
		time.Sleep(time.Second)
		assert.Less(t, measureLoad(20*time.Second, viewers).getLatency(0.9), 2*usual.getLatency(0.9))
	})
}

func TestFloodThatPrecedesTheViewersIsLimited(t *testing.T) {
	t.Parallel()
	for _, lead := range []time.Duration{0, 10 * time.Second} {
		runModel(t, &modelCluster{serviceTime: 100 * time.Microsecond, latency: 2 * time.Millisecond}, func(t *testing.T, c *modelCluster) {
			flood := c.startClosedLoop(&modelLoad{tenant: mainTenant}, 3000)
			time.Sleep(lead)
			viewers := c.startOpenLoop(&modelLoad{tenant: otherTenant}, 1000)
			assert.Zero(t, measureLoad(3*time.Second, viewers).refusalCount)
			results := measureLoads(3*time.Second, viewers, flood)
			assert.Less(t, results[0].getLatency(1), 2*(c.latency+c.serviceTime), "lead=%s", lead)
			assert.Greater(t, results[1].getRate(), 0.8*9000, "lead=%s", lead)
		})
	}
}

func TestLongFloodStaysLimited(t *testing.T) {
	t.Parallel()
	runModel(t, &modelCluster{serviceTime: 500 * time.Microsecond, latency: 10 * time.Millisecond}, func(t *testing.T, c *modelCluster) {
		viewers, maxLatency := c.startViewers(mainTenant, 200), 2*(c.latency+c.serviceTime)
		c.startClosedLoop(&modelLoad{tenant: otherTenant}, 300)
		time.Sleep(time.Second)
		assert.Less(t, measureLoad(*floodDuration, viewers).getLatency(1), maxLatency)

		c.startClosedLoop(&modelLoad{tenant: thirdTenant}, 300)
		time.Sleep(time.Second)
		assert.Less(t, measureLoad(time.Minute, viewers).getLatency(1), maxLatency, "beside a second flood")

		c.lag.Store(int64(9 * c.latency))
		time.Sleep(10 * time.Second)
		c.lag.Store(0)
		time.Sleep(30 * time.Second)
		assert.Less(t, measureLoad(time.Minute, viewers).getLatency(1), maxLatency, "after a temporary slowdown of the cluster")
	})
}

func TestEveryKindOfFloodYieldsUntilTheViewersLeave(t *testing.T) {
	t.Parallel()
	for name, flood := range map[string]*modelLoad{
		"reads":           {tenant: otherTenant},
		"large downloads": {tenant: otherTenant, cost: 1},
		"uploads":         {tenant: mainTenant, priority: PriorityBulk, cost: 16},
		"listings":        {tenant: mainTenant, priority: PriorityListing, cost: 16},
	} {
		t.Run(name, func(t *testing.T) {
			runModel(t, newGradualModel(), func(t *testing.T, c *modelCluster) {
				viewers := c.startViewers(mainTenant, 500)
				usual, cost := measureLoad(time.Second, viewers), float64(flood.cost)
				if flood.priority == PriorityInteractive {
					cost++
				}
				c.startClosedLoop(flood, 64)
				time.Sleep(time.Second)
				results := measureLoads(6*time.Second, viewers, flood)
				assert.Less(t, results[0].getLatency(0.5), 2*usual.getLatency(0.5))
				assert.Greater(t, cost*results[1].getRate(), 0.95*minBulkRate)
				viewers.stop()
				time.Sleep(2 * time.Second)
				result := measureLoad(2*time.Second, flood)
				assert.Greater(t, cost*result.getRate(), 4200.0)
				assert.Zero(t, results[1].refusalCount+result.refusalCount)
			})
		})
	}
}

// Each load takes more than a third of the capacity, and raises the latency above every target.
func TestNewLoadThatFitsIsServed(t *testing.T) {
	t.Parallel()
	for name, testCase := range map[string]struct {
		load       *modelLoad
		rate       int
		maxLatency time.Duration
	}{
		"reads":     {&modelLoad{tenant: otherTenant}, 3500, 10 * time.Millisecond},
		"downloads": {&modelLoad{tenant: otherTenant, cost: 15}, 150, 20 * time.Millisecond},
		"uploads":   {&modelLoad{tenant: otherTenant, priority: PriorityBulk, cost: 16}, 150, 5 * time.Second},
		"listings":  {&modelLoad{tenant: otherTenant, priority: PriorityListing, cost: 16}, 150, 5 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			runModel(t, newGradualModel(), func(t *testing.T, c *modelCluster) {
				c.startViewers(mainTenant, 500)
				load := c.startOpenLoop(testCase.load, testCase.rate)
				assert.Zero(t, measureLoad(25*time.Second, load).refusalCount)
				// The rate of bulk work varies by 6% between periods of 2 s.
				result := measureLoad(10*time.Second, load)
				assert.Greater(t, result.getRate(), 0.97*float64(testCase.rate))
				assert.Less(t, result.getLatency(1), testCase.maxLatency)
			})
		})
	}
}

func TestBulkWorkKeepsItsShareOfTheViewersRate(t *testing.T) {
	t.Parallel()
	const viewerRate, tileCost = 1000, 18
	runModel(t, &modelCluster{serviceTime: time.Second / viewerRate / (1 + tileCost)}, func(t *testing.T, c *modelCluster) {
		viewers := c.startClosedLoop(&modelLoad{tenant: mainTenant, cost: tileCost}, 50)
		time.Sleep(2 * time.Second)
		results := measureLoads(4*time.Second, viewers, c.startClosedLoop(&modelLoad{tenant: mainTenant, priority: PriorityBulk, cost: 64}, 16))
		assert.Greater(t, 64*results[1].getRate(), 0.9*minBulkShare*(1+tileCost)*results[0].getRate())
	})
}

func TestOverloadOfTheOnlyBucketKeepsTheThroughput(t *testing.T) {
	t.Parallel()
	runModel(t, &modelCluster{serviceTime: 200 * time.Microsecond, latency: time.Millisecond}, func(t *testing.T, c *modelCluster) {
		result := measureLoad(6*time.Second, c.startClosedLoop(&modelLoad{tenant: mainTenant}, 4000))
		assert.InEpsilon(t, 5000, result.getRate(), 0.02)
		assert.Positive(t, result.refusalCount)
		assert.LessOrEqual(t, c.runningCost.Load(), int64(saturatedCapacity))
	})
}

func (c *modelCluster) startTenants(tenantCount, clientsPerTenant int) {
	for index := range tenantCount {
		c.startClosedLoop(&modelLoad{tenant: Tenant(index * PriorityCount)}, clientsPerTenant)
	}
}

func TestOverloadOfManyBucketsIsShed(t *testing.T) {
	t.Parallel()
	runModel(t, &modelCluster{serviceTime: 200 * time.Microsecond, latency: time.Millisecond}, func(t *testing.T, c *modelCluster) {
		c.startTenants(400, 10)
		time.Sleep(4 * time.Second)
		// These bounds are the stated size of the excess of TestKnownIssuePauseRaisesTheCapacityOfAnOverload.
		costs := c.sampleRunningCost()
		getPeakCost := func(start time.Duration) int64 { return slices.Max(costs[start/adjustmentInterval-1:]) }
		assert.Less(t, float64(slices.Max(costs)), 2.1*saturatedCapacity)
		assert.Less(t, getPeakCost(time.Second), int64(saturatedCapacity*3/2))
		assert.LessOrEqual(t, getPeakCost(1500*time.Millisecond), int64(saturatedCapacity))
		excessCosts := slices.DeleteFunc(costs, func(cost int64) bool { return cost <= saturatedCapacity })
		assert.Less(t, time.Duration(len(excessCosts))*adjustmentInterval, time.Second)
	})
}

// sampleRunningCost returns the cost after each adjustmentInterval of one pauseInterval.
func (c *modelCluster) sampleRunningCost() (costs []int64) {
	for range pauseInterval / adjustmentInterval {
		time.Sleep(adjustmentInterval)
		costs = append(costs, c.runningCost.Load())
	}
	return costs
}

// The capacity grows until the latency shows the operations that have started after the pause.
func TestKnownIssuePauseRaisesTheCapacityOfAnOverload(t *testing.T) {
	t.Parallel()
	runModel(t, &modelCluster{serviceTime: 200 * time.Microsecond, latency: time.Millisecond}, func(t *testing.T, c *modelCluster) {
		c.startTenants(400, 10)
		time.Sleep(4 * time.Second)
		peakCost := slices.Max(c.sampleRunningCost())
		knownissue.ExpectFailure(t, func(t assert.TestingT) { assert.LessOrEqual(t, peakCost, int64(saturatedCapacity)) })
	})
}

func TestLatencyIsNormalSoonAfterABurst(t *testing.T) {
	t.Parallel()
	// The usual load takes 75% of the capacity. Without a usual duration, the burst reaches a new proxy.
	for _, usualDuration := range []time.Duration{10 * time.Second, 0} {
		runModel(t, &modelCluster{serviceTime: 100 * time.Microsecond, latency: time.Millisecond}, func(t *testing.T, c *modelCluster) {
			startLoad := func(factor int) (readers, writers *modelLoad) {
				return c.startOpenLoop(&modelLoad{tenant: mainTenant, retryCount: 2}, factor*3500),
					c.startOpenLoop(&modelLoad{tenant: mainTenant, priority: PriorityWrite, retryCount: 2}, factor*700)
			}
			other := c.startOpenLoop(&modelLoad{tenant: otherTenant}, 500)
			readers, writers := startLoad(1)
			time.Sleep(usualDuration)
			burstReaders, burstWriters := startLoad(2)
			results := measureLoads(3*time.Second, other, writers)
			assert.Zero(t, results[0].refusalCount)
			assert.Positive(t, results[1].refusalCount)
			burstReaders.stop()
			burstWriters.stop()
			assert.Zero(t, measureLoad(5*time.Second, other).refusalCount)
			for index, result := range measureLoads(3*time.Second, other, readers, writers) {
				assert.Zero(t, result.refusalCount, "usual_duration=%s load_index=%d", usualDuration, index)
				assert.Less(t, result.getLatency(0.99), 5*time.Millisecond+time.Duration(index/2)*modelCommitDelay, "usual_duration=%s load_index=%d", usualDuration, index)
			}
		})
	}
}

func TestClosedLoopOf1024ClientsIsNeverShed(t *testing.T) {
	t.Parallel()
	runModel(t, &modelCluster{serviceTime: time.Millisecond}, func(t *testing.T, c *modelCluster) {
		require.Zero(t, measureLoad(10*time.Second, c.startClosedLoop(&modelLoad{tenant: mainTenant}, 1024)).refusalCount)
	})
}

func TestBusiestBucketKeepsTheThroughputBesideAnother(t *testing.T) {
	t.Parallel()
	runModel(t, &modelCluster{serviceTime: 200 * time.Microsecond}, func(t *testing.T, c *modelCluster) {
		results := measureLoads(5*time.Second, c.startClosedLoop(&modelLoad{tenant: mainTenant}, 900), c.startOpenLoop(&modelLoad{tenant: otherTenant}, 1000))
		assert.Zero(t, results[0].refusalCount+results[1].refusalCount)
		assert.InEpsilon(t, 5000, results[0].getRate()+results[1].getRate(), 0.02)
	})
}

// Rate times latency exceeds saturatedCapacity.
func TestNewProxyDoesNotLimitALoadWithAConstantLatency(t *testing.T) {
	t.Parallel()
	runModel(t, &modelCluster{serviceTime: 50 * time.Microsecond, latency: 300 * time.Millisecond}, func(t *testing.T, c *modelCluster) {
		c.startOpenLoop(&modelLoad{tenant: otherTenant}, 200)
		load := c.startOpenLoop(&modelLoad{tenant: mainTenant}, 10_000)
		assert.Zero(t, measureLoad(5*time.Second, load).refusalCount)
		assert.Less(t, measureLoad(time.Second, load).getLatency(1), c.latency+time.Millisecond)
	})
}

func TestOperationsThatNeverFinishAreBoundedAndBlockNoOtherBucket(t *testing.T) {
	t.Parallel()
	runModel(t, &modelCluster{serviceTime: 100 * time.Microsecond}, func(t *testing.T, c *modelCluster) {
		var tickets []Ticket
		for err := error(nil); err == nil; time.Sleep(time.Microsecond * 20) {
			var ticket Ticket
			ticket, err = c.limiters[0].Admit(otherTenant, PriorityInteractive)
			tickets = append(tickets, ticket)
			require.Less(t, len(tickets), 2*MaxCapacity)
		}
		result := measureLoad(3*time.Second, c.startOpenLoop(&modelLoad{tenant: mainTenant}, 500))
		assert.Zero(t, result.refusalCount)
		assert.Less(t, result.getLatency(1), time.Millisecond)
		for _, ticket := range tickets[:len(tickets)-1] {
			ticket.Finish()
		}
	})
}

func TestClientsWithoutBackoffGetDelayedRefusals(t *testing.T) {
	t.Parallel()
	runModel(t, &modelCluster{serviceTime: time.Millisecond, latency: time.Millisecond}, func(t *testing.T, c *modelCluster) {
		load := c.startClosedLoop(&modelLoad{tenant: mainTenant}, 2000)
		time.Sleep(10 * time.Second)
		// Each waiting client adds about two delayed refusals a second.
		assert.Less(t, measureLoad(2*time.Second, load).refusalCount/2, minRefusalRate+refusalsPerCost*1000+2*2000)
	})
}

func TestRefusalReserveOutlastsADropInThroughput(t *testing.T) {
	const servedRate = 10_000
	limiter := NewLimiter(nil)
	c := &limiter.controller
	for _, currentRate := range []float64{servedRate, servedRate / 10} {
		for range time.Second / adjustmentInterval {
			c.now, c.load.servedRate = c.now.Add(adjustmentInterval), currentRate
			c.adjustRefusals(adjustmentInterval)
		}
		require.InEpsilon(t, minRefusalRate+refusalsPerCost*servedRate, limiter.refusals.rate.Load(), 0.1)
		require.EqualValues(t, refusalReserve, limiter.refusalReserve.Load())
	}
}

func TestUploadsYieldToViewersThatStartWithThem(t *testing.T) {
	t.Parallel()
	runModel(t, newGradualModel(), func(t *testing.T, c *modelCluster) {
		const uploadCost = 5
		uploads := c.startClosedLoop(&modelLoad{tenant: otherTenant, priority: PriorityBulk, cost: uploadCost}, 64)
		c.startViewers(mainTenant, 500)
		time.Sleep(time.Second)
		assert.Less(t, uploadCost*measureLoad(2*time.Second, uploads).getRate(), 2000.0)
	})
}

func TestUploadsYieldAgainAfterALag(t *testing.T) {
	t.Parallel()
	for _, lag := range []time.Duration{20 * time.Millisecond, 100 * time.Millisecond} {
		runModel(t, &modelCluster{latency: time.Millisecond, latencyPerCost: 200 * time.Microsecond, proxyCount: 2}, func(t *testing.T, c *modelCluster) {
			viewers := c.startViewers(mainTenant, 500)
			usual := measureLoad(time.Second, viewers)
			c.startClosedLoop(&modelLoad{tenant: otherTenant, priority: PriorityBulk, cost: 5}, 64)
			time.Sleep(2 * time.Second)
			c.lag.Store(int64(lag))
			time.Sleep(20 * time.Second)
			c.lag.Store(0)
			time.Sleep(calibrationInterval + 2*calibrationDuration)
			assert.Less(t, measureLoad(2*time.Second, viewers).getLatency(0.5), 3*usual.getLatency(0.5), "lag=%s", lag)
		})
	}
}

func TestViewersDoNotYieldToAnOlderFlood(t *testing.T) {
	t.Parallel()
	runModel(t, newGradualModel(), func(t *testing.T, c *modelCluster) {
		c.startClosedLoop(&modelLoad{tenant: otherTenant}, 1000)
		time.Sleep(2 * time.Second)
		viewers := c.startOpenLoop(&modelLoad{tenant: mainTenant}, 2000)
		assert.Zero(t, measureLoad(3*time.Second, viewers).refusalCount)
		result := measureLoad(3*time.Second, viewers)
		assert.Zero(t, result.refusalCount)
		assert.InEpsilon(t, 2000, result.getRate(), 0.05)
	})
}

func TestFloodDoesNotBecomeUsual(t *testing.T) {
	t.Parallel()
	runModel(t, newGradualModel(), func(t *testing.T, c *modelCluster) {
		c.startViewers(mainTenant, 250).stop()
		flood := c.startClosedLoop(&modelLoad{tenant: otherTenant}, 200)
		time.Sleep(5 * time.Second)
		viewers := c.startViewers(mainTenant, 250)
		for range 6 {
			results := measureLoads(2*time.Second, flood, viewers)
			assert.Less(t, results[0].getRate(), 2500.0)
			assert.Less(t, results[1].getLatency(0.5), 3*c.latency)
		}
	})
}

func TestIdleFlowsAreRemoved(t *testing.T) {
	t.Parallel()
	runModel(t, &modelCluster{}, func(t *testing.T, c *modelCluster) {
		c.scheduler.startTask(&c.goroutines, func() { c.sendRequest(&modelLoad{tenant: otherTenant}, PriorityInteractive) })
		time.Sleep(time.Second)
		_, found := c.limiters[0].flows.Load(otherTenant)
		assert.False(t, found)
	})
}

func BenchmarkLimiterWithoutFlood(b *testing.B) {
	limiter, tenant := NewLimiter(nil), HashTenant("tiles")
	b.ReportAllocs()
	b.RunParallel(func(iterations *testing.PB) {
		for iterations.Next() {
			ticket, _ := limiter.Admit(tenant, PriorityInteractive)
			ticket.CountViewer()
			ticket.Finish()
		}
	})
}

// The latency stays below that of saturation, so the added reads must not wait.
func TestBurstThatFitsIsNotDelayed(t *testing.T) {
	t.Parallel()
	for _, usualRate := range []int{1, 800} {
		runModel(t, &modelCluster{latency: time.Millisecond, latencyPerCost: 150 * time.Microsecond}, func(t *testing.T, c *modelCluster) {
			c.startOpenLoop(&modelLoad{tenant: otherTenant}, usualRate)
			c.startViewers(mainTenant, 1000)
			result := measureLoad(3*time.Second, c.startOpenLoop(&modelLoad{tenant: otherTenant}, 2700))
			assert.Zero(t, result.refusalCount, "usual_rate=%d", usualRate)
			assert.Less(t, result.getLatency(1), 4*c.latency, "usual_rate=%d", usualRate)
		})
	}
}

// With the viewers, the reads take 90% of the capacity and the writes 85%. Either raises the latency tenfold.
func TestNewLoadNearTheCapacityIsNotRefused(t *testing.T) {
	t.Parallel()
	for _, proxyCount := range []int{1, 3} {
		for name, testCase := range map[string]struct {
			priority Priority
			rate     int
		}{"reads": {PriorityInteractive, 4000}, "writes": {PriorityWrite, 750}} {
			t.Run(fmt.Sprintf("%s/proxy_count=%d", name, proxyCount), func(t *testing.T) {
				cluster := newGradualModel()
				cluster.proxyCount = proxyCount
				runModel(t, cluster, func(t *testing.T, c *modelCluster) {
					viewers := c.startViewers(mainTenant, 500)
					load := c.startOpenLoop(&modelLoad{tenant: otherTenant, priority: testCase.priority}, testCase.rate)
					results := measureLoads(15*time.Second, viewers, load)
					assert.Zero(t, results[0].refusalCount+results[1].refusalCount)
					assert.Less(t, measureLoad(3*time.Second, load).getLatency(1), 2*modelCommitDelay)
				})
			})
		}
	}
}

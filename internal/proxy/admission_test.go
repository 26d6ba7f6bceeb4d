package proxy

import (
	"bytes"
	"cmp"
	"io"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ecstore/internal/base/admission"
)

// modelCluster serves one operation per serviceTime, in order of arrival, and adds latency to each.
type modelCluster struct {
	serviceTime, latency time.Duration
	// The clients of runClosedLoop use extraTenantCount tenants beside tenant 0.
	extraTenantCount int
	tileSize         int
	limiter          *operationLimiter

	mutex                     sync.Mutex
	busyEnd                   time.Time
	replyLatency              atomic.Int64
	answerCount, refusalCount atomic.Int64
}

func (c *modelCluster) executeRead(tenant admission.Tenant) error {
	request := admission.Request{Tenant: tenant}
	if err := c.limiter.acquire(request); err != nil {
		c.limiter.paceRefusal(tenant)
		c.refusalCount.Add(1)
		return err
	}
	defer c.limiter.release(request)
	c.mutex.Lock()
	delay := max(time.Until(c.busyEnd), 0) + c.serviceTime
	c.busyEnd = time.Now().Add(delay)
	c.mutex.Unlock()
	time.Sleep(delay + c.latency)
	c.replyLatency.Store(int64(delay + c.latency))
	c.answerCount.Add(1)
	c.limiter.countTileRead(c.tileSize)
	return nil
}

// runClosedLoop runs action while clientCount clients send requests without a pause.
func runClosedLoop(t *testing.T, c *modelCluster, clientCount int, action func(*testing.T)) {
	synctest.Test(t, func(t *testing.T) {
		c.limiter = newOperationLimiter(func() time.Duration { return time.Duration(c.replyLatency.Load()) }, func(time.Duration) {})
		var clients sync.WaitGroup
		var isStopped atomic.Bool
		for index := range clientCount {
			clients.Go(func() {
				for !isStopped.Load() {
					_ = c.executeRead(admission.Tenant(2 * (index % (1 + c.extraTenantCount))))
				}
			})
		}
		action(t)
		isStopped.Store(true)
		clients.Wait()
		time.Sleep(10 * time.Second)
		assert.EqualValues(t, maxCapacity, c.limiter.GetCapacity())
	})
}

// readOtherBucket sends a read of tenant 1 in each interval, and requires its answer within maxLatency.
func (c *modelCluster) readOtherBucket(t *testing.T, duration, interval, maxLatency time.Duration) {
	for end := time.Now().Add(duration); time.Now().Before(end); time.Sleep(interval) {
		go func() {
			start := time.Now()
			assert.NoError(t, c.executeRead(1))
			assert.Less(t, time.Since(start), maxLatency)
		}()
	}
}

// The floods begin with the proxy, which has thus never seen a normal load.
func TestFloodIsShedWithoutDelayingAnotherBucket(t *testing.T) {
	for floodCount := 1; floodCount <= 2; floodCount++ {
		c := &modelCluster{serviceTime: 100 * time.Microsecond, latency: 2 * time.Millisecond, extraTenantCount: floodCount - 1}
		runClosedLoop(t, c, 3000, func(t *testing.T) {
			c.readOtherBucket(t, 3*time.Second, time.Millisecond, time.Second)
			c.answerCount.Store(0)
			c.refusalCount.Store(0)
			c.readOtherBucket(t, 3*time.Second, time.Millisecond, 2*c.latency)
			floodRate := float64(c.answerCount.Load())/3 - 1000
			assert.Greater(t, floodRate, 5000.0)
			assert.InEpsilon(t, minFloodRefusalRate+refusalsPerAdmission*(floodRate-1000), c.refusalCount.Load()/3, 0.1)
		})
	}
}

func TestProbeLeavesCapacityBesideTwoFloods(t *testing.T) {
	c := limitController{capacity: maxCapacity}
	for range (firstProbeDelay + probeDuration - time.Second) / adjustmentInterval {
		used := 2 * cmp.Or(c.floodLimit, c.capacity/2)
		c.adjustLimits(&loadSample{replyLatency: time.Duration(used) * 40 * time.Microsecond, used: used, hasFlood: true, otherRate: 1000})
	}
	require.Greater(t, c.floodLimit, int64(minProbeLimit))
	require.Less(t, 2*c.floodLimit, c.capacity*7/8)
}

func TestOnlySustainedRefusalsAreAFlood(t *testing.T) {
	var floods floodTable
	detectAfterRefusals := func(refusalCount int32) bool {
		floods.getEntry(1).newRefusalCount.Add(refusalCount)
		return floods.detectFloods()
	}
	for range 10 * floodSampleCount {
		require.False(t, detectAfterRefusals(1000))
		require.False(t, detectAfterRefusals(floodRefusalCount-1))
	}
	for range floodSampleCount - 1 {
		require.False(t, detectAfterRefusals(floodRefusalCount))
	}
	require.True(t, detectAfterRefusals(floodRefusalCount))
	require.True(t, floods.isFlooding(1))
}

func TestFloodStaysLimitedForADay(t *testing.T) {
	c := limitController{capacity: maxCapacity}
	measureDelayedTime := func(duration, idleLatency time.Duration) (delayedTime time.Duration) {
		for range duration / adjustmentInterval {
			used := cmp.Or(c.floodLimit, c.capacity)
			latency := idleLatency + time.Duration(used)*40*time.Microsecond
			c.adjustLimits(&loadSample{replyLatency: latency, used: used, hasFlood: true, floodRate: float64(used) / latency.Seconds(), otherRate: 1000})
			if latency > 2*idleLatency {
				delayedTime += adjustmentInterval
			}
		}
		return delayedTime
	}
	delayedTime := measureDelayedTime(24*time.Hour, 2*time.Millisecond)
	require.Less(t, delayedTime, 30*time.Second)
	require.Greater(t, delayedTime, probeDuration)

	for range time.Second / adjustmentInterval {
		c.adjustLimits(&loadSample{replyLatency: time.Second, used: saturatedCapacity, hasFlood: true, otherRate: 10_000})
	}
	require.Zero(t, measureDelayedTime(time.Minute, 2*time.Millisecond), "after the start of a second flood")

	// A temporary slowdown of the cluster must not loosen the limit for good.
	measureDelayedTime(10*time.Second, 20*time.Millisecond)
	require.Less(t, measureDelayedTime(time.Hour, 2*time.Millisecond), 30*time.Second)
}

func TestRefusalReserveOutlastsADropInThroughput(t *testing.T) {
	const rate = 10_000
	limiter, controller := newOperationLimiter(nil, nil), limitController{capacity: maxCapacity}
	for _, otherRate := range []float64{rate, rate / 10} {
		for range time.Second / adjustmentInterval {
			controller.adjustLimits(&loadSample{otherRate: otherRate})
			limiter.adjustRefusalRate(&controller)
		}
		require.InEpsilon(t, rate*refusalReserve.Seconds(), limiter.refusalRate.Burst(), 0.1)
	}
}

func TestOverloadOfTheOnlyBucketKeepsTheThroughput(t *testing.T) {
	c := &modelCluster{serviceTime: 200 * time.Microsecond}
	runClosedLoop(t, c, 4000, func(t *testing.T) {
		for range 4 * time.Second / adjustmentInterval {
			time.Sleep(adjustmentInterval)
			assert.Greater(t, c.limiter.GetUsed(), int64(saturatedCapacity/2))
		}
		assert.InEpsilon(t, 20_000, c.answerCount.Load(), 0.02)
		assert.Positive(t, c.refusalCount.Load())
		assert.Less(t, time.Duration(c.replyLatency.Load()), saturatedCapacity*c.serviceTime)
	})
}

func TestMainBucketRecoversFromABurstBesideAnother(t *testing.T) {
	c := &modelCluster{serviceTime: 200 * time.Microsecond}
	runClosedLoop(t, c, 0, func(t *testing.T) {
		offerLoad := func(duration time.Duration, mainCountPerMillisecond int) {
			for range duration / time.Millisecond {
				for index := range 1 + mainCountPerMillisecond {
					go c.executeRead(admission.Tenant(min(index, 1)))
				}
				time.Sleep(time.Millisecond)
			}
		}
		offerLoad(3*time.Second, 2)
		offerLoad(2*time.Second, 15)
		assert.Positive(t, c.refusalCount.Load())
		offerLoad(2*time.Second, 3)
		c.refusalCount.Store(0)
		offerLoad(time.Second, 3)
		assert.Zero(t, c.refusalCount.Load()+c.limiter.GetWaiterCount())
	})
}

// A proxy that has not seen the normal load may hold it below its rate until the first probe.
func TestRetryingBucketRecoversFromTheLimitOnFloods(t *testing.T) {
	for normalDuration, maxRecovery := range map[time.Duration]time.Duration{30 * time.Second: 5 * time.Second, 0: firstProbeDelay + probeDuration} {
		c := &modelCluster{serviceTime: 400 * time.Microsecond, latency: time.Millisecond}
		runClosedLoop(t, c, 0, func(t *testing.T) {
			offerLoad := func(duration time.Duration, mainCountPerStep int) {
				for range duration / (2 * time.Millisecond) {
					go func() { assert.NoError(t, c.executeRead(1)) }()
					for range mainCountPerStep {
						go func() {
							for attempt := 0; attempt < 3 && c.executeRead(0) != nil; attempt++ {
								time.Sleep(50 * time.Millisecond << attempt)
							}
						}()
					}
					time.Sleep(2 * time.Millisecond)
				}
			}
			offerLoad(normalDuration, 3)
			offerLoad(3*time.Second, 12)
			assert.True(t, c.limiter.floods.isFlooding(0))
			offerLoad(maxRecovery, 3)
			c.refusalCount.Store(0)
			offerLoad(2*time.Second, 3)
			assert.Zero(t, c.refusalCount.Load()+c.limiter.GetWaiterCount(), "normal_duration=%s", normalDuration)
		})
	}
}

func TestBucketThatIsNotRefusedIsNeverLimited(t *testing.T) {
	c := &modelCluster{serviceTime: 200 * time.Microsecond}
	runClosedLoop(t, c, 900, func(t *testing.T) {
		c.readOtherBucket(t, 5*time.Second, time.Millisecond, time.Second)
		assert.Zero(t, c.refusalCount.Load())
		assert.InEpsilon(t, 25_000, c.answerCount.Load(), 0.02)
	})
}

func TestShortQueueIsNeverShed(t *testing.T) {
	c := &modelCluster{serviceTime: time.Millisecond}
	runClosedLoop(t, c, 1024, func(*testing.T) { time.Sleep(10 * time.Second) })
	require.Zero(t, c.refusalCount.Load())
}

func TestLatencyWithoutQueueingIsNotShed(t *testing.T) {
	c := &modelCluster{latency: 200 * time.Millisecond, serviceTime: 50 * time.Microsecond}
	runClosedLoop(t, c, 10, func(t *testing.T) {
		time.Sleep(2 * time.Second)
		for range 20_000 {
			time.Sleep(100 * time.Microsecond)
			go c.executeRead(0)
		}
		assert.Zero(t, c.limiter.GetWaiterCount())
	})
	require.Zero(t, c.refusalCount.Load())
}

func TestStalledUploadsHoldNoShareOfTheOperations(t *testing.T) {
	p, _ := newSmallProxy(t, t.TempDir())
	runWhileStalled(func(index int, stall func()) {
		assert.ErrorIs(t, putBody(p, "b/"+strconv.Itoa(index), ioFunc(func([]byte) (int, error) {
			stall()
			return 0, io.EOF
		}), 100<<(index%2*14)), io.ErrUnexpectedEOF)
	}, func() {
		require.NoError(t, putBody(p, "b/tile", bytes.NewReader(generateBody(100)), 100))
		require.Zero(t, p.operations.GetUsed())
	})
}

func TestBulkUploadsYieldOnlyToDelayedViewers(t *testing.T) {
	const readRate, largeTileSize = 1000, 600_000
	for _, testCase := range []struct {
		viewerCount, tileSize int
		expectedRate          float64
	}{
		{0, 0, 1000 * uploadQuantum},
		{50, 20_000, minUploadRate},
		{50, largeTileSize, readRate * largeTileSize / uploadCostFactor},
	} {
		c := &modelCluster{serviceTime: time.Second / readRate, tileSize: testCase.tileSize}
		runClosedLoop(t, c, testCase.viewerCount, func(t *testing.T) {
			measureRate := func() (byteCount float64) {
				for end := time.Now().Add(time.Second); time.Now().Before(end); time.Sleep(time.Millisecond) {
					c.limiter.uploads.waitForShare("b/layer", uploadQuantum)
					byteCount += uploadQuantum
				}
				return byteCount
			}
			measureRate()
			assert.InEpsilon(t, testCase.expectedRate, measureRate(), 0.15, "%+v", testCase)
		})
	}
}

func TestOperationsThatAwaitLaggingServersDoNotBlockALightLoad(t *testing.T) {
	c := &modelCluster{serviceTime: 100 * time.Microsecond}
	runClosedLoop(t, c, 0, func(t *testing.T) {
		for range 4 * saturatedCapacity {
			require.NoError(t, c.limiter.acquire(admission.Request{}))
			defer c.limiter.release(admission.Request{})
		}
		for end := time.Now().Add(5 * time.Second); time.Now().Before(end); time.Sleep(2 * time.Millisecond) {
			assert.NoError(t, c.executeRead(0))
		}
	})
}

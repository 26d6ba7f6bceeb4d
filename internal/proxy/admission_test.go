package proxy

import (
	"bytes"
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
	"ecstore/internal/testutil/virtualtime"
)

// modelCluster serves one operation per serviceTime, in order of arrival, and adds latency to each.
type modelCluster struct {
	serviceTime, latency time.Duration
	tileSize             int64
	limiter              *operationLimiter

	mutex                     sync.Mutex
	busyEnd                   time.Time
	extraLatency              atomic.Int64
	replyLatency              atomic.Int64
	answerCount, refusalCount atomic.Int64
}

// enqueueOperation returns the time until the reply.
func (c *modelCluster) enqueueOperation(serviceTime time.Duration) time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	delay := max(time.Until(c.busyEnd), 0) + serviceTime
	c.busyEnd = time.Now().Add(delay)
	return delay + c.latency + time.Duration(c.extraLatency.Load())
}

func (c *modelCluster) executeRead(tenant admission.Tenant) error {
	permit, err := c.limiter.acquire(admission.Request{Tenant: tenant})
	if err != nil {
		c.limiter.paceRefusal()
		c.refusalCount.Add(1)
		return err
	}
	defer c.limiter.release(permit)
	delay := c.enqueueOperation(c.serviceTime)
	time.Sleep(delay)
	c.replyLatency.Store(int64(delay))
	c.answerCount.Add(1)
	permit.ticket.AddCost(c.tileSize / bytesPerCost)
	permit.ticket.CountViewer()
	return nil
}

// startClients starts clientCount clients of tenant, which send requests without a pause.
func (c *modelCluster) startClients(tenant admission.Tenant, clientCount int) (stopClients func()) {
	var clients sync.WaitGroup
	var isStopped atomic.Bool
	for range clientCount {
		clients.Go(func() {
			for !isStopped.Load() {
				_ = c.executeRead(tenant)
			}
		})
	}
	return func() {
		isStopped.Store(true)
		clients.Wait()
	}
}

// runClosedLoop runs action beside clientCount clients of tenant 0.
func runClosedLoop(t *testing.T, c *modelCluster, clientCount int, action func(*testing.T)) {
	synctest.Test(t, func(t *testing.T) {
		c.limiter = newOperationLimiter(func() time.Duration { return time.Duration(c.replyLatency.Load()) }, func(time.Duration) {})
		stopClients := c.startClients(0, clientCount)
		action(t)
		stopClients()
		time.Sleep(10 * time.Second)
		assert.EqualValues(t, maxCapacity, c.limiter.reads.GetCapacity())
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

func TestFloodsDoNotDelayAnotherBucket(t *testing.T) {
	for _, testCase := range []struct{ floodCount, clientCount int }{{1, 100}, {1, 3000}, {2, 1500}} {
		c := &modelCluster{serviceTime: 100 * time.Microsecond, latency: 2 * time.Millisecond}
		runClosedLoop(t, c, 0, func(t *testing.T) {
			c.readOtherBucket(t, 5*time.Second, time.Millisecond, 2*c.latency)
			for index := range testCase.floodCount {
				defer c.startClients(admission.Tenant(10*index), testCase.clientCount)()
			}
			c.readOtherBucket(t, 3*time.Second, time.Millisecond, 2*c.latency)
			c.answerCount.Store(0)
			c.readOtherBucket(t, 3*time.Second, time.Millisecond, 2*c.latency)
			assert.Greater(t, c.answerCount.Load()/3-1000, int64(5000), "%+v", testCase)
			assert.Zero(t, c.refusalCount.Load(), "%+v", testCase)
		})
	}
}

func TestFloodOfTheBusiestBucketCausesNoRefusalInAnother(t *testing.T) {
	for name, testCase := range map[string]struct{ normalDuration, leadDuration, settlingDuration time.Duration }{
		"with the viewers":    {0, 0, 2 * time.Second},
		"before the viewers":  {0, 25 * time.Second, 2 * time.Second},
		"after a normal load": {15 * time.Second, 0, 9 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			c := &modelCluster{serviceTime: 400 * time.Microsecond, latency: 2 * time.Millisecond}
			runClosedLoop(t, c, 1, func(t *testing.T) {
				const interval = 4 * time.Millisecond
				c.readOtherBucket(t, testCase.normalDuration, interval, 2*c.latency)
				defer c.startClients(0, 2000)()
				time.Sleep(testCase.leadDuration)
				c.readOtherBucket(t, testCase.settlingDuration, interval, time.Second)
				c.answerCount.Store(0)
				c.readOtherBucket(t, 3*time.Second, interval, saturatedCapacity*c.serviceTime)
				assert.InEpsilon(t, 7500, c.answerCount.Load(), 0.02)
			})
		})
	}
}

func TestRefusalReserveOutlastsADropInThroughput(t *testing.T) {
	const rate = 10_000
	limiter, controller := newOperationLimiter(nil, nil), limitController{capacity: maxCapacity}
	for _, throughput := range []float64{rate, rate / 10} {
		for range time.Second / adjustmentInterval {
			controller.adjustLimits(&loadSample{throughput: throughput})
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
			assert.Greater(t, c.limiter.getUsed(), int64(saturatedCapacity/2))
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
		assert.Zero(t, c.refusalCount.Load()+c.limiter.getWaiterCount())
	})
}

func TestRetryingBucketRecoversBesideAnother(t *testing.T) {
	for _, normalDuration := range []time.Duration{30 * time.Second, 0} {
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
			assert.Positive(t, c.refusalCount.Load())
			offerLoad(5*time.Second, 3)
			c.refusalCount.Store(0)
			offerLoad(2*time.Second, 3)
			assert.Zero(t, c.refusalCount.Load()+c.limiter.getWaiterCount(), "normal_duration=%s", normalDuration)
		})
	}
}

func TestBusiestBucketKeepsTheThroughputBesideAnother(t *testing.T) {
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
		assert.Zero(t, c.limiter.getWaiterCount())
	})
	require.Zero(t, c.refusalCount.Load())
}

func TestStalledUploadsHoldNoShareOfTheOperations(t *testing.T) {
	virtualtime.Test(t, testStalledUploadsHoldNoShareOfTheOperations)
}

func testStalledUploadsHoldNoShareOfTheOperations(t *testing.T) {
	p, _ := newSmallProxy(t, t.TempDir())
	runWhileStalled(func(index int, stall func()) {
		assert.ErrorIs(t, putBody(p, "b/"+strconv.Itoa(index), ioFunc(func([]byte) (int, error) {
			stall()
			return 0, io.EOF
		}), 100<<(index%2*14)), io.ErrUnexpectedEOF)
	}, func() {
		require.NoError(t, putBody(p, "b/tile", bytes.NewReader(generateBody(100)), 100))
		require.Zero(t, p.operations.getUsed())
	})
}

func TestBulkUploadsYieldOnlyToDelayedViewers(t *testing.T) {
	const readRate, largeTileSize = 1000, 600_000
	for _, testCase := range []struct {
		viewerCount  int
		tileSize     int64
		expectedRate float64
	}{
		{0, 0, 1000 * transferQuantum},
		{50, 20_000, 512 * streamedBytesPerCost},
		{50, largeTileSize, readRate * largeTileSize / 8},
	} {
		c := &modelCluster{serviceTime: time.Second / readRate, tileSize: testCase.tileSize}
		runClosedLoop(t, c, testCase.viewerCount, func(t *testing.T) {
			const size = 10 * transferQuantum
			body := &pacedBody{limiter: c.limiter, key: "b/layer", pendingBytes: 2 * size, Reader: ioFunc(func(data []byte) (int, error) {
				time.Sleep(time.Millisecond)
				return len(data), nil
			})}
			time.Sleep(2 * time.Second)
			quantum := make([]byte, transferQuantum)
			_, _ = body.Read(quantum)
			start := time.Now()
			for range size / transferQuantum {
				_, _ = body.Read(quantum)
			}
			assert.InEpsilon(t, testCase.expectedRate, size/time.Since(start).Seconds(), 0.15, "%+v", testCase)
		})
	}
}

func TestOperationsThatAwaitLaggingServersDoNotBlockALightLoad(t *testing.T) {
	c := &modelCluster{serviceTime: 100 * time.Microsecond}
	runClosedLoop(t, c, 0, func(t *testing.T) {
		for range 4 * saturatedCapacity {
			require.NoError(t, c.limiter.acquireCapacity(admission.Request{}))
			defer c.limiter.releaseCapacity(admission.Request{})
		}
		for end := time.Now().Add(5 * time.Second); time.Now().Before(end); time.Sleep(2 * time.Millisecond) {
			assert.NoError(t, c.executeRead(0))
		}
	})
}

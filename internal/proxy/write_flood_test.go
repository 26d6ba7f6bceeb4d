package proxy

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"ecstore/internal/base/admission"
)

// The model serves 20,000 reads or 4,000 writes a second. A write also waits modelCommitDelay for its syncs.
const modelReadTime, modelWriteTime, modelCommitDelay = 50 * time.Microsecond, 250 * time.Microsecond, 30 * time.Millisecond

// writeModel adds the writes of tenant 0 to a modelCluster.
type writeModel struct {
	modelCluster
	writeCount, writeRefusalCount atomic.Int64
}

func runWriteModel(t *testing.T, latency time.Duration, action func(*testing.T, *writeModel)) {
	m := &writeModel{modelCluster: modelCluster{serviceTime: modelReadTime, latency: latency}}
	runClosedLoop(t, &m.modelCluster, 0, func(t *testing.T) { action(t, m) })
}

func (m *writeModel) executeWrite() {
	request := admission.Request{Priority: admission.PriorityWrite, Cost: writeCost}
	var permit operationPermit
	err := m.limiter.shedEarly(request)
	if err == nil {
		permit, err = m.limiter.acquire(request)
	}
	if err != nil {
		m.writeRefusalCount.Add(1)
		m.limiter.paceRefusal()
		return
	}
	defer m.limiter.release(permit)
	time.Sleep(m.enqueueOperation(modelWriteTime) + modelCommitDelay)
	m.writeCount.Add(1)
}

// offerLoad resets the counters, and sends readRate reads and writeRate writes a second to tenant 0. It returns the
// highest latency of the reads that have ended.
func (m *writeModel) offerLoad(duration time.Duration, readRate, writeRate int) time.Duration {
	m.resetCounters()
	maxLatency := new(atomic.Int64)
	for range duration / time.Millisecond {
		for range readRate / 1000 {
			go func() {
				start := time.Now()
				_ = m.executeRead(0)
				if latency := int64(time.Since(start)); latency > maxLatency.Load() {
					maxLatency.Store(latency)
				}
			}()
		}
		for range writeRate / 1000 {
			go m.executeWrite()
		}
		time.Sleep(time.Millisecond)
	}
	return time.Duration(maxLatency.Load())
}

func (m *writeModel) resetCounters() {
	for _, counter := range []*atomic.Int64{&m.answerCount, &m.refusalCount, &m.writeCount, &m.writeRefusalCount} {
		counter.Store(0)
	}
}

func TestFloodOfWritesCausesNoRefusalOfTheViewersOfItsBucket(t *testing.T) {
	const viewerRate, remainingWriteRate = 5000, 3000
	for _, writeRate := range []int{2 * remainingWriteRate, 5 * remainingWriteRate} {
		runWriteModel(t, time.Millisecond, func(t *testing.T, m *writeModel) {
			m.offerLoad(4*time.Second, viewerRate, 0)
			m.offerLoad(2*time.Second, viewerRate, writeRate)
			assert.Zero(t, m.refusalCount.Load(), "at the start of write_rate=%d", writeRate)

			maxLatency := m.offerLoad(4*time.Second, viewerRate, writeRate)
			assert.Zero(t, m.refusalCount.Load(), "write_rate=%d", writeRate)
			// A read waits at most for the writes that saturatedCapacity admits.
			assert.Less(t, maxLatency, saturatedCapacity/writeCost*modelWriteTime, "write_rate=%d", writeRate)
			assert.Greater(t, float64(m.writeCount.Load())/4, 0.8*remainingWriteRate, "write_rate=%d", writeRate)
			assert.Positive(t, m.writeRefusalCount.Load())
		})
	}
}

func TestClosedLoopOfTheUsualMixKeepsTheThroughput(t *testing.T) {
	runWriteModel(t, time.Millisecond, func(t *testing.T, m *writeModel) {
		var clients sync.WaitGroup
		defer clients.Wait()
		end := time.Now().Add(6 * time.Second)
		for clientIndex := range 512 {
			clients.Go(func() {
				// 2 of 7 operations are writes, as 32 of 112 are.
				for index := clientIndex; time.Now().Before(end); index++ {
					if index%7 < 2 {
						m.executeWrite()
					} else {
						assert.NoError(t, m.executeRead(0))
					}
				}
			})
		}
		time.Sleep(2 * time.Second)
		m.resetCounters()
		time.Sleep(3 * time.Second)
		busyTime := time.Duration(m.answerCount.Load())*modelReadTime + time.Duration(m.writeCount.Load())*modelWriteTime
		assert.InEpsilon(t, 3*time.Second, busyTime, 0.02)
		assert.Zero(t, m.writeRefusalCount.Load())
	})
}

func TestFloodOfReadsDoesNotStarveWrites(t *testing.T) {
	runWriteModel(t, time.Millisecond, func(t *testing.T, m *writeModel) {
		m.offerLoad(2*time.Second, 30_000, 15_000)
		m.offerLoad(time.Second, 30_000, 15_000)
		assert.Positive(t, m.refusalCount.Load())
		assert.Greater(t, m.writeCount.Load(), int64(400))
	})
}

// The latency of the model is far above the initial target, and does not depend on this load.
func TestWritesThatFitAreServedByDistantServers(t *testing.T) {
	runWriteModel(t, 20*time.Millisecond, func(t *testing.T, m *writeModel) {
		m.offerLoad(10*time.Second, 1000, 2000)
		m.offerLoad(3*time.Second, 1000, 2000)
		assert.Zero(t, m.writeRefusalCount.Load()+m.limiter.getWaiterCount())
	})
}

func TestWritesBelowTheCapacityAreNotRefusedWhenAllServersStartToLag(t *testing.T) {
	runWriteModel(t, time.Millisecond, func(t *testing.T, m *writeModel) {
		m.offerLoad(2*time.Second, 1000, 2000)
		m.extraLatency.Store(int64(20 * time.Millisecond))
		m.offerLoad(4*time.Second, 1000, 2000)
		assert.Zero(t, m.writeRefusalCount.Load())
	})
}

package admission

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func countAcquisitions(s *Semaphore, request Request) (count int) {
	for s.TryAcquire(request) {
		count++
	}
	return count
}

func TestHoldersThatNeverReleaseLeaveRoomForOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := NewSemaphore(Config{Capacity: 800, Policy: Policy{Target: time.Hour}, Timeout: time.Second, Shares: [PriorityCount]float64{PriorityBulk: 0.25}})
		require.Equal(t, 175, countAcquisitions(s, Request{Tenant: 1, Priority: PriorityBulk}))
		require.Equal(t, 525, countAcquisitions(s, Request{Tenant: 1}))
		start := time.Now()
		var waiter sync.WaitGroup
		waiter.Go(func() { assert.ErrorIs(t, s.Acquire(Request{Tenant: 1}), ErrExpired) })
		synctest.Wait()
		require.NoError(t, s.Acquire(Request{Tenant: 2}))
		require.ErrorIs(t, s.Acquire(Request{Tenant: 2, Deadline: start}), ErrExpired)
		require.Zero(t, time.Since(start))
		waiter.Wait()
		require.Equal(t, time.Second, time.Since(start))
	})
}

func TestCostAboveTheCapacityRunsAlone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := NewSemaphore(Config{Capacity: 10, Policy: testPolicy})
		require.NoError(t, s.Acquire(Request{Cost: 50}))
		require.ErrorIs(t, s.Acquire(Request{Tenant: 1}), ErrShed)
		time.AfterFunc(time.Millisecond, func() { s.SetCapacity(100) })
		require.NoError(t, s.Acquire(Request{Tenant: 2}))
	})
}

func TestConcurrentHoldersStayWithinTheCapacity(t *testing.T) {
	s := NewSemaphore(Config{Capacity: 10, Policy: Policy{Target: time.Hour}})
	var held atomic.Int64
	var holders sync.WaitGroup
	for index := range 32 {
		holders.Go(func() {
			request := Request{Tenant: Tenant(index % 3), Priority: Priority(index % PriorityCount), Cost: int64(1 + index%5)}
			for range 500 {
				assert.NoError(t, s.Acquire(request))
				assert.LessOrEqual(t, held.Add(request.Cost), int64(10))
				held.Add(-request.Cost)
				s.Release(request)
			}
		})
	}
	holders.Wait()
	require.Zero(t, s.GetUsed())
}

func BenchmarkUncontendedSemaphore(b *testing.B) {
	s := NewSemaphore(Config{Capacity: 1000})
	for b.Loop() {
		if s.Acquire(Request{}) == nil {
			s.Release(Request{})
		}
	}
}

func TestTenantsThatCollideInOneRowHaveSeparateShares(t *testing.T) {
	s := NewSemaphore(Config{Capacity: 80})
	require.Equal(t, 70, countAcquisitions(s, Request{Tenant: 1}))
	require.True(t, s.TryAcquire(Request{Tenant: 1 + tenantCounterCount}))
}

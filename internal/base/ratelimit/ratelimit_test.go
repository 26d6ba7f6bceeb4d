package ratelimit

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestConcurrentEventsShareTheBurstAndTheRate(t *testing.T) {
	limiter := Limiter{Interval: time.Millisecond, Burst: 500}
	countAllowed := func(now time.Duration) int64 {
		var allowedCount atomic.Int64
		var group sync.WaitGroup
		for range 8 {
			group.Go(func() {
				for limiter.AllowEvent(now) {
					allowedCount.Add(1)
				}
			})
		}
		group.Wait()
		return allowedCount.Load()
	}
	require.EqualValues(t, 500, countAllowed(0))
	require.EqualValues(t, 30, countAllowed(30*time.Millisecond))
	require.Zero(t, countAllowed(10*time.Millisecond), "a stale time must not add events")
	require.Zero(t, countAllowed(30*time.Millisecond))
	require.EqualValues(t, 500, countAllowed(time.Hour))
}

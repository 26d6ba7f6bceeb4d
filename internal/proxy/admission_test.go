package proxy

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAdmissionAbsorbsABurstAndShedsALastingBacklog(t *testing.T) {
	now := time.Second
	a := newAdmissionWithLimit(100, readRatePeriod, func() time.Duration { return now }, func(time.Duration) {})
	fill := func() int64 {
		for a.acquire() == nil {
		}
		return a.active.Load()
	}
	drainTo := func(count int64) {
		for a.active.Load() > count {
			a.release()
		}
	}
	require.EqualValues(t, maxActive, fill())
	now += 2 * burstDuration
	drainTo(50)
	require.EqualValues(t, 100+a.minRate.Burst, fill())
	drainTo(0)
	require.EqualValues(t, 100/sheddingDivisor, fill())
	drainTo(0)
	now += sheddingDuration
	require.EqualValues(t, 100+a.minRate.Burst, fill())
	drainTo(0)
	now += sheddingDuration + burstCooldown
	require.EqualValues(t, maxActive, fill())
}

func TestOperationsThatAwaitLaggingServersDoNotShutOutALightLoad(t *testing.T) {
	now := time.Second
	a := newAdmissionWithLimit(100, readRatePeriod, func() time.Duration { return now }, func(time.Duration) {})
	for range 500 {
		require.NoError(t, a.acquire())
	}
	for ; now < 5*time.Second; now += 2 * time.Millisecond {
		require.NoError(t, a.acquire())
		a.release()
	}
}

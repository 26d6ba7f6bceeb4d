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
	require.EqualValues(t, 100+a.minRate.Burst(), fill())
	drainTo(0)
	require.EqualValues(t, 100/sheddingDivisor, fill())
	drainTo(0)
	now += sheddingDuration
	require.EqualValues(t, 100+a.minRate.Burst(), fill())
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

func TestWritesAreShedWithReadsButNotReadsWithWrites(t *testing.T) {
	for _, hasReadBacklog := range []bool{true, false} {
		now := time.Second
		newSmallAdmission := func(period time.Duration) *admission {
			return newAdmissionWithLimit(100, period, func() time.Duration { return now }, func(time.Duration) {})
		}
		reads, writes := newSmallAdmission(readRatePeriod), newSmallAdmission(writeRatePeriod)
		writes.superior = reads
		backlogged, other := writes, reads
		if hasReadBacklog {
			backlogged, other = reads, writes
		}
		for range 500 {
			require.False(t, backlogged.shedEarly() || other.shedEarly())
			require.NoError(t, backlogged.acquire())
		}
		now += 2 * burstDuration
		admittedCount := 0
		for range 1000 {
			isShed := other.shedEarly()
			require.Equal(t, isShed, other.acquire() != nil)
			if !isShed {
				admittedCount++
				other.release()
			}
		}
		if hasReadBacklog {
			require.Equal(t, other.minRate.Burst(), admittedCount)
		} else {
			require.Equal(t, 1000, admittedCount)
		}
		for range 500 {
			backlogged.release()
		}
		require.False(t, backlogged.shedEarly() || other.shedEarly())
	}
}

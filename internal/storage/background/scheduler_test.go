package background

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"ecstore/internal/protocol"
)

func newTestScheduler() *Scheduler { return NewScheduler(protocol.DefaultTiming, 128) }

// acquireClass takes the whole capacity of class.
func acquireClass(t *testing.T, s *Scheduler, class Class) *Grant {
	grant, err := s.Acquire(t.Context(), Task{Class: class, MemoryBytes: 1 << 30})
	require.NoError(t, err)
	return grant
}

// recordScans records scanCount scans in which lateCount of 13 peers take latency, and the others 100 µs.
func recordScans(s *Scheduler, isProbe bool, scanCount, lateCount int, latency time.Duration) {
	for range scanCount {
		s.RecordScan(isProbe, append(slices.Repeat([]time.Duration{latency}, lateCount),
			slices.Repeat([]time.Duration{100 * time.Microsecond}, protocol.SlotCount-1-lateCount)...))
	}
}

func TestStepsAreDelayedOnlyWhileMostRepliesAreLate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newTestScheduler()
		measureDelay := func(class Class) time.Duration {
			start := time.Now()
			acquireClass(t, s, class).Release()
			return time.Since(start)
		}
		recordScans(s, false, 1, 6, time.Second)
		require.Zero(t, measureDelay(ClassRepair), "a minority lags")

		recordScans(s, false, 16, 7, time.Second)
		require.Equal(t, s.timing.Deadline/20, measureDelay(ClassCatchUp), "concurrent scans have met one stall")

		recordSuccessiveLateScans := func() {
			for range 10 {
				time.Sleep(time.Second)
				recordScans(s, false, 1, 7, time.Second)
			}
		}
		recordSuccessiveLateScans()
		require.Zero(t, measureDelay(ClassPeerScan))
		require.Equal(t, 2*s.timing.Deadline, measureDelay(ClassCatchUp))
		require.Equal(t, 2*s.timing.Deadline, measureDelay(ClassRepair))
		time.Sleep(s.timing.Deadline)
		require.Zero(t, measureDelay(ClassRepair), "no late reply for five deadlines")

		recordSuccessiveLateScans()
		recordScans(s, false, 40, 0, 0)
		require.Less(t, measureDelay(ClassRepair), s.timing.Deadline/50)
	})
}

func TestWorkYieldsOnlyWhileClientRequestsQueue(t *testing.T) {
	const duration, queued = 10 * time.Millisecond, 20 * time.Millisecond
	for name, test := range map[string]struct {
		class               Class
		isProbe, hasClients bool
		lateCount           int
		latency, duration   time.Duration
		expectedPause       time.Duration
	}{
		"queue":            {ClassRepair, true, true, 13, queued, duration, (maxSlowdown - 1) * duration},
		"transfer":         {ClassTransfer, true, true, 13, queued, duration, (maxSlowdown - 1) * duration},
		"scrub":            {ClassScrub, true, true, 13, queued, duration, (maxSlowdown - 1) * duration},
		"moderate queue":   {ClassRepair, true, true, 13, minTargetDelay*3/2 + 100*time.Microsecond, duration, (maxSlowdown - 1) * duration / 2},
		"long step":        {ClassRepair, true, true, 13, queued, 3 * time.Second, time.Second},
		"expired estimate": {ClassRepair, true, true, 13, queued, 2 * estimateLifetime, 0},
		"short queue":      {ClassRepair, true, true, 13, minTargetDelay, duration, 0},
		"lagging minority": {ClassRepair, true, true, 6, queued, duration, 0},
		"slow disks":       {ClassRepair, false, true, 13, queued, duration, 0},
		"catch-up":         {ClassCatchUp, true, true, 13, queued, duration, 0},
		"no clients":       {ClassRepair, true, false, 13, queued, duration, 0},
		"periodic scrub":   {ClassPeriodicScrub, true, false, 0, 0, duration, 7 * duration},
	} {
		synctest.Test(t, func(t *testing.T) {
			s := newTestScheduler()
			time.Sleep(time.Second)
			if test.hasClients {
				s.RecordLoad(2 * minClientRate)
			}
			s.RecordWork()
			recordScans(s, true, 1, 0, 0)
			recordScans(s, test.isProbe, 200, test.lateCount, test.latency)
			grant := acquireClass(t, s, test.class)
			time.Sleep(test.duration)
			grant.Release()
			end := time.Now()
			acquireClass(t, s, test.class)
			require.InDelta(t, test.expectedPause, time.Since(end), float64(time.Millisecond), name)
		})
	}
}

func TestStepsOfARebuildingServerYieldBriefly(t *testing.T) {
	for class, expectedPause := range map[Class]time.Duration{ClassRepair: time.Second / rebuildYieldDivisor, ClassTransfer: time.Second, ClassEmptyCatchUp: time.Second} {
		synctest.Test(t, func(t *testing.T) {
			s := newTestScheduler()
			s.hasClients.Store(true)
			s.IsRebuilding.Store(true)
			s.RecordWork()
			recordScans(s, true, 1, 0, 0)
			recordScans(s, true, 200, 13, 20*time.Millisecond)
			grant := acquireClass(t, s, class)
			time.Sleep(time.Second)
			grant.Release()
			end := time.Now()
			acquireClass(t, s, class)
			require.Equal(t, expectedPause, time.Since(end), "class=%d", class)
		})
	}
}

func TestCancelledWaitTakesNoCapacity(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newTestScheduler()
		requireTimeout := func() {
			ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
			defer cancel()
			_, err := s.Acquire(ctx, Task{Class: ClassRepair})
			require.ErrorIs(t, err, context.DeadlineExceeded)
		}
		grant := acquireClass(t, s, ClassRepair)
		requireTimeout()
		grant.Release()
		recordScans(s, false, 1, 13, time.Second)
		requireTimeout()
		require.Equal(t, policies[ClassRepair].maxTasks, s.semaphores[ClassRepair].free)
	})
}

func TestRepairWaitsForCatchUpOnlyAfterAStart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newTestScheduler()
		acquireClass(t, s, ClassCatchUp)
		acquireClass(t, s, ClassRepair)
		require.Equal(t, catchUpPrecedenceDeadlines*s.timing.Deadline, time.Since(s.started))
	})
}

func TestRateLimitAppliesAtOnceAndIsNotCountedAsWork(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newTestScheduler()
		s.SetRate(1 << 20)
		grant := acquireClass(t, s, ClassTransfer)
		require.NoError(t, grant.ChargeBytes(t.Context(), 2<<20))
		require.InEpsilon(t, 2, time.Since(s.started).Seconds(), 0.05)
		time.AfterFunc(time.Second, func() { s.SetRate(0) })
		require.NoError(t, grant.ChargeBytes(t.Context(), 1<<30))
		require.InEpsilon(t, 3, time.Since(s.started).Seconds(), 0.05)
		require.Zero(t, grant.GetDuration())
	})
}

func TestPartitionsAreSpreadEvenlyOnlyWithClients(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const partitionCount, bucketCount, period = 128, 16, time.Second
		s := newTestScheduler()
		countOffsets := func() (counts [bucketCount]int) {
			for id := range protocol.PartitionID(partitionCount) {
				counts[s.GetOffset(3, id, period)*bucketCount/period]++
			}
			return counts
		}
		require.Equal(t, partitionCount, countOffsets()[0])

		time.Sleep(time.Second)
		s.RecordLoad(2 * minClientRate)
		for _, count := range countOffsets() {
			require.InDelta(t, partitionCount/bucketCount, count, 2)
		}
	})
}

func TestDistanceIsNoQueue(t *testing.T) {
	var m queueingMeter
	now := time.Now()
	probeFor := func(duration, roundTrip time.Duration) float64 {
		for end := now.Add(duration); now.Before(end); now = now.Add(10 * time.Millisecond) {
			m.recordWork(now)
			m.recordProbe(roundTrip, now)
		}
		return m.getSlowdown(now)
	}
	require.EqualValues(t, 1, probeFor(time.Second, 30*time.Millisecond))
	require.EqualValues(t, 1, probeFor(time.Millisecond, time.Second), "one late probe")
	require.EqualValues(t, maxSlowdown, probeFor(time.Minute, 40*time.Millisecond))
	require.EqualValues(t, 1, probeFor(time.Second, 30*time.Millisecond), "the queue has drained")
	require.EqualValues(t, 1, probeFor(10*time.Minute, 40*time.Millisecond), "the route has become longer")
}

func TestRepairYieldsOnlyToTheQueueingThatItAdds(t *testing.T) {
	measureSlowdown := func(idleRoundTrip, workingRoundTrip time.Duration) float64 {
		var m queueingMeter
		now := time.Now()
		for roundTrip := time.Second; m.isIdleProbeDue(now); now, roundTrip = now.Add(idleTime), idleRoundTrip {
			m.recordProbe(roundTrip, now)
		}
		require.Equal(t, idleSampleCount, m.idleSamples)
		m.recordWork(now)
		m.recordProbe(time.Millisecond, now)
		for range 200 {
			now = now.Add(probeInterval)
			require.True(t, m.claimProbe(now))
			m.recordProbe(workingRoundTrip, now)
		}
		require.False(t, m.isIdleProbeDue(now))
		return m.getSlowdown(now)
	}
	require.EqualValues(t, maxSlowdown, measureSlowdown(time.Millisecond, 8*time.Millisecond))
	require.EqualValues(t, 1, measureSlowdown(6*time.Millisecond, 8*time.Millisecond))
	require.EqualValues(t, maxSlowdown, measureSlowdown(6*time.Millisecond, 20*time.Millisecond))
	require.EqualValues(t, maxSlowdown, measureSlowdown(50*time.Millisecond, 50*time.Millisecond), "an overloaded cluster")
}

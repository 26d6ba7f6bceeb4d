package repair

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"ecstore/internal/protocol"
	"ecstore/internal/protocol/recovery"
)

var (
	probeRequest     = &protocol.ScanRequest{}
	inventoryRequest = &protocol.ScanRequest{Keys: []string{"b/key"}}
)

// newPacedService returns a Service with only the parts that pace its steps.
func newPacedService(t *testing.T) *Service {
	return &Service{
		Config: Config{Timing: protocol.DefaultTiming}, ctx: t.Context(), pacer: newPacer(0), congestion: congestionControl{timing: protocol.DefaultTiming},
		repairStepSemaphore: newPrioritySemaphore(1), catchUpStepSemaphore: newPrioritySemaphore(1),
	}
}

// recordScans records scanCount scans in which lateCount of 13 peers take latency, and the others 100 µs.
func recordScans(s *Service, request *protocol.ScanRequest, scanCount, lateCount int, latency time.Duration) {
	for range scanCount {
		s.recordLatencies(request, append(slices.Repeat([]time.Duration{latency}, lateCount),
			slices.Repeat([]time.Duration{100 * time.Microsecond}, protocol.SlotCount-1-lateCount)...))
	}
}

func TestStepsAreDelayedOnlyWhileMostRepliesAreLate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, now := newPacedService(t), time.Now()
		recordScans(s, inventoryRequest, 1, 6, time.Second)
		require.Zero(t, s.congestion.getDelay(now), "a minority lags")

		recordScans(s, inventoryRequest, 10, 7, time.Second)
		require.Equal(t, 2*s.Timing.Deadline, s.congestion.getDelay(now))
		require.Zero(t, s.congestion.getDelay(now.Add(5*s.Timing.Deadline)), "no late reply for five deadlines")

		recordScans(s, inventoryRequest, 40, 0, 0)
		require.Less(t, s.congestion.getDelay(now), s.Timing.Deadline/50)
	})
}

func TestRepairYieldsOnlyWhileClientRequestsQueue(t *testing.T) {
	const stepDuration, queued = 10 * time.Millisecond, 20 * time.Millisecond
	for name, test := range map[string]struct {
		request                 *protocol.ScanRequest
		lateCount               int
		latency, stepDuration   time.Duration
		isCatchUp, hasNoClients bool
		expectedPause           time.Duration
	}{
		"queue":            {probeRequest, 13, queued, stepDuration, false, false, (maxSlowdown - 1) * stepDuration},
		"moderate queue":   {probeRequest, 13, 3100 * time.Microsecond, stepDuration, false, false, (maxSlowdown - 1) * stepDuration / 2},
		"long step":        {probeRequest, 13, queued, 3 * time.Second, false, false, time.Second},
		"expired estimate": {probeRequest, 13, queued, 2 * estimateLifetime, false, false, 0},
		"short queue":      {probeRequest, 13, targetQueueingDelay, stepDuration, false, false, 0},
		"lagging minority": {probeRequest, 6, queued, stepDuration, false, false, 0},
		"slow disks":       {inventoryRequest, 13, queued, stepDuration, false, false, 0},
		"catch-up":         {probeRequest, 13, queued, stepDuration, true, false, 0},
		"no clients":       {probeRequest, 13, queued, stepDuration, false, true, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			s := newPacedService(t)
			if !test.hasNoClients {
				s.pacer.recordLoad(2*minClientRate, 1, time.Now().Add(time.Second))
			}
			steps := s.repairStepSemaphore
			if test.isCatchUp {
				steps = s.catchUpStepSemaphore
			}
			recordScans(s, probeRequest, 1, 0, 0)
			recordScans(s, test.request, 200, test.lateCount, test.latency)
			_, err := s.runStep(t.Context(), steps, 0, func() recovery.Progress {
				time.Sleep(test.stepDuration)
				return recovery.Progress{}
			})
			require.NoError(t, err)
			end := time.Now()
			require.NoError(t, steps.acquire(t.Context(), 0))
			require.InDelta(t, test.expectedPause, time.Since(end), float64(time.Millisecond), name)
		})
	}
}

func TestDistanceIsNoQueue(t *testing.T) {
	var m queueingMeter
	now := time.Now()
	probeFor := func(duration, roundTrip time.Duration) float64 {
		for end := now.Add(duration); now.Before(end); now = now.Add(10 * time.Millisecond) {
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

package cpuload

import (
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestUtilizationIsThatOfTheBusierOfProcessAndMachine(t *testing.T) {
	start := time.Now()
	previous := counters{start, 10, 100, 50}
	for name, test := range map[string]struct {
		current  counters
		expected float64
	}{
		"busy process":        {counters{start.Add(time.Second), 13, 132, 78}, 0.75},
		"busy machine":        {counters{start.Add(time.Second), 11, 132, 54}, 0.875},
		"no machine counters": {counters{start.Add(time.Second), 11, 0, 0}, 0.25},
		"system calls":        {counters{start.Add(time.Second), 15, 132, 77}, 1},
	} {
		require.InDelta(t, test.expected, test.current.getUtilization(previous, 4), 1e-9, name)
	}
}

func TestIntervalGrowsAsTheIdleShareFalls(t *testing.T) {
	for utilization, expected := range map[float64]time.Duration{0: 0, 0.5: time.Second, 0.75: 3 * time.Second, 0.9: 5 * time.Second, 1: 5 * time.Second} {
		require.Equal(t, expected, ScaleInterval(utilization, time.Second, 5*time.Second), "utilization=%v", utilization)
	}
}

func TestSamplingFollowsTheRequests(t *testing.T) {
	Start(t.Context())
	for deadline := time.Now().Add(time.Minute); GetUtilization() == 0; runtime.Gosched() {
		require.True(t, time.Now().Before(deadline), "a busy loop leaves utilization=0")
	}
	require.Eventually(t, func() bool { return utilizationBits.Load() == 0 }, time.Minute, time.Millisecond)
}

func TestMachineCountersAreRead(t *testing.T) {
	var current counters
	current.addMachineCounters()
	require.Greater(t, current.machineSeconds, current.idleSeconds)
}

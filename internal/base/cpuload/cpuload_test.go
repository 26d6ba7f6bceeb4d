package cpuload

import (
	"os"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestUtilizationIsThatOfTheBusierOfProcessAndMachine(t *testing.T) {
	start := time.Now()
	const second = time.Second
	previous := counters{start, 10 * second, 50 * second, 32}
	for name, test := range map[string]struct {
		current  counters
		expected float64
	}{
		"busy process":        {counters{start.Add(second), 13 * second, 78 * second, 32}, 0.75},
		"busy machine":        {counters{start.Add(second), 11 * second, 54 * second, 32}, 0.875},
		"no machine counters": {counters{start.Add(second), 11 * second, 0, 0}, 0.25},
		"new affinity":        {counters{start.Add(second), 11 * second, 5 * second, 2}, 0.25},
		"system calls":        {counters{start.Add(second), 15 * second, 77 * second, 32}, 1},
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

func TestIdleTimeIsThatOfTheAllowedProcessors(t *testing.T) {
	var allowed unix.CPUSet
	allowed.Set(0)
	allowed.Set(12)
	idleTime, processorCount := sumIdleTime("cpu  9 9 9 999 99 9\ncpu0 1 2 3 100 10 5\ncpu1 1 2 3 200 20 5\ncpu12 1 2 3 400 40 5\nintr 1 2 3 4 5\n", &allowed)
	require.Equal(t, 550*tickDuration, idleTime)
	require.Equal(t, 2, processorCount)

	file, err := os.Open("/proc/stat")
	require.NoError(t, err)
	defer file.Close()
	var current counters
	(&statReader{file: file}).addIdleTime(&current)
	require.Positive(t, current.processorCount)
}

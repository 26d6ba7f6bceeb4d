package engine

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCommitIntervalFollowsTheDisk(t *testing.T) {
	pacer := commitPacer{maxInterval: 12 * time.Millisecond}
	runGroups := func(groupCount, changeCount int, syncDuration time.Duration) (interval time.Duration) {
		for range groupCount {
			pacer.observe(pacer.lastStart+20*time.Millisecond, changeCount, 0)
			pacer.observeSync(syncDuration, blockBytes)
		}
		return pacer.getNextStart() - pacer.lastStart
	}
	require.Zero(t, runGroups(100, 5, time.Millisecond))
	require.Less(t, runGroups(1, 5, time.Second), pacer.maxInterval/2, "a single stall")
	require.Equal(t, pacer.maxInterval, runGroups(100, 5, 6*time.Millisecond))
	require.Zero(t, runGroups(1, 1, 6*time.Millisecond), "a sequential writer")
	require.Greater(t, runGroups(50, 5, time.Millisecond), pacer.maxInterval/2)
	require.Less(t, runGroups(2000, 5, time.Millisecond), time.Millisecond/2)
	pacer.minInterval = 9 * time.Millisecond
	require.Equal(t, pacer.minInterval, runGroups(1, 5, time.Millisecond))
	require.Zero(t, runGroups(1, 1, time.Millisecond), "a sequential writer")
}

func TestCommitIntervalYieldsToQueuedReads(t *testing.T) {
	pacer := commitPacer{maxInterval: 12 * time.Millisecond}
	runGroups := func(groupCount, readCount int, readDuration time.Duration, readBytes int) (interval time.Duration) {
		for range groupCount {
			for range readCount {
				pacer.observeRead(readDuration, readBytes)
			}
			pacer.observe(pacer.lastStart+50*time.Millisecond, 5, 0)
		}
		return pacer.getNextStart() - pacer.lastStart
	}
	require.Zero(t, runGroups(200, 10, fastReadDuration/2, blockBytes))
	require.Zero(t, runGroups(1, 1, time.Second, blockBytes), "a single stall")
	require.Zero(t, runGroups(200, 10, 10*time.Millisecond, MaxPieceBytes), "large reads")
	require.Equal(t, slowReadLimit*pacer.maxInterval, runGroups(200, 10, 4*time.Millisecond, blockBytes))
	require.Less(t, runGroups(6000, 0, 0, 0), time.Millisecond/2, "the reads have ended")
}

func TestGroupsStopGrowingAboveFullLoad(t *testing.T) {
	getInterval := func(rate float64) float64 {
		pacer := commitPacer{maxInterval: 12 * time.Millisecond, rate: rate, lastCount: 100}
		return pacer.getNextStart().Seconds()
	}
	require.InDelta(t, 0.0015, getInterval(fullLoadRate/2), 1e-6)
	require.InDelta(t, 0.012, getInterval(fullLoadRate), 1e-6)
	require.InDelta(t, 0.006, getInterval(2*fullLoadRate), 1e-6)
}

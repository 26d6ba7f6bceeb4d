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

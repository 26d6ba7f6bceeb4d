package engine

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"ecstore/internal/storage/engine/diskio"
	"ecstore/internal/storage/engine/statelog"
)

func TestCommitIntervalFollowsTheDisk(t *testing.T) {
	pacer, utilization := commitPacer{maxInterval: 12 * time.Millisecond}, 0.0
	runGroups := func(groupCount, changeCount int, syncDuration time.Duration) (interval time.Duration) {
		for range groupCount {
			pacer.observe(pacer.lastStart+20*time.Millisecond, changeCount)
			pacer.observeSync(syncDuration, diskio.BlockBytes)
		}
		return pacer.getNextStart(utilization) - pacer.lastStart
	}
	require.Zero(t, runGroups(100, 5, time.Millisecond))
	require.Less(t, runGroups(1, 5, time.Second), pacer.maxInterval/2, "a single stall")
	require.Equal(t, pacer.maxInterval, runGroups(100, 5, 6*time.Millisecond))
	require.Zero(t, runGroups(1, 1, 6*time.Millisecond), "a sequential writer")
	require.Greater(t, runGroups(50, 5, time.Millisecond), pacer.maxInterval/2)
	require.Less(t, runGroups(2000, 5, time.Millisecond), time.Millisecond/2)
	pacer.minInterval = 9 * time.Millisecond
	require.Less(t, runGroups(1, 5, time.Millisecond), time.Millisecond/2, "idle processors")
	utilization = 0.5
	require.Equal(t, pacer.minInterval, runGroups(1, 5, time.Millisecond))
	require.Zero(t, runGroups(1, 1, time.Millisecond), "a sequential writer")
}

func TestCommitIntervalYieldsToQueuedReads(t *testing.T) {
	pacer, utilization := commitPacer{maxInterval: 12 * time.Millisecond}, 0.0
	runGroups := func(groupCount, readCount int, readDuration time.Duration, readBytes int) (interval time.Duration) {
		for range groupCount {
			for range readCount {
				pacer.observeRead(readDuration, readBytes, utilization)
			}
			pacer.observe(pacer.lastStart+50*time.Millisecond, 5)
		}
		return pacer.getNextStart(0) - pacer.lastStart
	}
	require.Zero(t, runGroups(200, 10, fastReadDuration/2, diskio.BlockBytes))
	require.Zero(t, runGroups(1, 1, time.Second, diskio.BlockBytes), "a single stall")
	require.Zero(t, runGroups(200, 10, 10*time.Millisecond, MaxPieceBytes), "large reads")
	require.Equal(t, slowReadLimit*pacer.maxInterval, runGroups(200, 10, 4*time.Millisecond, diskio.BlockBytes))
	require.Less(t, runGroups(6000, 0, 0, 0), time.Millisecond/2, "the reads have ended")
	pacer, utilization = commitPacer{maxInterval: pacer.maxInterval}, 0.9
	require.Zero(t, runGroups(200, 10, 4*time.Millisecond, diskio.BlockBytes), "reads that wait for a processor")
	require.Equal(t, slowReadLimit*pacer.maxInterval, runGroups(200, 10, 10*time.Millisecond, diskio.BlockBytes), "a slow disk beside busy processors")
}

func TestCommitIntervalFollowsTheProcessors(t *testing.T) {
	getInterval := func(rate, utilization float64) time.Duration {
		pacer := commitPacer{maxInterval: 12 * time.Millisecond, rate: rate, lastCount: 100}
		return pacer.getNextStart(utilization)
	}
	require.Less(t, getInterval(100_000, 0.1), time.Millisecond/4, "a high rate on idle processors")
	require.Equal(t, halfLoadInterval, getInterval(100_000, 0.5))
	require.Equal(t, 12*time.Millisecond, getInterval(fullLoadRate, 0.99))
	require.Less(t, getInterval(200, 0.99), time.Millisecond/4, "a few clients beside other work")
}

func TestChangesReadOneAtATimeFromACongestedDisk(t *testing.T) {
	var readCount, activeCount, overlapCount atomic.Int64
	options := newManualOptions(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileReadAt && strings.HasSuffix(operation.Path, statelog.StateFileSuffix) {
			readCount.Add(1)
			overlapCount.Add(activeCount.Add(1) - 1)
			time.Sleep(time.Millisecond)
			activeCount.Add(-1)
		}
		return nil
	})))
	s := openStore(t, options)
	writeStoredKeys(t, s)
	require.NoError(t, s.Close())
	s = openStoppedStore(t, options)
	s.committer.pacer.meanRead.Store(int64(4 * fastReadDuration))
	s.committer.pacer.observe(0, 0)
	readCount.Store(0)
	for number := uint64(1); number <= congestedLoadsPerGoroutine; number++ {
		require.NoError(t, s.Submit(formatStoredKey(number), testPartition, newDelete(2*storedKeyCount), nil, nil))
	}
	require.Zero(t, readCount.Load(), "Submit must start no read")
	// No maintenance: if compaction moves a fragment during the read of its key, that read is repeated.
	s.startWriters()
	waitForBarrier(t, s)
	require.EqualValues(t, congestedLoadsPerGoroutine, readCount.Load())
	require.Zero(t, overlapCount.Load())
	require.True(t, getState(t, s, formatStoredKey(1)).State.Marker.Deleted)
}

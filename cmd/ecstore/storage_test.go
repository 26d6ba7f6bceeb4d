package main

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ecstore/internal/base/heap"
)

func TestMaxKeyCountFollowsTheMemory(t *testing.T) {
	flags := storageFlags{cacheSize: 256 << 20}
	require.InDelta(t, 49.4e6, flags.getMaxKeyCount(2<<30, 1), 0.1e6)
	require.InDelta(t, 49.4e6, flags.getMaxKeyCount(20<<30, 10), 0.1e6)
	require.InDelta(t, 0.88e6, flags.getMaxKeyCount(128<<20, 1), 0.01e6, "less memory than the cache may use")
	require.Zero(t, flags.getMaxKeyCount(0, 1), "unknown memory sets no limit")
	require.Positive(t, flags.getMaxKeyCount(heap.GetMemoryBytes(), 1))
	flags.maxKeyCount = 1000
	require.EqualValues(t, 1000, flags.getMaxKeyCount(2<<30, 1))
}

func TestHeapLimitLeavesTheOverheadBesideAnyCache(t *testing.T) {
	for _, cacheSize := range []byteSize{256 << 20, 14 << 30, 256 << 30} {
		heapGoal := (&storageFlags{cacheSize: cacheSize}).getHeapLimit(1) * 97 / 100
		require.InEpsilon(t, storageOverhead, heapGoal-int64(cacheSize), 0.1, "cache_size=%d", cacheSize)
	}
}

func TestLoopCountFollowsTheDisksAndTheProcessors(t *testing.T) {
	for _, test := range []struct{ diskCount, processorCount, expected int }{
		{1, 1, 1}, {1, 2, 1}, {1, 8, 2}, {1, 64, 4}, {10, 1, 1}, {10, 8, 4}, {10, 64, 10},
	} {
		require.Equal(t, test.expected, computeLoopCount(test.diskCount, test.processorCount), "%+v", test)
	}
}

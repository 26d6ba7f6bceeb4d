package heap

import (
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestHeadroomFollowsTheLiveHeap(t *testing.T) {
	const limit, tolerance = 512 << 20, 64 << 20
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(limit))
	var headroom atomic.Int64
	WatchHeadroom(t.Context(), headroom.Store)
	for _, liveSize := range []int64{300 << 20, 0, 100 << 20} {
		data := make([]byte, liveSize)
		require.Eventually(t, func() bool {
			runtime.GC()
			return limit-liveSize-tolerance < headroom.Load() && headroom.Load() < limit-liveSize
		}, time.Minute, time.Millisecond, "live_size=%d", liveSize)
		runtime.KeepAlive(data)
	}
}

func TestHeadroomEndsAtTheHeapGoalOfTheRuntime(t *testing.T) {
	const limit, tolerance = 16 << 30, 16 << 20
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(limit))
	runtime.GC()
	samples := []metrics.Sample{{Name: "/gc/heap/goal:bytes"}, {Name: "/gc/heap/live:bytes"}}
	metrics.Read(samples)
	require.InDelta(t, samples[0].Value.Uint64()-samples[1].Value.Uint64(), measureHeadroom(), tolerance)
}

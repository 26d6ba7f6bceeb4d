// Package heap sets up the Go heap of a server for low tail latency within a memory budget.
// journal/go-heap.md has the measurements.
package heap

import (
	"context"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// blockSize bounds the memory that adviseHugePages touches: the runtime clears a whole
	// allocation if any of its pages was used before.
	blockSize = 16 << 20
	// minGarbage keeps a small heap from being collected many times a second.
	minGarbage = 96 << 20

	busyPollInterval = 50 * time.Millisecond
	idlePollInterval = time.Second
	// idleGrowth is the growth per poll below which the process counts as idle.
	idleGrowth = 256 << 10
)

// Configure keeps the memory of the Go runtime within limit bytes. Call it once, at start-up.
func Configure(ctx context.Context, limit int64) {
	debug.SetGCPercent(-1)
	adviseHugePages(limit)
	debug.SetMemoryLimit(limit)
	go collectEarly(ctx)
}

// adviseHugePages asks for huge pages in the next size bytes of the heap's address space, since most
// kernels grant them only on request. The runtime maps the range for slices that are never written,
// and later allocates from the lowest free addresses, which are in it.
func adviseHugePages(size int64) {
	for ; size > 0; size -= blockSize {
		// A kernel without huge pages refuses, which costs only speed.
		_ = unix.Madvise(make([]byte, blockSize), unix.MADV_HUGEPAGE)
	}
	debug.FreeOSMemory()
}

// collectEarly starts each collection long before the heap reaches its goal. The runtime would start
// it just before, and then make every allocating goroutine help until marking ends, which stops all
// requests for tens of milliseconds. The memory limit still triggers that if a burst outruns a poll.
func collectEarly(ctx context.Context) {
	samples := []metrics.Sample{{Name: "/memory/classes/heap/objects:bytes"}, {Name: "/gc/heap/live:bytes"}, {Name: "/gc/heap/goal:bytes"}}
	for previous, interval := int64(0), busyPollInterval; ; {
		select {
		case <-ctx.Done():
			return
		case <-time.After(interval):
		}
		metrics.Read(samples)
		allocated, live, goal := int64(samples[0].Value.Uint64()), int64(samples[1].Value.Uint64()), int64(samples[2].Value.Uint64())
		if allocated > getTrigger(live, goal) {
			runtime.GC()
		}
		if interval = min(2*interval, idlePollInterval); allocated-previous > idleGrowth {
			interval = busyPollInterval
		}
		previous = allocated
	}
}

// getTrigger lets the heap triple, but leaves a third of the distance to the goal.
func getTrigger(live, goal int64) int64 {
	return live + min(max(2*live, minGarbage), (goal-live)*2/3)
}

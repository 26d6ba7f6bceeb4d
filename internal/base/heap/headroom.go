package heap

import (
	"context"
	"runtime"
	"runtime/metrics"
)

// runtimeReservePercent is the part of the memory limit that the runtime leaves out of its heap goal
// (memoryLimitHeapGoalHeadroomPercent in runtime/mgcpacer.go).
const runtimeReservePercent = 3

// ComputeRuntimeReserve returns the bytes by which a memory limit must exceed heapBytes, so that the heap goal reaches them.
func ComputeRuntimeReserve(heapBytes int64) int64 {
	return heapBytes * runtimeReservePercent / (100 - runtimeReservePercent)
}

// WatchHeadroom calls observe after each collection, until ctx ends, with the bytes that the process can
// allocate within its memory limit. Near zero or below, the collector runs without pause.
func WatchHeadroom(ctx context.Context, observe func(headroom int64)) {
	// The sentinel has a pointer, because the runtime batches tiny objects without one.
	runtime.AddCleanup(new(*byte), func(struct{}) {
		if ctx.Err() == nil {
			observe(measureHeadroom())
			WatchHeadroom(ctx, observe)
		}
	}, struct{}{})
}

func measureHeadroom() int64 {
	samples := []metrics.Sample{
		{Name: "/gc/gomemlimit:bytes"},
		{Name: "/gc/heap/live:bytes"},
		{Name: "/memory/classes/total:bytes"},
		{Name: "/memory/classes/heap/objects:bytes"},
		{Name: "/memory/classes/heap/free:bytes"},
		{Name: "/memory/classes/heap/released:bytes"},
	}
	metrics.Read(samples)
	getValue := func(index int) int64 { return int64(samples[index].Value.Uint64()) }
	limit, live := getValue(0), getValue(1)
	overhead := getValue(2) - getValue(3) - getValue(4) - getValue(5)
	return (limit-overhead)/100*(100-runtimeReservePercent) - live
}

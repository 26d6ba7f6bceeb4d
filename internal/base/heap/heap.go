// Package heap sets up the Go heap of a server for low tail latency within a memory budget.
// journal/go-heap.md has the measurements.
package heap

import (
	"runtime/debug"

	"golang.org/x/sys/unix"
)

const (
	// blockSize bounds the memory that adviseHugePages touches: the runtime clears a whole
	// allocation if any of its pages was used before.
	blockSize = 16 << 20
	// unadvisedSize bytes at the end of the heap, where the runtime releases memory first, get no huge pages. The
	// kernel makes released parts of huge pages resident again, and the runtime does not count them.
	unadvisedSize = 64 << 20
	// growthPercent makes collections rare, because each one delays the requests in progress.
	growthPercent = 400
)

// Configure keeps the memory of the Go runtime within limit bytes. Call it once, at start-up.
func Configure(limit int64) {
	debug.SetGCPercent(-1)
	adviseHugePages(limit - min(limit/4, unadvisedSize))
	debug.SetGCPercent(growthPercent)
	SetLimit(limit)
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

// Package hugepage backs the Go heap with transparent huge pages on kernels that grant them only on
// request, which is the default of most distributions. A server that looks up random keys in a heap
// of hundreds of MiB otherwise misses the TLB on nearly every access.
package hugepage

import (
	"runtime"
	"runtime/debug"

	"golang.org/x/sys/unix"
)

// blockSize bounds the memory that AdviseHeap touches: the runtime clears a whole allocation if any
// of its pages was used before.
const blockSize = 16 << 20

// AdviseHeap marks the next size bytes of the heap's address space. The runtime maps the range for
// slices that are never written, and later allocates from the lowest free addresses, which are in
// it. Call it once, at start-up.
func AdviseHeap(size int64) {
	var blocks [][]byte
	for ; size > 0; size -= blockSize {
		blocks = append(blocks, make([]byte, blockSize))
		// A kernel without huge pages refuses, which costs only speed.
		_ = unix.Madvise(blocks[len(blocks)-1], unix.MADV_HUGEPAGE)
	}
	runtime.KeepAlive(blocks)
	debug.FreeOSMemory()
}

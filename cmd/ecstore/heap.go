package main

import (
	"runtime/debug"

	"ecstore/internal/hugepage"
)

// minTunedCache keeps the default collector and small pages in the small processes of a large dev
// cluster, whose resident memory matters more than their speed.
const minTunedCache = 64 << 20

// configureHeap lets the heap of a server grow to its memory budget between collections.
func configureHeap(cacheSize, overhead byteSize) {
	limit := int64(cacheSize + overhead)
	hugepage.AdviseHeap(limit)
	debug.SetMemoryLimit(limit)
	debug.SetGCPercent(200)
}

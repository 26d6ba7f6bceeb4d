package statelog

import (
	"sync"
	"unsafe"

	"ecstore/internal/base/heap"
	"ecstore/internal/storage/engine/diskio"
)

// getMinMappedBytes returns the size from which a key table is outside the Go heap. Smaller ones share the huge pages
// of the heap, which makes a lookup cheaper. A heap without a limit would grow by a multiple of their size, and
// holds only those that are too small for a mapping.
var getMinMappedBytes = sync.OnceValue(func() int {
	if heap.HasLimit() {
		return 4 << 20
	}
	return 64 << 10
})

func isMapped(slotCount int) bool { return slotCount*tableEntryBytes >= getMinMappedBytes() }

func getSlotBytes(slots []TableEntry) []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(slots))), len(slots)*tableEntryBytes)
}

func allocateSlots(count int) []TableEntry {
	heap.Charge(getHeapCharge(count))
	if !isMapped(count) {
		return make([]TableEntry, count)
	}
	return unsafe.Slice((*TableEntry)(unsafe.Pointer(unsafe.SliceData(diskio.MapAnonymous(count*tableEntryBytes)))), count)
}

func freeSlots(slots []TableEntry) {
	heap.Charge(-getHeapCharge(len(slots)))
	if isMapped(len(slots)) {
		diskio.UnmapAnonymous(getSlotBytes(slots))
	}
}

// getHeapCharge returns what the limit of the heap loses by a table. The rest of the heap yields the vacant
// slots, so that a server needs a fixed amount of memory plus tableEntryBytes per key.
func getHeapCharge(slotCount int) int64 {
	byteCount := int64(slotCount) * int64(tableEntryBytes)
	occupiedBytes := byteCount * largeResizedLoadPercent / 100
	if isMapped(slotCount) {
		return byteCount - occupiedBytes
	}
	return -occupiedBytes
}

package engine

import (
	"slices"
	"sync"
	"unsafe"
)

const (
	// Smaller tables stay in the Go heap, because a chunk has at least one resident huge page.
	minArenaSlotCount = 64 << 10 / tableEntryBytes
	// Larger tables get a chunk of their own.
	maxSharedSlotCount = 4 << 20 / tableEntryBytes
	chunkSlotCount     = 32 << 20 / tableEntryBytes
)

// slotArena allocates key tables outside the Go heap, where they would raise the garbage collector's goal
// by a multiple of their size. Tables share huge pages, because a lookup otherwise also misses the TLB.
type slotArena struct {
	mutex  sync.Mutex
	chunks []*arenaChunk
}

// arenaChunk is one mapping, which is unmapped when its last table is freed.
type arenaChunk struct {
	slots []tableEntry
	// used has the ranges of the tables, in ascending order.
	used []slotRange
}

type slotRange struct{ start, end int }

func getSlotBytes(slots []tableEntry) []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(slots))), len(slots)*tableEntryBytes)
}

// allocateSlots returns count vacant slots.
func (a *slotArena) allocateSlots(count int) []tableEntry {
	if count < minArenaSlotCount {
		return make([]tableEntry, count)
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for _, chunk := range a.chunks {
		if slots := chunk.takeFirstFit(count); slots != nil {
			clear(slots)
			return slots
		}
	}
	size := count
	if count <= maxSharedSlotCount {
		size = chunkSlotCount
	}
	chunk := &arenaChunk{slots: unsafe.Slice((*tableEntry)(unsafe.Pointer(unsafe.SliceData(mapAnonymous(size*tableEntryBytes)))), size)}
	a.chunks = append(a.chunks, chunk)
	return chunk.takeFirstFit(count)
}

func (c *arenaChunk) takeFirstFit(count int) []tableEntry {
	index, start := 0, 0
	for ; index < len(c.used) && c.used[index].start < start+count; index++ {
		start = c.used[index].end
	}
	if start+count > len(c.slots) {
		return nil
	}
	c.used = slices.Insert(c.used, index, slotRange{start, start + count})
	return c.slots[start : start+count]
}

// freeSlots takes a result of allocateSlots, or nil.
func (a *slotArena) freeSlots(slots []tableEntry) {
	if len(slots) < minArenaSlotCount {
		return
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.chunks = slices.DeleteFunc(a.chunks, func(c *arenaChunk) bool {
		if c.used = slices.DeleteFunc(c.used, func(r slotRange) bool { return &c.slots[r.start] == &slots[0] }); len(c.used) == 0 {
			unmapAnonymous(getSlotBytes(c.slots))
		}
		return len(c.used) == 0
	})
}

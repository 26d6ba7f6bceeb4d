package engine

import "ecstore/internal/base/prefetch"

const minSlotCount = 8

type tableSlot struct {
	hash  uint64
	entry *entry
}

// entryTable is a hash table with linear probing, at most half full. Unlike a map, it needs one
// cache line to find an entry, and that line can be prefetched.
type entryTable struct {
	slots []tableSlot
	count int
}

// wrapIndex returns the slot for a hash, or for an index that may be past the end.
func (t *entryTable) wrapIndex(index uint64) uint64 { return index & uint64(len(t.slots)-1) }

func (t *entryTable) prefetchSlot(hash uint64) { prefetch.LoadValue(&t.slots[t.wrapIndex(hash)]) }

func (t *entryTable) find(hash uint64, key string) *entry {
	for index := t.wrapIndex(hash); ; index = t.wrapIndex(index + 1) {
		if slot := &t.slots[index]; slot.entry == nil || slot.hash == hash && slot.entry.key.Name == key {
			return slot.entry
		}
	}
}

// findCandidate returns an entry with hash, or nil. It reads no entry.
func (t *entryTable) findCandidate(hash uint64) *entry {
	for index := t.wrapIndex(hash); ; index = t.wrapIndex(index + 1) {
		if slot := &t.slots[index]; slot.entry == nil || slot.hash == hash {
			return slot.entry
		}
	}
}

// insert requires that the key of e is not in the table.
func (t *entryTable) insert(hash uint64, e *entry) {
	t.count++
	if previous := t.slots; 2*t.count > len(previous) {
		t.slots = make([]tableSlot, 2*len(previous))
		for _, slot := range previous {
			if slot.entry != nil {
				t.fillSlot(slot)
			}
		}
	}
	t.fillSlot(tableSlot{hash, e})
}

func (t *entryTable) fillSlot(slot tableSlot) {
	index := t.wrapIndex(slot.hash)
	for t.slots[index].entry != nil {
		index = t.wrapIndex(index + 1)
	}
	t.slots[index] = slot
}

// remove empties the slot of e, if it has one, and moves back the later entries whose probe sequence passes through that.
func (t *entryTable) remove(hash uint64, e *entry) {
	vacant := t.wrapIndex(hash)
	for ; t.slots[vacant].entry != e; vacant = t.wrapIndex(vacant + 1) {
		if t.slots[vacant].entry == nil {
			return
		}
	}
	for index := t.wrapIndex(vacant + 1); t.slots[index].entry != nil; index = t.wrapIndex(index + 1) {
		if t.wrapIndex(index-t.slots[index].hash) >= t.wrapIndex(index-vacant) {
			t.slots[vacant], vacant = t.slots[index], index
		}
	}
	t.slots[vacant].entry = nil
	t.count--
}

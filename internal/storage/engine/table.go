package engine

import "sync/atomic"

const minSlotCount = 8

// tableSlot is atomic only for Prefetch, which reads it without a lock and tolerates any mixture.
type tableSlot struct {
	hash  atomic.Uint64
	entry atomic.Pointer[entry]
}

// entryTable is a hash table with linear probing, at most half full. Unlike a map, it needs one
// cache line to find an entry, and the address of that line can be computed without a lock.
type entryTable struct {
	slots atomic.Pointer[[]tableSlot]
	count int
}

func (t *entryTable) getSlots() []tableSlot { return *t.slots.Load() }

// getHomeIndex skips the bits of hash that select the shard.
func getHomeIndex(slots []tableSlot, hash uint64) int { return int(hash/shardCount) & (len(slots) - 1) }

func getNextIndex(slots []tableSlot, index int) int { return (index + 1) & (len(slots) - 1) }

func (t *entryTable) find(hash uint64, key string) *entry {
	slots := t.getSlots()
	for index := getHomeIndex(slots, hash); ; index = getNextIndex(slots, index) {
		if e := slots[index].entry.Load(); e == nil || (slots[index].hash.Load() == hash && e.key == key) {
			return e
		}
	}
}

// findIndex returns the slot of e, or -1.
func (t *entryTable) findIndex(e *entry) int {
	slots := t.getSlots()
	for index := getHomeIndex(slots, e.hash); ; index = getNextIndex(slots, index) {
		switch slots[index].entry.Load() {
		case e:
			return index
		case nil:
			return -1
		}
	}
}

// findCandidate needs no lock. It returns an entry that probably has hash, or nil.
func (t *entryTable) findCandidate(hash uint64) *entry {
	const maxProbeCount = 4
	slots := t.getSlots()
	index := getHomeIndex(slots, hash)
	for range maxProbeCount {
		if slots[index].hash.Load() == hash {
			return slots[index].entry.Load()
		}
		index = getNextIndex(slots, index)
	}
	return nil
}

// insert requires that the key of e is not in the table.
func (t *entryTable) insert(hash uint64, e *entry) {
	t.count++
	if 2*t.count > len(t.getSlots()) {
		slots := t.getSlots()
		grown := make([]tableSlot, 2*len(slots))
		for index := range slots {
			if moved := slots[index].entry.Load(); moved != nil {
				fillSlot(grown, slots[index].hash.Load(), moved)
			}
		}
		t.slots.Store(&grown)
	}
	fillSlot(t.getSlots(), hash, e)
}

func fillSlot(slots []tableSlot, hash uint64, e *entry) {
	index := getHomeIndex(slots, hash)
	for slots[index].entry.Load() != nil {
		index = getNextIndex(slots, index)
	}
	slots[index].hash.Store(hash)
	slots[index].entry.Store(e)
}

// removeAt empties a slot, and moves back the later entries whose probe sequence passes through it.
func (t *entryTable) removeAt(vacant int) {
	slots := t.getSlots()
	mask := len(slots) - 1
	for index := getNextIndex(slots, vacant); slots[index].entry.Load() != nil; index = getNextIndex(slots, index) {
		if hash := slots[index].hash.Load(); (index-getHomeIndex(slots, hash))&mask >= (index-vacant)&mask {
			slots[vacant].hash.Store(hash)
			slots[vacant].entry.Store(slots[index].entry.Load())
			vacant = index
		}
	}
	slots[vacant].entry.Store(nil)
	t.count--
}

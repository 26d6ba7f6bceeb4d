package proxy

import (
	"sync"
	"sync/atomic"
	"time"

	"ecstore/internal/base/buffer"
	"ecstore/internal/protocol"
)

// entryOverhead estimates the memory of an entry apart from its key, strings and bytes.
const entryOverhead = 640

// cacheShard keeps its entries in arrays and links them by index, so that a collection marks three
// objects per entry and follows no list. journal/go-heap.md has the gain.
//
// Eviction is SIEVE: a hand moves from the oldest entry to the newest, and evicts the first one that
// has not been read since the hand last passed.
type cacheShard struct {
	mutex   sync.Mutex
	indexes map[uint64]int32
	// slots[0] is the head of the circular list. states is separate because it has no pointers.
	slots  []cacheSlot
	states []cachedState
	// firstFree starts a chain through cacheSlot.newer, which ends with 0.
	hand, firstFree int32
	// weight changes under mutex.
	weight atomic.Int64
}

type cacheSlot struct {
	// text is the key, followed by the attributes, the headers and the tags.
	text  string
	parts []protocol.PartRun
	// bytes is recycled, not collected: on a hot cache it would be most of the process's garbage.
	bytes        *buffer.Shared
	older, newer int32
	keyLength    int32
	isVisited    bool
}

// cachedState is the rest of a live protocol.State. It is unused for a chunk.
type cachedState struct {
	id                        protocol.StateID
	size                      int64
	checksum, seed            uint64
	attributesEnd, headersEnd int
	// validated is the cache's age at the last read or write that returned this version.
	validated time.Duration
	holders   [protocol.SlotCount]protocol.Holder
}

func (s *cacheSlot) getWeight() int64 {
	return int64(entryOverhead + len(s.text) + 16*len(s.parts) + cap(s.bytes.GetBytes()))
}

// findIndex returns 0 for a miss. It requires s.mutex, as do the other methods.
func (s *cacheShard) findIndex(hash uint64, key string) int32 {
	index := s.indexes[hash]
	if index == 0 || s.slots[index].text[:s.slots[index].keyLength] != key {
		return 0
	}
	return index
}

// addSlot adds the newest entry, without a state. No entry may have hash.
func (s *cacheShard) addSlot(hash uint64, key string, bytes *buffer.Shared) int32 {
	if s.indexes == nil {
		s.indexes, s.slots, s.states = make(map[uint64]int32), make([]cacheSlot, 1), make([]cachedState, 1)
	}
	if s.firstFree == 0 {
		s.firstFree, s.slots, s.states = int32(len(s.slots)), append(s.slots, cacheSlot{}), append(s.states, cachedState{})
	}
	index, newest := s.firstFree, s.slots[0].older
	s.firstFree = s.slots[index].newer
	s.slots[index] = cacheSlot{text: key, keyLength: int32(len(key)), bytes: bytes, older: newest}
	s.slots[newest].newer, s.slots[0].older, s.indexes[hash] = index, index, index
	s.weight.Add(s.slots[index].getWeight())
	return index
}

// removeSlot removes the entry that has hash, if any.
func (s *cacheShard) removeSlot(hash uint64) {
	index := s.indexes[hash]
	if index == 0 {
		return
	}
	slot := &s.slots[index]
	if s.hand == index {
		s.hand = slot.newer
	}
	s.slots[slot.older].newer, s.slots[slot.newer].older = slot.newer, slot.older
	s.weight.Add(-slot.getWeight())
	slot.bytes.Release()
	delete(s.indexes, hash)
	*slot, s.firstFree = cacheSlot{newer: s.firstFree}, index
}

// chooseVictim returns the key to evict. The shard must have an entry.
func (s *cacheShard) chooseVictim() string {
	for ; s.hand == 0 || s.slots[s.hand].isVisited; s.hand = s.slots[s.hand].newer {
		s.slots[s.hand].isVisited = false
	}
	return s.slots[s.hand].text[:s.slots[s.hand].keyLength]
}

func (s *cacheShard) setState(index int32, state *protocol.State, validated time.Duration) {
	slot, marker, headers := &s.slots[index], state.Marker, state.Values[protocol.RegisterHeaders]
	previousWeight, attributesEnd := slot.getWeight(), int(slot.keyLength)+len(marker.Attributes)
	slot.text, slot.parts = slot.text[:slot.keyLength]+marker.Attributes+headers+state.Values[protocol.RegisterTags], marker.Parts
	s.states[index] = cachedState{state.ID, marker.Size, marker.Checksum, marker.Seed, attributesEnd, attributesEnd + len(headers), validated, marker.Holders}
	s.weight.Add(slot.getWeight() - previousWeight)
}

func (s *cacheShard) copyEntry(index int32, entry *cacheEntry) {
	slot, state := &s.slots[index], &s.states[index]
	entry.id, entry.bytes, entry.validated = state.id, slot.bytes, state.validated
	entry.values[protocol.RegisterHeaders], entry.values[protocol.RegisterTags] = slot.text[state.attributesEnd:state.headersEnd], slot.text[state.headersEnd:]
	entry.marker = protocol.Marker{
		Size: state.size, Checksum: state.checksum, Seed: state.seed, Parts: slot.parts,
		Attributes: slot.text[slot.keyLength:state.attributesEnd], Holders: state.holders,
	}
}

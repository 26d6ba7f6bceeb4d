package proxy

import (
	"encoding/binary"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"ecstore/internal/base/buffer"
	"ecstore/internal/base/prefetch"
	"ecstore/internal/protocol"
)

const (
	// entryOverhead estimates the memory of an entry apart from its key, strings and bytes.
	entryOverhead = 480
	// Up to maxBlockStoredBytes are copied into blocks, and out of them at each read. Larger ones are
	// shared with the readers, and are too few to slow a collection.
	maxBlockStoredBytes = 16 << 10
	// textSlack lets the tags grow a little without a copy of the bytes behind them.
	textSlack = 16
	// maxPrefetchBytes covers a typical tile. The processor prefetches longer ones by itself.
	maxPrefetchBytes = 4 << 10
)

// cacheShard keeps its entries in arrays and links them by index, so that a small entry is no object
// that a collection has to mark. journal/go-heap.md has the gain.
//
// Eviction is SIEVE: a hand moves from the oldest entry to the newest, and evicts the first one that
// has not been read since the hand last passed.
type cacheShard struct {
	mutex sync.Mutex
	// buckets starts the chains through cacheSlot.nextInBucket. Its length is a power of two, and at least twice entryCount.
	buckets []int32
	// slots[0] is the head of the circular list. states is separate because it has no pointers.
	slots   []cacheSlot
	states  []cachedState
	blocks  blockPool
	scratch []byte
	// firstFree starts a chain through cacheSlot.newer, which ends with 0.
	hand, firstFree, entryCount int32
	// weight changes under mutex.
	weight atomic.Int64
}

type cacheSlot struct {
	hash uint64
	// chain has the key up to keyEnd, then the attributes, the headers and the tags up to textEnd, and
	// from bytesStart, with hasChainedBytes, the bytes.
	chain                       blockChain
	keyEnd, textEnd, bytesStart int32
	older, newer, nextInBucket  int32
	hasChainedBytes, isVisited  bool
	parts                       []protocol.PartRun
	// bytes is recycled, not collected: on a hot cache it would be most of the process's garbage.
	bytes *buffer.Shared
}

// cachedState is the rest of a live protocol.State. It is unused for a chunk.
type cachedState struct {
	id             protocol.StateID
	size           int64
	checksum, seed uint64
	// These count from cacheSlot.keyEnd. The ancestors follow the tags.
	attributesEnd, headersEnd, tagsEnd int32
	// validated is the cache's age at the last read or write that returned this version.
	validated time.Duration
	holders   [protocol.SlotCount]protocol.Holder
}

func (s *cacheSlot) getWeight() int64 {
	return int64(entryOverhead + cacheBlockBytes*int(s.chain.getBlockCount()) + 16*len(s.parts) + cap(s.bytes.GetBytes()))
}

// findIndex returns 0 for a miss. It requires s.mutex, as do the other methods.
func (s *cacheShard) findIndex(hash uint64, key string) int32 {
	if s.entryCount == 0 {
		return 0
	}
	index := *s.findLink(hash)
	if index == 0 {
		return 0
	}
	s.blocks.prefetchBytes(s.slots[index].chain, s.slots[index].textEnd)
	s.scratch = s.blocks.appendBytes(s.scratch[:0], s.slots[index].chain, 0, s.slots[index].keyEnd)
	if string(s.scratch) != key {
		return 0
	}
	return index
}

// findLink returns the reference to the slot that has hash, or the 0 that ends its bucket.
func (s *cacheShard) findLink(hash uint64) *int32 {
	// The low bits of hash have selected the shard.
	link := &s.buckets[hash>>32&uint64(len(s.buckets)-1)]
	for ; *link != 0; link = &s.slots[*link].nextInBucket {
		prefetch.LoadValue(&s.states[*link])
		if s.slots[*link].hash == hash {
			break
		}
	}
	return link
}

func (s *cacheShard) growBuckets() {
	s.buckets = make([]int32, max(2*len(s.buckets), 1))
	for index := s.slots[0].newer; index != 0; index = s.slots[index].newer {
		*s.findLink(s.slots[index].hash), s.slots[index].nextInBucket = index, 0
	}
}

// addSlot adds the newest entry, as cache.insert describes. No entry may have hash.
func (s *cacheShard) addSlot(hash uint64, key string, state *protocol.State, bytes *buffer.Shared, now time.Duration) {
	if s.slots == nil {
		s.slots, s.states = make([]cacheSlot, 1), make([]cachedState, 1)
	}
	s.entryCount++
	if 2*int(s.entryCount) > len(s.buckets) {
		s.growBuckets()
	}
	if s.firstFree == 0 {
		s.firstFree, s.slots, s.states = int32(len(s.slots)), append(s.slots, cacheSlot{}), append(s.states, cachedState{})
	}
	index, newest := s.firstFree, s.slots[0].older
	s.firstFree = s.slots[index].newer
	s.slots[index] = cacheSlot{hash: hash, bytes: bytes, older: newest}
	s.slots[newest].newer, s.slots[0].older, *s.findLink(hash) = index, index, index
	var chainedBytes []byte
	if slot := &s.slots[index]; bytes != nil && len(bytes.GetBytes()) <= maxBlockStoredBytes {
		defer bytes.Release()
		slot.bytes, slot.hasChainedBytes, chainedBytes = nil, true, bytes.GetBytes()
	}
	s.weight.Add(s.slots[index].getWeight())
	s.writeSlot(index, key, state, chainedBytes, now)
}

// removeSlot removes the entry that has hash, if any.
func (s *cacheShard) removeSlot(hash uint64) {
	if s.entryCount == 0 {
		return
	}
	link := s.findLink(hash)
	index := *link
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
	s.blocks.freeChain(slot.chain)
	*link, s.entryCount = slot.nextInBucket, s.entryCount-1
	*slot, s.firstFree = cacheSlot{newer: s.firstFree}, index
	if s.blocks.isSparse() {
		s.blocks.compactChains(s.slots)
	}
}

// chooseVictim returns the hash of the entry to evict. The shard must have an entry.
func (s *cacheShard) chooseVictim() uint64 {
	for ; s.hand == 0 || s.slots[s.hand].isVisited; s.hand = s.slots[s.hand].newer {
		s.slots[s.hand].isVisited = false
	}
	return s.slots[s.hand].hash
}

// writeSlot replaces the state, which is nil for a chunk, and appends newBytes to the chained bytes.
func (s *cacheShard) writeSlot(index int32, key string, state *protocol.State, newBytes []byte, now time.Duration) {
	slot, data := &s.slots[index], append(s.scratch[:0], key...)
	previousWeight := slot.getWeight()
	if state != nil {
		marker, headers := state.Marker, state.Values[protocol.RegisterHeaders]
		data, slot.parts = append(append(append(data, marker.Attributes...), headers...), state.Values[protocol.RegisterTags]...), marker.Parts
		attributesEnd, tagsEnd := int32(len(marker.Attributes)), int32(len(data)-len(key))
		s.states[index] = cachedState{state.ID, marker.Size, marker.Checksum, marker.Seed, attributesEnd, attributesEnd + int32(len(headers)), tagsEnd, now, marker.Holders}
		for _, ancestor := range marker.Ancestors {
			data = binary.LittleEndian.AppendUint64(data, ancestor)
		}
	}
	slot.keyEnd, slot.textEnd = int32(len(key)), int32(len(data))
	if slot.textEnd <= slot.bytesStart && newBytes == nil {
		s.blocks.overwritePrefix(slot.chain, data)
		return
	}
	data = append(data, make([]byte, textSlack)...)
	s.scratch = s.blocks.appendBytes(data, slot.chain, slot.bytesStart, slot.chain.length)
	s.blocks.freeChain(slot.chain)
	slot.chain, slot.bytesStart = s.blocks.storeBytes(s.scratch, newBytes), int32(len(data))
	s.weight.Add(slot.getWeight() - previousWeight)
}

func (s *cacheShard) copyEntry(index int32, entry *cacheEntry) {
	slot, state := &s.slots[index], &s.states[index]
	s.scratch = s.blocks.appendBytes(s.scratch[:0], slot.chain, slot.keyEnd, slot.textEnd)
	text := string(s.scratch[:state.tagsEnd])
	entry.id, entry.validated = state.id, state.validated
	entry.values[protocol.RegisterHeaders], entry.values[protocol.RegisterTags] = text[state.attributesEnd:state.headersEnd], text[state.headersEnd:]
	entry.marker = protocol.Marker{
		Size: state.size, Checksum: state.checksum, Seed: state.seed, Parts: slot.parts,
		Attributes: text[:state.attributesEnd], Holders: state.holders,
	}
	for ancestor := range slices.Chunk(s.scratch[state.tagsEnd:], 8) {
		entry.marker.Ancestors = append(entry.marker.Ancestors, binary.LittleEndian.Uint64(ancestor))
	}
}

// prefetchBytes lets other work hide the cache misses of retainBytes.
func (s *cacheShard) prefetchBytes(index int32) {
	chain := s.slots[index].chain
	s.blocks.prefetchBytes(chain, min(chain.length, maxPrefetchBytes))
}

func (s *cacheShard) retainBytes(index int32) *buffer.Shared {
	slot := &s.slots[index]
	if !slot.hasChainedBytes {
		return slot.bytes.Retain(1)
	}
	return buffer.WrapShared(s.blocks.appendBytes(buffer.Get(int(slot.chain.length - slot.bytesStart))[:0], slot.chain, slot.bytesStart, slot.chain.length))
}

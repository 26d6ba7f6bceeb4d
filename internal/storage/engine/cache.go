package engine

import (
	"sync"
	"sync/atomic"
	"unsafe"

	"ecstore/internal/base/buffer"
	"ecstore/internal/protocol"
	"ecstore/internal/storage/engine/statelog"
)

const (
	shardCount = 64
	// maxEvictionProbes bounds the work of one insertion when most entries are pinned.
	maxEvictionProbes = 32
	// heapFactor accounts for the garbage collector, which lets the heap grow to twice the live data.
	heapFactor     = 2
	inlineKeyBytes = 64
)

// entry is the cached state of one key, which may be absent.
type entry struct {
	key   string
	hash  uint64
	shard *cacheShard
	// pinCount prevents eviction. It rises from 0 only under shard.mutex. Operations in flight hold
	// a pin, and so does each unfinished checkpoint generation in which the entry changed.
	pinCount atomic.Int32
	// queuedBatch is the latest batch with an operation of the entry. It is guarded by operationQueue.mutex.
	queuedBatch uint64
	// addresses is what state points to, for prefetching without a lock.
	addresses stateAddresses

	// state and summary change under both Store.mutex and shard.mutex, so either permits reading.
	state   protocol.KeyState
	summary statelog.Summary

	// Guarded by shard.mutex.
	cost         int64
	isReferenced bool

	// Guarded by Store.mutex.
	// indexed and indexedBytes describe the state in the state log, or in the checkpoint that is being written.
	indexed      statelog.Summary
	indexedBytes int32
	// generation is that of the latest change, and capturedGeneration that of indexed.
	generation, capturedGeneration generation
	// changeList is the partition that has the entry at changes[changeIndex], or nil.
	changeList  *partitionState
	changeIndex int
	// unindexedGeneration is the latest one whose dirtySet.unindexed has the key.
	unindexedGeneration generation

	// These arrays back key and state.Fragments if they fit, which saves two dependent cache misses.
	inlineKey       [inlineKeyBytes]byte
	inlineFragments [2]protocol.Fragment
}

// compactFragments returns the fragments to the inline array once they fit. It requires shard.mutex.
func (e *entry) compactFragments() {
	if fragments := e.state.Fragments; cap(fragments) != len(e.inlineFragments) && len(fragments) < len(e.inlineFragments) {
		e.state.Fragments = append(e.inlineFragments[:0], fragments...)
	}
}

func (e *entry) unpin() { e.pinCount.Add(-1) }

// updateCost returns the growth of the memory estimate. It requires shard.mutex.
func (e *entry) updateCost() int64 {
	const slotsPerEntry = 3
	size := int(unsafe.Sizeof(*e)+slotsPerEntry*unsafe.Sizeof(tableSlot{})) + getStateBytes(&e.state.State)
	if len(e.key) > inlineKeyBytes {
		size += len(e.key)
	}
	if capacity := cap(e.state.Fragments); capacity > len(e.inlineFragments) {
		size += capacity * int(unsafe.Sizeof(protocol.Fragment{}))
	}
	if c := e.state.Consensus; c != nil {
		size += int(unsafe.Sizeof(*c)) + len(c.Decisions)
		if c.Proposal != nil {
			size += int(unsafe.Sizeof(*c.Proposal)) + getStateBytes(&c.Proposal.State)
		}
	}
	cost := heapFactor * int64(size)
	growth := cost - e.cost
	e.cost = cost
	if growth != 0 {
		e.shard.cost += growth
	}
	return growth
}

// getStateBytes returns the memory that state points to, which also bounds its encoding.
func getStateBytes(state *protocol.State) int {
	size := len(state.Values[protocol.RegisterHeaders]) + len(state.Values[protocol.RegisterTags])
	if marker := state.Marker; marker != nil {
		size += int(unsafe.Sizeof(*marker)) + len(marker.Attributes) + len(marker.Parts)*int(unsafe.Sizeof(protocol.PartRun{}))
	}
	return size
}

// copyKeyState overwrites destination, and reuses the capacity of its fragments.
func copyKeyState(destination, source *protocol.KeyState) {
	fragments := append(destination.Fragments[:0], source.Fragments...)
	*destination = *source
	destination.Fragments = fragments
}

type cacheShard struct {
	mutex sync.Mutex
	cost  int64
	// evictionIndex is the slot that eviction examines next.
	evictionIndex int
	missCount     int64
	// The padding keeps the table, which rarely changes, out of the cache line of the mutex.
	_     [32]byte
	table entryTable
	_     [48]byte
}

// keyCache holds the states that have changed since the last checkpoint, and recently used ones. It is
// not a general-purpose cache, because entries are pinned and updated in place.
type keyCache struct {
	shardLimit int64
	_          [64]byte
	shards     [shardCount]cacheShard
}

func newKeyCache(byteCount int64) *keyCache {
	c := &keyCache{shardLimit: byteCount / shardCount}
	for index := range c.shards {
		c.shards[index].table.slots.Store(new(make([]tableSlot, minSlotCount)))
	}
	return c
}

// addEntry copies key and the fragments of state. It requires shard.mutex.
func (c *keyCache) addEntry(shard *cacheShard, hash uint64, key string, state *protocol.KeyState, stored statelog.StoredState) *entry {
	c.evict(shard)
	e := &entry{hash: hash, shard: shard, summary: stored.Summary, indexed: stored.Summary, indexedBytes: stored.LiveBytes}
	e.key, e.state.Fragments = buffer.AliasString(append(e.inlineKey[:0], key...)), e.inlineFragments[:0]
	copyKeyState(&e.state, state)
	e.updateCost()
	e.addresses.update(&e.state.State)
	shard.table.insert(hash, e)
	return e
}

// evict is the second-chance algorithm. It steps through the table with an odd stride, because
// emptying consecutive slots would leave the others densely clustered.
func (c *keyCache) evict(shard *cacheShard) {
	const stride = 0x9e3779b1
	slots := shard.table.getSlots()
	for probeCount := 0; shard.cost > c.shardLimit && probeCount < maxEvictionProbes; {
		shard.evictionIndex = int((uint64(shard.evictionIndex) + stride) & uint64(len(slots)-1))
		switch e := slots[shard.evictionIndex].entry.Load(); {
		case e == nil:
		case e.isReferenced || e.pinCount.Load() != 0:
			e.isReferenced = false
			probeCount++
		default:
			c.removeEntry(shard.evictionIndex, e)
		}
	}
}

// evictEntries evicts those of entries that are still cached, unpinned and not recently read. It
// overlaps their cache misses, which evict cannot.
func (c *keyCache) evictEntries(entries []*entry) {
	for _, e := range entries {
		c.prefetchSlots(e.hash)
	}
	for _, e := range entries {
		e.shard.mutex.Lock()
		if index := e.shard.table.findIndex(e); index >= 0 && !e.isReferenced && e.pinCount.Load() == 0 {
			c.removeEntry(index, e)
		}
		e.isReferenced = false
		e.shard.mutex.Unlock()
	}
}

// removeEntry requires shard.mutex, and that e is at slotIndex and not pinned.
func (c *keyCache) removeEntry(slotIndex int, e *entry) {
	e.shard.table.removeAt(slotIndex)
	e.shard.cost -= e.cost
}

func (c *keyCache) getTotals() (cost, missCount int64) {
	for index := range c.shards {
		shard := &c.shards[index]
		shard.mutex.Lock()
		cost, missCount = cost+shard.cost, missCount+shard.missCount
		shard.mutex.Unlock()
	}
	return cost, missCount
}

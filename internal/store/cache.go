package store

import (
	"hash/maphash"
	"sync"
	"sync/atomic"
	"unsafe"

	"ecstore/internal/protocol"
)

const (
	shardCount = 64
	// maxEvictionProbes bounds the work of one insertion when most entries are pinned.
	maxEvictionProbes = 32
	// heapFactor accounts for the garbage collector, which lets the heap grow to twice the live data.
	heapFactor     = 2
	inlineKeyBytes = 64
)

// keySummary is what the scans and the counters need to know about a state.
type keySummary struct {
	sequence  Sequence
	partition protocol.PartitionID
	// matches is indexed by Filter, and all false for an absent key.
	matches    [filterCount]bool
	isListable bool
}

func (k *keySummary) exists() bool { return k.matches[FilterAll] }

func summarizeState(state *protocol.KeyState, partition protocol.PartitionID, sequence Sequence) keySummary {
	return keySummary{
		sequence:   sequence,
		partition:  partition,
		matches:    [filterCount]bool{!state.IsEmpty(), state.NeedsRepair(), state.IsReclaimable()},
		isListable: state.IsListed(),
	}
}

// entry is the cached state of one key, which may be absent.
type entry struct {
	key   string
	shard *cacheShard
	// pinCount prevents eviction. It rises from 0 only under shard.mutex. Operations in flight hold
	// a pin, and so does each unfinished checkpoint generation in which the entry changed.
	pinCount atomic.Int32
	// queuedCount counts the operations that hold the entry and are not yet applied.
	queuedCount atomic.Int32
	// addresses is what state points to, for prefetching without a lock.
	addresses stateAddresses

	// state and summary change under both Store.mutex and shard.mutex, so either permits reading.
	state   protocol.KeyState
	summary keySummary

	// Guarded by shard.mutex.
	cost         int64
	isReferenced bool

	// Guarded by Store.mutex.
	// indexed describes the state in the index, or in the checkpoint that is being written.
	indexed keySummary
	// generation is that of the latest change, and capturedGeneration that of indexed.
	generation, capturedGeneration generation
	// changeList is the partition that has the entry at changes[changeIndex], or nil.
	changeList  *partitionState
	changeIndex int
	isUnindexed bool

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
	// encoded is current for every key that is not in table, because each eviction updates it.
	encoded encodedCache
	buffer  []byte
	// The padding keeps the table, which rarely changes, out of the cache line of the mutex.
	_     [64]byte
	table entryTable
	_     [72]byte
}

// keyCache is not a general-purpose cache, because entries are pinned and updated in place.
type keyCache struct {
	seed       maphash.Seed
	shardLimit int64
	shards     [shardCount]cacheShard
}

func newKeyCache(entryBytes, encodedBytes int64) *keyCache {
	cache := &keyCache{seed: maphash.MakeSeed(), shardLimit: entryBytes / shardCount}
	for index := range cache.shards {
		cache.shards[index].table.slots.Store(new(make([]tableSlot, minSlotCount)))
		cache.shards[index].encoded.byteLimit = int(encodedBytes / shardCount)
	}
	return cache
}

// findShard also returns the hash of key.
func (c *keyCache) findShard(key string) (*cacheShard, uint64) {
	hash := maphash.String(c.seed, key)
	return &c.shards[hash%shardCount], hash
}

// pin returns nil if key is not cached.
func (c *keyCache) pin(key string) *entry {
	shard, hash := c.findShard(key)
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	e := c.findEntry(shard, hash, key, true)
	if e != nil {
		e.pinCount.Add(1)
	}
	return e
}

// findEntry returns nil if the state of key is only in the index. It requires shard.mutex.
func (c *keyCache) findEntry(shard *cacheShard, hash uint64, key string, shouldCache bool) *entry {
	if e := shard.table.find(hash, key); e != nil {
		return e
	}
	if value := shard.encoded.get(hash, key); value != nil {
		if state, summary, err := decodeKeyState(value); err == nil {
			return c.newEntry(shard, hash, key, &state, summary, shouldCache)
		}
	}
	return nil
}

// newEntry requires shard.mutex.
func (c *keyCache) newEntry(shard *cacheShard, hash uint64, key string, state *protocol.KeyState, summary keySummary, shouldCache bool) *entry {
	if !shouldCache {
		return &entry{key: key, state: *state, summary: summary}
	}
	c.evict(shard)
	e := &entry{shard: shard, state: *state, summary: summary, indexed: summary}
	e.key = aliasString(append(e.inlineKey[:0], key...))
	e.compactFragments()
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
			shard.encodeEntry(slots[shard.evictionIndex].hash.Load(), e)
			shard.table.removeAt(shard.evictionIndex)
			shard.cost -= e.cost
		}
	}
}

// encodeEntry requires shard.mutex, and that e is not pinned.
func (shard *cacheShard) encodeEntry(hash uint64, e *entry) {
	if e.generation == 0 && shard.encoded.get(hash, e.key) != nil {
		return // The entry has not changed since it was decoded.
	}
	const maxBufferBytes = 4 << 10
	value := appendKeyState(shard.buffer[:0], &e.state, &e.summary)
	if shard.encoded.put(hash, e.key, value); cap(value) <= maxBufferBytes {
		shard.buffer = value
	}
}

func (c *keyCache) close() {
	for index := range c.shards {
		shard := &c.shards[index]
		shard.mutex.Lock()
		shard.encoded.close()
		shard.mutex.Unlock()
	}
}

func (c *keyCache) getCost() (cost int64) {
	for index := range c.shards {
		shard := &c.shards[index]
		shard.mutex.Lock()
		cost += shard.cost + int64(len(shard.encoded.memory))
		shard.mutex.Unlock()
	}
	return cost
}

package store

import (
	"hash/maphash"
	"strings"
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
	heapFactor = 2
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
	// changeList is the partition whose list links the entry, through older and newer.
	changeList   *partitionState
	older, newer *entry
	isUnindexed  bool
}

func (e *entry) unpin() { e.pinCount.Add(-1) }

// updateCost returns the growth of the memory estimate. It requires shard.mutex.
func (e *entry) updateCost() int64 {
	const mapSlotBytes = 48
	cost := heapFactor * int64(int(unsafe.Sizeof(*e))+mapSlotBytes+len(e.key)+getStateBytes(&e.state.State)+
		cap(e.state.Fragments)*int(unsafe.Sizeof(protocol.Fragment{})))
	growth := cost - e.cost
	e.cost = cost
	e.shard.cost += growth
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
	mutex   sync.Mutex
	entries map[string]*entry
	cost    int64
	// The padding gives each shard its own cache line.
	_ [40]byte
}

// keyCache is not a general-purpose cache, because entries are pinned and updated in place.
type keyCache struct {
	seed       maphash.Seed
	shardLimit int64
	shards     [shardCount]cacheShard
}

func newKeyCache(byteLimit int64) *keyCache {
	cache := &keyCache{seed: maphash.MakeSeed(), shardLimit: byteLimit / shardCount}
	for index := range cache.shards {
		cache.shards[index].entries = make(map[string]*entry)
	}
	return cache
}

func (c *keyCache) getShard(key string) *cacheShard {
	return &c.shards[maphash.String(c.seed, key)%shardCount]
}

// pin returns nil if key is not cached.
func (c *keyCache) pin(key string) *entry {
	shard := c.getShard(key)
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	e := shard.entries[key]
	if e != nil {
		e.pinCount.Add(1)
	}
	return e
}

// insert requires shard.mutex.
func (c *keyCache) insert(shard *cacheShard, key string, state *protocol.KeyState, summary keySummary) *entry {
	c.evict(shard)
	e := &entry{key: strings.Clone(key), shard: shard, state: *state, summary: summary, indexed: summary}
	e.updateCost()
	shard.entries[e.key] = e
	return e
}

// evict is the second-chance algorithm over the random iteration order of the map.
func (c *keyCache) evict(shard *cacheShard) {
	probeCount := 0
	for key, e := range shard.entries {
		if shard.cost <= c.shardLimit || probeCount == maxEvictionProbes {
			return
		}
		if e.isReferenced || e.pinCount.Load() != 0 {
			e.isReferenced = false
			probeCount++
			continue
		}
		delete(shard.entries, key)
		shard.cost -= e.cost
	}
}

func (c *keyCache) getCost() (cost int64) {
	for index := range c.shards {
		shard := &c.shards[index]
		shard.mutex.Lock()
		cost += shard.cost
		shard.mutex.Unlock()
	}
	return cost
}

package proxy

import (
	"hash/maphash"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"ecstore/internal/base/buffer"
	"ecstore/internal/protocol"
	"ecstore/internal/proxy/transfer"
)

const (
	// minHeadroom is about two seconds of garbage at the peak load.
	minHeadroom = 64 << 20
	// A shard has about cacheShardBytes, which bounds the time for which compactChains locks it.
	cacheShardBytes    = 8 << 20
	minCacheShardCount = 16
	// The cache remembers one missed key for each bytesPerRecentMiss of its capacity.
	bytesPerRecentMiss = 4 << 10
)

// cache keeps committed states and the verified bytes of small objects and of chunks. It never answers
// a read: a quorum chooses the version every time, and the cache only saves fetching its fragments.
type cache struct {
	// capacity is 0 if the cache is off.
	capacity int64
	expiry   time.Duration
	started  time.Time
	seed     maphash.Seed
	shards   []cacheShard
	// recentMisses is a direct-mapped table with a part of the hash of each key that admitKey has refused.
	recentMisses []atomic.Uint32
	// weight is the sum over the unlocked shards.
	weight, limit atomic.Int64
}

// cacheEntry is an immutable copy of the state that the cache had for a key.
type cacheEntry struct {
	id        protocol.StateID
	marker    protocol.Marker
	values    [protocol.RegisterCount]string
	validated time.Duration
}

func newCache(capacity int64, expiry time.Duration) *cache {
	c := &cache{capacity: max(capacity, 0), expiry: expiry, started: time.Now(), seed: maphash.MakeSeed()}
	c.shards = make([]cacheShard, max(minCacheShardCount, capacity/cacheShardBytes))
	c.recentMisses = make([]atomic.Uint32, 1+c.capacity/bytesPerRecentMiss)
	c.limit.Store(c.capacity)
	return c
}

// adjustLimit returns the new limit, which leaves the heap minHeadroom, but is at least a quarter of the capacity.
func (c *cache) adjustLimit(headroom int64) int64 {
	limit := c.weight.Load() + min(headroom-minHeadroom, c.capacity)
	limit = min(max(limit, c.capacity/4), c.capacity)
	c.limit.Store(limit)
	c.evictEntries()
	return limit
}

func (c *cache) findShard(key string) (*cacheShard, uint64) {
	hash := maphash.String(c.seed, key)
	return &c.shards[hash%uint64(len(c.shards))], hash
}

// changeShard calls change under the lock of shard.
func (c *cache) changeShard(shard *cacheShard, change func()) {
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	previousWeight := shard.weight.Load()
	change()
	if growth := shard.weight.Load() - previousWeight; growth != 0 {
		c.weight.Add(growth)
	}
}

// evictEntries takes each victim from the heavier of two random shards, which keeps the shards even.
func (c *cache) evictEntries() {
	for c.weight.Load() > c.limit.Load() {
		shard, other := &c.shards[rand.IntN(len(c.shards))], &c.shards[rand.IntN(len(c.shards))]
		if other.weight.Load() > shard.weight.Load() {
			shard = other
		}
		c.changeShard(shard, func() {
			if shard.entryCount != 0 {
				shard.removeSlot(shard.chooseVictim())
			}
		})
	}
}

// visitSlot calls visit under the lock of the shard, if key is cached.
func (c *cache) visitSlot(key string, visit func(shard *cacheShard, index int32)) {
	shard, hash := c.findShard(key)
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	if index := shard.findIndex(hash, key); index != 0 {
		shard.slots[index].isVisited = true
		visit(shard, index)
	}
}

// find returns the entry of key, or nil.
func (c *cache) find(key string) *cacheEntry {
	entry, _ := c.loadEntry(key, nil, false)
	return entry
}

// loadEntry is find with memory for the entry of a small object, which may be nil. The marker of a large one is
// always new, because a transfer retains it. If needsBytes is set, it also returns the bytes of a small object.
func (c *cache) loadEntry(key string, memory *cacheEntry, needsBytes bool) (entry *cacheEntry, bytes *buffer.Shared) {
	now := time.Since(c.started)
	c.visitSlot(key, func(shard *cacheShard, index int32) {
		state := &shard.states[index]
		if now-state.validated > c.expiry {
			return
		}
		if needsBytes {
			shard.prefetchBytes(index)
		}
		entry = memory
		if entry == nil || !transfer.IsInline(&protocol.Marker{Size: state.size, Parts: shard.slots[index].parts}) {
			entry = new(cacheEntry)
		}
		shard.copyEntry(index, entry)
		if needsBytes {
			bytes = shard.retainBytes(index)
		}
	})
	return entry, bytes
}

func (c *cache) hasKey(key string) (isCached bool) {
	c.visitSlot(key, func(*cacheShard, int32) { isCached = true })
	return isCached
}

// getState returns the zero State for a nil entry.
func (e *cacheEntry) getState() protocol.State {
	if e == nil {
		return protocol.State{}
	}
	return protocol.State{ID: e.id, Marker: &e.marker, Values: e.values}
}

// validate records that an operation, which began with entry, returned the committed state without
// new bytes. entry may be nil.
func (c *cache) validate(key string, entry *cacheEntry, state *protocol.State) {
	if entry == nil {
		return
	}
	if !state.IsLive() {
		c.remove(key)
		return
	}
	now := time.Since(c.started)
	if entry.id.Version != state.ID.Version || entry.id.Covers(&state.ID) && now-entry.validated <= time.Second {
		return
	}
	shard, hash := c.findShard(key)
	c.changeShard(shard, func() {
		switch index := shard.findIndex(hash, key); {
		case index == 0 || shard.states[index].id.Version != state.ID.Version:
		case shard.states[index].id.Covers(&state.ID):
			shard.states[index].validated = now
		default:
			current := entry
			if current.id != shard.states[index].id {
				current = new(cacheEntry)
				shard.copyEntry(index, current)
			}
			merged := current.getState()
			merged.Merge(state)
			shard.writeSlot(index, key, &merged, nil, now)
		}
	})
	c.evictEntries()
}

// admitKey reports whether a read that has missed key should insert its result. A full cache admits a key only at its second
// recent miss, because most keys of a long tail would be evicted unread. journal/request-batches.md has the gain.
func (c *cache) admitKey(key string) bool {
	if limit := c.limit.Load(); c.weight.Load() < limit-limit/16 {
		return true
	}
	hash := maphash.String(c.seed, key)
	return c.recentMisses[hash%uint64(len(c.recentMisses))].Swap(uint32(hash>>32)) == uint32(hash>>32)
}

// insert stores a committed, live state, unless a newer version is cached, or with a nil state a chunk.
// It takes over one reference to bytes, which may be nil.
func (c *cache) insert(key string, state *protocol.State, bytes *buffer.Shared) {
	if int64(entryOverhead+cap(bytes.GetBytes())) > c.limit.Load() {
		bytes.Release()
		return
	}
	shard, hash := c.findShard(key)
	c.changeShard(shard, func() {
		if index := shard.findIndex(hash, key); index != 0 && state != nil && shard.states[index].id.Version.Compare(state.ID.Version) > 0 {
			bytes.Release()
			return
		}
		shard.removeSlot(hash)
		shard.addSlot(hash, key, state, bytes, time.Since(c.started))
	})
	c.evictEntries()
}

func (c *cache) remove(key string) {
	shard, hash := c.findShard(key)
	c.changeShard(shard, func() { shard.removeSlot(hash) })
}

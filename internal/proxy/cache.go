package proxy

import (
	"sync/atomic"
	"time"

	"github.com/maypok86/otter/v2"

	"ecstore/internal/base/buffer"
	"ecstore/internal/protocol"
)

// entryOverhead estimates the memory of an entry apart from its key, strings and bytes.
const entryOverhead = 640

// minHeadroom is about two seconds of garbage at the peak load.
const minHeadroom = 64 << 20

// cache keeps committed states and the verified bytes of small objects and of chunks. It never answers
// a read: a quorum chooses the version every time, and the cache only saves fetching its fragments.
type cache struct {
	// entries is nil if the cache is off.
	entries  *otter.Cache[string, *cacheEntry]
	capacity int64
	expiry   time.Duration
	started  time.Time
}

// cacheEntry is one version of a key, or without a state one chunk. Only its metadata changes in place.
type cacheEntry struct {
	state atomic.Pointer[protocol.State]
	// bytes is recycled, not collected: on a hot cache it would be most of the process's garbage.
	bytes *buffer.Shared
	// validated is the cache's age at the last read or write that returned this version.
	validated atomic.Int64
}

func newCache(capacity int64, expiry time.Duration) *cache {
	c := &cache{capacity: capacity, expiry: expiry, started: time.Now()}
	if capacity > 0 {
		c.entries = otter.Must(&otter.Options[string, *cacheEntry]{
			MaximumWeight: uint64(capacity), Weigher: weighEntry,
			OnAtomicDeletion: func(event otter.DeletionEvent[string, *cacheEntry]) { event.Value.bytes.Release() },
		})
	}
	return c
}

// adjustLimit returns the new limit, which leaves the heap minHeadroom, but is at least a quarter of the capacity.
func (c *cache) adjustLimit(headroom int64) int64 {
	if c.entries == nil {
		return 0
	}
	limit := int64(c.entries.WeightedSize()) + min(headroom-minHeadroom, c.capacity)
	limit = min(max(limit, c.capacity/4), c.capacity)
	c.entries.SetMaximum(uint64(limit))
	return limit
}

func weighEntry(key string, entry *cacheEntry) uint32 {
	weight := entryOverhead + len(key) + cap(entry.bytes.GetBytes())
	if state := entry.state.Load(); state != nil {
		weight += len(state.Marker.Attributes) + 16*len(state.Marker.Parts) + getMetadataSize(state)
	}
	return uint32(weight)
}

func getMetadataSize(state *protocol.State) int {
	return len(state.Values[protocol.RegisterHeaders]) + len(state.Values[protocol.RegisterTags])
}

// find returns the entry of key, or nil.
func (c *cache) find(key string) *cacheEntry {
	if c.entries == nil {
		return nil
	}
	entry, _ := c.entries.GetIfPresent(key)
	if entry == nil || time.Since(c.started)-time.Duration(entry.validated.Load()) > c.expiry {
		return nil
	}
	return entry
}

// getState returns the zero State for a nil entry.
func (e *cacheEntry) getState() protocol.State {
	if e == nil {
		return protocol.State{}
	}
	return *e.state.Load()
}

// retainBytes returns nil for a nil entry, for a large object, and once the bytes were recycled.
func (e *cacheEntry) retainBytes() *buffer.Shared {
	if e == nil {
		return nil
	}
	return e.bytes.Retain(1)
}

// validate records that an operation, which began with entry, returned the committed state without
// new bytes. entry may be nil.
func (c *cache) validate(key string, entry *cacheEntry, state *protocol.State) {
	if entry == nil || !state.IsLive() {
		if entry != nil {
			c.remove(key)
		}
		return
	}
	known := entry.state.Load()
	if known.ID.Version != state.ID.Version {
		return
	}
	if now := int64(time.Since(c.started)); now-entry.validated.Load() > int64(time.Second) {
		entry.validated.Store(now)
	}
	if known.ID.Covers(&state.ID) {
		return
	}
	merged := *known
	merged.Merge(state)
	if getMetadataSize(&merged) > getMetadataSize(known)+entryOverhead/8 {
		c.insert(key, &merged, entry.retainBytes()) // The weight has to follow.
	} else {
		entry.state.CompareAndSwap(known, &merged)
	}
}

// insert stores a committed, live state, unless a newer version is cached. It takes over one
// reference to bytes, which may be nil.
func (c *cache) insert(key string, state *protocol.State, bytes *buffer.Shared) {
	if c.entries == nil {
		bytes.Release()
		return
	}
	entry, stateCopy := &cacheEntry{bytes: bytes}, *state
	entry.state.Store(&stateCopy)
	entry.validated.Store(int64(time.Since(c.started)))
	c.entries.Compute(key, func(old *cacheEntry, found bool) (*cacheEntry, otter.ComputeOp) {
		if found && old.state.Load().ID.Version.Compare(state.ID.Version) > 0 {
			bytes.Release()
			return old, otter.CancelOp
		}
		return entry, otter.WriteOp
	})
}

func (c *cache) remove(key string) {
	if c.entries != nil {
		c.entries.Invalidate(key)
	}
}

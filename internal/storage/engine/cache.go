package engine

import (
	"sync/atomic"
	"time"
	"unsafe"

	"ecstore/internal/base/buffer"
	"ecstore/internal/base/prefetch"
	"ecstore/internal/protocol"
	"ecstore/internal/storage/engine/statelog"
)

const (
	// maxEvictionProbes bounds the work of one insertion when most entries are pinned. The second half of the probes also takes recently used entries.
	maxEvictionProbes = 16
	// The ring grows while one revolution takes less than minRevolution, which outlasts the steps of a write, and
	// shrinks while it takes more than maxRevolution. It starts with minCacheLimit bytes.
	minRevolution, maxRevolution = 100 * time.Millisecond, 400 * time.Millisecond
	minCacheLimit                = 512 << 10
	// evictionLookahead is the distance at which eviction prefetches, per pointer.
	evictionLookahead = 3
	// heapFactor accounts for the garbage collector, which lets the heap grow to twice the live data.
	heapFactor     = 2
	inlineKeyBytes = 64
	// entryBytes includes the entry's share of keyCache.table, of keyCache.entries and of keyCache.changes.
	entryBytes = int64(unsafe.Sizeof(entry{}) + 3*unsafe.Sizeof(tableSlot{}) + unsafe.Sizeof(&entry{}) + unsafe.Sizeof(unstoredChange{}))
	// baseStateCost exceeds the fixed fields of a state record and of an index entry.
	baseStateCost = 512
)

// entry is the decoded state of one key, which may be absent. It is guarded by Store.mutex. An entry that is not pinned is reused for
// another key, together with the memory of its key, its marker and its strings.
type entry struct {
	key Key
	// pinCount prevents eviction. It rises from 0 only under Store.mutex. Each operation in flight holds a pin.
	pinCount atomic.Int32
	// changeIndex is 1 plus the index of the entry in changeList.elements, or 0 if the state log has its state.
	changeIndex int32
	// lastUse is keyCache.insertCount at the latest lookup.
	lastUse uint64
	// queuedBatch is the latest batch with an operation of the entry. It is guarded by operationQueue.mutex.
	queuedBatch uint64
	// digest is 0, or the result of statelog.Index.ComputeDigest for state.
	digest uint64
	// inlineKey backs key.Name if that fits.
	inlineKey [inlineKeyBytes]byte

	state   protocol.KeyState
	summary statelog.Summary
	// stored describes the latest record of the key in the state log.
	stored statelog.StoredState
	// partition is nil, or the one of summary.
	partition *partitionState
	// variableBytes is the size of the key and of the variable parts of state.
	variableBytes int64
	// unindexedGeneration is the latest one whose dirtySet.unindexed has the key.
	unindexedGeneration generation

	// inlineFragments backs state.Fragments if they fit, and memory the marker and the strings of state.
	inlineFragments [2]protocol.Fragment
	memory          statelog.StateMemory
}

// entryHeaderBytes is the part of an entry that a lookup reads, and entryStateBytes what a change without a new marker does.
const (
	entryHeaderBytes = unsafe.Offsetof(entry{}.state)
	entryStateBytes  = unsafe.Offsetof(entry{}.memory) + prefetch.LineBytes
)

// compactFragments returns the fragments to the inline array once they fit.
func (e *entry) compactFragments() {
	if fragments := e.state.Fragments; cap(fragments) != len(e.inlineFragments) && len(fragments) < len(e.inlineFragments) {
		e.state.Fragments = append(e.inlineFragments[:0], fragments...)
	}
}

func (e *entry) unpin() { e.pinCount.Add(-1) }

func (e *entry) isDirty() bool { return e.changeIndex != 0 }

// getCost bounds both the memory and the disk space that a checkpoint needs for the state of e.
func (e *entry) getCost() int64 { return baseStateCost + heapFactor*e.variableBytes }

// getStateBytes returns the size of the variable parts of state, which also bounds their encoding.
func getStateBytes(state *protocol.State) int {
	size := len(state.Values[protocol.RegisterHeaders]) + len(state.Values[protocol.RegisterTags])
	if marker := state.Marker; marker != nil {
		size += len(marker.Attributes) + len(marker.Parts)*int(unsafe.Sizeof(protocol.PartRun{}))
	}
	return size
}

// keyCache holds the decoded states of the keys that are being changed. It is guarded by Store.mutex.
//
// The cache is small, because decoding a state from the tail of the state log costs less than fetching a cold entry from
// memory. Entries are reused in the order of their allocation, so those of the changes in flight share few pages, and
// the steady state allocates nothing. An entry is written back to the state log when it is evicted, or by a checkpoint.
// journal/state-cache.md has the measurements.
type keyCache struct {
	table entryTable
	// entries is a ring, in which evictionIndex is examined next.
	entries       []*entry
	evictionIndex int
	changes       changeList
	// byteCount exceeds byteLimit only by pinned entries and by the latest one.
	byteCount, byteLimit, maxByteLimit int64
	// revolutionStart is the uptime at which evictionIndex was last 0.
	revolutionStart time.Duration
	insertCount     uint64
	// readBuffers are free for the reads of state records, which do not hold Store.mutex throughout.
	readBuffers []*[]byte
	// missCount counts the state records that were read from files.
	missCount int64
}

func newKeyCache(maxByteLimit int64) keyCache {
	return keyCache{byteLimit: min(minCacheLimit, maxByteLimit), maxByteLimit: maxByteLimit, table: entryTable{slots: make([]tableSlot, minSlotCount)}}
}

// beginRevolution adapts the size of the ring to the rate of changes, because the garbage collector scans every entry.
func (c *keyCache) beginRevolution(now time.Duration) {
	if duration := now - c.revolutionStart; duration < minRevolution {
		c.byteLimit *= 2
	} else if duration > maxRevolution {
		c.byteLimit = max(c.byteLimit*3/4, minCacheLimit)
	}
	c.byteLimit, c.evictionIndex, c.revolutionStart = min(c.byteLimit, c.maxByteLimit), 0, now
}

// findEntry returns nil if key is not cached.
func (c *keyCache) findEntry(key *Key) *entry {
	e := c.table.find(key.Hash, key.Name)
	if e != nil {
		e.lastUse = c.insertCount
	}
	return e
}

// measureEntry follows a change of e.state, and returns the growth of its cost.
func (c *keyCache) measureEntry(e *entry) (growth int64) {
	// The key is in the state record, in the index and in dirtySet.unindexed.
	size := 2*len(e.key.Name) + getStateBytes(&e.state.State) + len(e.state.Fragments)*int(unsafe.Sizeof(protocol.Fragment{}))
	if consensus := e.state.Consensus; consensus != nil {
		size += int(unsafe.Sizeof(*consensus)) + len(consensus.Decisions)
		if consensus.Proposal != nil {
			size += int(unsafe.Sizeof(*consensus.Proposal)+unsafe.Sizeof(protocol.Marker{})) + getStateBytes(&consensus.Proposal.State)
		}
	}
	growth, e.variableBytes = heapFactor*(int64(size)-e.variableBytes), int64(size)
	c.byteCount += growth
	return growth
}

// addEntry caches key, whose state is in record. It requires Store.mutex, as do the functions below.
func (s *Store) addEntry(key *Key, record *storedRecord) (*entry, error) {
	c := &s.cache
	e := s.evictEntry()
	if e == nil {
		e = new(entry)
		c.entries, c.byteCount = append(c.entries, e), c.byteCount+entryBytes
	}
	c.insertCount++
	e.key, e.lastUse, e.queuedBatch, e.digest, e.partition, e.unindexedGeneration = *key, c.insertCount, 0, 0, nil, 0
	e.key.Name, e.state.Fragments = buffer.AliasString(append(e.inlineKey[:0], key.Name...)), e.inlineFragments[:0]
	var err error
	if e.stored, err = s.decodeState(record, &e.state, &e.memory); err != nil {
		// The entry stays in the ring, and not in the table.
		return nil, err
	}
	e.summary = e.stored.Summary
	c.measureEntry(e)
	c.table.insert(key.Hash, e)
	return e, nil
}

// evictEntry returns an entry of the ring that is free for another key, or nil if the ring is to grow.
func (s *Store) evictEntry() *entry {
	c := &s.cache
	for probeCount := 0; c.byteCount >= c.byteLimit && probeCount < maxEvictionProbes && len(c.entries) != 0; {
		if c.evictionIndex >= len(c.entries) {
			c.beginRevolution(s.getUptime())
		}
		index, e := c.evictionIndex, c.entries[c.evictionIndex]
		c.evictionIndex++
		c.prefetchVictims()
		isRecent := c.insertCount-e.lastUse < uint64(len(c.entries)/2) && probeCount < maxEvictionProbes/2
		if isRecent || e.pinCount.Load() != 0 || e.isDirty() && !s.storeEntry(e, false) {
			probeCount++
			continue
		}
		c.table.remove(e.key.Hash, e)
		c.byteCount, e.variableBytes = c.byteCount-heapFactor*e.variableBytes, 0
		// The slack keeps the ring, and so the order of its memory, unchanged while the sizes of the states fluctuate.
		if c.byteCount < c.byteLimit+c.byteLimit/4 {
			return e
		}
		last := len(c.entries) - 1
		c.entries[index], c.entries[last] = c.entries[last], nil
		c.entries, c.byteCount = c.entries[:last], c.byteCount-entryBytes
	}
	return nil
}

// prefetchVictims prepares for the next evictions.
func (c *keyCache) prefetchVictims() {
	if c.evictionIndex+2*evictionLookahead >= len(c.entries) {
		return
	}
	prefetch.OwnValue(c.entries[c.evictionIndex+2*evictionLookahead])
	e := c.entries[c.evictionIndex+evictionLookahead]
	c.table.prefetchSlot(e.key.Hash)
	if e.isDirty() {
		e.key.PrefetchCandidates()
		prefetch.OwnValue(&c.changes.elements[e.changeIndex-1])
	}
}

// storeEntry puts the state of the dirty entry e in the state log. Without mayWait it returns false while a scan reads the key's table.
func (s *Store) storeEntry(e *entry, mayWait bool) bool {
	stored, outcome := s.states.PutState(&e.key, &e.state, &e.summary, s.getDigest(e), &e.stored, mayWait)
	if outcome == statelog.PutPostponed {
		return false
	}
	dirty := &s.checkpointer.dirty
	if outcome == statelog.PutRewritten {
		// The checkpoint has been charged for the key before.
		dirty.memoryBytes -= e.getCost()
	}
	dirty.keys.moveKey(e.key.Name, &e.stored.Summary, &e.summary)
	e.stored = stored
	s.cache.changes.removeEntry(e)
	return true
}

// getDigest returns 0 unless the state of e IsSettled.
func (s *Store) getDigest(e *entry) uint64 {
	if e.digest == 0 {
		e.digest = s.states.ComputeDigest(e.key.Name, &e.state)
	}
	return e.digest
}

package engine

import (
	"slices"
	"sync/atomic"
	"unsafe"

	"ecstore/internal/base/prefetch"
	"ecstore/internal/protocol"
	"ecstore/internal/storage/engine/statelog"
)

// MaxPrefetchCount keys fit in the first-level cache together.
const MaxPrefetchCount = statelog.MaxPrefetchCount

// stateAddresses holds the addresses that an entry points to. They may be stale.
type stateAddresses struct {
	marker  atomic.Uintptr
	strings [1 + protocol.RegisterCount]atomic.Uintptr
	// partition is entry.changeList, and change the entry's element of it.
	partition, change atomic.Uintptr
}

func (a *stateAddresses) update(state *protocol.State) {
	if storeAddress(&a.marker, unsafe.Pointer(state.Marker)) && state.Marker != nil {
		storeAddress(&a.strings[protocol.RegisterCount], unsafe.Pointer(unsafe.StringData(state.Marker.Attributes)))
	}
	for register, value := range state.Values {
		storeAddress(&a.strings[register], unsafe.Pointer(unsafe.StringData(value)))
	}
}

func storeAddress(target *atomic.Uintptr, pointer unsafe.Pointer) (isChanged bool) {
	isChanged = target.Load() != uintptr(pointer)
	if isChanged {
		target.Store(uintptr(pointer))
	}
	return isChanged
}

// PrefetchHint names a key that is about to be viewed or changed.
type PrefetchHint struct {
	Key string
	// Partition is the one that the hash of Key selects.
	Partition protocol.PartitionID
	IsChange  bool
	// NeedsValues says that the whole marker and the register values will be read.
	NeedsValues bool
}

// Prefetch starts loading the cached states of keys into the processor cache. It never waits. Each
// loop follows one pointer for all keys, so that a batch waits for memory three times in total.
func (s *Store) Prefetch(hints []PrefetchHint) {
	var hashes [MaxPrefetchCount]uint64
	var tables [MaxPrefetchCount]*statelog.KeyTable
	var entries [MaxPrefetchCount]*entry
	for chunk := range slices.Chunk(hints, MaxPrefetchCount) {
		for index, hint := range chunk {
			hashes[index] = s.states.HashKey(hint.Key)
		}
		for index, hash := range hashes[:len(chunk)] {
			s.cache.prefetchSlots(hash)
			tables[index] = s.states.GetTable(int(chunk[index].Partition))
			tables[index].PrefetchHeader()
		}
		for index, hash := range hashes[:len(chunk)] {
			shard := &s.cache.shards[hash%shardCount]
			entries[index] = shard.table.findCandidate(hash)
			if entries[index] == nil {
				tables[index].PrefetchEntry(statelog.GetFingerprint(hash))
			} else if chunk[index].IsChange {
				prefetch.OwnValue(entries[index])
			} else {
				prefetch.LoadValue(entries[index])
			}
		}
		for index, e := range entries[:len(chunk)] {
			if e != nil && chunk[index].IsChange {
				e.addresses.prefetchChange()
			} else if e != nil {
				e.addresses.prefetchState(chunk[index].NeedsValues)
			}
		}
	}
}

// prefetchSlots loads what a lookup of hash reads first.
func (c *keyCache) prefetchSlots(hash uint64) {
	shardIndex := int(hash % shardCount)
	slots := c.shards[shardIndex].table.getSlots()
	prefetch.LoadValue(&slots[getHomeIndex(slots, hash)])
	prefetch.OwnValue(&c.shards[shardIndex].mutex)
}

// prefetchChange loads what applyMutation needs beside the entry.
func (a *stateAddresses) prefetchChange() {
	a.prefetchState(false)
	prefetch.OwnRange(a.partition.Load(), unsafe.Offsetof(partitionState{}.usage))
	prefetch.OwnRange(a.change.Load(), unsafe.Sizeof(recentChange{}))
}

func (a *stateAddresses) prefetchState(needsValues bool) {
	if !needsValues {
		prefetch.LoadRange(a.marker.Load(), unsafe.Offsetof(protocol.Marker{}.Holders))
		return
	}
	prefetch.LoadRange(a.marker.Load(), unsafe.Sizeof(protocol.Marker{}))
	for index := range a.strings {
		prefetch.LoadRange(a.strings[index].Load(), 1)
	}
}

// prefetchDistance is how many operations the committer prefetches ahead, per pointer.
const prefetchDistance = 3

// completionPrefetchBytes covers the Completion of a client's request.
const completionPrefetchBytes = 192

// prefetchRecords prepares for copying the records that follow that of operations[0].
func prefetchRecords(operations []*operation) {
	if len(operations) > 2*prefetchDistance {
		encoded := operations[2*prefetchDistance].encoded
		prefetch.LoadRange(uintptr(unsafe.Pointer(unsafe.SliceData(encoded))), uintptr(min(len(encoded), maxPrefetchedRecordBytes)))
	}
}

// prefetchPartitions prepares for applying operationCount changes, if they will touch most of the changed partitions.
func (s *Store) prefetchPartitions(operationCount int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if operationCount < len(s.checkpointer.dirty.partitions)/2 {
		return
	}
	for _, p := range s.checkpointer.dirty.partitions {
		size := unsafe.Sizeof(recentChange{})
		prefetch.OwnValue(p)
		prefetch.OwnRange(uintptr(unsafe.Pointer(unsafe.SliceData(p.changes)))+uintptr(len(p.changes))*size, 2*size)
		prefetch.OwnValue(p.recentUsage)
	}
}

// prefetchOperations prepares for applying the operations that follow operations[0].
func prefetchOperations(operations []*operation) {
	if len(operations) > 3*prefetchDistance {
		prefetch.OwnValue(operations[3*prefetchDistance])
	}
	if len(operations) > 2*prefetchDistance {
		o := operations[2*prefetchDistance]
		prefetch.OwnValue(o.entry)
		prefetch.OwnInterface(o.completion, completionPrefetchBytes)
	}
	if len(operations) > prefetchDistance {
		if o := operations[prefetchDistance]; o.entry != nil {
			o.entry.addresses.prefetchChange()
			prefetch.OwnValue(&o.entry.shard.mutex)
			prefetch.LoadValue(o.Mutation.State.Marker)
		}
	}
}

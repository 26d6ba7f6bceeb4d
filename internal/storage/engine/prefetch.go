package engine

import (
	"slices"
	"unsafe"

	"ecstore/internal/base/prefetch"
	"ecstore/internal/protocol"
	"ecstore/internal/storage/engine/statelog"
)

// MaxPrefetchCount keys fit in the first-level cache together.
const MaxPrefetchCount = statelog.MaxPrefetchCount

// PrefetchHint names a key that is about to be viewed or changed.
type PrefetchHint struct {
	Key Key
	// NeedsState says that the request needs more than the digest of the key, and NeedsValues that it needs the whole marker and the register values.
	NeedsState, NeedsValues bool
}

// Prefetch starts loading the states of keys into the processor cache.
func (s *Store) Prefetch(hints []PrefetchHint) {
	for chunk := range slices.Chunk(hints, MaxPrefetchCount) {
		s.prefetchChunk(chunk)
	}
}

// prefetchChunk follows one pointer for all keys in each loop, so that it waits for memory four times in total.
func (s *Store) prefetchChunk(hints []PrefetchHint) {
	var storage [MaxPrefetchCount]*PrefetchHint
	uncached := storage[:0]
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for index := range hints {
		s.cache.table.prefetchSlot(hints[index].Key.Hash)
	}
	for index := range hints {
		hint := &hints[index]
		switch e := s.cache.table.findCandidate(hint.Key.Hash); {
		case e == nil:
			s.states.LocateKey(&hint.Key)
			hint.Key.Table.PrefetchHeader()
			uncached = append(uncached, hint)
		case hint.NeedsValues:
			prefetch.OwnValue(e)
		default:
			prefetch.OwnRange(uintptr(unsafe.Pointer(e)), entryStateBytes)
		}
	}
	for _, hint := range uncached {
		hint.Key.PrefetchCandidates()
	}
	for _, hint := range uncached {
		if hint.NeedsState {
			s.states.PrefetchRecord(&hint.Key)
		}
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

// prefetchOperations prepares for applying the operations that follow operations[0].
func prefetchOperations(operations []*operation) {
	if len(operations) > 3*prefetchDistance {
		prefetch.OwnValue(operations[3*prefetchDistance])
	}
	if len(operations) > 2*prefetchDistance {
		o := operations[2*prefetchDistance]
		prefetch.OwnInterface(o.completion, completionPrefetchBytes)
		if o.Mutation.Kind == protocol.MutationCommit {
			prefetch.OwnValue(o.entry)
			prefetch.LoadValue(o.stateMemory)
		} else {
			prefetch.OwnRange(uintptr(unsafe.Pointer(o.entry)), entryStateBytes)
		}
	}
}

package engine

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"

	"ecstore/internal/protocol"
)

// TryView calls visit with the state of key and returns true, unless that would wait for the disk. It
// allocates only to grow buffer. An absent key has the zero state. visit runs under a lock: it
// must not block, modify the state, or call any method of the store but AppendFragments. It may
// retain the marker and the strings of the state until buffer is used again, and nothing else.
func (s *Store) TryView(key string, buffer *ViewBuffer, visit func(*protocol.KeyState)) bool {
	shard, hash := s.findShard(key)
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	if e := shard.table.find(hash, key); e != nil {
		// A redundant store would invalidate the cache line on other cores.
		if !e.isReferenced {
			e.isReferenced = true
		}
		visit(&e.state)
		return true
	}
	_, isRead := s.tryReadState(shard, hash, key, buffer)
	if isRead {
		visit(&buffer.state)
	}
	return isRead
}

// View is TryView that waits for the disk.
func (s *Store) View(key string, buffer *ViewBuffer, visit func(*protocol.KeyState)) error {
	if s.TryView(key, buffer, visit) {
		return nil
	}
	return s.loadEntry(key, true, func(e *entry) { visit(&e.state) })
}

// GetState returns a copy of the state of key.
func (s *Store) GetState(key string) (state protocol.KeyState, err error) {
	err = s.View(key, new(ViewBuffer), func(current *protocol.KeyState) { copyKeyState(&state, current) })
	return state, err
}

// findShard also returns the hash of key.
func (s *Store) findShard(key string) (*cacheShard, uint64) {
	hash := s.states.hashKey(key)
	return &s.cache.shards[hash%shardCount], hash
}

var viewBuffers = sync.Pool{New: func() any { return new(ViewBuffer) }}

// tryPinEntry is pinEntry that returns nil instead of waiting for the disk, and instead of an error.
func (s *Store) tryPinEntry(key string) *entry {
	shard, hash := s.findShard(key)
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	e := shard.table.find(hash, key)
	if e == nil {
		// A read that misses the page cache starts its I/O even though it does not wait.
		if s.committer.pacer.isCongested.Load() {
			return nil
		}
		view := viewBuffers.Get().(*ViewBuffer)
		defer viewBuffers.Put(view)
		stored, isRead := s.tryReadState(shard, hash, key, view)
		if !isRead {
			return nil
		}
		e = s.cache.addEntry(shard, hash, key, &view.state, stored)
		view.marker, view.text = nil, nil // The entry owns them.
	}
	e.pinCount.Add(1)
	return e
}

func (s *Store) pinEntry(key string) (pinned *entry, err error) {
	err = s.loadEntry(key, true, func(e *entry) {
		e.pinCount.Add(1)
		pinned = e
	})
	return pinned, err
}

// readItem returns the current state of key without caching it, so that scans evict nothing.
func (s *Store) readItem(key string) (item Item, summary keySummary, err error) {
	err = s.loadEntry(key, false, func(e *entry) {
		item, summary = Item{Key: strings.Clone(key), Partition: e.summary.partition, Sequence: e.summary.sequence}, e.summary
		copyKeyState(&item.State, &e.state)
	})
	return item, summary, err
}

// loadEntry calls visit, under the lock of the shard, with the current entry of key.
//
// The state log is read without a lock. Its record is current if the key is still not cached afterwards
// and the table is unchanged, because a changed entry stays cached until the table has its state.
func (s *Store) loadEntry(key string, shouldCache bool, visit func(*entry)) error {
	shard, hash := s.findShard(key)
	shard.mutex.Lock()
	e := shard.table.find(hash, key)
	for e == nil {
		var before, after [2]tableEntry
		candidates := s.states.appendCandidates(before[:0], hash, key)
		shard.mutex.Unlock()
		var view ViewBuffer
		stored, err := s.readState(key, candidates, &view, true)
		s.counters.cacheMissCount.Add(int64(len(candidates)))
		shard.mutex.Lock()
		switch e = shard.table.find(hash, key); {
		case e != nil || !slices.Equal(candidates, s.states.appendCandidates(after[:0], hash, key)):
		case err != nil:
			shard.mutex.Unlock()
			return fmt.Errorf("read the state of key=%q: %w", key, s.handleStateError(err))
		case shouldCache:
			e = s.cache.addEntry(shard, hash, key, &view.state, stored)
		default:
			e = &entry{state: view.state, summary: stored.summary}
		}
	}
	defer shard.mutex.Unlock()
	visit(e)
	return nil
}

// storedState describes the record of a key in the state log. It is zero for an absent key.
type storedState struct {
	summary   keySummary
	liveBytes int32
}

// tryReadState requires shard.mutex, and that key is not cached: its table entry is then current.
func (s *Store) tryReadState(shard *cacheShard, hash uint64, key string, view *ViewBuffer) (_ storedState, isRead bool) {
	const maxRetainedBytes = 16 << 10
	var storage [2]tableEntry
	candidates := s.states.appendCandidates(storage[:0], hash, key)
	stored, err := s.readState(key, candidates, view, false)
	if cap(view.record) > maxRetainedBytes {
		view.record = nil
	}
	if err == nil {
		shard.missCount += int64(len(candidates))
	}
	return stored, err == nil
}

// readState overwrites view.state with the record of key among candidates, or with the zero state.
func (s *Store) readState(key string, candidates []tableEntry, view *ViewBuffer, mayBlock bool) (storedState, error) {
	if s.states.isClosed.Load() {
		return storedState{}, ErrClosed
	}
	for index := range candidates {
		var r stateRecord
		if err := s.states.log.readRecord(&r, &candidates[index], &view.record, mayBlock); err != nil {
			return storedState{}, err
		}
		if r.key == key {
			return s.decodeState(&r, &candidates[index], view)
		}
	}
	view.state = protocol.KeyState{Fragments: view.state.Fragments[:0]}
	return storedState{}, nil
}

// decodeState decodes r, the record of stored, into view.
func (s *Store) decodeState(r *stateRecord, stored *tableEntry, view *ViewBuffer) (storedState, error) {
	summary, err := view.decode(r.value, s.states.log.boots)
	if address := stored.fragment; err == nil && address != getFragmentAddress(&view.state) {
		location := &view.state.Fragments[0].Location
		location.Segment, location.Offset = s.segments.findID(address.counter), address.offset
	}
	return storedState{summary, r.getLiveBytes()}, err
}

// decodeItem is readItem for the key of r, the record of stored. It saves the read if that is still current.
func (s *Store) decodeItem(r *stateRecord, stored *tableEntry) (Item, keySummary, error) {
	var storage [2]tableEntry
	shard, hash := s.findShard(r.key)
	shard.mutex.Lock()
	isCurrent := shard.table.find(hash, r.key) == nil && slices.Contains(s.states.appendCandidates(storage[:0], hash, r.key), *stored)
	shard.mutex.Unlock()
	if isCurrent {
		var view ViewBuffer
		if state, err := s.decodeState(r, stored, &view); err == nil {
			return Item{Key: strings.Clone(r.key), Partition: state.summary.partition, Sequence: state.summary.sequence, State: view.state}, state.summary, nil
		}
	}
	return s.readItem(r.key)
}

// handleStateError reports a corrupt or undecodable state record, and returns the error for the caller.
func (s *Store) handleStateError(err error) error {
	if s.states.isClosed.Load() {
		return ErrClosed
	}
	if errors.Is(err, ErrCorrupt) || errors.Is(err, ErrUnknownFormat) {
		s.watchdog.handleIndexDamage(err)
	}
	return err
}

package engine

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"

	"ecstore/internal/protocol"
	"ecstore/internal/storage/engine/statelog"
)

// ViewBuffer is the memory for a key state that View and TryView read from the disk. The zero value is ready for use.
type ViewBuffer = statelog.ViewBuffer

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
		visit(&buffer.State)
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
	hash := s.states.HashKey(key)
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
		e = s.cache.addEntry(shard, hash, key, &view.State, stored)
		view.Marker, view.Text = nil, nil // The entry owns them.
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
func (s *Store) readItem(key string) (item Item, summary statelog.Summary, err error) {
	err = s.loadEntry(key, false, func(e *entry) {
		item, summary = Item{Key: strings.Clone(key), Partition: e.summary.Partition, Sequence: e.summary.Sequence}, e.summary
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
		var before, after [2]statelog.TableEntry
		candidates := s.states.AppendCandidates(before[:0], hash, key)
		shard.mutex.Unlock()
		var view ViewBuffer
		stored, err := s.readState(key, candidates, &view, true)
		s.counters.cacheMissCount.Add(int64(len(candidates)))
		shard.mutex.Lock()
		e = shard.table.find(hash, key)
		switch {
		case e != nil || !slices.Equal(candidates, s.states.AppendCandidates(after[:0], hash, key)):
		case err != nil:
			shard.mutex.Unlock()
			return fmt.Errorf("read the state of key=%q: %w", key, s.handleStateError(err))
		case shouldCache:
			e = s.cache.addEntry(shard, hash, key, &view.State, stored)
		default:
			e = &entry{state: view.State, summary: stored.Summary}
		}
	}
	defer shard.mutex.Unlock()
	visit(e)
	return nil
}

// tryReadState requires shard.mutex, and that key is not cached: its table entry is then current.
func (s *Store) tryReadState(shard *cacheShard, hash uint64, key string, view *ViewBuffer) (_ statelog.StoredState, isRead bool) {
	const maxRetainedBytes = 16 << 10
	var storage [2]statelog.TableEntry
	candidates := s.states.AppendCandidates(storage[:0], hash, key)
	stored, err := s.readState(key, candidates, view, false)
	if cap(view.Record) > maxRetainedBytes {
		view.Record = nil
	}
	if err == nil {
		shard.missCount += int64(len(candidates))
	}
	return stored, err == nil
}

// readState overwrites view.state with the record of key among candidates, or with the zero state.
func (s *Store) readState(key string, candidates []statelog.TableEntry, view *ViewBuffer, mayBlock bool) (statelog.StoredState, error) {
	if s.states.IsClosed.Load() {
		return statelog.StoredState{}, ErrClosed
	}
	for index := range candidates {
		var r statelog.Record
		if err := s.states.Log.ReadRecord(&r, &candidates[index], &view.Record, mayBlock); err != nil {
			return statelog.StoredState{}, err
		}
		if r.Key == key {
			return s.decodeState(&r, &candidates[index], view)
		}
	}
	view.State = protocol.KeyState{Fragments: view.State.Fragments[:0]}
	return statelog.StoredState{}, nil
}

// decodeState decodes r, the record of stored, into view.
func (s *Store) decodeState(r *statelog.Record, stored *statelog.TableEntry, view *ViewBuffer) (statelog.StoredState, error) {
	summary, err := view.Decode(r.Value, s.states.Log.Boots)
	if address := stored.Fragment; err == nil && address != statelog.GetFragmentAddress(&view.State) {
		location := &view.State.Fragments[0].Location
		location.Segment, location.Offset = s.segments.findID(address.Counter), address.Offset
	}
	return statelog.StoredState{Summary: summary, LiveBytes: r.GetLiveBytes()}, err
}

// decodeItem is readItem for the key of r, the record of stored. It saves the read if that is still current.
func (s *Store) decodeItem(r *statelog.Record, stored *statelog.TableEntry) (Item, statelog.Summary, error) {
	var storage [2]statelog.TableEntry
	shard, hash := s.findShard(r.Key)
	shard.mutex.Lock()
	isCurrent := shard.table.find(hash, r.Key) == nil && slices.Contains(s.states.AppendCandidates(storage[:0], hash, r.Key), *stored)
	shard.mutex.Unlock()
	if isCurrent {
		var view ViewBuffer
		if state, err := s.decodeState(r, stored, &view); err == nil {
			return Item{Key: strings.Clone(r.Key), Partition: state.Summary.Partition, Sequence: state.Summary.Sequence, State: view.State}, state.Summary, nil
		}
	}
	return s.readItem(r.Key)
}

// handleStateError reports a corrupt or undecodable state record, and returns the error for the caller.
func (s *Store) handleStateError(err error) error {
	if s.states.IsClosed.Load() {
		return ErrClosed
	}
	if errors.Is(err, ErrCorrupt) || errors.Is(err, ErrUnknownFormat) {
		s.watchdog.handleIndexDamage(err)
	}
	return err
}

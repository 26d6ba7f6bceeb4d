package engine

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"ecstore/internal/protocol"
	"ecstore/internal/storage/engine/statelog"
)

// Key is a key together with its hashes. It is valid for the store that has resolved it.
type Key = statelog.Key

// ResolveKey hashes name, which the result aliases.
func (s *Store) ResolveKey(name string) Key { return s.states.ResolveKey(name) }

// HashKey is a cheaper ResolveKey for the methods of the store, which complete the result if the key is not cached.
func (s *Store) HashKey(name string) Key { return s.states.HashKey(name) }

// ViewBuffer receives the copy of a key state. The zero value is ready for use.
type ViewBuffer = statelog.ViewBuffer

// ViewMode is a set of the flags below.
type ViewMode uint8

const (
	// ViewMayBlock lets ViewState wait for the disk.
	ViewMayBlock ViewMode = 1 << iota
	// ViewPrecedesChange keeps the state decoded for a change that is about to follow.
	ViewPrecedesChange
)

// ViewState copies the state of key to buffer.State, where it is valid until buffer is used again. An absent key has the zero state.
// Without ViewMayBlock, it returns ErrWouldBlock instead of waiting for the disk, and instead of any other error.
func (s *Store) ViewState(key *Key, buffer *ViewBuffer, mode ViewMode) error {
	_, err := s.viewState(key, buffer, mode)
	return err
}

func (s *Store) viewState(key *Key, buffer *ViewBuffer, mode ViewMode) (summary statelog.Summary, _ error) {
	var record storedRecord
	mayBlock := mode&ViewMayBlock != 0
	s.mutex.Lock()
	e, err := s.findState(key, &record, mayBlock)
	if err == nil && e == nil && mode&ViewPrecedesChange != 0 {
		e, err = s.addEntry(key, &record)
	}
	if e != nil {
		summary = e.summary
		buffer.CopyState(&e.state)
	} else if err == nil {
		var stored statelog.StoredState
		stored, err = s.decodeState(&record, &buffer.State, &buffer.Memory)
		summary = stored.Summary
	}
	s.mutex.Unlock()
	return summary, s.wrapStateError(key, err, mayBlock)
}

// GetState returns a copy of the state of key.
func (s *Store) GetState(key string) (protocol.KeyState, error) {
	item, _, err := s.readItem(key)
	return item.State, err
}

// readItem returns the current state of key without caching it, so that scans evict nothing. The item shares the memory of key.
func (s *Store) readItem(key string) (Item, statelog.Summary, error) {
	resolved, view := s.ResolveKey(key), new(ViewBuffer)
	summary, err := s.viewState(&resolved, view, ViewMayBlock)
	if err != nil {
		return Item{}, statelog.Summary{}, err
	}
	return Item{Key: key, Partition: summary.Partition, Sequence: summary.Sequence, State: view.State}, summary, nil
}

// tryPinEntry is pinEntry that returns nil instead of waiting for the disk, and instead of an error.
func (s *Store) tryPinEntry(key *Key) *entry {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	e, _ := s.pinEntryLocked(key, false)
	return e
}

func (s *Store) pinEntry(key string) (*entry, error) {
	resolved := s.ResolveKey(key)
	s.mutex.Lock()
	e, err := s.pinEntryLocked(&resolved, true)
	s.mutex.Unlock()
	return e, s.wrapStateError(&resolved, err, true)
}

// pinEntryLocked may release Store.mutex for a time, as findState does.
func (s *Store) pinEntryLocked(key *Key, mayBlock bool) (e *entry, err error) {
	e = s.cache.findEntry(key)
	if e == nil {
		// A read that misses the page cache starts its I/O even though it does not wait.
		if !mayBlock && s.committer.pacer.isCongested.Load() {
			return nil, ErrWouldBlock
		}
		var record storedRecord
		e, err = s.findState(key, &record, mayBlock)
		if e == nil && err == nil {
			e, err = s.addEntry(key, &record)
		}
	}
	if e != nil {
		e.pinCount.Add(1)
	}
	return e, err
}

// storedRecord is the latest record of a key in the state log, with the entry of the table that locates it. Its kind is 0 for an absent key.
type storedRecord struct {
	statelog.Record
	tableEntry statelog.TableEntry
}

// findState returns the entry of key, or else sets record, which is valid while the caller holds Store.mutex.
//
// It releases that mutex while it reads a file. The record is then current if the key is still not cached and the table
// is unchanged, because a changed entry stays cached until the table has its state.
func (s *Store) findState(key *Key, record *storedRecord, mayBlock bool) (*entry, error) {
	for {
		if e := s.cache.findEntry(key); e != nil {
			return e, nil
		}
		if s.states.IsClosed.Load() {
			return nil, ErrClosed
		}
		s.states.LocateKey(key)
		var storage [2]statelog.TableEntry
		candidates := append(storage[:0], key.GetCandidates()...)
		hasUnlocked, err := s.readCandidates(key, candidates, record, mayBlock)
		if !hasUnlocked || s.cache.findEntry(key) == nil && slices.Equal(candidates, key.GetCandidates()) {
			return nil, err
		}
	}
}

// readCandidates sets record to that of key among candidates.
func (s *Store) readCandidates(key *Key, candidates []statelog.TableEntry, record *storedRecord, mayBlock bool) (hasUnlocked bool, _ error) {
	var mode statelog.ReadMode
	if mayBlock {
		mode = statelog.ReadMayBlock
	}
	for index := range candidates {
		record.tableEntry = candidates[index]
		isFromFile, err := s.readStateRecord(record, mode)
		hasUnlocked = hasUnlocked || isFromFile
		if err != nil || record.Key == key.Name {
			return hasUnlocked, err
		}
	}
	record.Kind = 0
	return hasUnlocked, nil
}

// readStateRecord reads the record of record.tableEntry, with the locking of statelog.Index.ReadRecord. It is valid while the caller holds Store.mutex.
func (s *Store) readStateRecord(record *storedRecord, mode statelog.ReadMode) (isFromFile bool, err error) {
	c := &s.cache
	var memory *[]byte
	if last := len(c.readBuffers) - 1; last >= 0 {
		memory, c.readBuffers = c.readBuffers[last], c.readBuffers[:last]
	} else {
		memory = new([]byte)
	}
	isFromFile, err = s.states.ReadRecord(&record.Record, &record.tableEntry, memory, mode)
	c.readBuffers = append(c.readBuffers, memory)
	if isFromFile && err == nil {
		c.missCount++
	}
	return isFromFile, err
}

// decodeState overwrites state with that of record, in memory. It requires Store.mutex.
func (s *Store) decodeState(record *storedRecord, state *protocol.KeyState, memory *statelog.StateMemory) (statelog.StoredState, error) {
	if record.Kind == 0 {
		*state = protocol.KeyState{Fragments: state.Fragments[:0]}
		return statelog.StoredState{}, nil
	}
	summary, err := memory.Decode(state, record.Value, s.states.Log.Boots)
	if address := record.tableEntry.Fragment; err == nil && address != statelog.GetFragmentAddress(state) {
		location := &state.Fragments[0].Location
		location.Segment, location.Offset = s.segments.findID(address.Counter), address.Offset
	}
	return statelog.StoredState{Summary: summary, LiveBytes: record.GetLiveBytes()}, err
}

// readStoredItem is readItem for the key of stored, which may be an old entry of the table.
func (s *Store) readStoredItem(stored *statelog.TableEntry) (_ Item, _ statelog.Summary, readErr, err error) {
	record, view := storedRecord{tableEntry: *stored}, new(ViewBuffer)
	s.mutex.Lock()
	if _, readErr = s.readStateRecord(&record, statelog.ReadMayBlock|statelog.ReadOldEntry); readErr != nil {
		s.mutex.Unlock()
		return Item{}, statelog.Summary{}, readErr, nil
	}
	key := s.ResolveKey(strings.Clone(record.Key))
	var state statelog.StoredState
	isCurrent := s.cache.findEntry(&key) == nil && slices.Contains(key.GetCandidates(), *stored)
	if isCurrent {
		state, err = s.decodeState(&record, &view.State, &view.Memory)
	}
	s.mutex.Unlock()
	if isCurrent && err == nil {
		return Item{Key: key.Name, Partition: state.Summary.Partition, Sequence: state.Summary.Sequence, State: view.State}, state.Summary, nil, nil
	}
	item, summary, err := s.readItem(key.Name)
	return item, summary, nil, err
}

// wrapStateError returns the error for the caller of a lookup of key. It must be called without Store.mutex.
func (s *Store) wrapStateError(key *Key, err error, mayBlock bool) error {
	switch {
	case err == nil:
		return nil
	case !mayBlock:
		return ErrWouldBlock
	}
	return fmt.Errorf("read the state of key=%q: %w", strings.Clone(key.Name), s.handleStateError(err))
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

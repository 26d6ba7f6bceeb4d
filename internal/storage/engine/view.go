package engine

import (
	"strings"

	"ecstore/internal/protocol"
)

// TryView calls visit with the state of key and returns true, if the key is cached. It does no I/O,
// and allocates only to grow buffer. An absent key has the zero state. visit runs under a lock: it
// must not block, modify the state, or call any method of the store but AppendFragments. It may
// retain the marker and the strings of the state until buffer is used again, and nothing else.
func (s *Store) TryView(key string, buffer *ViewBuffer, visit func(*protocol.KeyState)) bool {
	shard, hash := s.cache.findShard(key)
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
	value := shard.encoded.get(hash, key)
	if value == nil {
		return false
	}
	_, err := buffer.decode(value, s.cache.boots)
	if err == nil {
		visit(&buffer.state)
	}
	return err == nil
}

// View is TryView that reads the index if the key is not cached.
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

func (s *Store) pinEntry(key string) (pinned *entry, err error) {
	err = s.loadEntry(key, true, func(e *entry) {
		e.pinCount.Add(1)
		pinned = e
	})
	return pinned, err
}

// readItem returns the current state of key without caching it, so that scans evict nothing.
func (s *Store) readItem(key string) (item Item, summary keySummary, err error) {
	err = s.loadEntry(key, false, func(e *entry) { item, summary = e.copyItem(), e.summary })
	return item, summary, err
}

func (e *entry) copyItem() Item {
	item := Item{Key: strings.Clone(e.key), Partition: e.summary.partition, Sequence: e.summary.sequence}
	copyKeyState(&item.State, &e.state)
	return item
}

// loadEntry calls visit, under the lock of the shard, with the current entry of key.
//
// The index is read without a lock. Its value is current if the key is still not cached afterwards
// and no checkpoint has finished in between, because a changed entry stays cached until one has.
func (s *Store) loadEntry(key string, shouldCache bool, visit func(*entry)) error {
	shard, hash := s.cache.findShard(key)
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	e := s.cache.findEntry(shard, hash, key, shouldCache)
	for e == nil {
		durable := s.getDurableGeneration()
		shard.mutex.Unlock()
		s.counters.cacheMissCount.Add(1)
		state, summary, err := s.index.getKeyState(key)
		shard.mutex.Lock()
		if err != nil {
			return err
		}
		if e = s.cache.findEntry(shard, hash, key, shouldCache); e != nil || durable != s.getDurableGeneration() {
			continue
		}
		e = s.cache.newEntry(shard, hash, key, &state, summary, shouldCache)
	}
	visit(e)
	return nil
}

package store

import (
	"hash/maphash"
	"sync"
	"time"

	"ecstore/internal/protocol"
)

// retiredKey has the hash of the key, not the key: reads verify the identity of a record anyway.
type retiredKey struct {
	keyHash uint64
	version protocol.VersionID
}

type retiredFragment struct {
	fragment protocol.Fragment
	keyHash  uint64
	expiry   time.Duration
	// sibling is the previous fragment with the same retiredKey, and next the next one to expire.
	sibling, next *retiredFragment
}

// retiredTable holds the fragments that left their key state less than a grace period ago. It is
// separate from the entries so that lookups cost the same on a key with thousands of them.
type retiredTable struct {
	seed maphash.Seed

	mutex          sync.RWMutex
	byVersion      map[retiredKey]*retiredFragment
	oldest, newest *retiredFragment
}

func (t *retiredTable) add(key string, fragments []protocol.Fragment, now, expiry time.Duration) {
	keyHash := maphash.String(t.seed, key)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for index := range fragments {
		t.removeOldest(now)
		mapKey := retiredKey{keyHash, fragments[index].Version}
		node := &retiredFragment{fragment: fragments[index], keyHash: keyHash, expiry: expiry, sibling: t.byVersion[mapKey]}
		t.byVersion[mapKey] = node
		if t.oldest == nil {
			t.oldest = node
		} else {
			t.newest.next = node
		}
		t.newest = node
	}
}

// removeOldest reports whether the oldest fragment had expired. It requires t.mutex.
func (t *retiredTable) removeOldest(now time.Duration) bool {
	node := t.oldest
	if node == nil || node.expiry > now {
		return false
	}
	if mapKey := (retiredKey{node.keyHash, node.fragment.Version}); t.byVersion[mapKey] == node {
		delete(t.byVersion, mapKey)
	}
	t.oldest, node.sibling, node.next = node.next, nil, nil
	return true
}

// expire reports whether fragments remain. It holds the lock for one removal at a time.
func (t *retiredTable) expire(now time.Duration) bool {
	for {
		t.mutex.Lock()
		isRemoved, isEmpty := t.removeOldest(now), t.oldest == nil
		t.mutex.Unlock()
		if !isRemoved {
			return !isEmpty
		}
	}
}

// AppendFragments appends the readable fragments of version to fragments, one per index: those of
// state, which is the state of key, and the retired ones. Reading a fragment more than a grace
// period after it was retired or moved may fail with ErrNotFound.
func (s *Store) AppendFragments(fragments []protocol.Fragment, key string, state *protocol.KeyState, version protocol.VersionID) []protocol.Fragment {
	var found protocol.SlotSet
	for index := range state.Fragments {
		if fragment := &state.Fragments[index]; fragment.Version == version {
			fragments = append(fragments, *fragment)
			found.Add(fragment.Index)
		}
	}
	mapKey := retiredKey{maphash.String(s.retired.seed, key), version}
	s.retired.mutex.RLock()
	defer s.retired.mutex.RUnlock()
	for node := s.retired.byVersion[mapKey]; node != nil && node.expiry > s.getUptime(); node = node.sibling {
		if !found.Contains(node.fragment.Index) {
			fragments = append(fragments, node.fragment)
			found.Add(node.fragment.Index)
		}
	}
	return fragments
}

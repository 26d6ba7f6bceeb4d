package engine

import (
	"hash/maphash"
	"sync"
	"sync/atomic"
	"time"

	"ecstore/internal/protocol"
)

const minRetiredCapacity = 64

// retiredKey has the hash of the key, not the key: reads verify the identity of a record anyway.
type retiredKey struct {
	keyHash uint64
	version protocol.VersionID
}

type retiredFragment struct {
	fragment protocol.Fragment
	// hash is that of the retiredKey.
	hash   uint64
	expiry time.Duration
	// previous is the number of the previous fragment in the same bucket.
	previous uint64
}

// retiredTable holds the fragments that left their key state less than a grace period ago. It is
// separate from the entries so that lookups cost the same on a key with thousands of them.
//
// Fragments are numbered from 1 and kept in a ring buffer. A hash chain ends at the first number
// that has expired, so an expiry updates no chain, and the garbage collector has nothing to scan.
type retiredTable struct {
	seed maphash.Seed
	// durableExpiries has, by the first byte of a version ID, the latest expiry of a fragment whose
	// version is or may become that of its key's marker. Few are, so nearly every read needs no lookup.
	durableExpiries [256]atomic.Int64

	mutex sync.RWMutex
	// ring and buckets have the same length, a power of two or 0.
	ring    []retiredFragment
	buckets []uint64
	// The ring holds the numbers above lastExpired, up to lastAdded.
	lastExpired, lastAdded uint64
}

func (t *retiredTable) hashVersion(key string, version protocol.VersionID) uint64 {
	return maphash.Comparable(t.seed, retiredKey{maphash.String(t.seed, key), version})
}

func (t *retiredTable) getIndex(number uint64) uint64 { return number & uint64(len(t.ring)-1) }

// add takes the version of the marker that the key has after retiring fragments.
func (t *retiredTable) add(key string, durable protocol.Version, fragments []protocol.Fragment, now, expiry time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for index := range fragments {
		if t.lastAdded-t.lastExpired == uint64(len(t.ring)) && !t.removeOldest(now) {
			t.resize(max(minRetiredCapacity, 2*len(t.ring)))
		}
		if f := &fragments[index]; f.Timestamp.IsZero() || f.GetVersion().Compare(durable) >= 0 {
			latest := &t.durableExpiries[f.Version[0]]
			latest.Store(max(latest.Load(), int64(expiry)))
		}
		t.lastAdded++
		t.link(t.lastAdded, &retiredFragment{fragment: fragments[index], hash: t.hashVersion(key, fragments[index].Version), expiry: expiry})
	}
}

// link requires t.mutex, as do the next two functions.
func (t *retiredTable) link(number uint64, node *retiredFragment) {
	bucket := &t.buckets[t.getIndex(node.hash)]
	node.previous, *bucket = *bucket, number
	t.ring[t.getIndex(number)] = *node
}

func (t *retiredTable) resize(capacity int) {
	previous := t.ring
	t.ring, t.buckets = make([]retiredFragment, capacity), make([]uint64, capacity)
	for number := t.lastExpired + 1; number <= t.lastAdded; number++ {
		t.link(number, &previous[number&uint64(len(previous)-1)])
	}
}

// removeOldest reports whether the oldest fragment had expired.
func (t *retiredTable) removeOldest(now time.Duration) bool {
	if t.lastExpired == t.lastAdded || t.ring[t.getIndex(t.lastExpired+1)].expiry > now {
		return false
	}
	t.lastExpired++
	return true
}

// expire reports whether fragments remain.
func (t *retiredTable) expire(now time.Duration) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for t.removeOldest(now) {
	}
	switch count := int(t.lastAdded - t.lastExpired); {
	case count == 0:
		t.resize(0)
	case 8*count < len(t.ring) && len(t.ring) > minRetiredCapacity:
		t.resize(len(t.ring) / 2)
	}
	return t.lastAdded != t.lastExpired
}

// AppendFragments appends the readable fragments of version to fragments, one per index: those of
// state, which is the state of key, and the retired ones. Reading a fragment more than a grace
// period after it was retired may fail with ErrNotFound.
func (s *Store) AppendFragments(fragments []protocol.Fragment, key string, state *protocol.KeyState, version protocol.VersionID) []protocol.Fragment {
	var found protocol.SlotSet
	for index := range state.Fragments {
		if fragment := &state.Fragments[index]; fragment.Version == version {
			fragments = append(fragments, *fragment)
			found.Add(fragment.Index)
		}
	}
	if expiry := s.retired.durableExpiries[version[0]].Load(); version == state.State.ID.Version.ID && (expiry == 0 || expiry <= int64(s.getUptime())) {
		return fragments
	}
	return s.retired.appendFragments(fragments, found, key, version, s.getUptime())
}

// move changes the location of a retired fragment, and returns its expiry, or 0 if none is at source.
func (t *retiredTable) move(key string, version protocol.VersionID, source, destination protocol.Location) time.Duration {
	hash := t.hashVersion(key, version)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if len(t.ring) == 0 {
		return 0
	}
	for number := t.buckets[t.getIndex(hash)]; number > t.lastExpired; number = t.ring[t.getIndex(number)].previous {
		if node := &t.ring[t.getIndex(number)]; node.fragment.Location == source {
			node.fragment.Location = destination
			return node.expiry
		}
	}
	return 0
}

// getExpiry returns 0 if no retired fragment is at location.
func (t *retiredTable) getExpiry(key string, version protocol.VersionID, location protocol.Location) time.Duration {
	return t.move(key, version, location, location)
}

// appendFragments skips the indexes in found.
func (t *retiredTable) appendFragments(fragments []protocol.Fragment, found protocol.SlotSet, key string, version protocol.VersionID, now time.Duration) []protocol.Fragment {
	hash := t.hashVersion(key, version)
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	if len(t.ring) == 0 {
		return fragments
	}
	for number := t.buckets[t.getIndex(hash)]; number > t.lastExpired; {
		node := &t.ring[t.getIndex(number)]
		if node.hash == hash && node.fragment.Version == version && !found.Contains(node.fragment.Index) && node.expiry > now {
			fragments = append(fragments, node.fragment)
			found.Add(node.fragment.Index)
		}
		number = node.previous
	}
	return fragments
}

package protocol

import (
	"maps"
	"sync"
	"time"
)

// maxUnlistedFragments bounds the memory of one UnlistedFragments. Further fragments are collected later.
const maxUnlistedFragments = 4096

// UnlistedFragments holds the abandoned fragments of one partition that a server still stores, but omits from its inventories.
// A restored disk can bring back their marker at any time, and a write-back relies on a listed fragment for up to a deadline.
// It is safe for concurrent use.
type UnlistedFragments struct {
	mutex sync.RWMutex
	// since holds the uptime from which no inventory has listed a landing.
	since map[landingID]time.Duration
	// nextEviction is the uptime from which a full set evicts the landings that something else has removed.
	nextEviction time.Duration
}

type landingID struct {
	InventoryEntry
	landed Instant
}

func (f *Fragment) getLandingID() landingID {
	return landingID{InventoryEntry{f.Version, f.Index}, f.Landed}
}

// Add returns the uptime from which f has been unlisted. If the set is full, that is the present one.
func (u *UnlistedFragments) Add(f *Fragment, readClock func() Instant, timing Timing) time.Duration {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if since, isUnlisted := u.since[f.getLandingID()]; isUnlisted {
		return since
	}
	now := readClock().Uptime
	if u.since == nil {
		u.since = make(map[landingID]time.Duration)
	}
	if len(u.since) < maxUnlistedFragments {
		u.since[f.getLandingID()] = now
	} else if now >= u.nextEviction {
		maps.DeleteFunc(u.since, func(_ landingID, since time.Duration) bool { return now-since > timing.ReclaimAge })
		u.nextEviction = now + timing.Deadline
	}
	return now
}

// Remove lists f again, if it still exists. u may be nil.
func (u *UnlistedFragments) Remove(f *Fragment) {
	if u == nil {
		return
	}
	u.mutex.Lock()
	defer u.mutex.Unlock()
	delete(u.since, f.getLandingID())
	if len(u.since) == 0 {
		u.since = nil
	}
}

// Contains reports whether f is unlisted. u may be nil.
func (u *UnlistedFragments) Contains(f *Fragment) bool {
	if u == nil {
		return false
	}
	u.mutex.RLock()
	defer u.mutex.RUnlock()
	_, isUnlisted := u.since[f.getLandingID()]
	return isUnlisted
}

// String keeps the address of u out of the simulator's traces.
func (u *UnlistedFragments) String() string { return "unlisted fragments" }

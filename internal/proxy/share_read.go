package proxy

import (
	"hash/maphash"
	"sync"
	"time"

	"ecstore/internal/object"
)

// maxRoundsPerKey reads of one key run at a time. More than one keeps a slow one from delaying
// those behind it, and leaves keys that are merely warm without any wait. Reads of a contended key get
// one, since each of their rounds fetches a new version.
const maxRoundsPerKey = 2

// readSharer lets concurrent reads of a hot key share a round of backend requests. A read joins only a round
// of which no server has a request, and returns after it, so every vote lies within its own duration. The first member of a round
// runs it, and the others take its result. journal/read-fan-out.md has the gain.
type readSharer struct {
	// slots is a direct-mapped table. A key whose slot is taken by another is not shared.
	slots [shareSlotCount]readSlot
}

type readSlot struct {
	mutex sync.Mutex
	// running counts the rounds of key in progress, and the waiting one once isLeaderResumed is set.
	running         int32
	isLeaderResumed bool
	streak          overwriteStreak
	key             string
	// first and last are the ends of the list of the members that wait for the next round.
	first, last *roundMember
	// staged, if not nil, is the first member of a running round whose requests may still wait for their sweep.
	staged *roundMember
	// timer limits that wait to maxShareDelay.
	timer *time.Timer
}

// roundMember is the part of a pendingGet that the first member of its round may change.
type roundMember struct {
	resumer object.Resumer
	step    getStep
	// slot is not nil for the first member of a round, until endRound.
	slot *readSlot
	next *roundMember
	// run is set by offerRound.
	run    stagedRun
	result object.Object
	err    error
}

// stagedRun is a coordinator.Run.
type stagedRun interface{ IsUnsent() bool }

// joinRound returns false if member may read at once. Otherwise member is resumed at stepLeadRound or, after the
// round of another, at stepReturn or stepStartRead. A member that reads must then call endRound.
func (s *readSharer) joinRound(key string, member *roundMember) (isWaiting bool) {
	slot := &s.slots[maphash.String(shareSeed, key)%shareSlotCount]
	slot.mutex.Lock()
	defer slot.mutex.Unlock()
	if slot.key != key {
		if slot.running > 0 {
			return false
		}
		slot.key = key
		slot.streak.reset()
	}
	if slot.staged != nil && !slot.staged.run.IsUnsent() {
		slot.staged = nil
	}
	switch {
	case slot.staged != nil:
		member.next, slot.staged.next = slot.staged.next, member
	case slot.first != nil:
		slot.last.next, slot.last = member, member
	case slot.running == 0 || slot.running < maxRoundsPerKey && !slot.streak.isContended():
		slot.running++
		member.slot = slot
		return false
	default:
		member.slot, member.step = slot, stepLeadRound
		slot.first, slot.last = member, member
		if slot.timer == nil {
			slot.timer = time.AfterFunc(maxShareDelay, slot.startOverdueRound)
		} else {
			slot.timer.Reset(maxShareDelay)
		}
	}
	return true
}

// startOverdueRound starts the waiting round beside the running ones. A call for an earlier round only starts this one early.
func (s *readSlot) startOverdueRound() {
	s.mutex.Lock()
	s.running++
	s.finishRoundAndUnlock()
}

// finishRoundAndUnlock passes the count of a running round to the waiting one, if that has none.
func (s *readSlot) finishRoundAndUnlock() {
	leader := s.first
	if leader == nil || s.isLeaderResumed {
		s.running--
		s.mutex.Unlock()
		return
	}
	s.isLeaderResumed = true
	s.timer.Stop()
	s.mutex.Unlock()
	leader.resumer.Resume()
}

// closeRound must precede the first request of a member at stepLeadRound. Reads can join its round until then.
func (m *roundMember) closeRound() {
	m.slot.mutex.Lock()
	defer m.slot.mutex.Unlock()
	m.slot.first, m.slot.last, m.slot.isLeaderResumed = nil, nil, false
}

// offerRound lets reads join the round of m for as long as its run, which has started, is unsent. The run must stay valid until endRound.
func (m *roundMember) offerRound(run stagedRun) {
	if m.slot != nil && run.IsUnsent() {
		m.slot.mutex.Lock()
		defer m.slot.mutex.Unlock()
		m.run, m.slot.staged = run, m
	}
}

// getStreak returns nil for a member that reads alone.
func (m *roundMember) getStreak() *overwriteStreak {
	if m.slot == nil {
		return nil
	}
	return &m.slot.streak
}

// endRound starts the next round of the key, and passes the result of m to the other members. It does nothing for a member that reads alone.
func (m *roundMember) endRound() {
	if m.slot == nil {
		return
	}
	m.slot.mutex.Lock()
	if m.slot.staged == m {
		m.slot.staged = nil
	}
	m.slot.finishRoundAndUnlock()
	for m.slot = nil; m.next != nil; {
		member := m.next
		m.next, member.next = member.next, nil
		if m.result.Body != nil {
			member.step = stepStartRead // A stream has one reader.
		} else {
			member.step, member.result, member.err = stepReturn, m.result, m.err
			m.result.Bytes.Retain(1)
		}
		member.resumer.Resume()
	}
}

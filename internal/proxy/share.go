package proxy

import (
	"hash/maphash"
	"sync"
	"time"

	"ecstore/internal/object"
)

const (
	// maxRoundsPerKey reads of one key run at a time. More than one keeps a slow read from delaying
	// those behind it, and leaves keys that are merely warm without any wait. A contended key gets one,
	// since each of its rounds fetches a new version.
	maxRoundsPerKey = 2
	// maxShareDelay bounds the wait for a running round, which in an outage lasts a whole deadline.
	maxShareDelay  = 100 * time.Millisecond
	shareSlotCount = 4096
)

// readSharer lets concurrent reads of a hot key share their backend requests. A read joins only a
// round that has not begun, so every reply that it relies on was sent after the read began.
type readSharer struct {
	seed maphash.Seed
	// slots is a direct-mapped table. A key whose slot is taken by another is not shared.
	slots [shareSlotCount]shareSlot
}

type shareSlot struct {
	mutex sync.Mutex
	key   string
	// running counts the rounds of key in progress, and next is the one that waits for them.
	running int
	next    *sharedRound
	streak  overwriteStreak
}

type sharedRound struct {
	// start wakes the read that runs the round, and done those that joined it.
	start, done chan struct{}
	joinCount   int
	result      object.Object
	err         error
}

// shareRead returns the result of a call of read, by this or another goroutine, that began after
// shareRead did.
func (s *readSharer) shareRead(key string, read func(*overwriteStreak) (object.Object, error)) (object.Object, error) {
	slot := &s.slots[maphash.String(s.seed, key)%shareSlotCount]
	slot.mutex.Lock()
	switch round := slot.next; {
	case slot.running > 0 && slot.key != key:
		slot.mutex.Unlock()
		return read(nil)
	case slot.running == 0 || slot.running < maxRoundsPerKey && !slot.streak.isContended():
		if slot.key != key {
			slot.key = key
			slot.streak.reset()
		}
		slot.running++
		slot.mutex.Unlock()
		defer slot.finishRound()
		return read(&slot.streak)
	case round != nil:
		round.joinCount++
		slot.mutex.Unlock()
		if <-round.done; round.result.Body != nil {
			return read(nil) // A stream has one reader.
		}
		return round.result, round.err
	}
	round := &sharedRound{start: make(chan struct{}), done: make(chan struct{})}
	slot.next = round
	slot.mutex.Unlock()
	slot.awaitStart(round)
	defer slot.finishRound()
	defer close(round.done)
	round.result, round.err = read(&slot.streak)
	round.result.Bytes.Retain(round.joinCount)
	return round.result, round.err
}

// awaitStart returns when round has started: in place of another one, or beside them after maxShareDelay.
func (s *shareSlot) awaitStart(round *sharedRound) {
	timer := time.NewTimer(maxShareDelay)
	defer timer.Stop()
	select {
	case <-round.start:
	case <-timer.C:
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if s.next == round {
			s.next = nil
			s.running++
		}
	}
}

// finishRound closes the next round to further reads, and starts it.
func (s *shareSlot) finishRound() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.next == nil {
		s.running--
		return
	}
	close(s.next.start)
	s.next = nil
}

package proxy

import (
	"errors"
	"hash/maphash"
	"sync"
	"time"

	"ecstore/internal/object"
)

const (
	// maxShareDelay bounds the wait for a running round, which in an outage lasts a whole deadline.
	maxShareDelay  = 100 * time.Millisecond
	shareSlotCount = 4096
)

var (
	shareSeed        = maphash.MakeSeed()
	errRoundPanicked = errors.New("the operation that ran for this one panicked")
)

// sharer lets concurrent changes of one kind on a hot key share a round of backend requests. A change joins only a round
// that has not begun, and returns after it, so the round lies within its own duration. The last member runs, and
// overwrites the others at the instant at which they take effect. journal/shared-writes.md has the gain.
type sharer struct {
	// maxProbeDelay is how long changes wait for the client of another. It defaults to maxLocalProbeDelay.
	maxProbeDelay time.Duration
	// slots is a direct-mapped table. A key whose slot is taken by another is not shared.
	slots [shareSlotCount]shareSlot
}

type shareSlot struct {
	mutex sync.Mutex
	key   string
	// running counts the rounds of key in progress, and next is the one that waits for them.
	running int
	next    *sharedRound
}

type sharedRound struct {
	// memberCount is final once start is closed, and headers and err once done is.
	start, done chan struct{}
	// probeOverdue is closed once the change that runs has waited sharer.maxProbeDelay for its client.
	probeOverdue chan struct{}
	memberCount  int
	timer        *time.Timer
	headers      string
	err          error
}

// writeFunc runs a change, and returns the headers that it has stored.
type writeFunc func(object.Client) (headers string, _ error)

// joinRound returns the result of a call of write, by this or another goroutine, that began after joinRound did.
func (s *sharer) joinRound(key string, client object.Client, write writeFunc) (headers string, _ error) {
	slot := &s.slots[maphash.String(shareSeed, key)%shareSlotCount]
	slot.mutex.Lock()
	switch {
	case slot.running == 0:
		slot.key, slot.running = key, 1
		slot.mutex.Unlock()
		return s.runRound(slot, nil, client, write)
	case slot.key != key:
		slot.mutex.Unlock()
		return write(client)
	case slot.next == nil:
		round := &sharedRound{start: make(chan struct{}), done: make(chan struct{}), probeOverdue: make(chan struct{}), err: errRoundPanicked}
		slot.next, round.timer = round, time.AfterFunc(maxShareDelay, func() { slot.startOverdueRound(round) })
	}
	round := slot.next
	round.memberCount++
	position := round.memberCount
	slot.mutex.Unlock()
	<-round.start
	if position != round.memberCount {
		select {
		case <-round.done:
			return round.headers, round.err
		case <-round.probeOverdue:
			return write(client) // The client of the next round may be distant too.
		}
	}
	round.timer.Stop()
	defer close(round.done)
	round.headers, round.err = s.runRound(slot, round, client, write)
	return round.headers, round.err
}

// shareChange is joinRound for a change that replaces everything that an earlier one of its kind has set.
// If the client of the change that runs has disconnected, or its piece was late, the others take another round.
func (s *sharer) shareChange(key string, client object.Client, change func(object.Client) error) error {
	_, err := s.shareWrite(key, client, func(client object.Client) (string, error) { return "", change(client) })
	return err
}

// shareWrite is shareChange that also returns the headers which the write of the round has stored.
func (s *sharer) shareWrite(key string, client object.Client, write writeFunc) (headers string, _ error) {
	for hasRun := false; ; {
		headers, err := s.joinRound(key, client, func(client object.Client) (string, error) {
			hasRun = true
			return write(client)
		})
		if hasRun || !errors.Is(err, object.ErrAbandoned) && !errors.Is(err, errLateLanding) {
			return headers, err
		}
	}
}

// startOverdueRound starts round beside the running ones, unless it has already replaced one.
func (s *shareSlot) startOverdueRound(round *sharedRound) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.next == round {
		s.running++
		s.startNextRoundLocked()
	}
}

func (s *shareSlot) finishRound() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.next == nil {
		s.running--
	} else {
		s.startNextRoundLocked()
	}
}

func (s *shareSlot) startNextRoundLocked() {
	close(s.next.start)
	s.next = nil
}

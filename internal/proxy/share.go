package proxy

import (
	"errors"
	"hash/maphash"
	"sync"
	"time"

	"ecstore/internal/object"
)

const (
	// maxRoundsPerKey reads of one key run at a time. More than one keeps a slow one from delaying
	// those behind it, and leaves keys that are merely warm without any wait. Reads of a contended key get
	// one, since each of their rounds fetches a new version, and so do changes.
	maxRoundsPerKey = 2
	// maxShareDelay bounds the wait for a running round, which in an outage lasts a whole deadline.
	maxShareDelay  = 100 * time.Millisecond
	shareSlotCount = 4096
)

var (
	shareSeed        = maphash.MakeSeed()
	errRoundPanicked = errors.New("the operation that ran for this one panicked")
)

// sharer lets concurrent operations of one kind on a hot key share a round of backend requests. An operation
// joins only a round that has not begun, and returns after it, so the round lies within its own duration.
// Of reads, the first runs and the others take its result. Of changes, the last runs, and overwrites the others
// at the instant at which they take effect. journal/shared-writes.md has the gain.
type sharer struct {
	isForChanges bool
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
	// memberCount is final once start is closed, and result and err once done is.
	start, done chan struct{}
	// probeOverdue is closed once the change that runs has waited maxSharedProbeDelay for its client. It is nil for reads.
	probeOverdue chan struct{}
	memberCount  int
	timer        *time.Timer
	result       object.Object
	err          error
}

// shareRound returns the result of a call of run, by this or another goroutine, that began after shareRound did.
func (s *sharer) shareRound(key string, run func(*overwriteStreak) (object.Object, error)) (object.Object, error) {
	return s.joinRound(key, func(streak *overwriteStreak, _ *sharedRound) (object.Object, error) { return run(streak) })
}

// joinRound is shareRound that also passes run its round, which is nil for an operation that runs at once or alone.
func (s *sharer) joinRound(key string, run func(*overwriteStreak, *sharedRound) (object.Object, error)) (object.Object, error) {
	slot := &s.slots[maphash.String(shareSeed, key)%shareSlotCount]
	slot.mutex.Lock()
	switch {
	case slot.running > 0 && slot.key != key:
		slot.mutex.Unlock()
		return run(nil, nil)
	case slot.running == 0 || slot.running < maxRoundsPerKey && !s.isForChanges && !slot.streak.isContended():
		if slot.key != key {
			slot.key = key
			slot.streak.reset()
		}
		slot.running++
		slot.mutex.Unlock()
		defer slot.finishRound()
		return run(&slot.streak, nil)
	case slot.next == nil:
		round := &sharedRound{start: make(chan struct{}), done: make(chan struct{}), err: errRoundPanicked}
		if s.isForChanges {
			round.probeOverdue = make(chan struct{})
		}
		slot.next, round.timer = round, time.AfterFunc(maxShareDelay, func() { slot.startOverdueRound(round) })
	}
	round := slot.next
	round.memberCount++
	position := round.memberCount
	slot.mutex.Unlock()
	if !s.waitForAdmission(round, position) {
		select {
		case <-round.done:
		case <-round.probeOverdue:
			return run(nil, nil) // The client of the next round may be unreachable too.
		}
		if round.result.Body != nil {
			return run(nil, nil) // A stream has one reader.
		}
		return round.result, round.err
	}
	round.timer.Stop()
	defer slot.finishRound()
	defer close(round.done)
	round.result, round.err = run(&slot.streak, round)
	round.result.Bytes.Retain(round.memberCount - 1)
	return round.result, round.err
}

// waitForAdmission reports whether the member at position, counted from 1, runs round. If so, round has started.
func (s *sharer) waitForAdmission(round *sharedRound, position int) bool {
	if !s.isForChanges && position > 1 {
		return false
	}
	<-round.start
	return !s.isForChanges || position == round.memberCount
}

// shareChange is shareRound for a change that replaces everything that an earlier one of its kind has set.
// If the client of the change that runs has disconnected, or its piece was late, the others take another round.
func (s *sharer) shareChange(key string, client object.Client, change func(object.Client) error) error {
	_, err := s.shareWrite(key, client, func(client object.Client) (string, error) { return "", change(client) })
	return err
}

// shareWrite is shareChange that also returns the headers which the write of the round has stored.
func (s *sharer) shareWrite(key string, client object.Client, write func(object.Client) (headers string, _ error)) (headers string, _ error) {
	for hasRun := false; ; {
		result, err := s.joinRound(key, func(_ *overwriteStreak, round *sharedRound) (result object.Object, err error) {
			hasRun = true
			result.Headers, err = write(wrapClient(client, round))
			return result, err
		})
		if hasRun || !errors.Is(err, object.ErrAbandoned) && !errors.Is(err, errLateLanding) {
			return result.Headers, err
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

package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ecstore/internal/protocol"
)

//mutation:requires a finished ballot ends a guard
func TestOnlyFirstUpdateAfterAbandonedExpiryTakesABallot(t *testing.T) {
	runScript(t, func(s *script) {
		accepts := s.hold(acceptsTo(allSlots))
		s.beginExpiry(0)
		s.proxies[0].crash()
		s.proxies[0].restart()
		accepts.discard()
		s.change(1, requestUpdateTags)
		ballots := s.hold(requestsTo(protocol.RequestBallot, allSlots))
		update := s.change(1, requestUpdateTags)
		require.Empty(s.t, ballots.held)
		s.requireVersion(s.v1, update)
	})
}

// Four servers have missed the expiry, and show the finished ballot of the PUT before it.
//
//mutation:requires 10 servers must show the end of a guarding ballot
func TestOlderFinishedBallotEndsNoGuard(t *testing.T) {
	runScript(t, func(s *script) {
		s.v1 = s.requireOutcome(s.beginIf(0, requestPut, s.v1), outcomeSuccess)
		lost := s.hold(s.via(0, requestsTo(protocol.RequestBallot, span(0, 3))), s.via(0, commitsTo(allSlots)))
		s.beginExpiry(0)
		s.proxies[0].crash()
		s.proxies[0].restart()
		lost.discard()
		s.setLag(span(10, 13), 2*s.config.fsyncDelay)
		s.requireOutcome(s.begin(1, requestUpdateTags), outcomeNotFound)
		s.requireNotFound()
	})
}

//mutation:requires an update waits for the ballot of another
func TestOverlappingUpdatesAfterAnAbandonedExpiryShareABallot(t *testing.T) {
	runScript(t, func(s *script) {
		accepts := s.hold(acceptsTo(allSlots))
		s.beginExpiry(0)
		s.crashProxy(0)
		accepts.discard()
		var updates []*clientRequest
		for index := range 400 {
			updates = append(updates, s.newRequest(requestUpdateTags, s.key))
			s.proxies[index%2].startRequest(updates[index])
			s.wait(time.Millisecond)
		}
		for _, update := range updates {
			s.requireOutcome(update, outcomeSuccess)
			require.Less(s.t, update.ended-update.started, 250*time.Millisecond)
		}
	})
}

//mutation:requires an update resolves an open guard before its commit
func TestTagsThatLoseToAnExpiryAreNeverReadable(t *testing.T) {
	runScript(t, requireExpiryHidesConcurrentTags)
}

func requireExpiryHidesConcurrentTags(s *script) {
	tombstones := s.hold(func(m *message) bool {
		return commitsTo(allSlots)(m) && m.call.request.State.ID.Version != s.v1.version
	})
	expiry, update := s.beginExpiry(0), s.begin(1, requestUpdateTags)
	s.requireData(s.v1)
	tombstones.release()
	s.requireOutcome(expiry, outcomeSuccess)
	s.requireOutcome(update, outcomeNotFound)
}

// observeReservation runs the first attempt of an expiry that meets a reserved update, and waits until the second is due.
func (s *script) observeReservation(proxyIndex int) {
	s.requireFailure(s.beginExpiry(proxyIndex), protocol.ErrContended)
	s.wait(timing.GetDeadlineWait())
}

//mutation:requires a condition on metadata yields to a reserved update
func TestExpiryYieldsToAReservedUpdateForAMinute(t *testing.T) {
	runScript(t, func(s *script) {
		s.interrupt(requestUpdateTags, allSlots, 0)
		s.requireFailure(s.beginExpiry(1), protocol.ErrContended)
		s.wait(time.Minute)
		s.observeReservation(1)
		s.requireOutcome(s.beginExpiry(1), outcomeSuccess)
	})
}

//mutation:requires a condition on metadata passes a reserved update only with 14 promises
func TestExpiryYieldsToTheHiddenMarkersOfAnUpdate(t *testing.T) {
	runScript(t, func(s *script) {
		update := s.interrupt(requestUpdateTags, allSlots, span(0, 3))
		s.stop(span(0, 3))
		s.wait(2 * time.Minute)
		s.observeReservation(1)
		s.requireFailure(s.beginExpiry(1), protocol.ErrContended)
		s.restart(span(0, 3))
		s.requireConvergence()
		s.requireVersion(s.v1, update)
	})
}

//mutation:requires a prepare beside an old reserved update waits for slow slots
func TestExpiryWaitsForASlowSlotBesideAnOldReservedUpdate(t *testing.T) {
	runScript(t, func(s *script) {
		s.interrupt(requestUpdateTags, allSlots, 0)
		s.wait(time.Minute)
		s.observeReservation(1)
		s.setLag(only(13), 150*time.Millisecond)
		s.requireOutcome(s.beginExpiry(1), outcomeSuccess)
	})
}

// The prepare ends at the reply timeout without one slot, whose promise then arrives during the second read of the base.
func TestExpiryYieldsToASlotThatPromisesAfterThePrepare(t *testing.T) {
	runScript(t, func(s *script) {
		s.interrupt(requestUpdateTags, allSlots, 0)
		s.wait(2 * time.Minute)
		s.observeReservation(1)
		// A promise of a server that is catching up requires the second read.
		s.hold(func(m *message) bool { return m.scan != nil })
		s.restart(only(0))
		s.wait(time.Second)
		promise := s.hold(s.via(1, func(m *message) bool {
			return repliesFrom(only(13))(m) && m.call.request.Kind == protocol.RequestBallot
		}))
		reads := s.hold(s.via(1, func(m *message) bool { return requestsTo(protocol.RequestRead, allSlots)(m) && len(promise.held) > 0 }))
		expiry := s.beginExpiry(1)
		s.waitUntil("the second read begins", func() bool { return len(reads.held) > 0 })
		promise.release()
		reads.release()
		s.requireFailure(expiry, protocol.ErrContended)
		require.Equal(s.t, 2, s.counters[reasonGuardedMetadata])
		s.requireOutcome(s.beginExpiry(1), outcomeSuccess)
	})
}

//mutation:requires a condition on metadata waits out the deadline of a reserved update
func TestClockStepExposesNoTagsBeforeAnExpiry(t *testing.T) {
	for _, followsFailedUpdate := range []bool{false, true} {
		runScript(t, func(s *script) {
			if followsFailedUpdate {
				s.interrupt(requestUpdateTags, allSlots, 0)
				s.wait(2 * time.Minute)
				s.observeReservation(0)
			}
			markers := s.hold(s.via(1, commitsTo(allSlots)))
			update := s.begin(1, requestUpdateTags)
			s.crashProxy(1)
			s.stepServerClocks(2 * time.Minute)
			tombstones := s.hold(s.via(0, commitsTo(allSlots)))
			expiry := s.beginExpiry(0)
			markers.release()
			head := s.change(1, requestHead)
			tombstones.release()
			require.Equal(s.t, update.id, head.observedValues[protocol.RegisterTags])
			s.requireFailure(expiry, protocol.ErrContended)
		})
	}
}

// A server loses the only marker of a failed update, and gets that disk back while the tombstone of an interrupted expiry is chosen.
// The guarantees state this limit.
func TestOldDiskShowsOnlyUnacknowledgedTagsBeforeAnExpiry(t *testing.T) {
	runScript(t, func(s *script) {
		update := s.interrupt(requestUpdateTags, allSlots, span(0, 0))
		withMarker := s.now
		s.wait(time.Second)
		s.wipeDisks(span(0, 0))
		s.wait(2 * time.Minute)
		s.observeReservation(0)
		tombstones := s.hold(s.via(0, commitsTo(allSlots)))
		s.beginExpiry(0)
		s.crashProxy(0)
		tombstones.discard()
		s.restoreDisks(span(0, 0), withMarker)
		s.waitForVoters(allSlots)
		ballots := s.hold(requestsTo(protocol.RequestBallot, allSlots))
		s.enableRepair()
		s.wait(time.Minute)
		head := s.begin(1, requestHead)
		ballots.discard()
		s.wait(2 * time.Minute)
		later := s.begin(1, requestHead)
		require.Equal(s.t, outcomeDisconnected, update.outcome)
		s.requireState(head, s.v1, update)
		s.requireOutcome(later, outcomeNotFound)
		s.key.history = nil // It is not linearizable for the same reason.
	})
}

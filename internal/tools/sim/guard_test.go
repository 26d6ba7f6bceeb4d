package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ecstore/internal/protocol"
	"ecstore/internal/testutil/knownissue"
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
		s.requireOutcome(s.begin(1, requestUpdateTags), outcomeRefused)
		s.requireNotFound()
	})
}

//mutation:requires an update waits for the ballot of another
func TestOverlappingUpdatesAfterAnAbandonedExpiryShareABallot(t *testing.T) {
	for _, usesReservations := range []bool{false, true} {
		runScript(t, func(s *script) {
			s.clients.usesServerClocks, s.clients.usesReservations = true, usesReservations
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
}

//mutation:requires an update resolves an open guard before its commit
func TestTagsThatLoseToAnExpiryAreNeverReadable(t *testing.T) {
	runScript(t, func(s *script) {
		s.clients.usesServerClocks, s.clients.usesReservations = true, true
		tombstones := s.hold(func(m *message) bool {
			return commitsTo(allSlots)(m) && m.call.request.State.ID.Version != s.v1.version
		})
		expiry, update := s.beginExpiry(0), s.begin(1, requestUpdateTags)
		s.requireData(s.v1)
		tombstones.release()
		s.requireOutcome(expiry, outcomeSuccess)
		s.requireOutcome(update, outcomeNotFound)
	})
}

//mutation:requires a condition on metadata yields to a reserved update
func TestExpiryYieldsToAReservedUpdateForAMinute(t *testing.T) {
	runScript(t, func(s *script) {
		s.clients.usesServerClocks, s.clients.usesReservations = true, true
		s.interrupt(requestUpdateTags, allSlots, 0)
		s.requireFailure(s.beginExpiry(1), protocol.ErrContended)
		s.wait(time.Minute)
		s.requireOutcome(s.beginExpiry(1), outcomeSuccess)
	})
}

//mutation:requires a condition on metadata passes a reserved update only with 14 promises
func TestExpiryYieldsToTheHiddenMarkersOfAnUpdate(t *testing.T) {
	runScript(t, func(s *script) {
		s.enableReservations()
		update := s.interrupt(requestUpdateTags, allSlots, span(0, 3))
		s.stop(span(0, 3))
		s.wait(2 * time.Minute)
		s.requireFailure(s.beginExpiry(1), protocol.ErrContended)
		s.restart(span(0, 3))
		s.requireConvergence()
		s.requireVersion(s.v1, update)
	})
}

func TestKnownIssueClockStepExposesTagsBeforeAnExpiry(t *testing.T) {
	runScript(t, func(s *script) {
		s.enableReservations()
		markers := s.hold(s.via(1, commitsTo(allSlots)))
		update := s.begin(1, requestUpdateTags)
		s.crashProxy(1)
		s.stepServerClocks(2 * time.Minute)
		tombstones := s.hold(s.via(0, commitsTo(allSlots)))
		expiry := s.beginExpiry(0)
		markers.release()
		head := s.change(1, requestHead)
		tombstones.release()
		knownissue.ExpectFailure(s.t, func(t assert.TestingT) {
			assert.False(t, head.observedValues[protocol.RegisterTags] == update.id && expiry.outcome == outcomeSuccess)
		})
		s.key.history = nil // It is not linearizable for the same reason.
	})
}

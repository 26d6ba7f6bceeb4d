package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ecstore/internal/protocol"
)

func reservationsTo(slots protocol.SlotSet) matcher {
	return requestsTo(protocol.RequestReserve, slots)
}

// failWithClockSkew lets a change fail with its marker on slots, while the clocks of all servers are ahead by skew.
func (s *script) failWithClockSkew(kind requestKind, slots protocol.SlotSet, skew time.Duration) *clientRequest {
	s.stepServerClocks(skew)
	defer s.stepServerClocks(-skew)
	return s.interrupt(kind, allSlots, slots)
}

//mutation:requires a version exceeds the reserved ones
func TestFailedChangeWithWrongClocksReplacesNoLaterPut(t *testing.T) {
	runAtBothVersions(t, func(s *script, kind requestKind) {
		failed := s.failWithClockSkew(kind, span(0, 3), time.Minute)
		require.Equal(s.t, span(0, 3), s.findMarkers(failed))
		s.stop(span(0, 3))
		later := s.change(1, requestPut)
		s.restart(span(0, 3))
		s.requireConvergence()
		s.requireData(later)
		require.Zero(s.t, s.findSlots(func(_ *server, state *protocol.KeyState) bool { return state.Consensus != nil }))
	})
}

//mutation:requires an update exceeds the reserved ones
func TestFailedUpdateWithWrongClocksReplacesNoLaterUpdate(t *testing.T) {
	runScript(t, func(s *script) {
		s.config.usesFastReads = true
		s.failWithClockSkew(requestUpdateTags, span(0, 3), time.Minute)
		s.interrupt(requestPut, allSlots, 0) // Its reservation must not replace that of the update.
		s.stop(span(0, 3))
		later := s.change(1, requestUpdateTags)
		s.restart(span(0, 3))
		s.requireConvergence()
		s.requireVersion(s.v1, later)
	})
}

// Slots 9 to 13 lack the reservation, and would be a quorum for the later change.
//
//mutation:requires a reservation needs 10 slots
func TestChangeWithNineReservationsSendsNoMarker(t *testing.T) {
	runAtBothVersions(t, func(s *script, kind requestKind) {
		s.config.usesFastReads = true
		lost := s.hold(reservationsTo(span(9, 13)))
		refused := s.requireOutcome(s.begin(0, kind), outcomeRefused)
		lost.discard()
		s.settle()
		require.Zero(s.t, s.findMarkers(refused)|s.findFragments(refused))
		s.requireData(s.v1)
	})
}

// Slots 9 to 13 answer the later DELETE first. Only slot 9 has stored the reservation, and has since lost its disk.
func TestCatchUpRestoresReservation(t *testing.T) {
	runScript(t, func(s *script) {
		lost := s.hold(reservationsTo(span(10, 13)))
		s.failWithClockSkew(requestPut, only(0), time.Hour)
		lost.discard()
		s.stop(only(0))
		s.wipeDisks(only(9))
		s.waitForVoters(only(9))
		s.setLag(span(1, 8), 2*time.Millisecond)
		s.change(1, requestDelete)
		s.restart(only(0))
		s.requireConvergence()
		s.requireNotFound()
	})
}

//mutation:requires the client is checked after the reservation
func TestClientDisconnectsDuringReservation(t *testing.T) {
	runAtBothVersions(t, func(s *script, kind requestKind) {
		reservations := s.hold(s.via(0, reservationsTo(allSlots)))
		s.stepServerClocks(time.Minute)
		abandoned := s.begin(0, kind)
		s.stepServerClocks(-time.Minute)
		abandoned.disconnectsAt = s.now
		later := s.change(1, requestPut)
		reservations.release()
		s.requireOutcome(abandoned, outcomeRefused)
		s.requireData(later)
	})
}

//mutation:requires a change waits for the probe of its client
func TestChangeOfClientWhoseFINIsLostReplacesNoLaterPut(t *testing.T) {
	runAtBothVersions(t, func(s *script, kind requestKind) {
		firstRequests := s.hold(s.via(0, landsTo(allSlots)), s.via(0, requestsTo(protocol.RequestRead, allSlots)))
		abandoned := s.begin(0, kind)
		abandoned.disconnectsAt, abandoned.losesFIN = s.now, true
		later := s.change(1, requestPut)
		firstRequests.release()
		s.wait(timing.Deadline)
		s.requireData(later)
		require.ErrorIs(s.t, abandoned.err, protocol.ErrAbandoned, "the changes that share its round need this error for their retry")
	})
}

//mutation:requires a change waits for the probe of its client
func TestCreateOfClientWhoseFINIsLostUndoesNoLaterDelete(t *testing.T) {
	runScript(t, func(s *script) {
		reads := s.hold(s.via(0, requestsTo(protocol.RequestRead, allSlots)))
		abandoned := s.beginIf(0, requestPut, nil)
		abandoned.disconnectsAt, abandoned.losesFIN = s.now, true
		s.change(1, requestDelete)
		reads.release()
		s.wait(timing.Deadline)
		s.requireNotFound()
	})
}

func TestChangeWaitsForDistantClient(t *testing.T) {
	for _, begin := range []func(*script) *clientRequest{
		func(s *script) *clientRequest { return s.begin(0, requestPut) },
		func(s *script) *clientRequest { return s.begin(0, requestDelete) },
		func(s *script) *clientRequest { return s.begin(0, requestUpdateTags) },
		func(s *script) *clientRequest { return s.beginIf(0, requestPut, s.v1) },
	} {
		runScript(t, func(s *script) {
			firstRequests := s.hold(landsTo(allSlots), requestsTo(protocol.RequestRead, allSlots))
			change := begin(s)
			change.losesFIN, change.probeDelay = true, 3*time.Second
			firstRequests.release()
			s.wait(change.probeDelay)
			s.requireOutcome(change, outcomeSuccess)
			require.Greater(s.t, change.ended-change.started, change.probeDelay)
		})
	}
}

// Repair may remove such a marker, and a restored disk may then bring it back.
//
//mutation:requires a reservation stays under an unconfirmed marker
func TestUnconfirmedMarkerKeepsReservation(t *testing.T) {
	runAtBothVersions(t, func(s *script, kind requestKind) {
		failed := s.interrupt(kind, allSlots, span(0, 3))
		require.Equal(s.t, allSlots, s.findSlots(func(_ *server, state *protocol.KeyState) bool {
			return state.Consensus != nil && state.Consensus.Reserved.Write.Version == failed.version
		}))
	})
}

//mutation:requires a conditional change waits for a reserved version
//mutation:requires a conditional change waits for a running writer
func TestConditionalPutWaitsForConcurrentChange(t *testing.T) {
	runAtBothVersions(t, func(s *script, kind requestKind) {
		commits := s.hold(s.via(0, commitsTo(allSlots)))
		change := s.begin(0, kind)
		swap := s.beginIf(1, requestPut, s.v1)
		s.wait(fenceMargin / 2)
		commits.release()
		s.requireOutcome(change, outcomeSuccess)
		s.requireOutcome(swap, map[requestKind]outcome{requestPut: outcomeMismatch, requestDelete: outcomeNotFound}[kind])
	})
}

//mutation:requires a reservation that looks old is awaited too
func TestConditionalPutWaitsForConcurrentChangeAfterClockStep(t *testing.T) {
	runAtBothVersions(t, func(s *script, kind requestKind) {
		commits := s.hold(s.via(0, commitsTo(allSlots)))
		change := s.begin(0, kind)
		s.stepServerClocks(time.Hour)
		ownCommits := s.hold(s.via(1, commitsTo(allSlots)))
		swap := s.beginIf(1, requestPut, s.v1)
		commits.release()
		ownCommits.release()
		s.requireOutcome(change, outcomeSuccess)
		s.requireOutcome(swap, map[requestKind]outcome{requestPut: outcomeMismatch, requestDelete: outcomeNotFound}[kind])
	})
}

//mutation:requires only an earlier reservation requires fences
func TestConditionalPutSucceedsBelowChangeThatReservesLater(t *testing.T) {
	runAtBothVersions(t, func(s *script, kind requestKind) {
		reservations, ownCommits := s.hold(reservationsTo(allSlots)), s.hold(s.via(1, commitsTo(allSlots)))
		change := s.begin(0, kind)
		s.stepServerClocks(time.Hour)
		prepares, commits := s.hold(preparesTo(allSlots)), s.hold(s.via(0, commitsTo(allSlots)))
		swap := s.beginIf(1, requestPut, s.v1)
		reservations.release()
		prepares.release()
		commits.release()
		ownCommits.release()
		s.requireOutcome(change, outcomeSuccess)
		s.requireOutcome(swap, outcomeSuccess)
	})
}

//mutation:requires a fenced version is renewed
func TestChangeThatReservesAfterConditionalPutIsNotFenced(t *testing.T) {
	runAtBothVersions(t, func(s *script, kind requestKind) {
		reservations := s.hold(reservationsTo(allSlots))
		change := s.begin(0, kind)
		s.stepServerClocks(time.Hour)
		s.requireOutcome(s.beginIf(1, requestPut, s.v1), outcomeSuccess)
		reservations.release()
		s.requireOutcome(change, outcomeSuccess)
		s.requireConvergence()
	})
}

func TestChangeSucceedsBesideHeaderUpdateAfterClockStep(t *testing.T) {
	runAtBothVersions(t, func(s *script, kind requestKind) {
		s.requireOutcome(s.beginIf(1, requestPut, s.v1), outcomeSuccess)
		commits := s.hold(s.via(0, commitsTo(allSlots)))
		change := s.begin(0, kind)
		s.stepServerClocks(time.Hour)
		s.change(1, requestUpdateHeaders)
		commits.release()
		s.requireOutcome(change, outcomeSuccess)
		s.requireConvergence()
	})
}

func TestReservationOfAbsentKeyIsReclaimed(t *testing.T) {
	runEmptyScript(t, func(s *script) {
		s.interrupt(requestDelete, allSlots, 0)
		require.False(s.t, s.getHolder(0).records[0].IsEmpty())
		s.enableRepair()
		s.waitForReclaim(allSlots)
	})
}

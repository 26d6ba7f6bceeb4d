package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ecstore/internal/protocol"
)

// runAfterFailedChange calls body failedChangeWindow after a PUT, and in another run a DELETE, has failed with its
// marker on slots. A change that failed below cluster version 3 has left no reservation.
func runAfterFailedChange(t *testing.T, slots protocol.SlotSet, body func(s *script, failed *clientRequest)) {
	for _, kind := range []requestKind{requestPut, requestDelete} {
		for _, hasReservation := range []bool{true, false} {
			runScript(t, func(s *script) {
				s.upgrade = noUpgrade
				failed := s.interrupt(kind, allSlots, slots)
				if !hasReservation {
					s.eraseReservations()
				}
				s.wait(failedChangeWindow + time.Millisecond)
				body(s, failed)
			})
		}
	}
}

//mutation:requires an invalidated version is not written back
func TestRepairRemovesFailedChangeAboveLaterConditionalPut(t *testing.T) {
	runAfterFailedChange(t, span(0, 3), func(s *script, _ *clientRequest) {
		s.stop(span(0, 3))
		swap := s.requireOutcome(s.beginIf(1, requestPut, s.v1), outcomeSuccess)
		s.restart(span(0, 3))
		s.requireConvergence()
		s.requireData(swap)
	})
}

func TestRepairRemovesFailedChangeAboveLaterConditionalDelete(t *testing.T) {
	runAfterFailedChange(t, span(0, 3), func(s *script, _ *clientRequest) {
		s.stop(span(0, 3))
		s.requireOutcome(s.beginIf(1, requestDelete, s.v1), outcomeSuccess)
		s.restart(span(0, 3))
		s.requireConvergence()
		s.requireNotFound()
	})
}

func TestRepairRemovesFailedPutAboveLaterCreate(t *testing.T) {
	runEmptyScript(t, func(s *script) {
		s.upgrade = noUpgrade
		s.interrupt(requestPut, allSlots, span(0, 3))
		s.stop(span(0, 3))
		s.wait(failedChangeWindow + time.Millisecond)
		create := s.requireOutcome(s.beginIf(1, requestPut, nil), outcomeSuccess)
		s.restart(span(0, 3))
		s.requireConvergence()
		s.requireData(create)
	})
}

// The holders of the failed marker return, and four other servers stop. Only a whole copy can then serve a GET.
func TestRequestsDoNotSpreadInvalidatedVersionDuringSecondOutage(t *testing.T) {
	runAfterFailedChange(t, span(0, 3), func(s *script, failed *clientRequest) {
		s.stop(span(0, 3))
		first := s.requireOutcome(s.beginIf(1, requestPut, s.v1), outcomeSuccess)
		s.restart(span(0, 3))
		s.waitForVoters(span(0, 3))
		s.stop(span(10, 13))
		s.requireState(s.begin(0, requestHead), first, first)
		if get := s.begin(0, requestGet); get.outcome != outcomeRefused {
			s.requireState(get, first, first)
		}
		second := s.requireOutcome(s.beginIf(0, requestPut, first), outcomeSuccess)
		s.enableRepair()
		s.wait(10 * timing.Deadline)
		require.Equal(s.t, span(0, 3), s.findMarkers(failed))
		s.restart(span(10, 13))
		s.requireConvergence()
		s.requireData(second)
	})
}

// The only holder of the failed marker answers last.
//
//mutation:requires a proposer commits an unfinished version that the promises show
//mutation:requires a prepare waits for all healthy slots
func TestConditionalPutCommitsReachableFailedChangeFirst(t *testing.T) {
	for _, slots := range []protocol.SlotSet{only(0), span(0, 8)} {
		runAfterFailedChange(t, slots, func(s *script, failed *clientRequest) {
			s.wait(2 * time.Hour) // Beside a recent boot the prepare can take a further round trip, which outlasts the hedge.
			s.setLag(slots, time.Millisecond)
			if swap := s.beginIf(1, requestPut, s.v1); failed.kind == requestPut {
				s.requireOutcome(swap, outcomeMismatch)
				s.requireData(failed)
			} else {
				s.requireOutcome(swap, outcomeNotFound)
				s.requireNotFound()
			}
		})
	}
}

// Four servers do not reply, and only 8 fragments of the failed PUT are reachable.
func TestConditionalPutInvalidatesFailedPutWithoutEnoughFragments(t *testing.T) {
	runScript(t, func(s *script) {
		s.upgrade = noUpgrade
		s.interrupt(requestPut, span(0, 11), span(4, 5))
		s.eraseReservations() // A reservation would make the conditional PUT wait for its writer.
		s.wait(failedChangeWindow + time.Millisecond)
		replies := s.hold(repliesFrom(span(0, 3)))
		swap := s.requireOutcome(s.beginIf(1, requestPut, s.v1), outcomeSuccess)
		require.Less(s.t, swap.ended-swap.started, maxPromptLatency)
		replies.discard()
		s.requireConvergence()
		s.requireData(swap)
	})
}

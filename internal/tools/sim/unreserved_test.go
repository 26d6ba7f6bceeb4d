package sim

import "testing"

// A change that failed at cluster version 1 or 2 has left no reservation, so no settlement knows of it.
//
//mutation:requires a version of format 4 invalidates an unreserved one
func TestFailedChangeOfVersion2ReplacesNoConditionalChange(t *testing.T) {
	for _, conditionalKind := range []requestKind{requestPut, requestDelete} {
		runAtBothVersions(t, func(s *script, kind requestKind) {
			s.interrupt(kind, allSlots, span(0, 3))
			s.eraseReservations()
			s.stop(span(0, 3))
			s.wait(timing.GetDeadlineWait()) // The restart into the new release takes at least one catch-up.
			change := s.requireOutcome(s.beginIf(1, conditionalKind, s.v1), outcomeSuccess)
			s.restart(span(0, 3))
			s.requireEffectOf(change)
			s.requireConvergence()
			s.requireEffectOf(change)
		})
	}
}

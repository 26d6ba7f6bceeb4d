package sim

import "testing"

// A condition can stop holding while the base stays the same, as the age of an expiry does when the clocks step back.
// Its change must not fail then, because another proposer can still commit the proposal that some servers have accepted.
//
//mutation:requires a proposer withdraws its proposal before it fails
func TestConditionStopsHoldingAfterAPartialAccept(t *testing.T) {
	runScript(t, func(s *script) {
		ownAccepts := s.hold(s.via(0, acceptsTo(span(5, 13))))
		deletion := s.beginIf(0, requestDelete, s.v1)
		rivalAccepts := s.hold(s.via(1, acceptsTo(allSlots)))
		rival := s.beginIf(1, requestDelete, s.v1)

		deletion.condition.data = 0
		ownAccepts.release()
		s.waitUntil("the deletion ends", func() bool { return deletion.outcome != outcomePending })
		// The history records the condition as it was when the change was proposed.
		deletion.condition.data = s.v1.id
		rivalAccepts.release()

		s.requireOutcome(deletion, outcomeSuccess)
		s.requireOutcome(rival, outcomeNotFound)
		s.requireNotFound()
	})
}

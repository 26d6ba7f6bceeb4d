package sim

import (
	"testing"

	"ecstore/internal/protocol"
)

//mutation:requires 7 witnesses that have reclaimed a tombstone contradict any number of old disks
func TestSixOrSevenOldDisksBringBackNoDeletedObject(t *testing.T) {
	for _, lastRestored := range []protocol.Slot{5, 6} {
		runFormat2Script(t, func(s *script, _ protocol.SlotSet) {
			s.enableRepair()
			withV1 := s.now
			s.change(0, requestDelete)
			s.waitForReclaim(allSlots)
			s.restart(span(lastRestored+1, 13))
			s.restoreDisks(span(0, lastRestored), withV1)
			s.wait(timing.ReclaimAge)
			s.requireOutcome(s.begin(0, requestHead), outcomeRefused)
			s.change(0, requestDelete)
			s.requireNotFound()
			s.requireConvergence()
		})
	}
}

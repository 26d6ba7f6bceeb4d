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

// The replies equal those of a deleted object with 6 old disks and 4 servers down.
func TestObjectThatFourReclaimingServersMissedStaysReadable(t *testing.T) {
	runScriptWithTwoKeys(t, func(s *script) {
		missed := s.hold(landsTo(span(10, 13)), commitsTo(span(10, 13)), confirmsTo(span(10, 13)))
		v1 := s.put()
		missed.discard()
		s.hold(repairChanges(protocol.RequestCommit))
		s.enableRepair()
		for _, kind := range []requestKind{requestPut, requestDelete} {
			s.requireOutcome(s.runRequest(s.proxies[0], s.newRequest(kind, s.keys[1])), outcomeSuccess)
		}
		s.waitUntil("slots without the marker have reclaimed the later tombstone", func() bool {
			return s.findSlots(func(holder *server, state *protocol.KeyState) bool {
				return state.State.Marker == nil && holder.disk.partition.Reclaimed.Compare(v1.version.Timestamp) > 0
			}) == span(10, 13)
		})
		s.restart(allSlots)
		s.stop(span(6, 9))
		s.requireState(s.begin(1, requestHead), v1, v1)
	})
}

package sim

import (
	"testing"

	"ecstore/internal/protocol"
)

//mutation:requires 7 non-empty replicas that have reclaimed a tombstone contradict any number of old disks
func TestSixOrSevenOldDisksBringBackNoDeletedObject(t *testing.T) {
	for _, lastRestored := range []protocol.Slot{5, 6} {
		runFastReadScript(t, func(s *script, _ protocol.SlotSet) {
			s.omitsMarkerWatermarks = true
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

// runWithAndWithoutMarkerWatermarks passes body the outcome of a read that only marker watermarks can decide.
func runWithAndWithoutMarkerWatermarks(t *testing.T, body func(s *script, expected outcome)) {
	runScript(t, func(s *script) { body(s, outcomeNotFound) })
	runScript(t, func(s *script) {
		s.omitsMarkerWatermarks = true
		body(s, outcomeRefused)
	})
}

// restoreAfterReclaim deletes the key, and after the reclaim of its tombstone restarts all slots, restored with disks that have V1.
func (s *script) restoreAfterReclaim(restored protocol.SlotSet) {
	s.enableRepair()
	withV1 := s.now
	s.change(0, requestDelete)
	s.waitForReclaim(allSlots)
	s.restart(allSlots &^ restored)
	s.restoreDisks(restored, withV1)
}

//mutation:requires a marker watermark contradicts any number of old disks
func TestOldDisksBringBackNoDeletedObject(t *testing.T) {
	for name, test := range map[string]struct {
		restored, stopped protocol.SlotSet
		expected          outcome
	}{
		"5 old disks":                    {span(0, 4), 0, outcomeNotFound},
		"6 old disks":                    {span(0, 5), 0, outcomeNotFound},
		"7 old disks":                    {span(0, 6), 0, outcomeNotFound},
		"8 old disks":                    {span(0, 7), 0, outcomeNotFound},
		"9 old disks":                    {span(0, 8), 0, outcomeNotFound},
		"6 old disks and 2 servers down": {span(0, 5), span(12, 13), outcomeNotFound},
		"6 old disks and 4 servers down": {span(0, 5), span(10, 13), outcomeRefused},
		"9 old disks and 4 servers down": {span(0, 8), span(10, 13), outcomeRefused},
	} {
		t.Run(name, func(t *testing.T) {
			runScript(t, func(s *script) {
				s.restoreAfterReclaim(test.restored)
				s.stop(test.stopped)
				s.requireOutcome(s.begin(1, requestHead), test.expected)
				s.wait(timing.ReclaimAge)
				s.requireOutcome(s.begin(1, requestGet), test.expected)
				s.restart(test.stopped)
				s.requireConvergence()
				s.requireNotFound()
			})
		})
	}
}

// Without marker watermarks, the replies equal those of a deleted object with 6 old disks and 4 servers down.
//
//mutation:requires the marker watermark waits for the markers in the backlogs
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

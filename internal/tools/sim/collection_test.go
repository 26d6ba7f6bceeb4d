package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ecstore/internal/placement"
	"ecstore/internal/protocol"
)

// In these scripts the marker of a failed write appears while its fragments are being collected.

// delayCollection returns once slots have evidence in flight that a version is abandoned. The other holders get none.
func (s *script) delayCollection(slots protocol.SlotSet) (evidence, otherScans *rule) {
	var querying protocol.SlotSet
	otherScans = s.hold(rebuildFetches, func(m *message) bool {
		if m.scan == nil || len(m.scan.Keys) == 0 {
			return false
		}
		querying.Add(protocol.Slot(m.from.index))
		return !slots.Contains(protocol.Slot(m.from.index))
	})
	evidence = s.hold(func(m *message) bool {
		return m.isReply && m.call == nil && (querying & slots).Contains(protocol.Slot(m.to.index))
	})
	s.enableRepair()
	s.waitUntil("the inventory queries are answered", func() bool { return querying&slots == slots })
	s.settle()
	return evidence, otherScans
}

// readDuringCollection delivers evidence between the first replies of a read and its write-back. Slots 10 to 13 are down meanwhile.
func (s *script) readDuringCollection(evidence *rule) {
	s.stop(span(10, 13))
	writeBacks := s.hold(commitsTo(allSlots))
	get := s.begin(1, requestGet)
	s.runUntil(time.Second, func() bool { return len(writeBacks.held) > 0 })
	evidence.release()
	writeBacks.release()
	s.waitUntil("the read ends", func() bool { return get.outcome != outcomePending })
	s.restart(span(10, 13))
}

//mutation:requires an abandoned fragment is unlisted for a deadline before its drop
func TestWriteBackOfRestoredMarkerRacesWithCollection(t *testing.T) {
	runScript(t, func(s *script) {
		unfinished := s.interrupt(requestPut, allSlots, only(9))
		s.dropFragments(unfinished, span(10, 13))
		s.dropFragments(s.v1, only(5))
		withMarker := s.now
		s.wipeDisks(only(9))
		s.wait(3 * timing.Deadline)
		evidence, otherScans := s.delayCollection(only(0))
		s.restoreDisks(only(9), withMarker)
		s.readDuringCollection(evidence)
		otherScans.discard()
		s.requireRepaired(unfinished)
	})
}

func TestWriteBackCountsNoUnlistedFragment(t *testing.T) {
	runScript(t, func(s *script) {
		unfinished := s.interrupt(requestPut, allSlots, only(9))
		withMarker := s.now
		s.wipeDisks(only(9))
		s.enableRepair()
		holder := s.getHolder(0)
		s.waitUntil("slot 0 has unlisted its fragment", func() bool { return holder.disk.partition.Unlisted.Contains(&holder.records[0].Fragments[1]) })
		s.restoreDisks(only(9), withMarker)
		s.corrupt(s.v1, only(5))
		s.stop(span(10, 13))
		s.requireOutcome(s.begin(1, requestGet), outcomeRefused)
		require.Equal(s.t, only(9), s.findMarkers(unfinished))
	})
}

//mutation:requires a new holder removes its unconfirmed markers of an earlier assignment
func TestReadWritesBackNoMarkerOfAReturningHolder(t *testing.T) {
	runMembershipScript(t, func(s *script) {
		unfinished := s.interrupt(requestPut, allSlots, only(9))
		s.dropFragments(unfinished, span(10, 13))
		s.dropFragments(s.v1, only(5))
		former := s.moveSlots(only(9))
		restart := s.stopServers(former, nil)
		s.wait(3 * timing.Deadline)
		s.updateMap(func(m *placement.Map) { m.MarkJoined(s.getHolder(9).node, 0, s.assignment.Epoch) })
		s.settle()
		evidence, otherScans := s.delayCollection(only(0))
		require.True(s.t, s.tryChangeHolder(9, former[0]))
		restart()
		s.settle()
		s.readDuringCollection(evidence)
		require.Zero(s.t, s.findMarkers(unfinished))
		otherScans.discard()
		s.requireRepaired(s.v1)
	})
}

// extendDeadlines models a suspension of the sender that no clock reading has revealed.
func (r *rule) extendDeadlines(suspension time.Duration) {
	for _, m := range r.held {
		m.call.request.Deadline.Uptime += suspension
	}
}

//mutation:requires an abandoned fragment is unlisted for a deadline before its drop
func TestCommitAfterAnUndetectedSuspensionFindsItsFragments(t *testing.T) {
	runScript(t, func(s *script) {
		s.wait(3 * timing.Deadline)
		s.enableRepair()
		commits := s.hold(s.via(0, commitsTo(allSlots)))
		late := s.begin(0, requestPut)
		commits.extendDeadlines(timing.Deadline)
		s.wait(2*timing.Deadline - 300*time.Millisecond)
		commits.release()
		require.Equal(s.t, allSlots, s.findMarkers(late)&s.findFragments(late))
		s.requireRepaired(late)
	})
}

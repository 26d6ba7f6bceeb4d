package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ecstore/internal/placement"
	"ecstore/internal/protocol"
)

// These scripts give a slot to a server that still has records of an earlier assignment period.

func (s *server) getHeld(put *clientRequest) protocol.SlotSet {
	return s.records[0].GetHeld(put.version.ID)
}

// removeHolder gives slot to the first spare, which stays joining while repair is off. It returns the
// former holder, which therefore keeps its records.
func (s *script) removeHolder(slot protocol.Slot) *server {
	former := s.getHolder(slot)
	require.True(s.t, s.tryChangeHolder(slot, s.servers[14]))
	s.settle()
	return former
}

func (s *script) planMove(slot protocol.Slot, destination *server) {
	s.updateMap(func(m *placement.Map) { m.Moves = []placement.Move{{Slot: slot, Destination: destination.node}} })
}

//mutation:requires a copy keeps the fragments of an earlier assignment period
func TestCopyKeepsFragmentOfEarlierAssignmentPeriod(t *testing.T) {
	for name, mapDelay := range map[string]time.Duration{"prompt map": 100 * time.Microsecond, "late map": time.Minute} {
		t.Run(name, func(t *testing.T) {
			runScript(t, func(s *script) {
				former := s.removeHolder(1)
				// A predecessor copies nothing, so the join has to end first. The planned move stops the drop.
				s.planMove(3, former)
				s.waitUntil("the new holder votes", s.servers[14].isCaughtUp)
				s.updateMap(func(m *placement.Map) { m.MarkJoined(s.servers[14].node, 0, s.assignment.Epoch) })
				s.waitUntil("the fragment is copied", func() bool { return former.getHeld(s.v1).Contains(3) })
				s.config.maxMapDelay = mapDelay
				require.True(s.t, s.tryChangeHolder(1, former))
				s.wait(time.Minute)
				s.stop(span(10, 13))
				s.requireData(s.v1)
			})
		})
	}
}

//mutation:requires recovery changes records only in the epoch of its evidence
func TestDropEndsWhenServerGetsSlotAgain(t *testing.T) {
	runScript(t, func(s *script) {
		former := s.removeHolder(1)
		evidence := s.hold(func(m *message) bool { return m.isReply && m.to == &former.process })
		s.enableRepair()
		s.waitUntil("the former holder leaves the map", func() bool { return former.disk.partition.Assignment.History == nil })
		evidence.held = nil
		s.waitUntil("all holders show the version complete", func() bool { return len(evidence.held) == protocol.SlotCount })
		require.True(s.t, s.tryChangeHolder(1, former))
		s.settle()
		evidence.release()
		require.Equal(s.t, only(1), former.getHeld(s.v1))
		s.requireConvergence()
	})
}

//mutation:requires a confirm of a newer epoch completes nothing
func TestConfirmOfNewerEpochKeepsHomeFragment(t *testing.T) {
	runScript(t, func(s *script) {
		holder, beforeChanges := s.getHolder(1), s.now
		s.wait(time.Second)
		s.replaceHolder(1, s.servers[14])
		s.replaceHolder(3, holder)
		// With its old disk the holder of slot 3 believes that it has slot 1, and it gets no map.
		s.stop(only(3))
		holder.replaceDisk(beforeChanges)
		scans := s.hold(func(m *message) bool { return m.scan != nil })
		holder.start(holder.disk.partition.Restart(0))
		confirm := s.hold(confirmsTo(only(3)))
		v2 := s.put()
		s.addFragment(3, v2, 1)
		require.True(s.t, confirm.held[len(confirm.held)-1].call.request.Complete)
		confirm.release()
		require.Equal(s.t, allSlots, s.findFragments(v2))
		scans.release()
		s.requireConvergence()
	})
}

func TestMarkerOfCollectedWriteReturnsWithFormerHolder(t *testing.T) {
	for name, run := range map[string]func(*testing.T, func(*script)){"overwrite": runScript, "first write": runEmptyScript} {
		t.Run(name, func(t *testing.T) {
			run(t, func(s *script) {
				unfinished := s.interrupt(requestPut, allSlots, only(10))
				former := s.removeHolder(10)
				former.crash(false)
				s.enableRepair()
				s.waitUntil("the fragments are collected", func() bool { return s.findFragments(unfinished) == 0 })
				require.True(s.t, s.tryChangeHolder(3, former))
				former.restart()
				require.Equal(s.t, only(3), s.findMarkers(unfinished))
				s.requireConvergence()
				require.Zero(s.t, s.findMarkers(unfinished))
			})
		})
	}
}

//mutation:requires cursors do not span a gap in the epochs
func TestDiskFromBetweenTwoAssignmentPeriodsCatchesUp(t *testing.T) {
	runScript(t, func(s *script) {
		// The server neither gets the map nor hears from the holders, and so takes itself for a voter.
		unaware := s.getHolder(1)
		unaware.crash(false)
		require.True(s.t, s.tryChangeHolder(1, s.servers[14]))
		s.settle()
		scans := s.hold(func(m *message) bool { return m.scan != nil && m.to == &unaware.process })
		unaware.start(unaware.disk.partition)
		v2 := s.put()
		unaware.storeCursors()
		s.settle()
		withLaterCursors := s.now
		scans.discard()
		s.requireConvergence()

		s.replaceHolder(1, unaware)
		s.restoreDisks(only(1), withLaterCursors)
		s.requireConvergence()
		require.Equal(s.t, allSlots, s.findMarkers(v2))
	})
}

func TestCompleteRecordOfAnotherSlotStaysReopenedAfterACrash(t *testing.T) {
	runScript(t, func(s *script) {
		former := s.removeHolder(1)
		former.records[0].isSynced = true // As after any later fsync.
		s.waitUntil("the new holder votes", s.servers[14].isCaughtUp)
		s.planMove(3, former)
		s.stop(only(3)) // The move then copies nothing, and only stops the drop.
		s.updateMap(func(m *placement.Map) { m.MarkJoined(s.servers[14].node, 0, s.assignment.Epoch) })
		require.True(s.t, s.tryChangeHolder(3, former))
		s.waitUntil("the former holder votes", func() bool { return former.isCaughtUp() && former.disk.partition.Slot == 3 })
		require.Equal(s.t, only(1), former.getHeld(s.v1))
		s.config.confirmLossRate = 1
		former.crash(false)
		require.True(s.t, former.records[0].NeedsRepair())
	})
}

//mutation:requires a former holder that returns to a slot is asked once
func TestReturnedFormerHolderIsAskedOnlyAsSlot(t *testing.T) {
	runScript(t, func(s *script) {
		former := s.removeHolder(1)
		stale := s.assignment
		s.config.maxMapDelay = time.Hour
		require.True(s.t, s.tryChangeHolder(1, former))
		s.forEachHolder(allSlots, func(holder *server) { holder.disk.partition.Assignment = s.assignment })
		// With 9 fragments left, the read asks every source that it has.
		s.stop(span(9, 13))
		s.proxies[0].assignment = stale
		get := s.requireOutcome(s.begin(0, requestGet), outcomeRefused)
		require.Equal(s.t, stale.Epoch, get.driver.calls[0].request.Epoch)
		var sources protocol.SlotSet
		for _, call := range get.driver.calls {
			if call.server == former {
				sources.Add(call.slot)
			}
		}
		require.Equal(s.t, only(1), sources)
	})
}

func TestSilentSlotIsNotReachableAsFormerHolder(t *testing.T) {
	runScript(t, func(s *script) {
		former := s.removeHolder(1)
		s.config.maxMapDelay = time.Hour
		require.True(s.t, s.tryChangeHolder(1, former))
		s.forEachHolder(allSlots, func(holder *server) { holder.disk.partition.Assignment = s.assignment })
		s.hold(s.via(0, repliesFrom(only(1)|span(10, 13))))
		s.requireOutcome(s.begin(0, requestGet), outcomeRefused)
		require.Equal(s.t, 1, s.counters[reasonFewServers])
	})
}

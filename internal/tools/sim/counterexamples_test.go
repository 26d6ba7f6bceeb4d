package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ecstore/internal/protocol"
)

// Each script in this file defeats a simpler rule than the one that the protocol has.

func TestStaleSlotListTriggersNoWriteBack(t *testing.T) {
	runScript(t, func(s *script) {
		v2 := s.interrupt(requestPut, span(0, 11), span(0, 5))
		s.wipeDisks(span(9, 11))
		s.waitForVoters(allSlots)
		s.setLag(span(10, 13), 30*time.Millisecond)
		s.requireData(s.v1)
		require.Equal(s.t, span(0, 5), s.findMarkers(v2))
		s.requireRepairDoesNotSpread(v2)
		s.requireData(s.v1)
	})
}

// requireRepairDoesNotSpread runs repair for a while, and requires that no slot gains the marker of put.
func (s *script) requireRepairDoesNotSpread(put *clientRequest) {
	s.t.Helper()
	markers := s.findMarkers(put)
	s.enableRepair()
	hasSpread := s.runUntil(2*time.Minute, func() bool {
		previous := markers
		markers = s.findMarkers(put)
		return markers&^previous != 0
	})
	s.requireNoViolation()
	require.False(s.t, hasSpread, "markers=%s", formatSlots(markers))
}

func TestRepairDoesNotCountScrubbedFragments(t *testing.T) {
	runScript(t, func(s *script) {
		v2 := s.interrupt(requestPut, span(0, 11), only(0))
		s.loseFragments(span(9, 11))
		s.requireRepairDoesNotSpread(v2)
		s.requireData(s.v1)
	})
}

//mutation:requires a write-back needs 10 intact fragments
func TestReaderThatMissesSlotLeavesOldVersionReadable(t *testing.T) {
	runScript(t, func(s *script) {
		v2 := s.interrupt(requestPut, span(0, 11), span(0, 5))
		s.stop(span(9, 11))
		missed := s.hold(s.via(1, repliesFrom(only(13))))
		s.requireOutcome(s.begin(1, requestGet), outcomeRefused)
		s.requireOutcome(s.begin(1, requestHead), outcomeRefused)
		missed.discard()
		require.Equal(s.t, span(0, 5), s.findMarkers(v2))
		s.requireData(s.v1)
	})
}

func TestCatchUpDoesNotSpreadUnrebuildableVersion(t *testing.T) {
	runScript(t, func(s *script) {
		v2 := s.interrupt(requestPut, span(0, 11), only(0))
		s.stop(span(9, 11))
		for slot := range span(1, 6).All() {
			s.restart(only(slot))
			s.waitForVoters(only(slot))
			s.requireData(s.v1)
		}
		require.Equal(s.t, only(0), s.findMarkers(v2))
	})
}

//mutation:requires catch-up waits for a deadline
func TestAcknowledgementOfLostDiskDoesNotCount(t *testing.T) {
	runScript(t, func(s *script) {
		late, lost := s.hold(commitsTo(span(1, 9))), s.hold(commitsTo(span(10, 13)))
		v2 := s.begin(0, requestPut)
		s.wipeDisks(only(0))
		s.waitForVoters(only(0))
		late.release()
		lost.discard()
		s.requireOutcome(v2, outcomeRefused)
	})
}

func TestPausedWriteBackOfCollectedVersionIsRefused(t *testing.T) {
	runScript(t, func(s *script) {
		v2 := s.interrupt(requestPut, span(0, 11), only(0))
		writeBacks := s.hold(repairChanges(protocol.RequestCommit))
		s.enableRepair()
		s.waitUntil("repair writes V2 back", func() bool { return len(writeBacks.held) >= 13 })
		s.wipeDisks(only(0))
		s.waitUntil("V2 is collected", func() bool { return s.findFragments(v2) == 0 })
		writeBacks.release()
		require.Zero(s.t, s.findMarkers(v2))
		s.requireData(s.v1)
		s.requireConvergence()
	})
}

//mutation:requires expired changes are refused
func TestTagUpdateArrivesAfterReclaim(t *testing.T) {
	// Only the commit of a header update always carries the marker.
	for _, kind := range []requestKind{requestUpdateTags, requestUpdateHeaders} {
		runScript(t, func(s *script) {
			s.enableRepair()
			update := s.hold(s.via(1, commitsTo(allSlots)))
			s.begin(1, kind)
			s.change(0, requestDelete)
			s.waitForReclaim(allSlots)
			update.release()
			s.requireNotFound()
		})
	}
}

func TestTagUpdateBringsTheMarkerToSlotsWithoutIt(t *testing.T) {
	runScript(t, func(s *script) {
		v2 := s.interrupt(requestPut, allSlots, span(0, 9))
		s.stop(span(6, 9))
		update := s.change(0, requestUpdateTags)
		require.Equal(t, allSlots, s.findMarkers(v2))
		s.requireVersion(v2, update)
	})
}

func TestCacheOutlivesTombstone(t *testing.T) {
	runScript(t, func(s *script) {
		s.config.evictionRate = 0
		s.enableRepair()
		s.requireData(s.v1)
		s.change(0, requestDelete)
		s.waitForReclaim(allSlots)
		s.requireNotFound()
	})
}

//mutation:requires a restarted server catches up before it votes
func TestOldDiskOutlivesTombstone(t *testing.T) {
	for _, restored := range []protocol.SlotSet{only(0), span(0, 4)} {
		runScript(t, func(s *script) {
			s.enableRepair()
			withV1 := s.now
			s.change(0, requestDelete)
			s.waitForReclaim(allSlots)
			s.restoreDisks(restored, withV1)
			s.requireNotFound()
			s.requireConvergence()
			s.requireNotFound()
		})
	}
}

//mutation:requires old disks do not outvote a reclaimed tombstone
func TestOldDisksOutliveTombstoneWhileNobodyVotes(t *testing.T) {
	runWithAndWithoutMarkerWatermarks(t, func(s *script, expected outcome) {
		s.enableRepair()
		withV1 := s.now
		s.change(0, requestDelete)
		s.waitForReclaim(allSlots)
		s.restart(span(4, 9))
		s.stop(span(10, 13))
		s.restoreDisks(span(0, 3), withV1)
		s.requireOutcome(s.begin(0, requestHead), expected)
		s.restart(span(10, 13))
		s.requireNotFound()
		s.requireConvergence()
	})
}

//mutation:requires a read does not write back a tombstone that may be reclaimed
func TestOldTombstoneDoesNotResurrectNewerVersion(t *testing.T) {
	runWithAndWithoutMarkerWatermarks(t, func(s *script, expected outcome) {
		s.enableRepair()
		s.change(0, requestDelete)
		withOldTombstone := s.now
		s.wait(time.Millisecond)
		s.put()
		withV2 := s.now
		s.wait(time.Millisecond)
		s.change(0, requestDelete)
		s.waitForReclaim(allSlots)
		s.stop(span(0, 3))
		s.restart(span(5, 13))
		s.restoreDisks(only(4), withOldTombstone)
		s.requireOutcome(s.begin(0, requestHead), expected)
		s.restoreDisks(span(0, 3), withV2)
		s.requireNotFound()
		s.requireConvergence()
	})
}

//mutation:requires a timestamp exceeds the reclaimed tombstones
func TestPutAfterReclaimOfTombstoneFromFuture(t *testing.T) {
	runScript(t, func(s *script) {
		s.enableRepair()
		s.stepServerClocks(24 * time.Hour)
		s.change(1, requestDelete)
		s.stepServerClocks(-24 * time.Hour)
		s.raiseWatermarks()
		s.stop(only(13))
		s.waitForReclaim(span(0, 12))
		v2 := s.put()
		s.restart(only(13))
		s.requireData(v2)
		s.requireConvergence()
		s.requireData(v2)
	})
}

func TestTenServersRestartWithIntactDisks(t *testing.T) {
	runScript(t, func(s *script) {
		s.restart(span(0, 9))
		restartedAt := s.now
		s.requireData(s.v1)
		require.Less(s.t, s.now-restartedAt, time.Second)
	})
}

//mutation:requires replaced server no longer counts
func TestFormerHolderCannotCompleteQuorum(t *testing.T) {
	runScript(t, func(s *script) {
		late := s.hold(commitsTo(span(1, 9)))
		lost := s.hold(commitsTo(span(10, 13)))
		v2 := s.begin(0, requestPut)
		require.True(s.t, s.tryChangeHolder(0, s.servers[14]))
		s.servers[14].crash(false) // It would join at once, and then be the tenth.
		s.settle()
		late.release()
		lost.discard()
		s.requireOutcome(v2, outcomeRefused)
		s.servers[14].restart()
		s.requireConvergence()
	})
}

func TestSlotHeldOnlyBetweenTwoRecoverySteps(t *testing.T) {
	runScript(t, func(s *script) {
		s.enableRepair()
		s.wait(timing.Deadline)
		s.servers[14].isTickPending = true // Its recovery task sleeps through both epochs.
		require.True(s.t, s.tryChangeHolder(0, s.servers[14]))
		s.settle()
		s.put()
		require.True(s.t, s.tryChangeHolder(0, s.servers[15]))
		s.settle()
		s.servers[14].isTickPending = false
		s.servers[14].notifyChange()
		s.requireConvergence()
	})
}

func TestSupersededVersionStaysSupersededAfterRestoredDisks(t *testing.T) {
	runScript(t, func(s *script) {
		beforeDelete := s.now
		s.wait(time.Second)
		// The replies are lost, so no coordinator learns that the tombstone is committed.
		lost := s.hold(func(m *message) bool {
			return repliesFrom(allSlots)(m) && m.call.request.Kind == protocol.RequestCommit
		})
		deletion := s.interrupt(requestDelete, allSlots, allSlots)
		lost.discard()
		require.Equal(s.t, allSlots, s.findMarkers(deletion))
		require.Equal(s.t, s.v1.version, s.key.committed)
		s.restoreDisks(span(0, 4), beforeDelete)
		require.Equal(s.t, s.v1.version, s.key.superseded)
		s.requireNotFound()
	})
}

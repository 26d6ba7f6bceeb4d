package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ecstore/internal/protocol"
	"ecstore/internal/protocol/quorum"
)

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

// Restarted servers cannot prove that the failed change is uncommitted, so only a fence keeps it from spreading. The
// control plane therefore keeps the cluster at version 3 until repair has resolved every such change.
func TestFenceExcludesAFailedChangeOfVersion2AfterARestartOfAllServers(t *testing.T) {
	runFenceScript(t, func(s *script, kind requestKind) {
		s.interrupt(kind, allSlots, span(0, 3))
		s.eraseReservations()
		s.stop(span(0, 3))
		s.wait(time.Minute)
		change := s.requireOutcome(s.beginIf(1, requestPut, s.v1), outcomeSuccess)
		s.restart(allSlots)
		s.stop(span(10, 13))
		s.begin(1, requestGet)
		s.wait(time.Minute)
		s.restart(span(10, 13))
		s.requireConvergence()
		s.requireEffectOf(change)
	})
}

func TestConditionalVersionFromFastClocksInvalidatesNoLaterChange(t *testing.T) {
	runSettlementScript(t, func(s *script, kind requestKind) {
		s.stepServerClocks(time.Hour)
		s.requireOutcome(s.beginIf(1, requestPut, s.v1), outcomeSuccess)
		s.stepServerClocks(-time.Hour)
		lost := s.hold(commitsTo(span(10, 13)), confirmsTo(allSlots))
		change := s.requireOutcome(s.begin(0, kind), outcomeSuccess)
		lost.discard()
		s.restart(span(0, 4))
		s.requireEffectOf(change)
		s.requireConvergence()
		s.requireEffectOf(change)
	})
}

// A header update makes the conditional version more than a deadline newer than the claim, which it then invalidates.
func TestRetryPublishesACompletionThatAHeaderUpdateHasInvalidated(t *testing.T) {
	for _, runsRepair := range []bool{false, true} {
		runUploadScript(t, func(s *script, u *upload) {
			s.requireOutcome(s.beginIf(1, requestPut, s.v1), outcomeSuccess)
			s.interruptCompletion(span(0, 3))
			s.wait(time.Minute)
			// Without its ballot, the update does not settle the completion.
			hidden := s.hold(s.via(1, readsTo(span(0, 3))), s.via(1, commitsTo(span(0, 3))), s.via(1, preparesTo(allSlots)))
			s.copyToSelf(true, false)
			hidden.discard()
			if runsRepair {
				s.enableRepair()
				s.wait(3 * time.Minute)
			}
			s.requireOutcome(s.sendRequest(1, u.newCompletion(true)), outcomeSuccess)
			s.requireConvergence()
			require.Equal(s.t, u.publications[0].version, s.getStoredID().Version)
		})
	}
}

// failUnreservedInTheFuture leaves a change of cluster version 2 on four slots, an hour ahead, and begins the wait for repair.
func (s *script) failUnreservedInTheFuture(kind requestKind) {
	s.failWithClockSkew(kind, span(0, 3), time.Hour)
	s.eraseReservations()
	s.upgrade.awaitsRepair = true
}

//mutation:requires a change beside unreserved ones needs all replies
func TestWriteIsRefusedWhileASlotMayHideAnUnreservedChange(t *testing.T) {
	for _, laterKind := range []requestKind{requestPut, requestDelete} {
		runFenceScript(t, func(s *script, kind requestKind) {
			s.failUnreservedInTheFuture(kind)
			s.stop(span(0, 3))
			s.wait(time.Minute)
			s.requireOutcome(s.begin(1, laterKind), outcomeRefused)
			s.restart(span(0, 3))
			s.waitForVoters(span(0, 3))
			later := s.requireOutcome(s.begin(1, laterKind), outcomeSuccess)
			s.requireConvergence()
			s.requireEffectOf(later)
		})
	}
}

//mutation:requires a conditional change fences an unreserved one
func TestConditionalPutOutlastsAnUnreservedChangeFromFastClocks(t *testing.T) {
	runFenceScript(t, func(s *script, kind requestKind) {
		s.failUnreservedInTheFuture(kind)
		s.wait(time.Minute)
		// The read of the base ends without the failed change. Only the query of the time, which waits for all slots, reports it.
		delayed := s.hold(readsTo(span(0, 3)))
		later := s.beginIf(1, requestPut, s.v1)
		s.wait(300 * time.Millisecond)
		releaseTime := s.now
		delayed.release()
		hidden := s.hold(func(m *message) bool {
			return m.call != nil && !m.isReply && span(0, 3).Contains(m.call.slot) && m.call.sentAt >= releaseTime
		})
		s.requireOutcome(later, outcomeSuccess)
		hidden.discard()
		s.requireConvergence()
		s.requireEffectOf(later)
	})
}

//mutation:requires an unreserved state counts as reserved
func TestTagUpdateOutlastsAnUnreservedOneFromFastClocks(t *testing.T) {
	runFenceScript(t, func(s *script, _ requestKind) {
		s.failUnreservedInTheFuture(requestUpdateTags)
		s.wait(time.Minute)
		hidden := s.hold(func(m *message) bool {
			const queryTag = quorum.TagLand - 1
			return m.call != nil && !m.isReply && span(0, 3).Contains(m.call.slot) && m.call.tag != queryTag
		})
		later := s.requireOutcome(s.begin(1, requestUpdateTags), outcomeSuccess)
		hidden.discard()
		s.requireConvergence()
		require.Equal(s.t, later.sentID.Metadata[protocol.RegisterTags], s.getStoredID().Metadata[protocol.RegisterTags])
	})
}

func TestRepairEndsTheLeadOfAFailedChangeFromFastClocks(t *testing.T) {
	runAtBothVersions(t, func(s *script, kind requestKind) {
		s.failWithClockSkew(kind, span(0, 3), time.Hour)
		s.eraseReservations()
		s.enableRepair()
		s.wait(time.Minute)
		s.stop(span(0, 3))
		change := s.requireOutcome(s.begin(1, requestPut), outcomeSuccess)
		s.restart(span(0, 3))
		s.requireConvergence()
		s.requireEffectOf(change)
	})
}

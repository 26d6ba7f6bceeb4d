package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ecstore/internal/testutil/knownissue"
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
			hidden := s.hold(s.via(1, readsTo(span(0, 3))), s.via(1, commitsTo(span(0, 3))))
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

// Before repair, a write cannot learn the timestamp of an unreserved change while the servers with its marker are down.
// The script runs at cluster version 3, which an upgrade does not leave until repair has ended.
func TestKnownIssueFailedChangeOfVersion2FromFastClocksReplacesALaterPut(t *testing.T) {
	runFenceScript(t, func(s *script, kind requestKind) {
		failed := s.failWithClockSkew(kind, span(0, 3), time.Hour)
		// The check of timestamps would end the script at the next commit, before the loss shows.
		s.key.history = slices.DeleteFunc(s.key.history, func(r *clientRequest) bool { return r == failed })
		s.eraseReservations()
		s.stop(span(0, 3))
		s.wait(time.Minute)
		later := s.requireOutcome(s.begin(1, requestPut), outcomeSuccess)
		s.requireData(later)
		s.restart(span(0, 3))
		s.enableRepair()
		s.waitUntil("all slots have the same marker", func() bool { return s.findMarkers(failed) == allSlots || s.findMarkers(later) == allSlots })
		knownissue.ExpectFailure(s.t, func(t assert.TestingT) { assert.Equal(t, allSlots, s.findMarkers(later)) })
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

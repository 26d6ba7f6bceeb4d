package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ecstore/internal/protocol"
)

// runUploadSettlementScript is runSettlementScript with an upload that has its part, and without an object.
func runUploadSettlementScript(t *testing.T, body func(s *script, u *upload, kind requestKind)) {
	for _, kind := range []requestKind{requestPut, requestDelete} {
		runUploadScript(t, func(s *script, u *upload) { body(s, u, kind) })
	}
}

//mutation:requires a repeated completion settles the changes that have failed since its claim
func TestRetriedCompletionIsRefusedWhileASlotMayHaveAMarker(t *testing.T) {
	for _, isPublished := range []bool{false, true} {
		runUploadSettlementScript(t, func(s *script, u *upload, kind requestKind) {
			if isPublished {
				s.requireOutcome(s.sendRequest(0, u.newCompletion(false)), outcomeSuccess)
			} else {
				s.decideWithoutCommit()
			}
			s.hideFailedChange(kind)
			s.requireUnsettled(s.sendRequest(1, u.newCompletion(true)), "all 14 servers")
			s.requireUnsettled(s.beginConfirmation(), "all 14 servers")
		})
	}
}

//mutation:requires a repeated completion outlasts its own reservation
func TestRetriedCompletionSettlesAChangeWithoutAMarker(t *testing.T) {
	runUploadSettlementScript(t, func(s *script, u *upload, kind requestKind) {
		s.decideWithoutCommit()
		s.interrupt(kind, allSlots, 0)
		s.requireOutcome(s.sendRequest(1, u.newCompletion(true)), outcomeSuccess)
		s.requireConvergence()
		s.requireData(u.write)
	})
}

func TestRetriedCompletionCommitsAFailedChangeWithAMarker(t *testing.T) {
	runUploadSettlementScript(t, func(s *script, u *upload, kind requestKind) {
		s.decideWithoutCommit()
		failed := s.interrupt(kind, allSlots, only(0))
		s.requireOutcome(s.sendRequest(1, u.newCompletion(true)), outcomeSuccess)
		require.Equal(s.t, failed.version, s.key.committed)
	})
}

// The object cannot move above the failed change, so only the write watermark protects it.
//
//mutation:requires a settled version is not written back
//mutation:requires a proposer commits no settled version
func TestOldDiskReplacesNoRetriedCompletion(t *testing.T) {
	runUploadSettlementScript(t, func(s *script, u *upload, kind requestKind) {
		s.decideWithoutCommit()
		_, withMarker := s.loseOnlyMarker(kind)
		s.requireOutcome(s.sendRequest(1, u.newCompletion(true)), outcomeSuccess)
		s.restoreDisks(only(0), withMarker)
		s.waitForVoters(only(0))
		s.requireUnsettled(s.beginIf(1, requestPut, u.write), "repair")
		s.setLag(span(1, 9), 100*time.Millisecond)
		s.requireData(u.write)
		s.setLag(allSlots, 0)
		s.requireConvergence()
		s.requireData(u.write)
	})
}

// This is why a proxy sets UploadRecord.RewriteObject, which the simulator does not.
func TestOldDiskReplacesARetriedCompletionIfNoServerVotes(t *testing.T) {
	runUploadScript(t, func(s *script, u *upload) {
		s.decideWithoutCommit()
		_, withMarker := s.loseOnlyMarker(requestDelete)
		s.requireOutcome(s.sendRequest(1, u.newCompletion(true)), outcomeSuccess)
		u.currentAttempts = nil // This disables the check that the retry is not replaced.
		s.restartTenWithOldDisk(withMarker)
		s.requireOutcome(s.begin(0, requestHead), outcomeNotFound)
	})
}

// leaveExpiredClaim writes base, interrupts a completion after its reservation, and returns once that has expired.
func (s *script) leaveExpiredClaim() (base *clientRequest) {
	base = s.put()
	s.decideWithoutCommit()
	s.wait(reservationLifetime)
	return base
}

// passClaim returns an acknowledged conditional PUT that sorts above the position of an interrupted completion.
func (s *script) passClaim() *clientRequest {
	base := s.leaveExpiredClaim()
	return s.requireOutcome(s.beginIf(1, requestPut, base), outcomeSuccess)
}

//mutation:requires a retry does not take effect before a version that has passed it
//mutation:requires a claim that a settlement has passed leaves its upload open
//mutation:requires a successor inherits the first timestamp of its lineage
func TestCompletionIsRetriedAfterASettlementHasPassedItsClaim(t *testing.T) {
	for successorCount := range 2 {
		runUploadScript(t, func(s *script, u *upload) {
			latest := s.passClaim()
			for range successorCount {
				latest = s.requireOutcome(s.beginIf(1, requestPut, latest), outcomeSuccess)
			}
			s.requireOutcome(s.sendRequest(1, u.newCompletion(true)), outcomeSuccess)
			s.requireConvergence()
			s.requireData(u.write)
		})
	}
}

func TestUploadIsAbortedAfterASettlementHasPassedItsClaim(t *testing.T) {
	runUploadScript(t, func(s *script, u *upload) {
		swap := s.passClaim()
		s.requireOutcome(s.sendRequest(1, u.newAbort()), outcomeSuccess)
		s.requireConvergence()
		s.requireData(swap)
	})
}

// The PUT has replaced the position, so a later settlement does not reopen the upload.
func TestSettlementAboveAnOverwriteRepublishesNoCompletion(t *testing.T) {
	runUploadSettlementScript(t, func(s *script, u *upload, kind requestKind) {
		s.requireOutcome(s.sendRequest(0, u.newCompletion(false)), outcomeSuccess)
		base := s.put()
		s.interrupt(kind, allSlots, 0)
		s.wait(reservationLifetime)
		swap := s.requireOutcome(s.beginIf(1, requestPut, base), outcomeSuccess)
		s.requireOutcome(s.sendRequest(1, u.newCompletion(true)), outcomeSuccess)
		s.requireData(swap)
	})
}

//mutation:requires a reservation below the write watermark of its key does not count
func TestCompletionIsRetriedBetweenASettlementAndItsCommit(t *testing.T) {
	runUploadScript(t, func(s *script, u *upload) {
		base := s.leaveExpiredClaim()
		accepts := s.hold(ofKey(s.key, acceptsTo(allSlots)))
		swap := s.beginIf(1, requestPut, base)
		retry := s.sendRequest(0, u.newCompletion(true))
		s.wait(time.Second)
		accepts.release()
		s.requireOutcome(swap, outcomeSuccess)
		s.requireOutcome(retry, outcomeSuccess)
		s.requireData(u.write)
	})
}

// The retry reserves the same version again, between the two prepares.
//
//mutation:requires a settlement outlasts the writer
func TestRepeatedReservationStopsASettlement(t *testing.T) {
	runUploadScript(t, func(s *script, u *upload) {
		base := s.leaveExpiredClaim()
		watermarks, commits := s.hold(watermarksTo(allSlots)), s.hold(s.via(0, commitsOf(s.key)))
		swap := s.beginIf(1, requestPut, base)
		retry := s.sendRequest(0, u.newCompletion(true))
		s.waitUntil("the retry has sent its commit", func() bool { return len(commits.held) > 0 })
		watermarks.release()
		commits.release()
		s.requireOutcome(retry, outcomeSuccess)
		s.requireOutcome(swap, outcomeMismatch)
		s.requireData(u.write)
	})
}

// The proposer dies after it has stored the write watermark. Repair must collect the fragments before the claim can end.
func TestCompletionIsRetriedAfterAnInterruptedSettlement(t *testing.T) {
	runUploadScript(t, func(s *script, u *upload) {
		base := s.leaveExpiredClaim()
		accepts := s.hold(acceptsTo(allSlots))
		s.beginIf(1, requestPut, base)
		s.crashProxy(1)
		accepts.discard()
		require.Equal(s.t, allSlots, s.findSlots(func(_ *server, state *protocol.KeyState) bool { return !state.Consensus.WriteWatermark.IsZero() }))
		s.enableRepair()
		s.requireOutcome(s.sendRequest(0, u.newCompletion(true)), outcomeSuccess)
		s.requireData(u.write)
	})
}

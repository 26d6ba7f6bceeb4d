package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ecstore/internal/protocol"
)

// runRetryScript runs body at cluster version 3, once for each kind of the change that fails between two attempts.
func runRetryScript(t *testing.T, body func(s *script, u *upload, kind requestKind)) {
	for _, kind := range []requestKind{requestPut, requestDelete} {
		runUploadScript(t, func(s *script, u *upload) {
			s.upgrade = noUpgrade
			body(s, u, kind)
		})
	}
}

// hideFailedChange leaves the markers of a failed change on slots 0 to 3, and stops those.
func (s *script) hideFailedChange(kind requestKind) {
	s.interrupt(kind, allSlots, span(0, 3))
	s.stop(span(0, 3))
}

// requireDataAfterRepair restarts the slots of hideFailedChange.
func (s *script) requireDataAfterRepair(expected *clientRequest) {
	s.t.Helper()
	s.restart(span(0, 3))
	s.requireConvergence()
	s.requireData(expected)
}

func (s *script) beginConfirmation() *clientRequest {
	r := s.newRequest(requestPut, s.key)
	r.procedure = func(e *executor) { e.endProcedure(new(s.upload.newRecord(e)).ConfirmPublication()) }
	return s.sendRequest(1, r)
}

//mutation:requires a repeated completion settles the changes that have failed since its claim
func TestFailedChangeReplacesNoRetriedCompletion(t *testing.T) {
	runRetryScript(t, func(s *script, u *upload, kind requestKind) {
		s.decideWithoutCommit()
		s.hideFailedChange(kind)
		s.requireOutcome(s.sendRequest(1, u.newCompletion(true)), outcomeSuccess)
		s.requireData(u.write)
		s.requireDataAfterRepair(u.write)
	})
}

//mutation:requires a repeated completion settles the changes that have failed since its claim
func TestFailedChangeReplacesNoRetryOfAPublishedCompletion(t *testing.T) {
	for _, deletesRecord := range []bool{false, true} {
		runRetryScript(t, func(s *script, u *upload, kind requestKind) {
			s.requireOutcome(s.sendRequest(0, u.newCompletion(deletesRecord)), outcomeSuccess)
			s.hideFailedChange(kind)
			if deletesRecord {
				s.requireOutcome(s.beginConfirmation(), outcomeSuccess)
			} else {
				s.requireOutcome(s.sendRequest(1, u.newCompletion(true)), outcomeSuccess)
			}
			s.requireDataAfterRepair(u.write)
		})
	}
}

// The retry at cluster version 4 replaces the fences that version 3 has stored, so it must not succeed.
func TestRetriedCompletionThatReplacesAStoredFenceIsRefused(t *testing.T) {
	runRetryScript(t, func(s *script, u *upload, kind requestKind) {
		s.permitsFenceLimit = true
		base := s.put()
		s.decideWithoutCommit()
		failed := s.interrupt(kind, allSlots, span(0, 3))
		s.stop(span(0, 3))
		s.wait(fenceWindow)
		s.requireOutcome(s.beginIf(1, requestPut, base), outcomeSuccess)
		s.upgrade = upgrade{startTime: s.now}
		s.requireUnsettled(s.sendRequest(1, u.newCompletion(false)), "all 14 servers")
		s.requireData(u.write)
		s.restart(span(0, 3))
		s.requireConvergence()
		require.Equal(s.t, failed.version, s.key.committed)
		require.Positive(s.t, s.counters[counterCompletionReplacedFence])
	})
}

func TestRetriedCompletionCommitsOnlyAFailedChangeWithSixMarkers(t *testing.T) {
	for _, holders := range []protocol.SlotSet{span(0, 4), span(0, 5)} {
		runRetryScript(t, func(s *script, u *upload, kind requestKind) {
			s.decideWithoutCommit()
			expected := s.interrupt(kind, allSlots, holders)
			if holders.Count() < 6 {
				expected = u.write
			}
			s.requireOutcome(s.sendRequest(1, u.newCompletion(true)), outcomeSuccess)
			require.Equal(s.t, expected.version, s.key.committed)
			s.requireConvergence()
			require.Equal(s.t, expected.version, s.key.committed)
		})
	}
}

//mutation:requires a successor keeps the fence of its base
func TestSuccessorKeepsTheFenceOfARetriedCompletion(t *testing.T) {
	runRetryScript(t, func(s *script, u *upload, kind requestKind) {
		s.decideWithoutCommit()
		s.failWithClockSkew(kind, span(0, 3), time.Minute)
		s.stop(span(0, 3))
		s.requireOutcome(s.sendRequest(1, u.newCompletion(true)), outcomeSuccess)
		s.requireDataAfterRepair(s.requireOutcome(s.beginIf(1, requestPut, u.write), outcomeSuccess))
	})
}

//mutation:requires a concurrent date update removes no fence
func TestDateUpdateKeepsTheFenceOfARetriedCompletion(t *testing.T) {
	runRetryScript(t, func(s *script, u *upload, kind requestKind) {
		s.requireOutcome(s.sendRequest(0, u.newCompletion(true)), outcomeSuccess)
		selfCopy := s.newRequest(requestUpdateHeaders, s.key).makeSelfCopy(true, false)
		dateCommits := s.hold(func(m *message) bool {
			if !commitsTo(allSlots)(m) {
				return false
			}
			dateNanos, _ := m.call.request.State.ID.Metadata[protocol.RegisterDate].Parts()
			return dateNanos != 0
		})
		s.sendRequest(1, selfCopy)
		s.hideFailedChange(kind)
		s.requireOutcome(s.beginConfirmation(), outcomeSuccess)
		dateCommits.release()
		s.requireOutcome(selfCopy, outcomeSuccess)
		s.requireDataAfterRepair(u.write)
	})
}

//mutation:requires the parts stay while their object lacks fragments
func TestAbortKeepsThePartsOfAnObjectWithLostFragments(t *testing.T) {
	runUploadScript(t, func(s *script, u *upload) {
		s.requireOutcome(s.sendRequest(0, u.newCompletion(false)), outcomeSuccess)
		s.dropFragments(u.write, span(0, 4))
		s.requireFailure(s.sendRequest(1, u.newAbort()), protocol.ErrClaimed)
		s.requireFailure(s.beginConfirmation(), protocol.ErrClaimed)
		s.requireOutcome(s.sendRequest(1, u.newCompletion(false)), outcomeSuccess)
		s.requireData(u.write)
		s.requireFailure(s.sendRequest(1, u.newAbort()), protocol.ErrOtherCompletion)
	})
}

//mutation:requires an interrupted copy does not count as a claim
func TestCopyingCompletionOutlastsARollingRestart(t *testing.T) {
	runUploadScript(t, func(s *script, u *upload) {
		s.stop(only(13))
		u.copyInterruptionCount = protocol.SlotCount
		s.requireOutcome(s.sendRequest(0, u.newCompletion(true)), outcomeSuccess)
		s.requireData(u.write)
	})
}

// requireHeadersAfterRepair requires that HEAD returns the headers of expected once all slots have one state.
func (s *script) requireHeadersAfterRepair(expected *clientRequest) {
	s.t.Helper()
	s.requireConvergence()
	require.Equal(s.t, expected.id, s.change(1, requestHead).observedValues[protocol.RegisterHeaders])
}

//mutation:requires a reserved header timestamp stays under its confirmed version
//mutation:requires a header update exceeds the reserved date of a retry
func TestFailedRetryWithWrongClocksUndoesNoUpdate(t *testing.T) {
	for _, reservesNewerVersion := range []bool{false, true} {
		runUpgradeScripts(t, func(s *script, u *upload, finishUpgrade func()) {
			s.decideWithoutCommit()
			s.stepServerClocks(time.Minute)
			_, links := s.holdClaimedWrite()
			commits := s.hold(commitsTo(span(4, 13)))
			links.release()
			s.crashProxy(0)
			commits.discard()
			require.Equal(s.t, span(0, 3), s.findSlots(func(_ *server, state *protocol.KeyState) bool {
				return state.State.ID.GetLatestTime() != state.State.ID.Version.Timestamp
			}))
			s.stepServerClocks(-time.Minute)
			s.stop(span(0, 3))
			finishUpgrade()
			s.requireOutcome(s.sendRequest(1, u.newCompletion(true)), outcomeSuccess)
			if reservesNewerVersion {
				s.interrupt(requestDelete, allSlots, 0)
			}
			tags, headers := s.change(1, requestUpdateTags), s.change(1, requestUpdateHeaders)
			s.restart(span(0, 3))
			s.requireHeadersAfterRepair(headers)
			s.requireVersion(u.write, tags)
		})
	}
}

//mutation:requires a retry reserves its date before it reads the key
func TestRunningRetryWithWrongClocksUndoesNoHeaderUpdate(t *testing.T) {
	runUpgradeScripts(t, func(s *script, u *upload, finishUpgrade func()) {
		s.decideWithoutCommit()
		s.stepServerClocks(time.Minute)
		retry, links := s.holdClaimedWrite()
		finishUpgrade()
		s.stepServerClocks(-time.Minute)
		s.requireOutcome(s.sendRequest(1, u.newCompletion(false)), outcomeSuccess)
		reservations := s.hold(s.via(0, reservationsTo(allSlots)))
		links.release()
		headers := s.change(1, requestUpdateHeaders)
		reservations.release()
		s.requireOutcome(retry, outcomeSuccess)
		s.requireHeadersAfterRepair(headers)
		require.Zero(s.t, s.findSlots(func(_ *server, state *protocol.KeyState) bool {
			return state.Consensus != nil && !state.Consensus.Reserved.IsZero()
		}))
	})
}

package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ecstore/internal/protocol"
)

// minReservationWait is how long a conditional change waits for a reservation that is older than fenceMargin.
const minReservationWait = 340 * time.Millisecond

// runFenceScript is runSettlementScript at cluster version 3.
func runFenceScript(t *testing.T, body func(s *script, kind requestKind)) {
	runSettlementScript(t, func(s *script, kind requestKind) {
		s.upgrade = noUpgrade
		body(s, kind)
	})
}

// swapAfterHiddenChange replaces base while the only slots with the marker of a failed change are unreachable.
func (s *script) swapAfterHiddenChange(kind requestKind, slots protocol.SlotSet, base *clientRequest) *clientRequest {
	s.t.Helper()
	s.interrupt(kind, allSlots, slots)
	s.stop(slots)
	s.wait(fenceWindow)
	swap := s.requireOutcome(s.beginIf(1, requestPut, base), outcomeSuccess)
	s.restart(slots)
	s.waitForVoters(slots)
	return swap
}

// beginSwapAfterFailure begins a conditional PUT, and returns once that has waited for the writer of an old reservation.
func (s *script) beginSwapAfterFailure(base *clientRequest) *clientRequest {
	swap := s.beginIf(1, requestPut, base)
	s.wait(minReservationWait)
	return swap
}

// failWithCommitsInFlight returns the commits of a change that has failed fenceWindow ago. Its deadline has not passed.
func (s *script) failWithCommitsInFlight(kind requestKind) *rule {
	commits := s.hold(s.via(0, commitsTo(allSlots)))
	s.begin(0, kind)
	s.proxies[0].crash()
	s.proxies[0].restart()
	s.wait(fenceWindow)
	return commits
}

//mutation:requires a server refuses a fenced commit
func TestLateCommitOfFailedChangeIsRefused(t *testing.T) {
	runFenceScript(t, func(s *script, kind requestKind) {
		commits := s.failWithCommitsInFlight(kind)
		swap := s.requireOutcome(s.beginIf(1, requestPut, s.v1), outcomeSuccess)
		commits.release()
		require.Equal(s.t, allSlots, s.findMarkers(swap))
		s.requireConvergence()
		s.requireData(swap)
	})
}

//mutation:requires a conditional change needs 5 servers with its fence
func TestConditionalPutFailsIfLateCommitPrecedesItsOwn(t *testing.T) {
	runFenceScript(t, func(s *script, kind requestKind) {
		lateCommits := s.failWithCommitsInFlight(kind)
		ownCommits := s.hold(s.via(1, commitsTo(span(0, 9))))
		swap := s.beginSwapAfterFailure(s.v1)
		lateCommits.release()
		ownCommits.release()
		s.requireOutcome(swap, outcomeRefused)
		require.ErrorIs(s.t, swap.err, protocol.ErrUndecided)
		s.requireConvergence()
	})
}

func TestConcurrentPutWithinMarginIsNotFenced(t *testing.T) {
	runFenceScript(t, func(s *script, kind requestKind) {
		commits := s.hold(s.via(0, commitsTo(allSlots)))
		change := s.begin(0, kind)
		s.wait(fenceMargin - 200*time.Millisecond)
		s.requireOutcome(s.beginIf(1, requestPut, s.v1), outcomeSuccess)
		commits.release()
		s.requireOutcome(change, outcomeSuccess)
	})
}

// The later PUT leaves 4 votes for the conditional version, and makes 10 slots hold the failed one or a newer one.
//
//mutation:requires a read returns no fenced version
func TestReadDuringLaterPutSkipsFencedVersion(t *testing.T) {
	runFenceScript(t, func(s *script, kind requestKind) {
		s.swapAfterHiddenChange(kind, span(0, 3), s.v1)
		put := s.interrupt(requestPut, allSlots, span(4, 9))
		s.requireData(put)
	})
}

// beginReadBeforeSwap returns a HEAD with the votes of slots 0 to 4, of which 4 have a failed change. A conditional PUT has fenced that since.
func (s *script) beginReadBeforeSwap(kind requestKind) (read *clientRequest, lateReads *rule) {
	s.interrupt(kind, allSlots, span(0, 3))
	s.wait(fenceWindow)
	lateReads = s.hold(s.via(0, requestsTo(protocol.RequestRead, span(5, 13))))
	read = s.begin(0, requestHead)
	s.hold(s.via(1, repliesFrom(span(0, 3))))
	writeBacks := s.hold(s.via(0, commitsTo(allSlots)))
	s.requireOutcome(s.beginIf(1, requestPut, s.v1), outcomeSuccess)
	writeBacks.discard()
	return read, lateReads
}

//mutation:requires a read skips a version whose fences may have been replaced
func TestSlowReadSkipsFencedChangeAfterAnOverwrite(t *testing.T) {
	runFenceScript(t, func(s *script, kind requestKind) {
		read, lateReads := s.beginReadBeforeSwap(kind)
		put := s.change(1, requestPut)
		lateReads.release()
		s.requireState(read, put, put)
	})
}

// The read gets all fragments of the unconfirmed version, and only 9 of the later one.
//
//mutation:requires a read returns a skipped version instead of a refusal
//mutation:requires a read skips no version after its second reply timeout
func TestReadReturnsUnconfirmedVersionIfTheLaterOneIsUnreachable(t *testing.T) {
	for _, cutOff := range []func(*script){
		func(s *script) { s.stop(span(0, 4)) },
		func(s *script) { s.hold(repliesFrom(span(0, 4))) },
	} {
		runScript(t, func(s *script) {
			failed := s.interrupt(requestPut, allSlots, span(0, 6))
			s.wait(fenceWindow)
			commits := s.hold(s.via(0, commitsTo(span(0, 6))))
			put := s.begin(0, requestPut)
			s.waitUntil("seven slots have the marker", func() bool { return s.findMarkers(put) == span(7, 13) })
			fetches := s.hold(func(m *message) bool {
				return fetchesFrom(allSlots)(m) && m.call.request.Fetch.Version == failed.version.ID
			})
			read := s.begin(1, requestGet)
			commits.release()
			s.requireOutcome(put, outcomeSuccess)
			cutOff(s)
			fetches.release()
			s.requireOutcome(read, outcomeSuccess)
		})
	}
}

// Only 6 slots have the marker of the last conditional PUT, and 2 of them reply late, or not at all.
//
//mutation:requires repair spreads no fenced version
func TestTwoFailedChangesReplaceNoConditionalPut(t *testing.T) {
	runFenceScript(t, func(s *script, kind requestKind) {
		swap := s.swapAfterHiddenChange(kind, span(4, 7), s.swapAfterHiddenChange(kind, span(0, 3), s.v1))
		s.setLag(span(8, 9), 50*time.Millisecond)
		s.requireData(swap)
		s.setLag(span(8, 9), 0)
		replies := s.hold(repliesFrom(span(8, 9)), func(m *message) bool { return m.to == &s.getHolder(8).process || m.to == &s.getHolder(9).process })
		s.requireOutcome(s.begin(0, requestHead), outcomeRefused)
		s.enableRepair()
		s.wait(10 * timing.Deadline)
		require.NotEqual(s.t, s.getHolder(4).records[0].State.ID, s.getHolder(0).records[0].State.ID, "repair has spread the second failed change")
		replies.discard()
		s.requireConvergence()
		s.requireData(swap)
	})
}

// The second failed change, which follows the acknowledged PUT, makes 10 slots hold the first or a newer version.
//
//mutation:requires an invalidated version is preferred to a fenced one
func TestSecondFailedChangeDoesNotCommitFencedOne(t *testing.T) {
	runFenceScript(t, func(s *script, kind requestKind) {
		swap := s.swapAfterHiddenChange(kind, span(0, 3), s.v1)
		s.change(0, requestUpdateTags) // The proxy samples the clock of each server, which would otherwise refuse its commit.
		lateCommits, ownCommits := s.hold(s.via(0, commitsTo(span(4, 9)))), s.hold(s.via(1, commitsTo(span(4, 9))))
		lost := s.hold(s.via(0, commitsTo(allSlots)))
		second := s.begin(0, requestPut)
		s.proxies[0].crash()
		s.proxies[0].restart()
		lost.discard()
		s.wait(fenceWindow)
		refused := s.beginSwapAfterFailure(swap)
		lateCommits.release()
		ownCommits.release()
		s.requireOutcome(refused, outcomeRefused)
		s.requireConvergence()
		s.requireData(second)
	})
}

// requireRefusalUntilOverwrite requires that repair leaves the key unreadable, and that a PUT then replaces it.
func (s *script) requireRefusalUntilOverwrite() {
	s.t.Helper()
	s.enableRepair()
	s.wait(10 * timing.Deadline)
	read := s.begin(0, requestGet)
	s.wait(timing.Deadline)
	s.requireOutcome(read, outcomeRefused)
	later := s.put()
	s.requireConvergence()
	s.requireData(later)
}

// The later PUT makes 10 slots hold the failed version or a newer one, and then loses 5 fragments.
//
//mutation:requires newer markers commit no fenced version
func TestUnreadablePutCommitsNoFencedChange(t *testing.T) {
	runFenceScript(t, func(s *script, kind requestKind) {
		s.swapAfterHiddenChange(kind, span(0, 3), s.v1)
		s.dropFragments(s.interrupt(requestPut, allSlots, span(4, 9)), span(0, 4))
		s.requireRefusalUntilOverwrite()
	})
}

// All confirms of the conditional PUT are lost, and the slots that still have its marker are down during the first repair.
//
//mutation:requires newer markers may have replaced every reachable fence
func TestUnreadablePutCommitsNoChangeWithUnreachableFences(t *testing.T) {
	runFenceScript(t, func(s *script, kind requestKind) {
		confirms := s.hold(confirmsTo(allSlots))
		s.swapAfterHiddenChange(kind, span(0, 3), s.v1)
		s.dropFragments(s.interrupt(requestPut, allSlots, span(4, 9)), span(0, 4))
		confirms.discard()
		s.stop(span(10, 13))
		s.enableRepair()
		s.wait(10 * timing.Deadline)
		s.restart(span(10, 13))
		s.requireRefusalUntilOverwrite()
	})
}

// The markers are those of TestUnreadablePutCommitsNoFencedChange, but the fenced change has succeeded and the conditional PUT has failed.
//
//mutation:requires the markers of an undecidable version stay
func TestUnreadablePutRevertsNoAcknowledgedFencedChange(t *testing.T) {
	runFenceScript(t, func(s *script, kind requestKind) {
		lost := s.hold(confirmsTo(allSlots), s.via(0, commitsTo(span(10, 13))))
		lateCommits, ownCommits := s.hold(s.via(0, commitsTo(span(0, 9)))), s.hold(s.via(1, commitsTo(span(0, 9))))
		change := s.begin(0, kind)
		s.wait(fenceWindow)
		swap := s.beginSwapAfterFailure(s.v1)
		lateCommits.release()
		ownCommits.release()
		s.requireOutcome(change, outcomeSuccess)
		s.requireOutcome(swap, outcomeRefused)
		s.dropFragments(s.interrupt(requestPut, allSlots, span(4, 9)), span(0, 4))
		lost.discard()
		s.enableRepair()
		s.wait(10 * timing.Deadline)
		require.Equal(s.t, span(0, 3), s.findMarkers(change))
		s.requireRefusalUntilOverwrite()
	})
}

// 10 restarted servers cannot prove that a version on 4 of them was never acknowledged.
func TestCatchUpWaitsForProofAgainstFencedVersion(t *testing.T) {
	runFenceScript(t, func(s *script, kind requestKind) {
		swap := s.swapAfterHiddenChange(kind, span(0, 3), s.v1)
		s.stop(allSlots)
		s.restart(span(0, 9))
		s.enableRepair()
		s.wait(4 * timing.Deadline)
		s.requireOutcome(s.begin(0, requestHead), outcomeRefused)
		s.restart(span(10, 13))
		s.requireConvergence()
		s.requireData(swap)
	})
}

//mutation:requires a proposer sees the markers of restarted servers
func TestConditionalPutCommitsFailedChangeOnRestartedServers(t *testing.T) {
	runAfterFailedChange(t, span(0, 8), func(s *script, failed *clientRequest) {
		s.restart(span(0, 8))
		expected := map[requestKind]outcome{requestPut: outcomeMismatch, requestDelete: outcomeNotFound}
		s.requireOutcome(s.beginIf(1, requestPut, s.v1), expected[failed.kind])
	})
}

//mutation:requires a header update moves no fence
func TestHeaderUpdateFencesNoChange(t *testing.T) {
	runFenceScript(t, func(s *script, kind requestKind) {
		s.requireOutcome(s.beginIf(1, requestPut, s.v1), outcomeSuccess)
		failed := s.interrupt(kind, allSlots, span(0, 8))
		s.wait(fenceWindow)
		s.setLag(span(0, 8), 100*time.Millisecond)
		update := s.change(1, requestUpdateHeaders)
		require.NotEqual(s.t, failed.version, update.sentID.Version)
		s.setLag(allSlots, 0)
		s.restart(only(9))
		s.requireConvergence()
		s.requireOutcome(s.begin(0, requestGet), map[requestKind]outcome{requestPut: outcomeSuccess, requestDelete: outcomeNotFound}[kind])
	})
}

// swapWithFiveFences returns an acknowledged conditional PUT whose commit has followed that of a failed change on slots 0 to 8.
func (s *script) swapWithFiveFences(kind requestKind) *clientRequest {
	lost := s.hold(s.via(0, commitsTo(span(9, 13))))
	lateCommits := s.failWithCommitsInFlight(kind)
	lost.discard()
	ownCommits := s.hold(s.via(1, commitsTo(allSlots)))
	swap := s.beginSwapAfterFailure(s.v1)
	lateCommits.release()
	ownCommits.release()
	s.requireOutcome(swap, outcomeSuccess)
	require.Equal(s.t, span(9, 13), s.findMarkers(swap))
	return swap
}

// Slots 12 and 13 answer the first commit with empty disks, during the second.
//
//mutation:requires a reply to an earlier round shows lost fragments
func TestConditionalPutResendsFragmentsLostBeforeItsSecondCommit(t *testing.T) {
	runFenceScript(t, func(s *script, kind requestKind) {
		lost := s.hold(s.via(0, commitsTo(span(5, 13))))
		lateCommits := s.failWithCommitsInFlight(kind)
		lost.discard()
		secondCommits := s.hold(func(m *message) bool {
			return commitsTo(allSlots)(m) && m.call.request.Confirmed == m.call.request.State.ID
		})
		firstCommits, delayedCommits := s.hold(s.via(1, commitsTo(span(0, 11)))), s.hold(s.via(1, commitsTo(span(12, 13))))
		swap := s.beginIf(1, requestPut, s.v1)
		s.wait(time.Second)
		lateCommits.release()
		s.wipeDisks(span(12, 13))
		delayedCommits.deliver()
		s.waitUntil("the wiped slots have the marker", func() bool { return s.findMarkers(swap) != 0 })
		replies := s.hold(s.via(1, repliesFrom(span(12, 13))))
		firstCommits.release()
		replies.release()
		secondCommits.release()
		s.requireOutcome(swap, outcomeSuccess)
	})
}

//mutation:requires a server without a vote may have lost a fence
func TestLostFenceDoesNotCommitFailedChange(t *testing.T) {
	for _, isWiped := range []bool{false, true} {
		for _, lost := range []protocol.SlotSet{only(9), span(9, 12)} {
			runFenceScript(t, func(s *script, kind requestKind) {
				withV1 := s.now
				s.swapWithFiveFences(kind)
				if isWiped {
					s.wipeDisks(lost)
				} else {
					s.restoreDisks(lost, withV1)
				}
				s.requireOutcome(s.begin(0, requestHead), outcomeRefused)
				s.enableRepair()
				s.wait(10 * timing.Deadline)
				s.requireOutcome(s.begin(0, requestHead), outcomeRefused)
				later := s.put()
				s.requireConvergence()
				s.requireData(later)
			})
		}
	}
}

// All confirms are lost, and no reachable slot has the marker of the conditional PUT.
//
//mutation:requires 10 servers store a fence before the success
func TestFailedChangePassesNoLostOrUnreachableFence(t *testing.T) {
	for _, lost := range []protocol.SlotSet{only(9), span(9, 12)} {
		for _, restarted := range []protocol.SlotSet{0, span(0, 3)} {
			runFenceScript(t, func(s *script, kind requestKind) {
				confirms := s.hold(confirmsTo(allSlots))
				swap := s.swapWithFiveFences(kind)
				confirms.discard()
				s.stop(span(9, 13) &^ lost)
				s.wipeDisks(lost)
				s.restart(restarted)
				s.begin(0, requestHead)
				s.enableRepair()
				s.wait(10 * timing.Deadline)
				require.Equal(s.t, swap.version, s.key.committed)
			})
		}
	}
}

//mutation:requires a conditional version fences the reserved ones
func TestConditionalPutFencesChangeThatHasJustFailed(t *testing.T) {
	for _, skew := range []time.Duration{0, time.Minute} {
		runFenceScript(t, func(s *script, kind requestKind) {
			commits := s.hold(s.via(0, commitsTo(allSlots)))
			s.failWithClockSkew(kind, allSlots, skew)
			s.wait(time.Millisecond)
			first := s.requireOutcome(s.beginIf(1, requestPut, s.v1), outcomeSuccess)
			commits.release()
			s.requireData(first)
			second := s.requireOutcome(s.beginIf(1, requestPut, first), outcomeSuccess)
			require.Less(s.t, second.ended-second.started, maxPromptLatency, "a reservation that the base fences delays nothing")
			s.requireConvergence()
			s.requireData(second)
		})
	}
}

func TestOldReservationCostsNoRoundTrip(t *testing.T) {
	runFenceScript(t, func(s *script, kind requestKind) {
		s.change(1, requestUpdateTags) // The proxy samples the clock of each server.
		s.interrupt(kind, allSlots, 0)
		s.wait(2 * timing.Deadline)
		s.setLag(allSlots, 350*time.Millisecond) // In each direction.
		s.requireOutcome(s.beginIf(1, requestPut, s.v1), outcomeSuccess)
	})
}

func TestSlowChangePassesFenceOfConcurrentConditionalPut(t *testing.T) {
	for _, down := range []protocol.SlotSet{0, span(10, 13)} {
		runFenceScript(t, func(s *script, kind requestKind) {
			s.stop(down)
			commits := s.hold(s.via(0, commitsTo(allSlots)))
			change := s.begin(0, kind)
			s.requireOutcome(s.beginIf(1, requestPut, s.v1), outcomeSuccess)
			commits.release()
			s.requireOutcome(change, outcomeSuccess)
			s.restart(down)
			s.requireConvergence()
		})
	}
}

func TestAbandonedChangeIsNotRenewed(t *testing.T) {
	runFenceScript(t, func(s *script, kind requestKind) {
		commits := s.hold(s.via(0, commitsTo(allSlots)))
		abandoned := s.begin(0, kind)
		abandoned.disconnectsAt = s.now
		swap := s.requireOutcome(s.beginIf(1, requestPut, s.v1), outcomeSuccess)
		commits.release()
		s.requireOutcome(abandoned, outcomeRefused)
		s.requireConvergence()
		s.requireData(swap)
	})
}

// The clocks step back, so only the reservation tells the second conditional PUT the time of the renewal.
//
//mutation:requires a renewal is reserved
func TestChangeThatFailsAfterItsRenewalIsFenced(t *testing.T) {
	runFenceScript(t, func(s *script, kind requestKind) {
		commits := s.hold(s.via(0, commitsTo(allSlots)))
		s.begin(0, kind)
		s.stepServerClocks(time.Hour)
		first := s.requireOutcome(s.beginIf(1, requestPut, s.v1), outcomeSuccess)
		s.stepServerClocks(-time.Hour)
		reservations := s.hold(reservationsTo(allSlots))
		commits.release()
		renewedCommits := s.hold(s.via(0, commitsTo(allSlots)))
		reservations.release()
		s.proxies[0].crash()
		s.proxies[0].restart()
		s.wait(time.Millisecond)
		second := s.requireOutcome(s.beginIf(1, requestPut, first), outcomeSuccess)
		renewedCommits.release()
		s.requireConvergence()
		s.requireData(second)
	})
}

// A move takes the vote of one of the five fences after the last fault, so the end of the run must overwrite the key.
func TestMoveAfterTheLastFaultLeavesAFencedVersionUndecidable(t *testing.T) {
	runFenceScript(t, func(s *script, kind requestKind) {
		s.swapWithFiveFences(kind)
		require.False(s.t, s.hasUndecidableFence(s.key))
		s.schedule(time.Second, func() {
			require.True(s.t, s.tryChangeHolder(9, s.servers[14]))
			s.enableRepair()
		})
		s.checkFinalState()
		require.Equal(s.t, 1, s.counters["end: overwrote a key with a fenced version that restarts left undecidable"])
	})
}

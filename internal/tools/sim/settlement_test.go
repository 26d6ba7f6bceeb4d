package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ecstore/internal/protocol"
	"ecstore/internal/protocol/change"
	"ecstore/internal/testutil/knownissue"
)

// reservationLifetime exceeds the time after which every server reports a reservation as expired.
const reservationLifetime = 5200 * time.Millisecond

// runSettlementScript calls body at cluster version 4, once for a failed PUT and once for a failed DELETE.
func runSettlementScript(t *testing.T, body func(s *script, kind requestKind)) {
	for _, kind := range []requestKind{requestPut, requestDelete} {
		runScript(t, func(s *script) { body(s, kind) })
	}
}

func runAtBothVersions(t *testing.T, body func(s *script, kind requestKind)) {
	runFenceScript(t, body)
	runSettlementScript(t, body)
}

// requireUnsettled requires that r is refused with change.ErrUnsettled, and that its message contains cause.
func (s *script) requireUnsettled(r *clientRequest, cause string) {
	s.t.Helper()
	s.requireFailure(r, change.ErrUnsettled)
	require.ErrorContains(s.t, r.err, cause)
}

// requireEffectOf requires that reads return the result of change, which is a PUT or a DELETE.
func (s *script) requireEffectOf(change *clientRequest) {
	s.t.Helper()
	if change.kind == requestPut {
		s.requireData(change)
	} else {
		s.requireNotFound()
	}
}

// requireLossTo requires that the condition of swap fails because change has taken effect.
func (s *script) requireLossTo(swap, change *clientRequest) {
	s.t.Helper()
	s.requireOutcome(swap, map[requestKind]outcome{requestPut: outcomeMismatch, requestDelete: outcomeNotFound}[change.kind])
	s.requireEffectOf(change)
}

// loseOnlyMarker lets a change fail with its marker on slot 0, and replaces the disk of that slot with an empty one. It returns
// once the slot votes again. The disk of the time withMarker has the marker.
func (s *script) loseOnlyMarker(kind requestKind) (failed *clientRequest, withMarker time.Duration) {
	failed = s.interrupt(kind, allSlots, only(0))
	withMarker = s.now
	s.wait(time.Millisecond)
	s.wipeDisks(only(0))
	s.waitForVoters(only(0))
	s.wait(reservationLifetime)
	return failed, withMarker
}

// restartTenWithOldDisk leaves only slots 0 to 9, none of which votes. Slot 0 has its disk of the time at.
func (s *script) restartTenWithOldDisk(at time.Duration) {
	s.stop(allSlots)
	s.restoreDisks(only(0), at)
	s.restart(span(1, 9))
}

// watermarksTo matches the prepares that store a write watermark.
func watermarksTo(slots protocol.SlotSet) matcher {
	return func(m *message) bool {
		return preparesTo(slots)(m) && !m.call.request.Consensus.WriteWatermark.IsZero()
	}
}

//mutation:requires a conditional change passes only settled versions
//mutation:requires a settlement needs 14 voters
func TestConditionalPutIsRefusedWhileASlotMayHaveAMarker(t *testing.T) {
	runSettlementScript(t, func(s *script, kind requestKind) {
		failed := s.interrupt(kind, allSlots, only(0))
		s.stop(only(0))
		s.wait(reservationLifetime)
		refused := s.beginIf(1, requestPut, s.v1)
		s.requireUnsettled(refused, "all 14 servers")
		require.Less(s.t, refused.ended-refused.started, 50*time.Millisecond)
		s.requireData(s.v1)
		s.restart(only(0))
		s.requireLossTo(s.beginIf(1, requestPut, s.v1), failed)
	})
}

func TestOverwriteEndsTheRefusalOfConditionalChanges(t *testing.T) {
	runSettlementScript(t, func(s *script, kind requestKind) {
		s.hideFailedChange(kind)
		swap := s.requireOutcome(s.beginIf(1, requestPut, s.put()), outcomeSuccess)
		s.requireDataAfterRepair(swap)
	})
}

// A write-back from the lost marker may still be in flight while the slot does not vote.
//
//mutation:requires a settlement needs 14 voters
func TestSlotWithoutAVoteSettlesNothing(t *testing.T) {
	runSettlementScript(t, func(s *script, kind requestKind) {
		s.interrupt(kind, allSlots, only(0))
		s.wait(reservationLifetime)
		s.wipeDisks(only(0))
		s.requireUnsettled(s.beginIf(1, requestPut, s.v1), "have caught up")
		s.waitForVoters(only(0))
		s.requireOutcome(s.beginIf(1, requestPut, s.v1), outcomeSuccess)
	})
}

func TestSettledReservationRefusesNoLaterChange(t *testing.T) {
	runSettlementScript(t, func(s *script, kind requestKind) {
		s.failWithClockSkew(kind, 0, time.Hour)
		s.wait(reservationLifetime)
		first := s.requireOutcome(s.beginIf(1, requestPut, s.v1), outcomeSuccess)
		require.Less(s.t, first.ended-first.started, 50*time.Millisecond)
		s.stop(span(0, 3))
		s.requireDataAfterRepair(s.requireOutcome(s.beginIf(0, requestPut, first), outcomeSuccess))
	})
}

func TestCreateSettlesAFailedFirstPut(t *testing.T) {
	runEmptyScript(t, func(s *script) {
		_, withMarker := s.loseOnlyMarker(requestPut)
		create := s.requireOutcome(s.beginIf(1, requestPut, nil), outcomeSuccess)
		s.restartTenWithOldDisk(withMarker)
		s.requireState(s.begin(0, requestHead), create, create)
	})
}

//mutation:requires a settlement waits for slow slots
func TestSettlementWaitsForASlowSlot(t *testing.T) {
	runSettlementScript(t, func(s *script, kind requestKind) {
		s.interrupt(kind, allSlots, 0)
		s.wait(reservationLifetime)
		s.setLag(only(13), 100*time.Millisecond)
		s.requireOutcome(s.beginIf(1, requestPut, s.v1), outcomeSuccess)
	})
}

//mutation:requires a settlement outlasts the writer
func TestConditionalPutIsRefusedWithinTheDeadlineOfAFailedChange(t *testing.T) {
	for _, clockStep := range []time.Duration{0, time.Hour} {
		runSettlementScript(t, func(s *script, kind requestKind) {
			commits := s.hold(s.via(0, commitsTo(allSlots)))
			failed := s.interrupt(kind, allSlots, allSlots)
			s.stepServerClocks(clockStep)
			s.requireUnsettled(s.beginIf(1, requestPut, s.v1), "deadline")
			commits.release()
			s.requireEffectOf(failed)
		})
	}
}

func TestConditionalPutWaitsForTheEndOfADeadline(t *testing.T) {
	runSettlementScript(t, func(s *script, kind requestKind) {
		s.interrupt(kind, allSlots, 0)
		s.wait(timing.Deadline - 1500*time.Millisecond)
		s.requireOutcome(s.beginIf(1, requestPut, s.v1), outcomeSuccess)
	})
}

//mutation:requires an incomplete reservation needs no settlement
func TestReservationOnNineSlotsRefusesNothing(t *testing.T) {
	runSettlementScript(t, func(s *script, kind requestKind) {
		lost := s.hold(reservationsTo(span(9, 13)))
		s.interrupt(kind, allSlots, 0)
		lost.discard()
		s.stop(span(0, 3))
		s.wait(reservationLifetime)
		s.requireDataAfterRepair(s.requireOutcome(s.beginIf(1, requestPut, s.v1), outcomeSuccess))
	})
}

//mutation:requires a reservation is incomplete only if 5 voters lack it
func TestReservationOnTenSlotsNeedsASettlement(t *testing.T) {
	runSettlementScript(t, func(s *script, kind requestKind) {
		lost := s.hold(reservationsTo(span(10, 13)))
		s.hideFailedChange(kind)
		lost.discard()
		s.wait(reservationLifetime)
		s.requireUnsettled(s.beginIf(1, requestPut, s.v1), "all 14 servers")
	})
}

//mutation:requires a version with a marker is not settled
func TestUnreadableFailedPutIsSettledAfterRepairHasRemovedIt(t *testing.T) {
	runScript(t, func(s *script) {
		s.dropFragments(s.interrupt(requestPut, allSlots, span(0, 1)), span(0, 4))
		s.wait(reservationLifetime)
		s.requireUnsettled(s.beginIf(1, requestPut, s.v1), "repair")
		s.requireConvergence()
		s.requireData(s.requireOutcome(s.beginIf(1, requestPut, s.v1), outcomeSuccess))
	})
}

// Slot 13 has missed the reservation. It promises just before the marker arrives, and the others after the deadline of the writer.
//
//mutation:requires a second prepare follows the end of the writer
func TestMarkerArrivesDuringTheFirstPrepare(t *testing.T) {
	runSettlementScript(t, func(s *script, kind requestKind) {
		s.wait(2 * time.Hour)          // Beside a recent boot the first prepare would ask slot 13 again.
		s.change(0, requestUpdateTags) // The proxy samples the clock of slot 13, which would otherwise refuse its commit.
		lost := s.hold(reservationsTo(only(13)), s.via(0, commitsTo(span(0, 12))))
		commit := s.hold(s.via(0, commitsTo(only(13))))
		failed := s.interrupt(kind, allSlots, allSlots)
		lost.discard()
		s.wait(timing.Deadline / 2)
		prepares := s.hold(preparesTo(span(0, 12)))
		swap := s.beginIf(1, requestPut, s.v1)
		s.waitUntil("slot 13 has promised", func() bool { return s.getHolder(13).records[0].Consensus.IsOpen() })
		s.settle()
		commit.release()
		require.Equal(s.t, only(13), s.findMarkers(failed))
		s.wait(failed.started + reservationLifetime - s.now)
		prepares.release()
		s.requireUnsettled(swap, "repair")
	})
}

// The clocks are behind, so the PUT takes the lowest timestamp that it may. Its reservation follows the write watermark.
//
//mutation:requires a version exceeds the write watermark of a concurrent settlement
func TestSettlementRefusesNoConcurrentChange(t *testing.T) {
	runSettlementScript(t, func(s *script, kind requestKind) {
		s.failWithClockSkew(requestDelete, 0, time.Hour)
		s.wait(reservationLifetime)
		reservations := s.hold(reservationsTo(allSlots))
		change := s.begin(0, kind)
		s.requireOutcome(s.beginIf(1, requestPut, s.v1), outcomeSuccess)
		reservations.release()
		s.requireEffectOf(s.requireOutcome(change, outcomeSuccess))
	})
}

// A read of 10 restarted servers returns the newest of their markers.
//
//mutation:requires a conditional version sorts above the settled ones
//mutation:requires a write watermark exceeds the settled timestamp
func TestOldDiskReplacesNoConditionalPut(t *testing.T) {
	runSettlementScript(t, func(s *script, kind requestKind) {
		_, withMarker := s.loseOnlyMarker(kind)
		swap := s.requireOutcome(s.beginIf(1, requestPut, s.v1), outcomeSuccess)
		s.restartTenWithOldDisk(withMarker)
		s.requireState(s.begin(0, requestHead), swap, swap)
		s.restart(span(10, 13))
		s.requireConvergence()
		s.requireData(swap)
	})
}

// The proposer dies after its accept, and the ballots of repair are delayed.
//
//mutation:requires a settled version is not written back
func TestRepairSpreadsNoMarkerThatReturnsDuringTheBallot(t *testing.T) {
	runSettlementScript(t, func(s *script, kind requestKind) {
		failed, withMarker := s.loseOnlyMarker(kind)
		commits := s.hold(s.via(1, commitsTo(allSlots)))
		swap := s.beginIf(1, requestPut, s.v1)
		s.crashProxy(1)
		commits.discard()
		s.restoreDisks(only(0), withMarker)
		s.waitForVoters(only(0))
		ballots := s.hold(requestsTo(protocol.RequestBallot, allSlots))
		s.enableRepair()
		s.wait(time.Minute)
		require.Zero(s.t, s.findMarkers(failed)&^only(0))
		s.requireData(s.v1)
		ballots.discard()
		s.requireConvergence()
		s.requireData(swap)
	})
}

// This is the limit that the guarantees state: the disk returns during the ballot, and a read reaches only 10 restarted servers.
// It returns the failed PUT. The chosen proposal, whose marker is hidden on slot 13, must then replace no acknowledged change.
//
//mutation:requires a proposal is pending on the versions that it passes
func TestPassingProposalReplacesNoSuccessorOfTheFailedPut(t *testing.T) {
	runScript(t, func(s *script) {
		failed, withMarker := s.loseOnlyMarker(requestPut)
		s.stepServerClocks(-time.Hour)
		commits := s.hold(s.via(1, commitsTo(span(0, 12))))
		first := s.beginIf(1, requestPut, s.v1)
		s.crashProxy(1)
		commits.discard()
		s.restartTenWithOldDisk(withMarker)
		s.requireState(s.begin(0, requestHead), failed, failed)
		s.restart(span(10, 12))
		s.waitForVoters(span(0, 12))
		s.requireOutcome(s.beginIf(0, requestPut, failed), outcomeMismatch)
		s.restart(only(13))
		s.requireConvergence()
		s.requireData(first)
		s.key.history = nil // The read of the failed PUT is not linearizable.
	})
}

// The read has the votes of slots 0 to 4, and gets the other replies after a conditional PUT and a part of an overwrite.
func TestSlowReadReturnsNoChangeThatAConditionalPutHasPassed(t *testing.T) {
	runSettlementScript(t, func(s *script, kind requestKind) {
		s.hold(s.via(0, repliesFrom(span(10, 13))), confirmsTo(allSlots))
		s.interrupt(kind, allSlots, span(0, 3))
		s.wait(reservationLifetime)
		lateReads := s.hold(s.via(0, readsTo(span(5, 13))))
		read := s.begin(0, requestHead)
		s.hold(s.via(1, repliesFrom(span(0, 3))))
		swap := s.beginIf(1, requestPut, s.v1)
		s.waitUntil("the conditional PUT ends", func() bool { return swap.outcome != outcomePending })
		s.hold(commitsTo(allSlots &^ span(4, 9)))
		put := s.begin(1, requestPut)
		s.waitUntil("six slots have the marker", func() bool { return s.findMarkers(put) == span(4, 9) })
		lateReads.release()
		s.wait(time.Second)
		require.Contains(s.t, []outcome{outcomeSuccess, outcomeNotFound}, read.outcome)
	})
}

// The commits of the failed change reach slots 0 to 8 during a conditional PUT.
func TestKeyIsReadableAfterARestartBesideAFailedChange(t *testing.T) {
	runSettlementScript(t, func(s *script, kind requestKind) {
		lost := s.hold(s.via(0, commitsTo(span(9, 13))))
		lateCommits := s.failWithCommitsInFlight(kind)
		lost.discard()
		ownCommits := s.hold(s.via(1, commitsTo(allSlots)))
		s.beginSwapAfterFailure(s.v1)
		lateCommits.release()
		ownCommits.release()
		s.wait(timing.Deadline)
		s.restart(only(9))
		s.requireConvergence()
		require.NotEqual(s.t, outcomeRefused, s.begin(0, requestGet).outcome)
	})
}

func TestKeyIsReadableAfterAnUnreadablePutBesideAFailedChange(t *testing.T) {
	runSettlementScript(t, func(s *script, kind requestKind) {
		failed := s.interrupt(kind, allSlots, span(0, 3))
		s.stop(span(0, 3))
		s.wait(reservationLifetime)
		s.beginIf(1, requestPut, s.v1)
		s.wait(timing.Deadline)
		s.restart(span(0, 3))
		s.waitForVoters(span(0, 3))
		s.dropFragments(s.interrupt(requestPut, allSlots, span(4, 9)), span(0, 4))
		s.enableRepair()
		s.wait(10 * timing.Deadline)
		s.requireEffectOf(failed)
	})
}

// The version rises while slots 0 to 3 have fenced markers. A successor without a fence must not expose them.
func TestFencedChangeIsSettledAfterTheUpgrade(t *testing.T) {
	runFenceScript(t, func(s *script, kind requestKind) {
		first := s.swapAfterHiddenChange(kind, span(0, 3), s.v1)
		s.upgrade = upgrade{startTime: s.now}
		s.requireUnsettled(s.beginIf(1, requestPut, first), "repair")
		s.requireData(first)
		s.requireConvergence()
		second := s.requireOutcome(s.beginIf(1, requestPut, first), outcomeSuccess)
		require.False(s.t, isFence(&second.sentID))
		s.requireData(second)
	})
}

// delayUpgradeOf keeps one proxy at cluster version 3.
func (s *script) delayUpgradeOf(proxyIndex int) {
	s.upgrade.delays = make([]time.Duration, len(s.servers)+len(s.proxies))
	s.upgrade.delays[s.proxies[proxyIndex].index] = noUpgrade.startTime
}

//mutation:requires a base of format 4 shows the cluster version
func TestProxyWithAnOldMapFencesNoSuccessorOfFormat4(t *testing.T) {
	runSettlementScript(t, func(s *script, kind requestKind) {
		s.delayUpgradeOf(1)
		first := s.requireOutcome(s.beginIf(0, requestPut, s.v1), outcomeSuccess)
		s.hideFailedChange(kind)
		s.requireUnsettled(s.beginIf(1, requestPut, first), "all 14 servers")
	})
}

// The disk returns during the ballot, and a read reaches only 10 restarted servers. The conditional PUT follows although its base is no longer current.
func TestKnownIssueReturningDiskShowsAFailedPutDuringABallot(t *testing.T) {
	runScript(t, func(s *script) {
		failed, withMarker := s.loseOnlyMarker(requestPut)
		commits := s.hold(s.via(1, commitsTo(span(0, 12))))
		conditional := s.beginIf(1, requestPut, s.v1)
		s.crashProxy(1)
		commits.discard()
		s.restartTenWithOldDisk(withMarker)
		head := s.requireOutcome(s.begin(0, requestHead), outcomeSuccess)
		s.restart(span(10, 13))
		s.requireConvergence()
		s.requireData(conditional)
		knownissue.ExpectFailure(s.t, func(t assert.TestingT) { assert.NotEqual(t, failed.id, head.observedData) })
		s.key.history = nil // It is not linearizable for the same reason.
	})
}

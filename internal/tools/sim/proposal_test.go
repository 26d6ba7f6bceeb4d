package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ecstore/internal/protocol"
)

// runProposalScript is runScript with proxies that propose the servers' time. A tag update asks slots 0 to 10.
func runProposalScript(t *testing.T, body func(s *script)) {
	runEmptyScript(t, func(s *script) {
		s.proposalMode, s.config.rotatesSlots = proposeServerTime, false
		s.v1 = s.put()
		body(s)
	})
}

func proposalsTo(slots protocol.SlotSet) matcher {
	return func(m *message) bool {
		return m.call != nil && !m.isReply && m.call.isProposal() && slots.Contains(m.call.slot)
	}
}

// omitProposals keeps the proposals from slots. It loses those of a DELETE, and delivers the other requests without theirs.
func (s *script) omitProposals(slots protocol.SlotSet) *rule {
	return s.hold(func(m *message) bool {
		if !proposalsTo(slots)(m) {
			return false
		}
		m.call.request.ProposedNanos = 0
		return m.call.request.Kind == protocol.RequestReserve
	})
}

// failProposal lets a change fail in its second round, with a timestamp that is a minute ahead. Its reservation is on slots
// 0 to 9, and its marker on markerSlots.
func (s *script) failProposal(kind requestKind, markerSlots protocol.SlotSet) *clientRequest {
	s.t.Helper()
	s.raiseTagCeilings(time.Minute)
	defer s.omitProposals(span(10, 13)).discard()
	failed := s.failWithClockSkew(kind, markerSlots, time.Minute)
	require.True(s.t, failed.isProposalKept)
	return failed
}

// findReservations returns the slots whose record has the reservation of a PUT or DELETE.
func (s *script) findReservations() protocol.SlotSet {
	return s.findSlots(func(_ *server, state *protocol.KeyState) bool {
		consensus := state.GetMergedConsensus()
		return consensus != nil && !consensus.Reserved.Write.Version.IsZero()
	})
}

func hasProposal(r *clientRequest) bool {
	return slices.ContainsFunc(r.driver.calls, (*call).isProposal)
}

func TestUncontendedChangesTakeTwoRounds(t *testing.T) {
	for name, stopped := range map[string]protocol.SlotSet{"all up": 0, "four down": span(2, 5)} {
		t.Run(name, func(t *testing.T) {
			runProposalScript(t, func(s *script) {
				s.stop(stopped)
				// A real proxy marks a server as slow when it loses the connection.
				s.forEachHolder(stopped, func(holder *server) { s.proxies[0].slow.put(&holder.process, true) })
				for _, kind := range []requestKind{requestPut, requestUpdateTags, requestDelete} {
					require.True(s.t, s.change(0, kind).isProposalKept, "%v", kind)
				}
				require.Zero(s.t, s.findSlots(func(_ *server, state *protocol.KeyState) bool { return state.GetMergedConsensus() != nil }))
			})
		})
	}
}

// A server that had raised a proposal would keep a reservation above the last version, which a conditional change has to settle.
func TestContendedChangesLeaveNoReservation(t *testing.T) {
	runProposalScript(t, func(s *script) {
		s.proxies[1].wallSkew = time.Millisecond
		var changes []*clientRequest
		for index := range 30 {
			changes = append(changes, s.newRequest([]requestKind{requestDelete, requestPut, requestPut}[index%3], s.key))
			s.proxies[index%2].startRequest(changes[index])
			s.wait(100 * time.Microsecond)
		}
		for _, change := range changes {
			s.requireOutcome(change, outcomeSuccess)
		}
		s.settle()
		require.Zero(s.t, s.findReservations())
	})
}

// Only nine voters have seen the later timestamp first.
func TestProposalIsKeptBelowAConcurrentOne(t *testing.T) {
	runProposalScript(t, func(s *script) {
		s.config.hedgeDelay = time.Second
		lateLands := s.hold(s.via(0, landsTo(span(0, 8))))
		earlier := s.begin(0, requestPut)
		commits := s.hold(s.via(1, commitsTo(allSlots)))
		later := s.begin(1, requestPut)
		lateLands.release()
		commits.release()
		require.True(s.t, s.requireOutcome(earlier, outcomeSuccess).isProposalKept)
		s.requireData(s.requireOutcome(later, outcomeSuccess))
	})
}

// Exactly four voters lack the reservation of the failed change.
//
//mutation:requires a proposed timestamp needs 5 voters without a higher one
//mutation:requires a reserved version opposes a lower proposal
//mutation:requires a reply shows the reservations of fragments
func TestProposalYieldsToAFailedChange(t *testing.T) {
	kinds := []requestKind{requestPut, requestDelete}
	for _, failedKind := range kinds {
		for _, laterKind := range kinds {
			runProposalScript(t, func(s *script) {
				s.failProposal(failedKind, only(0))
				s.stop(only(0))
				later := s.change(1, laterKind)
				s.restart(only(0))
				s.requireConvergence()
				s.requireEffectOf(later)
			})
		}
	}
}

// Slot 9 has lost the reservation, and slots 10 to 13 never had it.
//
//mutation:requires only voters support a proposed timestamp
//mutation:requires a scan shows the reservations of fragments
func TestProposalYieldsToAReservationThatOneDiskHasLost(t *testing.T) {
	for _, hasCaughtUp := range []bool{false, true} {
		runProposalScript(t, func(s *script) {
			s.failProposal(requestPut, 0)
			s.wipeDisks(only(9))
			if hasCaughtUp {
				s.waitForVoters(only(9))
			}
			require.False(s.t, s.change(1, requestPut).isProposalKept)
		})
	}
}

//mutation:requires a reservation outlasts its collected fragment
func TestProposalYieldsToAFailedPutWithoutFragments(t *testing.T) {
	runProposalScript(t, func(s *script) {
		failed := s.failProposal(requestPut, 0)
		s.enableRepair()
		s.waitUntil("the fragments are collected", func() bool { return s.findFragments(failed) == 0 })
		require.False(s.t, s.change(1, requestPut).isProposalKept)
	})
}

//mutation:requires a proposed version exceeds the markers and watermarks
//mutation:requires stored tags oppose a lower proposal
func TestProposalYieldsToAnAcknowledgedChange(t *testing.T) {
	for _, kinds := range [][2]requestKind{{requestUpdateTags, requestUpdateTags}, {requestPut, requestPut}, {requestPut, requestDelete}} {
		runProposalScript(t, func(s *script) {
			s.stepServerClocks(time.Minute)
			s.change(0, kinds[0])
			s.stepServerClocks(-time.Minute)
			if later := s.change(1, kinds[1]); later.kind == requestUpdateTags {
				s.requireVersion(s.v1, later)
			} else {
				s.requireEffectOf(later)
			}
		})
	}
}

//mutation:requires a proposed version has the servers' time
//mutation:requires a chosen timestamp exceeds the proposed one
func TestProposalIsReplacedAfterAStepOfTheServersClocks(t *testing.T) {
	for _, step := range []time.Duration{time.Second, -time.Second} {
		runProposalScript(t, func(s *script) {
			lands := s.hold(landsTo(allSlots))
			put := s.begin(0, requestPut)
			s.stepServerClocks(step)
			lands.release()
			require.False(s.t, s.requireOutcome(put, outcomeSuccess).isProposalKept)
			require.Zero(s.t, s.findReservations())
		})
	}
}

//mutation:requires a discard withdraws the reservation of its fragment
//mutation:requires the client is checked after the reservation
func TestAbandonedPutRefusesNoConditionalPutWhileAServerIsDown(t *testing.T) {
	runProposalScript(t, func(s *script) {
		s.stop(only(13))
		lands := s.hold(landsTo(allSlots))
		abandoned := s.begin(0, requestPut)
		abandoned.disconnectsAt = s.now
		lands.release()
		s.requireFailure(abandoned, protocol.ErrAbandoned)
		s.requireData(s.requireOutcome(s.beginIf(1, requestPut, s.v1), outcomeSuccess))
	})
}

func TestAbandonedPutHidesNoEarlierFailedPut(t *testing.T) {
	runProposalScript(t, func(s *script) {
		failed := s.interrupt(requestPut, allSlots, only(13))
		s.stop(only(13))
		lands := s.hold(landsTo(allSlots))
		abandoned := s.begin(0, requestPut)
		abandoned.disconnectsAt = s.now
		lands.release()
		s.wait(reservationLifetime)
		s.requireUnsettled(s.beginIf(1, requestPut, s.v1), "all 14 servers")
		s.restart(only(13))
		s.requireLossTo(s.beginIf(1, requestPut, s.v1), failed)
	})
}

//mutation:requires a change waits for the probe of its client
func TestProposalOfAClientWhoseFINIsLostReplacesNoLaterChange(t *testing.T) {
	for _, kind := range []requestKind{requestPut, requestDelete, requestUpdateTags} {
		runProposalScript(t, func(s *script) {
			s.raiseTagCeilings(time.Minute)
			s.config.hedgeDelay = time.Second
			proposals := s.hold(s.via(0, proposalsTo(allSlots)))
			s.stepServerClocks(500 * time.Millisecond)
			abandoned := s.begin(0, kind)
			s.stepServerClocks(-500 * time.Millisecond)
			abandoned.disconnectsAt, abandoned.losesFIN = s.now, true
			s.change(1, kind)
			proposals.release()
			s.requireFailure(abandoned, protocol.ErrAbandoned)
		})
	}
}

//mutation:requires the reservation of a fragment expires with that fragment
func TestSettlementOutlastsTheWriterOfAProposal(t *testing.T) {
	runProposalScript(t, func(s *script) {
		s.wait(2 * timing.Deadline)
		s.interrupt(requestPut, allSlots, 0)
		s.requireUnsettled(s.beginIf(1, requestPut, s.v1), "deadline")
		s.wait(reservationLifetime)
		s.requireData(s.requireOutcome(s.beginIf(1, requestPut, s.v1), outcomeSuccess))
	})
}

// Slot 0 reserves, loses its disk, and catches up before slots 1 to 9 reserve.
//
//mutation:requires the reply to a proposal has the registrations
func TestProposalOutlastsACatchUp(t *testing.T) {
	runProposalScript(t, func(s *script) {
		s.omitProposals(span(10, 13))
		late, commits := s.hold(landsTo(span(1, 9))), s.hold(commitsTo(allSlots))
		s.begin(0, requestPut)
		s.suspend(&s.proxies[0].process, longSuspension, func() { s.loseDiskAndCatchUp(only(0)) })
		s.stepServerClocks(-longSuspension)
		late.extendDeadlines(longSuspension)
		late.release()
		require.NotEmpty(s.t, commits.held)
		require.GreaterOrEqual(s.t, s.findReservations().Count(), protocol.CommitQuorum)
	})
}

//mutation:requires only a cluster at version 4 gets proposals
func TestClusterAtVersion3GetsNoProposal(t *testing.T) {
	runEmptyScript(t, func(s *script) {
		s.upgrade, s.proposalMode = noUpgrade, proposeServerTime
		for _, kind := range []requestKind{requestPut, requestUpdateTags, requestDelete} {
			require.False(s.t, hasProposal(s.change(0, kind)))
		}
	})
}

//mutation:requires only a coordinator with the servers' time proposes
//mutation:requires a step of the coordinator's clock ends its proposals
func TestProxyProposesOnlyWhileItsClockAgrees(t *testing.T) {
	runEmptyScript(t, func(s *script) {
		s.proposalMode = proposeAgreed
		require.False(s.t, hasProposal(s.put()), "the proxy has not compared its clock")
		require.True(s.t, s.put().isProposalKept)
		for _, skew := range []time.Duration{30 * time.Second, -30 * time.Second, 0} {
			s.proxies[0].wallSkew = skew
			require.False(s.t, hasProposal(s.put()), "the clock has stepped to skew=%v", skew)
			require.Equal(s.t, skew == 0, hasProposal(s.put()), "skew=%v", skew)
		}
	})
}

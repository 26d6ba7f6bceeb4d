package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ecstore/internal/protocol"
	"ecstore/internal/protocol/change"
)

// raiseTagCeilings lets the running holders reserve tag timestamps that lead the servers' time by up to lead.
func (s *script) raiseTagCeilings(lead time.Duration) {
	request := protocol.Request{ProposedNanos: uint64(wallEpoch + s.now + s.serverClockOffset + lead)}
	s.forEachHolder(allSlots, func(holder *server) {
		if holder.isUp {
			holder.raiseTagCeiling(&request)
		}
	})
	s.settle()
}

// requireLaterUpdatePrevails requires that slot 0 is stopped, and has the only marker of a failed update.
func (s *script) requireLaterUpdatePrevails() {
	s.t.Helper()
	later := s.change(1, requestUpdateTags)
	s.restart(only(0))
	s.requireConvergence()
	s.requireVersion(s.v1, later)
}

// findStoredTagReservations returns the slots whose record has the reservation of an update of version.
func (s *script) findStoredTagReservations(version protocol.Version) protocol.SlotSet {
	return s.findSlots(func(_ *server, state *protocol.KeyState) bool {
		return state.Consensus != nil && state.Consensus.Reserved.Update.Version == version
	})
}

//mutation:requires a reply shows the tag reservation in memory
//mutation:requires reserved tags oppose a lower proposal
func TestUpdateExceedsAFailedProposal(t *testing.T) {
	for _, delay := range []time.Duration{0, 2 * protocol.MaxTagReservationAge} {
		runProposalScript(t, func(s *script) {
			s.failProposal(requestUpdateTags, only(0))
			s.wait(delay)
			require.Equal(s.t, delay != 0, s.findStoredTagReservations(s.v1.version) == span(0, 9))
			s.stop(only(0))
			s.requireLaterUpdatePrevails()
		})
	}
}

//mutation:requires a restart raises the tag watermark to the ceiling
//mutation:requires a tag update exceeds the tag watermarks
//mutation:requires the tag watermarks of restarted servers count without 5 voters
//mutation:requires catch-up takes the tag watermarks of its sources
//mutation:requires a tag watermark opposes a lower proposal
func TestUpdateExceedsTheReservationsThatAMassRestartHasLost(t *testing.T) {
	for _, hasCaughtUp := range []bool{false, true} {
		runProposalScript(t, func(s *script) {
			s.failProposal(requestUpdateTags, only(0))
			s.stop(only(0))
			s.restart(span(1, 13))
			if hasCaughtUp {
				s.waitForVoters(span(1, 13))
			}
			s.requireLaterUpdatePrevails()
		})
	}
}

//mutation:requires a reservation in memory stays below the tag ceiling
func TestReservationAboveTheTagCeilingIsStored(t *testing.T) {
	runProposalScript(t, func(s *script) {
		s.forEachHolder(allSlots, func(holder *server) { holder.isRaisingTagCeiling = true })
		s.failWithClockSkew(requestUpdateTags, only(0), time.Hour)
		s.stop(only(0))
		s.restart(span(1, 13))
		s.requireLaterUpdatePrevails()
	})
}

// Each restart follows the storing of the cursors, and the first loses the reservation in memory.
//
//mutation:requires catch-up from voters lowers the tag watermark
func TestRollingRestartKeepsTagReservationsWithoutAWatermark(t *testing.T) {
	runProposalScript(t, func(s *script) {
		s.failProposal(requestUpdateTags, only(0))
		s.stop(only(0))
		for _, restarted := range []protocol.SlotSet{span(1, 5), span(6, 9), span(10, 13)} {
			s.restart(restarted)
			s.waitForVoters(restarted)
			s.forEachHolder(allSlots, (*server).storeCursors)
			s.wait(reservationLifetime)
		}
		require.Equal(s.t, span(1, 13), span(1, 13)&s.findSlots(func(holder *server, _ *protocol.KeyState) bool { return holder.disk.partition.TagWatermark == 0 }))
		s.requireLaterUpdatePrevails()
	})
}

//mutation:requires a scan stores the tag reservations in memory
func TestCatchUpRestoresAReservationThatIsOnlyInMemory(t *testing.T) {
	runProposalScript(t, func(s *script) {
		s.restart(only(13))
		s.wait(timing.GetDeadlineWait() - protocol.MaxTagReservationAge/2)
		s.failProposal(requestUpdateTags, 0)
		s.waitForVoters(only(13))
		require.True(s.t, s.findStoredTagReservations(s.v1.version).Contains(13))
	})
}

//mutation:requires a new holder inherits the tag watermark
func TestNewHolderInheritsTheTagWatermark(t *testing.T) {
	runProposalScript(t, func(s *script) {
		s.failProposal(requestUpdateTags, 0)
		s.stop(span(10, 13))
		s.restart(span(0, 9))
		predecessor := s.removeHolder(1)
		s.waitUntil("the slot is inherited", func() bool { return s.getHolder(1).disk.partition.ReplicaState <= protocol.ReplicaStale })
		require.Equal(s.t, predecessor.disk.tagCeilingNanos, s.getHolder(1).disk.partition.TagWatermark)
	})
}

// Slots 5 to 10 have reserved for the first version, and the Read finds the second.
//
//mutation:requires proposed tags are reserved for one version
func TestUpdateReservesAgainForANewerVersion(t *testing.T) {
	runProposalScript(t, func(s *script) {
		s.config.hedgeDelay = time.Second
		reads, commits := s.hold(s.via(0, proposalsTo(span(0, 4)))), s.hold(s.via(0, commitsTo(allSlots)))
		s.hold(confirmsTo(allSlots))
		s.begin(0, requestUpdateTags)
		put := s.change(1, requestPut)
		reads.release()
		require.NotEmpty(s.t, commits.held)
		require.Equal(s.t, allSlots, s.findStoredTagReservations(put.version))
	})
}

//mutation:requires a guarded version takes no reservation in memory
func TestProposedTagsThatLoseToAnExpiryAreNeverReadable(t *testing.T) {
	runProposalScript(t, requireExpiryHidesConcurrentTags)
}

//mutation:requires a reply shows the tag reservation in memory
func TestExpiryYieldsToAReservationInMemory(t *testing.T) {
	runProposalScript(t, func(s *script) {
		require.True(s.t, s.interrupt(requestUpdateTags, allSlots, 0).isProposalKept)
		s.requireFailure(s.beginExpiry(1), protocol.ErrContended)
	})
}

//mutation:requires 5 voters outweigh the tag watermarks of restarted servers
func TestExpirySucceedsWhileServersRestart(t *testing.T) {
	runProposalScript(t, func(s *script) {
		s.stop(only(0))
		s.restart(span(1, 3))
		s.requireOutcome(s.beginExpiry(1), outcomeSuccess)
	})
}

// restartAllButSlot0 leaves slot 0 stopped, and the others voters with a tag watermark.
func (s *script) restartAllButSlot0() {
	s.stop(only(0))
	s.restart(span(1, 13))
	s.wait(3 * timing.Deadline)
}

//mutation:requires a condition on metadata passes a tag watermark only with 14 voters
func TestExpiryAfterAMassRestartNeeds14Voters(t *testing.T) {
	for _, markerSlots := range []protocol.SlotSet{0, only(0)} {
		runProposalScript(t, func(s *script) {
			update := s.interrupt(requestUpdateTags, allSlots, markerSlots)
			s.restartAllButSlot0()
			s.requireFailure(s.beginExpiry(1), change.ErrLostReservation)
			s.restart(only(0))
			s.wait(3 * timing.Deadline)
			if markerSlots == 0 {
				s.requireOutcome(s.beginExpiry(1), outcomeSuccess)
			} else {
				s.requireConvergence()
				s.requireVersion(s.v1, update)
			}
		})
	}
}

func TestTagWatermarkDelaysNoExpiryOfALaterVersion(t *testing.T) {
	runProposalScript(t, func(s *script) {
		s.restartAllButSlot0()
		s.v1 = s.put()
		s.requireOutcome(s.beginExpiry(1), outcomeSuccess)
	})
}

// The version is above the tag watermark, so only a stored reservation can stop its expiry.
//
//mutation:requires a reservation in memory exceeds the timestamp of its version
func TestExpiryYieldsToAFailedUpdateOfAPostdatedVersion(t *testing.T) {
	runProposalScript(t, func(s *script) {
		s.proposalMode = proposeNever
		s.stepServerClocks(time.Hour)
		s.v1 = s.put()
		s.stepServerClocks(-time.Hour)
		s.proposalMode = proposeServerTime
		s.interrupt(requestUpdateTags, allSlots, only(0))
		s.restartAllButSlot0()
		s.requireFailure(s.beginExpiry(1), protocol.ErrContended)
	})
}

// The faults of a seeded run rarely lose the reservation of a failed change on many servers. These steps do little else.
func TestRandomFailedProposalsBesideRestarts(t *testing.T) {
	runProposalScript(t, func(s *script) {
		if s.drawChance(0.5) {
			s.enableRepair()
		}
		for range 1 + s.random.IntN(3) {
			kind := drawOne(s.random, requestUpdateTags, requestUpdateTags, requestPut)
			hidden := s.failRandomProposal(kind)
			s.stop(hidden)
			for range 1 + s.random.IntN(4) {
				s.runRandomRestart(hidden)
				s.wait(drawOne(s.random, 0, timing.Deadline, 3*timing.Deadline))
			}
			s.begin(1, kind)
			s.wait(timing.Deadline)
			s.restart(hidden)
			s.wait(drawOne(s.random, 0, 3*timing.Deadline))
		}
		s.enableRepair()
		s.wait(timing.Deadline)
		s.checkFinalState()
	})
}

// failRandomProposal returns the slots that have the marker of the failed change.
func (s *script) failRandomProposal(kind requestKind) (markerSlots protocol.SlotSet) {
	skew := s.drawDuration(0, 10*time.Minute)
	if s.drawChance(0.8) {
		s.raiseTagCeilings(skew)
	}
	defer s.omitProposals(s.drawSlots(drawOne(s.random, 0, 1, 1, 4))).discard()
	markerSlots = s.drawSlots(1 + s.random.IntN(4))
	s.failWithClockSkew(kind, markerSlots, skew)
	return markerSlots
}

// runRandomRestart leaves the slots in stopped down.
func (s *script) runRandomRestart(stopped protocol.SlotSet) {
	slots := s.drawSlots(drawOne(s.random, 1, 4, 5, 9, 14)) &^ stopped
	s.stop(slots)
	if s.drawChance(0.3) {
		at := drawOne(s.random, -1, s.v1.ended, s.drawDuration(0, s.now))
		s.forEachHolder(slots&s.drawSlots(4), func(holder *server) {
			if s.tryLoseDisk(holder, at) {
				holder.replaceDisk(at)
			}
		})
	}
	s.restart(slots)
	s.forEachHolder(s.drawSlots(s.random.IntN(protocol.SlotCount)), (*server).storeCursors)
	if s.drawChance(0.15) {
		faults[drawOne(s.random, faultMovedSlot, faultReassignedSlots)].inject(s.cluster)
	}
}

package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ecstore/internal/protocol"
)

// These scripts combine an open ballot with the collection of failed writes.

func (s *script) findOpenBallots() protocol.SlotSet {
	return s.findSlots(func(_ *server, state *protocol.KeyState) bool { return state.Consensus.IsOpen() })
}

// retagUntil updates the tags once per second, so that no record of the key is ever older than a deadline.
func (s *script) retagUntil(description string, isSatisfied func() bool) {
	s.t.Helper()
	const maxUpdateCount = 120
	for updateCount := 0; !isSatisfied(); updateCount++ {
		require.Less(s.t, updateCount, maxUpdateCount, "timeout waiting until "+description)
		s.change(1, requestUpdateTags)
		s.wait(time.Second)
	}
}

// The only acceptor loses its slot, and gets it back before repair has closed the ballot.
//
//mutation:requires no fragment is collected while a promise lacks its accept
func TestProposalOfReturningHolderKeepsItsFragments(t *testing.T) {
	runMembershipScript(t, func(s *script) {
		abandoned := s.abandonProposal(requestPut, s.v1, only(10), 0)
		former := s.moveSlots(only(10))
		restart := s.stopServers(former, nil)
		prepares := s.hold(preparesTo(allSlots))
		s.waitForJoins()
		s.wait(20 * timing.Deadline)
		require.Equal(s.t, allSlots&^only(10), s.findFragments(abandoned))
		require.True(s.t, s.tryChangeHolder(10, former[0]))
		restart()
		s.waitForJoins()
		prepares.discard()
		s.requireConvergence()
	})
}

// The markers prevent the cancellation of the proposal, and each failed resolution changes their records. Slot 4 has no
// expired fragment that would make it examine the key.
//
//mutation:requires markers and ballots age while their record changes
func TestUnrebuildableProposalAndMarkersAreBothRemoved(t *testing.T) {
	runScript(t, func(s *script) {
		s.abandonUnrebuildableProposal()
		failed := s.interrupt(requestPut, allSlots, span(4, 6))
		s.dropFragments(failed, span(9, 13))
		s.dropFragments(s.v1, only(4))
		s.requireRepaired(s.v1)
		s.requireData(s.requireOutcome(s.beginIf(1, requestPut, s.v1), outcomeSuccess))
	})
}

//mutation:requires markers and ballots age while their record changes
func TestOpenPromiseIsClosedDuringTagUpdates(t *testing.T) {
	runScript(t, func(s *script) {
		abandoned := s.abandonProposal(requestPut, s.v1, 0, 0)
		require.Equal(s.t, allSlots, s.findOpenBallots())
		s.stepServerClocks(-time.Hour) // The updates then take the ballot for a running one, and leave it to repair.
		s.enableRepair()
		s.retagUntil("the ballot is closed and its fragments are collected", func() bool {
			return s.findOpenBallots()|s.findFragments(abandoned) == 0
		})
	})
}

// All 14 slots have accepted, so only the proposal prevents the collection.
//
//mutation:requires the fragments of a proposal are not collected
func TestChosenProposalKeepsItsFragments(t *testing.T) {
	runScript(t, func(s *script) {
		chosen := s.abandonProposal(requestPut, s.v1, allSlots, 0)
		prepares := s.hold(preparesTo(allSlots))
		s.enableRepair()
		s.wait(20 * timing.Deadline)
		require.Equal(s.t, allSlots, s.findFragments(chosen))
		prepares.discard()
		s.requireRepaired(chosen)
	})
}

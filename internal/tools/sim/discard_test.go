package sim

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ecstore/internal/protocol"
)

func TestRefusedPutLeavesNoFragment(t *testing.T) {
	runConfiguredScript(t, func(c *config) { c.usesFastReads = true }, func(s *script) {
		committed := s.put()
		s.stop(span(9, 13))
		// Unlike a connection, the simulated network lets a discard overtake its land.
		discards := s.hold(requestsTo(protocol.RequestDiscard, allSlots))
		refused := s.requireOutcome(s.begin(0, requestPut), outcomeRefused)
		s.settle()
		discards.release()
		require.Zero(s.t, s.findFragments(refused))
		s.restart(span(9, 13))
		s.requireConvergence()
		s.requireData(committed)
	})
}

//mutation:requires a write that has sent a marker discards nothing
func TestPutWithoutCommitRepliesKeepsItsFragments(t *testing.T) {
	runConfiguredScript(t, func(c *config) { c.usesFastReads = true }, func(s *script) {
		s.put()
		commits := s.hold(s.via(0, requestsTo(protocol.RequestCommit, span(9, 13))))
		undecided := s.begin(0, requestPut)
		s.wait(2 * timing.Deadline)
		s.requireOutcome(undecided, outcomeRefused)
		commits.discard()
		require.Equal(s.t, allSlots, s.findFragments(undecided))
	})
}

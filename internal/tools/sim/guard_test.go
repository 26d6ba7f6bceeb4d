package sim

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ecstore/internal/protocol"
)

//mutation:requires a finished ballot ends a guard
func TestOnlyFirstUpdateAfterAbandonedExpiryTakesABallot(t *testing.T) {
	runScript(t, func(s *script) {
		accepts := s.hold(acceptsTo(allSlots))
		s.beginExpiry(0)
		s.proxies[0].crash()
		s.proxies[0].restart()
		accepts.discard()
		s.change(1, requestUpdateTags)
		ballots := s.hold(requestsTo(protocol.RequestBallot, allSlots))
		update := s.change(1, requestUpdateTags)
		require.Empty(s.t, ballots.held)
		s.requireVersion(s.v1, update)
	})
}

// Four servers have missed the expiry, and show the finished ballot of the PUT before it.
//
//mutation:requires 10 servers must show the end of a guarding ballot
func TestOlderFinishedBallotEndsNoGuard(t *testing.T) {
	runScript(t, func(s *script) {
		s.v1 = s.requireOutcome(s.beginIf(0, requestPut, s.v1), outcomeSuccess)
		lost := s.hold(s.via(0, requestsTo(protocol.RequestBallot, span(0, 3))), s.via(0, commitsTo(allSlots)))
		s.beginExpiry(0)
		s.proxies[0].crash()
		s.proxies[0].restart()
		lost.discard()
		s.setLag(span(10, 13), 2*s.config.fsyncDelay)
		s.requireOutcome(s.begin(1, requestUpdateTags), outcomeRefused)
		s.requireNotFound()
	})
}

package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ecstore/internal/testutil/knownissue"
)

// overwriteConditionally runs pairs of conditional PUTs for duration. The first of each pair has an open promise for a second, and the
// second replaces its version before repair finds that complete.
func (s *script) overwriteConditionally(duration time.Duration, onFirstPromise func()) {
	for end := s.now + duration; s.now < end; onFirstPromise = func() {} {
		accepts := s.hold(acceptsTo(allSlots))
		put := s.startConditionalPut(0, condition{matchesAny: true})
		s.waitUntil("the proposal is sent", func() bool { return len(accepts.held) > 0 })
		onFirstPromise()
		s.wait(time.Second)
		accepts.deliver()
		s.requireOutcome(put, outcomeSuccess)
		s.requireOutcome(s.startConditionalPut(0, condition{matchesAny: true}), outcomeSuccess)
	}
}

func TestKnownIssueConditionalOverwritesKeepAFormerHolderListed(t *testing.T) {
	runMembershipScript(t, func(s *script) {
		former := s.moveSlots(only(0))[0]
		s.waitForVoters(allSlots)
		s.overwriteConditionally(time.Minute, s.enableRepair)
		require.Zero(s.t, s.assignment.Joining)
		knownissue.ExpectFailure(s.t, func(t assert.TestingT) { assert.False(t, s.assignment.IsListed(former.node)) })
		s.waitUntil("the former holder leaves the map", func() bool { return !s.assignment.IsListed(former.node) })
	})
}

// Without repair no server reports its join, which has the effect of a control plane that is down.
func TestKnownIssueUnreportedJoinBlocksASettlement(t *testing.T) {
	runMembershipScript(t, func(s *script) {
		s.moveSlots(only(0))
		s.waitForVoters(allSlots)
		s.interrupt(requestDelete, allSlots, 0)
		s.wait(time.Minute)
		require.NotZero(s.t, s.assignment.Joining)
		swap := s.beginIf(1, requestPut, s.v1)
		s.requireUnsettled(swap, "all 14 servers")
		knownissue.ExpectFailure(s.t, func(t assert.TestingT) { assert.Equal(t, outcomeSuccess, swap.outcome) })
		s.waitForJoins()
		s.wait(reservationLifetime)
		s.requireOutcome(s.beginIf(1, requestPut, s.v1), outcomeSuccess)
	})
}

package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ecstore/internal/protocol"
	"ecstore/internal/testutil/knownissue"
)

func (s *script) expectOtherOutcome(kind requestKind, promised, actual outcome) {
	r := s.requireOutcome(s.begin(1, kind), actual)
	knownissue.ExpectFailure(s.t, func(t assert.TestingT) { assert.Equal(t, promised, r.outcome) })
	r.outcome = outcomeRefused // This excludes the read from the linearizability check.
}

// Ten disks from before a DELETE are a consistent earlier cluster, which is a stated limit. One newer disk that replies
// must prevent the wrong answer.
func TestTenOldDisksBringBackADeletedObjectOnlyIfNoOtherReplies(t *testing.T) {
	for name, test := range map[string]struct {
		stopped protocol.SlotSet
		actual  outcome
	}{
		"4 servers down": {span(10, 13), outcomeSuccess},
		"all servers up": {0, outcomeRefused},
	} {
		t.Run(name, func(t *testing.T) {
			runScript(t, func(s *script) {
				s.restoreAfterReclaim(span(0, 9))
				s.stop(test.stopped)
				head := s.requireOutcome(s.begin(1, requestHead), test.actual)
				head.outcome = outcomeRefused // This excludes the read from the linearizability check.
			})
		})
	}
}

func TestKnownIssueTombstonesWaitForAStoppedServer(t *testing.T) {
	runScript(t, func(s *script) {
		s.enableRepair()
		s.stop(only(13))
		deletion := s.change(0, requestDelete)
		s.wait(10 * timing.ReclaimAge)
		knownissue.ExpectFailure(s.t, func(t assert.TestingT) { assert.Zero(t, s.findMarkers(deletion)) })
		require.True(s.t, s.tryChangeHolder(13, s.servers[14]))
		s.waitUntil("the new holder has the tombstone", func() bool { return s.findMarkers(deletion) == allSlots })
		s.waitForReclaim(allSlots)
	})
}

func TestKnownIssueSearchOnFormerHoldersExhaustsTheBudget(t *testing.T) {
	runConfiguredScript(t, func(c *config) { c.spareCount = 7 }, func(s *script) {
		s.leaveUnfinishedWriteBesideFormerHolders(7, 5)
		s.expectOtherOutcome(requestGet, outcomeSuccess, outcomeRefused)
	})
}

func TestKnownIssueClockJumpLeavesATagWatermarkInTheFuture(t *testing.T) {
	runProposalScript(t, func(s *script) {
		keepsProposalAfterCrash := func(ceilingLead time.Duration) bool {
			s.raiseTagCeilings(ceilingLead)
			s.restart(allSlots)
			s.waitForVoters(allSlots)
			s.wait(time.Minute)
			s.change(1, requestUpdateTags) // The proxy learns the clocks of the new boots.
			s.wait(time.Second)
			return s.change(1, requestUpdateTags).isProposalKept
		}
		require.True(s.t, keepsProposalAfterCrash(0))
		isProposalKept := keepsProposalAfterCrash(time.Hour)
		knownissue.ExpectFailure(s.t, func(t assert.TestingT) { assert.True(t, isProposalKept) })
	})
}

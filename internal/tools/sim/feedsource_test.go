package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ecstore/internal/protocol"
)

func isFeedScan(m *message) bool {
	return m.scan != nil && m.scan.Phase != protocol.ScanKeys && !m.scan.OmitsComplete
}

func (s *script) findComplete() protocol.SlotSet {
	return s.findSlots(func(_ *server, state *protocol.KeyState) bool { return state.Complete })
}

func TestWipedServerReadsOneFeedAndQueriesOnePeer(t *testing.T) {
	runScript(t, func(s *script) {
		feedScanCount, queryCount := 0, 0
		s.hold(func(m *message) bool {
			if isFeedScan(m) {
				feedScanCount++
			} else if m.scan != nil {
				queryCount += len(m.scan.Keys)
			}
			return false
		})
		s.wipeDisks(only(0))
		s.requireConvergence()
		require.Equal(s.t, 1, feedScanCount)
		require.Equal(s.t, 1, queryCount)
	})
}

//mutation:requires the replacement of a feed source starts over
func TestFeedSourceFailsAfterTheOtherScansHaveEnded(t *testing.T) {
	runScript(t, func(s *script) {
		isFirst := true
		s.hold(func(m *message) (isHeld bool) {
			isHeld = isFirst && isFeedScan(m)
			isFirst = isFirst && !isHeld
			return isHeld
		})
		s.wipeDisks(only(0))
		s.waitForVoters(only(0))
		require.False(s.t, isFirst)
		require.Equal(s.t, allSlots, s.findMarkers(s.v1))
	})
}

//mutation:requires catch-up scans the feed of every non-empty replica
func TestRestoredNonEmptyReplicaLacksACompleteState(t *testing.T) {
	runScript(t, func(s *script) {
		beforePut := s.now
		s.wait(time.Second)
		v2 := s.put()
		s.stop(allSlots)
		s.restoreDisks(span(0, 3), beforePut)
		s.restart(span(4, 13))
		s.waitForVoters(allSlots)
		require.Equal(s.t, allSlots, s.findMarkers(v2))
	})
}

//mutation:requires a scan without complete keys lists closed ballots
func TestFeedSourceLacksAClosedBallot(t *testing.T) {
	runScript(t, func(s *script) {
		ballot := protocol.Ballot{Round: s.v1.version.Timestamp, Nonce: 1}
		s.forEachHolder(only(0)|span(5, 13), func(holder *server) {
			holder.applyMutation(s.key, &protocol.Mutation{Kind: protocol.MutationBallot, Consensus: &protocol.Consensus{Promise: ballot, Accepted: ballot}})
		})
		s.wipeDisks(only(0))
		s.waitForVoters(only(0))
		require.Equal(s.t, only(0)|span(5, 13), s.findSlots(func(_ *server, state *protocol.KeyState) bool { return state.Consensus != nil }))
	})
}

//mutation:requires a direct rebuild completes only what a peer has as complete
func TestDirectRebuildLeavesAnIncompleteKeyInTheBacklog(t *testing.T) {
	runScript(t, func(s *script) {
		v2 := s.putWithout(span(0, 1))
		s.stop(span(0, 1))
		s.enableRepair()
		s.restart(only(0))
		s.wait(4 * timing.Deadline)
		require.Equal(s.t, allSlots&^only(1), s.findFragments(v2))
		require.Zero(s.t, s.findComplete()&^only(1))
	})
}

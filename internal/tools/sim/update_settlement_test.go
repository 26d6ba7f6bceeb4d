package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ecstore/internal/protocol"
	"ecstore/internal/testutil/knownissue"
)

// runHiddenChangeScript begins after the failure of a change whose markers are on four stopped servers.
func runHiddenChangeScript(t *testing.T, body func(s *script, failed *clientRequest)) {
	for _, kind := range []requestKind{requestDelete, requestPut} {
		runScript(t, func(s *script) {
			failed := s.interrupt(kind, allSlots, span(0, 3))
			s.stop(span(0, 3))
			body(s, failed)
		})
	}
}

//mutation:requires an update settles a reserved version
//mutation:requires the settlement of an update outlasts the writer
func TestFailedChangeReplacesNoLaterUpdate(t *testing.T) {
	for _, delay := range []time.Duration{1100 * time.Millisecond, time.Minute} {
		runHiddenChangeScript(t, func(s *script, _ *clientRequest) {
			s.wait(delay)
			update := s.change(1, requestUpdateTags)
			s.restart(span(0, 3))
			s.requireVersion(s.v1, update)
			s.stop(span(10, 13))
			s.requireVersion(s.v1, update)
			s.restart(span(10, 13))
			s.requireConvergence()
			s.requireVersion(s.v1, update)
		})
	}
}

// Four restarted servers complete the ten replies that a write-back needs before the voters that prove the change uncommitted.
//
//mutation:requires a read collects its votes before it spreads a settled version
func TestRestartOfFourServersSpreadsNoSettledChange(t *testing.T) {
	for _, lag := range []time.Duration{0, 20 * time.Millisecond} {
		runHiddenChangeScript(t, func(s *script, _ *clientRequest) {
			s.wait(time.Minute)
			update := s.change(1, requestUpdateTags)
			s.restart(span(0, 3))
			s.waitForVoters(allSlots)
			s.setLag(span(4, 9), lag)
			s.restart(span(10, 13))
			s.requireVersion(s.v1, update)
			s.requireConvergence()
			s.requireVersion(s.v1, update)
		})
	}
}

func TestUpdateFollowsAFailedChangeThatHasAReachableMarker(t *testing.T) {
	runScript(t, func(s *script) {
		failed := s.interrupt(requestPut, allSlots, only(13))
		s.wait(2 * timing.Deadline)
		update := s.change(1, requestUpdateTags)
		s.requireConvergence()
		s.requireVersion(failed, update)
	})
}

//mutation:requires an update finishes an old ballot
func TestFailedConditionalDeletePrecedesALaterUpdate(t *testing.T) {
	runScript(t, func(s *script) {
		s.abandonProposal(requestDelete, s.v1, allSlots, 0)
		s.wait(2 * time.Second)
		s.requireOutcome(s.begin(1, requestUpdateTags), outcomeNotFound)
	})
}

func TestCompletionIsRetriedAfterAnUpdateHasPassedItsClaim(t *testing.T) {
	runUploadScript(t, func(s *script, u *upload) {
		s.v1 = s.put()
		s.interruptCompletion(span(0, 3))
		s.stop(span(0, 3))
		s.wait(time.Minute)
		update := s.change(1, requestUpdateTags)
		s.restart(span(0, 3))
		s.enableRepair()
		s.waitUntil("repair has removed the completion", func() bool { return s.findMarkers(u.write) == 0 && s.findFragments(u.write) == 0 })
		s.requireVersion(s.v1, update)
		s.requireOutcome(s.sendRequest(1, u.newCompletion(true)), outcomeSuccess)
		s.requireData(u.write)
	})
}

// requireUpdateWithoutBallot requires that an update takes its ordinary rounds.
func (s *script) requireUpdateWithoutBallot() {
	ballots := s.hold(requestsTo(protocol.RequestBallot, allSlots))
	defer ballots.discard()
	update := s.change(1, requestUpdateTags)
	require.Empty(s.t, ballots.held)
	require.Less(s.t, update.ended-update.started, 50*time.Millisecond)
}

//mutation:requires an update settles a change only once
func TestOnlyTheFirstUpdateSettlesAFailedChange(t *testing.T) {
	runHiddenChangeScript(t, func(s *script, _ *clientRequest) {
		s.wait(time.Minute)
		s.change(1, requestUpdateTags)
		s.requireUpdateWithoutBallot()
	})
}

//mutation:requires an update does not wait for a recent change
func TestUpdateDoesNotWaitForARunningPut(t *testing.T) {
	runScript(t, func(s *script) {
		commits := s.hold(s.via(0, commitsTo(allSlots)))
		put := s.begin(0, requestPut)
		s.requireUpdateWithoutBallot()
		commits.release()
		s.requireData(s.requireOutcome(put, outcomeSuccess))
	})
}

// An update within a second of the start of a change cannot tell it from a running one.
func TestKnownIssueFailedChangeReplacesAnUpdateWithinASecond(t *testing.T) {
	runHiddenChangeScript(t, func(s *script, _ *clientRequest) {
		s.change(1, requestUpdateTags)
		s.restart(span(0, 3))
		s.requireConvergence()
		head := s.begin(1, requestHead)
		knownissue.ExpectFailure(s.t, func(t assert.TestingT) { assert.Equal(t, s.v1.id, head.observedData) })
	})
}

// Eight servers vote, but only four of them lack the marker.
func TestKnownIssueSixRestartsSpreadASettledChange(t *testing.T) {
	runHiddenChangeScript(t, func(s *script, _ *clientRequest) {
		s.wait(time.Minute)
		s.change(1, requestUpdateTags)
		s.restart(span(0, 3))
		s.waitForVoters(allSlots)
		s.stop(span(10, 13))
		s.restart(span(8, 9))
		s.begin(1, requestHead)
		s.restart(span(10, 13))
		s.requireConvergence()
		head := s.begin(1, requestHead)
		knownissue.ExpectFailure(s.t, func(t assert.TestingT) { assert.Equal(t, s.v1.id, head.observedData) })
	})
}

// The faults of a seeded run rarely hide a marker until an update. After the update, any four servers are down at a time.
func TestRandomFailedChangesBeforeAnUpdate(t *testing.T) {
	runScript(t, func(s *script) {
		reached := s.drawSlots(drawOne(s.random, 1, 2, 4, 5, 9))
		s.interrupt(drawOne(s.random, requestPut, requestDelete), allSlots, reached)
		down := s.drawSlots(s.random.IntN(5))
		if reached.Count() <= 4 && s.drawChance(0.7) {
			down = reached
		}
		s.stop(down)
		if s.drawChance(0.5) {
			s.enableRepair()
		}
		s.wait(s.drawDuration(1100*time.Millisecond, 2*timing.Deadline))
		update := s.begin(1, requestUpdateTags)
		s.waitUntil("the update ends", func() bool { return update.outcome != outcomePending })
		require.Contains(s.t, []outcome{outcomeSuccess, outcomeNotFound}, update.outcome)
		s.enableRepair()
		for range 4 {
			s.restart(down)
			down = s.drawSlots(s.random.IntN(5)) &^ down
			s.wait(drawOne(s.random, 0, 2*timing.Deadline))
			s.waitForVoters(allSlots)
			s.stop(down)
			if update.outcome == outcomeSuccess {
				s.requireVersion(s.requests[update.observedData-1], update)
			}
		}
	})
}

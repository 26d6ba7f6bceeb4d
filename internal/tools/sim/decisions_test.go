package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ecstore/internal/protocol"
)

//mutation:requires a proposer looks its proposal up among the decisions
func TestOutbidProposerLearnsItsOutcomeAfterAnOverwrite(t *testing.T) {
	for accepted, outcomes := range map[protocol.SlotSet][2]outcome{0: {outcomeMismatch, outcomeSuccess}, span(0, 8): {outcomeSuccess, outcomeMismatch}} {
		runScript(t, func(s *script) {
			accepts := s.hold(s.via(0, acceptsTo(allSlots&^accepted)))
			outbid := s.beginIf(0, requestPut, s.v1)
			s.requireOutcome(s.beginIf(1, requestPut, s.v1), outcomes[1])
			put := s.change(1, requestPut)
			current := s.requireOutcome(s.beginIf(1, requestPut, put), outcomeSuccess)
			accepts.release()
			s.requireOutcome(outbid, outcomes[0])
			s.requireData(current)
		})
	}
}

// Each proposal has reached one slot, which only the prepares of its own proposer reach.
//
//mutation:requires only a chosen list of decisions counts
func TestOneOfTwoProposalsTakesEffectBeforeAnOverwrite(t *testing.T) {
	runScript(t, func(s *script) {
		s.hold(s.via(0, preparesTo(only(1))), s.via(1, preparesTo(only(0))))
		firstAccepts, secondAccepts := s.hold(s.via(0, acceptsTo(span(1, 13)))), s.hold(s.via(1, acceptsTo(allSlots&^only(1))))
		first, second := s.beginIf(0, requestPut, s.v1), s.beginIf(1, requestPut, s.v1)
		s.change(1, requestPut)
		firstAccepts.release()
		s.requireOutcome(first, outcomeSuccess)
		secondAccepts.release()
		s.requireOutcome(second, outcomeMismatch)
	})
}

//mutation:requires a list of decisions says nothing about omitted rounds
func TestOutcomeIsUnknownAfterAnAcceptWithoutDecisions(t *testing.T) {
	runScript(t, func(s *script) {
		accepts := s.hold(s.via(0, acceptsTo(span(9, 13))))
		outbid := s.beginIf(0, requestPut, s.v1)
		s.requireOutcome(s.beginIf(1, requestPut, s.v1), outcomeMismatch)
		s.eraseDecisions()
		s.change(1, requestPut)
		accepts.release()
		s.requireFailure(outbid, protocol.ErrUndecided)
	})
}

// interruptCreatingCompletion runs a conditional completion whose accept reaches accepted. Its proxy then crashes.
func (s *script) interruptCreatingCompletion(accepted protocol.SlotSet) {
	defer s.hold(ofKey(s.key, acceptsTo(allSlots&^accepted)), commitsOf(s.key)).discard()
	s.beginCreatingCompletion()
	s.crashProxy(0)
}

// retryCreatingCompletion repeats an attempt that has had no effect, and takes its place in the history.
func (s *script) retryCreatingCompletion() *clientRequest {
	write := s.upload.conditionalWrites[0]
	s.key.history = slices.DeleteFunc(s.key.history, func(r *clientRequest) bool { return r == write })
	write.outcome, s.upload.conditionalWrites = outcomePending, nil
	version := write.version.ID
	clear(version[:8])
	return s.sendRequest(1, s.upload.newConditionalCompletion(write, version))
}

//mutation:requires a completion that is not among the decisions may replace any base
func TestInterruptedConditionalCompletionIsPublishedAfterADelete(t *testing.T) {
	runUploadScript(t, func(s *script, u *upload) {
		s.interruptCreatingCompletion(0)
		s.put()
		s.change(0, requestDelete)
		retry := s.requireOutcome(s.retryCreatingCompletion(), outcomeSuccess)
		require.Less(s.t, retry.ended-retry.started, time.Second)
		s.requireData(u.conditionalWrites[0])
	})
}

//mutation:requires a resolution looks the successor of the base up
func TestUploadReopensAfterAnInterruptedConditionalCompletionAndAnOverwrite(t *testing.T) {
	runUploadScript(t, func(s *script, u *upload) {
		s.interruptCreatingCompletion(0)
		s.put()
		s.requireOutcome(s.sendRequest(1, u.newCompletion(true)), outcomeSuccess)
		s.requireData(u.write)
	})
}

//mutation:requires a cancelled proposal leaves the decisions
func TestCancelledCompletionIsPublishedByItsRetry(t *testing.T) {
	runUploadScript(t, func(s *script, u *upload) {
		s.interruptCreatingCompletion(allSlots)
		s.dropFragments(u.conditionalWrites[0], span(0, 4))
		s.enableRepair()
		s.waitUntil("the proposal is cancelled", func() bool { return !s.getHolder(0).records[0].Consensus.IsOpen() })
		s.change(0, requestDelete)
		s.requireOutcome(s.retryCreatingCompletion(), outcomeSuccess)
		s.requireData(u.conditionalWrites[0])
	})
}

//mutation:requires the decisions keep a completion until its record shows it
func TestInterruptedCompletionOutlivesManyConditionalChanges(t *testing.T) {
	runUploadScript(t, func(s *script, u *upload) {
		s.interruptCreatingCompletion(0)
		for range 35 {
			created := s.requireOutcome(s.beginIf(1, requestPut, nil), outcomeSuccess)
			s.requireOutcome(s.beginIf(1, requestDelete, created), outcomeSuccess)
			s.wait(time.Second)
		}
		started := s.now
		s.requireOutcome(s.retryCreatingCompletion(), outcomeSuccess)
		require.Less(s.t, s.now-started, time.Second)
		s.requireData(u.conditionalWrites[0])
	})
}

// completeOtherUploads publishes uploadCount further uploads as the absent key, and deletes each object.
func (s *script) completeOtherUploads(uploadCount int) {
	for range uploadCount {
		other := s.newUpload()
		other.recordKey = s.keys[len(s.keys)-1]
		s.requireOutcome(s.sendRequest(1, s.newRequest(requestPut, other.recordKey)), outcomeSuccess)
		write := s.newRequest(requestPut, s.key)
		write.condition = new(condition)
		s.requireOutcome(s.sendRequest(1, other.newConditionalCompletion(write, s.drawVersionID(write.id))), outcomeSuccess)
		s.change(1, requestDelete)
	}
}

//mutation:requires the decisions keep a completion until its record shows it
func TestInterruptedCompletionOutlivesManyOtherCompletions(t *testing.T) {
	runUploadScript(t, func(s *script, u *upload) {
		s.interruptCreatingCompletion(0)
		s.completeOtherUploads(40)
		s.wait(2 * timing.Deadline)
		s.completeOtherUploads(1)
		require.Less(s.t, len(s.getHolder(0).records[0].Consensus.Decisions), 600)
		s.requireOutcome(s.retryCreatingCompletion(), outcomeSuccess)
		s.requireData(u.conditionalWrites[0])
	})
}

// The copy of the completion joins the claim before or after the decisions have released the first attempt.
//
//mutation:requires a record shows the publication of its claim
//mutation:requires an attempt does not rely on a list that has released completions
func TestReleasedCompletionIsNotPublishedAgain(t *testing.T) {
	for _, joinsEarly := range []bool{false, true} {
		runUploadScript(t, func(s *script, u *upload) {
			s.requireOutcome(s.beginCreatingCompletion(), outcomeSuccess)
			version := u.conditionalWrites[0].version.ID
			clear(version[:8])
			s.requireOutcome(s.beginIf(1, requestPut, u.conditionalWrites[0]), outcomeSuccess)
			s.change(1, requestDelete)
			s.completeOtherUploads(15)
			s.wait(2 * timing.Deadline)
			if joinsEarly {
				u.writeDelay = 2 * time.Second
			} else {
				s.completeOtherUploads(1)
			}
			write := s.newRequest(requestPut, s.key)
			write.condition, write.version.ID = new(condition), version
			repeated := s.sendRequest(0, u.newConditionalCompletion(write, version))
			s.completeOtherUploads(1)
			s.requireFailure(repeated, protocol.ErrSuperseded)
			s.requireNotFound()
			s.requireFailure(s.sendRequest(1, u.newAbort()), protocol.ErrOtherCompletion)
		})
	}
}

func TestInterruptedCompletionOutlivesTheRepairOfItsBallot(t *testing.T) {
	runUploadScript(t, func(s *script, u *upload) {
		s.interruptCreatingCompletion(0)
		s.enableRepair()
		s.waitUntil("the ballot is finished", func() bool { return !s.getHolder(0).records[0].Consensus.IsOpen() })
		s.change(0, requestDelete)
		s.requireOutcome(s.retryCreatingCompletion(), outcomeSuccess)
		s.requireData(u.conditionalWrites[0])
	})
}

//mutation:requires only an unconditional retry succeeds after a later change
func TestPublishedUploadDoesNotSucceedWithAConditionOnItsSuccessor(t *testing.T) {
	runUploadScript(t, func(s *script, u *upload) {
		s.requireOutcome(s.beginCreatingCompletion(), outcomeSuccess)
		version, successor := u.conditionalWrites[0].version.ID, s.put()
		clear(version[:8])
		write := s.newRequest(requestPut, s.key)
		write.condition, write.version.ID = &condition{data: successor.id}, version
		s.requireFailure(s.sendRequest(0, u.newConditionalCompletion(write, version)), protocol.ErrSuperseded)
		s.requireData(successor)
	})
}

// putSuccessors replaces base by successorCount conditional PUTs without a pause. With overwrites, a plain PUT follows each.
func (s *script) putSuccessors(base *clientRequest, successorCount int, overwrites bool) {
	put := func(expected *condition) {
		base = s.newRequest(requestPut, s.key)
		base.condition = expected
		s.proxies[1].startRequest(base)
		s.requireOutcome(base, outcomeSuccess)
	}
	for range successorCount {
		put(&condition{data: base.id})
		if overwrites {
			put(nil)
		}
	}
}

//mutation:requires an adopted version stays in the decisions
//mutation:requires a version that its proposer has committed leaves the decisions
func TestOutbidProposerLearnsItsOutcomeAfter100Successors(t *testing.T) {
	for _, isAdopted := range []bool{false, true} {
		for _, overwrites := range []bool{false, true} {
			runScript(t, func(s *script) {
				unreached, outcomes := allSlots, [2]outcome{outcomeMismatch, outcomeSuccess}
				if isAdopted {
					unreached, outcomes = span(9, 13), [2]outcome{outcomeSuccess, outcomeMismatch}
				}
				accepts := s.hold(s.via(0, acceptsTo(unreached)))
				outbid := s.beginIf(0, requestPut, s.v1)
				winner := s.requireOutcome(s.beginIf(1, requestPut, s.v1), outcomes[1])
				if isAdopted {
					winner = outbid
				}
				s.putSuccessors(winner, 100, overwrites)
				if !overwrites {
					require.Less(s.t, len(s.getHolder(0).records[0].Consensus.Decisions), 100)
				}
				accepts.release()
				s.requireOutcome(outbid, outcomes[0])
			})
		}
	}
}

package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ecstore/internal/protocol"
)

func preparesTo(slots protocol.SlotSet) matcher {
	return func(m *message) bool {
		return requestsTo(protocol.RequestBallot, slots)(m) && m.call.request.Consensus.Accepted != m.call.request.Consensus.Promise
	}
}

func acceptsTo(slots protocol.SlotSet) matcher {
	return func(m *message) bool { return requestsTo(protocol.RequestBallot, slots)(m) && !preparesTo(slots)(m) }
}

func readsTo(slots protocol.SlotSet) matcher { return requestsTo(protocol.RequestRead, slots) }

// beginIf is begin for a change that expects the data of base, or an absent key if base is nil.
func (s *script) beginIf(proxyIndex int, kind requestKind, base *clientRequest) *clientRequest {
	s.t.Helper()
	r := s.newRequest(kind, s.key)
	r.condition = new(condition)
	if base != nil {
		r.condition.data = base.id
	}
	return s.sendRequest(proxyIndex, r)
}

// beginExpiry begins a DELETE that expects the data and the tags of v1.
func (s *script) beginExpiry(proxyIndex int) *clientRequest {
	s.t.Helper()
	r := s.newRequest(requestDelete, s.key)
	r.condition = &condition{data: s.v1.id, tags: s.v1.id}
	return s.sendRequest(proxyIndex, r)
}

// abandonProposal runs a change of base whose accept reaches accepted and whose commit reaches committed. Its proxy
// then crashes.
func (s *script) abandonProposal(kind requestKind, base *clientRequest, accepted, committed protocol.SlotSet) *clientRequest {
	s.t.Helper()
	defer s.hold(acceptsTo(allSlots&^accepted), commitsTo(allSlots&^committed), confirmsTo(allSlots)).discard()
	r := s.beginIf(0, kind, base)
	s.proxies[0].crash()
	s.proxies[0].restart()
	return r
}

// abandonUnrebuildableProposal leaves a chosen successor of v1 with 9 fragments.
func (s *script) abandonUnrebuildableProposal() {
	s.dropFragments(s.abandonProposal(requestPut, s.v1, allSlots, 0), span(0, 4))
}

// dropFragments removes the home fragments of put from slots, regardless of its tolerated losses.
func (s *script) dropFragments(put *clientRequest, slots protocol.SlotSet) {
	s.key.mayBeUnreadable, put.mayBeLost = true, true
	for slot := range slots.All() {
		s.getHolder(slot).applyMutation(s.key, &protocol.Mutation{Kind: protocol.MutationDropFragment, Fragment: protocol.Fragment{Version: put.version.ID, Index: slot}})
	}
}

// raiseWatermarks lets every slot reclaim its present record, as two rounds with all slots up do.
func (s *script) raiseWatermarks() {
	watermark := s.getHolder(0).records[0].GetReclaimTimestamp()
	s.forEachHolder(allSlots, func(holder *server) {
		raised := *holder.disk.partition
		raised.Watermarks = protocol.Watermarks{Reclaim: watermark, Create: watermark, Write: watermark}
		holder.publishPartition(&raised)
	})
}

func TestConditionalChangesWithFourServersDown(t *testing.T) {
	runEmptyScript(t, func(s *script) {
		s.stop(span(2, 5))
		created := s.requireOutcome(s.beginIf(0, requestPut, nil), outcomeSuccess)
		s.requireOutcome(s.beginIf(1, requestPut, nil), outcomeMismatch)
		replaced := s.requireOutcome(s.beginIf(1, requestPut, created), outcomeSuccess)
		s.requireOutcome(s.beginIf(0, requestDelete, created), outcomeMismatch)
		s.requireData(replaced)
		s.requireOutcome(s.beginIf(0, requestDelete, replaced), outcomeSuccess)
		s.requireOutcome(s.beginIf(0, requestPut, replaced), outcomeNotFound)
		s.restart(span(2, 5))
		s.requireConvergence()
		s.requireData(s.requireOutcome(s.beginIf(0, requestPut, nil), outcomeSuccess))
	})
}

// The nine counterexamples of docs/design/conditional-writes.md follow, in its order.

//mutation:requires a successor sorts directly after its base
func TestPutIsAcknowledgedBetweenCheckAndCommit(t *testing.T) {
	runScript(t, func(s *script) {
		commits, accepts := s.hold(s.via(1, reservationsTo(allSlots))), s.hold(acceptsTo(allSlots))
		put, swap := s.begin(1, requestPut), s.beginIf(0, requestPut, s.v1)
		commits.release()
		s.requireOutcome(put, outcomeSuccess)
		accepts.release()
		s.requireOutcome(swap, outcomeSuccess)
		s.requireData(put)
	})
}

//mutation:requires a marker is committed only after its accept
func TestMarkerOfConditionalPutReachesOneSlot(t *testing.T) {
	runScript(t, func(s *script) {
		first := s.abandonProposal(requestPut, s.v1, allSlots, only(0))
		s.stop(only(0))
		s.requireOutcome(s.beginIf(1, requestPut, s.v1), outcomeMismatch)
		s.restart(only(0))
		s.requireData(first)
	})
}

//mutation:requires the base is read after the promises
func TestCommitBetweenCheckAndPrepare(t *testing.T) {
	runScript(t, func(s *script) {
		s.stepServerClocks(time.Minute) // The held ballot then outbids the later one.
		prepares := s.hold(s.via(1, preparesTo(allSlots)))
		second := s.beginIf(1, requestPut, s.v1)
		s.stepServerClocks(-time.Minute)
		first := s.requireOutcome(s.beginIf(0, requestPut, s.v1), outcomeSuccess)
		prepares.release()
		s.requireOutcome(second, outcomeMismatch)
		require.Zero(s.t, s.findFragments(second), "the loser discards its fragments")
		require.Zero(s.t, s.findSlots(func(_ *server, state *protocol.KeyState) bool { return state.NeedsRepair() }), "the loser closes its ballot")
		s.requireData(first)
	})
}

//mutation:requires a proposer looks its proposal up among the ancestors
func TestAnotherProposerFinishesTheProposal(t *testing.T) {
	runScript(t, func(s *script) {
		accepts := s.hold(s.via(0, acceptsTo(span(9, 13))))
		first := s.beginIf(0, requestPut, s.v1)
		s.requireOutcome(s.beginIf(1, requestPut, s.v1), outcomeMismatch)
		latest := s.requireOutcome(s.beginIf(1, requestPut, first), outcomeSuccess)
		accepts.release()
		s.requireOutcome(first, outcomeSuccess)
		s.requireData(latest)
	})
}

//mutation:requires a prepare needs 10 promises
func TestServerLosesItsPromiseAndAcceptsLowerBallot(t *testing.T) {
	runScript(t, func(s *script) {
		lateAccept, commits := s.hold(s.via(0, acceptsTo(only(13)))), s.hold(s.via(0, commitsTo(allSlots)))
		s.hold(s.via(0, acceptsTo(span(9, 12))))
		ballots := s.hold(s.via(1, preparesTo(span(0, 8))), s.via(1, acceptsTo(allSlots)))
		first, second := s.beginIf(0, requestPut, s.v1), s.beginIf(1, requestPut, s.v1)
		s.wipeDisks(only(13))
		lateAccept.release()
		ballots.release()
		commits.release()
		s.requireOutcome(first, outcomeSuccess)
		s.requireOutcome(second, outcomeMismatch)
	})
}

//mutation:requires a pending proposal is proposed again
func TestOnePromiseInTenShowsTheChosenProposal(t *testing.T) {
	runScript(t, func(s *script) {
		before := s.now
		s.hold(s.via(0, acceptsTo(span(10, 13))), s.via(1, preparesTo(span(0, 3))))
		commits := s.hold(s.via(0, commitsTo(allSlots)))
		first := s.beginIf(0, requestDelete, s.v1)
		s.restoreDisks(span(4, 8), before)
		s.requireOutcome(s.beginIf(1, requestPut, s.v1), outcomeNotFound)
		commits.release()
		s.requireOutcome(first, outcomeSuccess)
	})
}

//mutation:requires a proposal stays under an unconfirmed marker
func TestUnfinishedPutCoversTheChosenProposal(t *testing.T) {
	runScript(t, func(s *script) {
		s.hold(s.via(1, acceptsTo(span(10, 13))))
		commits := s.hold(s.via(1, commitsTo(allSlots)))
		first := s.beginIf(1, requestPut, s.v1)
		s.interrupt(requestPut, allSlots, span(4, 9))
		s.eraseReservations() // A reservation would delay the second ballot beyond the end of the first.
		s.hold(s.via(0, readsTo(span(4, 9))), s.via(0, preparesTo(span(0, 3))))
		second := s.beginIf(0, requestPut, s.v1)
		s.wait(replyTimeout + 500*time.Millisecond) // Its query of the unfinished PUT times out.
		commits.release()
		s.requireOutcome(first, outcomeSuccess)
		s.wait(timing.Deadline)
		require.NotEqual(s.t, outcomeSuccess, second.outcome)
	})
}

//mutation:requires catch-up restores promises and proposals
func TestPromisesOutliveRestoredDisks(t *testing.T) {
	runScript(t, func(s *script) {
		before := s.now
		s.stepServerClocks(time.Hour)
		s.abandonProposal(requestDelete, s.v1, only(13), 0)
		s.stepServerClocks(-time.Hour)
		s.stop(only(13))
		for _, slots := range []protocol.SlotSet{span(0, 3), span(4, 7), span(8, 11), only(12)} {
			s.restoreDisks(slots, before)
			s.waitForVoters(slots)
		}
		commits := s.hold(s.via(1, commitsTo(allSlots)))
		chosen := s.beginIf(1, requestPut, s.v1)
		s.restart(only(13))
		s.hold(s.via(0, preparesTo(span(0, 3))))
		s.requireOutcome(s.beginIf(0, requestPut, s.v1), outcomeMismatch)
		commits.release()
		s.requireData(s.requireOutcome(chosen, outcomeSuccess))
	})
}

//mutation:requires a tombstone and no record are the same base
func TestTwoCreatesDuringReclaim(t *testing.T) {
	// After two reply timeouts, the second create has failed to write the tombstone back, and keeps the absent key as its base.
	for _, readDelay := range []time.Duration{200 * time.Millisecond, 2*replyTimeout + 200*time.Millisecond} {
		runTwoCreatesDuringReclaim(t, readDelay)
	}
}

func runTwoCreatesDuringReclaim(t *testing.T, readDelay time.Duration) {
	runScript(t, func(s *script) {
		s.enableRepair()
		s.change(0, requestDelete)
		s.raiseWatermarks()
		s.forEachHolder(span(0, 4), func(holder *server) { holder.isDiskFull = true })
		s.waitForReclaim(span(5, 13))
		s.isRepairDisabled = true
		s.forEachHolder(span(0, 4), func(holder *server) { holder.isDiskFull = false })
		s.hold(s.via(0, readsTo(span(5, 13))))
		reads, commits := s.hold(s.via(1, readsTo(span(0, 4)))), s.hold(s.via(0, commitsTo(allSlots)))
		first := s.beginIf(0, requestPut, nil)
		s.wait(200 * time.Millisecond)
		second := s.beginIf(1, requestPut, nil)
		s.wait(readDelay)
		reads.release()
		commits.release()
		s.requireOutcome(first, outcomeSuccess)
		s.requireOutcome(second, outcomeMismatch)
	})
}

//mutation:requires watermarks rise only after a query
func TestFailedPutIsWrittenBackDuringCreate(t *testing.T) {
	runConfiguredScript(t, func(c *config) { c.keyCount = 2 }, func(s *script) {
		s.upgrade = noUpgrade // At version 4 the create needs the promise of slot 0.
		failed := s.interrupt(requestPut, allSlots, only(0))
		s.requireOutcome(s.sendRequest(0, s.newRequest(requestDelete, s.keys[1])), outcomeSuccess)
		writeBacks := s.hold(repairChanges(protocol.RequestCommit))
		s.enableRepair()
		s.wait(3 * timing.ReclaimAge)
		s.hold(s.via(1, readsTo(only(0))), s.via(1, preparesTo(only(0))))
		accepts := s.hold(acceptsTo(allSlots))
		create := s.beginIf(1, requestPut, nil)
		s.waitUntil("the proposal is sent", func() bool { return len(accepts.held) > 0 })
		writeBacks.discard()
		s.forEachHolder(allSlots, func(holder *server) {
			holder.applyMutation(s.key, &protocol.Mutation{Kind: protocol.MutationCommit, State: s.getHolder(0).records[0].State})
		})
		s.requireState(s.begin(0, requestGet), failed, failed)
		accepts.release()
		s.requireOutcome(create, outcomeRefused)
		require.ErrorIs(s.t, create.err, protocol.ErrUndecided)
		s.requireState(s.begin(0, requestGet), failed, failed)
	})
}

// The accept of the completion arrives after the prepare of the abort.
//
//mutation:requires outbid proposal is not chosen
//mutation:requires upload has one outcome
func TestAbortOutbidsCompletion(t *testing.T) {
	runUploadScript(t, func(s *script, u *upload) {
		first, second := s.hold(s.via(0, acceptsTo(allSlots))), s.hold(s.via(1, acceptsTo(allSlots)))
		completion, abort := s.sendRequest(0, u.newCompletion(true)), s.sendRequest(1, u.newAbort())
		nextBallot, deletes := s.hold(s.via(0, preparesTo(allSlots))), s.hold(s.via(1, func(m *message) bool {
			return commitsTo(allSlots)(m) && !m.call.request.State.IsLive()
		}))
		first.release()
		second.release()
		nextBallot.release()
		s.requireOutcome(completion, outcomeRefused)
		deletes.release()
		s.requireOutcome(abort, outcomeSuccess)
		s.requireNotFound()
	})
}

// The winner's commit is not confirmed yet, so the query finds neither the fragments nor a reason for their absence.
func TestLoserDiscardsItsFragmentsDuringAnotherQuery(t *testing.T) {
	runScript(t, func(s *script) {
		accepts := s.hold(s.via(0, acceptsTo(span(1, 13))))
		queries := s.hold(s.via(1, func(m *message) bool { return readsTo(allSlots)(m) && m.call.request.Verify }))
		loser, inventoryQuerier := s.beginIf(0, requestPut, s.v1), s.beginIf(1, requestPut, s.v1)
		s.hold(preparesTo(only(0)), confirmsTo(allSlots))
		s.requireOutcome(s.beginIf(1, requestPut, s.v1), outcomeSuccess)
		accepts.release()
		s.requireOutcome(loser, outcomeMismatch)
		queries.release()
		s.requireOutcome(inventoryQuerier, outcomeMismatch)
	})
}

//mutation:requires an update resolves a guard before it succeeds
func TestTagUpdateBetweenCheckAndCommitOfExpiry(t *testing.T) {
	for _, isChosen := range []bool{false, true} {
		runScript(t, func(s *script) {
			held := s.hold(s.via(0, commitsTo(allSlots)), func(m *message) bool { return !isChosen && s.via(0, acceptsTo(allSlots))(m) })
			expiry, update := s.beginExpiry(0), s.begin(1, requestUpdateTags)
			held.release()
			if isChosen {
				s.requireOutcome(expiry, outcomeSuccess)
				s.requireOutcome(update, outcomeNotFound)
				s.requireNotFound()
			} else {
				s.requireOutcome(expiry, outcomeMismatch)
				s.requireVersion(s.v1, s.requireOutcome(update, outcomeSuccess))
			}
		})
	}
}

// The update reaches six slots before the guard and four that never get it, and the expiry reads none of the six.
//
//mutation:requires a guard counts only on a server without newer metadata
func TestTagUpdateMeetsNoGuard(t *testing.T) {
	runScript(t, func(s *script) {
		// The expiry still needs their clocks, which it gets without a description of their state.
		baseReads := func(m *message) bool { return readsTo(span(0, 5))(m) && m.call.request.Describe }
		lost := s.hold(s.via(1, commitsTo(span(6, 9))), s.via(0, baseReads), s.via(0, requestsTo(protocol.RequestBallot, span(10, 13))))
		lateCommits, tombstones := s.hold(s.via(1, commitsTo(span(10, 13)))), s.hold(s.via(0, commitsTo(allSlots)))
		update := s.begin(1, requestUpdateTags)
		s.eraseReservations() // The expiry would yield to the reservation before it sets a guard.
		expiry := s.beginExpiry(0)
		s.wait(300 * time.Millisecond)
		lateCommits.release()
		s.requireOutcome(update, outcomeSuccess)
		tombstones.release()
		s.wait(timing.Deadline)
		require.NotEqual(s.t, outcomeSuccess, expiry.outcome)
		lost.discard()
		s.requireVersion(s.v1, update)
	})
}

//mutation:requires the fragments of an undecided proposal stay
func TestRepairFinishesAbandonedProposal(t *testing.T) {
	runScript(t, func(s *script) {
		accepts := s.hold(acceptsTo(span(9, 13)))
		undecided := s.requireOutcome(s.beginIf(0, requestPut, s.v1), outcomeRefused)
		accepts.discard()
		prepares := s.hold(preparesTo(allSlots))
		s.enableRepair()
		s.wait(20 * timing.Deadline)
		prepares.discard()
		s.requireConvergence()
		s.requireData(undecided)
	})
}

// The marker on the stopped server may have been read, so only all slots together can give the proposal up.
//
//mutation:requires only an expired, unpublished proposal is cancelled
//mutation:requires an adopted proposal needs 10 intact fragments
func TestProposalWithoutFragmentsIsCancelled(t *testing.T) {
	runScript(t, func(s *script) {
		s.abandonUnrebuildableProposal()
		s.stop(only(13))
		s.enableRepair()
		s.wait(10 * timing.Deadline)
		s.requireOutcome(s.beginIf(1, requestPut, s.v1), outcomeRefused)
		s.restart(only(13))
		s.requireConvergence()
		s.requireData(s.requireOutcome(s.beginIf(1, requestPut, s.v1), outcomeSuccess))
	})
}

//mutation:requires tombstones are reclaimed only below the reclaim watermark
func TestPendingCreateOutlivesTheTombstoneOfAnotherKey(t *testing.T) {
	runConfiguredScript(t, func(c *config) { c.keyCount = 2 }, func(s *script) {
		s.abandonProposal(requestPut, nil, allSlots, 0)
		s.requireOutcome(s.sendRequest(0, s.newRequest(requestDelete, s.keys[1])), outcomeSuccess)
		// A backlog without fragments leaves only the watermarks to hold the tombstone.
		s.forEachHolder(allSlots, func(holder *server) {
			holder.applyMutation(s.key, &protocol.Mutation{Kind: protocol.MutationDropFragment, Fragment: holder.records[0].Fragments[0]})
		})
		prepares := s.hold(preparesTo(allSlots))
		s.enableRepair()
		s.wait(4 * timing.ReclaimAge)
		require.Zero(s.t, s.keys[1].reclaimed)
		prepares.discard()
		s.requireConvergence()
	})
}

func TestFailedCreateLeavesNoRecord(t *testing.T) {
	runEmptyScript(t, func(s *script) {
		s.abandonProposal(requestPut, nil, 0, 0)
		s.requireConvergence()
		require.Equal(s.t, allSlots, s.findSlots(func(_ *server, state *protocol.KeyState) bool { return state.IsEmpty() }))
	})
}

// beginCreatingCompletion returns an attempt to complete the upload if its key is absent.
func (s *script) beginCreatingCompletion() *clientRequest {
	write := s.newRequest(requestPut, s.key)
	write.condition = new(condition)
	version := s.drawVersionID(write.id)
	if earlier := s.upload.conditionalWrites; len(earlier) > 0 {
		version = earlier[0].version.ID
	}
	clear(version[:8]) // Only the suffix is common to the writes of one upload.
	return s.sendRequest(0, s.upload.newConditionalCompletion(write, version))
}

func TestCompletionThatLosesItsRaceCanBeAborted(t *testing.T) {
	runUploadScript(t, func(s *script, u *upload) {
		prepares := s.hold(s.via(0, func(m *message) bool { return preparesTo(allSlots)(m) && m.call.driver.key == s.key }))
		completion := s.beginCreatingCompletion()
		winner := s.requireOutcome(s.beginIf(1, requestPut, nil), outcomeSuccess)
		prepares.release()
		require.ErrorIs(s.t, s.requireOutcome(completion, outcomeRefused).err, protocol.ErrPreconditionFailed)
		s.requireOutcome(s.sendRequest(1, u.newAbort()), outcomeSuccess)
		s.requireData(winner)
	})
}

//mutation:requires an undecided completion keeps its claim
func TestUndecidedCompletionExcludesAbort(t *testing.T) {
	runUploadScript(t, func(s *script, u *upload) {
		accepts := s.hold(func(m *message) bool { return acceptsTo(span(9, 13))(m) && m.call.driver.key == s.key })
		require.ErrorIs(s.t, s.requireOutcome(s.beginCreatingCompletion(), outcomeRefused).err, protocol.ErrUndecided)
		accepts.discard()
		s.requireFailure(s.sendRequest(1, u.newAbort()), protocol.ErrOtherCompletion)
		s.requireData(u.conditionalWrites[0])
	})
}

//mutation:requires a conditional completion takes effect once
func TestRepeatedConditionalCompletionUndoesNoDelete(t *testing.T) {
	for _, isReclaimed := range []bool{false, true} {
		runUploadScript(t, func(s *script, _ *upload) {
			s.requireOutcome(s.beginCreatingCompletion(), outcomeSuccess)
			s.change(0, requestDelete)
			if isReclaimed {
				s.requireConvergence()
			}
			s.requireFailure(s.beginCreatingCompletion(), protocol.ErrSuperseded)
			s.requireNotFound()
		})
	}
}

func TestCompletionClaimsAnotherBaseThatSatisfiesItsCondition(t *testing.T) {
	runUploadScript(t, func(s *script, u *upload) {
		prepares := s.hold(s.via(0, func(m *message) bool { return preparesTo(allSlots)(m) && m.call.driver.key == s.key }))
		completion := s.beginCreatingCompletion()
		s.change(1, requestDelete)
		prepares.release()
		s.requireOutcome(completion, outcomeSuccess)
		s.requireData(u.conditionalWrites[0])
	})
}

func TestRepairOutbidsPromiseFromTheFutureOnOneSlowServer(t *testing.T) {
	runScript(t, func(s *script) {
		s.proxies[0].wallSkew = time.Hour
		prepares := s.hold(preparesTo(span(1, 13)))
		s.abandonProposal(requestDelete, s.v1, 0, 0)
		prepares.discard()
		s.setLag(only(0), 5*time.Millisecond)
		s.requireConvergence()
	})
}

func TestConditionalCompletionCopiesThePartUnlessAllSlotsLink(t *testing.T) {
	runUploadScript(t, func(s *script, u *upload) {
		s.hold(func(m *message) bool { return landsTo(only(13))(m) && m.call.driver.linked != nil })
		s.requireOutcome(s.beginCreatingCompletion(), outcomeSuccess)
		require.Positive(s.t, s.counters["upload: copied the part"])
		s.requireData(u.conditionalWrites[0])
	})
}

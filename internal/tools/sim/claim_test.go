package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ecstore/internal/protocol"
	"ecstore/internal/protocol/change"
)

// ofKey restricts matches to the requests for k.
func ofKey(k *key, matches matcher) matcher {
	return func(m *message) bool { return matches(m) && m.call.driver.key == k }
}

// beginCompletionIf begins a completion with parts of its own that expects base, or an absent key if base is nil.
func (s *script) beginCompletionIf(proxyIndex int, base *clientRequest) (attempt, write *clientRequest) {
	write = s.newRequest(requestPut, s.key)
	write.condition = new(condition)
	if base != nil {
		write.condition.data = base.id
	}
	return s.sendRequest(proxyIndex, s.upload.newConditionalCompletion(write, s.drawVersionID(write.id))), write
}

// requireOpenUpload requires that a completion with other parts replaces base without a wait.
func (s *script) requireOpenUpload(base *clientRequest) {
	s.t.Helper()
	started := s.now
	attempt, write := s.beginCompletionIf(1, base)
	s.requireOutcome(attempt, outcomeSuccess)
	require.Less(s.t, s.now-started, timing.Deadline)
	s.requireData(write)
}

func (s *script) crashProxy(proxyIndex int) {
	s.proxies[proxyIndex].crash()
	s.proxies[proxyIndex].restart()
}

//mutation:requires a claim lists the attempts that have joined it
func TestUploadStaysOpenAfterTwoCopiesOfACompletionHaveLost(t *testing.T) {
	runUploadScript(t, func(s *script, _ *upload) {
		prepares := s.hold(s.via(0, ofKey(s.key, preparesTo(allSlots))))
		first, second := s.beginCreatingCompletion(), s.beginCreatingCompletion()
		winner := s.change(1, requestPut)
		prepares.release()
		s.requireFailure(first, protocol.ErrPreconditionFailed)
		s.requireFailure(second, protocol.ErrPreconditionFailed)
		s.requireOpenUpload(winner)
	})
}

//mutation:requires a claim is released without the client
func TestUploadStaysOpenAfterAConditionalCompletionIsAbandoned(t *testing.T) {
	runUploadScript(t, func(s *script, _ *upload) {
		prepares := s.hold(ofKey(s.key, preparesTo(allSlots)))
		attempt := s.beginCreatingCompletion()
		attempt.disconnectsAt = s.now
		prepares.release()
		s.requireFailure(attempt, protocol.ErrAbandoned)
		s.requireOpenUpload(s.put())
	})
}

// holdClaimedWrite begins an unconditional completion, and holds the links that follow its claim.
func (s *script) holdClaimedWrite() (attempt *clientRequest, links *rule) {
	claim := s.hold(ofKey(s.upload.recordKey, preparesTo(allSlots)))
	attempt = s.sendRequest(0, s.upload.newCompletion(true))
	links = s.hold(s.via(0, ofKey(s.key, landsTo(allSlots))))
	claim.release()
	require.NotEmpty(s.t, links.held)
	return attempt, links
}

//mutation:requires an unconditional attempt without an effect releases its claim
func TestUploadStaysOpenAfterAnUnconditionalCompletionIsAbandoned(t *testing.T) {
	runUploadScript(t, func(s *script, u *upload) {
		attempt, links := s.holdClaimedWrite()
		attempt.disconnectsAt = s.now
		links.release()
		s.requireFailure(attempt, protocol.ErrAbandoned)
		s.settle()
		require.Zero(s.t, s.findSlots(func(_ *server, state *protocol.KeyState) bool { return len(state.Fragments) > 0 }))
		s.requireOpenUpload(s.put())
	})
}

//mutation:requires a failed release is reported
func TestFailedConditionIsNotReportedWithoutTheRelease(t *testing.T) {
	runUploadScript(t, func(s *script, u *upload) {
		prepares := s.hold(s.via(0, ofKey(s.key, preparesTo(allSlots))))
		attempt := s.beginCreatingCompletion()
		s.change(1, requestPut)
		s.hold(ofKey(u.recordKey, preparesTo(allSlots)))
		prepares.release()
		s.requireFailure(attempt, protocol.ErrClaimed)
	})
}

//mutation:requires an abort waits for the release of a claim
func TestAbortSucceedsBesideACompletionThatLoses(t *testing.T) {
	runUploadScript(t, func(s *script, u *upload) {
		prepares := s.hold(s.via(0, ofKey(s.key, preparesTo(allSlots))))
		attempt := s.beginCreatingCompletion()
		abort := s.sendRequest(1, u.newAbort())
		s.change(1, requestPut)
		prepares.release()
		s.requireFailure(attempt, protocol.ErrPreconditionFailed)
		s.requireOutcome(abort, outcomeSuccess)
	})
}

// crashDuringCompletion runs a completion whose proxy crashes after it has claimed the upload, and before the object has a marker.
func (s *script) crashDuringCompletion(isConditional bool) {
	if !isConditional {
		s.decideWithoutCommit()
		return
	}
	prepares := s.hold(ofKey(s.key, preparesTo(allSlots)))
	s.beginCreatingCompletion()
	s.crashProxy(0)
	prepares.discard()
}

//mutation:requires a resolution removes the attempts that had no effect
func TestUploadReopensAfterItsProxyHasCrashed(t *testing.T) {
	for _, isFormat2 := range []bool{false, true} {
		for _, isConditional := range []bool{false, true} {
			runUploadScript(t, func(s *script, u *upload) {
				s.crashDuringCompletion(isConditional)
				if isFormat2 {
					s.storeClaimInFormat2()
				}
				s.enableRepair()
				attempt, write := s.beginCompletionIf(1, nil)
				s.requireOutcome(attempt, outcomeSuccess)
				s.requireData(write)
				require.Equal(s.t, !isConditional, s.counters["upload: revoked the publication of a failed attempt"] > 0)
			})
		}
	}
}

//mutation:requires a resolution looks the successor of the base up
func TestUploadReopensAfterACrashedCompletionHasLost(t *testing.T) {
	runUploadScript(t, func(s *script, _ *upload) {
		s.crashDuringCompletion(true)
		winner := s.requireOutcome(s.beginIf(1, requestPut, nil), outcomeSuccess)
		current := s.requireOutcome(s.beginIf(1, requestPut, winner), outcomeSuccess)
		attempt, write := s.beginCompletionIf(1, current)
		s.requireOutcome(attempt, outcomeSuccess)
		s.requireData(write)
	})
}

func TestPublishedUploadStaysClosedAfterAConditionalSuccessor(t *testing.T) {
	runUploadScript(t, func(s *script, u *upload) {
		s.requireOutcome(s.beginCreatingCompletion(), outcomeSuccess)
		s.requireOutcome(s.beginIf(1, requestPut, u.conditionalWrites[0]), outcomeSuccess)
		s.requireFailure(s.sendRequest(1, u.newAbort()), protocol.ErrOtherCompletion)
	})
}

//mutation:requires only a version that no slot has is abandoned
//mutation:requires an abort is refused while the outcome is unknown
func TestMarkerOnAStoppedServerExcludesAbort(t *testing.T) {
	runUploadScript(t, func(s *script, u *upload) {
		commits := s.hold(ofKey(s.key, commitsTo(span(1, 13))))
		s.sendRequest(0, u.newCompletion(false))
		s.crashProxy(0)
		commits.discard()
		s.stop(only(0))
		s.requireFailure(s.sendRequest(1, u.newAbort()), protocol.ErrClaimed)
		attempt, _ := s.beginCompletionIf(1, nil)
		s.requireFailure(attempt, protocol.ErrClaimed)
		s.requireOutcome(s.sendRequest(1, u.newCompletion(true)), outcomeSuccess)
		s.requireData(u.write)
	})
}

//mutation:requires a resolution outlasts the attempts of its claim
func TestAbortWaitsForACompletionInProgress(t *testing.T) {
	runUploadScript(t, func(s *script, u *upload) {
		prepares := s.hold(s.via(0, ofKey(s.key, preparesTo(allSlots))))
		attempt := s.beginCreatingCompletion()
		abort := s.sendRequest(1, u.newAbort())
		s.wait(time.Second)
		prepares.release()
		s.requireOutcome(attempt, outcomeSuccess)
		s.requireFailure(abort, protocol.ErrOtherCompletion)
	})
}

//mutation:requires an attempt ends within two deadlines of its claim
func TestCompletionThatStallsAfterItsClaimPublishesNothing(t *testing.T) {
	runUploadScript(t, func(s *script, u *upload) {
		u.writeDelay = time.Minute
		attempt := s.beginCreatingCompletion()
		s.requireOutcome(s.sendRequest(1, u.newAbort()), outcomeSuccess)
		s.requireFailure(attempt, protocol.ErrNotFound)
		require.Empty(s.t, u.publications)
	})
}

//mutation:requires concurrent attempts land different versions
func TestConcurrentCopiesOfAnUploadHaveTheirOwnFragments(t *testing.T) {
	runUploadScript(t, func(s *script, u *upload) {
		lands := s.hold(ofKey(s.key, landsTo(allSlots)))
		first, second := s.sendRequest(0, u.newCompletion(false)), s.sendRequest(1, u.newCompletion(false))
		versions := map[protocol.VersionID]bool{}
		for _, m := range lands.held {
			versions[m.call.request.Fragment.Version] = true
		}
		require.Len(s.t, versions, 2)
		lands.release()
		s.requireOutcome(first, outcomeSuccess)
		s.requireOutcome(second, outcomeSuccess)
		require.Len(s.t, u.publications, 1)
		s.requireData(u.write)
	})
}

func TestLateRetryOfACompletionUndoesNoHeaderUpdate(t *testing.T) {
	runUploadScript(t, func(s *script, u *upload) {
		s.decideWithoutCommit()
		s.wait(time.Minute)
		_, links := s.holdClaimedWrite()
		s.requireOutcome(s.sendRequest(1, u.newCompletion(false)), outcomeSuccess)
		headers := s.change(1, requestUpdateHeaders)
		links.release()
		require.Equal(s.t, headers.id, s.change(1, requestHead).observedValues[protocol.RegisterHeaders])
	})
}

//mutation:requires servers that do not vote yet show the write watermark
func TestCompletionIsSupersededJustAfterARestartOfAllServers(t *testing.T) {
	runUploadScript(t, func(s *script, u *upload) {
		s.restart(allSlots)
		s.wait(100 * time.Millisecond)
		attempt, links := s.holdClaimedWrite()
		current := s.requireOutcome(s.beginIf(1, requestPut, s.change(1, requestPut)), outcomeSuccess)
		links.release()
		s.requireOutcome(attempt, outcomeSuccess)
		s.requireData(current)
	})
}

//mutation:requires a completion succeeds only with the fragments of its version
func TestRepeatedCompletionRestoresLostFragments(t *testing.T) {
	for _, isConditional := range []bool{false, true} {
		runUploadScript(t, func(s *script, u *upload) {
			complete := func() *clientRequest {
				if isConditional {
					s.requireOutcome(s.beginCreatingCompletion(), outcomeSuccess)
					return u.conditionalWrites[0]
				}
				s.requireOutcome(s.sendRequest(0, u.newCompletion(false)), outcomeSuccess)
				return u.write
			}
			write := complete()
			s.dropFragments(write, span(0, 4))
			complete()
			require.Equal(s.t, allSlots, s.findFragments(write))
			if isConditional {
				u.conditionalWrites[1].outcome = outcomeRefused // It has only repeated the first.
			}
		})
	}
}

//mutation:requires a retry takes effect before the versions above its claim
func TestInterruptedCompletionTakesEffectBeforeALaterChange(t *testing.T) {
	for _, kind := range []requestKind{requestPut, requestDelete} {
		for _, stopped := range []protocol.SlotSet{0, span(2, 5)} {
			runUploadScript(t, func(s *script, u *upload) {
				s.decideWithoutCommit()
				s.stop(stopped)
				change := s.change(0, kind)
				s.requireOutcome(s.sendRequest(1, u.newCompletion(false)), outcomeSuccess)
				s.requireFailure(s.sendRequest(1, u.newAbort()), protocol.ErrOtherCompletion)
				if kind == requestPut {
					s.requireData(change)
				} else {
					s.requireNotFound()
				}
			})
		}
	}
}

// deleteOtherKey leaves a tombstone of a fourth key in the partition, and returns that key.
func (s *script) deleteOtherKey() *key {
	other := s.keys[len(s.keys)-1]
	s.requireOutcome(s.sendRequest(0, s.newRequest(requestDelete, other)), outcomeSuccess)
	return other
}

//mutation:requires the watermarks stay below the claim of an upload
func TestInterruptedCompletionOutlivesTheTombstoneOfAnotherKey(t *testing.T) {
	for _, isConditional := range []bool{false, true} {
		runUploadScript(t, func(s *script, u *upload) {
			s.crashDuringCompletion(isConditional)
			other := s.deleteOtherKey()
			s.enableRepair()
			s.wait(10 * timing.ReclaimAge)
			if isConditional {
				s.requireOutcome(s.retryCreatingCompletion(), outcomeSuccess)
				s.requireData(u.conditionalWrites[0])
			} else {
				s.requireOutcome(s.sendRequest(1, u.newCompletion(false)), outcomeSuccess)
				s.requireData(u.write)
			}
			s.requireOutcome(s.sendRequest(0, s.newRequest(requestDelete, u.recordKey)), outcomeSuccess)
			s.waitUntil("the tombstone is reclaimed", func() bool { return !other.reclaimed.IsZero() })
		})
	}
}

// Slot 0, which raises the watermarks, stays a voter without the claim.
//
//mutation:requires the watermarks stay below the claims in all backlogs
func TestWatermarksStayBelowAClaimThatTheFirstSlotLacks(t *testing.T) {
	runUploadScript(t, func(s *script, u *upload) {
		first := s.getHolder(0)
		lost := s.hold(ofKey(u.recordKey, commitsTo(only(0))), ofKey(u.recordKey, confirmsTo(only(0))), ofKey(u.recordKey, requestsTo(protocol.RequestBallot, only(0))),
			func(m *message) bool {
				return m.to == &first.process && m.scan != nil && !m.isReply &&
					slices.ContainsFunc(m.scan.Changes, func(change protocol.Request) bool { return change.Key == u.recordKey.name })
			})
		s.decideWithoutCommit()
		s.deleteOtherKey()
		s.enableRepair()
		s.wait(10 * timing.ReclaimAge)
		require.Zero(s.t, change.FindClaimedTimestamp(&first.records[u.recordKey.index].State))
		lost.discard()
		s.requireOutcome(s.sendRequest(1, u.newCompletion(false)), outcomeSuccess)
		s.requireData(u.write)
	})
}

func (s *script) beginClaimResolution() *clientRequest {
	r := s.newRequest(requestDelete, s.upload.recordKey)
	r.procedure = func(e *executor) { e.endProcedure(new(s.upload.newRecord(e)).ResolveInterruptedClaim()) }
	return s.sendRequest(1, r)
}

// reclaimAfterClaimResolution requires that the watermarks pass the claim once it is resolved.
func (s *script) reclaimAfterClaimResolution() {
	other := s.deleteOtherKey()
	s.enableRepair()
	s.requireOutcome(s.beginClaimResolution(), outcomeSuccess)
	s.waitUntil("the tombstone is reclaimed", func() bool { return !other.reclaimed.IsZero() })
	s.wait(timing.ReclaimAge)
}

//mutation:requires a record shows the publication of its claim
func TestResolvedClaimDelaysNoTombstoneAndPermitsARetry(t *testing.T) {
	for _, isCommitted := range []bool{false, true} {
		for _, isDeleted := range []bool{false, true} {
			runUploadScript(t, func(s *script, u *upload) {
				if isCommitted {
					s.requireOutcome(s.sendRequest(0, u.newCompletion(false)), outcomeSuccess)
				} else {
					s.decideWithoutCommit()
				}
				if isDeleted {
					s.change(0, requestDelete)
				}
				s.reclaimAfterClaimResolution()
				s.requireOutcome(s.sendRequest(1, u.newCompletion(true)), outcomeSuccess)
				if isDeleted {
					s.requireNotFound()
				} else {
					s.requireData(u.write)
				}
			})
		}
	}
}

func TestResolvedConditionalClaimDelaysNoTombstoneAndPermitsARetry(t *testing.T) {
	runUploadScript(t, func(s *script, u *upload) {
		s.interruptCreatingCompletion(0)
		s.change(0, requestDelete)
		s.reclaimAfterClaimResolution()
		s.requireOutcome(s.retryCreatingCompletion(), outcomeSuccess)
		s.requireData(u.conditionalWrites[0])
	})
}

//mutation:requires a claim below the write watermark does not count as published
func TestClaimThatACreateHasPassedIsNotMarkedAsPublished(t *testing.T) {
	runUploadScript(t, func(s *script, _ *upload) {
		s.decideWithoutCommit()
		s.deleteOtherKey()
		s.requireConvergence()
		s.requireOutcome(s.beginIf(1, requestPut, nil), outcomeSuccess)
		s.requireFailure(s.beginClaimResolution(), protocol.ErrSuperseded)
	})
}

// The failed DELETE is on 6 slots, and the completion on 4. The other 4 would store the DELETE.
//
//mutation:requires a repeated completion settles the changes that have failed since its claim
func TestRepeatedConditionalCompletionFencesAFailedChange(t *testing.T) {
	runUploadScript(t, func(s *script, u *upload) {
		s.upgrade = noUpgrade
		base := s.put()
		lost := s.hold(s.via(0, commitsTo(span(6, 13))))
		lateCommits := s.failWithCommitsInFlight(requestDelete)
		lost.discard()
		ownCommits := s.hold(s.via(1, ofKey(s.key, commitsTo(span(0, 9)))))
		_, write := s.beginCompletionIf(1, base)
		s.wait(minReservationWait)
		s.crashProxy(1)
		ownCommits.discard()
		lateCommits.release()
		require.Equal(s.t, span(10, 13), s.findMarkers(write))
		s.requireOutcome(s.retryCreatingCompletion(), outcomeSuccess)
		s.stop(span(10, 13))
		head := s.begin(0, requestHead)
		s.wait(2 * timing.Deadline)
		require.NotEqual(s.t, outcomeNotFound, head.outcome)
	})
}

//mutation:requires a later change ends only a claim that still exists
func TestOverwriteAfterAConcurrentResolutionLeavesTheUploadOpen(t *testing.T) {
	runUploadScript(t, func(s *script, u *upload) {
		s.decideWithoutCommit()
		s.enableRepair()
		s.wait(time.Minute)
		reads := s.hold(s.via(0, ofKey(s.key, readsTo(allSlots))))
		abort := s.sendRequest(0, u.newAbort())
		s.requireOutcome(s.beginClaimResolution(), outcomeSuccess)
		s.change(1, requestPut)
		reads.release()
		s.requireOutcome(abort, outcomeSuccess)
	})
}

func TestEveryAttemptOfACompletionReservesItsPosition(t *testing.T) {
	runUploadScript(t, func(s *script, u *upload) {
		for range 2 {
			reservations := s.hold(ofKey(s.key, requestsTo(protocol.RequestReserve, span(0, 4))))
			s.sendRequest(0, u.newCompletion(false))
			require.NotEmpty(s.t, reservations.held)
			require.Empty(s.t, u.publications)
			s.crashProxy(0)
			reservations.discard()
		}
	})
}

//mutation:requires a header update during the landing takes another ballot
func TestConditionalWriteIsDatedAfterAHeaderUpdateDuringItsLanding(t *testing.T) {
	runUploadScript(t, func(s *script, u *upload) {
		base := s.put()
		lands := s.hold(s.via(1, landsTo(allSlots)))
		attempt, _ := s.beginCompletionIf(1, base)
		s.wait(200 * time.Millisecond)
		update := s.change(0, requestUpdateHeaders)
		lands.release()
		s.requireOutcome(attempt, outcomeSuccess)
		require.Greater(s.t, u.modification.Time.UnixNano(), int64(update.sentID.GetLatestTime().Nanos()))
	})
}

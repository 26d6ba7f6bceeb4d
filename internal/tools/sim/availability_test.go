package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ecstore/internal/protocol"
)

// These scripts pin down where availability ends: each avoidable refusal is avoided, and each
// unavoidable one is a refusal rather than a wrong answer or a loss.

//mutation:requires the inventory lists many fragments
func TestUnlistedFragmentBehindManyAbandonedOnes(t *testing.T) {
	for name, restarted := range map[string]protocol.SlotSet{"voters": 0, "after most servers restarted": span(0, 8)} {
		t.Run(name, func(t *testing.T) {
			runScript(t, func(s *script) {
				late := s.loseLands(span(12, 13))
				v2 := s.interrupt(requestPut, allSlots, span(0, 8))
				late.release()
				for range 20 {
					s.interrupt(requestPut, span(3, 13), 0)
				}
				s.stop(span(9, 11))
				s.restart(restarted)
				s.requireState(s.begin(1, requestHead), v2, v2)
				s.requireData(v2)
			})
		})
	}
}

// beginReadBeforeLateFragments acknowledges V2 without slots 12 and 13, stops three of its holders,
// and lets 12 and 13 answer a HEAD before their fragments land.
func (s *script) beginReadBeforeLateFragments() (v2, head *clientRequest, commits, replies *rule) {
	lands := s.hold(landsTo(span(12, 13)))
	commits = s.hold(s.via(0, commitsTo(span(12, 13))))
	s.hold(confirmsTo(allSlots))
	v2 = s.put()
	s.stop(span(9, 11))
	replies = s.hold(s.via(1, repliesFrom(span(12, 13))))
	head = s.begin(1, requestHead)
	lands.release()
	return v2, head, commits, replies
}

func TestCommitCompletesAfterFirstReplies(t *testing.T) {
	runScript(t, func(s *script) {
		v2, head, commits, replies := s.beginReadBeforeLateFragments()
		commits.release()
		replies.release()
		s.requireState(head, v2, v2)
	})
}

func TestFragmentsLandAfterFirstRepliesWithoutCommit(t *testing.T) {
	runScript(t, func(s *script) {
		v2, head, _, replies := s.beginReadBeforeLateFragments()
		replies.release()
		s.requireState(head, v2, v2)
	})
}

//mutation:requires handoff fragments stay until their version is complete
func TestHandoffFragmentsDroppedJustAfterDiskLosses(t *testing.T) {
	runEmptyScript(t, func(s *script) {
		s.stop(span(10, 13))
		v1 := s.put()
		s.keepListedHandoffs(v1)
		s.restart(span(10, 12))
		s.enableRepair()
		s.wait(time.Minute)
		hosts := s.findSlots(func(_ *server, state *protocol.KeyState) bool { return len(state.Fragments) == 2 })
		require.Equal(s.t, 4, hosts.Count(), "handoff fragments must stay while any home fragment is missing")

		confirms := s.hold(func(m *message) bool {
			return repairChanges(protocol.RequestConfirm)(m) && m.scan.Changes[0].Complete
		})
		s.restart(only(13))
		s.waitUntil("repair finds V1 complete", func() bool { return len(confirms.held) >= 4 })
		s.isRepairDisabled = true
		var lost protocol.SlotSet
		for lost.Count() < 4 {
			lost.Add((span(0, 9) &^ hosts &^ lost).GetLowest())
		}
		s.wipeDisks(lost)
		confirms.release()
		require.Equal(s.t, allSlots&^lost, s.findFragments(v1))
		s.requireData(v1)
		s.requireConvergence()
	})
}

// leaveUnrebuildableMarkers leaves V2 with 9 fragments and with its marker on holders.
func (s *script) leaveUnrebuildableMarkers(holders protocol.SlotSet) (v2 *clientRequest) {
	v2 = s.interrupt(requestPut, span(0, 11), holders)
	s.wipeDisks(span(9, 11))
	s.waitForVoters(allSlots)
	s.enableRepair()
	s.waitUntil("V1 is rebuilt", func() bool { return s.findFragments(s.v1) == allSlots })
	return v2
}

func TestEverybodyRestartsBesideFourUnrebuildableMarkers(t *testing.T) {
	runScript(t, func(s *script) {
		v2 := s.leaveUnrebuildableMarkers(span(0, 3))
		// Catch-up cannot prove V1 current while two of its ten holders are down.
		s.stop(span(12, 13))
		s.restart(span(0, 11))
		s.waitForVoters(span(0, 11))
		require.Positive(s.t, s.counters["catch-up: abstained from a key"])
		require.Equal(s.t, span(0, 3), s.findMarkers(v2))
		s.restart(span(12, 13))
		s.requireData(s.v1)
		s.requireRepairDoesNotSpread(v2)
		s.requireData(s.v1)
	})
}

// Five markers and nine restarted servers are also what remains of an acknowledged V2 after five
// old disks were restored, so returning V1 could break the first promise.
func TestEverybodyRestartsBesideFiveUnrebuildableMarkers(t *testing.T) {
	runScript(t, func(s *script) {
		v2 := s.leaveUnrebuildableMarkers(span(0, 4))
		s.requireData(s.v1)
		s.restart(allSlots)
		s.requireRepairDoesNotSpread(v2)
		s.requireOutcome(s.begin(0, requestGet), outcomeRefused)
		require.Equal(s.t, allSlots, s.findFragments(s.v1))
		s.requireData(s.put())
		s.requireConvergence()
	})
}

//mutation:requires a read resolves a partly reclaimed tombstone
func TestEverybodyRestartsDuringReclaim(t *testing.T) {
	for remainingCount := range protocol.Slot(protocol.SlotCount - 1) {
		runScript(t, func(s *script) {
			s.enableRepair()
			s.change(0, requestDelete)
			s.raiseWatermarks()
			s.stop(span(0, remainingCount))
			s.waitForReclaim(span(remainingCount+1, 13))
			s.restart(allSlots)
			s.requireNotFound()
			s.requireConvergence()
		})
	}
}

// Five markers and nine servers without one are also what remains of an acknowledged V1 after five
// old disks were restored, so 404 could break the first promise.
func TestEverybodyRestartsBesideFiveDisksThatOutliveTombstone(t *testing.T) {
	runWithAndWithoutMarkerWatermarks(t, func(s *script, expected outcome) {
		s.enableRepair()
		withV1 := s.now
		s.change(0, requestDelete)
		s.waitForReclaim(allSlots)
		s.restart(span(5, 13))
		s.restoreDisks(span(0, 4), withV1)
		s.wait(timing.ReclaimAge)
		s.requireOutcome(s.begin(0, requestGet), expected)
		s.change(0, requestDelete)
		s.requireNotFound()
		s.requireConvergence()
	})
}

func TestSlotWithoutFragmentKeepsItsSecondRequest(t *testing.T) {
	runEmptyScript(t, func(s *script) {
		s.stop(span(10, 13))
		confirms := s.hold(confirmsTo(allSlots))
		s.keepListedHandoffs(s.put())
		confirms.discard()
		lost := s.findSlots(func(_ *server, state *protocol.KeyState) bool { return len(state.Fragments) == 1 })
		lost.Remove(lost.GetLowest())
		s.loseFragments(lost)
		// V1 has nine fragments, and the slot list promises a tenth on the slot with the tombstone.
		// Once that proves wrong, the read needs every reachable slot to commit the tombstone.
		s.interrupt(requestDelete, 0, only(lost.GetLowest()))
		s.requireOutcome(s.begin(1, requestGet), outcomeNotFound)
	})
}

//mutation:requires the slot list does not count a dropped handoff fragment
func TestSlotListNamesDroppedHandoffFragment(t *testing.T) {
	checkDroppedHandoffIsNotFetched(t, false)
	checkDroppedHandoffIsNotFetched(t, true)
}

func checkDroppedHandoffIsNotFetched(t *testing.T, hasUnfinishedTags bool) {
	runEmptyScript(t, func(s *script) {
		late := s.hold(landsTo(span(10, 13)))
		hosts := s.keepListedHandoffs(s.put())
		late.release()
		s.requireConvergence()
		s.isRepairDisabled = true
		s.wait(2 * timing.GetGracePeriod())
		// V1 has nine reachable fragments, and its slot list still names a handoff fragment. Writing
		// its tags back would use up the second requests that V2 needs.
		host := only((hosts & span(0, 9)).GetLowest())
		s.loseFragments(only((span(0, 9) &^ hosts).GetLowest()))
		if hasUnfinishedTags {
			s.interrupt(requestUpdateTags, 0, span(0, 5)|host)
		}
		v2 := s.interrupt(requestPut, allSlots, host)
		s.stop(span(10, 13))
		// If host were asked after V1 has become the target, it would need one more request for the bytes of V2.
		s.config.rotatesSlots = false
		get := s.begin(1, requestGet)
		s.requireState(get, v2, v2)
		require.Len(t, get.driver.calls, protocol.SlotCount+commitQuorum-1, "first requests and write-backs of V2")
	})
}

func TestNoFollowUpToSlotsWithoutFragments(t *testing.T) {
	runScript(t, func(s *script) {
		lost := span(0, 3)
		s.loseFragments(lost)
		get := s.begin(1, requestConditionalGet)
		s.requireOutcome(get, outcomeSuccess)
		var asked, fetched protocol.SlotSet
		for _, call := range get.driver.calls {
			if asked.Contains(call.slot) {
				fetched.Add(call.slot)
			}
			asked.Add(call.slot)
		}
		require.NotZero(t, fetched)
		require.Zero(t, fetched&lost)
	})
}

func TestSpentSlotsDoNotMakeAnotherTargetAttainable(t *testing.T) {
	runEmptyScript(t, func(s *script) {
		// V1's slot list has a handoff fragment, long dropped, in place of the fragment on slot 9.
		late := s.hold(landsTo(span(9, 12)))
		v1 := s.put()
		host := v1.marker.Holders[9].Slot
		late.release()
		s.requireConvergence()
		s.isRepairDisabled = true
		s.wait(2 * timing.GetGracePeriod())

		// The host and slot 9 answer last, after V2 has retired V1.
		reachable := span(0, 9)
		if host == 13 {
			reachable = span(1, 9) | only(13)
		}
		s.hold(s.via(1, repliesFrom(allSlots&^reachable)))
		toHost := s.hold(s.via(1, requestsTo(protocol.RequestRead, only(host))))
		toLast := s.hold(s.via(1, requestsTo(protocol.RequestRead, only(9))))
		get := s.begin(1, requestConditionalGet)
		v2 := s.put()
		toHost.release()
		toLast.release()
		// In some orders, handoff fragments make V2 readable without the last slot.
		require.Contains(s.t, []int{v1.id, v2.id}, s.requireOutcome(get, outcomeSuccess).observedData)
	})
}

func TestFallbackPrefersVersionWhoseFragmentsMayHaveLanded(t *testing.T) {
	runScript(t, func(s *script) {
		s.loseFragments(only(0))
		// V1 has nine reachable fragments. Slots 0-4 report it, and only then receive V2.
		cut := s.hold(s.via(1, repliesFrom(span(10, 13))))
		firstReads := s.hold(s.via(1, requestsTo(protocol.RequestRead, span(5, 9))))
		get := s.begin(1, requestGet)
		lands := s.hold(landsTo(span(3, 4)))
		v2 := s.put()
		lands.release()
		firstReads.release()
		s.requireState(get, v2, v2)
		cut.discard()
	})
}

func TestPauseIsMeasuredAgainstDeadlineOfProxyClock(t *testing.T) {
	runScript(t, func(s *script) {
		// Without voters, the update commits only after the reply timeout.
		s.restart(allSlots)
		s.requireData(s.v1)
		s.hold(s.via(1, repliesFrom(only(13))))
		proxy := s.proxies[1]
		proxy.ratePerMillion = 1e6 + maxDriftPerMillion
		update := s.begin(1, requestUpdateHeaders)
		// The pause ends over maxPromptLatency before the nominal deadline, but not before that of the fast clock.
		proxy.pause(update.started + timing.Deadline - maxPromptLatency - 10*time.Millisecond - s.now)
		s.forEachHolder(span(0, 4), func(holder *server) { holder.pause(time.Minute) })
		s.requireOutcome(update, outcomeRefused)
		require.ErrorIs(s.t, update.err, protocol.ErrDeadline)
	})
}

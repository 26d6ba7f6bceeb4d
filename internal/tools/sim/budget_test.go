package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ecstore/internal/protocol"
)

// These scripts show that a read spends its 28 requests where they lead to an answer.

// addFragment stores fragment index of put on slot.
func (s *script) addFragment(slot protocol.Slot, put *clientRequest, index protocol.Slot) {
	holder := s.getHolder(slot)
	fragment := protocol.Fragment{Version: put.version.ID, Index: index, Landed: holder.getInstant()}
	holder.storePayload(s.key, &fragment, encodeFragment(fragment.Version, index))
	holder.applyMutation(s.key, &protocol.Mutation{Kind: protocol.MutationLand, Fragment: fragment})
}

func runWithAndWithoutProbes(t *testing.T, body func(s *script)) {
	runProbeScript(t, body)
	runScript(t, body)
}

func TestShortBudgetSkipsSourceOfDuplicateIndex(t *testing.T) {
	runWithAndWithoutProbes(t, func(s *script) {
		// Slots 4-13 have ten indexes. After the probe of slot 12, 13 requests remain for 14 slots.
		v2 := s.interrupt(requestPut, allSlots, span(4, 11))
		s.corrupt(v2, span(0, 3))
		s.waitForScrub(v2, span(0, 3))
		s.addFragment(13, v2, 4)
		s.wait(2 * time.Second)
		s.restart(allSlots &^ only(12))
		s.requireState(s.begin(1, requestConditionalGet), v2, v2)
	})
}

func TestProbesLeaveBudgetForEveryWriteBack(t *testing.T) {
	runWithAndWithoutProbes(t, func(s *script) {
		// One write-back suffices, but only the last of five slots answers it.
		v2 := s.interrupt(requestPut, allSlots, span(0, 8))
		s.wait(2 * time.Second)
		s.restart(only(13))
		s.hold(s.via(1, commitsTo(span(9, 12))))
		s.requireState(s.begin(1, requestHead), v2, v2)
	})
}

func TestSpareProbeReplacesLostOne(t *testing.T) {
	runWithAndWithoutProbes(t, func(s *script) {
		// Handoff fragments make seven of 13 probes suffice. They leave at the first reply timeout.
		v2 := s.interrupt(requestPut, allSlots, span(0, 8))
		for slot := range protocol.Slot(3) {
			s.addFragment(slot, v2, 7+slot)
		}
		s.wait(2 * time.Second)
		lostProbe := func(m *message) bool { return repliesFrom(only(3))(m) && m.call.isProbe() }
		s.hold(s.via(1, repliesFrom(only(13))), s.via(1, lostProbe))
		head := s.begin(1, requestHead)
		s.requireState(head, v2, v2)
		require.Less(s.t, head.ended-head.started, 3*time.Second)
	})
}

func TestSpareFetchesLeaveBudgetForDeferredWriteBack(t *testing.T) {
	runProbeScript(t, func(s *script) {
		v2 := s.interrupt(requestPut, allSlots, span(0, 5))
		s.wait(2 * time.Second)
		s.restart(span(0, 1) | only(10))
		s.hold(s.via(1, repliesFrom(span(11, 13))), s.via(1, commitsTo(only(6))))
		lateProbe := s.hold(s.via(1, func(m *message) bool { return repliesFrom(only(9))(m) && m.call.isProbe() }))
		get := s.begin(1, requestConditionalGet)
		// With some rotations, the read has ended before begin returns.
		s.waitUntil("at least nine slots have V2", func() bool { return s.findMarkers(v2).Count() >= 9 })
		lateProbe.release()
		s.requireState(get, v2, v2)
	})
}

//mutation:requires a pause postpones the reply timeout
func TestPausedProxyWaitsForFirstReplies(t *testing.T) {
	runWithAndWithoutProbes(t, func(s *script) {
		// Any five consecutive slots suggest V2, and all of them together make V1 current.
		s.interrupt(requestPut, allSlots, 0b01010101010101)
		s.wait(2 * time.Second)
		get := s.newRequest(requestConditionalGet, s.key)
		s.proxies[1].startRequest(get)
		s.proxies[1].pause(3 * time.Second)
		s.requireState(get, s.v1, s.v1)
		for _, call := range get.driver.calls {
			require.False(s.t, call.isProbe())
		}
	})
}

//mutation:requires a postponed reply timeout leaves time for a round trip
func TestPostponedReplyTimeoutLeavesTimeForCommit(t *testing.T) {
	runScript(t, func(s *script) {
		// Without voters, the delete commits only after the reply timeout.
		s.restart(allSlots)
		s.requireData(s.v1)
		s.hold(s.via(1, repliesFrom(only(13))))
		s.setLag(allSlots, 102*time.Millisecond) // The reservation and the commit take one round trip each.
		deletion := s.newRequest(requestDelete, s.key)
		s.proxies[1].startRequest(deletion)
		s.proxies[1].pause(4500 * time.Millisecond)
		s.requireOutcome(deletion, outcomeSuccess)
	})
}

func TestSlotListOfOldUnconfirmedVersionDoesNotCount(t *testing.T) {
	runScript(t, func(s *script) {
		// V2 is committed, and its slot list names a fragment that slot 0 has lost.
		s.interrupt(requestPut, span(0, 11), allSlots)
		s.loseFragments(only(0))
		s.wait(2 * timing.GetGracePeriod())
		v3 := s.interrupt(requestPut, allSlots, span(0, 4))
		s.hold(s.via(1, repliesFrom(span(10, 13))))
		s.requireState(s.begin(1, requestConditionalGet), v3, v3)
	})
}

func TestReadAsksAgainWhenSlotHasJoined(t *testing.T) {
	runScript(t, func(s *script) {
		update := s.interrupt(requestUpdateTags, 0, span(0, 5))
		scans := s.hold(func(m *message) bool { return m.scan != nil })
		require.True(s.t, s.tryChangeHolder(13, s.servers[14]))
		s.settle()
		s.hold(s.via(1, repliesFrom(span(9, 12))))
		head := s.begin(1, requestHead)
		require.Equal(s.t, protocol.ReplicaJoining, s.servers[14].disk.partition.ReplicaState)
		scans.release()
		s.requireState(head, s.v1, update)
	})
}

func TestJoiningSlotsLeaveBudgetForStalledProbes(t *testing.T) {
	runWithAndWithoutProbes(t, func(s *script) {
		// Ten probes stall. With the two that replace them, they leave just the two write-backs that V2 needs.
		v2 := s.interrupt(requestPut, allSlots, span(0, 7))
		s.wait(2 * time.Second)
		s.hold(func(m *message) bool { return m.scan != nil })
		require.True(s.t, s.tryChangeHolder(12, s.servers[14]))
		require.True(s.t, s.tryChangeHolder(13, s.servers[15]))
		s.settle()
		s.requireHeadAfterStalledProbes(v2)
	})
}

func TestReadAsksJoiningSlotBeforeUnaffordableProbes(t *testing.T) {
	runProbeScript(t, func(s *script) {
		// V1 needs the fragment of a holder that the proxy's map lacks. V2 needs 9 probes and 9 write-backs.
		s.loseFragments(only(10))
		s.interrupt(requestPut, allSlots, only(0))
		outdated := s.assignment
		require.True(s.t, s.tryChangeHolder(9, s.servers[14]))
		s.waitForVoters(only(9))
		s.addFragment(9, s.v1, 9)
		require.Equal(s.t, only(9), s.assignment.Joining)
		s.proxies[1].assignment = outdated
		s.hold(s.via(1, repliesFrom(span(11, 13))))
		s.requireState(s.begin(1, requestGet), s.v1, s.v1)
	})
}

func TestReadAsksJoiningSlotThatQuorumNeedsBeforeProbes(t *testing.T) {
	runWithAndWithoutProbes(t, func(s *script) {
		// The new holder of slot 9 is the tenth server. It verifies its fragment unasked, which saves a probe.
		v2 := s.interrupt(requestPut, allSlots, span(0, 4))
		s.addFragment(0, v2, 10)
		s.addFragment(1, v2, 3)
		s.wait(2 * time.Second)
		outdated := s.assignment
		require.True(s.t, s.tryChangeHolder(9, s.servers[14]))
		s.waitUntil("the new holder counts", func() bool {
			p := s.servers[14].disk.partition
			return p != nil && p.ReplicaState == protocol.ReplicaEmpty
		})
		s.addFragment(9, v2, 9)
		s.wait(2 * time.Second)
		s.proxies[1].assignment = outdated
		s.hold(s.via(1, repliesFrom(span(10, 13))))
		s.requireState(s.begin(1, requestHead), v2, v2)
	})
}

func TestProbesLeaveBudgetForSlotThatHasYetToReply(t *testing.T) {
	for _, lag := range []time.Duration{0, 400 * time.Millisecond} {
		runWithAndWithoutProbes(t, func(s *script) {
			// Eight of nine probes suffice. The former holder of slot 9 costs a request, and the new one is the tenth server.
			v2 := s.interrupt(requestPut, allSlots, span(0, 4))
			s.addFragment(0, v2, 10)
			s.addFragment(1, v2, 11)
			s.wait(2 * time.Second)
			outdated := s.assignment
			require.True(s.t, s.tryChangeHolder(9, s.servers[14]))
			s.wait(time.Second)
			s.setLag(only(9), lag)
			s.proxies[1].assignment = outdated
			s.hold(s.via(1, repliesFrom(span(10, 13))))
			others := s.hold(s.via(1, requestsTo(protocol.RequestRead, span(0, 8))))
			get := s.begin(1, requestConditionalGet)
			others.release()
			s.requireState(get, v2, v2)
		})
	}
}

// Until the probes return, this run equals one in which V2 is intact and probing it is right.
func TestProbesFindCorruptVersionTooLateForAnother(t *testing.T) {
	runProbeScript(t, func(s *script) {
		v2 := s.interrupt(requestPut, allSlots, span(0, 8))
		s.interrupt(requestPut, allSlots, only(0))
		s.wait(2 * time.Second)
		s.isScrubDisabled = true
		s.corrupt(v2, span(0, 3))
		s.hold(s.via(1, repliesFrom(only(13))))
		s.config.streamsFragments, s.config.rotatesSlots = true, false // The ten first requests then verify nothing.
		s.requireOutcome(s.begin(1, requestGet), outcomeRefused)
		require.Equal(s.t, 1, s.counters[reasonFaultInRead])
	})
}

//mutation:requires a read asks for a version that a write-back has shown
func TestReadTurnsToVersionThatOnlyFollowUpsReport(t *testing.T) {
	runScript(t, func(s *script) {
		// The four write-backs of V2 deliver too few fragments, and find V3.
		s.isScrubDisabled = true
		v2 := s.interrupt(requestPut, allSlots, span(0, 6))
		s.corrupt(v2, span(7, 8))
		s.hold(s.via(1, repliesFrom(span(11, 13))))
		writeBacks := s.hold(s.via(1, commitsTo(allSlots)))
		get := s.begin(1, requestGet)
		require.Len(s.t, writeBacks.held, 4)
		v3 := s.put()
		writeBacks.release()
		s.requireState(get, v3, v3)
	})
}

func TestHeadTurnsToVersionThatOnlyProbesReport(t *testing.T) {
	runWithAndWithoutProbes(t, func(s *script) {
		// V2 has lost too many fragments for a write-back, and V3 reaches only one slot that lacks V2.
		v2 := s.interrupt(requestPut, allSlots, span(0, 6))
		s.corrupt(v2, span(0, 1))
		s.waitForScrub(v2, span(0, 1))
		s.hold(s.via(1, repliesFrom(span(11, 13))))
		probes := s.hold(s.via(1, func(m *message) bool { return requestsTo(protocol.RequestRead, allSlots)(m) && m.call.isProbe() }))
		head := s.begin(1, requestHead)
		s.waitUntil("the read probes", func() bool { return len(probes.held) > 0 })
		v3 := s.interrupt(requestPut, allSlots, span(0, 7))
		probes.release()
		// The write-back of V3 commits V2 too, and in some orders first.
		require.Contains(s.t, []int{v2.id, v3.id}, s.requireOutcome(head, outcomeSuccess).observedData)
	})
}

func TestReadPrefersListedFragmentsToSlotList(t *testing.T) {
	runScript(t, func(s *script) {
		// The confirm of V4 on slot 0 commits V2 and V3, and makes their slot lists count.
		s.loseFragments(span(5, 9))
		v2 := s.interrupt(requestPut, allSlots, only(1))
		s.corrupt(v2, span(5, 9))
		s.waitForScrub(v2, span(5, 9))
		v3 := s.interrupt(requestPut, allSlots, only(2))
		s.wait(2 * timing.GetGracePeriod())
		late := s.hold(s.via(1, requestsTo(protocol.RequestRead, only(0))))
		get := s.begin(1, requestConditionalGet)
		s.hold(s.via(0, commitsTo(only(0))))
		s.put()
		late.release()
		s.requireState(get, v3, v3)
	})
}

func TestShortBudgetDoesNotRelyOnLostFragment(t *testing.T) {
	runWithAndWithoutProbes(t, func(s *script) {
		// Slots 4-13 have ten indexes, and the slot list names another on slot 0. After the probe of
		// slot 5, 13 requests remain for 14 slots.
		v2 := s.interrupt(requestPut, allSlots&^span(2, 3), span(6, 13))
		s.corrupt(v2, span(0, 1))
		s.waitForScrub(v2, span(0, 1))
		s.wait(2 * timing.GetGracePeriod())
		s.restart(allSlots &^ only(0) &^ only(5))
		s.requireState(s.begin(1, requestConditionalGet), v2, v2)
	})
}

func TestProbesThatStallAfterReplyTimeoutAreReplaced(t *testing.T) {
	runWithAndWithoutProbes(t, func(s *script) {
		// Ten of twelve slots are probed at the first reply timeout, which leaves four write-backs. Two suffice.
		v2 := s.interrupt(requestPut, allSlots, span(0, 7))
		s.wait(2 * time.Second)
		var probes *rule
		probes = s.hold(s.via(1, func(m *message) bool { return m.call != nil && m.call.isProbe() && len(probes.held) < 2 }))
		s.hold(s.via(1, repliesFrom(span(12, 13))))
		s.requireState(s.begin(1, requestHead), v2, v2)
	})
}

//mutation:requires outstanding follow-ups keep the budget of their next step
func TestStalledProbesKeepBudgetOfTheirWriteBack(t *testing.T) {
	runWithAndWithoutProbes(t, func(s *script) {
		// Ten probes stall. The four other slots cannot verify V2, and their probes would leave no write-back.
		v2 := s.interrupt(requestPut, allSlots, span(0, 7))
		s.corrupt(v2, span(10, 13))
		s.waitForScrub(v2, span(10, 13))
		s.wait(2 * time.Second)
		s.restart(span(12, 13))
		s.requireHeadAfterStalledProbes(v2)
	})
}

func TestShortBudgetUsesHandoffFragmentsThatFollowUpsReport(t *testing.T) {
	runScript(t, func(s *script) {
		// The fetches of the corrupt V1 leave five requests, and show a second fragment of V2 on five slots.
		s.loseFragments(span(9, 13))
		s.addFragment(0, s.v1, 9)
		s.isScrubDisabled = true
		s.corrupt(s.v1, only(8))
		commits := s.hold(s.via(0, commitsTo(allSlots&^0b10101000001010)))
		v2 := s.begin(0, requestPut)
		s.setLag(allSlots, 8*time.Millisecond) // The hedge asks all slots before the first reply.
		fetches := s.hold(s.via(1, fetchesFrom(allSlots)))
		get := s.newRequest(requestConditionalGet, s.key)
		s.proxies[1].startRequest(get)
		s.waitUntil("the read fetches V1", func() bool { return len(fetches.held) > 0 })
		for slot := range (allSlots &^ only(8)).All() {
			s.getHolder(slot).lag = 0
		}
		for slot := range span(4, 8).All() {
			s.addFragment(slot, v2, slot+5)
		}
		commits.deliver()
		s.wait(4 * time.Millisecond)
		fetches.release()
		s.requireState(get, v2, v2)
	})
}

//mutation:requires a second reply timeout follows
func TestLostProbeLeavesPartOfWriteBackForRetry(t *testing.T) {
	runProbeScript(t, func(s *script) {
		// V1 is lost. V2 needs seven probes and nine write-backs, and one probe is never answered.
		s.loseFragments(span(0, 4))
		v2 := s.interrupt(requestPut, allSlots, only(0))
		s.wait(2 * time.Second)
		s.hold(s.via(1, repliesFrom(only(13))))
		s.config.rotatesSlots = false
		var lost *rule
		lost = s.hold(s.via(1, func(m *message) bool { return m.call != nil && m.call.isProbe() && len(lost.held) == 0 }))
		s.config.streamsFragments = true // A fetch then verifies nothing.
		s.requireOutcome(s.begin(1, requestGet), outcomeRefused)
		require.Greater(s.t, s.findMarkers(v2).Count(), 1)
		s.requireData(v2)
	})
}

// requireHeadAfterStalledProbes withholds the probe replies of slots 0-9 for a reply timeout.
func (s *script) requireHeadAfterStalledProbes(expected *clientRequest) {
	probes := s.hold(s.via(1, func(m *message) bool { return repliesFrom(span(0, 9))(m) && m.call.isProbe() }))
	head := s.begin(1, requestHead)
	s.wait(timing.GetReplyTimeout())
	probes.release()
	s.requireState(head, expected, expected)
}

//mutation:requires later first requests verify
func TestLaterFirstRequestsReplaceProbes(t *testing.T) {
	for _, variant := range []struct {
		lag  time.Duration
		slow processSet
	}{{}, {lag: 8 * time.Millisecond}, {slow: ^processSet(0)}} {
		runProbeScript(t, func(s *script) {
			// Only V2 is current. With nine probes, two former holders and four write-backs it would take 29 requests.
			// With lag, the hedge precedes every reply. If all slots are believed slow, all are asked at once.
			v2 := s.interrupt(requestPut, allSlots, span(0, 5))
			s.wait(2 * time.Second)
			s.replaceWithoutRebuild(9, s.servers[14])
			s.replaceWithoutRebuild(9, s.servers[15])
			s.hold(s.via(1, repliesFrom(span(10, 13))))
			s.config.streamsFragments = true
			s.setLag(allSlots, variant.lag)
			s.proxies[1].slow = variant.slow
			s.requireState(s.begin(1, requestConditionalGet), v2, v2)
		})
	}
}

//mutation:requires joining slots leave the budget of probes
//mutation:requires an empty former holder yields to joining slots
func TestReadAsksEitherFormerHoldersOrJoiningSlots(t *testing.T) {
	for _, isWrittenBeforeMoves := range []bool{true, false} {
		runConfiguredScript(t, func(c *config) { c.spareCount, c.streamsFragments = 7, true }, func(s *script) {
			// Only V2 is current, and it needs four of eleven sources. Nine write-backs leave nine requests for those.
			s.put()
			if !isWrittenBeforeMoves {
				s.moveLastSlots(7)
			}
			v2 := s.interrupt(requestPut, allSlots, only(4))
			s.loseFragments(span(0, 3))
			if isWrittenBeforeMoves {
				s.moveLastSlots(7)
			}
			s.restart(span(0, 9))
			s.setLag(allSlots&^only(4), time.Millisecond) // The marker is in the first reply.
			s.requireState(s.begin(1, requestGet), v2, v2)
		})
	}
}

// moveLastSlots changes the holders of slots 10-13 in turn, moveCount times in all.
func (s *script) moveLastSlots(moveCount protocol.Slot) {
	for index := range moveCount {
		require.True(s.t, s.tryChangeHolder(10+index%4, s.servers[14+index]))
		s.wait(100 * time.Millisecond)
	}
}

//mutation:requires a search near the deadline asks all former holders
func TestSilentFormerHoldersDoNotUseUpTheDeadline(t *testing.T) {
	runConfiguredScript(t, func(c *config) { c.spareCount = 7 }, func(s *script) {
		// Only V2 is current. Its tenth fragment is on the last former holder, and the other six are silent.
		s.put()
		v2 := s.interrupt(requestPut, allSlots, span(1, 8))
		s.wait(2 * time.Second)
		s.moveLastSlots(7)
		s.hold(s.via(1, repliesFrom(only(9)|span(14, 19))))
		s.requireState(s.begin(1, requestHead), v2, v2)
	})
}

//mutation:requires a search near the deadline asks all former holders
func TestSilentFormerHoldersDoNotUseUpTheTimeAfterAPause(t *testing.T) {
	runConfiguredScript(t, func(c *config) { c.spareCount = 7 }, func(s *script) {
		// The state is that of the previous test. The pause leaves time for one reply timeout and one hedge.
		s.put()
		v2 := s.interrupt(requestPut, allSlots, span(1, 8))
		s.wait(2 * time.Second)
		s.moveLastSlots(7)
		s.hold(s.via(1, repliesFrom(only(9)|span(14, 19))))
		head := s.begin(1, requestHead)
		s.proxies[1].pause(3600 * time.Millisecond)
		s.requireState(head, v2, v2)
	})
}

//mutation:requires slots that replied before the landing precede former holders
func TestSlotsThatRepliedBeforeTheLandingAreAskedAgain(t *testing.T) {
	runScript(t, func(s *script) {
		s.config.rotatesSlots = false
		require.True(s.t, s.tryChangeHolder(13, s.servers[14]))
		s.wait(time.Second)
		late := s.hold(s.via(1, requestsTo(protocol.RequestRead, span(4, 13))))
		get := s.begin(1, requestGet)
		v2 := s.interrupt(requestPut, span(0, 11), allSlots)
		s.wait(1200 * time.Millisecond)
		s.stop(span(10, 13))
		late.release()
		s.requireState(get, v2, v2)
		for _, call := range get.driver.calls {
			require.Less(s.t, call.slot, protocol.Slot(protocol.SlotCount), "no request is spent on the former holder")
		}
	})
}

func TestSlotThatIsRolledBackSendsNoFragmentTwice(t *testing.T) {
	runScript(t, func(s *script) {
		// The write-backs of V2 deliver too few fragments. Slot 7 shows V3 in its reply, and then is back at V2.
		s.isScrubDisabled = true
		v2 := s.interrupt(requestPut, allSlots, span(0, 6))
		s.corrupt(v2, span(8, 9))
		s.hold(s.via(1, repliesFrom(span(11, 13))))
		writeBacks := s.hold(s.via(1, commitsTo(allSlots)))
		get := s.begin(1, requestGet)
		s.getHolder(7).applyMutation(s.key, &protocol.Mutation{Kind: protocol.MutationCommit, State: s.getHolder(0).records[0].State})
		beforeOverwrite := s.now
		s.interrupt(requestPut, allSlots, only(7))
		writeBacks.release()
		s.restoreDisks(only(7), beforeOverwrite)
		s.waitUntil("the read ends", func() bool { return get.outcome != outcomePending })
	})
}

func TestWriteBackAfterPauseDoesNotWaitForSilentSlots(t *testing.T) {
	runScript(t, func(s *script) {
		// The hedge and the reply timeout both follow the pause, and no later timer precedes the deadline.
		s.config.hedgeDelay, s.config.rotatesSlots = time.Second, false
		v2 := s.interrupt(requestPut, allSlots, span(0, 7))
		s.wait(2 * time.Second)
		s.hold(s.via(1, repliesFrom(only(0)|span(12, 13))))
		head := s.begin(1, requestHead)
		s.proxies[1].pause(4500 * time.Millisecond)
		s.requireState(head, v2, v2)
	})
}

//mutation:requires beside many former holders every vote verifies
func TestUnfinishedWriteOnFormerHoldersNeedsNoProbe(t *testing.T) {
	configure := func(c *config) { c.spareCount, c.probeOnlyServerCount, c.streamsFragments = 4, maxServerCount, true }
	runConfiguredScript(t, configure, func(s *script) {
		// Only V2 is current. Four joining slots, four former holders and eight write-backs leave two requests.
		s.put()
		v2 := s.interrupt(requestPut, allSlots, span(0, 1))
		s.wait(2 * time.Second)
		for index := range protocol.Slot(4) {
			s.replaceWithoutRebuild(10+index, s.servers[14+index])
		}
		s.hold(s.via(1, repliesFrom(span(6, 9))))
		s.requireState(s.begin(1, requestGet), v2, v2)
	})
}

//mutation:requires beside many former holders every vote fetches
func TestConditionalGetFetchesBesideManyFormerHolders(t *testing.T) {
	runConfiguredScript(t, func(c *config) { c.spareCount, c.rotatesSlots = 7, false }, func(s *script) {
		// Fourteen votes, seven former holders and four fetches behind the marker of the lost V2 leave three requests.
		v1 := s.put()
		s.loseFragments(only(5) | span(11, 13))
		v2 := s.interrupt(requestPut, allSlots, span(6, 9))
		s.corrupt(v2, span(0, 9))
		s.waitForScrub(v2, span(0, 9))
		s.wait(2 * time.Second)
		s.moveLastSlots(7)
		s.requireState(s.begin(1, requestConditionalGet), v1, v1)
	})
}

//mutation:requires the read of a change may exceed 28 requests
func TestUpdateWritesBackAfterItHasLostAllConnections(t *testing.T) {
	runScript(t, func(s *script) {
		// Only V2 is current. It takes 14 votes, 10 resends and 9 write-backs.
		v2 := s.interrupt(requestPut, allSlots, only(0))
		s.restart(allSlots)
		s.hold(s.via(1, repliesFrom(span(10, 13))))
		lost := s.hold(s.via(1, requestsTo(protocol.RequestRead, span(0, 9))))
		update := s.begin(1, requestUpdateTags)
		lost.reset()
		require.Equal(s.t, v2.id, s.requireOutcome(update, outcomeSuccess).observedData)
	})
}

//mutation:requires queries without a plan begin small
func TestQueriesForLostVersionLeaveBudgetForItsSuccessor(t *testing.T) {
	runScript(t, func(s *script) {
		s.loseFragments(span(0, 5))
		s.hold(s.via(1, repliesFrom(only(13))))
		get := s.begin(1, requestGet)
		v2 := s.put()
		s.requireState(get, v2, v2)
	})
}

// leaveUnfinishedWriteBesideFormerHolders returns a PUT with one marker. The acknowledged version has 9 fragments, without lostIndex.
func (s *script) leaveUnfinishedWriteBesideFormerHolders(movedCount, lostIndex protocol.Slot) *clientRequest {
	s.put()
	s.loseFragments(only(lostIndex))
	v2 := s.interrupt(requestPut, allSlots, only(0))
	s.loseFragments(span(6, 9))
	s.moveLastSlots(movedCount)
	s.wait(2 * time.Second)
	return v2
}

// Until the last former holder replies, this run equals one in which that has the tenth fragment of V1. Four former holders leave
// the requests for the write-back, but not those for their own fragments of V2.
func TestSearchOnFormerHoldersLeavesPartOfWriteBackForRetry(t *testing.T) {
	for _, c := range []struct{ movedCount, lostIndex protocol.Slot }{{4, 13}, {7, 5}} {
		runConfiguredScript(t, func(c *config) { c.spareCount = 7 }, func(s *script) {
			v2 := s.leaveUnfinishedWriteBesideFormerHolders(c.movedCount, c.lostIndex)
			s.requireOutcome(s.begin(1, requestGet), outcomeRefused)
			require.Equal(s.t, 1, s.counters[reasonSearchBudget])
			s.requireState(s.begin(1, requestGet), v2, v2)
		})
	}
}

func TestPauseLeavesNoTimeForSecondRound(t *testing.T) {
	runScript(t, func(s *script) {
		// The votes of the other slots and the write-back take 300 ms each.
		s.config.rotatesSlots = false
		s.interrupt(requestDelete, 0, span(0, 7))
		s.config.hedgeDelay = time.Second
		s.hold(s.via(1, repliesFrom(only(0)|span(11, 13))))
		s.setLag(span(5, 10), 150*time.Millisecond)
		head := s.begin(1, requestHead)
		s.proxies[1].pause(4500 * time.Millisecond)
		s.requireOutcome(head, outcomeRefused)
		require.Equal(s.t, 1, s.counters[reasonLateRounds])
	})
}

//mutation:requires a listed fragment shows that the landing preceded the replies
func TestLateMarkerOfOldVersionDoesNotRenewEarlierReplies(t *testing.T) {
	runConfiguredScript(t, func(c *config) { c.spareCount = 4 }, func(s *script) {
		// Only V2 is current. It takes 14 votes, four former holders and nine write-backs.
		s.put()
		v2 := s.interrupt(requestPut, allSlots, only(4))
		s.loseFragments(span(0, 3))
		s.moveLastSlots(4)
		s.wait(2 * time.Second)
		s.restart(span(0, 9))
		late := s.hold(s.via(1, repliesFrom(only(4))))
		get := s.begin(1, requestGet)
		late.release()
		s.requireState(get, v2, v2)
	})
}

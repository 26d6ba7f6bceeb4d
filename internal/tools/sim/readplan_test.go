package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ecstore/internal/protocol"
)

// These scripts show that lag, full disks and a change of target do not make a readable object fail.

//mutation:requires later first requests of a conditional read fetch
//mutation:requires a read fetches before late votes arrive
func TestStaleConditionalGetWaitsOnceForLaggingSlots(t *testing.T) {
	for _, lag := range []time.Duration{2200 * time.Millisecond, 2600 * time.Millisecond, 4500 * time.Millisecond} {
		for _, lagging := range []protocol.SlotSet{span(0, 4), span(3, 7), span(9, 13), span(0, 8)} {
			t.Run(fmt.Sprint(lag, formatSlots(lagging)), func(t *testing.T) {
				runScript(t, func(s *script) {
					s.setLag(lagging, lag/2) // It delays the request and the reply.
					get := s.begin(1, requestConditionalGet)
					s.requireState(get, s.v1, s.v1)
					require.Less(s.t, get.ended-get.started, lag+200*time.Millisecond)
				})
			})
		}
	}
}

//mutation:requires a slot that refuses a write-back remains a source
func TestReadAfterDeleteThatFailedOnFullDisks(t *testing.T) {
	for _, kind := range []requestKind{requestGet, requestConditionalGet, requestHead} {
		for _, full := range []protocol.SlotSet{span(0, 4), span(9, 13)} {
			runScript(t, func(s *script) {
				s.loseFragments(only(6))
				s.failDeleteOnFullDisks(full)
				// Until the fifth vote for V1 arrives, only the tombstone is current, and its write-backs fail.
				late := s.hold(s.via(1, repliesFrom(only(full.GetLowest()))))
				read := s.begin(1, kind)
				late.release()
				s.requireState(read, s.v1, s.v1)
			})
		}
	}
}

//mutation:requires a late write-back yields to a committed target
func TestReadDoesNotAwaitALateWriteBackOnceTheOlderVersionIsCurrent(t *testing.T) {
	runScript(t, func(s *script) {
		s.failDeleteOnFullDisks(span(0, 4))
		s.hold(s.via(1, commitsTo(only(0))))
		fifthVote := s.hold(s.via(1, repliesFrom(only(4))))
		get := s.begin(1, requestConditionalGet)
		fifthVote.release()
		s.requireState(get, s.v1, s.v1)
		require.Less(s.t, get.ended-get.started, replyTimeout/2)
	})
}

//mutation:requires first requests fetch beside a tombstone
func TestReadsAfterDeleteThatFailedOnFullDisksWithLateReplies(t *testing.T) {
	configure := func(c *config) { c.usesFastReads, c.copyRefusalRate, c.spareVotes, c.noCopyHintRate = true, 1, 1, 0.3 }
	runConfiguredScript(t, configure, func(s *script) {
		v1 := s.put()
		s.failDeleteOnFullDisks(s.drawSlots(5))
		s.config.stragglerRate, s.config.maxStragglerDelay, s.config.wrongHintRate = 0.3, 64*time.Millisecond, 0.3
		for range 100 {
			s.requireState(s.begin(1, drawOne(s.random, requestGet, requestConditionalGet)), v1, v1)
		}
	})
}

func TestConditionalGetFinishesVersionThatLateVoteCompletes(t *testing.T) {
	runEmptyScript(t, func(s *script) {
		// V1's slot list has a handoff fragment, long dropped, so nine slots seem to have ten indexes.
		lands := s.hold(landsTo(span(10, 13)))
		v1 := s.put()
		host := only(v1.marker.Holders[10].Slot)
		lands.release()
		s.requireConvergence()
		s.isRepairDisabled = true
		s.wait(2 * timing.GetGracePeriod())

		early := span(0, 9) &^ host
		early.Remove(early.GetLowest())
		toHost := s.hold(s.via(1, requestsTo(protocol.RequestRead, host)))
		toOthers := s.hold(s.via(1, requestsTo(protocol.RequestRead, allSlots&^early&^host)))
		s.setLag(allSlots, 8*time.Millisecond) // The hedge asks all slots before the first reply.
		get := s.begin(1, requestConditionalGet)
		s.setLag(allSlots, 0)
		// Duplicate fragments make V2 seem to need only five requests.
		v2 := s.put()
		for slot := range early.All() {
			s.addFragment(slot, v2, 13)
		}
		toHost.release()
		toOthers.release()
		s.requireOutcome(get, outcomeSuccess)
	})
}

//mutation:requires a first reply verifies old unconfirmed fragments
func TestOneReadCommitsUnfinishedVersionBesideUnrebuildableOne(t *testing.T) {
	runScript(t, func(s *script) {
		s.loseFragments(only(9))
		v2 := s.interrupt(requestPut, allSlots, only(0))
		s.wait(2 * time.Second)
		s.hold(s.via(1, repliesFrom(span(10, 13))))
		s.requireState(s.begin(1, requestGet), v2, v2)
	})
}

// failDeleteOnFullDisks fills the disks of slots between the reservation and the commit of a DELETE.
func (s *script) failDeleteOnFullDisks(slots protocol.SlotSet) {
	commits := s.hold(commitsTo(allSlots))
	deletion := s.begin(0, requestDelete)
	s.forEachHolder(slots, func(holder *server) { holder.isDiskFull = true })
	commits.release()
	s.requireOutcome(deletion, outcomeRefused)
}

// runProbeScript is runScript with voters that verify only for a probe.
func runProbeScript(t *testing.T, body func(s *script)) {
	runScript(t, func(s *script) {
		s.config.probeOnlyServerCount = maxServerCount
		body(s)
	})
}

//mutation:requires a read asks former holders
func TestReadUsesFragmentsOfFormerHolders(t *testing.T) {
	for _, isMapOutdated := range []bool{false, true} {
		forEachRead(t, func(s *script, kind requestKind) {
			// Only V2 is current. Its write-back and its bytes need both former holders.
			s.config.probeOnlyServerCount = 0
			v2 := s.interrupt(requestPut, allSlots, span(2, 7))
			s.wait(2 * time.Second)
			outdated := s.assignment
			s.replaceWithoutRebuild(0, s.servers[14])
			s.replaceWithoutRebuild(1, s.servers[15])
			if isMapOutdated {
				s.proxies[1].assignment = outdated
			}
			s.hold(s.via(1, repliesFrom(span(10, 13))))
			require.Equal(s.t, v2.id, s.requireOutcome(s.begin(1, kind), outcomeSuccess).observedData)
		})
	}
}

func TestNonVotersVerifyBehindManyFailedWrites(t *testing.T) {
	runScript(t, func(s *script) {
		v2 := s.interrupt(requestPut, allSlots, only(0))
		for range 20 {
			s.interrupt(requestPut, allSlots, 0)
		}
		s.restart(allSlots)
		s.hold(s.via(1, repliesFrom(span(10, 13))))
		s.requireState(s.begin(1, requestGet), v2, v2)
	})
}

// replaceWithoutRebuild gives slot to a spare server that gets no fragment.
func (s *script) replaceWithoutRebuild(slot protocol.Slot, spare *server) {
	s.hold(func(m *message) bool { return m.call != nil && m.call.driver.owner != &s.proxies[1].process })
	require.True(s.t, s.tryChangeHolder(slot, spare))
	s.wait(time.Second)
}

func TestEarlyFetchesAskFormerHoldersFirst(t *testing.T) {
	runScript(t, func(s *script) {
		s.replaceWithoutRebuild(13, s.servers[14])
		s.hold(s.via(1, repliesFrom(span(0, 3))))
		get := s.begin(1, requestConditionalGet)
		s.requireState(get, s.v1, s.v1)
		require.Less(s.t, get.ended-get.started, time.Second)
	})
}

//mutation:requires the slot list of an old unconfirmed version does not count
func TestLateFormerHolderIsNotReplacedByGuesses(t *testing.T) {
	runScript(t, func(s *script) {
		// Only V2 is current, and its tenth fragment is on the former holder.
		v2 := s.interrupt(requestPut, span(0, 11), span(1, 9))
		s.wait(2 * time.Second)
		s.corrupt(v2, span(10, 11))
		s.replaceWithoutRebuild(0, s.servers[14])
		late := s.hold(s.via(1, repliesFrom(only(protocol.SlotCount))))
		head := s.begin(1, requestHead)
		require.Len(s.t, head.driver.calls, protocol.SlotCount+1)
		late.release()
		s.requireState(head, v2, v2)
	})
}

func TestConditionalGetFetchesWhenAllSlotsAreBelievedSlow(t *testing.T) {
	runConfiguredScript(t, func(c *config) { c.spareCount = 7 }, func(s *script) {
		// Fourteen votes without bytes and nine fetches would leave five requests for seven former holders.
		v1 := s.put()
		s.loseFragments(only(0) | span(11, 13))
		s.moveLastSlots(7)
		s.proxies[1].slow = ^processSet(0)
		s.requireState(s.begin(1, requestConditionalGet), v1, v1)
	})
}

package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ecstore/internal/protocol"
)

// The scripts of this file share one schedule. Slot 0 and at most 8 others acknowledge a state to a coordinator, whose machine is then
// suspended. Slot 0 loses its disk and catches up without the state. Four other slots never get it, so counting slot 0 would leave five
// voters without it, which the votes check reports. The simulator's driver detects no suspension.

// longSuspension covers the catch-up of two servers, one after the other.
const longSuspension = 15 * time.Second

// suspend stops p and its monotonic clock, and returns once it has resumed. It calls during at the start.
func (s *script) suspend(p *process, duration time.Duration, during func()) {
	s.t.Helper()
	end := s.now + duration
	p.pause(duration)
	p.bootedAt += duration
	during()
	require.LessOrEqual(s.t, s.now, end, "the suspension has ended too early")
	s.wait(end - s.now)
}

// loseDiskAndCatchUp returns when slots vote again.
func (s *script) loseDiskAndCatchUp(slots protocol.SlotSet) {
	s.t.Helper()
	s.wipeDisks(slots)
	s.waitForVoters(slots)
}

// beginWithSixAcknowledgements returns a change whose commit has reached only slots 0 to 5, and the rule that delays it for slots 10 to 13.
func (s *script) beginWithSixAcknowledgements(kind requestKind) (change *clientRequest, late *rule) {
	late = s.hold(s.via(0, commitsTo(span(10, 13))))
	s.hold(s.via(0, commitsTo(span(6, 9))), s.via(0, confirmsTo(allSlots)))
	return s.begin(0, kind), late
}

// requireTenHolders requires that r succeeds, and that each of the 10 slots which it could reach has its state.
func (s *script) requireTenHolders(r *clientRequest, holders protocol.SlotSet) {
	s.t.Helper()
	s.requireOutcome(r, outcomeSuccess)
	require.Equal(s.t, holders, holders&s.findSlots(func(_ *server, state *protocol.KeyState) bool { return state.State.ID.Covers(&s.key.returned) }))
}

// The suspension is shorter than a real coordinator detects. Slots 10 to 13 have not replied before it, so their deadlines are extended.
//
//mutation:requires a registration voids the replies of earlier boots
//mutation:requires the reads of catch-up register its boot
func TestChangeOutlastsACatchUpAfterAShortSuspension(t *testing.T) {
	const suspension = 900 * time.Millisecond
	runScript(t, func(s *script) {
		s.hold(s.via(0, requestsTo(protocol.RequestRead, span(10, 13))), s.via(0, requestsTo(protocol.RequestReserve, span(10, 13))))
		deletion, late := s.beginWithSixAcknowledgements(requestDelete)
		s.waitUntil("six slots have the tombstone", func() bool { return s.findMarkers(deletion) == span(0, 5) })
		s.suspend(&s.proxies[0].process, suspension, func() { s.wipeDisks(only(0)) })
		late.extendDeadlines(suspension)
		s.waitForVoters(only(0))
		late.deliver()
		s.requireTenHolders(deletion, span(0, 5)|span(10, 13))
	})
}

// No source has the marker, so catch-up reads nothing.
//
//mutation:requires the scans of catch-up register its boot
func TestChangeIsAcknowledgedLateByTheSourcesOfACatchUp(t *testing.T) {
	runScript(t, func(s *script) {
		late := s.hold(s.via(0, commitsTo(span(1, 9))))
		s.hold(s.via(0, commitsTo(span(10, 13))), confirmsTo(allSlots))
		deletion := s.begin(0, requestDelete)
		s.suspend(&s.proxies[0].process, longSuspension, func() { s.loseDiskAndCatchUp(only(0)) })
		late.extendDeadlines(longSuspension)
		late.deliver()
		s.requireTenHolders(deletion, span(0, 9))
	})
}

//mutation:requires a new boot stands for forgotten registrations
func TestChangeOutlastsACatchUpWhoseSourcesRestart(t *testing.T) {
	for _, kind := range []requestKind{requestPut, requestDelete, requestUpdateTags} {
		t.Run(fmt.Sprint("kind", int(kind)), func(t *testing.T) {
			runScript(t, func(s *script) {
				change, late := s.beginWithSixAcknowledgements(kind)
				s.suspend(&s.proxies[0].process, longSuspension, func() {
					s.loseDiskAndCatchUp(only(0))
					s.restart(span(10, 13))
				})
				late.deliver()
				s.requireTenHolders(change, span(0, 5)|span(10, 13))
			})
		})
	}
}

//mutation:requires a registration voids the replies of earlier boots
func TestAcceptOutlastsACatchUp(t *testing.T) {
	runScript(t, func(s *script) {
		acceptsTo := func(slots protocol.SlotSet) matcher {
			return func(m *message) bool {
				return requestsTo(protocol.RequestBallot, slots)(m) && m.call.request.Consensus.Proposal != nil
			}
		}
		late := s.hold(acceptsTo(span(1, 9)))
		s.hold(acceptsTo(span(10, 13)))
		commits := s.hold(commitsTo(allSlots))
		s.beginIf(0, requestDelete, s.v1)
		s.suspend(&s.proxies[0].process, longSuspension, func() { s.loseDiskAndCatchUp(only(0)) })
		late.extendDeadlines(longSuspension)
		late.release()
		require.NotEmpty(s.t, commits.held, "the proposal is chosen")
		require.Equal(s.t, span(0, 9), s.findSlots(func(_ *server, state *protocol.KeyState) bool {
			return state.Consensus != nil && state.Consensus.Proposal != nil
		}))
	})
}

// beginReadOfNineMarkers returns a HEAD that has seen an unconfirmed tombstone on slots 0 to 8, and has yet to reach slot 9. The rules delay
// its first request and the commit to that slot. Catch-up of slot 0 then gets the votes of slots 9 to 13 first.
func (s *script) beginReadOfNineMarkers() (head *clientRequest, lateRead, lateCommit *rule) {
	lateCommit = s.hold(s.via(0, commitsTo(only(9))))
	s.interrupt(requestDelete, allSlots, span(0, 9))
	lateRead = s.hold(s.via(1, requestsTo(protocol.RequestRead, only(9))))
	s.hold(s.via(1, requestsTo(protocol.RequestRead, span(10, 13))))
	s.hold(func(m *message) bool {
		return requestsTo(protocol.RequestRead, span(1, 8))(m) && m.call.driver.owner == &s.getHolder(0).process
	})
	return s.begin(1, requestHead), lateRead, lateCommit
}

// introduceAllBoots gives a proxy a reply from every server, so that only a registration can make its next read ping one.
func (s *script) introduceAllBoots(proxyIndex int) {
	s.t.Helper()
	s.requireOutcome(s.begin(proxyIndex, requestUpdateTags), outcomeSuccess)
}

// requireNoReturnFromNineMarkers requires that head, if it has returned the tombstone, has left that on 10 slots.
func (s *script) requireNoReturnFromNineMarkers(head *clientRequest) {
	s.t.Helper()
	s.waitUntil("the read ends", func() bool { return head.outcome != outcomePending })
	tombstones := s.findSlots(func(_ *server, state *protocol.KeyState) bool {
		return state.State.Marker != nil && !state.State.IsLive()
	})
	require.True(s.t, head.outcome != outcomeNotFound || tombstones.Count() >= commitQuorum, "tombstones=%s", formatSlots(tombstones))
}

//mutation:requires a registration voids the replies of earlier boots
func TestReadOutlastsACatchUp(t *testing.T) {
	runScript(t, func(s *script) {
		s.wait(time.Minute)
		s.introduceAllBoots(1)
		head, lateRead, lateCommit := s.beginReadOfNineMarkers()
		s.suspend(&s.proxies[1].process, longSuspension, func() { s.loseDiskAndCatchUp(only(0)) })
		lateCommit.extendDeadlines(2 * longSuspension)
		lateCommit.release()
		lateRead.release()
		s.requireOutcome(head, outcomeNotFound)
		s.requireNoReturnFromNineMarkers(head)
	})
}

//mutation:requires a read counts a new boot only with later replies
func TestReadOutlastsACatchUpWhoseSourceRestarts(t *testing.T) {
	runScript(t, func(s *script) {
		s.wait(2 * timing.Deadline)
		head, lateRead, _ := s.beginReadOfNineMarkers()
		s.hold(s.via(1, requestsTo(protocol.RequestRead, only(0))))
		s.suspend(&s.proxies[1].process, 2500*time.Millisecond, func() { s.wipeDisks(only(0)) })
		s.waitForVoters(only(0))
		s.restart(only(9))
		lateRead.release()
		s.requireNoReturnFromNineMarkers(head)
	})
}

// Each order draws the change, the slots that acknowledge it before the suspension or after it, and the servers that lose their disks or
// restart meanwhile. The votes check fails if the change succeeds with fewer than 10 copies.
func TestRandomRestartsDuringASuspension(t *testing.T) {
	runScript(t, func(s *script) {
		unreachable := s.drawSlots(protocol.MaxUnavailableSlots)
		early := s.drawSlots(1+s.random.IntN(commitQuorum-1)) &^ unreachable
		s.hold(s.via(0, commitsTo(unreachable)), s.via(0, confirmsTo(allSlots)))
		late := s.hold(s.via(0, commitsTo(allSlots&^early&^unreachable)))
		change := s.begin(0, drawOne(s.random, requestPut, requestDelete, requestUpdateTags, requestUpdateHeaders))
		const suspension = time.Minute
		s.suspend(&s.proxies[0].process, suspension, func() {
			for range 1 + s.random.IntN(2) {
				if early != 0 {
					s.loseDiskAndCatchUp(only(drawOne(s.random, slices.Collect(early.All())...)))
				}
				s.restart(s.drawSlots(drawOne(s.random, 0, 1, 4, protocol.SlotCount)))
				s.wait(s.drawDuration(0, 2*timing.Deadline))
			}
		})
		late.extendDeadlines(drawOne(s.random, 0, suspension))
		late.deliver()
		s.waitUntil("the change ends", func() bool { return change.outcome != outcomePending })
		s.waitForVoters(allSlots)
		s.requireOutcome(change, outcomeSuccess)
		s.begin(1, requestGet)
	})
}

// The proxy learns of the boots only after the start of the change.
//
//mutation:requires a resend to the same boot voids no acknowledgement
func TestLostConnectionRepeatsOnlyItsOwnBallot(t *testing.T) {
	runScript(t, func(s *script) {
		s.hold(requestsTo(protocol.RequestBallot, span(10, 13)))
		lost := s.hold(requestsTo(protocol.RequestBallot, only(9)))
		s.crashProxy(0)
		reads := s.hold(requestsTo(protocol.RequestRead, allSlots))
		deletion := s.beginIf(0, requestDelete, s.v1)
		s.proxies[0].sampleServerClocks()
		reads.release()
		lost.discard()
		lost.held[0].refuse()
		s.requireOutcome(deletion, outcomeSuccess)
		ballotCount := 0
		for _, call := range deletion.driver.calls {
			if call.request.Kind == protocol.RequestBallot && call.slot == 0 {
				ballotCount++
			}
		}
		require.Equal(s.t, 2, ballotCount, "one prepare and one accept")
	})
}

// The suspension covers the restart of slot 9 too, so by the clock of the read that server was running long before the read began.
//
//mutation:requires a read counts a new boot only with later replies
//mutation:requires a ping renews only a reply of its own boot
func TestReadOutlastsACatchUpAndTheRestartOfItsSource(t *testing.T) {
	runScript(t, func(s *script) {
		head, lateRead, lateCommit := s.beginReadOfNineMarkers()
		s.suspend(&s.proxies[1].process, longSuspension, func() {
			s.loseDiskAndCatchUp(only(0))
			s.restart(only(9))
		})
		lateCommit.discard()
		lateRead.release()
		s.requireNoReturnFromNineMarkers(head)
	})
}

// The lost boot of slot 0 has run for less time than the registration of its successor has existed.
//
//mutation:requires a registration voids the replies of earlier boots
func TestReadOutlastsACatchUpSoonAfterAStart(t *testing.T) {
	runScript(t, func(s *script) {
		s.restart(only(0))
		s.waitForVoters(only(0))
		s.introduceAllBoots(1)
		head, lateRead, lateCommit := s.beginReadOfNineMarkers()
		s.suspend(&s.proxies[1].process, time.Minute, func() { s.loseDiskAndCatchUp(only(0)) })
		lateCommit.extendDeadlines(2 * time.Minute)
		lateCommit.release()
		lateRead.release()
		s.requireOutcome(head, outcomeNotFound)
		s.requireNoReturnFromNineMarkers(head)
	})
}

// The proxy has seen no boot yet. Write-backs would also renew the replies, but they cost requests, and full disks refuse them.
//
//mutation:requires a read pings its suspects
func TestNewProxyCountsTenHoldersWithoutAWriteBack(t *testing.T) {
	runScript(t, func(s *script) {
		s.hold(confirmsTo(allSlots))
		s.interrupt(requestDelete, allSlots, span(0, 9))
		s.stop(span(10, 13))
		head := s.begin(1, requestHead)
		s.requireOutcome(head, outcomeNotFound)
		for _, call := range head.driver.calls {
			require.Equal(s.t, protocol.RequestRead, call.request.Kind)
		}
	})
}

// A read needs all ten holders, and its pings are lost. It replaces them with write-backs, unless a pause has left no time.
func TestLostPingsRefuseOnlyAReadNearItsDeadline(t *testing.T) {
	for pause, expected := range map[time.Duration]outcome{0: outcomeNotFound, 4500 * time.Millisecond: outcomeRefused} {
		runScript(t, func(s *script) {
			s.hold(confirmsTo(allSlots))
			s.interrupt(requestDelete, allSlots, span(0, 9))
			s.stop(span(10, 13))
			s.hold(func(m *message) bool { return m.call == nil && m.from == &s.proxies[1].process })
			replies := s.hold(s.via(1, repliesFrom(span(5, 9))))
			head := s.begin(1, requestHead)
			s.proxies[1].pause(pause)
			s.wait(pause + 10*time.Millisecond)
			replies.release()
			s.requireOutcome(head, expected)
			require.Equal(s.t, expected == outcomeRefused, head.driver.hasLostLatePing())
		})
	}
}

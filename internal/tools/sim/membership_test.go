package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ecstore/internal/placement"
	"ecstore/internal/protocol"
)

// Each script in this file defeats a simpler rule for changes of membership.

func runMembershipScript(t *testing.T, body func(s *script)) {
	runConfiguredScript(t, addSpares, func(s *script) {
		s.v1 = s.put()
		body(s)
	})
}

func addSpares(c *config) { c.spareCount, c.otherPartitionCount = maxServerCount-protocol.SlotCount, 8 }

// moveSlots gives slots to servers that have never held one, and returns their former holders.
func (s *script) moveSlots(slots protocol.SlotSet) (formerHolders []*server) {
	for slot := range slots.All() {
		formerHolders = append(formerHolders, s.getHolder(slot))
		require.True(s.t, s.tryChangeHolder(slot, s.servers[protocol.SlotCount+s.assignment.Epoch-1]))
	}
	s.settle()
	return formerHolders
}

// waitForJoins enables repair, without which no server reports its join.
func (s *script) waitForJoins() {
	s.t.Helper()
	s.enableRepair()
	s.waitUntil("no slot is joining", func() bool { return s.assignment.Joining == 0 })
}

// requireListed waits for longer than any drop takes, and requires that the map still lists servers.
func (s *script) requireListed(servers ...*server) {
	s.t.Helper()
	s.wait(45 * time.Second)
	for _, former := range servers {
		require.True(s.t, s.assignment.IsListed(former.node), "%v is not listed", former)
	}
}

func (s *script) requireRepaired(data *clientRequest) {
	s.t.Helper()
	s.requireConvergence()
	s.requireData(data)
}

func rebuildFetches(m *message) bool { return m.call != nil && m.call.driver.name == "rebuild" }

// isolate cuts servers and proxy 1 off from all other processes.
func (s *script) isolate(servers ...*server) (heal func()) {
	var isolated processSet
	isolated.put(&s.proxies[1].process, true)
	for _, server := range servers {
		isolated.put(&server.process, true)
	}
	for _, p := range s.getProcesses() {
		p.cutOff = isolated
		if isolated.contains(p) {
			p.cutOff = ^isolated
		}
	}
	return func() {
		for _, p := range s.getProcesses() {
			p.cutOff = 0
		}
		for _, server := range servers {
			server.fetchMap()
		}
		s.wakeController()
		s.settle()
	}
}

//mutation:requires a former holder drops only resolved versions
//mutation:requires former holders stay listed until the holders are clean
func TestHoldersTimeOutBeforeRepair(t *testing.T) {
	runMembershipScript(t, func(s *script) {
		v2 := s.putWithout(span(12, 13))
		s.restart(span(12, 13))
		s.config.deadTimeout = 10 * time.Second
		restart := s.stopServers(s.servers[:3], nil)
		s.waitUntil("three holders are replaced", func() bool { return s.assignment.Epoch == 4 })
		s.waitForJoins()
		s.requireListed(s.servers[:3]...)
		restart()
		s.requireRepaired(v2)
	})
}

//mutation:requires a former holder drops only resolved versions
func TestFormerHolderKeepsHandoffFragment(t *testing.T) {
	runMembershipScript(t, func(s *script) {
		s.stop(span(10, 13))
		v2 := s.put()
		hosts := s.keepListedHandoffs(v2)
		slots := slices.Collect(hosts.All())
		former := s.moveSlots(only(slots[0]))
		s.waitForJoins()
		s.requireListed(former...)
		require.Equal(s.t, only(slots[0]), s.getHolder(slots[0]).getHeld(v2))
		s.wipeDisks(only(slots[1]) | only(slots[2]))
		s.restart(span(10, 13))
		s.requireRepaired(v2)
	})
}

//mutation:requires a server without a slot serves its fragments
//mutation:requires former holders stay listed until the holders are clean
//mutation:requires repair uses the fragments of former holders
func TestFormerHolderHasTenthFragment(t *testing.T) {
	for name, disturbJoin := range map[string]func(s *script){
		"undisturbed":         func(*script) {},
		"new holder wiped":    func(s *script) { s.wipeDisks(only(0)) },
		"new holder replaced": func(s *script) { s.moveSlots(only(0)) },
	} {
		t.Run(name, func(t *testing.T) {
			runMembershipScript(t, func(s *script) {
				s.wipeDisks(span(10, 13))
				s.waitForVoters(allSlots)
				former := s.moveSlots(only(0))
				disturbJoin(s)
				s.requireData(s.v1)
				restart := s.stopServers(former, nil)
				s.waitForJoins()
				s.requireListed(former...)
				restart()
				s.requireRepaired(s.v1)
			})
		})
	}
}

//mutation:requires a copy keeps the fragments of an earlier assignment period
func TestCopyKeepsTenthFragmentAfterReadError(t *testing.T) {
	runMembershipScript(t, func(s *script) {
		s.wipeDisks(span(10, 13))
		s.waitForVoters(allSlots)
		former := s.moveSlots(only(0))[0]
		former.markDamaged(s.key, former.records[0].Fragments[0])
		fetches := s.hold(func(m *message) bool { return rebuildFetches(m) && m.call.driver.owner != &former.process })
		s.waitForJoins()
		s.planMove(5, former)
		s.waitUntil("the move is complete", func() bool { return s.getHolder(5) == former })
		fetches.discard()
		s.requireRepaired(s.v1)
	})
}

func TestFifthDeadServerIsReplaced(t *testing.T) {
	runMembershipScript(t, func(s *script) {
		s.stop(only(4))
		s.enableRepair()
		for slot := range span(0, 4).All() {
			require.Len(s.t, s.assignment.GetFormerHolders(), int(slot))
			dead := s.getHolder(slot)
			dead.crash(false)
			s.retireServer(dead, placement.StateRemoved)
			s.waitUntil("the slot is rebuilt", func() bool { return s.getHolder(slot) != dead && s.getHolder(slot).getHeld(s.v1) != 0 })
		}
		s.waitUntil("the dead servers leave the map", func() bool { return s.assignment.History == nil })
	})
}

//mutation:requires a former holder drops only resolved versions
func TestFormerHoldersDoNotRelyOnEachOther(t *testing.T) {
	runMembershipScript(t, func(s *script) {
		s.stop(only(13))
		first := s.moveSlots(only(0))
		s.waitForJoins()
		s.waitUntil("the fragment is copied", func() bool { return s.getHolder(0).getHeld(s.v1) != 0 })
		fetches := s.hold(rebuildFetches)
		second := s.moveSlots(only(0))
		s.restart(only(13))
		s.requireListed(first[0], second[0])
		fetches.discard()
		s.requireRepaired(s.v1)
	})
}

//mutation:requires former holders stay listed until the holders are clean
func TestFormerHolderStaysUntilNewHolderHasFragment(t *testing.T) {
	runMembershipScript(t, func(s *script) {
		fetches := s.hold(rebuildFetches)
		former := s.moveSlots(only(0))
		require.True(s.t, former[0].records[0].Complete)
		s.waitForJoins()
		s.requireListed(former...)
		s.change(0, requestUpdateTags)
		s.requireListed(former...)
		fetches.discard()
		s.requireConvergence()
	})
}

//mutation:requires a holder with an unconfirmed marker is not clean
func TestFailedDeleteOnNewHolderDoesNotUnlistFormerHolder(t *testing.T) {
	runMembershipScript(t, func(s *script) {
		former := s.moveSlots(only(0))
		s.requireData(s.v1)
		deletion := s.interrupt(requestDelete, 0, only(0))
		require.Equal(s.t, only(0), s.findMarkers(deletion))
		writeBacks := s.hold(repairChanges(protocol.RequestCommit))
		s.waitForJoins()
		s.requireListed(former...)
		writeBacks.discard()
		s.requireConvergence()
	})
}

//mutation:requires a join needs the predecessors of the slots that it counts
func TestIsolatedPredecessorGivesNoQuorumToOldProxy(t *testing.T) {
	for name, test := range map[string]struct{ earlierMoves, laterMoves int }{"only": {0, 1}, "first": {0, 2}, "second": {1, 1}} {
		t.Run(name, func(t *testing.T) {
			runMembershipScript(t, func(s *script) {
				for range test.earlierMoves {
					s.moveSlots(only(0))
					s.waitForVoters(only(0))
				}
				outdated := s.assignment
				heal := s.isolate(s.getHolder(0), s.servers[10], s.servers[11], s.servers[12], s.servers[13])
				for range test.laterMoves {
					s.moveSlots(only(0))
				}
				s.wait(3 * timing.Deadline)
				s.runRequest(s.proxies[0], s.newRequest(requestPut, s.key))
				s.proxies[1].assignment = outdated
				s.requireState(s.begin(1, requestHead), s.v1, s.v1)
				heal()
				s.requireRepaired(s.v1)
			})
		})
	}
}

func TestReturningHolderCatchesUp(t *testing.T) {
	runMembershipScript(t, func(s *script) {
		heal := s.isolate(s.getHolder(0))
		former := s.moveSlots(only(0))
		s.waitForVoters(only(0))
		missed := s.hold(commitsTo(span(10, 13)))
		v2 := s.put()
		missed.discard()
		require.True(s.t, s.tryChangeHolder(0, former[0]))
		heal()
		s.waitForVoters(only(0))
		s.setLag(span(1, 9), 30*time.Millisecond)
		s.requireData(v2)
	})
}

//mutation:requires a new holder removes its unconfirmed markers of an earlier assignment
func TestMarkerOfPartlyCollectedWriteIsNotCommitted(t *testing.T) {
	runMembershipScript(t, func(s *script) {
		unfinished := s.interrupt(requestPut, allSlots, only(10))
		former := s.moveSlots(only(10))
		restart := s.stopServers(former, nil)
		scans := s.hold(func(m *message) bool { return m.scan != nil && m.from.index < 9 })
		s.waitForJoins()
		s.waitUntil("four fragments are collected", func() bool { return s.findFragments(unfinished) == span(0, 8) })
		require.True(s.t, s.tryChangeHolder(10, former[0]))
		restart()
		s.settle()
		scans.discard()
		s.requireRepaired(s.v1)
	})
}

//mutation:requires a new holder inherits its slot
func TestNewHoldersInheritTheirSlots(t *testing.T) {
	runMembershipScript(t, func(s *script) {
		s.moveSlots(span(0, 3))
		s.wipeDisks(only(4))
		s.restart(allSlots)
		s.requireRepaired(s.v1)
	})
}

func TestNewHolderIsNoNonEmptyReplicaAtOnce(t *testing.T) {
	runMembershipScript(t, func(s *script) {
		withV1 := s.now
		missed := s.hold(commitsTo(span(10, 13)), confirmsTo(span(10, 13)))
		s.change(0, requestDelete)
		missed.discard()
		s.stop(span(6, 9))
		s.restoreDisks(span(4, 5), withV1)
		former := s.moveSlots(span(0, 3))
		s.wait(2 * time.Second)
		restart := s.stopServers(former, nil)
		s.wait(3 * timing.Deadline)
		s.requireOutcome(s.begin(0, requestHead), outcomeRefused)
		restart()
		s.restart(span(6, 9))
		s.requireConvergence()
		s.requireNotFound()
	})
}

// With 4 old disks, too few non-empty replicas have reclaimed the tombstone to contradict the marker by themselves.
//
//mutation:requires only non-empty replicas outvote a reclaimed tombstone
//mutation:requires a non-empty replica has no markers of an earlier assignment
func TestReturningHoldersDoNotReviveDeletedObject(t *testing.T) {
	for _, restored := range []protocol.SlotSet{span(4, 5), span(4, 7)} {
		runReturningHoldersScript(t, restored, false)
		runReturningHoldersScript(t, restored, true)
	}
}

func runReturningHoldersScript(t *testing.T, restored protocol.SlotSet, hasMarkerWatermarks bool) {
	runMembershipScript(t, func(s *script) {
		withV1 := s.now
		former := s.moveSlots(span(0, 3))
		restart := s.stopServers(former, nil)
		s.waitForJoins()
		s.change(0, requestDelete)
		s.waitForReclaim(allSlots)
		if !hasMarkerWatermarks {
			s.forEachHolder(allSlots, func(holder *server) { holder.disk.partition.MarkerWatermark = protocol.DataTimestamp{} })
		}
		for slot, holder := range former {
			require.True(s.t, s.tryChangeHolder(protocol.Slot(slot), holder))
		}
		restart()
		s.restoreDisks(restored, withV1)
		s.restart(span(6, 13) &^ restored)
		for range 20 {
			require.NotEqual(s.t, outcomeSuccess, s.runRequest(s.proxies[0], s.newRequest(requestHead, s.key)).outcome)
			s.wait(time.Second)
		}
		s.requireConvergence()
		s.requireNotFound()
	})
}

// Each message order crashes the servers at other times, from before the copy until after the drop.
//
//mutation:requires joining slots count for a join
//mutation:requires requests wait for a join
func TestFourCrashesDuringMoveCauseNoRefusal(t *testing.T) {
	const source, destination = 0, protocol.SlotCount
	phases := map[string]func(s *script) bool{
		"planned":   func(s *script) bool { return s.move != move{} },
		"new epoch": func(s *script) bool { return s.assignment.Epoch == 2 },
		"counts": func(s *script) bool {
			return s.assignment.Epoch == 2 && s.servers[destination].disk.partition.ReplicaState < protocol.ReplicaJoining
		},
		"votes":   func(s *script) bool { return s.servers[destination].isCaughtUp() },
		"joined":  func(s *script) bool { return s.assignment.Epoch == 2 && s.assignment.Joining == 0 },
		"dropped": func(s *script) bool { return s.servers[source].getHeld(s.v1) == 0 },
	}
	for phase, hasBegun := range phases {
		for _, crashed := range [][]int{{1, 2, 3, 4}, {source, 1, 2, 3}, {destination, 1, 2, 3}, {source, destination, 1, 2}} {
			t.Run(fmt.Sprint(phase, crashed), func(t *testing.T) {
				runMembershipScript(t, func(s *script) {
					s.enableRepair()
					s.config.maxMapDelay = drawOne(s.random, time.Millisecond, 32*time.Second)
					s.retireServer(s.servers[source], placement.StateDraining)
					s.waitUntil("the phase begins", func() bool { return hasBegun(s) })
					s.wait(drawOne(s.random, 0, s.drawScale(100*time.Microsecond, time.Second)))
					for _, index := range crashed {
						s.servers[index].crash(s.drawChance(0.5))
					}
					for range 4 {
						for _, kind := range []requestKind{requestGet, requestUpdateTags, requestPut, requestHead} {
							s.change(s.random.IntN(len(s.proxies)), kind)
						}
						s.wait(timing.Deadline / 2)
					}
				})
			})
		}
	}
}

package sim

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ecstore/internal/protocol"
)

// These scripts check what a new holder relies on when it inherits its slot.

//mutation:requires a predecessor changes no record
//mutation:requires no tombstone is reclaimed while a slot is joining
func TestTombstonesStayWhileASlotIsJoining(t *testing.T) {
	runScript(t, func(s *script) {
		deletion := s.change(0, requestDelete)
		s.raiseWatermarks()
		predecessor := s.removeHolder(1)
		s.stop(only(1))
		s.enableRepair()
		s.wait(2 * timing.ReclaimAge)
		require.Equal(s.t, allSlots&^only(1), s.findMarkers(deletion))
		require.Equal(s.t, deletion.id, getRequestID(predecessor.records[0].State.ID.Version.ID))
		s.restart(only(1))
		s.requireConvergence()
	})
}

//mutation:requires no slot is inherited from a wiped disk
func TestNewHolderOfAWipedDiskIsNoNonEmptyReplica(t *testing.T) {
	runScript(t, func(s *script) {
		s.stop(span(9, 13))
		s.restart(span(0, 8))
		s.wipeDisks(only(1))
		s.removeHolder(1)
		s.wait(4 * timing.Deadline)
		require.Equal(s.t, protocol.ReplicaJoining, s.getHolder(1).disk.partition.ReplicaState)
		s.restart(only(9))
		s.wait(4 * timing.Deadline)
		require.Equal(s.t, protocol.ReplicaEmpty, s.getHolder(1).disk.partition.ReplicaState, "9 servers have kept their disks")
		s.restart(span(10, 13))
		s.requireConvergence()
	})
}

//mutation:requires the abstentions of a later join are not inherited
func TestSlotIsInheritedFromAPredecessorThatHadJoinedAgain(t *testing.T) {
	runScript(t, func(s *script) {
		first := s.removeHolder(1)
		s.interrupt(requestDelete, 0, span(2, 9))
		reads := s.hold(requestsTo(protocol.RequestRead, allSlots))
		require.True(s.t, s.tryChangeHolder(1, first))
		s.waitUntil("the returned holder abstains", func() bool { return first.records[0].Abstention == protocol.ReplicaEmpty })
		require.True(s.t, s.tryChangeHolder(1, s.servers[15]))
		writeBacks := s.hold(repairChanges(protocol.RequestCommit))
		s.enableRepair()
		s.waitUntil("the slot has joined", func() bool { return s.assignment.Joining == 0 })
		require.Equal(s.t, protocol.ReplicaStale, s.getHolder(1).records[0].Abstention)
		reads.discard()
		writeBacks.discard()
		s.requireConvergence()
	})
}

func TestInheritedLossCountsUntilTheNewHolderHasCaughtUp(t *testing.T) {
	runScript(t, func(s *script) {
		beforeOverwrite := s.now
		s.put()
		s.interrupt(requestDelete, 0, span(2, 9))
		reads := s.hold(requestsTo(protocol.RequestRead, allSlots))
		writeBacks := s.hold(repairChanges(protocol.RequestCommit))
		s.restoreDisks(only(1), beforeOverwrite)
		predecessor := s.removeHolder(1)
		s.enableRepair()
		s.waitUntil("the slot has joined", func() bool { return s.assignment.Joining == 0 })
		require.Equal(s.t, protocol.ReplicaStale, s.getHolder(1).records[0].Abstention)
		require.False(s.t, predecessor.hasLostData)

		s.restoreDisks(span(10, 12), s.now)
		s.config.exceedsTolerance = true // Only maxStaleServers limits tryLoseDisk.
		require.True(s.t, s.tryLoseDisk(s.getHolder(13), s.now), "slots 1 and 10 to 13 are 5")
		s.restoreDisks(only(13), s.now)
		require.False(s.t, s.tryLoseDisk(s.getHolder(0), s.now), "slots 0, 1 and 10 to 13 are 6")

		reads.discard()
		writeBacks.discard()
		s.requireConvergence()
		require.False(s.t, s.getHolder(1).hasInheritedLoss)
	})
}

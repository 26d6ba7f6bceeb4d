package sim

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ecstore/internal/control/health"
	"ecstore/internal/protocol"
	"ecstore/internal/protocol/quorum"
	"ecstore/internal/protocol/recovery"
)

// loseDisks restarts every server, and those of lost on empty disks. The writes have then lost more fragments than they tolerate.
func (s *script) loseDisks(lost protocol.SlotSet, writes ...*clientRequest) {
	s.key.mayBeUnreadable = true
	for _, write := range writes {
		write.mayBeLost = true
	}
	s.restart(allSlots)
	s.wipeDisks(lost)
	s.enableRepair()
	s.wait(3 * timing.Deadline)
}

// acceptLoss runs the steps of `repair accept-loss` on the servers, and reports whether it has confirmed a state.
func (s *script) acceptLoss() (hasConfirmed bool) {
	var inventory quorum.KeyInventory
	for slot := range allSlots.All() {
		holder := s.getHolder(slot)
		state := &holder.records[0].KeyState
		entry := &protocol.ScanEntry{State: state.State, Confirmed: state.Confirmed, Abstention: state.Abstention, Consensus: state.Consensus}
		inventory.AddHolder(holder.node, slot, holder.disk.partition.ReplicaState, protocol.DataTimestamp{}, protocol.DataTimestamp{}, entry)
	}
	runOnHolders := func(slots protocol.SlotSet, run func(host) error) {
		s.forEachHolder(slots, func(holder *server) {
			s.startTask(func(t *task) { require.NoError(s.t, run(host{holder, t})) })
		})
		s.settle()
	}
	id, hasConfirmed := inventory.FindLostCommit()
	if hasConfirmed {
		s.key.committed = id.Version // The operator's decision replaces the commit quorum.
		runOnHolders(inventory.FindReporters(id.Version), func(h host) error {
			deadline := h.Now()
			deadline.Uptime += timing.Deadline
			return h.Execute([]protocol.Request{{Kind: protocol.RequestConfirm, Epoch: s.assignment.Epoch, Key: s.key.name, Deadline: deadline, Confirmed: id}})
		})
	}
	promote := func(h host) error { return recovery.AcceptLoss(h, s.assignment.Epoch) }
	partition := health.Partition{
		Counted: allSlots,
		Voters:  s.findSlots(func(holder *server, _ *protocol.KeyState) bool { return holder.disk.partition.IsVoter() }),
		NonEmptyReplicas: s.findSlots(func(holder *server, _ *protocol.KeyState) bool {
			return holder.disk.partition.ReplicaState <= protocol.ReplicaStale
		}),
	}
	runOnHolders(partition.SelectNewNonEmptyReplicas(), promote)
	s.waitForVoters(allSlots)
	runOnHolders(allSlots, promote)
	s.wait(3 * timing.Deadline)
	return hasConfirmed
}

// requireLostObject requires that put is current and unreadable, and that a conditional write replaces it.
func (s *script) requireLostObject(put *clientRequest) {
	s.t.Helper()
	s.requireOutcome(s.begin(1, requestGet), outcomeRefused)
	s.requireState(s.begin(1, requestHead), put, put)
	s.requireData(s.requireOutcome(s.beginIf(1, requestPut, put), outcomeSuccess))
	s.requireConvergence()
}

//mutation:requires an accepted loss confirms the writes that may have been acknowledged
func TestAcknowledgedWriteWithoutConfirmsOutlastsAnAcceptedLoss(t *testing.T) {
	for _, lost := range []protocol.SlotSet{span(0, 4), span(0, 9), span(0, 12)} {
		runEmptyScript(t, func(s *script) {
			confirms := s.hold(confirmsTo(allSlots))
			put := s.requireOutcome(s.beginIf(0, requestPut, nil), outcomeSuccess)
			s.settle()
			confirms.discard()
			s.loseDisks(lost, put)
			s.acceptLoss()
			s.requireLostObject(put)
		})
	}
}

func TestUnfinishedWriteThatAnAcceptedLossCannotExcludeIsReplaced(t *testing.T) {
	runScript(t, func(s *script) {
		put := s.abandonProposal(requestPut, s.v1, allSlots, span(9, 13))
		s.loseDisks(span(0, 4), s.v1, put)
		require.True(s.t, s.acceptLoss())
		s.requireLostObject(put)
	})
}

//mutation:requires an accepted loss confirms no write that 5 non-empty replicas lack
func TestAcceptedLossLeavesAWriteThatWasNeverCommitted(t *testing.T) {
	runScript(t, func(s *script) {
		put := s.interrupt(requestPut, allSlots, span(10, 13))
		s.loseDisks(span(0, 4), s.v1, put)
		s.acceptLoss()
		s.requireState(s.begin(1, requestHead), s.v1, s.v1)
	})
}

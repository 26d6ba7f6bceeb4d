package placement

import (
	"fmt"
	"slices"

	"ecstore/internal/protocol"
)

// AbandonRemovedHolders gives each slot of partitions whose holder is removed and down to another node,
// also where Advance refuses that. The new holders do not join, which needs protocol.CommitQuorum slots:
// they start like servers with wiped disks. That is safe only if the old holders never store a write again,
// and those that run have withdrawn their votes: see protocol.PartitionMemory.WithdrawVotes.
func (m *Map) AbandonRemovedHolders(partitions []protocol.PartitionID, down, full map[protocol.NodeID]bool) error {
	m.Moves = slices.DeleteFunc(m.Moves, func(move Move) bool { return slices.Contains(partitions, move.Partition) })
	p := newPlanner(m, down, full)
	for _, partition := range partitions {
		assignment := &m.Partitions[partition]
		for slot := range protocol.AllSlots.All() {
			holder := p.members[assignment.Nodes[slot]]
			if holder.State != StateRemoved || !down[holder.ID] {
				continue
			}
			assignment.FinishJoins(protocol.AllSlots)
			if !p.replaceHolder(partition, slot) {
				return fmt.Errorf("no active server can take the slot of %s in partition %d: add a node", holder.Name, partition)
			}
			assignment.FinishJoins(protocol.AllSlots)
		}
	}
	return nil
}

package succession

import (
	"log/slog"
	"slices"

	"ecstore/internal/placement"
	"ecstore/internal/protocol"
	"ecstore/internal/rpc/wire"
)

// maxPendingVotes keeps PendingVotes.Record below 1 MiB.
const maxPendingVotes = 8192

// PendingVotes lists the proposals that holders may have accepted. Such a proposal binds the next change of its
// partition, so it must be published while the conditions under which it was planned still hold.
type PendingVotes struct {
	// Record is the latest argument of Store, or nil.
	Record []byte
	// Store returns once record is durable.
	Store func(record []byte) error
}

// listUnpublished returns the proposals whose base is still the epoch in m. A malformed Record has none.
func (p *PendingVotes) listUnpublished(m *placement.Map) []vote {
	if p.Record == nil {
		return nil
	}
	votes, _ := decodeVotes(wire.MessageVote, p.Record)
	return slices.DeleteFunc(votes, func(v vote) bool {
		return int(v.partition) >= len(m.Partitions) || m.Partitions[v.partition].Epoch != v.base
	})
}

// recordAccepts returns those of accepts that it has stored. The others must not be sent.
func (p *PendingVotes) recordAccepts(base *placement.Map, accepts []vote) []vote {
	if accepts = accepts[:min(len(accepts), maxPendingVotes)]; len(accepts) == 0 {
		return nil
	}
	isReplaced := map[protocol.PartitionID]bool{}
	for _, accept := range accepts {
		isReplaced[accept.partition] = true
	}
	votes := slices.Concat(accepts, slices.DeleteFunc(p.listUnpublished(base), func(v vote) bool { return isReplaced[v.partition] }))
	record := encodeVotes(wire.MessageVote, votes[:min(len(votes), maxPendingVotes)]...)
	if err := p.Store(record); err != nil {
		slog.Warn("cannot record the proposals of new epochs", "error", err)
		return nil
	}
	p.Record = record
	return accepts
}

// CompletePendingVotes applies to m the choices for the unpublished proposals of p.Pending, and returns their number.
// It postpones a proposal that would leave fewer than protocol.CommitQuorum holders for which isWorking is true.
func (p Proposer) CompletePendingVotes(m *placement.Map, isWorking func(protocol.NodeID) bool) int {
	var proposals []vote
	for _, v := range p.Pending.listUnpublished(m) {
		if failed := slices.DeleteFunc(slices.Clone(v.successor.Nodes[:]), isWorking); protocol.SlotCount-len(failed) >= protocol.CommitQuorum {
			proposals = append(proposals, vote{partition: v.partition, base: v.base, promised: v.promised + 1, successor: v.successor})
		}
	}
	isCompleted := map[protocol.PartitionID]bool{}
	for partition, successor := range p.runBallots(m, proposals) {
		if p.applySuccessor(m, partition, successor) {
			isCompleted[partition] = true
		}
	}
	m.Moves = slices.DeleteFunc(m.Moves, func(move placement.Move) bool { return isCompleted[move.Partition] })
	return len(isCompleted)
}

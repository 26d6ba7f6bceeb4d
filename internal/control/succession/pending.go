package succession

import (
	"log/slog"
	"slices"

	"ecstore/internal/base/format"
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

// ListSuccessors returns the epochs and holders that the unpublished proposals would give to the partitions of m.
func (p *PendingVotes) ListSuccessors(m *placement.Map) map[protocol.PartitionID]protocol.Assignment {
	successors := map[protocol.PartitionID]protocol.Assignment{}
	for _, v := range p.listUnpublished(m) {
		successors[v.partition] = v.successor
	}
	return successors
}

// PostponeRemovals reverts the end of a drain in next, a changed clone of base, if an unpublished proposal names the server.
func (p *PendingVotes) PostponeRemovals(base, next *placement.Map) {
	for _, v := range p.listUnpublished(next) {
		for _, id := range v.successor.Nodes {
			// A server that base lists was removed by the dead-server timeout.
			if node := base.GetNode(id); node != nil && node.State == placement.StateDraining && next.GetNode(id).State == placement.StateRemoved &&
				!slices.ContainsFunc(base.Partitions, func(a protocol.Assignment) bool { return a.IsListed(id) }) {
				next.GetNode(id).State = placement.StateDraining
			}
		}
	}
}

// recordAccepts returns those of accepts that it has stored. The others must not be sent.
func (p *PendingVotes) recordAccepts(base *placement.Map, accepts []vote) []vote {
	accepts = accepts[:min(len(accepts), maxPendingVotes)]
	if len(accepts) == 0 {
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

// RecoverPendingVotes adds to p.Pending the proposals that the holders have accepted and that it lacks, as after a restore.
// It skips the partitions of isRecovered, and adds those for which a quorum has replied.
func (p Proposer) RecoverPendingVotes(m *placement.Map, isRecovered map[protocol.PartitionID]bool) {
	if m.ClusterVersion < format.Version3 || len(isRecovered) == len(m.Partitions) {
		return
	}
	var reads, prepares, accepts []vote
	recorded := p.Pending.ListSuccessors(m)
	for partition := range protocol.PartitionID(len(m.Partitions)) {
		if _, isRecorded := recorded[partition]; !isRecorded && !isRecovered[partition] {
			reads = append(reads, vote{partition: partition, base: m.Partitions[partition].Epoch})
		}
	}
	for partition, t := range p.runRound(m, reads) {
		if t.competingBallot != 0 || t.latest.accepted != 0 {
			prepares = append(prepares, vote{partition: partition, base: m.Partitions[partition].Epoch, promised: t.competingBallot + 1})
		} else if t.replyCount >= protocol.CommitQuorum {
			isRecovered[partition] = true
		}
	}
	// A prepare without a quorum would only outbid `repair accept-loss`.
	prepares = slices.DeleteFunc(prepares, func(v vote) bool { return !m.Partitions[v.partition].IsEstablished(p.IsWorking) })
	promises := p.runRound(m, prepares)
	for _, v := range prepares {
		if t := promises[v.partition]; t.latest.accepted != 0 {
			v.accepted, v.successor = v.promised, t.latest.successor
			accepts = append(accepts, v)
		} else if t.missingCount <= 0 {
			isRecovered[v.partition] = true
		}
	}
	p.Pending.recordAccepts(m, accepts)
}

// CompletePendingVotes applies to m the choices for the unpublished proposals of p.Pending, and returns their number.
// It postpones a proposal whose new holders could not join.
func (p Proposer) CompletePendingVotes(m *placement.Map) int {
	var proposals []vote
	for _, v := range p.Pending.listUnpublished(m) {
		if _, isPublishable := p.planAssignment(m, v.partition, v.successor); isPublishable {
			proposals = append(proposals, vote{partition: v.partition, base: v.base, promised: v.promised + 1, successor: v.successor})
		}
	}
	isCompleted := p.applySuccessors(m, p.runBallots(m, proposals))
	m.Moves = slices.DeleteFunc(m.Moves, func(move placement.Move) bool { return isCompleted[move.Partition] })
	return len(isCompleted)
}

package recovery

import (
	"slices"

	"ecstore/internal/base/format"
	"ecstore/internal/base/mutation"
	"ecstore/internal/protocol"
	"ecstore/internal/protocol/change"
	"ecstore/internal/protocol/quorum"
)

// resolveBallots finishes the ballots that have been open for a deadline. A failure leaves its key in the backlog.
func (r *Recovery) resolveBallots(p *protocol.Partition, records []protocol.Record, needs []recordNeeds) {
	s, pass := &r.repair, &r.repair.pass
	var open []protocol.Record
	for i, record := range records {
		isOverdue := needs[i].hasOverdueBallot && s.peers.reachable == s.peers.voters
		if isOverdue || record.Consensus.IsOpen() && record.Sequence <= pass.sharedSequence && (pass.isRetry || record.Sequence > s.examinedShared) {
			open = append(open, record)
		}
	}
	if s.peers.reachable.Count() < protocol.CommitQuorum {
		return
	}
	origin := change.Origin{UsesFormat4: r.host.GetClusterVersion() >= format.Version4}
	for batch := range slices.Chunk(open, maxConcurrentReads) {
		now := r.host.Now()
		r.host.RunOperations(&p.Assignment, listKeys(batch), func(index int, route quorum.Route) quorum.Operation {
			return change.NewResolution(route, change.ResolutionOptions{
				Origin: origin, Nonce: uint64(now.Boot) + uint64(now.Uptime),
				Promised: batch[index].Consensus.Promise, Expired: batch[index].Consensus.Accepted, MinUptime: getSettleTime(r.timing),
			})
		})
		pass.hasQueried = true
	}
}

// appendConsensus adds the change that gives the server the promise and the proposal of entry, unless local has them.
func appendConsensus(changes []Change, entry *protocol.ScanEntry, local *protocol.Consensus) []Change {
	if local.Merge(entry.Consensus) == local || mutation.IsDisabled("catch-up restores promises and proposals") {
		return changes
	}
	return append(changes, Change{entry.Key, protocol.Mutation{Kind: protocol.MutationMergeConsensus, Consensus: entry.Consensus}})
}

// appendConsensusRemoval adds the change that removes the Consensus that record has once its fragments are dropped.
func appendConsensusRemoval(changes []Change, record *protocol.Record) []Change {
	c := record.GetMergedConsensus()
	if c == nil {
		return changes
	}
	ballots := &protocol.Consensus{Promise: c.Promise, Accepted: c.Accepted, Reserved: c.Reserved}
	return append(changes, Change{record.Key, protocol.Mutation{Kind: protocol.MutationDropConsensus, Consensus: ballots}})
}

package succession

import (
	"slices"

	"ecstore/internal/base/format"
	"ecstore/internal/placement"
	"ecstore/internal/protocol"
	"ecstore/internal/rpc/wire"
)

// maxBallotCount allows for a first ballot that only learns the promises to an earlier proposer.
const maxBallotCount = 2

// Proposer has no state between calls.
type Proposer struct {
	// Exchange sends a message to a server, and returns the reply or fails within a timeout. Calls are concurrent.
	Exchange func(node protocol.NodeID, message []byte) ([]byte, error)
	// IsWorking reports whether a server can take part in a join.
	IsWorking func(protocol.NodeID) bool
	// Abandoned holds the servers whose loss the operator accepts. They never store a vote again, so a quorum needs at most all other holders.
	Abandoned map[protocol.NodeID]bool
	// Full holds the servers that may lack the space for a vote. See getQuorum.
	Full map[protocol.NodeID]bool
	// Pending, if not nil, records each proposal before its accept round.
	Pending *PendingVotes
}

// ChooseAssignments proposes each new epoch of next, a changed clone of base, and replaces it by the one that the holders
// choose. It reverts the partitions without a usable choice, and returns their number.
func (p Proposer) ChooseAssignments(base, next *placement.Map) (revertedCount int) {
	if base.ClusterVersion < format.Version3 {
		return 0
	}
	var proposals []vote
	for index, assignment := range next.Partitions {
		if epoch := base.Partitions[index].Epoch; assignment.Epoch != epoch {
			successor := protocol.Assignment{Epoch: assignment.Epoch, Nodes: assignment.Nodes}
			proposals = append(proposals, vote{partition: protocol.PartitionID(index), base: epoch, promised: 1, successor: successor})
		}
	}
	chosen := p.runBallots(base, proposals)
	isReplaced := map[protocol.PartitionID]bool{}
	for _, proposal := range proposals {
		if partition := proposal.partition; chosen[partition] == proposal.successor {
			delete(chosen, partition)
		} else {
			next.Partitions[partition], isReplaced[partition] = base.Partitions[partition], true
		}
	}
	isApplied := p.applySuccessors(next, chosen)
	next.Moves = slices.DeleteFunc(next.Moves, func(move placement.Move) bool { return isReplaced[move.Partition] })
	for _, move := range base.Moves {
		if isReplaced[move.Partition] && !isApplied[move.Partition] {
			next.Moves = append(next.Moves, move)
		}
	}
	return len(isReplaced) - len(isApplied)
}

// runBallots returns the successors that the holders have chosen.
func (p Proposer) runBallots(base *placement.Map, proposals []vote) map[protocol.PartitionID]protocol.Assignment {
	chosen := map[protocol.PartitionID]protocol.Assignment{}
	for ballotCount := 0; len(proposals) > 0 && ballotCount < maxBallotCount; ballotCount++ {
		proposals = p.runBallot(base, proposals, chosen)
	}
	return chosen
}

// runBallot adds to chosen, and returns the proposals that were outbid, with higher ballots.
func (p Proposer) runBallot(base *placement.Map, proposals []vote, chosen map[protocol.PartitionID]protocol.Assignment) (outbid []vote) {
	var accepts []vote
	promises := p.runRound(base, proposals)
	for _, proposal := range proposals {
		if t := promises[proposal.partition]; t.missingCount <= 0 {
			proposal.accepted = proposal.promised
			if t.latest.accepted != 0 {
				proposal.successor = t.latest.successor
			}
			accepts = append(accepts, proposal)
		} else if t.competingBallot != 0 {
			proposal.promised = t.competingBallot + 1
			outbid = append(outbid, proposal)
		}
	}
	if p.Pending != nil {
		accepts = p.Pending.recordAccepts(base, accepts)
	}
	acceptances := p.runRound(base, accepts)
	for _, accept := range accepts {
		if acceptances[accept.partition].missingCount <= 0 {
			chosen[accept.partition] = accept.successor
		}
	}
	return outbid
}

// tally sums up the replies to one request.
type tally struct {
	// missingCount is the number of further grants that a quorum needs.
	missingCount int
	// replyCount counts grants and refusals.
	replyCount int
	// latest is the grant with the highest accepted ballot.
	latest vote
	// competingBallot is the highest promise in a refusal.
	competingBallot uint64
}

// getQuorum returns protocol.CommitQuorum unless fewer holders remain that are not full. A quorum omits at most 4 of the
// remaining holders and has at least 5 members, or all that remain, so it intersects every earlier quorum.
func (p Proposer) getQuorum(assignment *protocol.Assignment) int {
	var holderCount, fullCount int
	for _, node := range assignment.Nodes {
		if p.Abandoned[node] {
			continue
		}
		holderCount++
		if p.Full[node] {
			fullCount++
		}
	}
	const maxOmittedCount = protocol.SlotCount - protocol.CommitQuorum
	return min(protocol.CommitQuorum, holderCount, max(holderCount-min(fullCount, maxOmittedCount), maxOmittedCount+1))
}

// runRound sends one message to each holder, and returns once all requests have a quorum or all exchanges have ended.
func (p Proposer) runRound(base *placement.Map, requests []vote) map[protocol.PartitionID]*tally {
	tallies, batches := map[protocol.PartitionID]*tally{}, map[protocol.NodeID][]vote{}
	for _, request := range requests {
		for _, node := range base.Partitions[request.partition].Nodes {
			if !p.Abandoned[node] {
				batches[node] = append(batches[node], request)
			}
		}
		tallies[request.partition] = &tally{missingCount: p.getQuorum(&base.Partitions[request.partition])}
	}
	results := make(chan []vote, len(batches))
	for node, batch := range batches {
		go func() {
			var replies []vote
			if payload, err := p.Exchange(node, encodeVotes(wire.MessageVote, batch...)); err == nil {
				replies, _ = decodeVotes(wire.MessageVoteReply, payload)
			}
			results <- replies
		}()
	}
	for resultCount, quorumCount := 0, 0; resultCount < len(batches) && quorumCount < len(requests); resultCount++ {
		for _, reply := range <-results {
			t := tallies[reply.partition]
			if t == nil {
				continue
			}
			t.replyCount++
			if reply.isRefused {
				t.competingBallot = max(t.competingBallot, reply.promised)
				continue
			}
			if reply.accepted > t.latest.accepted {
				t.latest = reply
			}
			t.missingCount--
			if t.missingCount == 0 {
				quorumCount++
			}
		}
	}
	return tallies
}

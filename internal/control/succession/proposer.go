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
	isReplaced, isReverted := map[protocol.PartitionID]bool{}, map[protocol.PartitionID]bool{}
	for _, proposal := range proposals {
		partition := proposal.partition
		if successor, isChosen := chosen[partition]; successor != proposal.successor {
			next.Partitions[partition], isReplaced[partition] = base.Partitions[partition], true
			if !isChosen || !p.applySuccessor(next, partition, successor) {
				isReverted[partition] = true
			}
		}
	}
	next.Moves = slices.DeleteFunc(next.Moves, func(move placement.Move) bool { return isReplaced[move.Partition] })
	for _, move := range base.Moves {
		if isReverted[move.Partition] {
			next.Moves = append(next.Moves, move)
		}
	}
	return len(isReverted)
}

// applySuccessor changes nothing and returns false if m lacks a node or a finished join that the proposer of successor knew.
func (p Proposer) applySuccessor(m *placement.Map, partition protocol.PartitionID, successor protocol.Assignment) bool {
	assignment := m.Partitions[partition]
	for slot := range protocol.AllSlots.All() {
		previous, node := assignment.Nodes[slot], successor.Nodes[slot]
		if node == previous {
			continue
		}
		// See placement.Map.AbandonRemovedHolders.
		var skippedJoins protocol.SlotSet
		if p.Abandoned[previous] {
			skippedJoins = protocol.AllSlots
		}
		if assignment.FinishJoins(skippedJoins); m.GetNode(node) == nil || !assignment.CanChangeHolder(slot, node) {
			return false
		}
		assignment.ChangeHolder(slot, node)
		assignment.FinishJoins(skippedJoins)
	}
	assignment.Epoch = successor.Epoch
	m.Partitions[partition] = assignment
	return true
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
			if proposal.accepted = proposal.promised; t.latest.accepted != 0 {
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
	// latest is the grant with the highest accepted ballot.
	latest vote
	// competingBallot is the highest promise in a refusal.
	competingBallot uint64
}

// getQuorum returns protocol.CommitQuorum unless fewer holders remain. It then omits the full ones, as long as the rest
// intersect every quorum of all holders. They are then a majority of the remaining holders too.
func (p Proposer) getQuorum(assignment *protocol.Assignment) int {
	var holderCount, fullCount int
	for _, node := range assignment.Nodes {
		if p.Abandoned[node] {
			continue
		}
		if holderCount++; p.Full[node] {
			fullCount++
		}
	}
	if holderCount >= protocol.CommitQuorum {
		return protocol.CommitQuorum
	}
	return min(holderCount, max(holderCount-fullCount, protocol.SlotCount-protocol.CommitQuorum+1))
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
			switch t := tallies[reply.partition]; {
			case t == nil:
			case reply.isRefused:
				t.competingBallot = max(t.competingBallot, reply.promised)
			default:
				if reply.accepted > t.latest.accepted {
					t.latest = reply
				}
				if t.missingCount--; t.missingCount == 0 {
					quorumCount++
				}
			}
		}
	}
	return tallies
}

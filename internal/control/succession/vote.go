// Package succession lets the holders of a partition choose the assignment that follows an epoch, by single-decree Paxos.
// A control plane publishes only chosen assignments, so copies of it cannot give one epoch different holders.
package succession

import (
	"math"

	"ecstore/internal/base/codec"
	"ecstore/internal/placement"
	"ecstore/internal/protocol"
	"ecstore/internal/rpc/wire"
)

// chosenBallot marks an accept whose successor is already chosen. It binds every base below the epoch of that successor.
const chosenBallot = math.MaxUint64

// vote is the state of an acceptor in one partition. As a request it is a prepare if accepted is 0, and otherwise an accept.
type vote struct {
	partition protocol.PartitionID
	// base is the epoch whose holders choose its successor.
	base protocol.Epoch
	// promised and accepted are ballots, which start at 1. A prepare with ballot 0 only reads the state.
	promised, accepted uint64
	// successor has only Epoch and Nodes. It is zero if accepted is 0.
	successor protocol.Assignment
	// isRefused, in a reply, means that the request has not changed the state.
	isRefused bool
}

func encodeVotes(messageType wire.MessageType, votes ...vote) []byte {
	buffer := codec.AppendUvarint([]byte{byte(messageType)}, uint64(len(votes)))
	for _, v := range votes {
		for _, number := range [...]uint64{uint64(v.partition), uint64(v.base), v.promised, v.accepted} {
			buffer = codec.AppendUvarint(buffer, number)
		}
		buffer = codec.AppendBool(wire.AppendAssignment(buffer, &v.successor), v.isRefused)
	}
	return buffer
}

// decodeVotes returns nil with every error.
func decodeVotes(messageType wire.MessageType, payload []byte) ([]vote, error) {
	r := wire.NewMessageReader(payload, messageType)
	votes := make([]vote, r.ReadCount("vote_count", placement.MaxPartitionCount))
	for index := range votes {
		votes[index] = vote{
			partition: protocol.PartitionID(r.ReadUvarint32()), base: protocol.Epoch(r.ReadUvarint32()),
			promised: r.ReadUvarint(), accepted: r.ReadUvarint(), successor: r.ReadAssignment(), isRefused: r.ReadBool(),
		}
	}
	if err := r.Finish(); err != nil {
		return nil, err
	}
	return votes, nil
}

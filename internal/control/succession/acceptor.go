package succession

import (
	"fmt"
	"log/slog"
	"sync"

	"golang.org/x/sync/errgroup"

	"ecstore/internal/placement"
	"ecstore/internal/rpc"
	"ecstore/internal/rpc/wire"
)

// maxConcurrentWrites bounds the records that share one fsync.
const maxConcurrentWrites = 256

// Acceptor answers wire.MessageVote on a storage server.
type Acceptor struct {
	GetMap func() *placement.Map
	// GetRecord returns nil for a missing record. PutRecord returns once value is durable.
	GetRecord func(name string) []byte
	PutRecord func(name string, value []byte) error

	// mutex admits one message at a time.
	mutex sync.Mutex
}

// Handle implements rpc.Handler. The reply to a malformed message has no votes.
func (a *Acceptor) Handle(call rpc.Call, payload []byte) {
	requests, _ := decodeVotes(wire.MessageVote, payload)
	go func() { call.Reply(rpc.Bytes(encodeVotes(wire.MessageVoteReply, a.castVotes(requests)...))) }()
}

// castVotes requires that requests have distinct partitions.
func (a *Acceptor) castVotes(requests []vote) []vote {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	replies := make([]vote, len(requests))
	var writes errgroup.Group
	writes.SetLimit(maxConcurrentWrites)
	for index, request := range requests {
		writes.Go(func() (err error) {
			replies[index], err = a.castVote(request)
			return err
		})
	}
	if err := writes.Wait(); err != nil {
		slog.Warn("cannot vote on the next assignment of a partition", "error", err)
	}
	return replies
}

// castVote returns a refusal with every error.
func (a *Acceptor) castVote(request vote) (vote, error) {
	name, state := fmt.Sprint("vote/", request.partition), vote{partition: request.partition, base: request.base}
	refusal := vote{partition: request.partition, base: request.base, isRefused: true}
	if partitions := a.GetMap().Partitions; int(request.partition) >= len(partitions) || partitions[request.partition].Epoch > request.base {
		return refusal, nil
	}
	if record := a.GetRecord(name); record != nil {
		switch stored, _ := decodeVotes(wire.MessageVoteReply, record); {
		case len(stored) != 1:
			return refusal, fmt.Errorf("record %q: %w", name, wire.ErrMalformed)
		case stored[0].base > request.base:
			return refusal, nil
		case stored[0].accepted == chosenBallot && request.base < stored[0].successor.Epoch:
			if request.accepted != 0 && request.successor != stored[0].successor {
				return refusal, nil
			}
			return stored[0], nil
		case stored[0].base == request.base:
			state = stored[0]
		}
	}
	// A ballot is promised once, so at most one of the proposers that use it gets a quorum.
	refusal.promised = state.promised
	if request.promised < state.promised || request.promised == state.promised && request.accepted == 0 {
		return refusal, nil
	}
	state.promised = request.promised
	if request.accepted != 0 {
		state.accepted, state.successor = request.accepted, request.successor
	}
	if err := a.PutRecord(name, encodeVotes(wire.MessageVoteReply, state)); err != nil {
		return refusal, fmt.Errorf("store record %q: %w", name, err)
	}
	return state, nil
}

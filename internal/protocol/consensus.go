package protocol

import (
	"errors"
	"time"

	"ecstore/internal/base/mutation"
)

// Single-decree Paxos on the two registers of one version. Both keep their highest timestamp, are
// linearizable, and are restored by catch-up, so the servers need no other state. The timestamp of the
// headers is the promise, and that of the tags is the ballot of the accepted proposal.
//
// A proposer promises, reads the proposal, accepts, and reads the promise. If that is still its own, every
// higher promise is committed after the accept, so its proposer reads the value and proposes it again.

const (
	// proposalPrefix, a length byte and the proposal precede the tags that the version was written with.
	proposalPrefix = "\xff"
	maxBallotCount = 10
	// minBallotBackoff bounds the wait before the second ballot. The bound doubles with each further one.
	minBallotBackoff = 8 * time.Millisecond
)

// ErrContended fails a proposer whose ballots have all been outbid.
const ErrContended Refusal = "concurrent requests outbid every ballot"

// SplitProposal separates the value of RegisterTags into a proposal, or "", and the version's own tags.
func SplitProposal(value string) (proposal, tags string) {
	if len(value) < 2 || value[:1] != proposalPrefix || len(value) < 2+int(value[1]) {
		return "", value
	}
	return value[2:][:value[1]], value[2:][value[1]:]
}

// decideValue returns the one proposal, of 1 to 255 bytes, that is ever chosen for key. The key must be
// written only once. After its deletion the error is ErrNotFound.
func decideValue(executor Executor, key, proposal string) (string, error) {
	for ballotIndex := range maxBallotCount {
		if chosen, err := runBallot(executor, key, proposal); !errors.Is(err, ErrSuperseded) {
			return chosen, err
		}
		executor.Sleep(time.Duration(executor.GenerateNonce() % uint64(minBallotBackoff<<ballotIndex)))
	}
	return "", ErrContended
}

// runBallot returns ErrSuperseded if it meets a higher ballot.
func runBallot(executor Executor, key, proposal string) (string, error) {
	promise, err := runUpdate(executor, key, UpdateOptions{
		Register: RegisterHeaders, Writer: executor.GenerateNonce(),
		ComputeValue: func(current *State) (string, error) { return current.Values[RegisterHeaders], nil },
	})
	if err != nil {
		return "", err
	}
	ballot := promise.Result().ID.Metadata[RegisterHeaders]
	if _, err := runUpdate(executor, key, UpdateOptions{
		Register: RegisterTags,
		ComputeValue: func(current *State) (string, error) {
			accepted, tags := SplitProposal(current.Values[RegisterTags])
			if accepted != "" && !mutation.IsDisabled("upload has one outcome") {
				proposal = accepted
			}
			return proposalPrefix + string([]byte{byte(len(proposal))}) + proposal + tags, nil
		},
		chooseTimestamp: func(present MetadataTimestamp) (MetadataTimestamp, error) {
			if present.Compare(ballot) > 0 {
				return present, ErrSuperseded
			}
			return ballot, nil
		},
	}); err != nil {
		return "", err
	}
	switch state, err := readState(executor, key); {
	case err != nil:
		return "", err
	case !state.IsLive():
		return "", ErrNotFound
	case state.ID.Metadata[RegisterHeaders] != ballot && !mutation.IsDisabled("outbid proposal is not chosen"):
		return "", ErrSuperseded
	}
	return proposal, nil
}

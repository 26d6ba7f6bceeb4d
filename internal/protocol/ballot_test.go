package protocol

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSuccessorSortsBeforeOtherVersionsWithItsTimestamp(t *testing.T) {
	base := Version{Timestamp: DataTimestamp{5}, ID: VersionID{0: 1, 15: 9}}
	concurrent := Version{Timestamp: DataTimestamp{5}, ID: VersionID{0: 1, 6: 1}}
	for previous, index := base, byte(0); index < 100; index++ {
		successor := previous.BuildSuccessor(VersionID{0: 255 - index})
		require.Positive(t, successor.Compare(previous))
		require.Negative(t, successor.Compare(concurrent))
		previous = successor
	}
	last := Version{Timestamp: DataTimestamp{5}, Rank: math.MaxUint64}
	require.Positive(t, last.BuildSuccessor(VersionID{}).Compare(last))
}

func TestConsensusMergesInAnyOrder(t *testing.T) {
	low, high, proposal := Ballot{DataTimestamp{1}, 9}, Ballot{DataTimestamp{2}, 1}, new(Proposal)
	values := []*Consensus{
		nil, {Promise: high}, {Promise: low, Accepted: low, Proposal: proposal}, {Promise: low, Accepted: low},
		{Promise: high, Accepted: high, Proposal: proposal}, {Promise: low, Guarded: Version{Timestamp: DataTimestamp{3}}},
	}
	for _, first := range values {
		require.Same(t, first, first.Merge(first))
		for _, second := range values {
			require.Equal(t, first.Merge(second), second.Merge(first))
			for _, third := range values {
				require.Equal(t, first.Merge(second).Merge(third), first.Merge(second.Merge(third)))
			}
		}
	}
}

func TestLateCollectionSparesFragmentThatWasCommittedMeanwhile(t *testing.T) {
	id := StateID{Version: Version{Timestamp: DataTimestamp{1}, ID: VersionID{1}}}
	fragment := Fragment{Version: id.Version.ID}
	for _, commit := range []Mutation{{Kind: MutationConfirm, Confirmed: id}, {Kind: MutationCommit, State: State{ID: id, Marker: &Marker{}}}} {
		record := KeyState{Fragments: []Fragment{fragment}}
		record.Apply(&commit, nil)
		record.Apply(&Mutation{Kind: MutationDropFragment, Fragment: fragment, KeepsLaterLanding: true, KeepsCommitted: true}, nil)
		require.Len(t, record.Fragments, 1)
	}
}

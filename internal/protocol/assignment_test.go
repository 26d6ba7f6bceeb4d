package protocol

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// newAssignment gives slot i to node i+1.
func newAssignment() Assignment {
	assignment := Assignment{Epoch: 1}
	for slot := range assignment.Nodes {
		assignment.Nodes[slot] = NodeID(slot + 1)
	}
	return assignment
}

func TestChainedChangesListEveryEarlierHolder(t *testing.T) {
	a := newAssignment()
	a.ChangeHolder(0, 20)
	shared := a
	a.ChangeHolder(0, 21)
	require.Equal(t, []NodeID{1}, shared.GetFormerHolders(), "a copy must not change")
	require.False(t, a.CanChangeHolder(5, 1), "a predecessor gets no other slot")
	a.ChangeHolder(0, 1)
	require.Equal(t, []NodeID{20, 21}, a.GetFormerHolders())
	a.ChangeHolder(0, 22)
	require.Equal(t, []Predecessor{{1, 0, 2}, {20, 0, 3}, {21, 0, 4}}, a.GetPredecessors())
	require.False(t, a.IsFromEarlierAssignment(0, 1, 0))
	require.True(t, a.IsFromEarlierAssignment(0, 20, 0))
	require.False(t, a.IsFromEarlierAssignment(0, 20, 2))

	a.FinishJoins(1)
	require.Empty(t, a.GetPredecessors())
	require.Equal(t, []NodeID{20, 21, 1}, a.GetFormerHolders())
	require.True(t, a.CanChangeHolder(5, 1))
}

func TestMergeKeepsTheLaterAssignmentInEitherOrder(t *testing.T) {
	history := []Assignment{newAssignment()}
	for _, change := range []func(*Assignment){
		func(a *Assignment) { a.ChangeHolder(0, 20) },
		func(a *Assignment) { a.ChangeHolder(1, 21) },
		func(a *Assignment) { a.FinishJoins(1 << 1) },
		func(a *Assignment) { a.FinishJoins(1 << 0) },
		func(a *Assignment) { a.History = nil },
		func(a *Assignment) { a.ChangeHolder(0, 2) },
	} {
		next := history[len(history)-1]
		change(&next)
		history = append(history, next)
	}
	for i := range history {
		for j := range history {
			merged := history[i]
			require.Equal(t, j > i, merged.Merge(&history[j]), "i=%d j=%d", i, j)
			require.True(t, merged.Equal(history[max(i, j)]), "i=%d j=%d", i, j)
		}
	}
}

func TestOnlyAFirstPredecessorThatHadCaughtUpWasANonEmptyReplica(t *testing.T) {
	a := newAssignment()
	voter, wiped := NewFirstPartition(1, &a), (*Partition)(nil).Adopt(1, &a)
	a.ChangeHolder(0, 20)
	require.False(t, wiped.Adopt(1, &a).WasNonEmpty)
	former := voter.Adopt(1, &a)
	require.True(t, former.Restart(0).WasNonEmpty)

	returned, joined := a, a
	returned.ChangeHolder(0, 1)
	require.True(t, former.Adopt(1, &returned).WasNonEmpty)
	require.True(t, voter.Adopt(1, &returned).AwaitsJoin(), "the server has missed the epoch without its slot")
	joined.FinishJoins(1)
	require.False(t, former.Adopt(1, &joined).WasNonEmpty)
}

func TestJoinOfAnotherSlotDoesNotRestartTheJoinOfAReturnedHolder(t *testing.T) {
	a := newAssignment()
	a.ChangeHolder(0, 20)
	a.ChangeHolder(0, 1)
	a.ChangeHolder(1, 21)
	voter := &Partition{Assignment: a, IsHolder: true}
	a.FinishJoins(1 << 1)
	require.True(t, voter.Adopt(1, &a).IsVoter())
}

package engine

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ecstore/internal/protocol"
)

func TestMembershipFieldsOfMutationsAreLogged(t *testing.T) {
	commit := *newCommit(1)
	commit.JoinEpoch = 300
	forget := protocol.Mutation{Kind: protocol.MutationForget, State: protocol.State{ID: newStateID(1)}, KeepsFragments: true}
	for _, expected := range []protocol.Mutation{commit, forget} {
		var decoded record
		require.NoError(t, decoded.decode((&record{kind: recordMutation, key: "key", mutation: expected}).encode(nil)))
		require.Equal(t, expected, decoded.mutation)
	}
}

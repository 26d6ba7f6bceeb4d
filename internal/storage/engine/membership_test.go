package engine

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ecstore/internal/protocol"
	"ecstore/internal/storage/engine/logrecord"
)

func TestMembershipFieldsOfMutationsAreLogged(t *testing.T) {
	commit := *newCommit(1)
	commit.JoinEpoch = 300
	forget := protocol.Mutation{Kind: protocol.MutationForget, State: protocol.State{ID: newStateID(1)}, KeepsFragments: true}
	for _, expected := range []protocol.Mutation{commit, forget} {
		var decoded logrecord.Record
		require.NoError(t, decoded.Decode((&logrecord.Record{Kind: logrecord.KindMutation, Key: "key", Mutation: expected}).Encode(nil)))
		require.Equal(t, expected, decoded.Mutation)
	}
}

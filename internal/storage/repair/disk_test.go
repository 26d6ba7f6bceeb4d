package repair

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ecstore/internal/protocol"
	"ecstore/internal/protocol/recovery"
	"ecstore/internal/testutil/virtualtime"
)

func TestRecoveryRemovesNothingInALaterEpoch(t *testing.T) {
	virtualtime.Test(t, testRecoveryRemovesNothingInALaterEpoch)
}

func testRecoveryRemovesNothingInALaterEpoch(t *testing.T) {
	c := startCluster(t, 1, testTiming)
	c.putObject("b/tile", 10)
	c.waitForRepair()
	s := c.servers[0]
	w, stored := s.service.getWorker(0), getState(t, s, "b/tile")
	next := w.GetPartition().Assignment
	next.Epoch++
	require.NoError(t, w.UpdatePartition(func(p *protocol.Partition) *protocol.Partition { return p.Adopt(w.GetNodeID(), &next) }))

	forget := []recovery.Change{{Key: "b/tile", Mutation: protocol.Mutation{Kind: protocol.MutationForget, State: stored.State}}}
	require.ErrorContains(t, w.Apply(next.Epoch-1, forget), "epoch")
	require.Equal(t, stored, getState(t, s, "b/tile"))
	require.NoError(t, w.Apply(next.Epoch, forget))
	require.Zero(t, countKeys(s))
}

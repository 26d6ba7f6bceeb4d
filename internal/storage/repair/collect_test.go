package repair

import (
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"ecstore/internal/object"
	"ecstore/internal/protocol"
	"ecstore/internal/rpc"
	"ecstore/internal/rpc/wire"
)

// captureCommit lands a version of key, and returns the state of its commit, which no server executes.
func (c *testCluster) captureCommit(key string) protocol.State {
	var captured atomic.Pointer[protocol.State]
	for _, s := range c.servers {
		s.setIntercept(func(_ rpc.Call, payload []byte) bool {
			var request protocol.Request
			isCommit := wire.DecodeRequest(payload, &request) == nil && request.Kind == protocol.RequestCommit
			if isCommit {
				captured.Store(&request.State)
			}
			return !isCommit
		})
	}
	defer c.clearIntercepts()
	c.waitUntil(func(t require.TestingT) {
		_, err := c.tryPut(key, c.generateBytes(2000), object.PartIdentity{})
		require.ErrorIs(t, err, object.ErrUnavailable)
		require.NotNil(t, captured.Load())
	})
	return *captured.Load()
}

func TestAbandonedMarkersAreCollectedAcrossRestarts(t *testing.T) {
	c := startCluster(t, 1, testTiming)
	const key = "b/tile"
	c.putObject(key, 2000)
	c.waitForRepair()
	holders := c.getHolders(key)
	committed, abandoned := getState(t, holders[0], key).State, c.captureCommit(key)
	for slot := protocol.DataFragmentCount - 1; slot < protocol.SlotCount; slot++ {
		lost := protocol.Fragment{Version: abandoned.ID.Version.ID, Index: protocol.Slot(slot)}
		for _, s := range holders {
			c.applyMutation(s, key, protocol.Mutation{Kind: protocol.MutationDropFragment, Fragment: lost})
		}
	}
	for _, s := range holders[:3] {
		c.applyMutation(s, key, protocol.Mutation{Kind: protocol.MutationCommit, State: abandoned})
	}
	for _, s := range holders[:3] {
		c.waitUntil(func(t require.TestingT) { require.NotEqual(t, abandoned.ID, getState(t, s, key).State.ID) })
		c.waitUntil(func(t require.TestingT) { require.Positive(t, s.service.metrics.abandonedMarkerCount.Load()) })
		c.stop(s)
		c.start(s)
		state := getState(t, s, key)
		require.True(t, state.Abstention == protocol.ReplicaEmpty || state.State.ID == committed.ID, "state after the restart: %+v", state)
		c.checkObjects()
	}
	c.waitForRepair()
	c.stop(holders[10:]...)
	c.checkObjects()
}

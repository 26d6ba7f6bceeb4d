package repair

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ecstore/internal/protocol"
)

// waitForHandoverStep returns when a step of added that began after the call has failed, or drained has no keys.
func (c *testCluster) waitForHandoverStep(drained, added *testServer) {
	failures := &added.service.metrics.failureCount
	expectedCount := failures.Load() + 2
	c.waitUntil(func(t require.TestingT) { require.True(t, failures.Load() >= expectedCount || countKeys(drained) == 0) })
}

func TestJoinDoesNotWaitForAWipedPreviousHolder(t *testing.T) {
	c := startCluster(t, 1, testTiming)
	drained, _ := c.drainWithTenthFragment()
	c.wipe(drained)
	c.clearIntercepts()
	c.waitUntil(func(t require.TestingT) { require.Zero(t, c.control.GetMap().CountJoiningSlots()) })
}

func TestJoinKeepsTheTenthFragmentOfAnUnresolvedKey(t *testing.T) {
	for name, hasMarker := range map[string]bool{"with a marker": true, "without a marker": false} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, 1, testTiming)
			drained, added := c.drainWithTenthFragment()
			const key = "b/tile"
			// Failed reads keep the abstention, which catch-up sets for the same reason.
			for _, s := range c.servers[1:protocol.SlotCount] {
				s.setIntercept(dropRequests(protocol.RequestRead))
			}
			c.applyMutation(added, key, protocol.Mutation{Kind: protocol.MutationAbstain, Abstention: protocol.ReplicaEmpty})
			if !hasMarker {
				c.applyMutation(added, key, protocol.Mutation{Kind: protocol.MutationForget, State: getState(t, added, key).State})
			}
			c.waitForHandoverStep(drained, added)
			drained.setIntercept(nil)
			c.waitForHandoverStep(drained, added)
			require.Positive(t, len(getState(t, drained, key).Fragments)+len(getState(t, added, key).Fragments), "copies of the tenth fragment")
			c.clearIntercepts()
			c.waitForRepair()
			c.checkObjects()
		})
	}
}

func TestJoinCopiesTheVersionBelowAnUnfinishedWrite(t *testing.T) {
	c := startCluster(t, 1, testTiming)
	drained, added := c.drainWithTenthFragment()
	const key = "b/tile"
	committed := getState(t, added, key).State
	unfinished := committed
	for index := range unfinished.ID.Version.ID {
		unfinished.ID.Version.ID[index] = 0xff // The highest ID wins the tie of the timestamps.
	}
	c.applyMutation(added, key, protocol.Mutation{Kind: protocol.MutationCommit, State: unfinished})
	c.waitForHandoverStep(drained, added)
	c.clearIntercepts()
	c.waitUntil(func(t require.TestingT) { require.Zero(t, countKeys(drained)) })
	state := getState(t, added, key)
	require.NotZero(t, state.GetHeld(committed.ID.Version.ID), "indexes of the committed version on the new holder")
	c.waitForRepair()
	c.checkObjects()
}

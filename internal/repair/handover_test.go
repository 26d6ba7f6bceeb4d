package repair

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ecstore/internal/protocol"
)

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
			c.applyMutation(added, key, protocol.Mutation{Kind: protocol.MutationAbstain, Abstention: protocol.StandingEmpty})
			if !hasMarker {
				c.applyMutation(added, key, protocol.Mutation{Kind: protocol.MutationForget, State: getState(t, added, key).State})
			}
			// Two further failures include a whole step that began after the previous statement.
			waitForSteps := func() {
				failures := &added.service.metrics.failureCount
				expectedCount := failures.Load() + 2
				c.waitUntil(func(t require.TestingT) { require.True(t, failures.Load() >= expectedCount || countKeys(drained) == 0) })
			}
			waitForSteps()
			drained.setIntercept(nil)
			waitForSteps()
			require.Positive(t, len(getState(t, drained, key).Fragments)+len(getState(t, added, key).Fragments), "copies of the tenth fragment")
			c.clearIntercepts()
			c.waitForRepair()
			c.checkObjects()
		})
	}
}

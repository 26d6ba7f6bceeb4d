package control

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ecstore/internal/control/health"
	"ecstore/internal/placement"
)

func TestControllerPublishesTheChoiceOfAnInterruptedStep(t *testing.T) {
	c, ctx := startLoggingCluster(t), t.Context()
	base, err := c.readMap(ctx)
	require.NoError(t, err)
	prober := newOperatorProber(testCredentials)
	defer prober.close()
	proposer := prober.newProposer(ctx, base, &health.Cluster{Map: new(placement.Map)})
	proposer.Pending, err = c.readPendingVotes(ctx)
	require.NoError(t, err)
	// The planner has no change for this cluster, so only the pending vote can raise the epoch.
	next := base.Clone()
	next.Partitions[0].Epoch++
	proposer.ChooseAssignments(base, next)
	c.waitForMap("the chosen epoch", func(m *placement.Map) bool { return m.Partitions[0].Epoch == base.Partitions[0].Epoch+1 })
}

package member

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ecstore/internal/control/controltest"
	"ecstore/internal/control/health"
	"ecstore/internal/control/operator"
	"ecstore/internal/placement"
	"ecstore/internal/protocol"
)

func TestControllerPublishesTheChoiceOfAnInterruptedStep(t *testing.T) {
	c := startLoggingCluster(t)
	// The planner has no change for this cluster, so only the pending vote can raise the epoch.
	c.chooseSuccessor(func(a *protocol.Assignment) { a.Epoch++ })
	c.waitForMap("the chosen epoch", func(m *placement.Map) bool { return m.Partitions[0].Epoch == 2 })
}

func TestRestoredControllerPublishesAnEarlierChoice(t *testing.T) {
	c := startLoggingCluster(t)
	backupPath := c.takeBackup()
	base, err := c.ReadMap(t.Context())
	require.NoError(t, err)
	c.members[0].stop()
	prober := operator.NewOperatorProber(controltest.Credentials)
	defer prober.Close()
	next := base.Clone()
	next.Partitions[0].Epoch++
	require.Zero(t, prober.NewProposer(t.Context(), base, &health.Cluster{Map: new(placement.Map)}).ChooseAssignments(base, next))
	c.restoreBackup(backupPath)
	require.NoError(t, c.ResumeMembership(t.Context(), controltest.Credentials, true))
	c.waitForMap("the chosen epoch", func(m *placement.Map) bool { return m.Partitions[0].Epoch == next.Partitions[0].Epoch })
}

func TestControllerRepeatsTheRecoveryOfVotesAfterAPause(t *testing.T) {
	c := startLoggingCluster(t)
	server := c.members[0].server
	waitUntil(t, "an observation", func() bool { m := server.monitor.Load(); return m != nil && m.latest.Load() != nil })
	pause, err := c.PauseMembership(t.Context())
	require.NoError(t, err)
	_, err = c.Commit(t.Context(), nil, pause)
	require.NoError(t, err)
	paused := &controller{Database: c.Database, monitor: server.monitor.Load(), recoveredPartitions: map[protocol.PartitionID]bool{0: true}}
	_, err = paused.runStep(t.Context())
	require.NoError(t, err)
	require.Empty(t, paused.recoveredPartitions)
}

func TestDestinationOfAPendingVoteIsNotSafeToDestroy(t *testing.T) {
	c, ctx := startLoggingCluster(t), t.Context()
	m, err := c.ChangeNodes(ctx, operator.NodeChanges{Add: c.createServers(1)})
	require.NoError(t, err)
	destination := m.Nodes[protocol.SlotCount]
	// The unknown node keeps the controller from publishing the successor.
	c.chooseSuccessor(func(a *protocol.Assignment) {
		a.ChangeHolder(0, destination.ID)
		a.ChangeHolder(1, destination.ID+1)
	})
	outdated, err := openPendingVotes(ctx, c.Operator.DB.Database, m.Version)
	require.NoError(t, err)
	_, err = c.ChangeNodes(ctx, operator.NodeChanges{Drain: []string{destination.Name}})
	require.NoError(t, err)
	require.ErrorContains(t, outdated.Store(nil), "the map version has changed")
	answer, err := c.QueryHealth(ctx, controltest.Credentials, operator.HealthQuery{Destroy: &health.Selection{Names: []string{destination.Name}}})
	require.NoError(t, err)
	require.Contains(t, answer.Refusal, "is draining, holds 0 slots and gets 1 more")
}

// chooseSuccessor lets the holders choose a change of partition 0, and records the vote without publishing it.
func (c *testCluster) chooseSuccessor(change func(*protocol.Assignment)) {
	ctx := c.t.Context()
	base, err := c.ReadMap(ctx)
	require.NoError(c.t, err)
	prober := operator.NewOperatorProber(controltest.Credentials)
	defer prober.Close()
	proposer := prober.NewProposer(ctx, base, &health.Cluster{Map: new(placement.Map)})
	proposer.Pending, err = openPendingVotes(ctx, c.Operator.DB.Database, base.Version)
	require.NoError(c.t, err)
	next := base.Clone()
	change(&next.Partitions[0])
	require.Zero(c.t, proposer.ChooseAssignments(base, next))
}

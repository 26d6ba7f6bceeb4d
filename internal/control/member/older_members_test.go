package member

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"ecstore/internal/control/controltest"
	"ecstore/internal/control/health"
	"ecstore/internal/control/operator"
)

func TestMemberOfAnOlderReleaseIsRemoved(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 3, 14)
	older := c.members[2]
	older.stop()
	older.options.omitsVersionHeader = true
	older.start(t)

	var status operator.ClusterStatus
	waitUntil(t, "the removal", func() bool {
		answer, err := c.QueryHealth(t.Context(), controltest.Credentials, operator.HealthQuery{WithControlPlane: true})
		if err == nil {
			status = answer.Status
		}
		return len(status.ControlMembers) == 2
	})
	require.False(t, slices.ContainsFunc(status.ControlMembers, func(member operator.Member) bool { return member.Name == older.options.Name }))
	require.True(t, slices.ContainsFunc(status.Problems, func(problem health.Problem) bool { return problem.Code == "control-member-missing" }))
	require.NotEqual(t, health.StateOK, status.Health)
}

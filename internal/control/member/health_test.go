package member

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ecstore/internal/control/controltest"
	"ecstore/internal/control/health"
	"ecstore/internal/control/operator"
	"ecstore/internal/placement"
)

func TestUnconfirmedRestoredMapApprovesNoServer(t *testing.T) {
	c := startLoggingCluster(t)
	c.servers[0].client.Store(c.newClientWithMapVersion(1))
	_, err := c.UpdateMap(t.Context(), func(m *placement.Map) error {
		err := m.AddNodes([]placement.Node{{Name: "dead", Address: c.allocateAddress()}})
		m.FindNode("dead").State = placement.StateDead
		return err
	})
	require.NoError(t, err)
	c.restoreBackup(c.takeBackup())

	prober := operator.NewOperatorProber(controltest.Credentials)
	defer prober.Close()
	selection := &health.Selection{Names: []string{"dead"}}
	requireApproval := func(isExpected bool) {
		for _, query := range []operator.HealthQuery{{Destroy: selection}, {Stop: selection, MaxUnavailable: 2}} {
			answer, err := c.AnswerHealthQuery(t.Context(), prober, query)
			require.NoError(t, err)
			require.Equal(t, isExpected, answer.Refusal == "", answer.Refusal)
			require.Equal(t, isExpected, answer.Nodes[len(answer.Nodes)-1].SafeToDestroy)
		}
	}
	requireApproval(false)
	m, err := c.ReadMap(t.Context())
	require.NoError(t, err)
	for _, server := range c.servers {
		server.client.Store(c.newClientWithMapVersion(m.Version))
	}
	requireApproval(true)
}

func TestHealthReportsAHolderWithAnOutdatedMap(t *testing.T) {
	c := startLoggingCluster(t)
	m, err := c.UpdateMap(t.Context(), func(m *placement.Map) error {
		m.Nodes[0].MaintenanceEnd = time.Now().Add(time.Hour)
		return nil
	})
	require.NoError(t, err)
	c.servers[0].client.Store(c.newClientWithMapVersion(1))
	for mapAge, isExpected := range map[time.Duration]bool{0: false, operator.MapPropagationTimeout: true} {
		prober := operator.NewOperatorProber(controltest.Credentials)
		defer prober.Close()
		prober.MapHistory.RecordVersion(m.Version, time.Now().Add(-mapAge))
		answer, err := c.AnswerHealthQuery(t.Context(), prober, operator.HealthQuery{})
		require.NoError(t, err)
		problem := health.Problem{Code: "outdated-map", Message: "servers that do not receive new maps from the control plane: " + c.servers[0].node.Name}
		require.Equal(t, isExpected, slices.Contains(answer.Status.Problems, problem), "map_age=%s problems=%v", mapAge, answer.Status.Problems)
	}
}

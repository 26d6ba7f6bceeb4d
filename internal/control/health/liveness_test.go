package health

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ecstore/internal/placement"
	"ecstore/internal/protocol"
)

func buildTestMap(t testing.TB, nodeCount int) *placement.Map {
	nodes := make([]placement.Node, nodeCount)
	for index := range nodes {
		nodes[index] = placement.Node{Name: fmt.Sprint("storage-", index), Address: fmt.Sprint("storage.invalid:", index)}
	}
	m, err := placement.BuildMap(nodes, 64)
	require.NoError(t, err)
	return m
}

func withFirstNodesDown(downCount int) func(protocol.NodeID) Condition {
	return func(id protocol.NodeID) Condition {
		if int(id) <= downCount {
			return ConditionDown
		}
		return ConditionUp
	}
}

func withFirstNodeIn(condition Condition) func(protocol.NodeID) Condition {
	return func(id protocol.NodeID) Condition {
		if id == 1 {
			return condition
		}
		return ConditionUp
	}
}

func TestOutageLastsUntilTheServerHasCaughtUp(t *testing.T) {
	m := buildTestMap(t, 100)
	var l Liveness
	for _, step := range []struct {
		minute        time.Duration
		condition     Condition
		expectedState placement.NodeState
	}{
		{0, ConditionDown, placement.StateActive}, {5, ConditionCatchingUp, placement.StateActive}, {10, ConditionDown, placement.StateActive},
		{14, ConditionUnknown, placement.StateActive}, {60, ConditionCatchingUp, placement.StateActive}, {61, ConditionDown, placement.StateDead},
		{62, ConditionCatchingUp, placement.StateDead}, {63, ConditionRebuilding, placement.StateActive}, {64, ConditionDown, placement.StateActive},
	} {
		l.Observe(m, withFirstNodeIn(step.condition), step.minute*time.Minute)
		require.Equal(t, step.condition == ConditionDown, l.UpdateNodeStates(m, 15*time.Minute)[1])
		require.Equal(t, step.expectedState, m.GetNode(1).State, "minute=%d", step.minute)
	}
}

func TestLivenessMarksOnlyIsolatedLongOutagesAsDead(t *testing.T) {
	type probe struct{ minute, downCount int }
	for name, test := range map[string]struct {
		probes            []probe
		timeout           time.Duration
		expectedDeadCount int
	}{
		"before the timeout":              {[]probe{{0, 1}, {14, 1}}, 15 * time.Minute, 0},
		"at the timeout":                  {[]probe{{0, 5}, {15, 5}}, 15 * time.Minute, 5},
		"replacement is off":              {[]probe{{0, 1}, {600, 1}}, 0, 0},
		"first probe of a new leader":     {[]probe{{600, 1}}, 15 * time.Minute, 0},
		"a reply resets the timeout":      {[]probe{{0, 1}, {10, 0}, {11, 1}, {20, 1}}, 15 * time.Minute, 0},
		"more than 5 percent are down":    {[]probe{{0, 6}, {60, 6}}, 15 * time.Minute, 0},
		"control plane is disconnected":   {[]probe{{0, 100}, {60, 100}}, 15 * time.Minute, 0},
		"last servers of a large outage":  {[]probe{{0, 100}, {60, 100}, {61, 3}, {75, 3}}, 15 * time.Minute, 0},
		"still down after a large outage": {[]probe{{0, 100}, {61, 3}, {76, 3}}, 15 * time.Minute, 3},
		"dead server returns":             {[]probe{{0, 1}, {15, 1}, {16, 0}}, 15 * time.Minute, 0},
	} {
		t.Run(name, func(t *testing.T) {
			m := buildTestMap(t, 100)
			var l Liveness
			for _, p := range test.probes {
				l.Observe(m, withFirstNodesDown(p.downCount), time.Duration(p.minute)*time.Minute)
				l.UpdateNodeStates(m, test.timeout)
			}
			require.Len(t, slices.DeleteFunc(m.Nodes, func(node placement.Node) bool { return node.State != placement.StateDead }), test.expectedDeadCount)
		})
	}
}

func TestTimeoutStartsAgainAfterMaintenance(t *testing.T) {
	m, start := buildTestMap(t, 100), time.Unix(1800000000, 0)
	m.GetNode(1).MaintenanceEnd = start.Add(time.Hour)
	var l Liveness
	for now := time.Duration(0); now < 2*time.Hour; now += time.Minute {
		l.Observe(m, withFirstNodesDown(2), now)
		require.True(t, l.UpdateNodeStates(m, 15*time.Minute)[1])
		m.ExpireMaintenance(start.Add(now))
		require.Equal(t, now >= 75*time.Minute, m.GetNode(1).State == placement.StateDead, now)
		require.Equal(t, now >= 15*time.Minute, m.GetNode(2).State == placement.StateDead, now)
	}
}

func TestOneShortFailureDuringALongCatchUpReplacesNoServer(t *testing.T) {
	m := buildTestMap(t, 100)
	var l Liveness
	for minute := range time.Duration(90) {
		condition := ConditionCatchingUp
		if minute == 0 || minute >= 60 {
			condition = ConditionDown
		}
		l.Observe(m, withFirstNodeIn(condition), minute*time.Minute)
		l.UpdateNodeStates(m, 15*time.Minute)
		require.Equal(t, minute >= 75, m.GetNode(1).State == placement.StateDead, "minute=%d", minute)
	}
}

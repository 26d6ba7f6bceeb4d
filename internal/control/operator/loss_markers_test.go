package operator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ecstore/internal/control/controltest"
	"ecstore/internal/control/health"
	"ecstore/internal/placement"
	"ecstore/internal/protocol"
	"ecstore/internal/rpc/wire"
)

func newWorkingCluster(m *placement.Map, partition health.Partition) *health.Cluster {
	cluster := &health.Cluster{Map: m, Nodes: health.ListNodes(m), Partitions: []health.Partition{partition}}
	for index := range cluster.Nodes {
		cluster.Nodes[index].Condition = health.ConditionUp
	}
	return cluster
}

func TestLossIsRefusedWhileOnlyAFailingServerKnowsAState(t *testing.T) {
	newState := func(nanos uint64, marker protocol.Marker) protocol.State {
		version := protocol.Version{Timestamp: protocol.NewDataTimestamp(nanos), ID: protocol.VersionID{byte(nanos)}}
		return protocol.State{ID: protocol.StateID{Version: version}, Marker: &marker}
	}
	older, newer, tombstone := newState(1, protocol.Marker{}), newState(2, protocol.Marker{}), newState(3, protocol.Marker{Deleted: true})
	for name, test := range map[string]struct {
		failingState, nonEmptyReplicaState protocol.State
		nonEmptyReplicas                   protocol.SlotSet
		isRefused                          bool
	}{
		"no working non-empty replica": {newer, newer, 0b01, true},
		"missed creation":              {newer, protocol.State{}, 0b11, true},
		"missed overwrite":             {newer, older, 0b11, true},
		"missed deletion":              {tombstone, older, 0b11, true},
		"equal state":                  {newer, newer, 0b11, false},
		"later deletion":               {newer, tombstone, 0b11, false},
		"reclaimed tombstone":          {tombstone, protocol.State{}, 0b11, false},
		"working quorum":               {newer, older, protocol.AllSlots, false},
	} {
		t.Run(name, func(t *testing.T) {
			m := startFakeServers(t, func(m *placement.Map, serverIndex int, _ int64) []byte {
				entry := protocol.ScanEntry{Key: "key", State: test.nonEmptyReplicaState}
				if m.Partitions[0].Nodes[0] == protocol.NodeID(serverIndex+1) {
					entry.State = test.failingState
				}
				return wire.AppendScanReply(nil, &protocol.ScanReply{Assignment: m.Partitions[0], Entries: []protocol.ScanEntry{entry}})
			})
			cluster := newWorkingCluster(m, health.Partition{Counted: protocol.AllSlots &^ 1, NonEmptyReplicas: test.nonEmptyReplicas})
			failingNode := &cluster.Nodes[m.Partitions[0].Nodes[0]-1]
			failingNode.Condition = health.ConditionFailing
			prober := NewOperatorProber(controltest.Credentials)
			defer prober.Close()
			loss := &Loss{Partitions: []protocol.PartitionID{0}}
			// The second call would reuse a result that the first has stored.
			for range 2 {
				if err := prober.checkMarkers(t.Context(), cluster, loss); test.isRefused {
					require.ErrorContains(t, err, "only these failing servers know: "+failingNode.Name+".")
				} else {
					require.NoError(t, err)
				}
			}
		})
	}
}

func TestLossAwaitsOnlyAnInheritanceThatCanSucceed(t *testing.T) {
	for name, test := range map[string]struct {
		condition             health.Condition
		nonEmptyReplicas      protocol.SlotSet
		wasNonEmpty, expected bool
	}{
		"working predecessor": {health.ConditionUp, 0, true, true},
		"wiped predecessor":   {health.ConditionUp, 0, false, false},
		"stopped predecessor": {health.ConditionDown, 0, true, false},
		"inherited slot":      {health.ConditionUp, 1, true, false},
		"quorum":              {health.ConditionUp, protocol.AllSlots &^ 1, true, false},
	} {
		t.Run(name, func(t *testing.T) {
			m := startFakeServers(t, func(m *placement.Map, _ int, _ int64) []byte {
				return wire.AppendScanReply(nil, &protocol.ScanReply{Assignment: m.Partitions[0], WasNonEmpty: test.wasNonEmpty})
			}).Clone()
			m.Nodes = append(m.Nodes, placement.Node{ID: protocol.SlotCount + 1})
			m.Partitions[0].ChangeHolder(0, protocol.SlotCount+1)
			cluster := newWorkingCluster(m, health.Partition{Counted: protocol.AllSlots, NonEmptyReplicas: test.nonEmptyReplicas})
			cluster.Nodes[m.Partitions[0].GetFirstPredecessor(0).Node-1].Condition = test.condition
			prober := NewOperatorProber(controltest.Credentials)
			defer prober.Close()
			isInheriting, err := prober.isInheriting(t.Context(), cluster, 0)
			require.NoError(t, err)
			require.Equal(t, test.expected, isInheriting)
		})
	}
}

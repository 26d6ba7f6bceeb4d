package control

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"ecstore/internal/base/admin"
	"ecstore/internal/placement"
	"ecstore/internal/protocol"
)

func buildTestMap(t *testing.T, nodeCount int) *placement.Map {
	nodes := make([]placement.Node, nodeCount)
	for index := range nodes {
		nodes[index] = placement.Node{Name: fmt.Sprint("storage-", index), Address: fmt.Sprint("storage.invalid:", index)}
	}
	m, err := placement.BuildMap(nodes, 64)
	require.NoError(t, err)
	return m
}

func TestCheckStopCountsEveryUnavailableSlot(t *testing.T) {
	for name, test := range map[string]struct {
		change                    func(*Health)
		stopCount, maxUnavailable int
		expectedError             string
	}{
		"two of a healthy cluster":  {func(*Health) {}, 2, 2, ""},
		"three at the default":      {func(*Health) {}, 3, 2, "3 unavailable"},
		"four with idle repair":     {func(*Health) {}, 4, 4, ""},
		"limit above the code":      {func(*Health) {}, 5, 5, "expected 1 to 4"},
		"empty selection":           {func(*Health) {}, 0, 2, "no node"},
		"another is down":           {func(h *Health) { h.Nodes[9].Status = nil }, 2, 2, "storage-9"},
		"a selected one is down":    {func(h *Health) { h.Nodes[0].Status = nil }, 2, 2, ""},
		"another is catching up":    {func(h *Health) { h.Nodes[9].Status.VoterPartitions-- }, 2, 2, "storage-9"},
		"slots are joining":         {func(h *Health) { h.Map.Partitions[5].Joining = 0b111 }, 1, 2, "partition 5"},
		"two with unsettled keys":   {func(h *Health) { h.Nodes[9].Status.UnsettledKeys = 1 }, 2, 4, ""},
		"three with unsettled keys": {func(h *Health) { h.Nodes[9].Status.UnsettledKeys = 1 }, 3, 4, "unsettled keys"},
	} {
		t.Run(name, func(t *testing.T) {
			health := &Health{Map: buildTestMap(t, 14)}
			stopping := map[protocol.NodeID]bool{}
			for index, node := range health.Map.Nodes {
				health.Nodes = append(health.Nodes, NodeHealth{Node: node, Slots: 64, Status: &admin.StorageStatus{Partitions: 64, VoterPartitions: 64}})
				if index < test.stopCount {
					stopping[node.ID] = true
				}
			}
			test.change(health)
			if err := health.CheckStop(stopping, test.maxUnavailable); test.expectedError == "" {
				require.NoError(t, err)
			} else {
				require.ErrorContains(t, err, test.expectedError)
			}
		})
	}
}

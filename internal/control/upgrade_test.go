package control

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"ecstore/internal/base/format"
	"ecstore/internal/control/catalog"
	"ecstore/internal/placement"
	"ecstore/internal/protocol"
)

func TestProcessOfAnotherClusterCannotWrite(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1, protocol.SlotCount)
	access := c.access
	access.getClusterID = func() string { return "other" }
	foreign, err := NewOperator(access)
	require.NoError(t, err)
	defer foreign.Close()
	_, err = foreign.ReadMap(t.Context())
	require.NoError(t, err)
	_, err = foreign.UpdateSettings(t.Context(), func(settings *Settings) { settings.ScrubGeneration++ })
	require.ErrorContains(t, err, `cluster_id="other"`)
}

func TestIncarnationNeverDecreases(t *testing.T) {
	t.Parallel()
	client := startTestCluster(t, 1, protocol.SlotCount).connect(t.TempDir(), false)
	for _, incarnation := range []uint64{9, 10, 2} {
		client.PublishIncarnation(t.Context(), 1, incarnation)
	}
	client.PublishIncarnation(t.Context(), 2, 1)
	waitUntil(t, "the last incarnation", func() bool { return client.GetIncarnations()[2] == 1 })
	require.EqualValues(t, 10, client.GetIncarnations()[1])
}

func TestUnknownFieldIsRejected(t *testing.T) {
	_, err := decodeJSON[catalog.AccessKey]([]byte("key"), []byte(`{"id": "a", "restriction": true}`))
	require.ErrorContains(t, err, `unknown field "restriction"`)
}

func TestHolderChangeRequiresVersion2(t *testing.T) {
	var nodes []placement.Node
	for index := range protocol.SlotCount {
		nodes = append(nodes, placement.Node{Name: fmt.Sprint(index), Address: fmt.Sprintf("host-%d.invalid:1", index)})
	}
	current, err := placement.BuildMap(nodes, 1)
	require.NoError(t, err)
	next := current.Clone()
	slices.Reverse(next.Partitions[0].Nodes[:])
	require.NoError(t, validateMapChange(current, next))
	current.ClusterVersion, next.ClusterVersion = format.Version1, format.Version1
	require.NoError(t, validateMapChange(current, current))
	require.ErrorIs(t, validateMapChange(current, next), format.ErrUpgradePending)
}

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

func TestUnknownFieldIsRejected(t *testing.T) {
	_, err := DecodeJSON[catalog.AccessKey]([]byte("key"), []byte(`{"id": "a", "restriction": true}`))
	require.ErrorContains(t, err, `unknown field "restriction"`)
}

func TestHolderChangeRequiresVersion3(t *testing.T) {
	var nodes []placement.Node
	for index := range protocol.SlotCount {
		nodes = append(nodes, placement.Node{Name: fmt.Sprint(index), Address: fmt.Sprintf("host-%d.invalid:1", index)})
	}
	current, err := placement.BuildMap(nodes, 1)
	require.NoError(t, err)
	next := current.Clone()
	slices.Reverse(next.Partitions[0].Nodes[:])
	require.NoError(t, validateMapChange(current, next))
	current.ClusterVersion, next.ClusterVersion = format.Version2, format.Version2
	require.NoError(t, validateMapChange(current, current))
	require.ErrorIs(t, validateMapChange(current, next), format.ErrUpgradePending)
}

func TestOldClientIsForgottenOnlyAfterItsSilence(t *testing.T) {
	var tracker oldClientTracker
	for range 2 {
		tracker.recordStep("proxy-7")
		for range OldProcessSilenceSteps - 1 {
			tracker.recordStep("")
		}
		require.Equal(t, "proxy-7", tracker.name)
	}
	tracker.recordStep("")
	require.Empty(t, tracker.name)
}

package placement

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ecstore/internal/base/format"
	"ecstore/internal/protocol"
)

func TestAbandonedNodeSurvivesEncodingAndMerging(t *testing.T) {
	nodes := make([]Node, protocol.SlotCount)
	for index := range nodes {
		name := string(rune('a' + index))
		nodes[index] = Node{Name: name, Address: name + ":7000"}
	}
	active, err := BuildMap(nodes, 1)
	require.NoError(t, err)
	abandoned := active.Clone()
	abandoned.Nodes[0].IsAbandoned = true
	require.ErrorContains(t, abandoned.Validate(), "abandoned=true")
	abandoned.Nodes[0].State = StateRemoved

	// The weight, the state with bit 5, and the group end the stored node.
	stored := abandoned.appendNode(nil, abandoned.Nodes[0])
	require.Equal(t, byte(StateRemoved)+32, stored[len(stored)-2])
	decoded, err := Decode(abandoned.Encode())
	require.NoError(t, err)
	require.Equal(t, abandoned.Nodes, decoded.Nodes)

	later := active.Clone()
	later.Version++
	later.Nodes[0].State = StateRemoved
	require.True(t, MergeMaps(later, abandoned).Nodes[0].IsAbandoned)
	require.True(t, MergeMaps(abandoned, later).Nodes[0].IsAbandoned)

	abandoned.ClusterVersion, later.ClusterVersion, later.Version = format.Version3, format.Version3, abandoned.Version
	require.Equal(t, later.Encode(), abandoned.Encode(), "format 3 has no such flag")
}

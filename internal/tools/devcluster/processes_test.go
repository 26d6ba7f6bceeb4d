package devcluster

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ecstore/internal/placement"
)

func TestRenamedHostKeepsItsDirectories(t *testing.T) {
	c := &Config{Directory: "/cluster", Layout: Layout{NodeCount: 16, RackCount: 4, BasePort: 9000, DisksPerHost: 4}}
	m, err := placement.BuildMap(c.describeNodes(0, c.NodeCount), 1)
	require.NoError(t, err)
	expected := c.describeStorageServers(m.Nodes)
	for index := range m.Nodes {
		m.Nodes[index].Host += "-renamed"
	}
	require.Equal(t, expected, c.describeStorageServers(m.Nodes))
}

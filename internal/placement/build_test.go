package placement

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"ecstore/internal/object"
	"ecstore/internal/protocol"
)

func TestBuildMapSpreadsAndBalances(t *testing.T) {
	for _, test := range []struct{ nodeCount, rackCount, partitionCount, slotsPerRack, minPeerCount int }{
		{14, 14, 128, 1, 13}, {28, 4, 128, 4, 27}, {100, 40, 512, 1, 90}, {600, 12, 4096, 2, 100},
		{600, 40, 4096, 1, 100}, {1000, 20, 4096, 1, 100}, {1000, 1, 4096, 14, 100},
	} {
		t.Run(fmt.Sprintf("%d nodes in %d racks", test.nodeCount, test.rackCount), func(t *testing.T) {
			m := mustBuildMap(t, makeNodes(0, test.nodeCount, test.rackCount), test.partitionCount)
			requireEven(t, m)
			require.Equal(t, test.slotsPerRack, getMaxSlotsPerDomain(m, getRack))
			fewestPeers, mostPeers := getPeerCountRange(m)
			lowestShare, highestShare := getParityShareRange(m)
			t.Logf("peers %d to %d, parity share %.3f to %.3f, %d bytes", fewestPeers, mostPeers, lowestShare, highestShare, len(m.Encode()))
			require.GreaterOrEqual(t, fewestPeers, test.minPeerCount)
			require.Less(t, mostPeers, targetGroupSize)
			require.InDelta(t, 4.0/14, lowestShare, 0.03)
			require.InDelta(t, 4.0/14, highestShare, 0.03)
			require.Zero(t, converge(t, m, nil), "a new map needs no move")
		})
	}
}

func TestBuildMapSpreadsOverZonesAndHosts(t *testing.T) {
	nodes := makeNodes(0, 216, 9)
	for index := range nodes {
		nodes[index].Zone, nodes[index].Host = fmt.Sprint("zone-", index%3), fmt.Sprint("host-", index%18)
	}
	m := mustBuildMap(t, nodes, 1024)
	requireEven(t, m)
	require.Equal(t, 5, getMaxSlotsPerDomain(m, func(node *Node) string { return node.Zone }))
	require.Equal(t, 2, getMaxSlotsPerDomain(m, getRack))
	require.Equal(t, 1, getMaxSlotsPerDomain(m, func(node *Node) string { return node.Host }))
}

func TestBuildMapFollowsWeights(t *testing.T) {
	nodes := makeNodes(0, 600, 40)
	for index := range nodes {
		nodes[index].Weight = uint32(100 + 100*(index/40%3))
	}
	requireEven(t, mustBuildMap(t, nodes, 4096))
}

func TestBuildMapRefusesInvalidInput(t *testing.T) {
	for message, change := range map[string]func([]Node) []Node{
		"below the minimum":           func(nodes []Node) []Node { return nodes[:13] },
		"repeats the name or address": func(nodes []Node) []Node { return append(nodes, nodes[0]) },
		"is not HOST:PORT":            func(nodes []Node) []Node { return append(nodes, Node{Name: "extra", Address: "host"}) },
		"has no name":                 func(nodes []Node) []Node { return append(nodes, Node{Address: "host:1"}) },
	} {
		_, err := BuildMap(change(makeNodes(0, 14, 14)), 8)
		require.ErrorContains(t, err, message)
	}
	_, err := BuildMap(makeNodes(0, 14, 14), 0)
	require.ErrorContains(t, err, "partition count 0")
}

func TestBuildMapRefusesAmbiguousSpellings(t *testing.T) {
	nodes := makeNodes(0, 14, 14)
	nodes[0].Rack = "Zürich 1"
	mustBuildMap(t, nodes, 8)
	for rack, expected := range map[string]string{
		"Zürich 1 ":      `"Zürich 1 " has leading or trailing whitespace`,
		"Zürich\u00a01":  `"Zürich\u00a01" has a non-printable character`,
		"Zürich 1\x00":   `"Zürich 1\x00" has a non-printable character`,
		"Zu\u0308rich 1": `"Zu\u0308rich 1" is not in Unicode normalization form C`,
	} {
		nodes[1].Rack = rack
		_, err := BuildMap(nodes, 8)
		require.ErrorContains(t, err, expected)
	}
}

func TestGetPartitionIsStable(t *testing.T) {
	m := &Map{Partitions: make([]protocol.Assignment, 4096)}
	// The published XXH64 of "abc" is 0x44bc2cf5ad770999.
	require.EqualValues(t, 0x999, m.GetPartition("abc"))
	require.EqualValues(t, 0x999, m.GetPartition(object.FormatPartKey("abc", "upload/1")))
}

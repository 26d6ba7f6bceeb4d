package health

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ecstore/internal/placement"
)

// newFleet returns 2 zones, each with racks r0 and r1 of 2 hosts with 2 servers.
func newFleet() *Cluster {
	c := new(Cluster)
	for index := range 16 {
		c.Nodes = append(c.Nodes, Node{Condition: ConditionUp, Node: placement.Node{
			Name: fmt.Sprint("s", index), Zone: fmt.Sprint("z", index/8), Rack: fmt.Sprint("r", index/4%2), Host: fmt.Sprint("h", index/2),
		}})
	}
	return c
}

func TestWholeFailureDomainsStandForTheirServers(t *testing.T) {
	c := newFleet()
	c.Nodes[15].Condition = ConditionUnused
	for expected, names := range map[string][]string{
		"":                            nil,
		"s1, s2":                      {"s1", "s2"},
		"host h1 (all 2 servers), s0": {"s0", "s2", "s3"},
		"rack r0 (all 4 servers)":     {"s0", "s1", "s2", "s3"},
		"zone z1 (all 7 servers), s0": {"s0", "s8", "s9", "s10", "s11", "s12", "s13", "s14"},
	} {
		require.Equal(t, expected, c.formatNames(func(n *Node) bool { return slices.Contains(names, n.Name) }))
	}
}

func TestSlowSyncLimitFollowsTheMedian(t *testing.T) {
	c := newFleet()
	for median, expected := range map[time.Duration]time.Duration{0: SlowSyncDuration, time.Millisecond: SlowSyncDuration, 200 * time.Millisecond: time.Second} {
		for index := range c.Nodes {
			c.Nodes[index].syncDuration = median
		}
		require.Equal(t, expected, c.getSlowSyncLimit())
	}
}

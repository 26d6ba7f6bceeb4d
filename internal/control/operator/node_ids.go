package operator

import (
	"context"
	"fmt"

	"ecstore/internal/control"
	"ecstore/internal/control/nodeid"
	"ecstore/internal/placement"
	"ecstore/internal/protocol"
)

// reserveNodeIDs returns the first of consecutive IDs that a majority of the servers has granted to nodes.
func (c *MembershipChange) reserveNodeIDs(ctx context.Context, nodes []placement.Node) (protocol.NodeID, error) {
	m := c.maps[0]
	firstID, failures, err := nodeid.ReserveRange(m, nodes, func(node placement.Node, message []byte) ([]byte, error) {
		return control.ExchangeMessage(ctx, c.servers.GetClient(m.ClusterID), &node, message)
	})
	if err != nil {
		return 0, err
	}
	granted := nodeSet{}
	for _, node := range m.Nodes {
		granted[node.ID] = node.State != placement.StateRemoved && failures[node.ID] == nil
	}
	if err := c.require(granted, failures); err != nil {
		return 0, fmt.Errorf("nothing was changed, because too few servers have reserved node_id=%d: %w", firstID, err)
	}
	return firstID, nil
}

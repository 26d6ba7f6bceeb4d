package control

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"

	"ecstore/internal/control/health"
	"ecstore/internal/placement"
	"ecstore/internal/protocol"
	"ecstore/internal/rpc"
	"ecstore/internal/rpc/wire"
)

// A proxy without the control plane asks the storage servers for the map.

// mapQueryCount is the number of servers that one fetchNewerMap asks, which exceeds those that may be down in a partition.
const mapQueryCount = protocol.MaxUnavailableSlots + 1

// FollowServers must precede FollowCatalogLog. Until Close, the client then asks for the map once per logPollInterval while it has no lease.
func (c *Client) FollowServers(servers *rpc.Client) {
	c.servers = servers
	c.goroutines.Go(func() {
		for sleep(c.lifetime, logPollInterval) {
			if !c.HasLease() {
				c.fetchNewerMap()
			}
		}
	})
}

// HandleMapRequest answers wire.MessageMap on a storage server.
func (c *Client) HandleMapRequest(call rpc.Call, payload []byte) {
	if knownVersion, err := wire.DecodeMapRequest(payload); err != nil || knownVersion >= c.GetMap().Version {
		call.Reply(rpc.Bytes(wire.AppendMapReply(nil, nil)))
		return
	}
	go func() { call.Reply(rpc.Bytes(wire.AppendMapReply(nil, c.GetMap().Encode()))) }()
}

// fetchNewerMap adopts the newest map of a few random servers. One of an older release refuses the message.
// A later generation needs a server that has slots in the client's map, as in generationFence.checkGeneration.
func (c *Client) fetchNewerMap() {
	current := c.GetMap()
	nodes := slices.DeleteFunc(health.ListNodes(current), func(node health.Node) bool { return node.Condition == health.ConditionUnused })
	var ids []protocol.NodeID
	for _, index := range rand.Perm(len(nodes))[:min(len(nodes), mapQueryCount)] {
		ids = append(ids, nodes[index].ID)
	}
	c.queryServers(c.lifetime, current, ids, func(ctx context.Context, id protocol.NodeID, peer *rpc.Peer) {
		payload, err := peer.Exchange(ctx, rpc.LaneRepair, rpc.Bytes(wire.AppendMapRequest(nil, current.Version)))
		if err == nil {
			payload, err = wire.DecodeMapReply(payload)
		}
		if err != nil || len(payload) == 0 {
			return
		}
		fetched, err := placement.Decode(payload)
		if err == nil && (getGeneration(fetched.Version) == getGeneration(current.Version) || current.CountSlots()[id] > 0) {
			c.updateState(func(s *state) bool {
				isNewer := fetched.ClusterID == s.clusterMap.ClusterID && fetched.Version > s.clusterMap.Version
				s.clusterMap = fetched
				return isNewer
			})
		}
	})
}

// queryServers calls query for each of ids at once, with a timeout of logPollInterval.
func (c *Client) queryServers(ctx context.Context, m *placement.Map, ids []protocol.NodeID, query func(context.Context, protocol.NodeID, *rpc.Peer)) {
	ctx, cancel := context.WithTimeout(ctx, logPollInterval)
	defer cancel()
	var queries sync.WaitGroup
	for _, id := range ids {
		if node := m.GetNode(id); node != nil && c.servers != nil {
			queries.Go(func() { query(ctx, id, c.servers.GetPeer(uint32(id), node.Address)) })
		}
	}
	queries.Wait()
}

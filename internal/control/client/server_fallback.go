package client

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"

	"ecstore/internal/base/interruptible"
	"ecstore/internal/control"
	"ecstore/internal/control/catalogdb"
	"ecstore/internal/control/health"
	"ecstore/internal/placement"
	"ecstore/internal/protocol"
	"ecstore/internal/rpc"
	"ecstore/internal/rpc/wire"
)

// A proxy without the control plane asks the storage servers for the map.

// mapQueryCount is the number of servers that one fetchNewerMap asks, which exceeds those that may be down in a partition.
const mapQueryCount = protocol.MaxUnavailableSlots + 1

// FollowServers must precede FollowCatalogLog. Until Close, the client then asks for the map once per LogPollInterval while it has no lease.
func (c *Client) FollowServers(servers *rpc.Client) {
	c.servers = servers
	c.goroutines.Go(func() {
		for interruptible.Sleep(c.Lifetime, catalogdb.LogPollInterval) {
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

// fetchNewerMap adopts the newest map of a few random servers.
func (c *Client) fetchNewerMap() {
	if c.servers == nil {
		return
	}
	current := c.GetMap()
	nodes := slices.DeleteFunc(health.ListNodes(current), func(node health.Node) bool { return node.Condition == health.ConditionUnused })
	ctx, cancel := context.WithTimeout(c.Lifetime, catalogdb.LogPollInterval)
	defer cancel()
	var queries sync.WaitGroup
	for _, index := range rand.Perm(len(nodes))[:min(len(nodes), mapQueryCount)] {
		queries.Go(func() {
			fetched, _ := control.FetchMap(ctx, c.servers, &nodes[index].Node, current) // The next round asks other servers.
			if fetched != nil {
				c.AdoptLaterMap(fetched)
			}
		})
	}
	queries.Wait()
}

func (c *Client) AdoptLaterMap(fetched *placement.Map) {
	c.updateState(func(s *control.State) bool {
		isLater := s.ClusterMap.IsExcludedBy(fetched) || fetched.Version > s.ClusterMap.Version && !fetched.IsExcludedBy(s.ClusterMap)
		if s.ClusterMap.IsExcludedBy(fetched) {
			s.DiscardCatalog()
		}
		// The settings that follow a rise from version 1 or 2 come only from the control plane.
		s.Settings.AwaitsUpgradeRepair = s.Settings.AwaitsUpgradeRepair || !s.ClusterMap.ClusterVersion.IsOperational()
		s.ClusterMap = fetched
		return isLater
	})
}

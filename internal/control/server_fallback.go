package control

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"

	"ecstore/internal/control/catalog/mirror"
	"ecstore/internal/control/health"
	"ecstore/internal/object"
	"ecstore/internal/placement"
	"ecstore/internal/protocol"
	"ecstore/internal/rpc"
	"ecstore/internal/rpc/wire"
)

// A proxy without the control plane asks the storage servers for the map, and whether its catalog is behind.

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
func (c *Client) fetchNewerMap() {
	current := c.GetMap()
	nodes := slices.DeleteFunc(health.ListNodes(current), func(node health.Node) bool { return node.Condition == health.ConditionUnused })
	var ids []protocol.NodeID
	for _, index := range rand.Perm(len(nodes))[:min(len(nodes), mapQueryCount)] {
		ids = append(ids, nodes[index].ID)
	}
	c.queryServers(c.lifetime, current, ids, func(ctx context.Context, peer *rpc.Peer) {
		payload, err := peer.Exchange(ctx, rpc.LaneRepair, rpc.Bytes(wire.AppendMapRequest(nil, current.Version)))
		if err == nil {
			payload, err = wire.DecodeMapReply(payload)
		}
		if err != nil || len(payload) == 0 {
			return
		}
		if fetched, err := placement.Decode(payload); err == nil {
			c.updateState(func(s *state) bool {
				isNewer := fetched.ClusterID == s.clusterMap.ClusterID && fetched.Version > s.clusterMap.Version
				s.clusterMap = fetched
				return isNewer
			})
		}
	})
}

// confirmCatalog returns the result of CheckCatalog once the client has a lease, or has looked for the next entry of
// the log within maxCatalogAge. It waits only after a pause of the process, or while pollLog is slow.
func (c *Client) confirmCatalog() error {
	for c.servers != nil && !c.HasLease() && c.CheckCatalog() == nil {
		validUntil, now := c.logCheckEnd.Load(), c.readClocks()
		if validUntil.isAfter(now, probeLeadTime) {
			break
		}
		probed := c.probes.DoChan("", func() (any, error) {
			c.probeNextEntry()
			return nil, nil
		})
		if validUntil.isAfter(now, 0) {
			break
		}
		<-probed
	}
	return c.CheckCatalog()
}

// probeNextEntry records that the log continues after the client's copy if one server has a marker of such an entry.
// That needs no quorum: applyLog refutes the marker of an unfinished write.
func (c *Client) probeNextEntry() {
	started, current := c.readClocks(), c.state.Load()
	var isBehind atomic.Bool
	var probes sync.WaitGroup
	for _, sequence := range []int64{current.catalog.LogSequence + 1, mirror.GetNextSeriesStart(current.catalog.LogSequence)} {
		probes.Go(func() {
			if c.hasMarker(current.clusterMap, object.FormatLogKey(sequence)) {
				isBehind.Store(true)
				c.recordKnownSequence(sequence)
			}
		})
	}
	if probes.Wait(); !isBehind.Load() {
		c.logCheckEnd.Store(started.addDuration(maxCatalogAge))
	}
}

// hasMarker asks the holders of key until one has a marker, protocol.CommitQuorum have none, or queryServers times out.
func (c *Client) hasMarker(m *placement.Map, key string) bool {
	partition := m.GetPartition(key)
	ctx, cancel := context.WithCancel(c.lifetime)
	defer cancel()
	var isFound atomic.Bool
	var replyCount atomic.Int32
	c.queryServers(ctx, m, m.Partitions[partition].Nodes[:], func(ctx context.Context, peer *rpc.Peer) {
		request := &protocol.ScanRequest{Partition: partition, Keys: []string{key}}
		reply, err := scanPartition(ctx, peer, m, request)
		// After a pause of the process, its connections fail at first.
		for ; err != nil; reply, err = scanPartition(ctx, peer, m, request) {
			if !sleep(ctx, minRetryDelay) {
				return
			}
		}
		if len(reply.Entries) > 0 && reply.Entries[0].State.Marker != nil {
			isFound.Store(true)
		}
		if isFound.Load() || replyCount.Add(1) >= protocol.CommitQuorum {
			cancel()
		}
	})
	return isFound.Load()
}

// queryServers calls query for each of ids at once, with a timeout of logPollInterval.
func (c *Client) queryServers(ctx context.Context, m *placement.Map, ids []protocol.NodeID, query func(context.Context, *rpc.Peer)) {
	ctx, cancel := context.WithTimeout(ctx, logPollInterval)
	defer cancel()
	var queries sync.WaitGroup
	for _, id := range ids {
		if node := m.GetNode(id); node != nil && c.servers != nil {
			queries.Go(func() { query(ctx, c.servers.GetPeer(uint32(id), node.Address)) })
		}
	}
	queries.Wait()
}

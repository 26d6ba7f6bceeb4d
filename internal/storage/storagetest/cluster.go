// Package storagetest runs storage servers inside a test process, with real RPC and real stores.
// It has no control plane and no repair, so a state that a test creates stays as it is.
package storagetest

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"ecstore/internal/base/fault"
	"ecstore/internal/base/security"
	"ecstore/internal/coordinator"
	"ecstore/internal/placement"
	"ecstore/internal/protocol"
	"ecstore/internal/rpc"
	"ecstore/internal/storage"
	"ecstore/internal/storage/engine"
	"ecstore/internal/testutil/testloop"
	"ecstore/internal/testutil/testnet"
	"ecstore/internal/testutil/virtualtime"
)

// Cluster is a set of servers that stop when the test ends. They use a network in memory in a body of
// virtualtime.Test, and TCP otherwise.
type Cluster struct {
	// Nodes[i] has the ID i+1.
	Nodes  []*Node
	Client *rpc.Client
	// ClientFaults applies to Client.
	ClientFaults *fault.Injector
	// WallClock, once set, replaces the wall clocks of all servers.
	WallClock atomic.Pointer[func() time.Time]

	t           testing.TB
	credentials *security.Credentials
	network     *testnet.Network
	clusterMap  atomic.Pointer[placement.Map]
}

// Node is one server with an in-memory disk.
type Node struct {
	// Server is nil while the node is stopped.
	*storage.Server
	ID     protocol.NodeID
	Faults *fault.Injector
	FS     vfs.FS
	// FlashDirectory and FlashQuotaBytes are the engine.Options of the next Start.
	FlashDirectory  string
	FlashQuotaBytes int64

	cluster   *Cluster
	transport *rpc.Server
}

// StartCluster starts nodeCount servers that are voters in all their partitions.
func StartCluster(t testing.TB, nodeCount, partitionCount int) *Cluster {
	return StartHosts(t, nodeCount, 1, partitionCount)
}

// StartHosts is StartCluster with a map that puts disksPerHost servers on each host, if that is more than 1.
func StartHosts(t testing.TB, nodeCount, disksPerHost, partitionCount int) *Cluster {
	c := &Cluster{t: t, credentials: security.GenerateCredentials(), network: virtualtime.GetNetwork(t)}
	entries := make([]placement.Node, nodeCount)
	for i := range entries {
		// Start replaces the address.
		entries[i] = placement.Node{Name: fmt.Sprintf("storage-%d", i), Address: fmt.Sprintf("127.0.0.1:%d", i+1), AdminAddress: fmt.Sprintf("127.0.0.2:%d", i+1)}
		if disksPerHost > 1 {
			entries[i].Host = fmt.Sprintf("host-%d", i/disksPerHost)
		}
	}
	clusterMap, err := placement.BuildMap(entries, partitionCount)
	require.NoError(t, err)
	c.SetMap(clusterMap)
	for _, entry := range clusterMap.Nodes {
		node := &Node{ID: entry.ID, Faults: fault.NewInjector(fault.Settings{}), FS: NewMemoryFS(), cluster: c}
		c.Nodes = append(c.Nodes, node)
		node.Start(protocol.ReplicaVoter)
		t.Cleanup(node.Stop)
	}
	c.ClientFaults = fault.NewInjector(fault.Settings{})
	c.Client = rpc.NewClient(rpc.ClientConfig{Name: "test", Credentials: c.credentials, Faults: c.ClientFaults, Dial: c.network.GetDialFunc()})
	t.Cleanup(c.Client.Close)
	return c
}

// GetMap returns the map that coordinators use.
func (c *Cluster) GetMap() *placement.Map { return c.clusterMap.Load() }

// SetMap replaces the map. Servers see it at their next PublishMap.
func (c *Cluster) SetMap(clusterMap *placement.Map) { c.clusterMap.Store(clusterMap) }

// NewCoordinator returns a view of the cluster for a proxy.
func (c *Cluster) NewCoordinator(timing protocol.Timing) *coordinator.Cluster {
	return coordinator.NewCluster(coordinator.Config{Client: c.Client, GetMap: c.GetMap, Timing: timing})
}

// GetHolder returns the node in one slot of the partition of key.
func (c *Cluster) GetHolder(key string, slot protocol.Slot) *Node {
	clusterMap := c.GetMap()
	return c.Nodes[clusterMap.Partitions[clusterMap.GetPartition(key)].Nodes[slot]-1]
}

// Start opens the node's disk, and serves on a new port that it enters in the map.
func (n *Node) Start(replicaState protocol.ReplicaState) {
	c := n.cluster
	clusterMap := c.GetMap().Clone()
	loops := testloop.Pool
	if c.network != nil {
		loops = nil
	}
	var err error
	n.Server, err = storage.Open(storage.Config{
		Identity:       storage.Identity{ClusterID: "test", Node: n.ID},
		PartitionCount: len(clusterMap.Partitions),
		Store: engine.Options{
			Directory: "store", FS: n.FS, Loops: loops, CacheBytes: 4 << 20, SegmentBytes: 4 << 20, FlashDirectory: n.FlashDirectory, FlashQuotaBytes: n.FlashQuotaBytes,
		},
		Faults:      n.Faults,
		GetWallTime: n.getWallTime,
	})
	require.NoError(c.t, err)
	n.PublishMap(clusterMap, replicaState)
	listener, err := c.network.Listen("127.0.0.1:0")
	require.NoError(c.t, err)
	n.transport = rpc.NewServer(rpc.ServerConfig{NodeID: uint32(n.ID), Credentials: c.credentials, Faults: n.Faults, Loops: loops}, clearingHandler{n.Server})
	go n.transport.Serve(listener)
	clusterMap.GetNode(n.ID).Address = listener.Addr().String()
	c.SetMap(clusterMap)
}

func (n *Node) getWallTime() time.Time {
	if clock := n.cluster.WallClock.Load(); clock != nil {
		return (*clock)()
	}
	return n.Faults.Now()
}

// Stop closes the server, if it runs.
func (n *Node) Stop() {
	if n.Server != nil {
		n.transport.Close()
		require.NoError(n.cluster.t, n.Close())
		n.Server = nil
	}
}

// PublishMap gives the server the assignments of clusterMap, with one replica state in all of them.
func (n *Node) PublishMap(clusterMap *placement.Map, replicaState protocol.ReplicaState) {
	for i, assignment := range clusterMap.Partitions {
		id := protocol.PartitionID(i)
		if slot, isHolder := assignment.FindSlot(n.ID); isHolder || n.GetPartition(id) != nil {
			n.PublishPartition(id, &protocol.Partition{Assignment: assignment, IsHolder: isHolder, Slot: slot, ReplicaState: replicaState})
		}
	}
}

// GetPeer returns the handle of Cluster.Client for the node.
func (n *Node) GetPeer() *rpc.Peer {
	return n.cluster.Client.GetPeer(uint32(n.ID), n.cluster.GetMap().GetNode(n.ID).Address)
}

// clearingHandler zeroes each payload when HandleBatch returns, so that a server which retains a part of it fails every time.
type clearingHandler struct{ *storage.Server }

// HandleBatch implements rpc.BatchHandler.
func (h clearingHandler) HandleBatch(requests []rpc.Request, replies *rpc.ReplyBatch) {
	h.Server.HandleBatch(requests, replies)
	for _, request := range requests {
		clear(request.Payload)
	}
}

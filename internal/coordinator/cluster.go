// Package coordinator drives the Operations of package protocol over RPC. It supplies what they
// leave out: routes, clocks, timers, and knowledge of which servers are slow.
package coordinator

import (
	"sync"
	"sync/atomic"
	"time"

	"ecstore/internal/base/prefetch"
	"ecstore/internal/placement"
	"ecstore/internal/protocol"
	"ecstore/internal/rpc"
)

// Config configures a Cluster.
type Config struct {
	// Client may be nil in a Cluster that contacts no server.
	Client *rpc.Client
	// GetMap returns the newest cluster map. It is called for every operation.
	GetMap func() *placement.Map
	Timing protocol.Timing
}

// Cluster is one process's view of the storage servers. It is safe for concurrent use, and does
// nothing while no operation runs.
type Cluster struct {
	config Config

	view      atomic.Pointer[view]
	viewMutex sync.Mutex
	// learned holds, by partition, the newest assignment from a reply. It keeps routes correct
	// while the control plane is down or late.
	learned []atomic.Pointer[protocol.Assignment]
	// lastExpiredDeadline is set by expireDeadlines.
	lastExpiredDeadline atomic.Int64

	latencies [trafficClassCount]latencyEstimate
	// readLatency covers classRead and classFetch together.
	readLatency   latencyEstimate
	recentLatency recentLatency
	hedges        hedgeBudget
	jitter        jitterDetector
	_             [prefetch.LineBytes]byte
	sampler       replySampler
	_             [prefetch.LineBytes]byte
	// overloadEnd is the uptime at which the last ReportOverload expires.
	overloadEnd atomic.Int64
	// hasJitter is the result of detectJitter.
	hasJitter atomic.Bool
	// spareVoteEnd is the uptime at which the last jitter no longer counts for NeedsSpareVotes.
	spareVoteEnd atomic.Int64
	// lagEnd is the latest Node.lagEnd, or 0 once that has passed.
	lagEnd atomic.Int64
	_      [prefetch.LineBytes]byte
	pieces pieceQueue
}

// view pairs a map with its nodes, which are created on first use and indexed by ID.
type view struct {
	clusterMap *placement.Map
	nodes      []atomic.Pointer[Node]
}

// getUptime reads the monotonic clock, which is that of the transport.
func getUptime() time.Duration { return rpc.ReadClock() }

// NewCluster returns a Cluster. config.GetMap must already return a map.
func NewCluster(config Config) *Cluster {
	cluster := &Cluster{config: config}
	cluster.view.Store(&view{})
	if config.Client != nil {
		config.Client.FollowReplyLatency(cluster.getBatchingLatency)
	}
	cluster.learned = make([]atomic.Pointer[protocol.Assignment], len(config.GetMap().Partitions))
	return cluster
}

// expireDeadlines keeps the operations in progress from sending further changes.
func (c *Cluster) expireDeadlines() {
	c.lastExpiredDeadline.Store(int64(getUptime() + c.config.Timing.Deadline))
}

// GetTiming returns the cluster's Timing.
func (c *Cluster) GetTiming() protocol.Timing { return c.config.Timing }

// GetMap returns the newest cluster map.
func (c *Cluster) GetMap() *placement.Map { return c.config.GetMap() }

func (c *Cluster) getView() *view {
	if current := c.view.Load(); current.clusterMap == c.config.GetMap() {
		return current
	}
	c.viewMutex.Lock()
	defer c.viewMutex.Unlock()
	previous, clusterMap := c.view.Load(), c.config.GetMap()
	if previous.clusterMap == clusterMap {
		return previous
	}
	next := &view{clusterMap, make([]atomic.Pointer[Node], len(clusterMap.Nodes)+1)}
	for id := range min(len(previous.nodes), len(next.nodes)) {
		if node := previous.nodes[id].Load(); node != nil && node.Peer.Address() == clusterMap.Nodes[id-1].Address {
			next.nodes[id].Store(node)
		}
	}
	c.view.Store(next)
	return next
}

// GetNode returns the server with the given ID, or nil if the map does not have it.
func (c *Cluster) GetNode(id protocol.NodeID) *Node { return c.findNode(c.getView(), id) }

func (c *Cluster) findNode(v *view, id protocol.NodeID) *Node {
	if id == 0 || int(id) >= len(v.nodes) {
		return nil
	}
	if node := v.nodes[id].Load(); node != nil {
		return node
	}
	peer := c.config.Client.GetPeer(uint32(id), v.clusterMap.GetNode(id).Address)
	v.nodes[id].CompareAndSwap(nil, newNode(c, peer))
	return v.nodes[id].Load()
}

// GetAssignment returns the newest known membership of partition. It must not be modified.
func (c *Cluster) GetAssignment(partition protocol.PartitionID) *protocol.Assignment {
	return c.findAssignment(c.config.GetMap(), partition)
}

func (c *Cluster) findAssignment(clusterMap *placement.Map, partition protocol.PartitionID) *protocol.Assignment {
	assignment := &clusterMap.Partitions[partition]
	if learned := c.learned[partition].Load(); learned != nil && learned.Epoch > assignment.Epoch {
		return learned
	}
	return assignment
}

// IsUnresponsive reports whether so many servers of key are silent that an operation which needs
// protocol.CommitQuorum of them will probably last until its deadline. It does not wait for a whole reply
// timeout, in which such operations can use up a memory budget (journal/review.md).
func (c *Cluster) IsUnresponsive(key string) bool {
	return c.needsAnyNode(key, func(node *Node) bool {
		return node.isSilentFor(rpc.LaneInteractive, c.config.Timing.GetReplyTimeout()/4)
	})
}

// IsLagging reports whether an operation that needs protocol.CommitQuorum servers of key has to wait for one that
// has recently owed a reply for minLag, and has not answered promptly since.
func (c *Cluster) IsLagging(key string) bool {
	lagEnd := c.lagEnd.Load()
	if lagEnd == 0 {
		return false
	}
	now := int64(getUptime())
	if now >= lagEnd {
		c.lagEnd.CompareAndSwap(lagEnd, 0)
		return false
	}
	return c.needsAnyNode(key, func(node *Node) bool {
		return now < node.lagEnd.Load() || node.hasCondition(conditionDown)
	})
}

// needsAnyNode reports whether every commit quorum of key has a server that matches or is unknown.
func (c *Cluster) needsAnyNode(key string, matches func(*Node) bool) bool {
	v, count := c.getView(), 0
	for _, id := range c.findAssignment(v.clusterMap, v.clusterMap.GetPartition(key)).Nodes {
		if node := c.findNode(v, id); node == nil || matches(node) {
			count++
		}
	}
	return count > protocol.MaxUnavailableSlots
}

// LearnAssignment routes later operations by assignment, unless a newer one is known.
func (c *Cluster) LearnAssignment(partition protocol.PartitionID, assignment *protocol.Assignment) {
	for {
		known := c.learned[partition].Load()
		if known != nil && known.Epoch >= assignment.Epoch || c.learned[partition].CompareAndSwap(known, assignment) {
			return
		}
	}
}

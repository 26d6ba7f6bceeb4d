package operator

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"ecstore/internal/control"
	"ecstore/internal/placement"
	"ecstore/internal/protocol"
	"ecstore/internal/rpc"
)

// maxConcurrentMapFetches bounds the memory of a restore.
const maxConcurrentMapFetches = 128

// mapDiscovery collects the maps of the storage servers for a restore.
type mapDiscovery struct {
	client *rpc.Client
	// movedNodes has the servers whose addresses differ from those in the maps.
	movedNodes []placement.Node
	// isAsked has the addresses that have been tried.
	isAsked map[serverAddress]bool

	// mutex guards the fields below while requests are running.
	mutex sync.Mutex
	// merged is nil before the first reply.
	merged   *placement.Map
	replied  nodeSet
	failures map[protocol.NodeID]error
}

type serverAddress struct {
	node    protocol.NodeID
	address string
}

// fetchMajorityMap returns the merged maps of the storage servers. fileMap may be of any age and from any history, so it
// supplies only the cluster ID and the first addresses.
func (o *Operator) fetchMajorityMap(ctx context.Context, fileMap *placement.Map, movedNodes []placement.Node) (*placement.Map, error) {
	servers := NewOperatorProber(o.credentials)
	defer servers.Close()
	d := &mapDiscovery{
		client: servers.GetClient(fileMap.ClusterID), movedNodes: movedNodes,
		isAsked: map[serverAddress]bool{}, replied: nodeSet{}, failures: map[protocol.NodeID]error{},
	}
	d.askServers(ctx, fileMap.Nodes)
	// A server that is newer than the file can be asked only if the operator has supplied its ID.
	d.askServers(ctx, slices.DeleteFunc(slices.Clone(movedNodes), func(node placement.Node) bool { return node.ID == 0 }))
	// A reply can name further servers.
	for hasNewServers := d.merged != nil; hasNewServers; {
		hasNewServers = d.askServers(ctx, d.merged.Nodes) > 0
	}
	if err := ctx.Err(); err != nil {
		return nil, err
	} else if d.merged == nil {
		return nil, d.newNoReplyError(fileMap)
	}
	quorum := &majority{maps: []*placement.Map{d.merged}, confirmLoss: o.ConfirmMajorityLoss}
	if !quorum.hasHolder(d.replied) {
		return nil, d.newNoReplyError(d.merged)
	} else if d.merged.IsExcludedBy(fileMap) {
		return nil, fmt.Errorf("the file has cluster_version=%d, and the servers that reply have only %d: start the other servers", fileMap.ClusterVersion, d.merged.ClusterVersion)
	}
	m, err := d.applyMovedAddresses()
	if err != nil {
		return nil, err
	}
	return m, quorum.require(d.replied, d.failures)
}

func (d *mapDiscovery) newNoReplyError(m *placement.Map) error {
	const remedies = "Start them. If they have other addresses, pass --nodes-file or restore a newer file. To load the file without them, pass --rehearsal"
	for _, node := range m.ListHolders() {
		if err := d.failures[node.ID]; err != nil {
			return fmt.Errorf("no server that holds a slot of cluster_id=%q replies (%s: %w). %s", m.ClusterID, node.Name, err, remedies)
		}
	}
	return fmt.Errorf("no server holds a slot of cluster_id=%q", m.ClusterID)
}

// askServers asks those of nodes that have not replied yet, unless it has tried their addresses. It returns their number.
func (d *mapDiscovery) askServers(ctx context.Context, nodes []placement.Node) int {
	var targets []placement.Node
	for _, node := range nodes {
		for _, moved := range d.movedNodes {
			if moved.Name == node.Name {
				node.Address = moved.Address
			}
		}
		target := serverAddress{node.ID, node.Address}
		if node.State != placement.StateRemoved && !d.replied[node.ID] && !d.isAsked[target] {
			d.isAsked[target] = true
			targets = append(targets, node)
		}
	}
	var requests errgroup.Group
	requests.SetLimit(maxConcurrentMapFetches)
	for _, node := range targets {
		requests.Go(func() error {
			d.askServer(ctx, &node)
			return nil
		})
	}
	_ = requests.Wait() // No request returns an error.
	return len(targets)
}

func (d *mapDiscovery) askServer(ctx context.Context, node *placement.Node) {
	// A map with a lower version than those so far can still have the later command.
	fetched, err := control.FetchMap(ctx, d.client, node, nil)
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.failures[node.ID] = err
	d.replied[node.ID] = err == nil
	if fetched != nil && d.merged != nil {
		d.merged = placement.MergeMaps(fetched, d.merged)
	} else if fetched != nil {
		d.merged = fetched
	}
}

// applyMovedAddresses returns the merged map, or the next version of it if a server has moved.
func (d *mapDiscovery) applyMovedAddresses() (*placement.Map, error) {
	var updates []NodeUpdate
	for _, moved := range d.movedNodes {
		updates = append(updates, NodeUpdate{Name: moved.Name, Apply: func(node *placement.Node) {
			node.Address, node.AdminAddress = moved.Address, moved.AdminAddress
		}})
	}
	m := d.merged.Clone()
	if err := applyNodeUpdates(m, updates); err != nil {
		return nil, err
	}
	if !m.HasSameContent(d.merged) {
		m.Version++
	}
	return m, nil
}

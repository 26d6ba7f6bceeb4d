package operator

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"ecstore/internal/base/format"
	"ecstore/internal/control/health"
	"ecstore/internal/placement"
	"ecstore/internal/protocol"
	"ecstore/internal/protocol/quorum"
	"ecstore/internal/rpc"
)

// After an accepted loss, the new holders learn keys only from the non-empty replicas that hold a slot. The checks of this file
// delay the acceptance while a readable disk has a marker that those lack.

// markerComparison names the servers of one partition whose markers are compared.
type markerComparison struct {
	// failing holds the non-empty replicas and first predecessors whose disks fail writes, and nonEmptyReplicas the working ones.
	failing, nonEmptyReplicas []protocol.NodeID
}

// newMarkerComparison returns the zero value if the working holders have a quorum, and thus every committed state.
func newMarkerComparison(cluster *health.Cluster, partition protocol.PartitionID) (c markerComparison) {
	p, assignment := &cluster.Partitions[partition], &cluster.Map.Partitions[partition]
	if quorum.HasCurrentQuorum(p.Voters&p.Counted, p.NonEmptyReplicas&p.Counted, true) {
		return c
	}
	for slot := range protocol.AllSlots.All() {
		id := assignment.Nodes[slot]
		if !p.NonEmptyReplicas.Contains(slot) {
			id = assignment.GetFirstPredecessor(slot).Node
		} else if p.Counted.Contains(slot) {
			c.nonEmptyReplicas = append(c.nonEmptyReplicas, id)
		}
		if id != 0 && cluster.Nodes[id-1].Condition == health.ConditionFailing {
			c.failing = append(c.failing, id)
		}
	}
	return c
}

// checkMarkers fails if a partition of loss has a state that only failing servers know.
func (p *Prober) checkMarkers(ctx context.Context, cluster *health.Cluster, loss *Loss) error {
	if loss.passedComparisons == nil {
		loss.passedComparisons = map[protocol.PartitionID]markerComparison{}
	}
	var names []string
	for _, partition := range loss.Partitions {
		c, passed, previousCount := newMarkerComparison(cluster, partition), loss.passedComparisons[partition], len(names)
		if slices.Equal(c.failing, passed.failing) && slices.Equal(c.nonEmptyReplicas, passed.nonEmptyReplicas) {
			continue
		}
		s := partitionScanner{m: cluster.Map, partition: partition, holderCount: len(c.nonEmptyReplicas)}
		for _, id := range c.nonEmptyReplicas {
			s.peers = append(s.peers, p.getNodePeer(cluster.Map, id))
		}
		for _, id := range c.failing {
			if isCovered, err := s.coversServer(ctx, p.getNodePeer(cluster.Map, id)); err != nil {
				return err
			} else if !isCovered {
				names = append(names, cluster.Nodes[id-1].Name)
			}
		}
		if len(names) == previousCount {
			loss.passedComparisons[partition] = c
		}
	}
	if len(names) == 0 {
		return nil
	}
	slices.Sort(names)
	return fmt.Errorf("accepting the loss would discard writes that only these failing servers know: %s. Stop one of them, copy its directory to a working disk, "+
		"start it there with the same name and address, and repeat this command. To give up those writes instead, stop all these servers", strings.Join(slices.Compact(names), " "))
}

func (p *Prober) getNodePeer(m *placement.Map, id protocol.NodeID) *rpc.Peer {
	return p.GetClient(m.ClusterID).GetPeer(uint32(id), m.GetNode(id).Address)
}

// coversServer reports whether s.peers together have every state of server, or a newer one.
func (s *partitionScanner) coversServer(ctx context.Context, server *rpc.Peer) (_ bool, err error) {
	// With the first epoch the server has no assignment to store, for which its disk would fail the listing.
	assignment := protocol.Assignment{Epoch: 1, Nodes: s.m.Partitions[s.partition].Nodes}
	for page := (&protocol.ScanReply{More: true, Next: protocol.ScanResume{Phase: protocol.ScanChanges}}); page.More; {
		request := &protocol.ScanRequest{Partition: s.partition, Assignment: assignment, ScanResume: page.Next, IsInspection: s.m.ClusterVersion >= format.Version4}
		if page, err = exchangeScan(ctx, server, request); err != nil {
			return false, err
		}
		if isCovered, err := s.coversEntries(ctx, page.Entries); !isCovered {
			return false, err
		}
	}
	return true, nil
}

func (s *partitionScanner) coversEntries(ctx context.Context, entries []protocol.ScanEntry) (bool, error) {
	keys := make([]string, len(entries))
	for index := range entries {
		keys[index] = entries[index].Key
	}
	reportsByKey, err := s.queryPeers(ctx, keys)
	if err != nil {
		return false, err
	}
	for index, reports := range reportsByKey {
		var known protocol.StateID
		// The peers may have reclaimed a tombstone, which matters only while one of them has a live version.
		state := &entries[index].State
		hasLiveVersion := state.IsLive()
		for _, report := range reports {
			known.Merge(&report.State.ID)
			hasLiveVersion = hasLiveVersion || report.State.IsLive()
		}
		if hasLiveVersion && !known.Covers(&state.ID) {
			return false, nil
		}
	}
	return true, nil
}

// isInheriting reports whether partition has no quorum, and a new holder that will become a non-empty replica with the markers of its predecessors.
func (p *Prober) isInheriting(ctx context.Context, cluster *health.Cluster, partition protocol.PartitionID) (bool, error) {
	state, assignment := &cluster.Partitions[partition], &cluster.Map.Partitions[partition]
	hasFailed := func(predecessor protocol.Predecessor) bool { return !cluster.Nodes[predecessor.Node-1].IsWorking() }
	for slot := range (assignment.Joining &^ state.NonEmptyReplicas).All() {
		first := assignment.GetFirstPredecessor(slot).Node
		if state.HasQuorum() || first == 0 || !cluster.Nodes[assignment.Nodes[slot]-1].IsWorking() || slices.ContainsFunc(assignment.ListPredecessors(slot), hasFailed) {
			continue
		}
		reply, err := scanPartition(ctx, p.getNodePeer(cluster.Map, first), cluster.Map, &protocol.ScanRequest{Partition: partition})
		if err != nil || reply.WasNonEmpty {
			return err == nil, err
		}
	}
	return false, nil
}

package operator

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"ecstore/internal/base/format"
	"ecstore/internal/base/security"
	"ecstore/internal/control"
	"ecstore/internal/control/health"
	"ecstore/internal/placement"
	"ecstore/internal/protocol"
	"ecstore/internal/rpc"
	"ecstore/internal/rpc/wire"
)

// A removed server can still have the only copies of fragments, and while it runs it can still vote. This file decides when
// the cluster may disregard one: its disk counts as lost only once an operator has confirmed that, and its slots are
// abandoned only once it has withdrawn its votes or has been declared stopped by that confirmation.

// FindSilentServers returns the removed holders and former holders that neither answer a ping within the deadline
// of a read nor report to the leader. The store of ListUnreadable, FindLoss and ReplaceHiddenRecords must fail
// its calls to them without waiting, because a read that times out does not establish a loss.
func (o *Operator) FindSilentServers(ctx context.Context, credentials *security.Credentials) ([]protocol.NodeID, error) {
	m, err := o.ReadMap(ctx)
	if err != nil {
		return nil, err
	}
	var removed []protocol.NodeID
	for index := range m.Partitions {
		for _, id := range health.ListServers(&m.Partitions[index]) {
			if m.GetNode(id).State == placement.StateRemoved && !slices.Contains(removed, id) {
				removed = append(removed, id)
			}
		}
	}
	if len(removed) == 0 {
		return nil, nil
	}
	prober := NewOperatorProber(credentials)
	defer prober.Close()
	pingContext, cancel := context.WithTimeout(ctx, protocol.DefaultTiming.Deadline)
	defer cancel()
	pingErrors := make([]error, len(m.Nodes))
	var pings sync.WaitGroup
	for _, id := range removed {
		pings.Go(func() {
			_, pingErrors[id-1] = prober.getNodePeer(m, id).Exchange(pingContext, rpc.LaneInteractive, rpc.Bytes(wire.AppendPing(nil)))
		})
	}
	pings.Wait()
	cluster, err := o.QueryCluster(ctx, credentials)
	if err != nil {
		return nil, err
	}
	return slices.DeleteFunc(removed, func(id protocol.NodeID) bool {
		return pingErrors[id-1] == nil || int(id) > len(cluster.Nodes) || cluster.Nodes[id-1].Status != nil
	}), nil
}

// listMissingServers returns the removed servers of partition whose fragments a scan cannot have counted. silent is from FindSilentServers.
func listMissingServers(cluster *health.Cluster, partition protocol.PartitionID, silent []protocol.NodeID) (nodes []*health.Node) {
	for _, id := range health.ListServers(&cluster.Map.Partitions[partition]) {
		node := &cluster.Nodes[id-1]
		if node.State == placement.StateRemoved && (node.Status == nil || slices.Contains(silent, id)) {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

// isDiskLost reports whether the disk of a missing server counts as lost. A map of version 3 cannot record the confirmation.
func isDiskLost(m *placement.Map, node *health.Node) bool {
	return node.IsAbandoned || m.ClusterVersion < format.Version4
}

// addSilentServers adds those of silent that partition lists and that are not yet abandoned. The partition has unreadableCount unreadable keys.
func (l *Loss) addSilentServers(cluster *health.Cluster, partition protocol.PartitionID, silent []protocol.NodeID, unreadableCount int) {
	hasSilentServer := false
	for _, node := range listMissingServers(cluster, partition, silent) {
		if node.IsAbandoned || !slices.Contains(silent, node.ID) {
			continue
		}
		hasSilentServer = true
		l.SilentServers = append(l.SilentServers, node.Name)
		if !isDiskLost(cluster.Map, node) && !slices.Contains(l.silentIDs, node.ID) {
			l.silentIDs = append(l.silentIDs, node.ID)
		}
	}
	if hasSilentServer {
		l.SilentServerObjects += unreadableCount
	}
	slices.Sort(l.SilentServers)
	l.SilentServers = slices.Compact(l.SilentServers)
}

// abandonSilentServers records in the map that the operator has given up loss.SilentServers. It fails if one of them
// has started since FindLoss, because the confirmation was for a stopped server.
func (o *Operator) abandonSilentServers(ctx context.Context, credentials *security.Credentials, loss *Loss) error {
	if len(loss.silentIDs) == 0 {
		return nil
	}
	cluster, err := o.QueryCluster(ctx, credentials)
	if err != nil {
		return err
	}
	for _, id := range loss.silentIDs {
		if node := &cluster.Nodes[id-1]; node.Status != nil {
			return fmt.Errorf("nothing was changed, because the removed server %s has started: repeat the command", node.Name)
		}
	}
	_, err = o.UpdateMap(ctx, func(m *placement.Map) error {
		for _, id := range loss.silentIDs {
			m.GetNode(id).IsAbandoned = true
		}
		return nil
	})
	return err
}

// withdrawVotes precedes the vote on next, which abandons slots of cluster.Map. That begins epochs without a join, so the
// servers without a slot in next could otherwise remain a quorum for a proxy with the old map. Servers of version 3 lack the message.
// record is control.Database.RecordWithdrawal.
func (p *Prober) withdrawVotes(ctx context.Context, cluster *health.Cluster, next *placement.Map, record func(context.Context, protocol.NodeID, control.Withdrawal) error) error {
	if cluster.Map.ClusterVersion < format.Version4 {
		return nil
	}
	calls, ctx := errgroup.WithContext(ctx)
	calls.SetLimit(maxConcurrentPromotions)
	for partition := range protocol.PartitionID(len(next.Partitions)) {
		previous, assignment := &cluster.Map.Partitions[partition], &next.Partitions[partition]
		if assignment.Epoch == previous.Epoch {
			continue
		}
		for _, id := range health.ListServers(previous) {
			node := &cluster.Nodes[id-1]
			isStopped := node.IsAbandoned && node.Status == nil
			if isStopped || slices.Contains(assignment.Nodes[:], id) {
				continue
			}
			calls.Go(func() error {
				if err := record(ctx, id, control.Withdrawal{Partition: partition, Epoch: previous.Epoch}); err != nil {
					return err
				}
				ctx, cancel := context.WithTimeout(ctx, scanTimeout)
				defer cancel()
				message := rpc.Bytes(wire.AppendWithdrawVotes(nil, partition, previous.Epoch))
				payload, err := p.getNodePeer(cluster.Map, id).Exchange(ctx, rpc.LaneInteractive, message)
				err = cmp.Or(err, wire.DecodeAcceptLossReply(payload))
				if err != nil {
					return fmt.Errorf("%s has not withdrawn its votes in partition %d, and was not confirmed as stopped; repeat the command: %w", node.Name, partition, err)
				}
				return nil
			})
		}
	}
	return calls.Wait()
}

package control

import (
	"context"
	"time"

	"go.etcd.io/etcd/client/v3/concurrency"

	"ecstore/internal/base/format"
	"ecstore/internal/control/nodeid"
	"ecstore/internal/placement"
	"ecstore/internal/protocol"
	"ecstore/internal/rpc"
)

const (
	// nodeAdditionLockPrefix, from cluster version 3 on, orders the additions of nodes, which would otherwise skip each other's IDs.
	nodeAdditionLockPrefix = "/v1/node-addition"
	// nodeAdditionTimeout includes the wait for that lock.
	nodeAdditionTimeout = 2 * time.Minute
)

// addNodes applies changes with IDs that it has reserved on the storage servers.
func (o *Operator) addNodes(ctx context.Context, changes NodeChanges) (*placement.Map, error) {
	if m, err := o.checkNodeChanges(ctx, changes); err != nil {
		return nil, err
	} else if m.ClusterVersion < format.Version3 {
		return o.updateNodes(ctx, changes.applyToMap)
	}
	ctx, cancel := context.WithTimeout(ctx, nodeAdditionTimeout)
	defer cancel()
	session, err := concurrency.NewSession(o.etcd, concurrency.WithContext(ctx), concurrency.WithTTL(registrationTTLSeconds))
	if err != nil {
		return nil, o.wrapError(err)
	}
	defer func() {
		// After a cancellation of ctx, session.Close would leave the lock until its lease expires.
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), requestTimeout)
		defer cancel()
		session.Orphan()
		_, _ = o.etcd.Revoke(ctx, session.Lease())
	}()
	if err := concurrency.NewMutex(session, nodeAdditionLockPrefix).Lock(ctx); err != nil {
		return nil, o.wrapError(err)
	}
	firstID, err := o.reserveNodeIDs(ctx, changes)
	if err != nil {
		return nil, err
	}
	return o.updateNodes(ctx, func(m *placement.Map) error {
		if err := m.SkipToNodeID(firstID); err != nil {
			return err
		}
		return changes.applyToMap(m)
	})
}

// checkNodeChanges returns the current map if changes can be applied to it, so that a refused command uses up no ID.
func (o *Operator) checkNodeChanges(ctx context.Context, changes NodeChanges) (*placement.Map, error) {
	return o.updateNodes(ctx, func(m *placement.Map) error { return changes.applyToMap(m.Clone()) })
}

func (o *Operator) reserveNodeIDs(ctx context.Context, changes NodeChanges) (protocol.NodeID, error) {
	m, err := o.checkNodeChanges(ctx, changes)
	if err != nil {
		return 0, err
	}
	servers := newOperatorProber(o.credentials)
	defer servers.close()
	return nodeid.ReserveRange(m, changes.Add, func(node placement.Node, message []byte) ([]byte, error) {
		ctx, cancel := context.WithTimeout(ctx, requestTimeout)
		defer cancel()
		return servers.getClient(m.ClusterID).GetPeer(uint32(node.ID), node.Address).Exchange(ctx, rpc.LaneRepair, rpc.Bytes(message))
	})
}

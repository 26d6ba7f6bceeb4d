package repair

import (
	"crypto/rand"
	"errors"
	mathrand "math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"ecstore/internal/base/format"
	"ecstore/internal/coordinator"
	"ecstore/internal/protocol"
	"ecstore/internal/protocol/change"
	"ecstore/internal/protocol/quorum"
	"ecstore/internal/rpc"
	"ecstore/internal/storage/expiry"
)

// maxOwnerProbes bounds the concurrent probes of FindOwnedPartitions.
const maxOwnerProbes = 32

// NewExpiry returns the expiry of this server, which shares the scheduler and the connections of s.
func (s *Service) NewExpiry(catalog expiry.Catalog) *expiry.Service {
	return expiry.NewService(expiry.Config{Store: s.store, Scheduler: s.scheduler, Catalog: catalog, Cluster: expiryCluster{s}, Logger: s.Server.GetLogger()})
}

// expiryCluster implements expiry.Cluster and change.Executor.
type expiryCluster struct{ *Service }

func (c expiryCluster) ReadClock(key string) (time.Time, error) {
	wallNanos, err := change.QueryReachedTime(c, key)
	return time.Unix(0, int64(wallNanos)), err
}

func (c expiryCluster) DeleteUnchanged(key string, expected protocol.StateID, ended *change.ReservedUpdates, permit protocol.Client) (isDeleted bool, _ error) {
	c.refreshSlowdown()
	options := change.WriteOptions{Origin: c.GetOrigin(), Condition: &change.Condition{
		DependsOnMetadata: true,
		EndedUpdates:      ended,
		Check: func(current *protocol.State, _ uint64) error {
			if current.ID != expected {
				return protocol.ErrPreconditionFailed
			}
			return nil
		},
	}}
	options.Origin.Client = permit
	rand.Read(options.Version[:])
	err := c.Execute(key, func(route quorum.Route) quorum.Operation { return change.NewConditionalChange(route, options) })
	if errors.Is(err, protocol.ErrPreconditionFailed) {
		return false, nil
	}
	return err == nil, err
}

func (c expiryCluster) Execute(key string, build func(quorum.Route) quorum.Operation) error {
	if err := c.Control.GetMap().ClusterVersion.Require(format.MinOperational, "expiry"); err != nil {
		return err
	}
	run := new(coordinator.Run)
	return run.Execute(build(run.Prepare(c.cluster, key, rpc.LaneRepair, coordinator.PurposeUpdate)))
}

func (c expiryCluster) GetOrigin() change.Origin {
	return change.Origin{UsesFormat4: c.Control.GetMap().ClusterVersion >= format.Version4}
}

func (expiryCluster) GenerateNonce() uint64 { return mathrand.Uint64() }

// FindOwnedPartitions sends one probe per peer. Servers that disagree about a peer scan a partition
// twice, or leave it to their next pass.
func (c expiryCluster) FindOwnedPartitions(rotation int64) []bool {
	var nonVoting sync.Map
	var probes errgroup.Group
	probes.SetLimit(maxOwnerProbes)
	for peer, request := range c.listPeerProbes() {
		probes.Go(func() error {
			reply := decodeScanReply(c.callPeer(peer, (*scanEncoder)(request), c.Timing.GetReplyTimeout()))
			if reply != nil && reply.Readiness != nil {
				nonVoting.Store(peer, reply.Readiness.NonVoting)
			}
			return nil
		})
	}
	_ = probes.Wait()
	owned := make([]bool, len(c.workers))
	for id, view := range c.listPartitions() {
		owned[id] = view.IsVoter()
		for slot := protocol.Slot((int64(id) + rotation) % protocol.SlotCount); owned[id] && slot != view.Slot; slot = (slot + 1) % protocol.SlotCount {
			if partitions, hasReplied := nonVoting.Load(view.Assignment.Nodes[slot]); hasReplied && !view.Assignment.Joining.Contains(slot) {
				_, owned[id] = slices.BinarySearch(partitions.([]protocol.PartitionID), id)
			}
		}
	}
	return owned
}

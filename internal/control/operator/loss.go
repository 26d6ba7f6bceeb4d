package operator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"ecstore/internal/base/format"
	"ecstore/internal/base/interruptible"
	"ecstore/internal/base/security"
	"ecstore/internal/control"
	"ecstore/internal/control/catalog"
	"ecstore/internal/control/catalog/mirror"
	"ecstore/internal/control/catalogdb"
	"ecstore/internal/control/health"
	"ecstore/internal/object"
	"ecstore/internal/placement"
	"ecstore/internal/protocol"
	"ecstore/internal/rpc"
	"ecstore/internal/rpc/wire"
)

const (
	maxConcurrentPromotions = 128
	maxDependentKeys        = 20
)

// lossTimeout bounds the wait for the partitions of an accepted loss to take writes.
const lossTimeout = 2 * time.Minute

// Loss is the part of a cluster that refuses writes until an operator gives up its lost disks.
type Loss struct {
	Partitions []protocol.PartitionID `json:"partitions"`
	// UnreadableObjects counts the objects of Partitions that the remaining servers know and cannot serve.
	UnreadableObjects int `json:"unreadable_objects"`
	// DependentObjects counts the readable objects of Partitions that have too few fragments without RequiredServers.
	DependentObjects int `json:"dependent_objects"`
	// DependentKeys names the first maxDependentKeys of them as BUCKET/KEY, or by the store key of a hidden record.
	DependentKeys []string `json:"dependent_keys,omitempty"`
	// RequiredServers names the running, removed servers of the partitions that have DependentObjects, in sorted order.
	RequiredServers []string `json:"required_servers,omitempty"`
	// SilentServers names, in sorted order, the removed servers that do not respond, and whose disks AcceptLoss declares lost. Each
	// belongs to one of Partitions, or to a partition with an unreadable object.
	SilentServers []string `json:"silent_servers,omitempty"`
	// SilentServerObjects counts the unreadable objects of the partitions of SilentServers.
	SilentServerObjects int `json:"silent_server_objects,omitempty"`
	// UnconfirmedPartitions holds the partitions that accept writes, and have unreadable keys whose latest write AcceptLoss has to confirm.
	UnconfirmedPartitions []protocol.PartitionID `json:"unconfirmed_partitions,omitempty"`
	// SkippedPartitions holds the partitions that refuse writes and have a server that is neither working nor removed.
	SkippedPartitions []protocol.PartitionID `json:"skipped_partitions,omitempty"`
	// SkipReason names those servers for the last of SkippedPartitions.
	SkipReason string `json:"skip_reason,omitempty"`
	// HiddenKeys holds the lost records of the catalog, of multipart uploads and of change feeds, which no S3 request can overwrite.
	HiddenKeys []string `json:"-"`
	// Catalog is set by FindCatalogLoss.
	Catalog *CatalogLoss `json:"catalog,omitempty"`

	// entryKeys holds the unreadable entries that their heads may replace. Their repair gives up nothing, and needs no confirmation.
	entryKeys []string
	// passedComparisons lets checkMarkers scan a partition again only if its servers have changed.
	passedComparisons map[protocol.PartitionID]markerComparison
	// silentIDs identifies the SilentServers that the map has to mark. The name of a removed server can be used again.
	silentIDs []protocol.NodeID
}

// IsEmpty reports whether there is nothing for an operator to confirm.
func (l *Loss) IsEmpty() bool {
	return len(l.Partitions)+len(l.UnconfirmedPartitions)+len(l.HiddenKeys)+len(l.silentIDs) == 0 && l.Catalog == nil
}

// FindLoss fails if it finds no loss only because servers are down that may return, or if a write is known only to failing servers.
// silent is from FindSilentServers.
func (o *Operator) FindLoss(ctx context.Context, credentials *security.Credentials, store object.Store, silent []protocol.NodeID) (*Loss, error) {
	cluster, err := o.QueryCluster(ctx, credentials)
	if err != nil {
		return nil, err
	}
	prober := NewOperatorProber(credentials)
	defer prober.Close()
	loss := &Loss{Partitions: []protocol.PartitionID{}}
	var errAwaited error
	for partition := range protocol.PartitionID(len(cluster.Partitions)) {
		if awaited := cluster.FormatAwaitedServers(partition); awaited != "" {
			if cluster.Partitions[partition].IsUnavailable() {
				loss.SkippedPartitions, loss.SkipReason = append(loss.SkippedPartitions, partition), describeAwaitedServers(partition, awaited)
				errAwaited = errors.New(loss.SkipReason)
			}
			continue
		}
		isBlocked, hasCaughtUp, unreadableCount := cluster.IsBlocked(partition), cluster.Partitions[partition].Voters == protocol.AllSlots, 0
		var dependentKeys []string
		err := prober.scanKeys(ctx, cluster, partition, store, func(key UnreadableKey) bool {
			isBlocked, unreadableCount = isBlocked || !key.HasQuorum && hasCaughtUp, unreadableCount+1
			if _, _, isObject := catalog.ParseKey(key.Key); !isObject && !object.IsEntryKey(key.Key) && (isBlocked || hasCaughtUp) && key.FragmentCount < protocol.DataFragmentCount {
				loss.HiddenKeys = append(loss.HiddenKeys, key.Key)
			}
			if key.IsCopyOfHead {
				loss.entryKeys = append(loss.entryKeys, key.Key)
			}
			return true
		}, func(key string) { dependentKeys = append(dependentKeys, key) })
		if err != nil && !errors.Is(err, errNoHolder) {
			return nil, err
		}
		if isBlocked {
			loss.Partitions, loss.UnreadableObjects = append(loss.Partitions, partition), loss.UnreadableObjects+unreadableCount
			loss.addDependentKeys(cluster, partition, dependentKeys)
		} else if unreadableCount > 0 && hasCaughtUp {
			if commitCount, err := prober.scanLostCommits(ctx, cluster, partition, true); err != nil {
				return nil, err
			} else if commitCount > 0 {
				loss.UnconfirmedPartitions = append(loss.UnconfirmedPartitions, partition)
			}
		}
		if isBlocked || unreadableCount > 0 {
			loss.addSilentServers(cluster, partition, silent, unreadableCount)
		}
	}
	if loss.IsEmpty() {
		return loss, errAwaited
	}
	if err := cluster.Map.ClusterVersion.Require(format.MinOperational, "accepting a loss"); err != nil {
		return loss, err
	}
	return loss, prober.checkMarkers(ctx, cluster, loss)
}

func (l *Loss) addDependentKeys(cluster *health.Cluster, partition protocol.PartitionID, keys []string) {
	if len(keys) == 0 {
		return
	}
	l.DependentObjects += len(keys)
	for _, key := range keys[:min(len(keys), maxDependentKeys-len(l.DependentKeys))] {
		if bucket, objectKey, isObject := catalog.ParseKey(key); isObject {
			key = bucket + "/" + objectKey
		}
		l.DependentKeys = append(l.DependentKeys, key)
	}
	for _, id := range health.ListServers(&cluster.Map.Partitions[partition]) {
		if node := &cluster.Nodes[id-1]; node.State == placement.StateRemoved && node.Status != nil {
			l.RequiredServers = append(l.RequiredServers, node.Name)
		}
	}
	slices.Sort(l.RequiredServers)
	l.RequiredServers = slices.Compact(l.RequiredServers)
}

// AcceptLoss returns once the partitions of loss take writes. It deletes no readable object, and can be repeated.
func (o *Operator) AcceptLoss(ctx context.Context, credentials *security.Credentials, loss *Loss) error {
	if err := o.HoldReplay(ctx, loss); err != nil {
		return err
	}
	if err := o.requireFeedRestart(ctx, loss); err != nil {
		return err
	}
	if err := o.abandonSilentServers(ctx, credentials, loss); err != nil {
		return err
	}
	prober := NewOperatorProber(credentials)
	defer prober.Close()
	var errPrevious error
	for deadline := time.Now().Add(lossTimeout); ; interruptible.Sleep(ctx, memberRetryDelay) {
		cluster, err := o.QueryCluster(ctx, credentials)
		if err != nil {
			return err
		}
		// A quorum of promoted non-empty replicas would not wait for the markers that a new holder inherits.
		var blocked, promotable []protocol.PartitionID
		var pendingCount int
		for _, partition := range loss.Partitions {
			isInheriting, err := prober.isInheriting(ctx, cluster, partition)
			if err != nil {
				return err
			}
			isBlocked := cluster.IsBlocked(partition)
			if isBlocked {
				blocked = append(blocked, partition)
			}
			if isBlocked && !isInheriting {
				promotable = append(promotable, partition)
			}
			if isBlocked || isInheriting {
				pendingCount++
			}
		}
		if pendingCount == 0 {
			if err := prober.confirmLostCommits(ctx, cluster, loss.UnconfirmedPartitions); err != nil {
				return err
			}
			return prober.promoteNonEmptyReplicas(ctx, cluster, loss.Partitions, func(p *health.Partition) protocol.SlotSet { return p.Voters })
		}
		if time.Now().After(deadline) {
			return errors.Join(fmt.Errorf("%d partitions still refuse writes after %s", pendingCount, lossTimeout), errPrevious)
		}
		if err := prober.checkMarkers(ctx, cluster, loss); err != nil {
			return err
		}
		m, err := o.abandonRemovedHolders(ctx, prober, cluster, blocked)
		errPrevious = err
		if err == errNotChosen {
			continue
		} else if err == nil && m.Version == cluster.Map.Version {
			err = prober.promoteNonEmptyReplicas(ctx, cluster, promotable, (*health.Partition).SelectNewNonEmptyReplicas)
		}
		if err != nil {
			return err
		}
	}
}

// ReplaceHiddenRecords follows AcceptLoss. It restarts the change feeds, writes the lost records of the catalog again from etcd, and
// the lost entries of current versions from their heads.
// It leaves those that store can read, which it could not try while their partitions had no quorum.
func (o *Operator) ReplaceHiddenRecords(ctx context.Context, store object.Store, log *mirror.Log, loss *Loss) error {
	return errors.Join(o.restartFeeds(ctx, store, loss), o.replaceCatalogRecords(ctx, store, log, loss), repairEntries(ctx, store, loss.entryKeys))
}

func (o *Operator) replaceCatalogRecords(ctx context.Context, store object.Store, log *mirror.Log, loss *Loss) error {
	if err := o.skipLostEntries(ctx, store, log, loss); err != nil {
		return err
	}
	current, err := o.ReadCatalog(ctx)
	if err == nil && current.IsReplayPending {
		return catalogdb.ErrReplayPending // The catalog may lack the changes of the lost records.
	}
	for index := 0; err == nil && index < len(loss.HiddenKeys); index++ {
		if isFeedKey(loss.HiddenKeys[index]) {
			continue
		}
		var isReadable bool
		isReadable, err = CheckReadable(ctx, store, loss.HiddenKeys[index])
		if err == nil && !isReadable {
			current, err = o.replaceLostRecord(ctx, log, loss.HiddenKeys[index], current)
		}
	}
	if err != nil {
		return err
	} else if err := o.FlushOutbox(ctx, log); err != nil {
		return err
	}
	return log.FillGaps(ctx, current.Catalog)
}

// replaceLostRecord returns the catalog, which is newer than current if key is the entry of its reservation.
func (o *Operator) replaceLostRecord(ctx context.Context, log *mirror.Log, key string, current *control.State) (_ *control.State, err error) {
	if r := current.Reservation; r != nil && key == object.FormatLogKey(r.Change.LogSequence) {
		if err = o.AbandonReservation(ctx, *r); err != nil {
			return nil, err
		} else if current, err = o.ReadCatalog(ctx); err != nil {
			return nil, err
		}
	}
	return current, log.ReplaceLostRecord(key, current.Catalog)
}

var errNotChosen = errors.New("the remaining holders have not chosen the next assignment: free space on those that `ecstore node list` shows as full")

// abandonRemovedHolders changes the map only if it is still that of cluster.
func (o *Operator) abandonRemovedHolders(ctx context.Context, prober *Prober, cluster *health.Cluster, partitions []protocol.PartitionID) (*placement.Map, error) {
	down, proposer := map[protocol.NodeID]bool{}, prober.NewProposer(ctx, cluster.Map, cluster)
	proposer.Abandoned, proposer.Full = map[protocol.NodeID]bool{}, cluster.FindFullNodes()
	for _, node := range cluster.Nodes {
		down[node.ID], proposer.Abandoned[node.ID] = !node.IsWorking(), !node.IsWorking() && node.State == placement.StateRemoved
	}
	return o.UpdateNodes(ctx, func(m *placement.Map) error {
		if m.Version != cluster.Map.Version {
			return nil
		}
		if err := m.AbandonRemovedHolders(partitions, down, proposer.Full); err != nil {
			return err
		}
		if err := prober.withdrawVotes(ctx, cluster, m, o.RecordWithdrawal); err != nil {
			return err
		}
		if proposer.ChooseAssignments(cluster.Map, m) > 0 {
			return errNotChosen
		}
		return nil
	})
}

// promoteNonEmptyReplicas sends wire.MessageAcceptLoss to the selected slots of each of partitions, once those cannot outvote a lost write.
func (p *Prober) promoteNonEmptyReplicas(ctx context.Context, cluster *health.Cluster, partitions []protocol.PartitionID, selectSlots func(*health.Partition) protocol.SlotSet) error {
	if err := p.confirmLostCommits(ctx, cluster, partitions); err != nil {
		return err
	}
	var calls errgroup.Group
	calls.SetLimit(maxConcurrentPromotions)
	for _, partition := range partitions {
		assignment := &cluster.Map.Partitions[partition]
		for slot := range selectSlots(&cluster.Partitions[partition]).All() {
			calls.Go(func() error {
				ctx, cancel := context.WithTimeout(ctx, lossTimeout)
				defer cancel()
				node := cluster.Map.GetNode(assignment.Nodes[slot])
				peer := p.GetClient(cluster.Map.ClusterID).GetPeer(uint32(node.ID), node.Address)
				payload, err := peer.Exchange(ctx, rpc.LaneRepair, rpc.Bytes(wire.AppendAcceptLoss(nil, partition, assignment.Epoch)))
				if err = cmp.Or(err, wire.DecodeAcceptLossReply(payload)); err != nil {
					return fmt.Errorf("accept the loss in partition %d on %s: %w", partition, node.Name, err)
				}
				return nil
			})
		}
	}
	return calls.Wait()
}

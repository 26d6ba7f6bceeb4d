package member

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"ecstore/internal/base/interruptible"
	"ecstore/internal/control"
	"ecstore/internal/control/operator"
	"ecstore/internal/control/succession"
	"ecstore/internal/placement"
	"ecstore/internal/protocol"
)

const (
	// maxReportsPerStep stays below etcd's limit of operations in a transaction.
	maxReportsPerStep = 1000
	// stepIntervalPerNode spaces map versions, each of which every process must apply.
	stepIntervalPerNode = 2 * time.Millisecond
)

// controller advances membership while its member leads etcd. Every change is a compare-and-swap
// of the map, so a deposed leader that is still running cannot break an invariant.
type controller struct {
	control.Database
	monitor *monitor
	fence   *generationFence
	// recoveredPartitions is the state of succession.Proposer.RecoverPendingVotes since the start or the latest pause.
	recoveredPartitions map[protocol.PartitionID]bool
}

// run returns when ctx ends.
func (c *controller) run(ctx context.Context) {
	events := make(chan struct{}, 1)
	go forwardEvents(ctx, c.Database, control.ReportPrefix, events)
	go forwardEvents(ctx, c.Database, control.ClusterPrefix, events)
	for {
		m, err := c.runStep(ctx)
		if err != nil {
			if !errors.Is(err, control.ErrNotInitialized) && ctx.Err() == nil {
				slog.Warn("membership step failed", "error", err)
			}
			if !interruptible.Sleep(ctx, time.Second) {
				return
			}
			continue
		}
		interruptible.Sleep(ctx, time.Duration(len(m.Nodes))*stepIntervalPerNode)
		select {
		case <-ctx.Done():
			return
		case <-events:
		case <-c.monitor.observed:
		}
	}
}

func forwardEvents(ctx context.Context, d control.Database, prefix string, events chan<- struct{}) {
	for {
		for range d.Etcd.Watch(ctx, prefix, clientv3.WithPrefix(), clientv3.WithCreatedNotify()) {
			control.Notify(events)
		}
		if !interruptible.Sleep(ctx, time.Second) {
			return
		}
	}
}

// runStep applies the servers' reports and the latest observation of the monitor, and returns the map.
func (c *controller) runStep(ctx context.Context) (*placement.Map, error) {
	latest := c.monitor.latest.Load()
	m, err := c.ReadMap(ctx)
	if err != nil || latest == nil {
		return m, err
	}
	// The servers were probed before the read, so a newer map is not from this control plane's history.
	if operator.FindNewestMapVersion(latest.cluster.Nodes) > m.Version {
		return m, c.fence.checkServers(ctx, c.Database, c.monitor.prober, m, latest.cluster.Nodes)
	}
	// Without a majority, the control plane may be outdated, and its steps would make its map look newer than that of the servers.
	if !operator.HasRepliesOfMajority(m, latest.cluster.Nodes) {
		return m, nil
	}
	settings, err := c.ReadSettings(ctx)
	if err != nil || settings.MembershipPaused {
		c.recoveredPartitions = nil
		return m, err
	}
	if c.recoveredPartitions == nil {
		c.recoveredPartitions = map[protocol.PartitionID]bool{}
	}
	reports, deletions, err := c.readReports(ctx)
	if err != nil {
		return nil, err
	}
	m, err = c.UpdateMap(ctx, func(m *placement.Map) (err error) {
		applyReports(m, reports)
		base := m.Clone()
		proposer := c.monitor.prober.NewProposer(ctx, base, latest.cluster)
		if proposer.Pending, err = openPendingVotes(ctx, c.Database, m.Version); err != nil {
			return err
		}
		proposer.RecoverPendingVotes(m, c.recoveredPartitions)
		if proposer.CompletePendingVotes(m) > 0 {
			return nil
		}
		latest.cluster.AdvanceMap(m, &latest.liveness, settings.DeadServerTimeout)
		if revertedCount := proposer.ChooseAssignments(base, m); revertedCount > 0 {
			slog.Warn("postponing new epochs that the holders have not chosen", "partition_count", revertedCount)
		}
		proposer.Pending.PostponeRemovals(base, m)
		m.ExpireMaintenance(time.Now())
		return nil
	}, deletions...)
	return m, err
}

// openPendingVotes returns a record that can be stored only while the map has mapVersion. No vote can thus begin
// for a server whose drain has been committed since.
func openPendingVotes(ctx context.Context, d control.Database, mapVersion uint64) (*succession.PendingVotes, error) {
	pending, err := operator.ReadPendingVotes(ctx, d)
	if err != nil {
		return nil, err
	}
	pending.Store = func(record []byte) error {
		_, err := d.UpdateValue(ctx, control.MapVersionKey, control.ErrNotInitialized, func(value []byte) ([]clientv3.Op, error) {
			identity, err := control.DecodeJSON[control.MapIdentity]([]byte(control.MapVersionKey), value)
			if err == nil && identity.Version != mapVersion {
				err = fmt.Errorf("the map version has changed from %d to %d", mapVersion, identity.Version)
			}
			return []clientv3.Op{clientv3.OpPut(control.PendingVotesKey, string(record))}, err
		})
		return err
	}
	return pending, nil
}

// readReports returns pending reports and the operations that delete them.
func (c *controller) readReports(ctx context.Context) (reports []*control.Report, deletions []clientv3.Op, err error) {
	response, err := c.ReadKeys(ctx, control.ReportPrefix, clientv3.WithPrefix(), clientv3.WithLimit(maxReportsPerStep))
	if err != nil {
		return nil, nil, err
	}
	for _, entry := range response.Kvs {
		deletions = append(deletions, clientv3.OpDelete(string(entry.Key)))
		if message, err := control.DecodeJSON[control.Report](entry.Key, entry.Value); err != nil {
			slog.Warn("discarding a report", "error", err)
		} else {
			reports = append(reports, message)
		}
	}
	return reports, deletions, nil
}

func applyReports(m *placement.Map, reports []*control.Report) {
	for _, message := range reports {
		for _, entry := range message.Joined {
			m.MarkJoined(message.Node, entry.Partition, entry.Epoch)
		}
		for _, entry := range message.Clean {
			m.MarkClean(message.Node, entry.Partition, entry.Epoch)
		}
		for _, entry := range message.Copied {
			m.MarkCopied(message.Node, entry.Partition, entry.Epoch)
		}
	}
}

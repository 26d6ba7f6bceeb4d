package control

import (
	"context"
	"errors"
	"log/slog"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"ecstore/internal/control/succession"
	"ecstore/internal/placement"
)

const (
	// maxReportsPerStep stays below etcd's limit of operations in a transaction.
	maxReportsPerStep = 1000
	// stepIntervalPerNode spaces map versions, each of which every process must apply.
	stepIntervalPerNode = 2 * time.Millisecond
	// pendingVotesKey holds succession.PendingVotes.Record, from cluster version 3 on.
	pendingVotesKey = "/v1/pending-votes"
)

// controller advances membership while its member leads etcd. Every change is a compare-and-swap
// of the map, so a deposed leader that is still running cannot break an invariant.
type controller struct {
	database
	monitor *monitor
	fence   *generationFence
}

// run returns when ctx ends.
func (c *controller) run(ctx context.Context) {
	events := make(chan struct{}, 1)
	go c.forwardEvents(ctx, reportPrefix, events)
	go c.forwardEvents(ctx, clusterPrefix, events)
	for {
		m, err := c.runStep(ctx)
		if err != nil {
			if !errors.Is(err, ErrNotInitialized) && ctx.Err() == nil {
				slog.Warn("membership step failed", "error", err)
			}
			if !sleep(ctx, time.Second) {
				return
			}
			continue
		}
		sleep(ctx, time.Duration(len(m.Nodes))*stepIntervalPerNode)
		select {
		case <-ctx.Done():
			return
		case <-events:
		case <-c.monitor.observed:
		}
	}
}

func (d database) forwardEvents(ctx context.Context, prefix string, events chan<- struct{}) {
	for {
		for range d.etcd.Watch(ctx, prefix, clientv3.WithPrefix(), clientv3.WithCreatedNotify()) {
			notify(events)
		}
		if !sleep(ctx, time.Second) {
			return
		}
	}
}

// runStep applies the servers' reports and the latest observation of the monitor, and returns the map.
func (c *controller) runStep(ctx context.Context) (*placement.Map, error) {
	latest := c.monitor.latest.Load()
	m, err := c.readMap(ctx)
	if err != nil || latest == nil {
		return m, err
	}
	// The servers were probed before the read, so a newer map is not from this control plane's history.
	if newest := findNewestMapVersion(latest.cluster.Nodes); newest > m.Version {
		return m, c.fence.checkGeneration(ctx, c.database, m.ClusterID, newest, false)
	}
	settings, err := c.readSettings(ctx)
	if err != nil || settings.MembershipPaused {
		return m, err
	}
	reports, deletions, err := c.readReports(ctx)
	if err != nil {
		return nil, err
	}
	m, err = c.updateMap(ctx, func(m *placement.Map) (err error) {
		applyReports(m, reports)
		base := m.Clone()
		proposer := c.monitor.prober.newProposer(ctx, base, latest.cluster)
		if proposer.Pending, err = c.readPendingVotes(ctx); err != nil || proposer.CompletePendingVotes(m, latest.cluster.MayBeWorking) > 0 {
			return err
		}
		latest.cluster.AdvanceMap(m, &latest.liveness, settings.DeadServerTimeout)
		if revertedCount := proposer.ChooseAssignments(base, m); revertedCount > 0 {
			slog.Warn("postponing new epochs that the holders have not chosen", "partition_count", revertedCount)
		}
		m.ExpireMaintenance(time.Now())
		return nil
	}, deletions...)
	return m, err
}

func (d database) readPendingVotes(ctx context.Context) (*succession.PendingVotes, error) {
	response, err := d.readKeys(ctx, pendingVotesKey)
	if err != nil {
		return nil, err
	}
	pending := &succession.PendingVotes{Store: func(record []byte) error {
		_, err := d.commit(ctx, nil, clientv3.OpPut(pendingVotesKey, string(record)))
		return err
	}}
	if len(response.Kvs) > 0 {
		pending.Record = response.Kvs[0].Value
	}
	return pending, nil
}

// readReports returns pending reports and the operations that delete them.
func (c *controller) readReports(ctx context.Context) (reports []*report, deletions []clientv3.Op, err error) {
	response, err := c.readKeys(ctx, reportPrefix, clientv3.WithPrefix(), clientv3.WithLimit(maxReportsPerStep))
	if err != nil {
		return nil, nil, err
	}
	for _, entry := range response.Kvs {
		deletions = append(deletions, clientv3.OpDelete(string(entry.Key)))
		if message, err := decodeJSON[report](entry.Key, entry.Value); err != nil {
			slog.Warn("discarding a report", "error", err)
		} else {
			reports = append(reports, message)
		}
	}
	return reports, deletions, nil
}

func applyReports(m *placement.Map, reports []*report) {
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

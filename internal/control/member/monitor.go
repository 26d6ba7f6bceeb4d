package member

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"ecstore/internal/base/interruptible"
	"ecstore/internal/control"
	"ecstore/internal/control/catalogdb"
	"ecstore/internal/control/health"
	"ecstore/internal/control/operator"
	"ecstore/internal/control/usage"
	"ecstore/internal/placement"
	"ecstore/internal/protocol"
)

const (
	// probeIntervalPerNode bounds the monitor's probes to 200 per second.
	probeIntervalPerNode = 5 * time.Millisecond
	minProbeInterval     = time.Second
	idleProbeInterval    = 15 * time.Second
)

// observation is the immutable result of one of the monitor's rounds.
type observation struct {
	cluster  *health.Cluster
	summary  health.Summary
	liveness health.Liveness
}

// monitor probes the storage servers while its member leads, for the controller and the metrics.
type monitor struct {
	catalogdb.DB
	prober *operator.Prober
	// latest is nil before the first round.
	latest atomic.Pointer[observation]
	// usage is nil unless the latest attempt to collect it has succeeded.
	usage atomic.Pointer[usage.Report]
	// observed receives a value after each round.
	observed chan struct{}
}

// run returns when ctx ends.
func (m *monitor) run(ctx context.Context) {
	changes := make(chan struct{}, 1)
	go forwardEvents(ctx, m.DB.Database, control.ClusterPrefix, changes)
	for ctx.Err() == nil {
		clusterMap, err := m.ReadMap(ctx)
		settings, settingsErr := m.ReadSettings(ctx)
		if errors.Join(err, settingsErr) != nil {
			interruptible.Sleep(ctx, time.Second) // The controller logs the same error.
			continue
		}
		minInterval := max(minProbeInterval, time.Duration(len(clusterMap.Nodes))*probeIntervalPerNode)
		var period time.Duration
		// Reports are frequent and costly only while there are backlogs.
		if previous := m.latest.Load(); previous != nil && previous.summary.DegradedPartitions > 0 {
			period = minInterval / 2
		}
		next := m.runRound(ctx, clusterMap, period)
		interruptible.Sleep(ctx, minInterval-period)
		select {
		case <-ctx.Done():
		case <-changes:
		case <-time.After(next.getMaxInterval(settings.DeadServerTimeout) - minInterval):
		}
	}
}

func (m *monitor) runRound(ctx context.Context, clusterMap *placement.Map, period time.Duration) *observation {
	cluster := health.Assess(clusterMap, m.prober.ProbeInTurn(ctx, clusterMap, period))
	previous := cmp.Or(m.latest.Load(), &observation{cluster: new(health.Cluster)})
	next := &observation{cluster, cluster.Summarize(), previous.liveness}
	next.liveness.Observe(clusterMap, func(id protocol.NodeID) health.Condition { return cluster.Nodes[id-1].Condition }, time.Since(control.ProcessStart))
	if ctx.Err() == nil {
		next.logChanges(previous)
		m.latest.Store(next)
		control.Notify(m.observed)
	}
	return next
}

func (o *observation) logChanges(previous *observation) {
	for index, before := range previous.cluster.Nodes[:min(len(previous.cluster.Nodes), len(o.cluster.Nodes))] {
		if node := &o.cluster.Nodes[index]; node.Condition != before.Condition || node.State != before.State {
			slog.Info("a server has changed", "node", node.Name, "state", node.State, "condition", node.Condition, "error", node.Error)
		}
	}
	if o.liveness.IsSuspended() && !previous.liveness.IsSuspended() {
		slog.Warn("automatic replacement is suspended", "down_count", o.summary.DownNodes)
	}
}

// getMaxInterval returns the time until the next round if the map and the settings do not change.
func (o *observation) getMaxInterval(deadServerTimeout time.Duration) time.Duration {
	isChanging := o.summary.PendingMoves+o.summary.DegradedPartitions > 0 || slices.ContainsFunc(o.cluster.Nodes, func(node health.Node) bool {
		return node.State == placement.StateDraining || node.State == placement.StateActive && !node.IsWorking()
	})
	switch {
	case isChanging:
		return 0
	case deadServerTimeout == 0:
		return idleProbeInterval
	}
	return min(idleProbeInterval, deadServerTimeout/10)
}

// usageInterval is how often the leader refreshes the usage in its metrics.
const usageInterval = 30 * time.Second

// refreshUsage keeps m.usage current until ctx ends. A failure clears it, so that no metric is older than one round.
func (m *monitor) refreshUsage(ctx context.Context) {
	for interruptible.Sleep(ctx, usageInterval) {
		var report *usage.Report
		if latest := m.latest.Load(); latest != nil {
			report, _ = operator.CollectUsage(ctx, m.DB, m.prober, latest.cluster.Map)
		}
		m.usage.Store(report)
	}
}

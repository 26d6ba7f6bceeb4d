package control

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"ecstore/internal/control/health"
	"ecstore/internal/placement"
	"ecstore/internal/protocol"
)

const (
	// maxReportsPerStep stays below etcd's limit of operations in a transaction.
	maxReportsPerStep = 1000
	// stepIntervalPerNode spaces map versions, each of which every process must apply.
	stepIntervalPerNode = 2 * time.Millisecond
	// probeIntervalPerNode bounds probes to 200 per second while membership is changing.
	probeIntervalPerNode = 5 * time.Millisecond
	minProbeInterval     = time.Second
	idleProbeInterval    = 30 * time.Second
)

// controller advances membership while its member leads etcd. Every change is a compare-and-swap
// of the map, so a deposed leader that is still running cannot break an invariant.
type controller struct {
	database
	liveness        health.Liveness
	probeTime       time.Time
	probedNodeCount int
	// observe receives the result of each step.
	observe func(*placement.Map, *health.Liveness)
}

// run returns when ctx ends.
func (c *controller) run(ctx context.Context) {
	events := make(chan struct{}, 1)
	go c.forwardEvents(ctx, reportPrefix, events)
	go c.forwardEvents(ctx, clusterPrefix, events)
	for {
		m, timeout, err := c.runStep(ctx)
		if err != nil {
			if !errors.Is(err, ErrNotInitialized) && ctx.Err() == nil {
				slog.Warn("membership step failed", "error", err)
			}
			if !sleep(ctx, time.Second) {
				return
			}
			continue
		}
		c.observe(m, &c.liveness)
		sleep(ctx, time.Duration(len(m.Nodes))*stepIntervalPerNode)
		select {
		case <-ctx.Done():
			return
		case <-events:
		case <-time.After(c.getPollInterval(m, timeout)):
		}
	}
}

func (c *controller) forwardEvents(ctx context.Context, prefix string, events chan<- struct{}) {
	for {
		for range c.etcd.Watch(ctx, prefix, clientv3.WithPrefix(), clientv3.WithCreatedNotify()) {
			notify(events)
		}
		if !sleep(ctx, time.Second) {
			return
		}
	}
}

func getProbeInterval(m *placement.Map) time.Duration {
	return max(minProbeInterval, time.Duration(len(m.Nodes))*probeIntervalPerNode)
}

// getPollInterval returns the time until the next step if no event arrives.
func (c *controller) getPollInterval(m *placement.Map, deadServerTimeout time.Duration) time.Duration {
	isChanging := len(m.Moves) > 0 || slices.ContainsFunc(m.Nodes, func(node placement.Node) bool {
		return node.State == placement.StateDraining || c.liveness.IsDown(node.ID) && node.State == placement.StateActive
	})
	switch {
	case isChanging:
		return getProbeInterval(m)
	case deadServerTimeout == 0:
		return idleProbeInterval
	}
	return max(getProbeInterval(m), min(idleProbeInterval, deadServerTimeout/10))
}

// runStep probes the servers if that is due, applies their reports and advances the map. It returns
// the map and the dead-server timeout.
func (c *controller) runStep(ctx context.Context) (*placement.Map, time.Duration, error) {
	m, err := c.readMap(ctx)
	if err != nil {
		return nil, 0, err
	}
	if time.Since(c.probeTime) >= getProbeInterval(m) || len(m.Nodes) != c.probedNodeCount {
		versions := probeNodes(ctx, m)
		c.liveness.Observe(m, func(id protocol.NodeID) bool { return versions[id] != 0 }, time.Since(processStart))
		c.probeTime, c.probedNodeCount = time.Now(), len(m.Nodes)
	}
	settings, err := c.readSettings(ctx)
	if err != nil || settings.MembershipPaused {
		return m, 0, err
	}
	reports, deletions, err := c.readReports(ctx)
	if err != nil {
		return nil, 0, err
	}
	m, err = c.updateMap(ctx, func(m *placement.Map) error {
		applyReports(m, reports)
		m.Advance(c.liveness.UpdateNodeStates(m, settings.DeadServerTimeout))
		return nil
	}, deletions...)
	return m, settings.DeadServerTimeout, err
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
		for _, entry := range message.Copied {
			m.MarkCopied(message.Node, entry.Partition, entry.Epoch)
		}
	}
}

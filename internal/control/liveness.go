package control

import (
	"context"
	"log/slog"
	"time"

	"golang.org/x/sync/errgroup"

	"ecstore/internal/base/admin"
	"ecstore/internal/placement"
	"ecstore/internal/protocol"
)

const (
	probeTimeout     = 3 * time.Second
	probeConcurrency = 128
)

// runConcurrently calls task for each index below count, probeConcurrency at a time.
func runConcurrently(count int, task func(index int)) {
	var group errgroup.Group
	group.SetLimit(probeConcurrency)
	for index := range count {
		group.Go(func() error {
			task(index)
			return nil
		})
	}
	group.Wait()
}

// probeNodes returns the map version of each node, indexed by protocol.NodeID, or 0 if it is down.
func probeNodes(ctx context.Context, m *placement.Map) []uint64 {
	versions, slotCounts := make([]uint64, len(m.Nodes)+1), m.CountSlots()
	runConcurrently(len(m.Nodes), func(index int) {
		node := &m.Nodes[index]
		if node.State == placement.StateRemoved && slotCounts[node.ID] == 0 {
			return
		}
		ctx, cancel := context.WithTimeout(ctx, probeTimeout)
		defer cancel()
		if version, err := admin.GetMapVersion(ctx, node.AdminAddress, node.Name); err == nil {
			versions[node.ID] = version
		}
	})
	return versions
}

// getMaxDownCount returns how many slot holders may be down while dead ones are still replaced.
// More than that is a network or power fault, which rebuilding would only make worse.
func getMaxDownCount(nodeCount int) int { return max(2, nodeCount/20) }

// liveness is what one leader has observed. It is not stored, so every timeout starts again after
// an election or a restart of the control plane.
type liveness struct {
	probeTime time.Time
	// probedNodeCount is the number of nodes at probeTime.
	probedNodeCount int
	downSince       map[protocol.NodeID]time.Time
	// suspended is set while too many servers are down for automatic replacement.
	suspended bool
}

// recordProbe takes the result of probeNodes.
func (l *liveness) recordProbe(m *placement.Map, versions []uint64, now time.Time) {
	downSince := make(map[protocol.NodeID]time.Time)
	slotCounts := m.CountSlots()
	holderCount, downHolderCount := 0, 0
	for _, node := range m.Nodes {
		holdsSlots := min(slotCounts[node.ID], 1)
		holderCount += holdsSlots
		if versions[node.ID] != 0 {
			continue
		}
		downHolderCount += holdsSlots
		// Time spent in a large outage does not count, or its last servers to return would be replaced.
		if since, wasDown := l.downSince[node.ID]; wasDown && !l.suspended {
			downSince[node.ID] = since
		} else {
			downSince[node.ID] = now
		}
	}
	suspended := downHolderCount > getMaxDownCount(holderCount)
	if suspended && !l.suspended {
		slog.Warn("automatic replacement is suspended", "down_count", downHolderCount, "limit", getMaxDownCount(holderCount))
	}
	*l = liveness{probeTime: now, probedNodeCount: len(m.Nodes), downSince: downSince, suspended: suspended}
}

// countPartitionsBySlots returns the number of partitions for each number of available slots.
func (l *liveness) countPartitionsBySlots(m *placement.Map) []int {
	partitionCounts := make([]int, protocol.SlotCount+1)
	for _, assignment := range m.Partitions {
		missing := assignment.Joining
		for slot, id := range assignment.Nodes {
			if _, isDown := l.downSince[id]; isDown {
				missing.Add(protocol.Slot(slot))
			}
		}
		partitionCounts[protocol.SlotCount-missing.Count()]++
	}
	return partitionCounts
}

// updateNodeStates marks nodes as dead or as active again, and returns those that count as down.
func (l *liveness) updateNodeStates(m *placement.Map, timeout time.Duration) map[protocol.NodeID]bool {
	down := make(map[protocol.NodeID]bool)
	for index := range m.Nodes {
		node := &m.Nodes[index]
		since, isDown := l.downSince[node.ID]
		down[node.ID] = isDown || index >= l.probedNodeCount
		expired := isDown && !l.suspended && timeout > 0 && l.probeTime.Sub(since) >= timeout
		previousState := node.State
		switch {
		case expired && node.State == placement.StateActive:
			node.State = placement.StateDead
		case expired && node.State == placement.StateDraining:
			node.State = placement.StateRemoved
		case !down[node.ID] && node.State == placement.StateDead:
			node.State = placement.StateActive
		}
		if node.State != previousState {
			slog.Warn("changing node state", "node", node.Name, "state", node.State)
		}
	}
	return down
}

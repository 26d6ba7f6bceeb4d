// Package health is the cluster's one model of redundancy: which servers work, what each can serve
// and store, and what follows for every partition. It performs no I/O and reads no clock.
package health

import (
	"time"

	"ecstore/internal/placement"
	"ecstore/internal/protocol"
)

// getMaxDownCount returns how many slot holders may be down while dead ones are still replaced.
// More than that is a network or power fault, which rebuilding would only make worse.
func getMaxDownCount(holderCount int) int { return max(2, holderCount/20) }

// Liveness decides which servers are dead, from what one leader has observed. It is not stored, so
// every timeout starts again after an election or a restart of the control plane. The zero value has
// observed nothing.
type Liveness struct {
	observedAt        time.Duration
	observedNodeCount int
	outages           map[protocol.NodeID]outage
	isSuspended       bool
}

// outage lasts from the first probe that finds a server down until one finds it caught up. A server in a crash loop responds
// between its crashes, and never votes.
type outage struct {
	startTime time.Duration
	// isDown is the result of the latest probe.
	isDown bool
	// failureCount counts the changes of isDown to true, the latest of which was at failureTime.
	failureCount int
	failureTime  time.Duration
}

// crashLoopFailureCount exceeds the failures of a server that restarts once, or misses one probe, during a long catch-up.
const crashLoopFailureCount = 3

// getDowntime returns the time that counts toward the timeout. It is 0 while the server responds.
func (o outage) getDowntime(now time.Duration) time.Duration {
	switch {
	case !o.isDown:
		return 0
	case o.failureCount >= crashLoopFailureCount:
		return now - o.startTime
	}
	return now - o.failureTime
}

// Observe records one round of probes of the nodes of m, which ended at now on a monotonic clock.
func (l *Liveness) Observe(m *placement.Map, getCondition func(protocol.NodeID) Condition, now time.Duration) {
	outages := make(map[protocol.NodeID]outage)
	slotCounts := m.CountSlots()
	holderCount, downHolderCount := 0, 0
	for _, node := range m.Nodes {
		holdsSlots := min(slotCounts[node.ID], 1)
		holderCount += holdsSlots
		condition := getCondition(node.ID)
		isDown := !condition.IsWorking()
		current, hadOutage := l.outages[node.ID]
		mayLackVotes := condition == ConditionCatchingUp || condition == ConditionUnknown
		if !isDown && !(hadOutage && mayLackVotes) {
			continue
		}
		if isDown {
			downHolderCount += holdsSlots
		}
		// Time spent in a large outage or in maintenance does not count, or the last servers to return would be replaced.
		if !hadOutage || l.isSuspended || node.IsInMaintenance() {
			current = outage{startTime: now}
		}
		if isDown && !current.isDown {
			current.failureCount, current.failureTime = current.failureCount+1, now
		}
		current.isDown = isDown
		outages[node.ID] = current
	}
	*l = Liveness{now, len(m.Nodes), outages, downHolderCount > getMaxDownCount(holderCount)}
}

// IsSuspended reports whether too many servers are down for automatic replacement.
func (l *Liveness) IsSuspended() bool { return l.isSuspended }

// IsReplacementSuspended is Liveness.IsSuspended after one round with the conditions of c.
func (c *Cluster) IsReplacementSuspended() bool {
	var liveness Liveness
	liveness.Observe(c.Map, func(id protocol.NodeID) Condition { return c.Nodes[id-1].Condition }, 0)
	return liveness.IsSuspended()
}

// IsDown reports whether the node did not work in the last round, or was added after it.
func (l *Liveness) IsDown(id protocol.NodeID) bool {
	return l.outages[id].isDown || int(id) > l.observedNodeCount
}

// UpdateNodeStates marks the nodes of m as dead after timeout, or never if that is 0, and as active
// when they have caught up again. It returns the argument of placement.Map.Advance.
func (l *Liveness) UpdateNodeStates(m *placement.Map, timeout time.Duration) (down map[protocol.NodeID]bool) {
	down = make(map[protocol.NodeID]bool)
	for index := range m.Nodes {
		node := &m.Nodes[index]
		down[node.ID] = l.IsDown(node.ID)
		current, hasOutage := l.outages[node.ID]
		isExpired := !l.isSuspended && !node.IsInMaintenance() && timeout > 0 && current.getDowntime(l.observedAt) >= timeout
		switch {
		case isExpired && node.State == placement.StateActive:
			node.State = placement.StateDead
		case isExpired && node.State == placement.StateDraining:
			node.State = placement.StateRemoved
		case !down[node.ID] && !hasOutage && node.State == placement.StateDead:
			node.State = placement.StateActive
		}
	}
	return down
}

package health

import (
	"fmt"
	"slices"
	"time"

	"ecstore/internal/placement"
	"ecstore/internal/protocol"
)

// CountRemainingSlots returns an estimate that is 0 exactly when every slot is on its final server with its
// fragments, and why the planner cannot get there, if it cannot. It costs more than Summarize.
func (c *Cluster) CountRemainingSlots() (count int, blockingReason string) {
	isLeaving := func(n *Node) bool { return n.State != placement.StateActive && n.Slots > 0 }
	plannedCount, leavingCount, formerCount, activeCount := c.Map.EstimateRemainingSlots(c.FindFullNodes()), 0, 0, 0
	for index := range c.Nodes {
		n := &c.Nodes[index]
		formerCount += n.FormerSlots
		if isLeaving(n) {
			leavingCount += n.Slots
		} else if n.State == placement.StateActive {
			activeCount++
		}
	}
	// With too few servers a dead holder stays, and its partition never releases its former holders.
	if (plannedCount == 0 || activeCount < protocol.SlotCount) && leavingCount > 0 {
		blockingReason = fmt.Sprintf("no active server can take the %d slots of %s: add a node", leavingCount, c.formatNames(isLeaving))
		if names := c.formatNames(func(n *Node) bool {
			return n.State == placement.StateDead || n.State == placement.StateActive && n.Condition == ConditionFull
		}); names != "" && activeCount >= protocol.SlotCount {
			blockingReason += ". A drain also waits for full or dead servers whose failure domains it needs: restore, drain or replace " + names
		}
	}
	return max(plannedCount, leavingCount+formerCount), blockingReason
}

// AdvanceMap is one step of the controller on m, which may be newer than c.Map. A dead server that works
// again gets back the slots of which it is still a former holder, so that it keeps their fragments.
func (c *Cluster) AdvanceMap(m *placement.Map, liveness *Liveness, deadServerTimeout time.Duration) {
	previousNodes := slices.Clone(m.Nodes)
	down, full := liveness.UpdateNodeStates(m, deadServerTimeout), c.FindFullNodes()
	// A server of an older generation may follow a control plane that has missed the restore, and assigns epochs too.
	for index := range c.Nodes {
		if n := &c.Nodes[index]; placement.GetGeneration(n.MapVersion) < m.GetGeneration() {
			down[n.ID] = true
		}
	}
	for index, previous := range previousNodes {
		if previous.State == placement.StateDead && m.Nodes[index].State == placement.StateActive && !full[previous.ID] {
			m.ReturnSlots(previous.ID, c.Nodes[index].lostSlots, down)
		}
	}
	m.Advance(down, full)
}

// MayBeWorking is Node.IsWorking, and true for a node that is newer than c.Map.
func (c *Cluster) MayBeWorking(id protocol.NodeID) bool {
	return c.Map.GetNode(id) == nil || c.Nodes[id-1].IsWorking()
}

// FindFullNodes returns the servers that refuse fragments, which must not receive a slot.
func (c *Cluster) FindFullNodes() map[protocol.NodeID]bool {
	full := map[protocol.NodeID]bool{}
	for index := range c.Nodes {
		if n := &c.Nodes[index]; n.Status != nil && n.Status.Full {
			full[n.ID] = true
		}
	}
	return full
}

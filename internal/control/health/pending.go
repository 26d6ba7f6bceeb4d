package health

import (
	"slices"

	"ecstore/internal/protocol"
)

// ApplyPendingEpochs completes Assess with the unpublished successors that holders may have accepted.
func (c *Cluster) ApplyPendingEpochs(successors map[protocol.PartitionID]protocol.Assignment) {
	for partition, successor := range successors {
		assignment := &c.Map.Partitions[partition]
		canJoin := assignment.IsEstablished(func(id protocol.NodeID) bool {
			slot, isHolder := assignment.FindSlot(id)
			return c.MayBeWorking(id) && (!isHolder || c.MayBeWorking(successor.Nodes[slot]))
		})
		for slot, id := range successor.Nodes {
			if id == assignment.Nodes[slot] || c.Map.GetNode(id) == nil {
				continue
			}
			n, p := &c.Nodes[id-1], &c.Partitions[partition]
			n.pendingSlotCount, n.SafeToDestroy = n.pendingSlotCount+1, false
			if !canJoin && !n.IsWorking() {
				p.AwaitedDestinations = append(p.AwaitedDestinations, id)
			}
		}
	}
}

// formatAwaitedDestinations names the servers of every Partition.AwaitedDestinations, or returns "".
func (c *Cluster) formatAwaitedDestinations() string {
	var awaited []protocol.NodeID
	for index := range c.Partitions {
		awaited = append(awaited, c.Partitions[index].AwaitedDestinations...)
	}
	return c.formatNames(func(n *Node) bool { return slices.Contains(awaited, n.ID) })
}

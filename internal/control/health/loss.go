package health

import (
	"slices"

	"ecstore/internal/placement"
	"ecstore/internal/protocol"
)

// MayHaveLostObjects reports whether repair has counted unfound objects in the partition, and no server
// that could still return or catch up would help.
func (c *Cluster) MayHaveLostObjects(partition protocol.PartitionID) bool {
	p := &c.Partitions[partition]
	return p.countUnfoundObjects() > 0 && p.Voters == protocol.AllSlots && c.FormatAwaitedServers(partition) == ""
}

// IsBlocked reports whether the partition can neither replace its removed holders nor catch up, although
// all its other servers respond.
func (c *Cluster) IsBlocked(partition protocol.PartitionID) bool {
	p, assignment := &c.Partitions[partition], &c.Map.Partitions[partition]
	if c.isReplacementBlocked(partition) {
		return c.FormatAwaitedServers(partition) == ""
	}
	if p.Counted.Count() >= protocol.CommitQuorum && p.HasQuorum() || c.FormatAwaitedServers(partition) != "" {
		return false
	}
	// The new holders of an epoch that enough servers can store count as soon as they have joined.
	isWorking := func(id protocol.NodeID) bool { return c.Nodes[id-1].IsWorking() }
	for slot := range (assignment.Joining &^ p.Counted).All() {
		if isWorking(assignment.Nodes[slot]) && assignment.IsEstablished(isWorking) {
			return false
		}
	}
	// Joining slots can still inherit the state of their predecessors.
	return assignment.Joining == 0 || slices.ContainsFunc(ListServers(assignment), func(id protocol.NodeID) bool { return !c.Nodes[id-1].IsWorking() })
}

// isReplacementBlocked reports whether a removed, failed holder keeps its slot because of a failed destination, or because
// full holders, which may be unable to store an epoch, complete the quorum. With more than 4 of those, no replacement restores writes.
func (c *Cluster) isReplacementBlocked(partition protocol.PartitionID) bool {
	var lostCount, fullCount int
	for _, id := range c.Map.Partitions[partition].Nodes {
		if n := &c.Nodes[id-1]; n.State == placement.StateRemoved && !n.IsWorking() {
			lostCount++
		} else if n.Condition == ConditionFull {
			fullCount++
		}
	}
	needsFullHolder := fullCount > 0 && fullCount <= protocol.MaxUnavailableSlots && lostCount+fullCount > protocol.MaxUnavailableSlots
	return lostCount > 0 && (needsFullHolder || len(c.Partitions[partition].AwaitedDestinations) > 0)
}

// FormatAwaitedServers names the servers that the partition lists or awaits as destinations, and that are neither removed nor known to work.
func (c *Cluster) FormatAwaitedServers(partition protocol.PartitionID) string {
	servers := append(ListServers(&c.Map.Partitions[partition]), c.Partitions[partition].AwaitedDestinations...)
	return c.describeNodes(slices.DeleteFunc(servers, func(id protocol.NodeID) bool {
		n := &c.Nodes[id-1]
		return n.Status != nil && n.IsWorking() || n.State == placement.StateRemoved
	}), nil)
}

// SelectNewWitnesses returns the fewest empty slots that give the partition a quorum as witnesses. Each
// quorum then includes all servers that have kept their disks, so whatever one of them knows stays current.
func (p *Partition) SelectNewWitnesses() (selected protocol.SlotSet) {
	for slot := range (p.Counted &^ p.Witnesses).All() {
		if !protocol.HasCurrentQuorum(p.Voters, p.Witnesses|selected, true) {
			selected.Add(slot)
		}
	}
	return selected
}

// ListServers returns the holders and the former holders.
func ListServers(assignment *protocol.Assignment) []protocol.NodeID {
	return slices.Concat(assignment.Nodes[:], assignment.GetFormerHolders())
}

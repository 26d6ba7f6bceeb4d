package health

import (
	"slices"

	"ecstore/internal/placement"
	"ecstore/internal/protocol"
	"ecstore/internal/protocol/quorum"
)

// MayHaveLostObjects reports whether repair has counted unfound objects in the partition, and no server
// that could still return or catch up would help.
func (c *Cluster) MayHaveLostObjects(partition protocol.PartitionID) bool {
	p := &c.Partitions[partition]
	return p.countUnfoundObjects() > 0 && p.Voters == protocol.AllSlots && c.FormatAwaitedServers(partition) == ""
}

// IsBlocked reports whether the acceptance of a loss applies to the partition.
func (c *Cluster) IsBlocked(partition protocol.PartitionID) bool {
	return c.HasLostTooManyDisks(partition) || c.needsFullHolder(partition)
}

// HasLostTooManyDisks reports whether the partition can neither replace its removed holders nor catch up, although
// all its other servers respond.
func (c *Cluster) HasLostTooManyDisks(partition protocol.PartitionID) bool {
	p, assignment := &c.Partitions[partition], &c.Map.Partitions[partition]
	if lostCount, _ := c.countImpairedHolders(partition); lostCount > 0 && len(p.AwaitedDestinations) > 0 {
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

// needsFullHolder reports whether the replacement of a lost holder needs the vote of a full one, which may be unable to store it.
// With more than 4 full holders, no replacement restores writes.
func (c *Cluster) needsFullHolder(partition protocol.PartitionID) bool {
	lostCount, fullCount := c.countImpairedHolders(partition)
	return fullCount > 0 && fullCount <= protocol.MaxUnavailableSlots && lostCount+fullCount > protocol.MaxUnavailableSlots && c.FormatAwaitedServers(partition) == ""
}

// countImpairedHolders counts a holder as lost if it is removed and has failed.
func (c *Cluster) countImpairedHolders(partition protocol.PartitionID) (lostCount, fullCount int) {
	for _, id := range c.Map.Partitions[partition].Nodes {
		if n := &c.Nodes[id-1]; n.State == placement.StateRemoved && !n.IsWorking() {
			lostCount++
		} else if n.Condition == ConditionFull {
			fullCount++
		}
	}
	return lostCount, fullCount
}

// FormatAwaitedServers names the servers that the partition lists or awaits as destinations, and that are neither removed nor known to work.
func (c *Cluster) FormatAwaitedServers(partition protocol.PartitionID) string {
	servers := append(ListServers(&c.Map.Partitions[partition]), c.Partitions[partition].AwaitedDestinations...)
	return c.describeNodes(slices.DeleteFunc(servers, func(id protocol.NodeID) bool {
		n := &c.Nodes[id-1]
		return n.Status != nil && n.IsWorking() || n.State == placement.StateRemoved
	}), nil)
}

// SelectNewNonEmptyReplicas returns the fewest empty slots that give the partition a quorum as non-empty replicas. Each
// quorum then includes all servers that have kept their disks, so whatever one of them knows stays current.
func (p *Partition) SelectNewNonEmptyReplicas() (selected protocol.SlotSet) {
	for slot := range (p.Counted &^ p.NonEmptyReplicas).All() {
		if !quorum.HasCurrentQuorum(p.Voters, p.NonEmptyReplicas|selected, true) {
			selected.Add(slot)
		}
	}
	return selected
}

// ListServers returns the holders and the former holders.
func ListServers(assignment *protocol.Assignment) []protocol.NodeID {
	return slices.Concat(assignment.Nodes[:], assignment.GetFormerHolders())
}

package health

import (
	"fmt"
	"slices"

	"ecstore/internal/placement"
	"ecstore/internal/protocol"
)

// DescribeLoss returns "" unless a partition has lost more than the erasure code tolerates, and no server
// that could still return would help.
func (c *Cluster) DescribeLoss() string {
	for index := range c.Partitions {
		p := &c.Partitions[index]
		if c.IsBlocked(protocol.PartitionID(index)) {
			return fmt.Sprintf("partition %d has lost too many disks to recover: see `ecstore repair accept-loss`", index)
		}
		if count := p.countUnfoundObjects(); count > 0 && p.Voters == protocol.AllSlots && !c.awaitsServer(index) {
			return fmt.Sprintf("%d objects of partition %d have fewer than %d fragments: see `ecstore object list-unreadable`", count, index, protocol.DataFragmentCount)
		}
	}
	return ""
}

// IsBlocked reports whether the partition can neither replace its removed holders nor catch up, although
// all its other servers respond.
func (c *Cluster) IsBlocked(partition protocol.PartitionID) bool {
	p, assignment := &c.Partitions[partition], &c.Map.Partitions[partition]
	if p.Counted.Count() >= protocol.CommitQuorum && p.HasQuorum() || c.awaitsServer(int(partition)) {
		return false
	}
	// Joining slots can still inherit the state of their predecessors.
	return assignment.Joining == 0 || slices.ContainsFunc(listServers(assignment), func(id protocol.NodeID) bool { return !c.Nodes[id-1].IsWorking() })
}

// awaitsServer reports whether the partition lists a server that is not removed and is not known to work.
func (c *Cluster) awaitsServer(partition int) bool {
	return slices.ContainsFunc(listServers(&c.Map.Partitions[partition]), func(id protocol.NodeID) bool {
		n := &c.Nodes[id-1]
		return (n.Status == nil || !n.IsWorking()) && n.State != placement.StateRemoved
	})
}

// listServers returns the holders and the former holders.
func listServers(assignment *protocol.Assignment) []protocol.NodeID {
	return slices.Concat(assignment.Nodes[:], assignment.GetFormerHolders())
}

package placement

import (
	"slices"

	"ecstore/internal/protocol"
)

// MergeProgress adds to m the irreversible changes that only other has: its cluster version, added and removed
// nodes, epochs, and finished joins. It takes only the first if the maps have different servers under one ID.
func (m *Map) MergeProgress(other *Map) {
	m.ClusterVersion = max(m.ClusterVersion, other.ClusterVersion)
	commonCount := min(len(m.Nodes), len(other.Nodes))
	if !slices.EqualFunc(m.Nodes[:commonCount], other.Nodes[:commonCount], func(a, b Node) bool { return a.Name == b.Name || a.isPlaceholder() || b.isPlaceholder() }) {
		return
	}
	m.Nodes = append(m.Nodes, other.Nodes[commonCount:]...)
	for index, node := range other.Nodes {
		if m.Nodes[index].isPlaceholder() {
			m.Nodes[index] = node
		} else if node.State == StateRemoved && !node.isPlaceholder() {
			m.Nodes[index].State = StateRemoved
		}
	}
	m.Moves = slices.DeleteFunc(m.Moves, func(move Move) bool {
		return other.Partitions[move.Partition].Epoch > m.Partitions[move.Partition].Epoch
	})
	for partition := range protocol.PartitionID(len(m.Partitions)) {
		if own, merged := &m.Partitions[partition], &other.Partitions[partition]; own.Epoch != merged.Epoch || own.Nodes == merged.Nodes {
			own.Merge(merged)
		}
	}
}

package placement

import (
	"slices"

	"ecstore/internal/base/format"
	"ecstore/internal/protocol"
)

// IsExcludedBy reports whether m must be discarded in favor of other, whatever their versions. Before cluster version 4, a
// rehearsal of a restore had the ID of the real cluster, so a map of an older format may be from another history. The upgrade
// waits for every server in service, so such a map has no progress that the upgraded one lacks.
func (m *Map) IsExcludedBy(other *Map) bool {
	return m.ClusterVersion < format.Version4 && other.ClusterVersion >= format.Version4
}

// MergeMaps returns a copy of the later of two maps of one cluster, with the progress of the other. It prefers current if neither is later.
// If the earlier map has the higher version, the result exceeds that, because a process adopts only higher versions.
func MergeMaps(offered, current *Map) *Map {
	later, earlier := current, offered
	if offered.isLaterThan(current) {
		later, earlier = offered, current
	}
	merged := later.Clone()
	if !earlier.IsExcludedBy(later) {
		merged.MergeProgress(earlier)
		if earlier.Version > later.Version {
			merged.Version = earlier.Version + 1
		}
	}
	return merged
}

// isLaterThan lets a later command, or else later epochs, suffice within a generation, because an outdated control plane may have raised the version of other.
func (m *Map) isLaterThan(other *Map) bool {
	if m.IsExcludedBy(other) || other.IsExcludedBy(m) {
		return other.IsExcludedBy(m)
	}
	if m.GetGeneration() == other.GetGeneration() && m.CommandSequence != other.CommandSequence {
		return m.CommandSequence > other.CommandSequence
	}
	return m.Version > other.Version || m.GetGeneration() == other.GetGeneration() && m.hasHigherEpoch(other) && !other.hasHigherEpoch(m)
}

func (m *Map) hasHigherEpoch(other *Map) bool {
	for index := range min(len(m.Partitions), len(other.Partitions)) {
		if m.Partitions[index].Epoch > other.Partitions[index].Epoch {
			return true
		}
	}
	return false
}

// MergeProgress adds to m the irreversible changes that only other has: its cluster version, added, removed and
// abandoned nodes, epochs, and finished joins. It takes only the first if the maps have different servers under one ID.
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
			m.Nodes[index].IsAbandoned = m.Nodes[index].IsAbandoned || node.IsAbandoned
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

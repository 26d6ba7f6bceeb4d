package placement

// ListPartitionGroups returns, for each partition, the group that has most of its slots. A proxy that gets
// only the keys of one group has fewer and busier connections.
func (m *Map) ListPartitionGroups() []uint32 {
	groups, slotCounts := make([]uint32, len(m.Partitions)), map[uint32]int{}
	for partition := range m.Partitions {
		clear(slotCounts)
		for _, id := range m.Partitions[partition].Nodes {
			group := m.GetNode(id).Group
			slotCounts[group]++
			if slotCounts[group] > slotCounts[groups[partition]] {
				groups[partition] = group
			}
		}
	}
	return groups
}

package repair

import "ecstore/internal/protocol"

// minBacklogPollCount consecutive polls span three recovery intervals. Together with the offset of a worker, that is less than the
// deadline for which repair leaves the key of a write alone.
const minBacklogPollCount = 4

// backlogFilter skips the partitions whose backlog holds only changes in flight. Under load that is a large part of all partitions
// in every poll, and a pass over each would cost a goroutine, a timer and a listing to find nothing (journal/scale.md).
type backlogFilter struct {
	// pollCounts has the number of consecutive polls, up to the latest, that have listed each partition.
	pollCounts map[protocol.PartitionID]int
}

// selectPartitions takes the partitions that have a backlog in the present poll. It returns those that have had one in
// minBacklogPollCount consecutive polls, or for which isUrgent is true.
func (f *backlogFilter) selectPartitions(listed []protocol.PartitionID, isUrgent func(protocol.PartitionID) bool) (selected []protocol.PartitionID) {
	pollCounts := make(map[protocol.PartitionID]int, len(listed))
	for _, id := range listed {
		pollCounts[id] = f.pollCounts[id] + 1
		if pollCounts[id] >= minBacklogPollCount || isUrgent(id) {
			selected = append(selected, id)
		}
	}
	f.pollCounts = pollCounts
	return selected
}

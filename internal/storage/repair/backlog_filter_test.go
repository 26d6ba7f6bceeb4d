package repair

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ecstore/internal/protocol"
)

func TestBacklogFilterSelectsLastingAndUrgentBacklogs(t *testing.T) {
	const lasting, interrupted, urgent protocol.PartitionID = 1, 2, 3
	type partitions = []protocol.PartitionID
	var filter backlogFilter
	for index, poll := range []struct{ listed, expected partitions }{
		{partitions{lasting, interrupted, urgent}, partitions{urgent}},
		{partitions{lasting, interrupted}, nil},
		{partitions{lasting}, nil},
		{partitions{lasting, interrupted}, partitions{lasting}},
		{partitions{lasting, interrupted}, partitions{lasting}},
		{partitions{interrupted}, nil},
		{partitions{lasting, interrupted}, partitions{interrupted}},
	} {
		selected := filter.selectPartitions(poll.listed, func(id protocol.PartitionID) bool { return id == urgent })
		require.Equal(t, poll.expected, selected, "poll_index=%d", index)
	}
}

package storage_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ecstore/internal/protocol"
	"ecstore/internal/testutil/virtualtime"
)

func TestRequestsWaitForTheJoinOfTheirSlot(t *testing.T) {
	for name, test := range map[string]struct {
		timeout  time.Duration
		expected protocol.ReplicaState
	}{"the join ends": {time.Hour, protocol.ReplicaEmpty}, "the timeout passes": {time.Millisecond, protocol.ReplicaJoining}} {
		virtualtime.Run(t, name, func(t *testing.T) {
			f := newFixture(t)
			adopted := make(chan *protocol.Assignment, 1)
			f.HoldJoiningRequests(test.timeout, func(_ protocol.PartitionID, assignment *protocol.Assignment) { adopted <- assignment })
			f.publishView(func(view *protocol.Partition) { view.ReplicaState = protocol.ReplicaJoining })
			commit := newCommit(1)
			commit.Epoch, commit.Assignment = 2, &protocol.Assignment{Epoch: 2}
			replies := make(chan protocol.Reply, 1)
			go func() { replies <- f.sendRequest(commit) }()
			require.Equal(t, commit.Assignment, <-adopted)
			if test.expected != protocol.ReplicaJoining {
				f.publishView(func(view *protocol.Partition) { view.Assignment.Epoch = 2 })
				require.Zero(t, f.requireOK(newRead(fetchDurable)).State, "the adoption alone releases nothing")
				f.publishView(func(view *protocol.Partition) { view.ReplicaState = test.expected })
			}
			reply := <-replies
			require.Equal(t, commit.State.ID, reply.State.ID)
			require.Equal(t, test.expected, reply.ReplicaState)
		})
	}
}

package protocol

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAdoptSetsTheReplicaState(t *testing.T) {
	const self NodeID = 99
	// assign puts self in slot, or nowhere for SlotCount.
	assign := func(epoch Epoch, slot Slot, joining SlotSet) *Assignment {
		assignment := &Assignment{Epoch: epoch, Joining: joining}
		if slot < SlotCount {
			assignment.Nodes[slot] = self
		}
		return assignment
	}
	voter := &Partition{Assignment: *assign(5, 2, 1<<2), IsHolder: true, Slot: 2}
	for name, test := range map[string]struct {
		before   *Partition
		next     *Assignment
		expected ReplicaState
	}{
		"no record":                           {nil, assign(1, 2, 0), ReplicaEmpty},
		"no record, joining":                  {nil, assign(2, 2, 1<<2), ReplicaJoining},
		"join completes":                      {voter, assign(5, 2, 0), ReplicaVoter},
		"older epoch":                         {voter, assign(4, SlotCount, 0), ReplicaVoter},
		"next epoch, still joining":           {voter, assign(6, 2, 1<<2|1<<3), ReplicaVoter},
		"gap, joining":                        {voter, assign(7, 2, 1<<2), ReplicaJoining},
		"gap, not joining":                    {voter, assign(9, 2, 0), ReplicaVoter},
		"another slot":                        {voter, assign(7, 3, 1<<3), ReplicaJoining},
		"another slot, from an old disk":      {voter.Restart(0), assign(7, 3, 0), ReplicaEmpty},
		"restart":                             {voter.Restart(0), assign(5, 2, 1<<2), ReplicaStale},
		"restart keeps a lower replica state": {(&Partition{ReplicaState: ReplicaEmpty, IsHolder: true, Slot: 2}).Restart(0), assign(1, 2, 0), ReplicaEmpty},
		"slot lost":                           {voter, assign(6, SlotCount, 1<<2), ReplicaJoining},
		"slot lost, then given back soon":     {voter.Adopt(self, assign(6, SlotCount, 1<<2)), assign(7, 2, 1<<2), ReplicaJoining},
	} {
		require.Equal(t, test.expected, test.before.Adopt(self, test.next).ReplicaState, name)
	}

	joined := voter.Adopt(self, assign(5, 2, 0))
	require.Same(t, joined, joined.Adopt(self, &voter.Assignment), "a slot must not become joining again within an epoch")
	require.True(t, NewFirstPartition(self, assign(1, 2, 0)).IsVoter())
	require.False(t, NewFirstPartition(self, assign(2, 2, 1<<2)).IsVoter())
}

func TestAdmit(t *testing.T) {
	now := Instant{Boot: 7, Uptime: time.Minute}
	holder := &Partition{Assignment: Assignment{Epoch: 2}, IsHolder: true}
	for name, test := range map[string]struct {
		partition *Partition
		request   Request
		expected  Status
	}{
		"unknown partition":           {nil, Request{Kind: RequestRead, Epoch: 2}, StatusNotHolder},
		"read of a former holder":     {&Partition{}, Request{Kind: RequestRead, Epoch: 2}, StatusOK},
		"land on a former holder":     {&Partition{}, Request{Kind: RequestLand, Epoch: 2}, StatusNotHolder},
		"read of an older epoch":      {holder, Request{Kind: RequestRead, Epoch: 1}, StatusOK},
		"land of an older epoch":      {holder, Request{Kind: RequestLand, Epoch: 1}, StatusStaleEpoch},
		"commit of an older epoch":    {holder, Request{Kind: RequestCommit, Epoch: 1, Deadline: now}, StatusStaleEpoch},
		"commit at its deadline":      {holder, Request{Kind: RequestCommit, Epoch: 2, Deadline: now}, StatusOK},
		"commit after its deadline":   {holder, Request{Kind: RequestCommit, Epoch: 2, Deadline: Instant{7, time.Minute - 1}}, StatusExpired},
		"confirm for an earlier boot": {holder, Request{Kind: RequestConfirm, Epoch: 2, Deadline: Instant{6, time.Hour}}, StatusExpired},
	} {
		require.Equal(t, test.expected, test.partition.Admit(&test.request, now), name)
	}
}

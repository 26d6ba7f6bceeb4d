package protocol

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAdoptSetsTheStanding(t *testing.T) {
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
		expected Standing
	}{
		"no record":                       {nil, assign(1, 2, 0), StandingEmpty},
		"no record, joining":              {nil, assign(2, 2, 1<<2), StandingJoining},
		"join completes":                  {voter, assign(5, 2, 0), StandingVoter},
		"older epoch":                     {voter, assign(4, SlotCount, 0), StandingVoter},
		"next epoch, still joining":       {voter, assign(6, 2, 1<<2|1<<3), StandingVoter},
		"gap, joining":                    {voter, assign(7, 2, 1<<2), StandingJoining},
		"gap, not joining":                {voter, assign(9, 2, 0), StandingVoter},
		"another slot":                    {voter, assign(7, 3, 1<<3), StandingJoining},
		"another slot, from an old disk":  {voter.Restart(), assign(7, 3, 0), StandingEmpty},
		"restart":                         {voter.Restart(), assign(5, 2, 1<<2), StandingStale},
		"restart keeps a lower standing":  {(&Partition{Standing: StandingEmpty, IsHolder: true, Slot: 2}).Restart(), assign(1, 2, 0), StandingEmpty},
		"slot lost":                       {voter, assign(6, SlotCount, 1<<2), StandingJoining},
		"slot lost, then given back soon": {voter.Adopt(self, assign(6, SlotCount, 1<<2)), assign(7, 2, 1<<2), StandingJoining},
	} {
		require.Equal(t, test.expected, test.before.Adopt(self, test.next).Standing, name)
	}

	joined := voter.Adopt(self, assign(5, 2, 0))
	require.Same(t, joined, joined.Adopt(self, &voter.Assignment), "a slot must not become joining again within an epoch")
	require.True(t, NewFirstPartition(self, assign(1, 2, 0)).IsVoter())
	require.False(t, NewFirstPartition(self, assign(2, 2, 1<<2)).IsVoter())
}

func TestChangeHistoryNeverOverstatesAnAge(t *testing.T) {
	var history ChangeHistory
	const maxAge = 10 * time.Second
	for second := range 100 {
		history.Record(uint64(second/2+1), time.Duration(second)*time.Second, maxAge)
	}
	require.EqualValues(t, 50, history.FindSequence(98*time.Second))
	require.EqualValues(t, 49, history.FindSequence(98*time.Second-1))
	require.EqualValues(t, 45, history.FindSequence(99*time.Second-maxAge))
	require.Zero(t, history.FindSequence(time.Second))
	require.Len(t, history.samples, 6)
}

package protocol

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

//mutation:requires a late scan does not replace the registration of a later boot
func TestRegistrationOfTheLatestBootIsKept(t *testing.T) {
	var memory PartitionMemory
	assignment := &Assignment{Nodes: [SlotCount]NodeID{1, 2}}
	earlier, later := Registration{ServerBoot{1, 77}, time.Second}, Registration{ServerBoot{1, 5}, time.Minute}
	other := Registration{ServerBoot{2, 9}, time.Second}
	for _, registration := range []Registration{earlier, other, later, earlier} {
		memory.RegisterBoot(registration, assignment)
	}
	require.ElementsMatch(t, []Registration{later, other}, memory.GetRegistrations(time.Minute))
}

func TestRepliesInTheSteadyStateHaveNoRegistration(t *testing.T) {
	var memory PartitionMemory
	memory.RegisterBoot(Registration{ServerBoot{1, 5}, time.Second}, &Assignment{Nodes: [SlotCount]NodeID{1}})
	id := StateID{Version: Version{Timestamp: NewDataTimestamp(1)}}
	countRegistrations := func(kind RequestKind, confirmed StateID, uptime time.Duration) int {
		reply := Reply{Clock: Instant{Uptime: uptime}, State: State{ID: id}, Confirmed: confirmed}
		memory.ReportRegistrations(&Request{Kind: kind}, &reply)
		return len(reply.Registrations)
	}
	require.Equal(t, 1, countRegistrations(RequestCommit, StateID{}, time.Minute))
	require.Equal(t, 1, countRegistrations(RequestRead, StateID{}, time.Minute))
	require.Zero(t, countRegistrations(RequestRead, id, time.Minute))
	require.Zero(t, countRegistrations(RequestLand, StateID{}, time.Minute))
	require.Zero(t, countRegistrations(RequestCommit, StateID{}, time.Second+MaxOperationAge))
}

func TestWithdrawalEndsWithTheNextEpoch(t *testing.T) {
	var memory PartitionMemory
	memory.WithdrawVotes(3)
	memory.WithdrawVotes(2)
	require.Equal(t, ReplicaJoining, memory.LimitReplicaState(ReplicaVoter, 1))
	require.Equal(t, ReplicaJoining, memory.LimitReplicaState(ReplicaStale, 3))
	require.Equal(t, ReplicaVoter, memory.LimitReplicaState(ReplicaVoter, 4))
}

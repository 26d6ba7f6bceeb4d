package repair

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"ecstore/internal/protocol"
	"ecstore/internal/protocol/recovery"
	"ecstore/internal/storage/background"
	"ecstore/internal/testutil/virtualtime"
)

func TestReadinessExpiresSoonerForAServerThatIsNotReady(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &Service{Config: Config{Timing: protocol.DefaultTiming}}
		recallReply := func(partition protocol.PartitionID) *protocol.ScanReply {
			return s.recallProbeReply(7, &protocol.ScanRequest{Partition: partition})
		}
		require.Nil(t, recallReply(0))
		s.readiness.putSample(7, &protocol.Readiness{NonVoting: []protocol.PartitionID{1}, Rebuilding: []protocol.PartitionID{2}})
		require.Equal(t, &protocol.ScanReply{ReplicaState: protocol.ReplicaVoter}, recallReply(0))
		require.Equal(t, &protocol.ScanReply{ReplicaState: protocol.ReplicaStale}, recallReply(1))
		require.Equal(t, &protocol.ScanReply{ReplicaState: protocol.ReplicaVoter, Rebuilding: true}, recallReply(2))
		time.Sleep(2 * s.Timing.GetRecoveryInterval())
		require.NotNil(t, recallReply(0))
		require.Nil(t, recallReply(1))
		require.Nil(t, recallReply(2))
		time.Sleep(2 * s.Timing.GetRecoveryInterval())
		require.Nil(t, recallReply(0))
	})
}

func TestOneProbeAnswersTheHintsOfAllPartitions(t *testing.T) {
	virtualtime.Test(t, testOneProbeAnswersTheHintsOfAllPartitions)
}

func testOneProbeAnswersTheHintsOfAllPartitions(t *testing.T) {
	// The restarted server waits for a deadline, so it does not vote during the test.
	c := startCluster(t, 2, protocol.Timing{Deadline: time.Hour, ReclaimAge: 100 * time.Hour})
	prober, peer := c.servers[0].service, c.servers[1]
	c.stop(peer)
	c.start(peer)
	sendProbe := func(partition protocol.PartitionID, isHint bool) *protocol.ScanReply {
		host := prober.getWorker(partition).newHost(background.CPUPriorityRepair)
		request := protocol.ScanRequest{Partition: partition, Assignment: host.GetPartition().Assignment}
		calls := []recovery.ScanCall{{Node: peer.service.Node, Request: request, IsHint: isHint}}
		host.Scan(calls, nil)
		require.NotNil(t, calls[0].Reply)
		require.Equal(t, protocol.ReplicaStale, calls[0].Reply.ReplicaState)
		return calls[0].Reply
	}
	require.Equal(t, []protocol.PartitionID{0, 1}, sendProbe(0, true).Readiness.NonVoting)
	require.Zero(t, sendProbe(1, true).Clock, "a hint needs no message")
	require.NotZero(t, sendProbe(1, false).Clock, "any other probe reaches the server")
}

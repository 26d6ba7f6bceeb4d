package repair

import (
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"ecstore/internal/control"
	"ecstore/internal/placement"
	"ecstore/internal/protocol"
	"ecstore/internal/rpc"
	"ecstore/internal/rpc/wire"
	"ecstore/internal/storage/engine"
	"ecstore/internal/testutil/virtualtime"
)

// requireNoVote requires that s counts for nothing in a read, a listing and a scan of the old epoch, and still lists its fragment.
func (c *failingQuorum) requireNoVote(s *testServer) {
	oldEpoch := c.oldMap.Partitions[0].Epoch
	read, reply := protocol.Request{Kind: protocol.RequestRead, Epoch: oldEpoch, Key: failingQuorumKey, AllowsDigest: true}, protocol.Reply{}
	require.NoError(c.t, wire.DecodeReply(c.exchangeMessage(s, wire.AppendRequest(nil, &read)), &reply))
	require.Equal(c.t, protocol.ReplicaJoining, reply.ReplicaState)
	require.Zero(c.t, reply.Digest, "a digest is a vote")
	require.NotZero(c.t, reply.Held)

	list, listReply := protocol.ListRequest{Limit: 1, Partitions: []protocol.PartitionEpoch{{Epoch: oldEpoch}}}, protocol.ListReply{}
	require.NoError(c.t, wire.DecodeListReply(c.exchangeMessage(s, wire.AppendListRequest(nil, &list)), &list.KeyRange, &listReply))
	require.Len(c.t, listReply.Exceptions, 1)
	require.Equal(c.t, protocol.ReplicaJoining, listReply.Exceptions[0].ReplicaState)

	require.Equal(c.t, protocol.ReplicaJoining, c.sendProbe(s, c.oldMap).ReplicaState)
}

//mutation:requires a server that has withdrawn its votes counts for nothing
func TestFailingServerWithdrawsItsVotes(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		c := startFailingQuorum(t)
		s, epoch := c.failing[0], c.oldMap.Partitions[0].Epoch
		require.ErrorContains(t, wire.DecodeAcceptLossReply(c.exchangeMessage(s, wire.AppendWithdrawVotes(nil, 1, epoch))), "partition=1 exceeds")
		require.NoError(t, wire.DecodeAcceptLossReply(c.exchangeMessage(s, wire.AppendWithdrawVotes(nil, 0, epoch))))
		c.requireNoVote(s)
		require.True(t, s.server.GetPartition(0).IsVoter(), "the health report depends on the view")
	})
}

// restartRemovedServer removes a holder, and returns once it has started again. It calls whileStopped in between.
func (c *failingQuorum) restartRemovedServer(whileStopped func(protocol.NodeID)) *testServer {
	s := c.getHolders(failingQuorumKey)[protocol.VoteQuorum]
	// The change bypasses the controller, which would take the slot from the server.
	c.control.mutex.Lock()
	c.control.clusterMap = c.control.clusterMap.Clone()
	c.control.clusterMap.GetNode(s.node.ID).State = placement.StateRemoved
	c.control.mutex.Unlock()
	c.stop(s)
	whileStopped(s.node.ID)
	c.start(s)
	c.waitUntil(func(t require.TestingT) {
		_, err := c.client.GetPeer(uint32(s.node.ID), s.node.Address).Exchange(c.t.Context(), rpc.LaneRepair, rpc.Bytes(wire.AppendPing(nil)))
		require.NoError(t, err)
	})
	return s
}

func TestRemovedServerThatStartsWithoutTheControlPlaneDoesNotVote(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		c := startFailingQuorum(t)
		c.requireNoVote(c.restartRemovedServer(func(protocol.NodeID) { c.control.isUnreachable.Store(true) }))
	})
}

// The map of the server is current, because the epoch that follows the withdrawal is not published yet.
func TestRemovedServerThatRestartsAfterItsWithdrawalDoesNotVote(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		c := startFailingQuorum(t)
		c.requireNoVote(c.restartRemovedServer(func(id protocol.NodeID) {
			c.control.withdrawals = map[protocol.NodeID][]control.Withdrawal{id: {{Epoch: c.control.GetMap().Partitions[0].Epoch}}}
		}))
	})
}

// This test uses real time, because goroutines wait for the mutexes of the blocked write.
func TestServerWhoseWritesBlockAnswersAnInspection(t *testing.T) {
	var isBlocking atomic.Bool
	blocked, unblock := make(chan struct{}, 1), make(chan struct{})
	c := &failingQuorum{testCluster: startCluster(t, 1, testTiming, func(options *engine.Options) {
		options.FS = errorfs.Wrap(options.FS, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if isBlocking.Load() && operation.Kind == errorfs.OpFileSyncData {
				signal(blocked)
				<-unblock
			}
			return nil
		}))
	})}
	defer close(unblock)
	c.putObject(failingQuorumKey, 100)
	c.waitForRepair()
	c.client = rpc.NewClient(rpc.ClientConfig{Credentials: c.credentials, Dial: c.network.GetDialFunc()})
	defer c.client.Close()
	s, newer := c.getHolders(failingQuorumKey)[0], c.control.GetMap().Partitions[0]
	newer.Epoch++
	isBlocking.Store(true)
	s.service.startAdoption(0, &newer)
	<-blocked

	for _, request := range []protocol.ScanRequest{{Keys: []string{failingQuorumKey}}, {ScanResume: protocol.ScanResume{Phase: protocol.ScanChanges}}} {
		request.Assignment, request.IsInspection = newer, true
		reply, err := wire.DecodeScanReply(c.exchangeMessage(s, wire.AppendScanRequest(nil, &request)))
		require.NoError(t, err)
		require.Len(t, reply.Entries, 1)
		require.NotZero(t, reply.Entries[0].Held)
		require.Equal(t, protocol.ReplicaJoining, reply.ReplicaState, "the server has not stored the epoch")
	}
}

package repair

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ecstore/internal/base/fault"
	"ecstore/internal/control"
	"ecstore/internal/placement"
	"ecstore/internal/protocol"
	"ecstore/internal/rpc"
	"ecstore/internal/rpc/wire"
	"ecstore/internal/testutil/virtualtime"
)

const (
	failingQuorumKey   = "b/tile"
	outdatedClientName = "outdated"
)

// failingQuorum is one partition in which the disks of protocol.VoteQuorum voters fail writes.
type failingQuorum struct {
	*testCluster
	failing []*testServer
	// newMap is oldMap after an accepted loss of failing. It is not yet published.
	oldMap, newMap *placement.Map
	client         *rpc.Client
}

func startFailingQuorum(t *testing.T) *failingQuorum {
	c := &failingQuorum{testCluster: startClusterOfSize(t, protocol.SlotCount+protocol.VoteQuorum, 1, testTiming)}
	c.putObject(failingQuorumKey, 100)
	c.waitForRepair()
	holders := c.getHolders(failingQuorumKey)
	c.failing, c.oldMap, c.newMap = holders[:protocol.VoteQuorum], c.control.GetMap(), c.control.GetMap().Clone()
	down := map[protocol.NodeID]bool{}
	for _, s := range c.failing {
		s.faults.SetSettings(fault.Settings{SyncError: true})
		c.newMap.GetNode(s.node.ID).State, down[s.node.ID] = placement.StateRemoved, true
		t.Cleanup(func() { s.faults.SetSettings(fault.Settings{}) })
	}
	require.NoError(t, c.newMap.AbandonRemovedHolders([]protocol.PartitionID{0}, down, nil))
	c.client = rpc.NewClient(rpc.ClientConfig{Name: outdatedClientName, Credentials: c.credentials, Dial: c.network.GetDialFunc()})
	t.Cleanup(c.client.Close)
	return c
}

func (c *failingQuorum) publishNewMap() {
	c.control.change(func(m *placement.Map, _ *control.Settings) { *m = *c.newMap.Clone() })
}

func (c *failingQuorum) exchangeMessage(s *testServer, message []byte) []byte {
	payload, err := c.client.GetPeer(uint32(s.node.ID), s.node.Address).Exchange(c.t.Context(), rpc.LaneRepair, rpc.Bytes(message))
	require.NoError(c.t, err)
	return payload
}

func (c *failingQuorum) sendProbe(s *testServer, m *placement.Map) *protocol.ScanReply {
	for {
		reply, err := wire.DecodeScanReply(c.exchangeMessage(s, wire.AppendScanRequest(nil, &protocol.ScanRequest{Assignment: m.Partitions[0]})))
		require.NoError(c.t, err)
		if reply.Status != protocol.StatusOverloaded {
			return reply
		}
	}
}

// assertNewEpochIsForwarded sends each of c.failing a read, a listing and a probe of the old epoch.
func (c *failingQuorum) assertNewEpochIsForwarded() {
	oldEpoch := c.oldMap.Partitions[0].Epoch
	assertNewHolders := func(actual *protocol.Assignment, messageName string) {
		if assert.NotNil(c.t, actual, messageName) {
			assert.Equal(c.t, c.newMap.Partitions[0].Nodes, actual.Nodes, messageName)
		}
	}
	for _, s := range c.failing {
		read, reply := protocol.Request{Kind: protocol.RequestRead, Epoch: oldEpoch, Key: failingQuorumKey, AllowsDigest: true}, protocol.Reply{}
		require.NoError(c.t, wire.DecodeReply(c.exchangeMessage(s, wire.AppendRequest(nil, &read)), &reply))
		assertNewHolders(reply.Assignment, "read")
		assert.Zero(c.t, reply.Digest, "a Read ignores the assignment of a reply with a digest")
		assert.NotZero(c.t, reply.Held, "the server remains a source")

		list, listReply := protocol.ListRequest{Limit: 1, Partitions: []protocol.PartitionEpoch{{Epoch: oldEpoch}}}, protocol.ListReply{}
		require.NoError(c.t, wire.DecodeListReply(c.exchangeMessage(s, wire.AppendListRequest(nil, &list)), &list.KeyRange, &listReply))
		if assert.Len(c.t, listReply.Exceptions, 1) {
			assertNewHolders(listReply.Exceptions[0].Assignment, "listing")
		}

		assertNewHolders(&c.sendProbe(s, c.oldMap).Assignment, "probe")
		assert.Equal(c.t, oldEpoch, s.server.GetPartition(0).Assignment.Epoch)
	}
}

//mutation:requires a server forwards an epoch that it has not stored
func TestFailingServersForwardTheEpochOfTheMap(t *testing.T) {
	virtualtime.Test(t, testFailingServersForwardTheEpochOfTheMap)
}

func testFailingServersForwardTheEpochOfTheMap(t *testing.T) {
	c := startFailingQuorum(t)
	for _, s := range c.failing {
		s.setIntercept(func(call rpc.Call, _ []byte) bool { return call.ClientName() == outdatedClientName })
	}
	c.publishNewMap()
	c.assertNewEpochIsForwarded()
}

//mutation:requires a server forwards an epoch that it has not stored
func TestFailingServersForwardTheEpochOfAPeer(t *testing.T) {
	virtualtime.Test(t, testFailingServersForwardTheEpochOfAPeer)
}

func testFailingServersForwardTheEpochOfAPeer(t *testing.T) {
	c := startFailingQuorum(t)
	for _, s := range c.failing {
		require.Equal(t, protocol.StatusFailed, c.sendProbe(s, c.newMap).Status, "a join must not count the server")
	}
	c.assertNewEpochIsForwarded()
}

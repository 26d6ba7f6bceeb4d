package repair

import (
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"ecstore/internal/base/fault"
	"ecstore/internal/control"
	"ecstore/internal/placement"
	"ecstore/internal/protocol"
	"ecstore/internal/rpc"
	"ecstore/internal/rpc/wire"
)

func isRepairWindow(call rpc.Call, payload []byte) bool {
	_, err := wire.DecodeStreamWindow(payload)
	return call.Lane() == rpc.LaneRepair && err == nil
}

// The other servers refuse all fetches, so the fragment cannot be decoded after the epoch changes.
func TestMoveRepeatsAFetchThatFailedTemporarily(t *testing.T) {
	for name, failure := range map[string]struct {
		isAffected func(rpc.Call, []byte) bool
		reply      []byte
	}{
		"open times out":     {isRepairFetch, nil},
		"open is refused":    {isRepairFetch, wire.AppendReply(nil, &protocol.Reply{Status: protocol.StatusOverloaded})},
		"window times out":   {isRepairWindow, nil},
		"window is refused":  {isRepairWindow, wire.AppendStreamData(nil, wire.StreamData{Status: protocol.StatusOverloaded})},
		"stream has expired": {isRepairWindow, wire.AppendStreamData(nil, wire.StreamData{Status: protocol.StatusExpired})},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, 1, testTiming)
			const key = "b/large"
			c.putObject(key, 2<<20)
			c.waitForRepair()
			expected := readOnlyFragment(t, c.servers[0], key)
			var hasFailed atomic.Bool
			c.servers[0].setIntercept(func(call rpc.Call, payload []byte) bool {
				if !failure.isAffected(call, payload) || hasFailed.Swap(true) {
					return true
				}
				if failure.reply != nil {
					call.Reply(rpc.Bytes(failure.reply))
				}
				return false
			})
			for _, s := range c.servers[1:] {
				s.setIntercept(dropRequests(protocol.RequestRead))
			}
			added := c.addServer(fault.Settings{}, func(m *placement.Map) { m.Nodes[0].State = placement.StateDraining })
			c.waitUntil(func(t require.TestingT) { require.Positive(t, c.control.GetMap().CountSlots()[added.node.ID]) })
			require.True(t, hasFailed.Load())
			require.Equal(t, expected, readOnlyFragment(t, added, key))
		})
	}
}

func TestMoveDecodesFragmentsThatAreCorruptOnTheHolder(t *testing.T) {
	c := startCluster(t, 1, testTiming)
	c.putObject("b/tile", 20_000)
	c.putObject("b/large", 2<<20)
	c.waitForRepair()
	drained, expected := c.servers[0], map[string][]byte{}
	for key := range c.objects {
		expected[key] = readOnlyFragment(t, drained, key)
		require.True(t, flipBit(t, drained.disk, storePath, expected[key][:100]))
	}
	added := c.addServer(fault.Settings{}, func(m *placement.Map) { m.Nodes[0].State = placement.StateDraining })
	c.waitForRepair()
	for key := range expected {
		require.Equal(t, expected[key], readOnlyFragment(t, added, key))
	}
}

// drainWithTenthFragment returns once the new holder of a slot waits for the previous one, which refuses
// fetches. Of an object that the move has not copied, only that server and 9 others have a fragment.
func (c *testCluster) drainWithTenthFragment() (drained, added *testServer) {
	drained = c.servers[0]
	added = c.addServer(fault.Settings{BlockOutbound: []string{fault.AllPeers}}, func(m *placement.Map) {
		m.Nodes[0].State = placement.StateDraining
	})
	c.waitUntil(func(t require.TestingT) { require.NotNil(t, added.server.GetPartition(0)) })
	c.putObject("b/tile", 20_000)
	c.putObject("b/large", 2<<20)
	c.waitUntil(func(t require.TestingT) {
		for key := range c.objects {
			for _, s := range c.getHolders(key) {
				require.True(t, getState(t, s, key).Complete)
			}
		}
	})
	drained.setIntercept(func(call rpc.Call, payload []byte) bool {
		if isRepairFetch(call, payload) {
			call.Reply(rpc.Bytes(wire.AppendReply(nil, &protocol.Reply{Status: protocol.StatusOverloaded})))
			return false
		}
		return true
	})
	c.wipe(c.servers[1:5]...)
	// This is the late report of a copy that ended before the writes.
	report := control.PartitionEpoch{Epoch: c.control.GetMap().Partitions[0].Epoch}
	require.NoError(c.t, c.control.ReportCopied(c.t.Context(), added.node.ID, []control.PartitionEpoch{report}))
	c.waitUntil(func(t require.TestingT) { require.True(t, added.server.GetPartition(0).IsHolder) })
	added.faults.SetSettings(fault.Settings{})
	c.waitUntil(func(t require.TestingT) {
		require.True(t, added.service.metrics.failedRebuildCount.Load() > int64(2*len(c.objects)) || countKeys(drained) == 0)
	})
	require.EqualValues(c.t, len(c.objects), countKeys(drained), "keys on the previous holder")
	return drained, added
}

func TestJoinCopiesTheTenthFragmentFromThePreviousHolder(t *testing.T) {
	c := startCluster(t, 1, testTiming)
	drained, added := c.drainWithTenthFragment()
	// Only a join reads this record, so the archives of package compatibility do not cover its format.
	require.Equal(t, []byte{1, byte(drained.node.ID)}, added.service.store.GetRecord("previous-holder/0"))
	c.stop(drained, added)
	c.clearIntercepts()
	c.start(drained, added)
	c.waitForRepair()
	c.waitUntil(func(t require.TestingT) { require.Zero(t, countKeys(drained)) })
	c.stop(c.servers[5:9]...)
	c.checkObjects()
}

func TestJoinDoesNotWaitForARemovedPreviousHolder(t *testing.T) {
	c := startCluster(t, 1, testTiming)
	drained, _ := c.drainWithTenthFragment()
	c.stop(drained)
	c.control.change(func(m *placement.Map, _ *control.Settings) { m.Nodes[0].State = placement.StateRemoved })
	c.waitUntil(func(t require.TestingT) { require.Zero(t, c.control.GetMap().CountJoiningSlots()) })
}

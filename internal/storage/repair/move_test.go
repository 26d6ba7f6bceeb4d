package repair

import (
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"ecstore/internal/base/fault"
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
				if isSpanRequest(call, payload) && !hasFailed.Load() {
					return dropRequests(protocol.RequestRead)(call, payload)
				}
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

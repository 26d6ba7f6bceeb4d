package repair

import (
	"bytes"
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"ecstore/internal/base/fault"
	"ecstore/internal/control"
	"ecstore/internal/object"
	"ecstore/internal/placement"
	"ecstore/internal/protocol"
	"ecstore/internal/rpc"
	"ecstore/internal/rpc/wire"
	"ecstore/internal/testutil/virtualtime"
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
		virtualtime.Run(t, name, func(t *testing.T) {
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
	virtualtime.Test(t, testMoveDecodesFragmentsThatAreCorruptOnTheHolder)
}

func testMoveDecodesFragmentsThatAreCorruptOnTheHolder(t *testing.T) {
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

func TestThrottledCopyDelaysNoJoin(t *testing.T) {
	virtualtime.Test(t, testThrottledCopyDelaysNoJoin)
}

func testThrottledCopyDelaysNoJoin(t *testing.T) {
	c := startCluster(t, 1, testTiming)
	for index := range 3 {
		c.putObject(fmt.Sprint("b/large-", index), 2<<20)
	}
	c.waitForRepair()
	c.control.change(func(_ *placement.Map, settings *control.Settings) { settings.RepairBytesPerSecond = 100 })
	drained := c.servers[0]
	var isCopying atomic.Bool
	drained.setIntercept(func(call rpc.Call, payload []byte) bool {
		isCopying.CompareAndSwap(false, isRepairFetch(call, payload))
		return true
	})
	added := c.addServer(fault.Settings{}, func(m *placement.Map) { m.Nodes[0].State = placement.StateDraining })
	c.waitUntil(func(t require.TestingT) { require.True(t, isCopying.Load()) })
	c.setNodeState(placement.StateRemoved, drained)
	require.Contains(t, c.control.GetMap().Partitions[0].Nodes, added.node.ID)
	c.waitForJoins()
}

func TestDownloadOutlivesTheServersThatADrainHasRemoved(t *testing.T) {
	virtualtime.Test(t, testDownloadOutlivesTheServersThatADrainHasRemoved)
}

func testDownloadOutlivesTheServersThatADrainHasRemoved(t *testing.T) {
	c := startClusterOfSize(t, protocol.SlotCount+damagedServerCount, 1, testTiming)
	const key = "b/large"
	c.putObject(key, 3<<20)
	c.waitForRepair()
	var result object.Object
	c.retry(func() (err error) {
		result, err = c.proxy.Get(object.GetRequest{Key: key})
		return err
	})
	defer result.Close()
	drained := c.getHolders(key)[:damagedServerCount]
	c.setNodeState(placement.StateDraining, drained...)
	c.waitUntil(func(t require.TestingT) {
		for _, s := range drained {
			require.Equal(t, placement.StateRemoved, c.control.GetMap().GetNode(s.node.ID).State)
		}
	})
	c.stop(drained...)
	var body bytes.Buffer
	c.retry(func() error {
		body.Reset()
		return result.Body.WriteRange(&body, 0, result.Size)
	})
	require.True(t, bytes.Equal(c.objects[key], body.Bytes()))
}

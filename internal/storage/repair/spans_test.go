package repair

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ecstore/internal/erasure"
	"ecstore/internal/protocol"
	"ecstore/internal/protocol/quorum"
	"ecstore/internal/protocol/recovery"
	"ecstore/internal/rpc"
	"ecstore/internal/rpc/wire"
	"ecstore/internal/testutil/virtualtime"
)

// twoPieceSize is the size of an object whose fragments are stored in two pieces.
const twoPieceSize = protocol.DataFragmentCount*maxPieceLength + erasure.MaxStripeLength

func isSpanRequest(_ rpc.Call, payload []byte) bool {
	return wire.GetMessageType(payload) == wire.MessageSpanRequest
}

// falsifySpans is an intercept. It answers a request that has an affected span with zeros, missingBytes too few.
func falsifySpans(call rpc.Call, payload []byte, isAffected func(wire.Span) bool, missingBytes int) bool {
	spans, err := wire.DecodeSpanRequest(payload)
	if err != nil || !slices.ContainsFunc(spans, isAffected) {
		return true
	}
	var data [][]byte
	for _, span := range spans {
		data = append(data, make([]byte, span.Length-missingBytes))
	}
	call.Reply(rpc.Bytes(wire.AppendSpanReply(nil, data)))
	return false
}

// stopRepair waits for repair, and restarts all servers with a deadline that no test outlasts. Nothing then
// times out, and no server begins its catch-up.
func (c *testCluster) stopRepair() {
	c.waitForRepair()
	c.stop(c.servers...)
	c.timing = protocol.Timing{Deadline: time.Hour, ReclaimAge: 24 * time.Hour}
	c.start(c.servers...)
}

// rebuildSlot drops the fragments of slot, and requires that one step rebuilds the same bytes.
func (c *testCluster) rebuildSlot(slot protocol.Slot) {
	holders := c.getHolders("")
	var sources []quorum.FragmentSource
	for other := range (protocol.AllSlots &^ (1 << slot)).All() {
		sources = append(sources, quorum.FragmentSource{Node: holders[other].node.ID, Indexes: 1 << other})
	}
	s, expected := holders[slot], make(map[string][]byte)
	var rebuilds []recovery.Rebuild
	for key := range c.objects {
		expected[key] = readOnlyFragment(c.t, s, key)
		rebuilds = append(rebuilds, recovery.Rebuild{Key: key, State: getState(c.t, s, key).State, Index: slot, Sources: sources})
		c.dropFragment(s, key)
	}
	s.service.getWorker(0).runRebuilds(c.t.Context(), &c.control.GetMap().Partitions[0], rebuilds)
	for _, rebuild := range rebuilds {
		require.NoError(c.t, rebuild.Err)
		require.True(c.t, slices.Equal(expected[rebuild.Key], readOnlyFragment(c.t, s, rebuild.Key)), rebuild.Key)
	}
}

func TestRebuildReceivesEachByteOnceInFewRequests(t *testing.T) {
	virtualtime.Test(t, testRebuildReceivesEachByteOnceInFewRequests)
}

func testRebuildReceivesEachByteOnceInFewRequests(t *testing.T) {
	const tileCount = 200
	c := startCluster(t, 1, protocol.DefaultTiming)
	c.putObjects("tile", tileCount)
	c.putObject("b/huge", twoPieceSize)
	c.putEachKind()
	c.stopRepair()
	// Slot 2 loses its whole copies, so some tiles are decoded from fragments for both slots.
	for _, slot := range []protocol.Slot{2, 12} {
		destination := c.getHolders("")[slot]
		var requestCount atomic.Int64
		for _, s := range c.servers {
			s.setIntercept(func(call rpc.Call, payload []byte) bool {
				if isRepairFetch(call, payload) && call.ClientName() == destination.node.Name {
					requestCount.Add(1)
				}
				return true
			})
		}
		fetchedBefore := destination.service.GetStatus().Repair.FetchedBytes
		c.rebuildSlot(slot)
		status := destination.service.GetStatus().Repair
		require.Equal(t, status.RebuiltBytes, status.FetchedBytes-fetchedBefore)
		require.Less(t, requestCount.Load(), int64(tileCount/2))
	}
}

func TestWholeCopyIsTheOnlySourceOfATile(t *testing.T) {
	virtualtime.Test(t, testWholeCopyIsTheOnlySourceOfATile)
}

func testWholeCopyIsTheOnlySourceOfATile(t *testing.T) {
	c := startCluster(t, 1, protocol.DefaultTiming)
	const key = "b/tile"
	holders := c.getHolders(key)
	c.putObject(key, 20_000)
	c.stopRepair()
	c.rebuildSlot(13)
	for _, s := range holders[:13] {
		require.Zero(t, s.service.GetStatus().Repair.FetchedBytes)
	}
}

func TestRebuildContinuesFromStreamsAfterAWrongSpan(t *testing.T) {
	virtualtime.Test(t, testRebuildContinuesFromStreamsAfterAWrongSpan)
}

func testRebuildContinuesFromStreamsAfterAWrongSpan(t *testing.T) {
	c := startCluster(t, 1, protocol.DefaultTiming)
	c.putObject("b/huge", twoPieceSize)
	c.stopRepair()
	var wasFalsified atomic.Bool
	for _, s := range c.servers {
		s.setIntercept(func(call rpc.Call, payload []byte) bool {
			isUnaffected := falsifySpans(call, payload, func(span wire.Span) bool { return span.Offset+int64(span.Length) > maxPieceLength }, 0)
			wasFalsified.CompareAndSwap(false, !isUnaffected)
			return isUnaffected
		})
	}
	c.rebuildSlot(11)
	require.True(t, wasFalsified.Load())
}

func TestSpansOutsideAFragmentAreNotSupplied(t *testing.T) {
	virtualtime.Test(t, testSpansOutsideAFragmentAreNotSupplied)
}

func testSpansOutsideAFragmentAreNotSupplied(t *testing.T) {
	c := startCluster(t, 1, testTiming)
	c.putEachKind()
	holders := c.getHolders("b/tile")
	var spans []wire.Span
	for key := range c.objects {
		state := getState(t, holders[0], key).State
		span := wire.Span{Key: key, Version: state.ID.Version.ID, Marker: state.Marker, Length: 100}
		for slot, s := range holders[1:] {
			span.Sources = append(span.Sources, quorum.FragmentSource{Node: s.node.ID, Indexes: 2 << slot})
		}
		for _, span.Offset = range []int64{new(erasure.NewLayout(state.Marker)).GetFragmentSize() - 1, 1 << 50} {
			spans = append(spans, span)
		}
	}
	exchange := spanExchange{service: holders[13].service}
	for _, s := range holders[:protocol.DataFragmentCount] {
		c.waitUntil(func(t require.TestingT) {
			data := exchange.requestSpans(s.node.ID, spans, c.timing.Deadline)
			require.Len(t, data, len(spans))
			require.Empty(c.t, slices.Concat(data...))
		})
		require.Zero(t, s.service.GetStatus().Repair.DamagedFragments)
	}
}

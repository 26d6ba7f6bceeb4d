package repair

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ecstore/internal/base/fault"
	"ecstore/internal/erasure"
	"ecstore/internal/rpc/wire"
	"ecstore/internal/testutil/virtualtime"
)

func TestSpanOutlastsItsTimeoutWhileBytesArrive(t *testing.T) {
	virtualtime.Test(t, testSpanOutlastsItsTimeoutWhileBytesArrive)
}

func testSpanOutlastsItsTimeoutWhileBytesArrive(t *testing.T) {
	const key = "b/layer"
	c := startCluster(t, 1, testTiming)
	c.putObject(key, maxFetchedStripes*erasure.MaxStripeLength)
	holders := c.getHolders(key)
	var span wire.Span
	c.waitUntil(func(t require.TestingT) {
		state := getState(t, holders[0], key)
		require.True(t, state.GetHeld(state.State.ID.Version.ID).Contains(0))
		span = wire.Span{Key: key, Version: state.State.ID.Version.ID, Marker: state.State.Marker, Length: int(new(erasure.NewLayout(state.State.Marker)).GetFragmentSize())}
	})
	// The reply needs 4 s of this link.
	holders[0].faults.SetSettings(fault.Settings{LinkMegabitsPerSecond: 1})
	exchange := spanExchange{service: holders[1].service}
	defer exchange.releaseBuffers()
	data := exchange.requestSpans(holders[0].node.ID, []wire.Span{span, span}, 3*time.Second)
	require.Len(t, data, 2)
	require.True(t, isIntact(&span, data[1]))
}

package storage

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ecstore/internal/base/admission"
	"ecstore/internal/protocol"
	"ecstore/internal/rpc"
)

func TestOneBucketLeavesStreamsForOthersAndForRepair(t *testing.T) {
	const capacity = 64
	table, id := newStreamTable(capacity, time.Hour), protocol.StreamID(0)
	openStream := func(lane rpc.Lane, key string) error {
		id++
		share := admission.Request{Tenant: getStreamTenant(lane, key)}
		_, err := table.retainReader(share, id, fragmentID{}, nil)
		return err
	}
	for openStream(rpc.LaneInteractive, "popular/layer") == nil {
	}
	require.Equal(t, capacity*7/8, table.countStreams())
	require.NoError(t, openStream(rpc.LaneInteractive, "other/layer"))
	require.NoError(t, openStream(rpc.LaneRepair, "popular/layer"))
	clear(table.streams[1].readers)
	table.closeStream(1)
	require.EqualValues(t, table.countStreams(), table.capacity.GetUsed())
}

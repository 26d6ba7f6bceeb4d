package wire

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ecstore/internal/protocol"
)

func TestProposalsSurviveTheirEncoding(t *testing.T) {
	deadline := protocol.Instant{Boot: 9, Uptime: time.Hour}
	for _, request := range []protocol.Request{
		{Kind: protocol.RequestRead, NeedsWallClock: true, ProposedNanos: 1 << 60, ProposedWriter: 7, Deadline: deadline},
		{Kind: protocol.RequestLand, NeedsWallClock: true, ProposedNanos: 1 << 60, Deadline: deadline, Fragment: protocol.Upload{Data: []byte("fragment")}},
	} {
		var decoded protocol.Request
		require.NoError(t, DecodeRequest(AppendRequest(nil, &request), &decoded))
		require.Equal(t, request, decoded)
	}

	var reply protocol.Reply
	require.NoError(t, DecodeReply(AppendReply(nil, &protocol.Reply{IsReserved: true, TagWatermark: 5, PreviousArrival: 6}), &reply))
	require.Equal(t, protocol.Reply{IsReserved: true, TagWatermark: 5, PreviousArrival: 6}, reply)

	assignment := protocol.Assignment{Epoch: 1, Nodes: [protocol.SlotCount]protocol.NodeID{1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14}}
	scanReply, err := DecodeScanReply(AppendScanReply(nil, &protocol.ScanReply{Assignment: assignment, TagWatermark: 5}))
	require.NoError(t, err)
	require.EqualValues(t, 5, scanReply.TagWatermark)

	stored := AppendPartition(nil, &protocol.Partition{Assignment: assignment, TagWatermark: 5})
	require.Equal(t, []byte{6, 5, 0, 0, 0, 0, 0, 0, 0}, stored[len(stored)-9:], "the disk has these bytes")
	reader := NewReader(stored)
	require.EqualValues(t, 5, reader.ReadPartition().TagWatermark)
	require.NoError(t, reader.Finish())
}

func TestProposalOutsideAFirstStepIsRejected(t *testing.T) {
	for _, request := range []protocol.Request{
		{Kind: protocol.RequestRead, ProposedNanos: 1},
		{Kind: protocol.RequestConfirm, NeedsWallClock: true, ProposedNanos: 1},
		{Kind: protocol.RequestLand, NeedsWallClock: true, ProposedNanos: 1 << 63},
	} {
		require.ErrorContains(t, DecodeRequest(AppendRequest(nil, &request), new(protocol.Request)), "proposed_nanos=")
	}
}

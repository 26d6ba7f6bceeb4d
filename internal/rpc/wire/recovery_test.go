package wire

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ecstore/internal/protocol"
)

var (
	sampleAssignment = protocol.Assignment{Epoch: 3, Nodes: [protocol.SlotCount]protocol.NodeID{1, 1000, 13: 7}, Joining: 2}
	movedAssignment  = protocol.Assignment{Epoch: 3, Joining: 2, History: &protocol.HolderHistory{
		FormerHolders: []protocol.NodeID{5, 300}, Predecessors: []protocol.Predecessor{{Node: 300, Slot: 1, LostEpoch: 3}},
	}}
	sampleWatermarks = protocol.Watermarks{Reclaim: protocol.NewDataTimestamp(1), Create: protocol.NewDataTimestamp(2), Write: protocol.NewDataTimestamp(3)}
	sampleResume     = protocol.ScanResume{Phase: protocol.ScanChanges, BacklogSequence: 5, Cursor: protocol.Position{Boot: 9, Sequence: 1 << 40}}
)

func FuzzScanRequest(f *testing.F) {
	messageCodec[*protocol.ScanRequest]{AppendScanRequest, DecodeScanRequest}.fuzz(f,
		&protocol.ScanRequest{Partition: 4095, Assignment: sampleAssignment, ScanResume: sampleResume, Watermarks: sampleWatermarks, OmitsComplete: true},
		&protocol.ScanRequest{Assignment: movedAssignment, Changes: []protocol.Request{{Kind: protocol.RequestConfirm, Assignment: &movedAssignment}}},
		&protocol.ScanRequest{Assignment: sampleAssignment, Keys: []string{"a", "地図"}, Known: []protocol.StateID{olderID, {}}, Changes: sampleRequests[4:]})
}

func FuzzScanReply(f *testing.F) {
	messageCodec[*protocol.ScanReply]{AppendScanReply, DecodeScanReply}.fuzz(f,
		&protocol.ScanReply{Status: protocol.StatusNotHolder, Clock: sampleClock, Assignment: sampleAssignment},
		&protocol.ScanReply{Assignment: movedAssignment, WasNonEmpty: true, IsClean: true, Entries: []protocol.ScanEntry{{Consensus: sampleConsensus}, {JoinEpoch: 3}}, Watermarks: sampleWatermarks},
		&protocol.ScanReply{Assignment: movedAssignment, Readiness: &protocol.Readiness{NonVoting: []protocol.PartitionID{2, 300}}},
		&protocol.ScanReply{
			Assignment: sampleAssignment, ReplicaState: protocol.ReplicaStale, Rebuilding: true, Position: sampleResume.Cursor,
			Reclaimed: protocol.NewDataTimestamp(9), MarkerWatermark: protocol.NewDataTimestamp(8), MissedTombstones: true, More: true, Next: sampleResume,
			Entries: []protocol.ScanEntry{
				{Key: "absent", Abstention: protocol.ReplicaEmpty, Inventory: []protocol.InventoryEntry{{Version: protocol.VersionID{4}, Index: 2}}},
				{Key: "live", State: sampleState, Confirmed: olderID, Complete: true, Held: 3},
			},
		})
}

func TestInvalidScansAreRejected(t *testing.T) {
	for expected, request := range map[string]protocol.ScanRequest{
		"epoch=0":        {},
		"key_count=513":  {Assignment: sampleAssignment, Keys: make([]string, protocol.MaxScanEntries+1)},
		"request_kind=2": {Assignment: sampleAssignment, Changes: sampleRequests[2:3]},
		"partition=1":    {Partition: 1, Assignment: sampleAssignment, Changes: sampleRequests[4:5]},
	} {
		_, err := DecodeScanRequest(AppendScanRequest(nil, &request))
		require.ErrorIs(t, err, ErrMalformed)
		require.ErrorContains(t, err, expected)
	}
	_, err := DecodeScanReply(AppendScanReply(nil, &protocol.ScanReply{Entries: []protocol.ScanEntry{{State: protocol.State{ID: sampleID}}}}))
	require.ErrorContains(t, err, "only one of a marker and a data timestamp")
}

func TestPartitionRoundTrip(t *testing.T) {
	expected := &protocol.Partition{
		Assignment: movedAssignment, IsHolder: true, Slot: 13, ReplicaState: protocol.ReplicaEmpty,
		Reclaimed: protocol.NewDataTimestamp(9), MarkerWatermark: protocol.NewDataTimestamp(8), ReclaimedSequence: 77, WasNonEmpty: true, IgnoresCursors: true, HasRejoined: true, Watermarks: sampleWatermarks,
	}
	reader := NewReader(AppendPartition(nil, expected))
	require.Equal(t, expected, reader.ReadPartition())
	require.NoError(t, reader.Finish())
}

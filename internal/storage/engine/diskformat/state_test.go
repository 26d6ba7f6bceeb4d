package diskformat

import (
	"encoding/hex"
	"testing"

	"github.com/stretchr/testify/require"

	"ecstore/internal/protocol"
)

var sampleState = protocol.State{
	ID: protocol.StateID{
		Version:  protocol.Version{Timestamp: protocol.NewDataTimestamp(1), ID: protocol.VersionID{2}},
		Metadata: [protocol.TimestampCount]protocol.MetadataTimestamp{protocol.NewMetadataTimestamp(3, 4), protocol.NewMetadataTimestamp(5, 6)},
	},
	Marker: &protocol.Marker{
		Size: 600, Checksum: 7, Seed: 8, Parts: []protocol.PartRun{{FirstNumber: 1, Count: 2, Size: 300}}, Attributes: "a",
		Holders: [protocol.SlotCount]protocol.Holder{1: {Slot: 1, Boot: 9}, 13: {Slot: 2, Boot: 10}},
	},
	Values: [...]string{"h", "t"},
}

// sampleHex is sampleState as the release with store format 1 encodes it.
const sampleHex = "07010000000000000002000000000000000000000000000000030000000000000004000000000000000500000000000000060000000000" +
	"000002d80407000000000000000800000000000000010102ac020161824080400900000000000000020a0000000000000001680174"

func TestStateKeepsTheBytesOfFormat1(t *testing.T) {
	encoded := AppendState(nil, &sampleState)
	require.Equal(t, sampleHex, hex.EncodeToString(encoded))
	reader := NewReader(encoded)
	require.Equal(t, sampleState, reader.ReadState())
	require.NoError(t, reader.Finish())
}

func TestStateIDKeepsTheRegistersOfFormat3(t *testing.T) {
	for register, expectedFlags := range map[protocol.Register]byte{protocol.RegisterChecksum: 0b010111, protocol.RegisterDate: 0b100111, protocol.RegisterStoredTime: 0b1000111} {
		id := sampleState.ID
		id.Metadata[register] = protocol.NewMetadataTimestamp(7, 8)
		encoded := AppendStateID(nil, &id)
		require.Equal(t, expectedFlags, encoded[0])
		reader := NewReader(encoded)
		require.Equal(t, id, reader.ReadStateID())
	}
}

func FuzzState(f *testing.F) {
	f.Add(AppendState(nil, &sampleState))
	f.Fuzz(func(t *testing.T, input []byte) {
		reader := NewReader(input)
		if state := reader.ReadState(); reader.Finish() == nil {
			reader = NewReader(AppendState(nil, &state))
			require.Equal(t, state, reader.ReadState())
		}
	})
}

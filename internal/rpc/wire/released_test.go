package wire

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ecstore/internal/protocol"
)

// A round trip cannot show that a flag has moved to another bit.
func TestStateIDFlagsKeepTheirBits(t *testing.T) {
	timestamp := protocol.NewMetadataTimestamp(1, 2)
	for expected, id := range map[byte]protocol.StateID{
		0b00001: {Version: protocol.Version{ID: protocol.VersionID{1}}},
		0b00010: {Metadata: [protocol.TimestampCount]protocol.MetadataTimestamp{protocol.RegisterHeaders: timestamp}},
		0b00100: {Metadata: [protocol.TimestampCount]protocol.MetadataTimestamp{protocol.RegisterTags: timestamp}},
		0b01001: {Version: protocol.Version{ID: protocol.VersionID{1}, Rank: 1}},
		0b10000: {Metadata: [protocol.TimestampCount]protocol.MetadataTimestamp{protocol.RegisterChecksum: timestamp}},

		0b100000: {Metadata: [protocol.TimestampCount]protocol.MetadataTimestamp{protocol.RegisterDate: timestamp}},

		0b1000000: {Metadata: [protocol.TimestampCount]protocol.MetadataTimestamp{protocol.RegisterStoredTime: timestamp}},
	} {
		encoded := AppendStateID(nil, &id)
		require.Equal(t, expected, encoded[0], "id=%+v", id)
		reader := NewReader(encoded)
		require.Equal(t, id, reader.ReadStateID())
	}
}

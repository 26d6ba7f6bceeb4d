package statelog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ecstore/internal/protocol"
)

// Only an unfinished write has this field, so no archived cluster has it in a checkpoint.
func TestReservedTimestampKeepsItsStoredBytes(t *testing.T) {
	table, fragment := NewBootTable(), protocol.Fragment{
		Version: protocol.VersionID{1}, Index: 3, Reserved: protocol.NewDataTimestamp(5), Landed: protocol.Instant{Boot: 1, Uptime: 6}, Size: 7,
	}
	stored := AppendKeyState(nil, table, &protocol.KeyState{Fragments: []protocol.Fragment{fragment}}, new(Summary))
	// The index plus 32, the timestamp, the uptime and the size.
	require.Contains(t, string(stored), "\x23"+"\x05\x00\x00\x00\x00\x00\x00\x00"+"\x06\x07")
	decoded, _, err := DecodeKeyState(stored, table)
	require.NoError(t, err)
	require.Equal(t, []protocol.Fragment{fragment}, decoded.Fragments)
}

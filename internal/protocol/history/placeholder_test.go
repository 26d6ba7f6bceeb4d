package history

import (
	"testing"

	"github.com/stretchr/testify/require"

	"ecstore/internal/protocol"
)

// Only an unfinished write leaves a placeholder, so no archived cluster has one.
func TestPlaceholderKeepsItsStoredBytes(t *testing.T) {
	state := &protocol.State{Marker: &protocol.Marker{Attributes: "\x83"}}
	require.True(t, isDeletion(state))
	state.Values[protocol.RegisterHeaders] = "placeholder"
	require.True(t, isPlaceholder(state))
	require.False(t, isDeletion(state))
}

package wire

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"ecstore/internal/protocol"
)

func TestSplitLandSurroundsTheBytesOfTheFragment(t *testing.T) {
	for _, land := range []protocol.Request{
		{Kind: protocol.RequestLand},
		{Kind: protocol.RequestLand, Key: "b/k", NeedsWallClock: true, ProposedNanos: 7, Fragment: protocol.Upload{Offset: 300, More: true, Data: make([]byte, 1<<15)}},
	} {
		prefix, suffix := SplitLand(append(make([]byte, 0, 1000), 9), &land)
		require.Equal(t, AppendRequest([]byte{9}, &land), slices.Concat(prefix, land.Fragment.Data, suffix))
	}
}

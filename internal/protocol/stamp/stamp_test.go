package stamp

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"ecstore/internal/protocol"
	"ecstore/internal/protocol/feed"
)

func drawStateID(t *rapid.T) (id protocol.StateID) {
	number := rapid.SampledFrom([]uint64{0, 1, 256, 1 << 63, 1<<64 - 1})
	id.Version = protocol.Version{Timestamp: protocol.NewDataTimestamp(number.Draw(t, "nanos")), Rank: number.Draw(t, "rank")}
	for register := range id.Metadata {
		id.Metadata[register] = protocol.NewMetadataTimestamp(number.Draw(t, "metadata_nanos"), number.Draw(t, "writer"))
	}
	return id
}

func TestStampKeepsTheSequencerAndOrderOfItsState(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		older, newer := drawStateID(t), drawStateID(t)
		newer.Merge(&older)
		olderStamp, newerStamp := New(Origin{1}, older, false), New(Origin{1}, newer, false)
		parsed, err := Parse(newerStamp.String())
		require.NoError(t, err)
		require.Equal(t, newerStamp, parsed)
		require.Equal(t, feed.NewSequencer(&newer), parsed.GetSequencer())
		require.True(t, newerStamp.Covers(olderStamp))
		require.Equal(t, older == newer, olderStamp.Covers(newerStamp))
		require.False(t, New(Origin{2}, newer, false).Covers(olderStamp))
	})
}

func TestOverlongStampIsRefused(t *testing.T) {
	_, err := Parse(string(bytes.Repeat([]byte("01"), encodedLength+1)))
	require.ErrorContains(t, err, "at most 57 bytes")
}

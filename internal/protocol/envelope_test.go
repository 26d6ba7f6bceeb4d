package protocol

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEnvelopeKeepsItsStoredBytes(t *testing.T) {
	for expected, envelope := range map[string]Envelope{
		"\x01a":           {},
		"\x81\x01a":       {IsHidden: true},
		"\x90\x01a":       {IsPromoted: true},
		"\x88\x02xy\x01a": {Stamp: "xy"},
		"\x87\x00\x00\x00\x00\x00\x00\x00\x01\x00\x00\x00\x00\x00\x00\x00\x02\x01a": {IsHidden: true, IsDeletionRecord: true, HistoryID: HistoryID{1, 2}},
	} {
		require.Equal(t, expected, envelope.Wrap("\x01a"))
		decoded, content := SplitEnvelope(expected)
		require.Equal(t, envelope, decoded)
		require.Equal(t, "\x01a", content)
		require.Equal(t, envelope.IsHidden, HasHiddenFlag(expected))
		require.Equal(t, envelope.IsPromoted, HasPromotedFlag(expected))
	}
}

func TestTruncatedEnvelopeIsReturnedAsContent(t *testing.T) {
	whole := Envelope{HistoryID: HistoryID{1, 2}, Stamp: strings.Repeat("s", MaxStampLength)}.Wrap("")
	for length := range len(whole) {
		envelope, content := SplitEnvelope(whole[:length])
		require.Zero(t, envelope)
		require.Equal(t, whole[:length], content)
	}
	envelope, content := SplitEnvelope(whole)
	require.Len(t, envelope.Stamp, MaxStampLength)
	require.Empty(t, content)
}

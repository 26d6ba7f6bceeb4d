package changefeed

import (
	"encoding/hex"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"ecstore/internal/s3api/feedapi"
)

// The events of an archived cluster expire, so these bytes stand for them. They follow docs/formats/feed.md, and must never change.
func TestSegmentKeepsItsStoredBytes(t *testing.T) {
	const versionID, md5 = "00000000000000010000000000000003", "000102030405060708090a0b0c0d0e0f"
	const storedID = "0100000000000000" + "0300000000000000"
	sequencer := strings.Repeat("ab", 33)
	formatEvent := func(kind, remainder string) string { return "0161" + kind + sequencer + "e807" + remainder }
	data, err := hex.DecodeString("0100" + formatEvent("00", "05"+md5+"00") + formatEvent("01", "") + formatEvent("02", "05"+md5+"02") +
		formatEvent("0b", storedID+"05"+md5+"00") + formatEvent("0c", storedID))
	require.NoError(t, err)

	var events []feedapi.Event
	require.NoError(t, decodeSegment(data, "", func(event *feedapi.Event) { events = append(events, *event) }))
	size := new(int64(5))
	expected := []feedapi.Event{
		{Type: feedapi.TypeCreated, Size: size, ETag: md5},
		{Type: feedapi.TypeDeleted},
		{Type: feedapi.TypeTagged, Size: size, ETag: md5 + "-2"},
		{Type: feedapi.TypeUntagged, Size: size, ETag: md5, VersionID: versionID},
		{Type: feedapi.TypeDeleteMarker, VersionID: versionID},
	}
	for index := range expected {
		expected[index].Key, expected[index].Time, expected[index].Sequencer = "a", time.Unix(1, 0).UTC(), sequencer
	}
	require.Equal(t, expected, events)
	require.ErrorIs(t, decodeSegment([]byte{1, 1}, "", nil), errGap)
}

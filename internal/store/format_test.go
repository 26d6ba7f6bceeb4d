package store

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"ecstore/internal/protocol"
)

func newSampleRecords() []record {
	location := protocol.Location{Segment: 5 << 32, Offset: 40, Length: 100}
	return []record{
		{kind: recordMutation, key: "key", partition: 3, mutation: *newCommit(1)},
		{kind: recordMutation, key: "key", mutation: *newConfirm(1)},
		{kind: recordFragment, key: "key", mutation: *newLand(1, 2), data: []byte("bytes")},
		{kind: recordPiece, key: "key", mutation: *newLand(1, 2), blobID: 9, pieceOffset: 7, hasMore: true, movedFrom: location, data: []byte("bytes")},
		{kind: recordComposition, key: "key", mutation: *newLand(1, 2), blobID: 9, children: []extent{{10, blobID(8).getLocation()}}},
		{kind: recordPurge, key: "key"},
		{kind: recordNamed, key: "name", data: []byte("value")},
	}
}

func FuzzRecord(f *testing.F) {
	for _, sample := range newSampleRecords() {
		f.Add(sample.encode(nil))
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		var first, second record
		if err := first.decode(encoded); err != nil {
			require.ErrorIs(t, err, ErrCorrupt)
			return
		}
		canonical := first.encode(nil)
		require.NoError(t, second.decode(canonical))
		require.Equal(t, canonical, second.encode(nil))
	})
}

func FuzzIndexValue(f *testing.F) {
	state := protocol.KeyState{State: newCommit(1).State, Fragments: []protocol.Fragment{newLand(1, 2).Fragment}}
	f.Add(appendKeyState(nil, &state, &keySummary{sequence: 1}))
	f.Add(appendBlob(nil, &blob{referenceCount: 1, extents: []extent{{end: 10}}}))
	f.Add((&checkpointRecord{boots: []Position{{1, 2}}}).encode())
	f.Fuzz(func(t *testing.T, value []byte) {
		if state, summary, err := decodeKeyState(value); err == nil {
			decoded, decodedSummary, err := decodeKeyState(appendKeyState(nil, &state, &summary))
			require.NoError(t, err)
			require.Equal(t, state, decoded)
			require.Equal(t, summary, decodedSummary)
		}
		if first, second := new(blob), new(blob); decodeBlob(value, first) == nil {
			require.NoError(t, decodeBlob(appendBlob(nil, first), second))
			require.Equal(t, first, second)
		}
		if first, second := new(checkpointRecord), new(checkpointRecord); first.decode(value) == nil {
			require.NoError(t, second.decode(first.encode()))
			require.Equal(t, first, second)
		}
	})
}

func buildSampleGroup(segmentID uint64) []byte {
	var operations []*operation
	for _, sample := range newSampleRecords() {
		operations = append(operations, &operation{record: sample, encoded: sample.encode(nil)})
	}
	return (&logWriter{active: &segment{id: segmentID}}).buildGroup(operations)
}

// FuzzGroup gives arbitrary records a valid group header.
func FuzzGroup(f *testing.F) {
	f.Add(bytes.TrimRight(buildSampleGroup(1)[groupHeaderBytes:], "\x00"), uint16(0))
	f.Fuzz(func(t *testing.T, records []byte, missingBytes uint16) {
		file := append(make([]byte, groupHeaderBytes), records...)
		header := groupHeader{start: logPosition{segment: 1}, length: uint32(len(file)) + uint32(missingBytes)}
		operations, cause, err := decodeGroup(&groupReader{file: bytes.NewReader(file), segment: 1}, &header)
		require.NoError(t, err)
		length := uint32(groupHeaderBytes)
		for _, o := range operations {
			length += o.location.Length
		}
		require.Equal(t, cause == nil, length == header.length)
	})
}

func TestStaleGroupOfRecycledSegmentIsInvalid(t *testing.T) {
	file := bytes.NewReader(buildSampleGroup(1))
	header, isFound, err := (&groupReader{file: file, segment: 1}).findHeader(0)
	require.NoError(t, err)
	require.True(t, isFound)
	recycled := &groupReader{file: file, segment: 2}
	_, isFound, err = recycled.findHeader(0)
	require.NoError(t, err)
	require.False(t, isFound)

	// A torn write can leave a new header in front of stale records.
	header.start.segment = 2
	operations, cause, err := decodeGroup(recycled, &header)
	require.NoError(t, err)
	require.ErrorIs(t, cause, ErrCorrupt)
	require.Empty(t, operations)
}

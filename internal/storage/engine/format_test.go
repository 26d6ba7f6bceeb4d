package engine

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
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
		{kind: recordReference, target: location},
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
			require.ErrorIs(t, err, ErrUnknownFormat)
			return
		}
		canonical := first.encode(nil)
		require.NoError(t, second.decode(canonical))
		require.Equal(t, canonical, second.encode(nil))
	})
}

// newSampleState sets every field, with boots from firstBoot on.
func newSampleState(firstBoot protocol.BootID) protocol.KeyState {
	marker := &protocol.Marker{Size: 30, Checksum: 2, Seed: 3, Parts: []protocol.PartRun{{FirstNumber: 1, Count: 3, Size: 10}}, Attributes: "etag"}
	for index := range protocol.Slot(protocol.SlotCount - 1) {
		marker.Holders[index] = protocol.Holder{Slot: index &^ 1, Boot: firstBoot + protocol.BootID(index)}
	}
	state := protocol.KeyState{
		State:     protocol.State{ID: newStateID(2), Marker: marker, Values: [2]string{"headers", "tags"}},
		Confirmed: newStateID(1), Complete: true, Abstention: protocol.ReplicaJoining, JoinEpoch: 300,
	}
	state.State.ID.Metadata[protocol.RegisterTags] = protocol.NewMetadataTimestamp(5, 6)
	for number := range uint64(3) {
		fragment := newLand(number+1, 4).Fragment
		fragment.Timestamp, fragment.Landed.Boot = protocol.NewDataTimestamp((number+1)%3), firstBoot
		fragment.Size, fragment.Location = 7, protocol.Location{Segment: 8 << 32, Offset: 40, Length: 100}
		state.Fragments = append(state.Fragments, fragment)
	}
	return state
}

func TestKeyStateRoundTripsBeyondTheLastBootCode(t *testing.T) {
	boots, buffer := newBootTable(), new(ViewBuffer)
	for boot := protocol.BootID(0); boot < maxBootCodeCount+100; boot += 13 {
		for _, expected := range []protocol.KeyState{newSampleState(boot), {State: newDelete(3).State, Fragments: []protocol.Fragment{}}} {
			summary, err := buffer.decode(appendKeyState(nil, boots, &expected, &keySummary{sequence: 9, partition: 7}), boots)
			require.NoError(t, err)
			require.Equal(t, expected, buffer.state)
			require.Equal(t, summarizeState(&expected, 7, 9), summary)
		}
	}
	require.Len(t, boots.getBoots(), maxBootCodeCount)
}

func TestBootCodesSurviveRestarts(t *testing.T) {
	options := newManualOptions(vfs.NewMem())
	for count := range 3 {
		s := openStore(t, options)
		commit := protocol.Mutation{Kind: protocol.MutationCommit, State: newSampleState(protocol.BootID(1000 - 5*count)).State}
		require.NoError(t, s.Apply(fmt.Sprint(count), testPartition, &commit, nil))
		requestCheckpoint(t, s)
		for number := range count {
			require.Equal(t, newSampleState(protocol.BootID(1000-5*number)).State, getState(t, s, fmt.Sprint(number)).State)
		}
		require.NoError(t, s.Close())
	}
}

func FuzzIndexValue(f *testing.F) {
	state := newSampleState(1)
	boots := newBootTable()
	f.Add(appendKeyState(nil, boots, &state, &keySummary{sequence: 1}))
	f.Add(appendBlob(nil, &blob{referenceCount: 1, extents: []extent{{end: 10}}}))
	f.Add((&checkpointRecord{boots: []Position{{1, 2}}}).encode())
	f.Fuzz(func(t *testing.T, value []byte) {
		if state, summary, err := decodeKeyState(value, boots); err == nil {
			decoded, decodedSummary, err := decodeKeyState(appendKeyState(nil, boots, &state, &summary), boots)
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

// FuzzStateRecord gives arbitrary bodies a valid header.
func FuzzStateRecord(f *testing.F) {
	for kind := stateRecordPut; kind <= stateRecordPadding; kind++ {
		f.Add((&stateRecord{kind: kind, key: "key", replaced: 7, fragment: fragmentAddress{5, 40}}).appendTo(nil, 0)[recordHeaderBytes:])
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		encoded := append(binary.LittleEndian.AppendUint32(make([]byte, 4), uint32(recordHeaderBytes+len(body))), body...)
		binary.LittleEndian.PutUint32(encoded, crc32.Checksum(encoded[4:], castagnoli))
		var first, second stateRecord
		if length, err := first.decode(encoded, 0); length == 0 || err != nil {
			return
		}
		canonical := first.appendTo(nil, 9)
		length, err := second.decode(canonical, 9)
		require.NoError(t, err)
		require.Equal(t, canonical[:length], second.appendTo(nil, 9))
	})
}

func buildSampleGroup(segmentID uint64) []byte {
	var operations []*operation
	for _, sample := range newSampleRecords() {
		operations = append(operations, &operation{record: sample, encoded: sample.encode(nil)})
	}
	return (&logWriter{active: &segment{id: segmentID}}).buildGroup(nil, operations)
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
			if !o.isCorrupt {
				length += o.location.Length
			}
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
	require.Empty(t, slices.DeleteFunc(operations, func(o *operation) bool { return o.isCorrupt }))
}

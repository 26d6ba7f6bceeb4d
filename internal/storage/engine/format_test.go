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
	"ecstore/internal/storage/engine/diskio"
	"ecstore/internal/storage/engine/logrecord"
	"ecstore/internal/storage/engine/statelog"
)

func newSampleRecords() []logrecord.Record {
	location := protocol.Location{Segment: 5 << 32, Offset: 40, Length: 100}
	return []logrecord.Record{
		{Kind: logrecord.KindMutation, Key: "key", Partition: 3, Mutation: *newCommit(1)},
		{Kind: logrecord.KindMutation, Key: "key", Mutation: *newConfirm(1)},
		{Kind: logrecord.KindFragment, Key: "key", Mutation: *newLand(1, 2), Data: []byte("bytes")},
		{Kind: logrecord.KindPiece, Key: "key", Mutation: *newLand(1, 2), BlobID: 9, PieceOffset: 7, HasMore: true, MovedFrom: location, Data: []byte("bytes")},
		{Kind: logrecord.KindComposition, Key: "key", Mutation: *newLand(1, 2), BlobID: 9, Children: []logrecord.Extent{{End: 10, Location: logrecord.BlobID(8).GetLocation()}}},
		{Kind: logrecord.KindReference, Target: location},
		{Kind: logrecord.KindPurge, Key: "key"},
		{Kind: logrecord.KindNamed, Key: "name", Data: []byte("value")},
	}
}

func FuzzRecord(f *testing.F) {
	for _, sample := range newSampleRecords() {
		f.Add(sample.Encode(nil))
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		var first, second logrecord.Record
		if err := first.Decode(encoded); err != nil {
			require.ErrorIs(t, err, ErrUnknownFormat)
			return
		}
		canonical := first.Encode(nil)
		require.NoError(t, second.Decode(canonical))
		require.Equal(t, canonical, second.Encode(nil))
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
	boots, buffer := statelog.NewBootTable(), new(ViewBuffer)
	for boot := protocol.BootID(0); boot < statelog.MaxBootCodeCount+100; boot += 13 {
		for _, expected := range []protocol.KeyState{newSampleState(boot), {State: newDelete(3).State, Fragments: []protocol.Fragment{}}} {
			summary, err := buffer.Decode(statelog.AppendKeyState(nil, boots, &expected, &statelog.Summary{Sequence: 9, Partition: 7}), boots)
			require.NoError(t, err)
			require.Equal(t, expected, buffer.State)
			require.Equal(t, statelog.SummarizeState(&expected, 7, 9), summary)
		}
	}
	require.Len(t, boots.GetBoots(), statelog.MaxBootCodeCount)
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
	boots := statelog.NewBootTable()
	f.Add(statelog.AppendKeyState(nil, boots, &state, &statelog.Summary{Sequence: 1}))
	f.Add(appendBlob(nil, &blob{referenceCount: 1, extents: []logrecord.Extent{{End: 10}}}))
	f.Add((&checkpointRecord{boots: []Position{{1, 2}}}).encode())
	f.Fuzz(func(t *testing.T, value []byte) {
		if state, summary, err := statelog.DecodeKeyState(value, boots); err == nil {
			decoded, decodedSummary, err := statelog.DecodeKeyState(statelog.AppendKeyState(nil, boots, &state, &summary), boots)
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
	for kind := statelog.KindPut; kind <= statelog.KindPadding; kind++ {
		f.Add((&statelog.Record{Kind: kind, Key: "key", Replaced: 7, Fragment: statelog.FragmentAddress{Counter: 5, Offset: 40}}).AppendTo(nil, 0)[logrecord.HeaderBytes:])
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		encoded := append(binary.LittleEndian.AppendUint32(make([]byte, 4), uint32(logrecord.HeaderBytes+len(body))), body...)
		binary.LittleEndian.PutUint32(encoded, crc32.Checksum(encoded[4:], diskio.Castagnoli))
		var first, second statelog.Record
		if length, err := first.Decode(encoded, 0); length == 0 || err != nil {
			return
		}
		canonical := first.AppendTo(nil, 9)
		length, err := second.Decode(canonical, 9)
		require.NoError(t, err)
		require.Equal(t, canonical[:length], second.AppendTo(nil, 9))
	})
}

func buildSampleGroup(segmentID uint64) []byte {
	var operations []*operation
	for _, sample := range newSampleRecords() {
		operations = append(operations, &operation{Record: sample, encoded: sample.Encode(nil)})
	}
	return (&logWriter{active: &segment{id: segmentID}}).buildGroup(nil, operations)
}

// FuzzGroup gives arbitrary records a valid group header.
func FuzzGroup(f *testing.F) {
	f.Add(bytes.TrimRight(buildSampleGroup(1)[logrecord.GroupHeaderBytes:], "\x00"), uint16(0))
	f.Fuzz(func(t *testing.T, records []byte, missingBytes uint16) {
		file := append(make([]byte, logrecord.GroupHeaderBytes), records...)
		header := logrecord.GroupHeader{Start: logrecord.Position{Segment: 1}, Length: uint32(len(file)) + uint32(missingBytes)}
		operations, cause, err := decodeGroup(&logrecord.GroupReader{File: bytes.NewReader(file), Segment: 1}, &header)
		require.NoError(t, err)
		length := uint32(logrecord.GroupHeaderBytes)
		for _, o := range operations {
			if !o.isCorrupt {
				length += o.location.Length
			}
		}
		require.Equal(t, cause == nil, length == header.Length)
	})
}

func TestStaleGroupOfRecycledSegmentIsInvalid(t *testing.T) {
	file := bytes.NewReader(buildSampleGroup(1))
	header, isFound, err := (&logrecord.GroupReader{File: file, Segment: 1}).FindHeader(0)
	require.NoError(t, err)
	require.True(t, isFound)
	recycled := &logrecord.GroupReader{File: file, Segment: 2}
	_, isFound, err = recycled.FindHeader(0)
	require.NoError(t, err)
	require.False(t, isFound)

	// A torn write can leave a new header in front of stale records.
	header.Start.Segment = 2
	operations, cause, err := decodeGroup(recycled, &header)
	require.NoError(t, err)
	require.ErrorIs(t, cause, ErrCorrupt)
	require.Empty(t, slices.DeleteFunc(operations, func(o *operation) bool { return o.isCorrupt }))
}

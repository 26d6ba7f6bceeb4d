package engine

import (
	"bytes"
	"fmt"
	"io"
	"testing"
	"testing/iotest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"ecstore/internal/object"
	"ecstore/internal/protocol"
)

func openVersion(t *testing.T, s *Store, key string, number uint64) *FragmentReader {
	t.Helper()
	for {
		fragment := findFragments(t, s, key, number)[0]
		reader, err := s.OpenFragment(key, &fragment)
		if err != nil && findFragments(t, s, key, number)[0].Location != fragment.Location {
			continue
		}
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, reader.Close()) })
		return reader
	}
}

func requireRanges(t *testing.T, reader *FragmentReader, expected []byte) {
	t.Helper()
	require.NoError(t, iotest.TestReader(io.NewSectionReader(reader, 0, reader.Size()), expected))
	tail := make([]byte, 10)
	count, err := reader.ReadAt(tail, reader.Size()-3)
	require.ErrorIs(t, err, io.EOF)
	require.Equal(t, expected[len(expected)-3:], tail[:count])
}

func TestPinnedFragmentOutlivesGracePeriod(t *testing.T) {
	for _, pieceBytes := range []int64{1000, MaxPieceBytes} {
		s := openStore(t, newTestOptions(vfs.NewMem()))
		require.NoError(t, landInPieces(s, "key", 1, 5500, pieceBytes))
		commitAndConfirm(t, s, "key", newCommit(1))
		reader := openVersion(t, s, "key", 1)
		for number := range uint64(100) {
			writeVersion(t, s, "key", number+2, 10<<10)
		}
		waitUntil(t, "recycling", func() bool { return len(findFragments(t, s, "key", 1)) == 0 && s.GetStats().DiskBytes < 400<<10 })
		requireRanges(t, reader, generateBytes(newVersionID(1), 0, 5500))
		require.NoError(t, reader.Close())
		requireNoLeak(t, s)
	}
}

func TestOpenFragmentsDoNotKeepTheirSegments(t *testing.T) {
	const readerCount, overwriteCount, fragmentBytes = 4, 50, 20_000
	options := newTestOptions(vfs.NewMem())
	options.SegmentBytes = 1 << 20
	s, readers := openStore(t, options), make(map[uint64]*FragmentReader)
	for number := uint64(1); number <= readerCount*overwriteCount; number++ {
		writeVersion(t, s, "key", number, fragmentBytes)
		if number%overwriteCount == 1 {
			readers[number] = openVersion(t, s, "key", number)
		}
	}
	waitUntil(t, "the release of the segments", func() bool {
		return s.GetStats().DiskBytes-s.counters.indexBytes.Load() < 3*options.SegmentBytes/2
	})
	for number, reader := range readers {
		requireRanges(t, reader, generateBytes(newVersionID(number), 0, fragmentBytes))
		require.NoError(t, reader.Close())
	}
	requireNoLeak(t, s)
}

func TestUploadMustBeContiguous(t *testing.T) {
	s := openStore(t, newManualOptions(vfs.NewMem()))
	sendPiece := func(offset int64, data string, hasMore bool) error {
		return s.Apply("key", testPartition, newLand(1, 0), &protocol.Upload{Offset: offset, Data: []byte(data), More: hasMore})
	}
	require.ErrorIs(t, sendPiece(2, "cd", false), ErrMissingPiece)
	require.NoError(t, sendPiece(0, "xxx", true))
	require.NoError(t, sendPiece(0, "ab", true))
	require.ErrorIs(t, sendPiece(4, "ef", false), ErrMissingPiece)
	require.ErrorIs(t, sendPiece(1, "bc", true), ErrMissingPiece)
	require.Empty(t, getState(t, s, "key").Fragments)
	require.NoError(t, sendPiece(2, "cd", true))
	require.NoError(t, sendPiece(4, "", false))
	require.ErrorIs(t, sendPiece(4, "ef", false), ErrMissingPiece)
	data, err := readVersion(t, s, "key", 1)
	require.NoError(t, err)
	require.Equal(t, "abcd", string(data))
}

func TestAbandonedUploadIsFreed(t *testing.T) {
	first, last := &protocol.Upload{Data: make([]byte, 100<<10), More: true}, &protocol.Upload{Offset: 100 << 10}
	for _, cause := range []string{"timeout", "crash", "crash after a checkpoint"} {
		fileSystem := vfs.NewCrashableMem()
		options := newTestOptions(fileSystem)
		options.UploadTimeout = time.Millisecond
		if cause != "timeout" {
			options = newManualOptions(fileSystem)
		}
		s := openStore(t, options)
		require.NoError(t, s.Apply("key", testPartition, newLand(1, 0), first))
		if cause == "crash after a checkpoint" {
			requestCheckpoint(t, s)
		}
		if cause != "timeout" {
			s = openStore(t, newTestOptions(cloneSynced(fileSystem)))
		}
		requireNoLeak(t, s)
		require.ErrorIs(t, s.Apply("key", testPartition, newLand(1, 0), last), ErrMissingPiece, cause)
	}
}

func TestPausedUploadSurvivesCompaction(t *testing.T) {
	s := openStore(t, newTestOptions(vfs.NewMem()))
	data := generateBytes(newVersionID(1), 0, 3000)
	require.NoError(t, s.Apply("slow", testPartition, newLand(1, 0), &protocol.Upload{Data: data[:2000], More: true}))
	writeVersion(t, s, "large", 2, 200<<10)
	commitAndConfirm(t, s, "large", newDelete(4))
	waitUntil(t, "compaction of the piece", func() bool { return s.GetStats().CompactedBytes != 0 })
	requestCheckpoint(t, s)
	require.NoError(t, s.Apply("slow", testPartition, newLand(1, 0), &protocol.Upload{Offset: 2000, Data: data[2000:]}))
	requireVersion(t, s, "slow", 1, 3000)
}

func TestFragmentOfOneRecordCannotBeLinked(t *testing.T) {
	s := openStore(t, newTestOptions(vfs.NewMem()))
	writeVersion(t, s, "source", 1, 100)
	sources := []protocol.Source{{Key: "source", Version: newVersionID(1)}}
	require.ErrorContains(t, s.Apply("key", testPartition, newLand(2, 0), &protocol.Upload{Sources: sources}), "is one record")
}

func TestCompositionOutlivesItsParts(t *testing.T) {
	fileSystem := vfs.NewCrashableMem()
	s := openStore(t, newTestOptions(fileSystem))
	var sources []protocol.Source
	var parts [][]byte
	for index, size := range []int64{9000, 0, 500, 4000} {
		source := protocol.Source{Key: object.FormatPartKey("key", fmt.Sprint(index)), Version: newVersionID(uint64(index + 1))}
		require.NoError(t, landInPieces(s, source.Key, uint64(index+1), size, 2000))
		commitAndConfirm(t, s, source.Key, newCommit(uint64(index+1)))
		sources, parts = append(sources, source), append(parts, generateBytes(source.Version, 0, size))
	}
	expected := bytes.Join(parts, nil)
	require.ErrorIs(t, s.Apply("key", testPartition, newLand(9, 1), &protocol.Upload{Sources: sources}), ErrNotFound)
	for _, number := range []uint64{10, 11} {
		require.NoError(t, s.Apply("key", testPartition, newLand(number, 0), &protocol.Upload{Sources: sources}))
		commitAndConfirm(t, s, "key", newCommit(number))
	}
	require.Less(t, s.GetStats().LiveBytes, int64(2*len(expected)), "the composition copied bytes")
	for _, source := range sources {
		commitAndConfirm(t, s, source.Key, newDelete(20))
	}
	waitForBarrier(t, s)

	for _, s := range []*Store{s, openStore(t, newTestOptions(cloneSynced(fileSystem)))} {
		waitUntil(t, "release of the parts", func() bool {
			return !s.releaseBlobs(0) && s.GetStats().DiskBytes-s.counters.indexBytes.Load() < 100<<10
		})
		data, err := readVersion(t, s, "key", 11)
		require.NoError(t, err)
		require.Equal(t, expected, data)
		reader := openVersion(t, s, "key", 11)
		requireRanges(t, reader, expected)
		require.NoError(t, reader.Close())
		requireNoLeak(t, s)
	}
}

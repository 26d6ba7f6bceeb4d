package engine

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"ecstore/internal/storage/engine/diskio"
)

// replaceDirectory makes the directory at path a copy of the one at sourcePath.
func replaceDirectory(t *testing.T, fileSystem vfs.FS, sourcePath, path string) {
	require.NoError(t, fileSystem.RemoveAll(path))
	require.NoError(t, diskio.CopyTree(fileSystem, sourcePath, path))
}

// writeToHardDisk writes version number of key, and moves its fragment to the hard disk.
func writeToHardDisk(t *testing.T, s *Store, key string, number uint64) {
	writeVersion(t, s, key, number, largeFragmentBytes)
	waitForMoves(t, s)
}

func TestOldCopyOfTheHardDiskIsDetected(t *testing.T) {
	fileSystem := vfs.NewMem()
	options := newFlashOptions(t, fileSystem)
	s := openStore(t, options)
	// With this garbage, the file of the copy is longer than the live bytes of the segment.
	for number := range uint64(3) {
		writeToHardDisk(t, s, "earlier", number+1)
	}
	replaceDirectory(t, fileSystem, testDirectory, "/copy")
	writeToHardDisk(t, s, "later", 4)
	require.NoError(t, s.Close())

	s = openStore(t, options)
	require.Zero(t, s.GetStats().MissingBytes)
	require.NoError(t, s.Close())

	replaceDirectory(t, fileSystem, "/copy", testDirectory)
	s = openStore(t, options)
	require.NotZero(t, s.GetStats().MissingBytes)
	waitUntil(t, "the mark of the lost fragment", func() bool { return getState(t, s, "later").Fragments[0].IsDamaged })
}

func TestOnlyRecentBulkSegmentsAreAppendedTo(t *testing.T) {
	s := openStoppedStore(t, newFlashOptions(t, vfs.NewMem()))
	s.startWriters()
	moveNewKey := func(key string, co *compactor) (segmentID uint64) {
		writeVersion(t, s, key, 1, largeFragmentBytes)
		require.NoError(t, s.requestSeal())
		s.mutex.Lock()
		victims := s.primary.findOldestSegments(s.primary.segments, 0, unlimitedBytes)
		s.mutex.Unlock()
		require.NoError(t, (&compaction{store: s, output: &co.output}).compactSegments(victims...))
		return getState(t, s, key).Fragments[0].Location.Segment
	}
	firstID := moveNewKey("first", &s.bulk.compactor)
	require.Equal(t, firstID, moveNewKey("second", &s.bulk.compactor))
	for index := range recentSegmentCount {
		moveNewKey(fmt.Sprint("moved", index), &s.bulk.mover)
		s.sealSegment(&s.bulk.mover.output)
	}
	require.NotEqual(t, firstID, moveNewKey("third", &s.bulk.compactor))
}

// A store that has run with an old copy of its flash directory has given the counters of the later flash segments to bulk segments.
func TestFlashDirectoryReturnsAfterAnOldCopyOfIt(t *testing.T) {
	const keyCount = 8
	fileSystem := vfs.NewMem()
	options := newFlashOptions(t, fileSystem)
	require.NoError(t, openStore(t, options).Close())
	replaceDirectory(t, fileSystem, testFlashDirectory, "/old")
	s := openStoppedStore(t, options)
	s.startWriters()
	for index := range keyCount {
		writeVersion(t, s, fmt.Sprint("small", index), 1, smallFragmentBytes)
		require.NoError(t, s.requestSeal())
	}
	// The table finds a moved fragment by the counter of its segment.
	requestCheckpoint(t, s)
	for _, g := range s.segments.cloneIndex() {
		require.NoError(t, s.compactor.compactSegment(g))
		s.sealSegment(&s.compactor.output)
	}
	requestCheckpoint(t, s)
	require.NoError(t, s.Close())
	replaceDirectory(t, fileSystem, testFlashDirectory, "/current")

	replaceDirectory(t, fileSystem, "/old", testFlashDirectory)
	s = openStore(t, options)
	for index := range keyCount {
		writeToHardDisk(t, s, fmt.Sprint("large", index), 2)
		s.bulk.mover.mutex.Lock()
		s.sealSegment(&s.bulk.mover.output)
		s.bulk.mover.mutex.Unlock()
	}
	require.NoError(t, s.Close())

	replaceDirectory(t, fileSystem, "/current", testFlashDirectory)
	s = openStoppedStore(t, options)
	s.startWriters()
	for range 2 {
		for index := range keyCount {
			requireVersion(t, s, fmt.Sprint("small", index), 1, smallFragmentBytes)
		}
		requestCheckpoint(t, s)
		s.bulk.freeEmptySegments(s.getUptime())
	}
	require.Empty(t, s.bulk.segments)
}

package engine

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"ecstore/internal/protocol"
)

const testQuotaBytes = 8 << 20

// openWithoutCompactors returns a store with a flash directory whose records never move, as with a stalled hard disk.
func openWithoutCompactors(t *testing.T) *Store {
	options := newFlashOptions(t, vfs.NewMem())
	options.FlashQuotaBytes = testQuotaBytes
	s := openStoppedStore(t, options)
	s.startWriters()
	return s
}

func TestAdmittedUploadLeavesFlashForSmallFragments(t *testing.T) {
	s := openWithoutCompactors(t)
	piece := protocol.Upload{Data: make([]byte, largeFragmentBytes), More: true}
	for s.Apply("large", testPartition, newLand(1, 0), &piece) == nil {
		piece.Offset += largeFragmentBytes
	}
	require.Greater(t, piece.Offset, int64(testQuotaBytes/2), "the backlog has ended an admitted upload")
	for index := range 10 {
		writeVersion(t, s, fmt.Sprint("small", index), 1, smallFragmentBytes)
	}
}

func TestFreeFilesAboveTheQuotaAreNoSpareSpace(t *testing.T) {
	s := openWithoutCompactors(t)
	s.mutex.Lock()
	s.primary.fileBytes = testQuotaBytes
	s.primary.free = []freeFile{{id: 1, fileBytes: testQuotaBytes / 2}}
	s.mutex.Unlock()
	s.capacity.checkFreeSpace()
	require.Negative(t, s.capacity.getUnclaimedBytes())
}

func TestGrowingSegmentsReplaceFreeFilesWithinTheQuota(t *testing.T) {
	const freeFileCount = 100
	s := openWithoutCompactors(t)
	// Short free files take most of the quota, and each long record then enlarges one of them.
	for id := range uint64(freeFileCount) {
		file, err := s.fs.Create(s.primary.getPath(id+1), vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		_, err = file.Write(make([]byte, s.options.SegmentBytes))
		require.NoError(t, errors.Join(err, file.Close()))
		s.mutex.Lock()
		s.primary.free = append(s.primary.free, freeFile{id: id + 1, fileBytes: s.options.SegmentBytes})
		s.mutex.Unlock()
	}
	piece := protocol.Upload{Data: make([]byte, testQuotaBytes/8), More: true}
	for range 5 {
		require.NoError(t, s.Apply("large", testPartition, newLand(1, 0), &piece))
		piece.Offset += int64(len(piece.Data))
		ids, err := s.primary.listFiles()
		require.NoError(t, err)
		var fileBytes int64
		for _, id := range ids {
			info, err := s.fs.Stat(s.primary.getPath(id))
			require.NoError(t, err)
			fileBytes += info.Size()
		}
		require.Less(t, fileBytes, int64(testQuotaBytes))
	}
}

func TestOverlongFileIsDeletedInsteadOfRecycled(t *testing.T) {
	s := openWithoutCompactors(t)
	s.mutex.Lock()
	s.primary.addFreeFile(freeFile{id: 1, fileBytes: s.options.SegmentBytes, freed: time.Second})
	s.primary.addFreeFile(freeFile{id: 2, fileBytes: 3 * s.options.SegmentBytes, freed: time.Second})
	s.mutex.Unlock()
	s.primary.deleteFreeFiles(0)
	file, _ := s.primary.takeFreeFile()
	require.EqualValues(t, 1, file.id)
	require.Empty(t, s.primary.free)
}

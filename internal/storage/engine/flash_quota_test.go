package engine

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"ecstore/internal/protocol"
)

const testQuotaBytes, smallQuotaBytes = 8 << 20, 2 << 20

// openWithoutCompactors returns a store with a flash directory whose records never move, as with a stalled hard disk.
func openWithoutCompactors(t *testing.T, fileSystem vfs.FS, quotaBytes int64) *Store {
	options := newFlashOptions(t, fileSystem)
	options.FlashQuotaBytes = quotaBytes
	s := openStoppedStore(t, options)
	s.startWriters()
	return s
}

func TestAdmittedUploadLeavesFlashForSmallFragments(t *testing.T) {
	s := openWithoutCompactors(t, vfs.NewMem(), testQuotaBytes)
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
	s := openWithoutCompactors(t, vfs.NewMem(), testQuotaBytes)
	s.mutex.Lock()
	s.primary.fileBytes = testQuotaBytes
	s.primary.free = []freeFile{{id: 1, fileBytes: testQuotaBytes / 2}}
	s.mutex.Unlock()
	s.capacity.checkFreeSpace()
	require.Negative(t, s.capacity.getUnclaimedBytes())
}

func TestGrowingSegmentsReplaceFreeFilesWithinTheQuota(t *testing.T) {
	const freeFileCount = 100
	s := openWithoutCompactors(t, vfs.NewMem(), testQuotaBytes)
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
	s := openWithoutCompactors(t, vfs.NewMem(), testQuotaBytes)
	s.mutex.Lock()
	s.primary.addFreeFile(freeFile{id: 1, fileBytes: s.options.SegmentBytes, freed: time.Second})
	s.primary.addFreeFile(freeFile{id: 2, fileBytes: s.options.SegmentBytes * 5 / 4, freed: time.Second})
	s.mutex.Unlock()
	s.primary.deleteFreeFiles(0)
	file, _ := s.primary.takeFreeFile()
	require.EqualValues(t, 1, file.id)
	require.Empty(t, s.primary.free)
}

// runMaintenance does the work of the compactors of s, which has none running, and frees the segments that they have emptied.
func runMaintenance(t *testing.T, s *Store) {
	for hasProgressed := true; hasProgressed; {
		hasCompacted, _ := s.compactor.maintain(s.getUptime())
		hasMoved, _ := s.bulk.moveRecords(s.getUptime())
		hasProgressed = hasCompacted || hasMoved
	}
	requestCheckpoint(t, s)
	s.primary.freeEmptySegments(s.getUptime())
}

func TestOverwritesOfOneGracePeriodExceedTheQuota(t *testing.T) {
	const keyCount = 12
	const versionCount = 2 * smallQuotaBytes / (keyCount * smallFragmentBytes)
	s := openWithoutCompactors(t, vfs.NewMem(), smallQuotaBytes)
	for number := range uint64(versionCount) {
		for index := range keyCount {
			writeVersion(t, s, fmt.Sprint("small", index), number+1, smallFragmentBytes)
		}
		runMaintenance(t, s)
	}
	require.Zero(t, countOnHardDisk(t, s, "small", keyCount), "the current versions fit in the quota")
	for number := range uint64(versionCount) {
		for index := range keyCount {
			requireVersion(t, s, fmt.Sprint("small", index), number+1, smallFragmentBytes)
		}
	}
}

func TestRetiredRecordsStayOnFlashThatHasSpace(t *testing.T) {
	s := openWithoutCompactors(t, vfs.NewMem(), smallQuotaBytes)
	for number := range uint64(smallQuotaBytes / 8 / smallFragmentBytes) {
		writeVersion(t, s, "small", number+1, smallFragmentBytes)
	}
	runMaintenance(t, s)
	require.Zero(t, s.bulk.movedBytes.Load())
}

func TestMoveOfRetiredRecordsSurvivesACrashAtEveryStep(t *testing.T) {
	t.Parallel()
	const keyCount, versionCount = 4, 19
	recorder := &crashRecorder{random: rand.New(rand.NewPCG(9, 9))}
	s := openWithoutCompactors(t, recorder.wrap(vfs.NewCrashableMem()), smallQuotaBytes)
	for number := range uint64(versionCount) {
		for index := range keyCount {
			writeVersion(t, s, fmt.Sprint("small", index), number+1, smallFragmentBytes)
			recorder.acknowledge()
		}
	}
	requestCheckpoint(t, s)
	recorder.acknowledge()
	runMaintenance(t, s)
	require.NotZero(t, s.bulk.movedBytes.Load())
	s.primary.deleteFreeFiles(s.getUptime())
	for _, image := range recorder.acknowledge() {
		reopened := openStore(t, newFlashOptions(t, image.fileSystem))
		require.NoError(t, reopened.GetRecovery().Damage, "crash before operation=%+v", image.operation)
		for index := range keyCount {
			requireVersion(t, reopened, fmt.Sprint("small", index), versionCount, smallFragmentBytes)
		}
		require.NoError(t, reopened.Close())
	}
}

func TestExcessOfSmallRecordsMovesBeforeTheBacklog(t *testing.T) {
	s, keyCount := openWithoutCompactors(t, vfs.NewMem(), testQuotaBytes), 0
	const sizeBytes = maxSmallObjectBytes / protocol.DataFragmentCount
	for excessShare := 4.0 / minSegmentCount; s.capacity.checkFreeSpace().sortedShare < spillShare+excessShare; keyCount++ {
		// Without commits, the log has little padding.
		require.NoError(t, landInPieces(s, fmt.Sprint("small", keyCount), 1, sizeBytes, MaxPieceBytes))
		s.mutex.Lock()
		for g := range s.primary.unsorted {
			s.space.setUnsorted(g, g.isActive)
		}
		s.mutex.Unlock()
	}
	writeVersion(t, s, "large0", 1, largeFragmentBytes)
	require.NoError(t, s.requestSeal())
	s.capacity.checkFreeSpace()
	s.bulk.moveRecords(s.getUptime())
	require.Greater(t, countOnHardDisk(t, s, "small", keyCount)*sizeBytes, 3*int(s.options.SegmentBytes), "one round must take the whole excess")
	require.Zero(t, countOnHardDisk(t, s, "large", 1))
}

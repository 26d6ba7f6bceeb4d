package engine

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"ecstore/internal/protocol"
	"ecstore/internal/storage/engine/diskio"
	"ecstore/internal/tools/harddisk"
)

const (
	testFlashDirectory = "/flash/store"
	largeFragmentBytes = 40 << 10
	smallFragmentBytes = 8 << 10
)

// newFlashOptions is newManualOptions with a flash directory, which it creates.
func newFlashOptions(t testing.TB, fileSystem vfs.FS) Options {
	require.NoError(t, diskio.CreateDirectory(fileSystem, testFlashDirectory))
	options := newManualOptions(fileSystem)
	options.FlashDirectory, options.FlashQuotaBytes = testFlashDirectory, 64<<20
	return options
}

// newBusyFlashOptions also runs checkpoints and expiries.
func newBusyFlashOptions(t testing.TB, fileSystem vfs.FS, quotaBytes int64) Options {
	options := newFlashOptions(t, fileSystem)
	options.FlashQuotaBytes, options.GracePeriod, options.CheckpointInterval = quotaBytes, 10*time.Millisecond, 10*time.Millisecond
	return options
}

// waitForMoves returns once every large record is on the hard disk.
func waitForMoves(t testing.TB, s *Store) {
	t.Helper()
	require.NoError(t, s.requestSeal())
	waitUntil(t, "an empty backlog", func() bool { return s.GetStats().Flash.BacklogBytes == 0 })
}

// countOnHardDisk counts the keys with prefix and a number below keyCount whose only fragment is on the hard disk.
func countOnHardDisk(t testing.TB, s *Store, prefix string, keyCount int) (count int) {
	for index := range keyCount {
		if state := getState(t, s, fmt.Sprint(prefix, index)); s.IsOnHardDisk(&state.Fragments[0]) {
			count++
		}
	}
	return count
}

// writeWithRetries is writeVersion that repeats each step while the store is overloaded.
func writeWithRetries(t testing.TB, s *Store, key string, number uint64, size int64) {
	t.Helper()
	for _, change := range []func() error{
		func() error { return landInPieces(s, key, number, size, MaxPieceBytes) },
		func() error { return s.Apply(key, testPartition, newCommit(number), nil) },
		func() error { return s.Apply(key, testPartition, newConfirm(number), nil) },
	} {
		err := change()
		for deadline := time.Now().Add(testTimeout); errors.Is(err, ErrOverloaded) && time.Now().Before(deadline); err = change() {
			time.Sleep(time.Millisecond)
		}
		require.NoError(t, err)
	}
}

func TestOnlyLargeRecordsReachTheHardDisk(t *testing.T) {
	const keyCount = 50
	disk := &harddisk.Disk{SkipsDelays: true}
	options := newFlashOptions(t, disk.Wrap(vfs.NewMem(), testDirectory))
	s := openStore(t, options)
	for index := range keyCount {
		writeVersion(t, s, fmt.Sprint("large", index), 1, largeFragmentBytes)
		writeVersion(t, s, fmt.Sprint("small", index), 1, smallFragmentBytes)
	}
	waitForMoves(t, s)
	require.NoError(t, s.Close())

	s = openStore(t, options)
	require.Zero(t, s.GetStats().Flash.BacklogBytes+s.GetStats().Flash.UnsortedDiskBytes, "a restart would scan the segments again")
	before := disk.GetCounters()
	for index := range keyCount {
		requireVersion(t, s, fmt.Sprint("small", index), 1, smallFragmentBytes)
		wholeCopy := newLand(2, 0)
		wholeCopy.Fragment.HasCopy = true
		require.NoError(t, s.Apply(fmt.Sprint("small", index), testPartition, wholeCopy, &protocol.Upload{Data: make([]byte, maxSmallObjectBytes/4)}))
		commitAndConfirm(t, s, fmt.Sprint("small", index), newCommit(2))
		require.NoError(t, s.Apply(fmt.Sprint("large", index), testPartition, newTagUpdate(1, 1, 10), nil))
	}
	waitForMoves(t, s)
	requestCheckpoint(t, s)
	require.Equal(t, before, disk.GetCounters(), "small objects and tag updates have used the hard disk")
	for index := keyCount - 1; index >= 0; index-- {
		requireVersion(t, s, fmt.Sprint("large", index), 1, largeFragmentBytes)
	}
	require.EqualValues(t, keyCount, disk.GetCounters().ReadSeekCount-before.ReadSeekCount)
}

// TestMovesSurviveACrashAtEveryStep does the work of the compactors itself, so that each kind of move occurs in every run.
func TestMovesSurviveACrashAtEveryStep(t *testing.T) {
	t.Parallel()
	random, recorder := rand.New(rand.NewPCG(6, 6)), &crashRecorder{random: rand.New(rand.NewPCG(7, 7))}
	options := newFlashOptions(t, recorder.wrap(vfs.NewCrashableMem()))
	options.SegmentBytes, options.GracePeriod, options.minSeparatedCount = 16<<10, time.Nanosecond, 1
	s, expected := openStoppedStore(t, options), newModel()
	s.startWriters()
	b := s.bulk
	compactTier := func(co *compactor, source *tier, takesOnlyMisplaced bool) int64 {
		s.mutex.Lock()
		victims := source.findOldestSegments(source.segments, 0, unlimitedBytes)
		s.mutex.Unlock()
		c := compaction{store: s, output: &co.output, takesOnlyMisplaced: takesOnlyMisplaced}
		require.NoError(t, c.compactSegments(victims...))
		s.sealSegment(&co.output)
		return c.copiedBytes
	}
	moves := []struct {
		name string
		run  func() (copiedBytes int64)
	}{
		{"large records to the hard disk", func() int64 {
			before := b.movedBytes.Load()
			b.moveRecords(0)
			return b.movedBytes.Load() - before
		}},
		{"within flash", func() int64 { return compactTier(&s.compactor, &s.primary, false) }},
		{"all records to the hard disk", func() int64 { return compactTier(&b.mover, &s.primary, false) }},
		{"within the hard disk", func() int64 { return compactTier(&b.compactor, &b.tier, false) }},
		{"small records to flash", func() int64 {
			before := b.promotedBytes.Load()
			b.promoteRecords(0)
			return b.promotedBytes.Load() - before
		}},
	}
	var clock uint64
	for round := range 2 * len(moves) {
		for range 30 {
			next := expected.generateStep(random, &clock)
			expected.apply(next)
			require.NoError(t, runStep(s, next))
		}
		require.NoError(t, s.requestSeal())
		recorder.acknowledge()
		move := moves[round%len(moves)]
		require.NotZero(t, move.run(), move.name)
		// The originals must outlast a round of maintenance that precedes the checkpoint.
		for range 2 {
			s.expireRecords(s.getUptime())
			for _, tier := range s.listTiers() {
				tier.freeEmptySegments(time.Hour)
				tier.deleteFreeFiles(time.Duration(round%2) * time.Hour)
				require.NoError(t, diskio.SyncDirectory(s.fs, tier.directory))
			}
			requestCheckpoint(t, s)
		}
		t.Run(move.name, func(t *testing.T) {
			for _, image := range recorder.acknowledge() {
				requireRecoveryWith(t, newFlashOptions(t, image.fileSystem), image, expected.normalize())
			}
		})
	}
}

// TestTiersMatchModelAcrossPowerLosses lets the three compactors race with each other and with the changes.
func TestTiersMatchModelAcrossPowerLosses(t *testing.T) {
	t.Parallel()
	random, fileSystem, expected := rand.New(rand.NewPCG(8, 8)), vfs.NewCrashableMem(), newModel()
	var clock uint64
	for boot := range 8 {
		// The small quota moves small records to the hard disk, and the large one brings them back.
		s := openStore(t, newBusyFlashOptions(t, fileSystem, []int64{64 << 20, 2 << 20}[boot%2]))
		require.NoError(t, s.GetRecovery().Damage)
		require.Equal(t, expected.normalize(), readModel(t, s))
		for range 150 {
			next := expected.generateStep(random, &clock)
			if next.mutation != nil && next.mutation.Kind == protocol.MutationLand {
				next.mutation.Fragment.Size, next.pieceBytes = 4*next.mutation.Fragment.Size, 4*min(next.pieceBytes, 16<<10)
			}
			if err := runStep(s, next); err == nil {
				expected.apply(next)
			} else if !errors.Is(err, ErrMissingPiece) {
				require.ErrorIs(t, err, ErrOverloaded)
			}
		}
		requestCheckpoint(t, s)
		require.Equal(t, expected.normalize(), readModel(t, s))
		fileSystem = fileSystem.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: random})
		require.NoError(t, s.Close())
	}
	s := openStore(t, newBusyFlashOptions(t, fileSystem, 64<<20))
	requireNoLeak(t, s)
	waitUntil(t, "release of the hard disk", func() bool { return s.GetStats().LiveBytes == 0 })
}

func TestSmallRecordsExceedTheQuotaAndReturn(t *testing.T) {
	t.Parallel()
	const keyCount, quotaBytes = 1000, 4 << 20
	fileSystem := vfs.NewMem()
	s := openStore(t, newBusyFlashOptions(t, fileSystem, quotaBytes))
	for index := range keyCount {
		writeWithRetries(t, s, fmt.Sprint("small", index), 1, smallFragmentBytes)
		s.mutex.Lock()
		fileBytes := s.primary.fileBytes + s.primary.getFreeFileBytes()
		s.mutex.Unlock()
		require.Less(t, fileBytes, int64(quotaBytes))
	}
	require.Greater(t, countOnHardDisk(t, s, "small", keyCount), keyCount/2)
	require.NoError(t, s.Close())

	s = openStore(t, newBusyFlashOptions(t, fileSystem, 16*quotaBytes))
	waitUntil(t, "promotion of all small records", func() bool { return countOnHardDisk(t, s, "small", keyCount) == 0 })
	require.NoError(t, s.Close())

	// The files now exceed the quota.
	s = openStore(t, newBusyFlashOptions(t, fileSystem, quotaBytes))
	writeWithRetries(t, s, "last", 1, smallFragmentBytes)
	for index := range keyCount {
		requireVersion(t, s, fmt.Sprint("small", index), 1, smallFragmentBytes)
	}
}

func TestConvertedStoreMovesItsSmallRecordsToFlash(t *testing.T) {
	const keyCount = 20
	fileSystem := vfs.NewMem()
	s := openStore(t, newManualOptions(fileSystem))
	for index := range keyCount {
		writeVersion(t, s, fmt.Sprint("large", index), 1, largeFragmentBytes)
		writeVersion(t, s, fmt.Sprint("small", index), 1, smallFragmentBytes)
	}
	require.NoError(t, s.Close())
	s = openStore(t, newFlashOptions(t, fileSystem))
	waitUntil(t, "sorted segments", func() bool { return s.GetStats().Flash.UnsortedDiskBytes == 0 })
	require.Zero(t, countOnHardDisk(t, s, "small", keyCount))
	require.Equal(t, keyCount, countOnHardDisk(t, s, "large", keyCount))
}

// wrapHardDiskWrites calls intercept before each write and sync of a segment of the hard disk.
func wrapHardDiskWrites(intercept func() error) vfs.FS {
	return errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if strings.HasPrefix(operation.Path, testDirectory) && strings.HasSuffix(operation.Path, segmentSuffix) && operation.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			return intercept()
		}
		return nil
	}))
}

// fillBacklog writes large fragments until one is refused, and then overwrites small ones with twice the quota.
func fillBacklog(t *testing.T, s *Store) (largeCount int) {
	for ; ; largeCount++ {
		err := landInPieces(s, fmt.Sprint("large", largeCount), 1, largeFragmentBytes, MaxPieceBytes)
		if errors.Is(err, ErrOverloaded) && s.bulk.backlog.isFull.Load() {
			break
		}
		require.NoError(t, err)
		require.Less(t, int64(largeCount*largeFragmentBytes), s.options.FlashQuotaBytes/2)
	}
	for number := range uint64(2 * s.options.FlashQuotaBytes / smallFragmentBytes) {
		writeWithRetries(t, s, fmt.Sprint("small", number%10), number+1, smallFragmentBytes)
	}
	return largeCount
}

func requireBacklogMoves(t *testing.T, s *Store, largeCount int) {
	waitUntil(t, "the moves", func() bool { return countOnHardDisk(t, s, "large", largeCount) == largeCount })
	for index := range largeCount {
		requireVersion(t, s, fmt.Sprint("large", index), 1, largeFragmentBytes)
	}
	writeWithRetries(t, s, "last", 1, largeFragmentBytes)
}

func TestStalledHardDiskDelaysNoAcknowledgement(t *testing.T) {
	t.Parallel()
	resumed := make(chan struct{})
	resume := sync.OnceFunc(func() { close(resumed) })
	defer resume()
	s := openStore(t, newBusyFlashOptions(t, wrapHardDiskWrites(func() error {
		<-resumed
		return nil
	}), 8<<20))
	largeCount := fillBacklog(t, s)
	resume()
	requireBacklogMoves(t, s, largeCount)
}

func TestFailingHardDiskLosesNoRecord(t *testing.T) {
	t.Parallel()
	var isRepaired atomic.Bool
	s := openStore(t, newBusyFlashOptions(t, wrapHardDiskWrites(func() error {
		if isRepaired.Load() {
			return nil
		}
		return syscall.EIO
	}), 8<<20))
	largeCount := fillBacklog(t, s)
	waitUntil(t, "a report of the failure", func() bool { return s.GetStats().AreWritesFailing })
	isRepaired.Store(true)
	requireBacklogMoves(t, s, largeCount)
	require.False(t, s.GetStats().AreWritesFailing)
}

func TestFailingHardDiskIsRetriedOncePerPeriod(t *testing.T) {
	t.Parallel()
	var isFailing atomic.Bool
	s := openStore(t, newFlashOptions(t, wrapHardDiskWrites(func() error {
		if isFailing.Load() {
			return syscall.EIO
		}
		return nil
	})))
	isFailing.Store(true)
	startTime := time.Now()
	writeVersion(t, s, "large", 1, largeFragmentBytes)
	require.NoError(t, s.requestSeal())
	waitUntil(t, "a report of the failure", func() bool { return s.GetStats().AreWritesFailing })
	time.Sleep(200 * time.Millisecond)
	// Each attempt takes a counter, and the period is 1 s.
	require.Less(t, float64(s.lastSegmentCounter.Load()), 20+4*time.Since(startTime).Seconds())
}

// limitedHardDisk reports a capacity for the data directory alone.
type limitedHardDisk struct {
	vfs.FS
	capacityBytes uint64
}

func (f limitedHardDisk) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	if path != testDirectory {
		return vfs.DiskUsage{}, vfs.ErrUnsupported
	}
	var usedBytes uint64
	names, _ := f.List(f.PathJoin(path, segmentDirectoryName))
	for _, name := range names {
		if info, err := f.Stat(f.PathJoin(path, segmentDirectoryName, name)); err == nil {
			usedBytes += uint64(info.Size())
		}
	}
	return vfs.DiskUsage{TotalBytes: f.capacityBytes, UsedBytes: usedBytes, AvailBytes: f.capacityBytes - min(usedBytes, f.capacityBytes)}, nil
}

func TestFullHardDiskRefusesFragmentsUntilDeletes(t *testing.T) {
	t.Parallel()
	const capacityBytes = 16 << 20
	fileSystem := limitedHardDisk{vfs.NewMem(), capacityBytes}
	s := openStore(t, newBusyFlashOptions(t, fileSystem, 8<<20))
	keyCount := 0
	waitUntil(t, "a full store", func() bool {
		err := landInPieces(s, fmt.Sprint("large", keyCount), 1, largeFragmentBytes, MaxPieceBytes)
		if err == nil {
			keyCount++
		}
		return errors.Is(err, ErrNoSpace)
	})
	require.Greater(t, keyCount*largeFragmentBytes, capacityBytes*3/4)
	require.True(t, s.GetStats().IsFull)
	for index := 0; index < keyCount; index += 2 {
		commitAndConfirm(t, s, fmt.Sprint("large", index), newDelete(2))
		require.NoError(t, s.Apply(fmt.Sprint("large", index), testPartition, &protocol.Mutation{Kind: protocol.MutationDropFragment, Fragment: newLand(1, 0).Fragment}, nil))
	}
	waitUntil(t, "free space", func() bool { return !s.GetStats().IsFull })
	for index := 1; index < keyCount; index += 2 {
		requireVersion(t, s, fmt.Sprint("large", index), 1, largeFragmentBytes)
	}
	usage, _ := fileSystem.GetDiskUsage(testDirectory)
	require.NotZero(t, usage.AvailBytes)
}

func TestUniformOverwritesWriteTheHardDiskLessThanTwice(t *testing.T) {
	t.Parallel()
	const keyCount = 600
	disk, random := &harddisk.Disk{SkipsDelays: true}, rand.New(rand.NewPCG(9, 9))
	s := openStore(t, newBusyFlashOptions(t, disk.Wrap(vfs.NewMem(), testDirectory), 16<<20))
	var number uint64
	overwriteKeys := func(chooseKey func(index int) int) (writtenBytes, movedBytes int64) {
		for index := range 2 * keyCount {
			number++
			writeWithRetries(t, s, fmt.Sprint("large", chooseKey(index)), number, largeFragmentBytes)
		}
		waitForMoves(t, s)
		waitUntil(t, "the garbage limit", func() bool {
			victim, _ := s.bulk.compactor.chooseVictim(s.getUptime(), false)
			return victim == nil
		})
		return disk.GetCounters().WrittenBytes, s.GetStats().Flash.MovedBytes
	}
	chooseRandomKey := func(int) int { return random.IntN(keyCount) }
	overwriteKeys(func(index int) int { return index % keyCount })
	writtenBefore, movedBefore := overwriteKeys(chooseRandomKey)
	written, moved := overwriteKeys(chooseRandomKey)
	amplification := float64(written-writtenBefore) / float64(moved-movedBefore)
	t.Logf("write_amplification=%.2f", amplification)
	require.Greater(t, amplification, 1.2, "the hard disk was not compacted")
	require.Less(t, amplification, 2.0)
}

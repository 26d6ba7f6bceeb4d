package engine

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"ecstore/internal/base/eventloop"
	"ecstore/internal/object"
	"ecstore/internal/protocol"
	"ecstore/internal/storage/engine/diskio"
	"ecstore/internal/testutil/faultfs"
	"ecstore/internal/testutil/knownissue"
)

// descriptorLimitFS fails Open with EMFILE while maxOpenCount segments are open for reading.
type descriptorLimitFS struct {
	vfs.FS
	maxOpenCount int64
	openCount    atomic.Int64
}

func (f *descriptorLimitFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	isSegment := f.PathBase(f.PathDir(name)) == segmentDirectoryName
	if isSegment && f.openCount.Load() >= f.maxOpenCount {
		return nil, syscall.EMFILE
	}
	file, err := f.FS.Open(name, options...)
	if err != nil || !isSegment {
		return file, err
	}
	f.openCount.Add(1)
	return countedFile{file, &f.openCount}, nil
}

type countedFile struct {
	vfs.File
	openCount *atomic.Int64
}

func (f countedFile) Close() error {
	f.openCount.Add(-1)
	return f.File.Close()
}

// A store closes idle segments only above maxOpenSegmentCount, whatever the limit of its process is.
func TestKnownIssueIdleSegmentsExhaustTheDescriptors(t *testing.T) {
	const keyCount, maxOpenCount = 24, 8
	options := newManualOptions(vfs.NewMem())
	s := openStore(t, options)
	for index := range keyCount {
		writeVersion(t, s, fmt.Sprint("key", index), 1, options.SegmentBytes)
	}
	require.NoError(t, s.Close())

	options.FS = &descriptorLimitFS{FS: options.FS, maxOpenCount: maxOpenCount}
	s = openStore(t, options)
	var err error
	for index := 0; index < keyCount && err == nil; index++ {
		if _, err = readVersion(t, s, fmt.Sprint("key", index), 1); err != nil {
			require.ErrorIs(t, err, syscall.EMFILE)
		}
	}
	knownissue.ExpectFailure(t, func(t assert.TestingT) {
		assert.NoError(t, err)
		assert.Zero(t, s.GetStats().DamagedFragmentCount)
	})
}

// The replay takes the remainder of the quota, which is 0, for the free space of the file system.
func TestKnownIssueReducedFlashQuotaCheckpointsEachReplayedGroup(t *testing.T) {
	const keyCount, fragmentBytes = 10, 200 << 10
	options := newFlashOptions(t, vfs.NewMem())
	s := openStoppedStore(t, options)
	s.background.Go(s.committer.run)
	for index := range keyCount {
		writeVersion(t, s, fmt.Sprint("key", index), 1, fragmentBytes)
	}
	waitForBarrier(t, s)

	// The copy lacks a checkpoint, as after a crash. Its replay punches holes, which a vfs.MemFS does not support.
	root := t.TempDir()
	for _, directory := range []*string{&options.Directory, &options.FlashDirectory} {
		_, err := vfs.Clone(options.FS, vfs.Default, *directory, filepath.Join(root, *directory))
		require.NoError(t, err)
		*directory = filepath.Join(root, *directory)
	}
	options.FS, options.FlashQuotaBytes = vfs.Default, minFlashQuotaBytes
	s = openStoppedStore(t, options)
	require.NoError(t, s.GetRecovery().Damage)
	require.GreaterOrEqual(t, s.GetRecovery().ReplayedRecordCount, 2*keyCount)
	knownissue.ExpectFailure(t, func(t assert.TestingT) { assert.LessOrEqual(t, s.GetStats().CheckpointCount, int64(2)) })
}

func TestKnownIssueReadErrorInOneSegmentFailsTheRebuild(t *testing.T) {
	fileSystem := faultfs.Wrap(createPairedStore(t))
	require.NoError(t, fileSystem.RemoveAll(testFlashDirectory))
	require.NoError(t, diskio.Directory{FS: fileSystem, Path: testDirectory}.WriteFile(replaceFlashFileName, ""))
	fileSystem.SetReadError(listFiles(t, fileSystem, segmentDirectoryName)[0], syscall.EIO)
	s, err := Open(newFlashOptions(t, fileSystem))
	if err == nil {
		require.NoError(t, s.Close())
	} else {
		require.ErrorIs(t, err, syscall.EIO)
	}
	knownissue.ExpectFailure(t, func(t assert.TestingT) { assert.NoError(t, err) })
}

// The index and its reserve leave less than firstPieceReserveShare of the quota, which no move to the hard disk can change.
func TestKnownIssueLargeIndexRefusesLargeFragmentsAsOverload(t *testing.T) {
	const indexBytes, keysPerCheckpoint, tagBytes = testQuotaBytes * 43 / 100, 16, 5000
	options := newFlashOptions(t, vfs.NewMem())
	options.FlashQuotaBytes = testQuotaBytes
	s := openStoppedStore(t, options)
	s.background.Go(s.committer.run)
	for index := 0; s.counters.indexBytes.Load() < indexBytes; {
		for range keysPerCheckpoint {
			require.NoError(t, s.Apply(fmt.Sprint("key", index), testPartition, newTagUpdate(1, 2, tagBytes), nil))
			index++
		}
		require.NoError(t, s.requestSeal())
		require.NoError(t, s.checkpointer.writeCheckpoint())
		s.primary.freeEmptySegments(s.getUptime())
		s.measureIndex()
		s.measureTiers()
	}
	require.Zero(t, s.GetStats().Flash.BacklogBytes)
	err := landInPieces(s, "large", 1, largeFragmentBytes, MaxPieceBytes)
	knownissue.ExpectFailure(t, func(t assert.TestingT) { assert.NotErrorIs(t, err, ErrOverloaded) })
}

// Each write in a versioned bucket sends a promise, which adds its key although the store refuses its fragment.
func TestKnownIssueRefusedWritesUseTheKeyAllowanceOfDeletions(t *testing.T) {
	options := newManualOptions(vfs.NewMem())
	options.MaxKeyCount = keySlackDivisor
	s := openStore(t, options)
	for index := range keySlackDivisor {
		writeVersion(t, s, fmt.Sprint("key", index), 1, 1)
	}
	require.ErrorIs(t, landInPieces(s, "refused", 2, 100, MaxPieceBytes), ErrNoSpace)
	promise := protocol.Mutation{Kind: protocol.MutationBallot, Consensus: &protocol.Consensus{Promise: protocol.Ballot{Round: protocol.NewDataTimestamp(2)}}}
	if err := s.Apply("refused", testPartition, &promise, nil); err != nil {
		require.ErrorIs(t, err, ErrNoSpace)
	}
	err := s.Apply(object.FormatEntryKey("key0", object.HistoryID{}), testPartition, newLand(3, 0), new(protocol.Upload))
	knownissue.ExpectFailure(t, func(t assert.TestingT) { assert.NoError(t, err, "the deletion record of a version") })
}

// A store logs a failed group commit on the event loop that it shares with the other disks of its host.
func TestKnownIssueBlockedLogStopsTheOtherStoresOfALoop(t *testing.T) {
	// The shared testloop.Pool would also stop the stores of parallel tests.
	loops := new(eventloop.Pool)
	require.NoError(t, loops.Grow(1))
	logReader, logWriter := io.Pipe()
	defer logReader.Close()
	var isFull atomic.Bool
	healthyOptions, fullOptions := newLoopOptions(vfs.NewMem()), newLoopOptions(vfs.NewMem())
	healthyOptions.Loops, fullOptions.Loops = loops, loops
	fullOptions.Logger = slog.New(slog.NewTextHandler(logWriter, &slog.HandlerOptions{Level: slog.LevelError}))
	fullOptions.InjectFault = func(FileOperation) error {
		if isFull.Load() {
			return syscall.ENOSPC
		}
		return nil
	}
	healthy, full := openStore(t, healthyOptions), openStoppedStore(t, fullOptions)
	full.background.Go(full.committer.run)
	writeVersion(t, healthy, "key", 1, 100)
	writeVersion(t, full, "key", 1, 100)

	isFull.Store(true)
	require.Error(t, full.Apply("key", testPartition, newDelete(2), nil))
	// The write of the log line has begun after this read, and blocks until logReader is closed.
	_, err := logReader.Read(make([]byte, 1))
	require.NoError(t, err)
	outcome := make(Waiter, 1)
	require.NoError(t, healthy.Submit("key", testPartition, newDelete(2), nil, outcome))
	select {
	case err = <-outcome:
	case <-time.After(time.Second):
		err = errors.New("the change of the healthy store has not completed")
	}
	knownissue.ExpectFailure(t, func(t assert.TestingT) { assert.NoError(t, err) })
}

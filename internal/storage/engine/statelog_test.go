package engine

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"ecstore/internal/protocol"
	"ecstore/internal/storage/engine/diskio"
	"ecstore/internal/storage/engine/statelog"
	"ecstore/internal/testutil/faultfs"
)

const storedKeyCount, storedFragmentBytes = 1000, 100

func formatStoredKey(number uint64) string { return fmt.Sprint("stored", number) }

// writeStoredKeys writes storedKeyCount complete keys in a few groups.
func writeStoredKeys(t *testing.T, s *Store) {
	for number := uint64(1); number <= storedKeyCount; number++ {
		upload := &protocol.Upload{Data: generateBytes(newVersionID(number), 0, storedFragmentBytes)}
		for _, mutation := range []*protocol.Mutation{newLand(number, 0), newCommit(number), newConfirm(number)} {
			require.NoError(t, s.Submit(formatStoredKey(number), testPartition, mutation, upload, nil))
		}
	}
	waitForBarrier(t, s)
}

func requireStoredKeys(t *testing.T, s *Store) {
	t.Helper()
	for number := uint64(1); number <= storedKeyCount; number++ {
		require.Equal(t, newCommit(number).State, getState(t, s, formatStoredKey(number)).State)
		requireVersion(t, s, formatStoredKey(number), number, storedFragmentBytes)
	}
}

// writeKeysAndSnapshot gives each key one state record, in the first file.
func writeKeysAndSnapshot(t *testing.T, s *Store) {
	waitUntil(t, "the first checkpoint", func() bool { return s.checkpointer.getDurableGeneration() != 0 })
	writeStoredKeys(t, s)
	requestCheckpoint(t, s)
	waitUntil(t, "a snapshot", func() bool {
		s.checkpointer.due.notify()
		return s.states.SnapshotBytes.Load() != 0
	})
}

// compactAllSegments opens a closed store, moves every live record and deletes the other segments, which
// have the commit records.
func compactAllSegments(t *testing.T, options Options, beforeCompaction func()) {
	s := openStoppedStore(t, options)
	beforeCompaction()
	for _, g := range s.segments.cloneIndex() {
		require.NoError(t, s.compactor.compactSegment(g))
	}
	require.Equal(t, s.GetStats().LiveBytes, s.GetStats().CompactedBytes)
	require.NoError(t, s.checkpointer.writeCheckpoint())
	s.primary.freeEmptySegments(0)
	s.primary.deleteFreeFiles(0)
	require.NoError(t, diskio.SyncDirectory(s.fs, s.primary.directory))
	require.NoError(t, s.Close())
}

func TestCompactionOfFragmentsReadsNoState(t *testing.T) {
	fileSystem := faultfs.New()
	options := newManualOptions(fileSystem)
	s := openStore(t, options)
	writeStoredKeys(t, s)
	require.NoError(t, s.Close())
	compactAllSegments(t, options, func() { fileSystem.SetReadError(statelog.StateFileSuffix, syscall.EIO) })
	fileSystem.SetReadError("", nil)
	requireStoredKeys(t, openStore(t, options))
}

func TestDigestsAndAbsentKeysNeedNoRead(t *testing.T) {
	fileSystem := faultfs.New()
	s := openStore(t, newManualOptions(fileSystem))
	require.NoError(t, s.Apply("key", testPartition, newLand(1, 13), &protocol.Upload{}))
	commitAndConfirm(t, s, "key", newCommit(1))
	require.NoError(t, errors.Join(landInPieces(s, "unconfirmed", 2, 1, 1), s.Apply("unconfirmed", testPartition, newCommit(2), nil)))
	for _, isCached := range []bool{true, false} {
		fileSystem.SetReadError(testDirectory, syscall.EIO)
		digest, index, isFound := s.TryGetDigest(new(s.ResolveKey("key")))
		require.True(t, isFound && index == 13)
		require.Equal(t, digest.Key.ComputeDigest("key", new(newStateID(1))), digest.Sum)
		_, _, isFound = s.TryGetDigest(new(s.ResolveKey("unconfirmed")))
		require.False(t, isFound)
		require.Nil(t, getState(t, s, "absent").State.Marker)
		_, err := s.GetState("key")
		require.Equal(t, !isCached, errors.Is(err, syscall.EIO))

		fileSystem.SetReadError("", nil)
		require.NoError(t, s.Close())
		s = openStore(t, newManualOptions(fileSystem))
		require.NoError(t, s.GetRecovery().Damage, "a read error is not damage")
	}
	require.NoError(t, s.Apply("key", testPartition, newCommit(3), nil))
	_, _, isFound := s.TryGetDigest(new(s.ResolveKey("key")))
	require.False(t, isFound, "the table is older than the cache")
}

func TestUnusableSnapshotLosesNothing(t *testing.T) {
	original := vfs.NewCrashableMem()
	s := openStore(t, newManualOptions(original))
	writeKeysAndSnapshot(t, s)
	require.NoError(t, s.Close())
	compactAllSegments(t, newManualOptions(original), func() {})
	path, size := s.states.Log.GetPath(statelog.SnapshotFileName), s.states.SnapshotBytes.Load()
	requireReplay := func(change func(*Options)) {
		options := newManualOptions(cloneSynced(original))
		change(&options)
		s := openStore(t, options)
		require.NoError(t, s.GetRecovery().Damage)
		requireStoredKeys(t, s)
	}
	requireReplay(func(*Options) {})
	requireReplay(func(options *Options) { options.PartitionCount++ })
	requireReplay(func(options *Options) { require.NoError(t, options.FS.Remove(path)) })
	for offset := int64(0); offset < size; offset += 3 + offset/100*size/5 {
		requireReplay(func(options *Options) { flipBit(t, options.FS, path, offset, 6) })
	}
}

func TestRebuildRecoversMarkersFromTheStateLog(t *testing.T) {
	fileSystem := vfs.NewMem()
	options := newManualOptions(fileSystem)
	s := openStore(t, options)
	writeStoredKeys(t, s)
	commitAndConfirm(t, s, "forgotten", newDelete(1))
	requestCheckpoint(t, s)
	require.NoError(t, s.Apply("forgotten", testPartition, &protocol.Mutation{Kind: protocol.MutationForget, State: newDelete(1).State}, nil))
	require.NoError(t, s.Close())
	compactAllSegments(t, options, func() {})
	require.NoError(t, fileSystem.RemoveAll(s.index.Directory))

	s = openStore(t, options)
	require.ErrorIs(t, s.GetRecovery().Damage, ErrCorrupt)
	requireStoredKeys(t, s)
	require.EqualValues(t, storedKeyCount, s.GetStats().KeyCount)

	// A forced rebuild must not take the state log that the first one has replaced.
	writeVersion(t, s, "later", 1, 100)
	require.NoError(t, s.Close())
	compactAllSegments(t, options, func() {})
	require.NoError(t, s.root.WriteFile(rebuildFileName, ""))
	s = openStore(t, newTestOptions(fileSystem))
	requireStoredKeys(t, s)
	require.Equal(t, newCommit(1).State, getState(t, s, "later").State)
	requireNoLeak(t, s)
}

func TestRebuildSurvivesACrashAtEveryFileOperation(t *testing.T) {
	t.Parallel()
	fileSystem := vfs.NewCrashableMem()
	s := openStore(t, newManualOptions(fileSystem))
	writeSmallAndLarge(t, s)
	require.NoError(t, s.Close())
	compactAllSegments(t, newManualOptions(fileSystem), func() {})
	require.NoError(t, s.root.WriteFile(rebuildFileName, ""))
	recorder := &crashRecorder{random: rand.New(rand.NewPCG(2, 2))}
	require.NoError(t, openStore(t, newManualOptions(recorder.wrap(fileSystem))).Close())
	for _, image := range recorder.acknowledge() {
		s := openStore(t, newManualOptions(image.fileSystem))
		requireSmallAndLarge(t, s)
		require.Equal(t, newCommit(2).State, getState(t, s, "large").State, "operation=%+v", image.operation)
		require.NoError(t, s.Close())
	}
}

func TestMissingStateFileIsFoundDespiteASnapshot(t *testing.T) {
	fileSystem := vfs.NewMem()
	s := openStore(t, newManualOptions(fileSystem))
	writeKeysAndSnapshot(t, s)
	require.NoError(t, errors.Join(s.Close(), fileSystem.Remove(s.states.Log.GetFilePath(0))))
	s = openStore(t, newManualOptions(fileSystem))
	require.ErrorIs(t, s.GetRecovery().Damage, ErrCorrupt)
	requireVersion(t, s, formatStoredKey(1), 1, storedFragmentBytes)
}

func TestDamagedStateLogLosesNoFragment(t *testing.T) {
	original := vfs.NewCrashableMem()
	s := openStore(t, newManualOptions(original))
	writeKeysAndSnapshot(t, s)
	// A large live state keeps the move records below the garbage at which compaction would copy the others.
	large := newCommit(1)
	large.State.Values[protocol.RegisterHeaders] = strings.Repeat("x", 512<<10)
	require.NoError(t, s.Apply("large", testPartition, large, nil))
	require.NoError(t, s.Close())
	compactAllSegments(t, newManualOptions(original), func() {})
	const damagedNumber = 500
	firstFile := s.states.Log.GetFilePath(0)
	for name, test := range map[string]struct {
		damage      func(vfs.FS)
		markerCount int
	}{
		"corrupt record": {func(fileSystem vfs.FS) {
			content := readFiles(t, fileSystem, stateDirectoryName)[firstFile]
			require.Equal(t, 1, strings.Count(string(content), formatStoredKey(damagedNumber)))
			flipBit(t, fileSystem, firstFile, int64(strings.Index(string(content), formatStoredKey(damagedNumber))), 0)
		}, storedKeyCount - 1},
		"missing file":      {func(fileSystem vfs.FS) { require.NoError(t, fileSystem.Remove(firstFile)) }, 0},
		"missing directory": {func(fileSystem vfs.FS) { require.NoError(t, fileSystem.RemoveAll(s.states.Log.Path)) }, 0},
	} {
		options, failures := newManualOptions(cloneSynced(original)), make(chan error, 1)
		options.OnFailure = func(cause error) { failures <- cause }
		test.damage(options.FS)
		s := openStore(t, options)
		if s.GetRecovery().Damage == nil {
			_, err := s.GetState(formatStoredKey(damagedNumber))
			require.ErrorIs(t, err, ErrCorrupt, name)
			require.ErrorIs(t, s.Apply(formatStoredKey(damagedNumber), testPartition, newDelete(9999), nil), ErrCorrupt)
			require.ErrorIs(t, <-failures, ErrIndexDamaged)
			require.NoError(t, s.Close())
			s = openStore(t, options)
		}
		require.ErrorIs(t, s.GetRecovery().Damage, ErrCorrupt, name)
		markerCount := 0
		for number := uint64(1); number <= storedKeyCount; number++ {
			requireVersion(t, s, formatStoredKey(number), number, storedFragmentBytes)
			if getState(t, s, formatStoredKey(number)).State.Marker != nil {
				markerCount++
			}
		}
		require.Equal(t, test.markerCount, markerCount, name)
	}
}

func TestStateLogGarbageIsBounded(t *testing.T) {
	fileSystem := vfs.NewMem()
	s := openStore(t, newManualOptions(fileSystem))
	writeStoredKeys(t, s)
	for round := range uint64(40) {
		for index := range 200 {
			require.NoError(t, s.Submit(fmt.Sprint("hot", index), testPartition, newCommit(round+1), nil, nil))
		}
		waitForBarrier(t, s)
		requestCheckpoint(t, s)
	}
	require.NoError(t, s.Close())
	fileBytes := 0
	for path, content := range readFiles(t, fileSystem, stateDirectoryName) {
		if strings.HasSuffix(path, statelog.StateFileSuffix) {
			fileBytes += len(content)
		}
	}
	require.Greater(t, s.states.Committed.End, 5*s.states.Committed.LiveBytes)
	require.Less(t, int64(fileBytes), 3*s.states.Committed.LiveBytes)
	requireStoredKeys(t, openStore(t, newManualOptions(fileSystem)))
}

func TestStateLogKeepsNoCompactedPrefixOfALargeCheckpoint(t *testing.T) {
	s := openStore(t, newManualOptions(vfs.NewMem()))
	for round := range uint64(4) {
		for index := range 5000 {
			require.NoError(t, s.Submit(fmt.Sprint("hot", index), testPartition, newCommit(round+1), nil, nil))
		}
		waitForBarrier(t, s)
		// The second checkpoint compacts the garbage of the first.
		requestCheckpoint(t, s)
		requestCheckpoint(t, s)
	}
	require.NoError(t, s.Close())
	committed := s.states.Committed
	fileBytes := committed.End - s.states.Log.GetFiles()[0].Start
	require.LessOrEqual(t, fileBytes, committed.LiveBytes+committed.LiveBytes/statelog.IdleStateGarbageDivisor+statelog.StateSlackBytes)
}

func TestCopyFlagAndCopyBytesSurviveRecovery(t *testing.T) {
	fileSystem, land := vfs.NewCrashableMem(), newLand(1, 0)
	land.Fragment.HasCopy = true
	s := openStore(t, newManualOptions(fileSystem))
	require.NoError(t, s.Apply("key", testPartition, land, &protocol.Upload{Data: make([]byte, 700)}))
	commitAndConfirm(t, s, "key", newCommit(1))
	replayed := cloneSynced(fileSystem)
	require.NoError(t, s.Close())
	rebuilt := cloneSynced(fileSystem)
	require.NoError(t, rebuilt.RemoveAll(s.index.Directory))
	for _, disk := range []vfs.FS{replayed, fileSystem, rebuilt} {
		s := openStore(t, newManualOptions(disk))
		require.True(t, getState(t, s, "key").Fragments[0].HasCopy)
		require.EqualValues(t, 700, s.GetStats().CopyBytes)
		writeVersion(t, s, "key", 2, 100)
		require.Zero(t, s.GetStats().CopyBytes)
	}
}

func TestCheckpointBoundsTheMemoryOfItsCopies(t *testing.T) {
	const keyCount, valueBytes = 80, 256 << 10
	options := newManualOptions(vfs.NewMem())
	options.CacheBytes, options.SegmentBytes = 100<<20, 32<<20
	s, number := openStoppedStore(t, options), uint64(0)
	commitKeys := func(prefix string) {
		for index := range keyCount {
			number++
			commit := newCommit(number)
			commit.State.Values[protocol.RegisterHeaders] = string(make([]byte, valueBytes))
			e, err := s.pinEntry(fmt.Sprint(prefix, index))
			require.NoError(t, err)
			s.applyMutation(e, testPartition, commit, 0)
			e.unpin()
		}
		require.NoError(t, s.checkpointer.writeCheckpoint())
	}
	// The oldest records stay live, and the later ones become garbage.
	commitKeys("cold")
	for s.checkpointer.stateBatch.CopiedBytes == 0 {
		commitKeys("hot")
	}
	require.Less(t, s.checkpointer.stateBatch.CopiedBytes, int64(statelog.MinCompactionBytes+2*valueBytes))
	require.Less(t, s.checkpointer.dirty.dueMemoryBytes, s.checkpointer.dueMemoryBytes/2, "compaction must outrun the writes")
}

func TestIdleStateLogSettlesAtAFifthOfGarbage(t *testing.T) {
	options := newTestOptions(vfs.NewMem())
	options.CacheBytes = 64 << 20
	s := openStore(t, options)
	writeStoredKeys(t, s)
	requestCheckpoint(t, s)
	for number := uint64(1); number <= storedKeyCount; number += 3 {
		require.NoError(t, s.Submit(formatStoredKey(number), testPartition, newCommit(number+storedKeyCount), nil, nil))
	}
	waitForBarrier(t, s)
	waitUntil(t, "the last checkpoint", func() bool {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		return !s.checkpointer.dirty.isScheduled && s.checkpointer.unfinished == nil
	})
	committed := s.states.GetCommitted()
	require.LessOrEqual(t, committed.End-committed.Start, committed.LiveBytes*6/5+2*statelog.StateSlackBytes)
}

func findCollidingKeys(s *Store) (first, second string) {
	seen := make(map[uint32]Key)
	for number := 0; ; number++ {
		key := s.ResolveKey(fmt.Sprint("key", number))
		if other, exists := seen[key.GetFingerprint()]; exists && other.Table == key.Table {
			return other.Name, key.Name
		}
		seen[key.GetFingerprint()] = key
	}
}

func TestKeysWithOneFingerprintStaySeparate(t *testing.T) {
	options := newManualOptions(vfs.NewMem())
	s := openStore(t, options)
	first, second := findCollidingKeys(s)
	// The snapshot keeps the seed across restarts, which empty the cache.
	writeKeysAndSnapshot(t, s)
	restart := func() {
		require.NoError(t, s.Close())
		s = openStore(t, options)
		require.Equal(t, new(s.ResolveKey(first)).GetFingerprint(), new(s.ResolveKey(second)).GetFingerprint())
	}
	writeVersion(t, s, first, 1, 100)
	restart()
	require.Nil(t, getState(t, s, second).State.Marker)
	writeVersion(t, s, second, 2, 200)
	restart()
	_, _, hasDigest := s.TryGetDigest(new(s.ResolveKey(first)))
	require.False(t, hasDigest)
	requireVersion(t, s, first, 1, 100)
	writeVersion(t, s, second, 3, 300)
	require.NoError(t, s.Apply(first, testPartition, &protocol.Mutation{Kind: protocol.MutationForget, State: newCommit(1).State}, nil))
	restart()
	require.Nil(t, getState(t, s, first).State.Marker)
	requireVersion(t, s, second, 3, 300)
}

package engine

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"ecstore/internal/object"
	"ecstore/internal/protocol"
)

// syncGate blocks every fsync while it is locked.
type syncGate struct{ sync.RWMutex }

func (g *syncGate) injectFault(operation FileOperation) error {
	if operation == FileSync {
		g.RLock()
		defer g.RUnlock()
	}
	return nil
}

func openGatedStore(t *testing.T) (*Store, *syncGate) {
	gate, options := new(syncGate), newManualOptions(vfs.Default)
	options.Directory, options.InjectFault = t.TempDir(), gate.injectFault
	return openStore(t, options), gate
}

// countingCompletion is also its own Flusher.
type countingCompletion struct {
	completeCount, flushedCount atomic.Int64
	lastState                   protocol.StateID
}

func (c *countingCompletion) Complete(state *protocol.KeyState, _ error) Flusher {
	c.lastState = state.State.ID
	c.completeCount.Add(1)
	return c
}

func (c *countingCompletion) Flush() { c.flushedCount.Store(c.completeCount.Load()) }

func TestChangeIsInvisibleUntilSynced(t *testing.T) {
	s, gate := openGatedStore(t)
	require.NoError(t, s.Apply("key", testPartition, newCommit(1), nil))
	gate.Lock()
	var commits, immediate countingCompletion
	for number := range uint64(10) {
		require.NoError(t, s.Submit("key", testPartition, newCommit(number+2), nil, &commits))
	}
	require.NoError(t, s.Submit("key", testPartition, newCommit(1), nil, &immediate))
	require.NoError(t, s.Submit("key", testPartition, newConfirm(1), nil, &immediate))
	state, earlyCount := getState(t, s, "key"), commits.completeCount.Load()
	gate.Unlock()
	require.Zero(t, earlyCount)
	require.EqualValues(t, 2, immediate.flushedCount.Load(), "a redundant commit and a confirm need no fsync")
	require.Equal(t, newStateID(1), state.State.ID)
	require.Equal(t, newStateID(1), state.Confirmed)

	waitUntil(t, "flush", func() bool { return commits.flushedCount.Load() == 10 })
	require.Equal(t, newStateID(11), commits.lastState)
	require.LessOrEqual(t, s.GetStats().CommitCount, int64(4))
}

func TestRedundantCommitStillSupersedesQueuedFragment(t *testing.T) {
	s, gate := openGatedStore(t)
	writeVersion(t, s, "key", 2, 10)
	gate.Lock()
	require.NoError(t, s.Submit("key", testPartition, newLand(1, 0), &protocol.Upload{Data: []byte("late")}, nil))
	require.NoError(t, s.Apply("key", testPartition, newCommit(1), nil))
	gate.Unlock()
	waitForBarrier(t, s)
	require.Len(t, getState(t, s, "key").Fragments, 1)
}

func TestConfirmThatOvertakesItsCommitTakesEffect(t *testing.T) {
	s, gate := openGatedStore(t)
	getState(t, s, "key")
	gate.Lock()
	require.NoError(t, s.Submit("key", testPartition, newDelete(1), nil, nil))
	require.NoError(t, s.Submit("key", testPartition, newConfirm(1), nil, nil))
	gate.Unlock()
	waitUntil(t, "confirm", func() bool { return s.GetStats().ReclaimableCount == 1 })
}

func TestConfirmThatOvertakesCommitOfUncachedKeyTakesEffect(t *testing.T) {
	s, gate := openGatedStore(t)
	gate.Lock()
	require.NoError(t, s.Submit("other", testPartition, newDelete(1), nil, nil))
	waitUntil(t, "the committer to take the first group", func() bool { return s.queue.getStatus().isEmpty })
	require.NoError(t, s.Submit("key", testPartition, newDelete(1), nil, nil))
	getState(t, s, "key")
	require.NoError(t, s.Submit("key", testPartition, newConfirm(1), nil, nil))
	gate.Unlock()
	waitUntil(t, "confirm", func() bool { return s.GetStats().ReclaimableCount == 1 })
}

func TestConfirmsAppliedOnArrivalAreReplayed(t *testing.T) {
	const keyCount = 1000
	fileSystem := vfs.NewCrashableMem()
	s := openStore(t, newManualOptions(fileSystem))
	for _, mutation := range []*protocol.Mutation{newDelete(1), newConfirm(1)} {
		for index := range keyCount {
			require.NoError(t, s.Submit(fmt.Sprint("key", index), testPartition, mutation, nil, nil))
		}
		waitForBarrier(t, s)
	}
	restarted := openStore(t, newManualOptions(fileSystem.CrashClone(vfs.CrashCloneCfg{})))
	require.EqualValues(t, keyCount, restarted.GetStats().ReclaimableCount)
}

func TestFullQueueRefusesChangesButAdmitsBarriers(t *testing.T) {
	s, gate := openGatedStore(t)
	gate.Lock()
	upload, waiter := &protocol.Upload{Data: make([]byte, 1<<20)}, NewWaiter()
	var err error
	for number := uint64(0); err == nil && number <= maxQueuedBytes>>20; number++ {
		err = s.Submit("key", testPartition, newLand(number, 0), upload, nil)
	}
	barrierErr := s.Barrier(waiter)
	gate.Unlock()
	require.ErrorIs(t, err, ErrOverloaded)
	require.NoError(t, waiter.Wait(barrierErr))
	require.NoError(t, s.Apply("key", testPartition, newLand(0, 0), upload))
}

func TestInvalidArgumentsAreRefused(t *testing.T) {
	s := openStore(t, newManualOptions(vfs.NewMem()))
	oversized := newCommit(1)
	oversized.State.Values[protocol.RegisterTags] = strings.Repeat("x", 2<<20)
	part := []protocol.Source{{Key: object.PartNamespace}}
	for description, err := range map[string]error{
		"key_length":    s.Apply(strings.Repeat("k", 5000), 0, newCommit(1), nil),
		"mutation_kind": s.Apply("key", 0, &protocol.Mutation{}, nil),
		"slot":          s.Apply("key", 0, newLand(1, protocol.SlotCount), &protocol.Upload{}),
		"upload":        s.Apply("key", 0, newLand(1, 0), nil),
		"piece_bytes":   s.Apply("key", 0, newLand(1, 0), &protocol.Upload{Data: make([]byte, MaxPieceBytes+1)}),
		"piece_offset":  s.Apply("key", 0, newLand(1, 0), &protocol.Upload{Offset: -1}),
		"with sources":  s.Apply("key", 0, newLand(1, 0), &protocol.Upload{Sources: part, More: true}),
		"value_length":  s.Apply("key", 0, oversized, nil),
		"name_length":   s.PutRecord(strings.Repeat("n", 5000), nil, nil),
	} {
		require.ErrorIs(t, err, ErrInvalid, description)
		require.ErrorContains(t, err, description)
	}
	_, err := Open(Options{Directory: testDirectory, FS: vfs.NewMem(), SegmentBytes: 1})
	require.ErrorContains(t, err, "segment_bytes=1")
	require.NoError(t, s.Close())
	require.ErrorIs(t, s.Apply("key", 0, newCommit(1), nil), ErrClosed)
	require.ErrorIs(t, s.ViewState(new(s.ResolveKey("uncached")), new(ViewBuffer), ViewMayBlock), ErrClosed)
}

func TestDirectoryIsLockedAndVersioned(t *testing.T) {
	options := newManualOptions(vfs.Default)
	options.Directory = t.TempDir()
	s := openStore(t, options)
	require.True(t, s.GetRecovery().IsNew)
	_, err := Open(options)
	require.ErrorContains(t, err, "lock")
	require.NoError(t, s.Close())

	require.NoError(t, s.root.WriteFile(formatFileName, "ecstore store format 6\n"))
	_, err = Open(options)
	require.ErrorIs(t, err, ErrUnknownFormat)
	require.NoError(t, s.root.RemoveFile(formatFileName))
	require.NoError(t, vfs.Default.MkdirAll(s.primary.getPath(1), 0o700))
	_, err = Open(options)
	require.ErrorIs(t, err, ErrUnknownFormat)
}

func TestCachedReadDoesNotAllocate(t *testing.T) {
	s := openStore(t, newManualOptions(vfs.NewMem()))
	writeVersion(t, s, "key", 1, 2000)
	waitForBarrier(t, s)
	buffer, fragments := make([]byte, 2, 2+2000+len("key")+ReadOverheadBytes), make([]protocol.Fragment, 0, 1)
	var err error
	var viewBuffer ViewBuffer
	require.Zero(t, testing.AllocsPerRun(1000, func() {
		_ = s.ViewState(new(s.ResolveKey("key")), &viewBuffer, 0)
		fragments = s.AppendFragments(fragments[:0], "key", &viewBuffer.State, viewBuffer.State.State.ID.Version.ID)
		buffer, err = s.ReadFragment(buffer[:2], "key", &fragments[0])
	}))
	require.NoError(t, err)
	require.Equal(t, generateBytes(newVersionID(1), 0, 2000), buffer[2:])
	_, err = s.ReadFragment(nil, "other", &fragments[0])
	require.ErrorIs(t, err, ErrCorrupt)
}

func TestTryReadFragmentDoesNotOpenFiles(t *testing.T) {
	options := newManualOptions(vfs.Default)
	options.Directory = t.TempDir()
	s := openStore(t, options)
	writeVersion(t, s, "key", 1, 2000)
	require.NoError(t, s.Close())
	s = openStore(t, options)
	fragment := findFragments(t, s, "key", 1)[0]
	_, err := s.TryReadFragment(nil, "key", &fragment)
	require.ErrorIs(t, err, ErrWouldBlock)
	requireVersion(t, s, "key", 1, 2000)
	// Some file systems refuse every non-blocking read.
	if data, err := s.TryReadFragment(nil, "key", &fragment); err != ErrWouldBlock {
		require.Equal(t, generateBytes(newVersionID(1), 0, 2000), data)
	}
}

func TestRetiredFragmentStaysReadableForGracePeriod(t *testing.T) {
	s := openStore(t, newManualOptions(vfs.NewMem()))
	for number := range uint64(100) {
		writeVersion(t, s, "key", number+1, 5000)
	}
	requestCheckpoint(t, s)
	s.compactor.maintain(s.getUptime())
	require.Len(t, getState(t, s, "key").Fragments, 1)
	for number := range uint64(100) {
		requireVersion(t, s, "key", number+1, 5000)
	}
	first := findFragments(t, s, "key", 1)[0]
	s.retired.expire(2 * time.Hour)
	s.primary.freeEmptySegments(2 * time.Hour)
	require.Empty(t, findFragments(t, s, "key", 1))
	_, err := s.ReadFragment(nil, "key", &first)
	require.ErrorIs(t, err, ErrNotFound)
}

func TestRetiredFragmentOfTheDurableVersionStaysReadable(t *testing.T) {
	for name, mutations := range map[string][]*protocol.Mutation{
		"handoff": {newLand(2, 0), newLand(2, 1), newCommit(2), newConfirm(2)},
		// The confirm of version 3 retires the fragment before its own commit arrives.
		"late commit": {newCommit(1), newLand(2, 1), newConfirm(2), newConfirm(3), newCommit(2)},
	} {
		s := openStore(t, newManualOptions(vfs.NewMem()))
		for _, mutation := range mutations {
			require.NoError(t, s.Apply("key", testPartition, mutation, &protocol.Upload{}))
		}
		state := getState(t, s, "key")
		require.False(t, state.GetHeld(newVersionID(2)).Contains(1), name)
		require.Len(t, findFragments(t, s, "key", 2), len(state.Fragments)+1, name)
	}
}

func TestPositionOfEarlierBootIsConservative(t *testing.T) {
	fileSystem := vfs.NewCrashableMem()
	s := openStore(t, newManualOptions(fileSystem))
	require.NoError(t, s.Apply("checkpointed", testPartition, newCommit(1), nil))
	require.NoError(t, s.Close())
	closed := s.GetPosition()
	oldCopy := cloneSynced(fileSystem)

	s = openStore(t, newManualOptions(fileSystem))
	keys, _ := scanKeys(t, s, testPartition, FilterAll, closed, 10)
	require.Empty(t, keys)
	requestCheckpoint(t, s)
	crashed := cloneSynced(fileSystem)
	for number := range uint64(10) {
		require.NoError(t, s.Apply("lost", testPartition, newCommit(number+1), nil))
	}
	future := s.GetPosition()

	for disk, expected := range map[*vfs.MemFS][]string{crashed: {"new"}, oldCopy: {"checkpointed", "new"}} {
		restored := openStore(t, newManualOptions(disk))
		require.NoError(t, restored.Apply("new", testPartition, newCommit(1), nil))
		keys, _ = scanKeys(t, restored, testPartition, FilterAll, future, 10)
		require.Equal(t, expected, keys)
	}
}

func TestKeyIteratorSeeksInBothDirections(t *testing.T) {
	s := openStore(t, newManualOptions(vfs.NewMem()))
	for index, key := range []string{"a", "c", "e", "b", "d"} {
		writeVersion(t, s, key, 1, 1)
		if index == 2 {
			requestCheckpoint(t, s)
		}
	}
	commitAndConfirm(t, s, "c", newDelete(2))
	iterator, err := s.NewListingIterator("")
	require.NoError(t, err)
	defer iterator.Close()
	for start, expected := range map[string]string{"": "a", "aa": "b", "c": "d", "e": "e", "f": ""} {
		iterator.Seek(start)
		item, _ := iterator.Next()
		require.Equal(t, expected, item.Key)
	}
}

// TestConcurrentOverwrites runs writers, readers and scans against checkpoints, eviction and compaction.
func TestConcurrentOverwrites(t *testing.T) {
	t.Parallel()
	const writerCount, keyCount, fragmentBytes = 8, 200, 2300
	options := newTestOptions(vfs.NewMem())
	options.CacheBytes = 256 << 10
	s := openStore(t, options)
	formatKey := func(number int) string { return fmt.Sprint("key", number) }
	var versions [keyCount]atomic.Uint64
	for number := range keyCount {
		writeVersion(t, s, formatKey(number), versions[number].Add(1), fragmentBytes)
	}
	var writers errgroup.Group
	for writer := range writerCount {
		writers.Go(func() error {
			random := rand.New(rand.NewPCG(uint64(writer), 5))
			for range 400 {
				number := writer + writerCount*min(random.IntN(keyCount/writerCount), random.IntN(keyCount/writerCount))
				key, version := formatKey(number), versions[number].Load()+1
				if err := landInPieces(s, key, version, fragmentBytes, MaxPieceBytes); err != nil {
					return err
				}
				if err := s.Apply(key, testPartition, newCommit(version), nil); err != nil {
					return err
				}
				versions[number].Store(version)
				if err := s.Apply(key, testPartition, newConfirm(version), nil); err != nil {
					return err
				}
			}
			return nil
		})
	}
	result := make(chan error, 1)
	go func() { result <- writers.Wait() }()
	for len(result) == 0 {
		var acknowledged [keyCount]uint64
		for number := range keyCount {
			acknowledged[number] = versions[number].Load()
		}
		follower := make(map[string]*protocol.KeyState)
		followChanges(t, s, follower, make([]Position, testPartition+1))
		iterator, err := s.NewListingIterator("")
		require.Len(t, collectKeys(t, iterator, err), keyCount)
		for number := range keyCount {
			require.Contains(t, follower, formatKey(number))
			require.GreaterOrEqual(t, follower[formatKey(number)].State.ID.Version.Timestamp.Nanos(), acknowledged[number])
			require.GreaterOrEqual(t, getState(t, s, formatKey(number)).State.ID.Version.Timestamp.Nanos(), acknowledged[number])
		}
	}
	require.NoError(t, <-result)
	waitUntil(t, "compaction to 1.3 times the live bytes", func() bool {
		return s.GetStats().DiskBytes-s.counters.indexBytes.Load() <= keyCount*fragmentBytes*13/10+options.SegmentBytes
	})
	for number := range keyCount {
		requireVersion(t, s, formatKey(number), versions[number].Load(), fragmentBytes)
	}
	requireNoLeak(t, s)
}

func TestCacheEvictsCleanEntries(t *testing.T) {
	options := newTestOptions(vfs.NewMem())
	options.CacheBytes = 1 << 20
	s := openStore(t, options)
	for number := range 20_000 {
		getState(t, s, fmt.Sprint("key", number))
	}
	require.LessOrEqual(t, s.GetStats().CacheBytes, options.CacheBytes)
}

// fragmentCounter records the distinct arrays through which completions see the fragments of a key.
type fragmentCounter map[*protocol.Fragment]bool

func (c fragmentCounter) Complete(state *protocol.KeyState, _ error) Flusher {
	c[&state.Fragments[0]] = true
	return nil
}

func TestQueuedChangesShareOneStateCopy(t *testing.T) {
	s, gate := openGatedStore(t)
	arrays := make(fragmentCounter)
	gate.Lock()
	for number := range uint64(1000) {
		require.NoError(t, s.Submit("hot", testPartition, newLand(number+1, 0), &protocol.Upload{}, arrays))
	}
	gate.Unlock()
	waitForBarrier(t, s)
	require.Less(t, len(arrays), 50, "memory is quadratic in the queue length")
}

func TestTrickleOfChangesDoesNotPreventShrinking(t *testing.T) {
	options := newTestOptions(vfs.NewMem())
	options.SegmentBytes, options.CheckpointInterval = 8<<20, 200*time.Millisecond
	s := openStore(t, options)
	for number := range uint64(40) {
		writeVersion(t, s, "key", number+1, 100<<10)
	}
	require.Eventually(t, func() bool {
		return putRecord(s, "cursor", "1") == nil && s.GetStats().DiskBytes < 2<<20
	}, testTimeout, 50*time.Millisecond)
	requireVersion(t, s, "key", 40, 100<<10)
}

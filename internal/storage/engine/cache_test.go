package engine

import (
	"errors"
	"fmt"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"ecstore/internal/base/buffer"
	"ecstore/internal/protocol"
	"ecstore/internal/storage/engine/statelog"
	"ecstore/internal/testutil/faultfs"
)

// openWithSmallCache returns a store that evicts after a few keys, and writes a checkpoint only on request.
func openWithSmallCache(t *testing.T, fileSystem vfs.FS) *Store {
	s := openStore(t, newManualOptions(fileSystem))
	waitUntil(t, "the first checkpoint", func() bool { return s.checkpointer.getDurableGeneration() != 0 })
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.cache.byteLimit, s.cache.maxByteLimit = 16*entryBytes, 16*entryBytes
	return s
}

func TestSubmitCopiesTheMarkerAndTheValues(t *testing.T) {
	s, gate := openGatedStore(t)
	for _, length := range []int{10, 10_000} {
		text, commit := []byte(strings.Repeat("a", length)), newCommit(uint64(length))
		commit.State.Marker.Attributes, commit.State.Values[protocol.RegisterTags] = buffer.AliasString(text), buffer.AliasString(text)
		gate.Lock()
		require.NoError(t, s.Submit("key", testPartition, commit, nil, nil))
		*commit.State.Marker = protocol.Marker{}
		clear(text)
		gate.Unlock()
		waitForBarrier(t, s)
		state := getState(t, s, "key").State
		require.Equal(t, protocol.Marker{Size: int64(length), Attributes: strings.Repeat("a", length)}, *state.Marker)
		require.Equal(t, strings.Repeat("a", length), state.Values[protocol.RegisterTags])
	}
}

func TestStatesOutliveTheReuseOfTheirEntries(t *testing.T) {
	s := openWithSmallCache(t, vfs.NewMem())
	commit := newCommit(7)
	commit.State.Values[protocol.RegisterTags] = "layer=terrain"
	require.NoError(t, s.Apply("key", testPartition, commit, nil))
	state := getState(t, s, "key")
	page, err := s.ScanPartition(testPartition, FilterAll, Position{}, 10)
	require.NoError(t, err)
	for number := range uint64(200) {
		require.NoError(t, s.Apply(fmt.Sprint("other", number), testPartition, newCommit(number+1), nil))
	}
	require.Equal(t, commit.State, state.State)
	require.Equal(t, "key", page.Records[0].Key)
	require.Equal(t, commit.State, page.Records[0].State)
	iterator, err := s.NewKeyIterator("")
	require.Equal(t, "key", collectKeys(t, iterator, err)[0])
}

func TestEvictedStatesNeedNoDiskRead(t *testing.T) {
	fileSystem := faultfs.New()
	s := openWithSmallCache(t, fileSystem)
	for number := uint64(1); number <= 200; number++ {
		writeVersion(t, s, formatStoredKey(number), number, storedFragmentBytes)
	}
	for _, isCommitted := range []bool{false, true} {
		if isCommitted {
			requestCheckpoint(t, s)
		}
		fileSystem.SetReadError(statelog.StateFileSuffix, syscall.EIO)
		for number := uint64(1); number <= 200; number++ {
			require.Equal(t, newCommit(number).State, getState(t, s, formatStoredKey(number)).State)
		}
		fileSystem.SetReadError("", nil)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	require.LessOrEqual(t, len(s.cache.entries), 17)
}

func TestCacheShrinksAfterABacklog(t *testing.T) {
	s := openWithSmallCache(t, vfs.NewMem())
	var pinned []*entry
	for number := range 500 {
		e, err := s.pinEntry(fmt.Sprint("pinned", number))
		require.NoError(t, err)
		pinned = append(pinned, e)
	}
	for number, e := range pinned {
		require.Equal(t, fmt.Sprint("pinned", number), e.key.Name)
		e.unpin()
	}
	for number := range uint64(100) {
		require.NoError(t, s.Apply(fmt.Sprint("later", number), testPartition, newCommit(1), nil))
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	require.LessOrEqual(t, s.cache.byteCount, 2*s.cache.byteLimit)
}

// A snapshot has the table entries of records that no checkpoint has committed yet.
func TestSnapshotOfUncommittedRecordsSurvivesACrash(t *testing.T) {
	fileSystem := vfs.NewCrashableMem()
	s := openStoppedStore(t, newManualOptions(fileSystem))
	s.background.Go(s.committer.run)
	writeStoredKeys(t, s)
	require.NoError(t, s.checkpointer.writeCheckpoint())
	overwriteKeys := func(first uint64) {
		for number := uint64(1); number <= 100; number++ {
			require.NoError(t, s.Submit(formatStoredKey(number), testPartition, newCommit(first+number), nil, nil))
		}
		waitForBarrier(t, s)
		storeDirtyEntries(s)
	}
	overwriteKeys(2000)
	position := s.states.GetCommitted().End
	byteCount, err := s.states.WriteTemporarySnapshot(position, func(vfs.File, []byte, int64) error { return nil })
	require.NoError(t, err)
	beforeCheckpoint := cloneSynced(fileSystem)
	overwriteKeys(3000)
	require.NoError(t, s.checkpointer.writeCheckpoint())
	require.NoError(t, s.states.CommitSnapshot(position, byteCount))
	for first, disk := range map[uint64]vfs.FS{2000: beforeCheckpoint, 3000: cloneSynced(fileSystem)} {
		restarted := openStore(t, newManualOptions(disk))
		require.NoError(t, restarted.GetRecovery().Damage)
		require.EqualValues(t, storedKeyCount, restarted.GetStats().KeyCount)
		require.True(t, first == 2000 || restarted.states.SnapshotBytes.Load() != 0, "the snapshot was not used")
		for number := uint64(1); number <= 100; number++ {
			require.Equal(t, newCommit(first+number).State, getState(t, restarted, formatStoredKey(number)).State)
		}
	}
}

// storeDirtyEntries has the effect of the eviction of every entry.
func storeDirtyEntries(s *Store) { s.checkpointer.storeEntriesInChunks() }

func TestCheckpointWritesAHotKeyAboutOnce(t *testing.T) {
	const keyCount, roundCount = 100, 30
	options := newManualOptions(vfs.NewMem())
	s := openWithSmallCache(t, options.FS)
	newVersion := func(round, index uint64) *protocol.Mutation {
		commit := newCommit(round)
		commit.State.Values[protocol.RegisterTags] = strings.Repeat("t", int(100-(round+index)%3*20))
		return commit
	}
	for round := uint64(1); round <= roundCount; round++ {
		for index := range uint64(keyCount) {
			require.NoError(t, s.Submit(formatStoredKey(index), testPartition, newVersion(round, index), nil, nil))
		}
		waitForBarrier(t, s)
		storeDirtyEntries(s)
	}
	require.NoError(t, s.Close())
	require.Less(t, s.states.Committed.End, 4*s.states.Committed.LiveBytes)

	s = openStore(t, options)
	require.NoError(t, s.GetRecovery().Damage)
	for index := range uint64(keyCount) {
		require.Equal(t, newVersion(roundCount, index).State, getState(t, s, formatStoredKey(index)).State)
	}
}

func TestScanFollowsARecordThatWasRewrittenAfterItsSnapshot(t *testing.T) {
	options := newManualOptions(vfs.NewMem())
	s := openWithSmallCache(t, options.FS)
	require.NoError(t, s.Apply("key", testPartition, newCommit(1), nil))
	storeDirtyEntries(s)
	feed := s.snapshotFeed(testPartition, FilterAll, 0, 0, 1)
	require.NoError(t, s.Apply("key", testPartition, newCommit(2), nil))
	storeDirtyEntries(s)
	for range 2 {
		item, _, recordErr, err := s.readStoredItem(&feed.changes[0].stored)
		require.NoError(t, errors.Join(recordErr, err))
		require.Equal(t, newCommit(2).State, item.State.State)
		// The second read is from the file.
		require.NoError(t, s.Close())
		s = openStore(t, options)
	}
}

func TestRingFollowsTheRateOfChanges(t *testing.T) {
	const maxByteLimit = 16 << 20
	c, now := newKeyCache(maxByteLimit), time.Duration(0)
	settle := func(changeRate int64) (entryCount int64) {
		for range 50 {
			now += time.Duration(c.byteLimit/entryBytes) * time.Second / time.Duration(changeRate)
			c.beginRevolution(now)
		}
		return c.byteLimit / entryBytes
	}
	require.Equal(t, maxByteLimit/entryBytes, settle(1_000_000))
	require.InDelta(t, 2500, settle(10_000), 1500)
	require.Equal(t, minCacheLimit/entryBytes, settle(100))
	require.InDelta(t, 2500, settle(10_000), 1500)
}

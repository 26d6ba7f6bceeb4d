package engine

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"ecstore/internal/protocol"
	"ecstore/internal/storage/engine/diskio"
	"ecstore/internal/storage/engine/indexdb"
	"ecstore/internal/storage/engine/logrecord"
)

func flipBit(t testing.TB, fileSystem vfs.FS, path string, offset int64, bit int) {
	t.Helper()
	file, err := fileSystem.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	var data [1]byte
	_, err = file.ReadAt(data[:], offset)
	require.NoError(t, err)
	data[0] ^= 1 << bit
	_, err = file.WriteAt(data[:], offset)
	require.NoError(t, errors.Join(err, file.Sync(), file.Close()))
}

// damageRecord flips a bit in the last byte of the record at location.
func damageRecord(t testing.TB, fileSystem vfs.FS, s *Store, location protocol.Location) {
	t.Helper()
	flipBit(t, fileSystem, s.primary.getPath(location.Segment), int64(location.Offset+location.Length-1), 0)
}

func listFiles(t testing.TB, fileSystem vfs.FS, directoryName string) (paths []string) {
	t.Helper()
	names, err := fileSystem.List(fileSystem.PathJoin(testDirectory, directoryName))
	require.NoError(t, err)
	for _, name := range slices.Sorted(slices.Values(names)) {
		paths = append(paths, fileSystem.PathJoin(testDirectory, directoryName, name))
	}
	return paths
}

func cloneSynced(fileSystem *vfs.MemFS) *vfs.MemFS { return fileSystem.CrashClone(vfs.CrashCloneCfg{}) }

func scrubAll(t testing.TB, s *Store) (damagedKeys []string) {
	t.Helper()
	require.NoError(t, s.Scrub(context.Background(), ScrubOptions{}))
	return listDamagedKeys(t, s)
}

func listDamagedKeys(t testing.TB, s *Store) (keys []string) {
	t.Helper()
	iterator, err := s.NewKeyIterator("")
	for _, key := range collectKeys(t, iterator, err) {
		if slices.ContainsFunc(getState(t, s, key).Fragments, func(f protocol.Fragment) bool { return f.IsDamaged }) {
			keys = append(keys, key)
		}
	}
	return keys
}

// TestBitFlipIsDetected requires that a flipped bit in any file either changes nothing, makes Open
// report damage, or makes a read fail.
func TestBitFlipIsDetected(t *testing.T) {
	t.Parallel()
	random, fileSystem := rand.New(rand.NewPCG(4, 4)), vfs.NewCrashableMem()
	s, expected := openStore(t, newManualOptions(fileSystem)), newModel()
	var clock uint64
	for stepIndex := range 150 {
		next := expected.generateStep(random, &clock)
		expected.apply(next)
		require.NoError(t, runStep(s, next))
		waitForBarrier(t, s)
		if stepIndex == 50 || stepIndex == 100 {
			requestCheckpoint(t, s)
		}
	}
	// Damage to the last group cannot be told from a torn write, so nothing depends on it.
	require.NoError(t, putRecord(s, "last", "1"))
	intact := cloneSynced(fileSystem)
	paths := slices.Concat(listFiles(t, intact, indexDirectoryName), listFiles(t, intact, stateDirectoryName), listFiles(t, intact, segmentDirectoryName))
	outcomes := make(map[string]int)
	for attempt := range 15 * len(paths) {
		path := paths[attempt%len(paths)]
		info, err := intact.Stat(path)
		require.NoError(t, err)
		if info.Size() == 0 {
			continue
		}
		damaged, offset := cloneSynced(intact), random.Int64N(info.Size())
		if strings.HasSuffix(path, segmentSuffix) && random.IntN(2) == 0 {
			offset = offset/diskio.BlockBytes*diskio.BlockBytes + random.Int64N(2*logrecord.GroupHeaderBytes)
		}
		flipBit(t, damaged, path, offset, random.IntN(8))
		outcomes[classifyDamage(t, damaged, expected, fmt.Sprintf("path=%s offset=%d", path, offset))]++
	}
	for _, outcome := range []string{"intact", "reported by Open", "reported by a read"} {
		require.NotZero(t, outcomes[outcome], outcome)
	}
}

func classifyDamage(t *testing.T, fileSystem vfs.FS, expected *model, description string) (outcome string) {
	s, err := Open(newManualOptions(fileSystem))
	require.NoError(t, err, description)
	defer s.Close()
	isReported := s.GetRecovery().Damage != nil
	outcome = "intact"
	for number := range modelKeyCount {
		key := formatModelKey(number)
		state, err := s.GetState(key)
		if err != nil {
			outcome = "reported by a read"
			continue
		}
		if expectedState := expected.states[key]; expectedState != nil && !s.GetRecovery().MayLackMarkers {
			require.Equal(t, expectedState.State.ID, state.State.ID, description)
		}
		if expectedState := expected.states[key]; !isReported && (expectedState != nil || !state.IsEmpty()) {
			require.NotNil(t, expectedState, description)
			// Compaction may already have found the damage. A mark requires that the fragment is unreadable.
			for index, fragment := range state.Fragments {
				if fragment.IsDamaged {
					require.Error(t, s.VerifyFragment(key, &fragment), description)
					state.Fragments[index].IsDamaged, state.Complete = false, expectedState.Complete
				}
			}
			require.Equal(t, normalizeState(*expectedState), normalizeState(state), description)
		}
		for _, fragment := range state.Fragments {
			if data, err := readCurrentFragment(s, key, fragment); err != nil {
				outcome = "reported by a read"
			} else {
				require.Equal(t, generateBytes(fragment.Version, fragment.Index, fragment.Size), data, description)
			}
		}
	}
	if s.GetRecovery().MayLackMarkers {
		require.Empty(t, s.named, description)
	} else {
		for name, value := range expected.named {
			require.Equal(t, value, string(s.GetRecord(name)), description)
		}
	}
	if !isReported {
		return outcome
	}
	writeVersion(t, s, "after", 1000, 100)
	requireVersion(t, s, "after", 1000, 100)
	return "reported by Open"
}

func TestTornTailIsToldFromDamage(t *testing.T) {
	fileSystem := vfs.NewCrashableMem()
	s := openStore(t, newManualOptions(fileSystem))
	require.NoError(t, putRecord(s, "cursor", "1"))
	for number, key := range []string{"first", "second", "third"} {
		require.NoError(t, landInPieces(s, key, uint64(number+1), 100, 100))
	}
	reopenWithDamage := func(key string) (*Store, *vfs.MemFS) {
		damaged := cloneSynced(fileSystem)
		damageRecord(t, damaged, s, getState(t, s, key).Fragments[0].Location)
		return openStore(t, newManualOptions(damaged)), damaged
	}

	torn, _ := reopenWithDamage("third")
	require.NoError(t, torn.GetRecovery().Damage)
	require.Equal(t, "1", string(torn.GetRecord("cursor")))
	require.Empty(t, getState(t, torn, "third").Fragments)

	damaged, damagedFiles := reopenWithDamage("second")
	require.ErrorIs(t, damaged.GetRecovery().Damage, ErrCorrupt)
	require.Equal(t, "1", string(damaged.GetRecord("cursor")), "a corrupt fragment loses no marker")
	requireVersion(t, damaged, "first", 1, 100)
	requireVersion(t, damaged, "third", 3, 100)
	require.Equal(t, []string{"second"}, listDamagedKeys(t, openStore(t, newManualOptions(cloneSynced(damagedFiles)))))
}

func TestNamedRecordsSurviveOnlyDamageThatLosesNoMarker(t *testing.T) {
	t.Parallel()
	const fragmentBytes, commitBytes = 20, 256
	fileSystem := vfs.NewCrashableMem()
	s := openStoppedStore(t, newManualOptions(fileSystem))
	outcomes, commit := make(Waiter, 3), newCommit(1)
	require.NoError(t, s.PutRecord("cursor", []byte("1"), outcomes))
	require.NoError(t, s.Submit("key", testPartition, newLand(1, 0), &protocol.Upload{Data: make([]byte, fragmentBytes)}, outcomes))
	// With this length, one flipped bit makes the fragment end where the commit does.
	for len((&logrecord.Record{Kind: logrecord.KindMutation, Key: "key", Partition: testPartition, Mutation: *commit}).AppendTo(nil)) < commitBytes {
		commit.State.Values[protocol.RegisterTags] += "t"
	}
	require.NoError(t, s.Submit("key", testPartition, commit, nil, outcomes))
	s.start()
	require.NoError(t, errors.Join(<-outcomes, <-outcomes, <-outcomes))
	writeVersion(t, s, "later", 2, 1)
	location := getState(t, s, "key").Fragments[0].Location
	// The boot's first checkpoint may include the group, so the index of the copies is that of a new store.
	empty := vfs.NewCrashableMem()
	require.NoError(t, openStoppedStore(t, newManualOptions(empty)).checkpointer.writeCheckpoint())

	fragmentEnd := int64(location.Offset + location.Length)
	for offset := int64(location.Offset); offset < fragmentEnd+2*logrecord.HeaderBytes; offset++ {
		damaged := cloneSynced(empty)
		_, err := vfs.Clone(fileSystem, damaged, s.primary.directory, s.primary.directory, vfs.CloneSync)
		require.NoError(t, errors.Join(err, diskio.SyncDirectory(damaged, s.primary.directory)))
		flipBit(t, damaged, s.primary.getPath(location.Segment), offset, 0)
		reopened := openStore(t, newManualOptions(damaged))
		require.ErrorIs(t, reopened.GetRecovery().Damage, ErrCorrupt, "offset=%d", offset)
		hasRecord := reopened.GetRecord("cursor") != nil
		require.True(t, !hasRecord || getState(t, reopened, "key").State.ID == commit.State.ID, "offset=%d lost the marker", offset)
		require.True(t, hasRecord || offset < fragmentEnd-fragmentBytes || offset >= fragmentEnd, "offset=%d dropped the named record", offset)
		require.Equal(t, hasRecord, openStore(t, newManualOptions(cloneSynced(damaged))).GetRecord("cursor") != nil, "offset=%d", offset)
		require.NoError(t, reopened.Close())
	}
}

func TestMissingTailSegmentIsReported(t *testing.T) {
	fileSystem := vfs.NewCrashableMem()
	s := openStore(t, newManualOptions(fileSystem))
	for number := range uint64(3) {
		require.NoError(t, landInPieces(s, fmt.Sprint("key", number), number+1, 100<<10, MaxPieceBytes))
	}
	for _, path := range listFiles(t, fileSystem, segmentDirectoryName)[:2] {
		damaged := cloneSynced(fileSystem)
		require.NoError(t, damaged.Remove(path))
		reopened := openStore(t, newManualOptions(damaged))
		require.ErrorIs(t, reopened.GetRecovery().Damage, ErrCorrupt)
		require.EqualValues(t, 2, reopened.GetStats().KeyCount)
	}
}

func TestLostIndexIsRebuiltFromSegments(t *testing.T) {
	fileSystem := vfs.NewCrashableMem()
	s := openStore(t, newManualOptions(fileSystem))
	for number := range uint64(200) {
		writeVersion(t, s, fmt.Sprint("key", number), number+1, 1000)
	}
	require.NoError(t, putRecord(s, "cursor", "1"))
	position := s.GetPosition()
	require.NoError(t, s.Close())
	require.NoError(t, fileSystem.RemoveAll(s.index.Directory))

	// The small cache forces checkpoints during the rebuild.
	s = openStore(t, newTestOptions(fileSystem))
	require.ErrorIs(t, s.GetRecovery().Damage, ErrCorrupt)
	require.Equal(t, "1", string(s.GetRecord("cursor")))
	require.Zero(t, s.ResolvePosition(position))
	for number := range uint64(200) {
		requireVersion(t, s, fmt.Sprint("key", number), number+1, 1000)
	}
	require.NoError(t, s.Close())
	require.NoError(t, openStore(t, newTestOptions(fileSystem)).GetRecovery().Damage)
}

func TestCorruptIndexBlockIsAnErrorUntilRebuilt(t *testing.T) {
	fileSystem := vfs.NewMem()
	s := openStore(t, newManualOptions(fileSystem))
	// The keys are long and incompressible, so that they fill most of the index.
	formatKey := func(number uint64) string { return fmt.Sprintf("%x", generateBytes(newVersionID(number), 0, 50)) }
	for number := range uint64(500) {
		writeVersion(t, s, formatKey(number), number+1, 10)
	}
	require.NoError(t, s.Close())
	options, notifications := newManualOptions(fileSystem), make(chan error, 1)
	options.OnFailure = func(cause error) { notifications <- cause }
	// A log compaction would load the block into the cache before it is damaged. Large segments prevent it.
	options.SegmentBytes = 8 << 20
	s = openStore(t, options)
	// With all keys in one table, no compaction can replace the damaged block.
	waitUntil(t, "the first checkpoint", func() bool { return s.checkpointer.getDurableGeneration() == 1 })
	require.NoError(t, s.index.Current.DB.Compact(context.Background(), []byte{0}, []byte{0xff}, false))
	levels, err := s.index.Current.DB.SSTables()
	require.NoError(t, err)
	tables := slices.DeleteFunc(slices.Concat(levels...), func(table pebble.SSTableInfo) bool { return table.Largest.UserKey[0] < indexdb.TableListable })
	require.Len(t, tables, 1)
	flipBit(t, fileSystem, fileSystem.PathJoin(s.index.Directory, tables[0].FileNum.String()+".sst"), int64(tables[0].Size/2), 0)
	_, err = s.listItems("", 500)
	require.ErrorIs(t, err, ErrCorrupt)
	require.Error(t, <-notifications)
	_ = s.Close()

	s = openStore(t, options)
	require.ErrorIs(t, s.GetRecovery().Damage, ErrCorrupt)
	items, err := s.listItems("", 501)
	require.NoError(t, err)
	require.Len(t, items, 500)
	for number := range uint64(500) {
		require.Equal(t, newStateID(number+1), getState(t, s, formatKey(number)).State.ID)
	}
}

func TestScrubReportsDamagedFragments(t *testing.T) {
	fileSystem := vfs.NewMem()
	s := openStore(t, newManualOptions(fileSystem))
	require.NoError(t, landInPieces(s, "missing", 1000, 100<<10, MaxPieceBytes))
	for number := range uint64(300) {
		writeVersion(t, s, fmt.Sprint("key", number), number+1, 1000)
	}
	require.NoError(t, landInPieces(s, "pieces", 1001, 10<<10, 1<<10))
	require.Empty(t, scrubAll(t, s))

	pieces, err := s.pinBlob(logrecord.BlobID(getState(t, s, "pieces").Fragments[0].Location.Segment))
	require.NoError(t, err)
	small, missing := getState(t, s, "key99").Fragments[0].Location, getState(t, s, "missing").Fragments[0].Location
	require.NoError(t, s.Close())
	damageRecord(t, fileSystem, s, pieces.extents[4].Location)
	damageRecord(t, fileSystem, s, small)
	require.NoError(t, fileSystem.Remove(s.primary.getPath(missing.Segment)))

	s = openStore(t, newManualOptions(fileSystem))
	require.Equal(t, []string{"key99", "missing", "pieces"}, scrubAll(t, s))
	_, err = readVersion(t, s, "key99", 100)
	require.ErrorIs(t, err, ErrCorrupt)
	errStop := errors.New("stop")
	require.ErrorIs(t, s.Scrub(context.Background(), ScrubOptions{Pace: func(string, int) error { return errStop }}), errStop)
}

func TestCompactionDoesNotCopyDamagedRecord(t *testing.T) {
	fileSystem := vfs.NewMem()
	s := openStore(t, newManualOptions(fileSystem))
	for number := range uint64(12) {
		writeVersion(t, s, fmt.Sprint("key", number), number+1, 100)
	}
	damaged := getState(t, s, "key1").Fragments[0].Location
	require.NoError(t, s.Close())
	damageRecord(t, fileSystem, s, damaged)
	s = openStoppedStore(t, newTestOptions(fileSystem))
	require.ErrorIs(t, s.compactor.compactSegment(s.segments.byID[damaged.Segment]), ErrCorrupt)
	s.start()
	require.NotEqual(t, damaged.Segment, getState(t, s, "key2").Fragments[0].Location.Segment)
	require.Equal(t, []string{"key1"}, listDamagedKeys(t, s))
	requireNoLeak(t, s)
}

func TestDamagedGroupHeaderHidesNoFragment(t *testing.T) {
	for _, rebuilds := range []bool{true, false} {
		fileSystem := vfs.NewMem()
		s := openStore(t, newManualOptions(fileSystem))
		writeVersion(t, s, "first", 1, 1000)
		writeVersion(t, s, "second", 2, 1000)
		first, second := getState(t, s, "first").Fragments[0].Location, getState(t, s, "second").Fragments[0].Location
		require.NoError(t, s.Close())
		for _, location := range []protocol.Location{first, second} {
			flipBit(t, fileSystem, s.primary.getPath(location.Segment), int64(location.Offset&^(diskio.BlockBytes-1)), 0)
		}
		if rebuilds {
			require.NoError(t, requestRebuild(s.root, ErrCorrupt))
		}
		s = openStore(t, newManualOptions(fileSystem))
		if !rebuilds {
			s.compactor.mutex.Lock()
			err := s.compactor.compactSegment(s.segments.cloneIndex()[first.Segment])
			s.compactor.mutex.Unlock()
			require.NoError(t, err)
		}
		requireVersion(t, s, "first", 1, 1000)
		requireVersion(t, s, "second", 2, 1000)
	}
}

func TestOpenLogsTheCauseOfAnIndexRebuild(t *testing.T) {
	options := newManualOptions(vfs.NewMem())
	s := openStore(t, options)
	writeVersion(t, s, "key", 1, 1000)
	require.NoError(t, s.Close())
	require.NoError(t, options.FS.RemoveAll(s.index.Directory))

	var output strings.Builder
	options.Logger = slog.New(slog.NewTextHandler(&output, nil))
	s = openStore(t, options)
	require.NoError(t, s.Close())
	require.Contains(t, output.String(), fmt.Sprintf("cause=%q", s.GetRecovery().Damage))

	output.Reset()
	require.NoError(t, openStore(t, options).Close())
	require.NotContains(t, output.String(), "cause=")
}

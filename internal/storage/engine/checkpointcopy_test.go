package engine

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"ecstore/internal/base/format"
	"ecstore/internal/protocol"
	"ecstore/internal/storage/engine/diskio"
	"ecstore/internal/storage/engine/statelog"
)

// TestRebuildWithoutTheIndexLosesNoChange rebuilds crash images in which compaction has removed parts of the log.
func TestRebuildWithoutTheIndexLosesNoChange(t *testing.T) {
	t.Parallel()
	random, fileSystem := rand.New(rand.NewPCG(5, 5)), vfs.NewCrashableMem()
	s, expected := openStore(t, newTestOptions(fileSystem)), newModel()
	var clock uint64
	for round := range 60 {
		for stepIndex := range 30 {
			next := expected.generateStep(random, &clock)
			expected.apply(next)
			require.NoError(t, runStep(s, next))
			waitForBarrier(t, s)
			if stepIndex == round%30 {
				requestCheckpoint(t, s)
			}
		}
		image := cloneSynced(fileSystem)
		for range 1 + round%2 {
			require.NoError(t, image.RemoveAll(s.index.Directory))
			rebuilt := openStoppedStore(t, newTestOptions(image))
			requireRebuiltModel(t, rebuilt, expected)
			image = cloneSynced(image)
			require.NoError(t, rebuilt.Close())
		}
	}
}

// requireRebuiltModel permits lost confirms, and additional fragments with their reservations.
func requireRebuiltModel(t *testing.T, rebuilt *Store, expected *model) {
	t.Helper()
	require.ErrorIs(t, rebuilt.GetRecovery().Damage, ErrCorrupt)
	require.False(t, rebuilt.GetRecovery().MayLackMarkers, rebuilt.GetRecovery().Damage)
	actual, expected := newModel(), expected.clone()
	for number := range modelKeyCount {
		actual.states[formatModelKey(number)] = new(getState(t, rebuilt, formatModelKey(number)))
	}
	for name, value := range rebuilt.ListRecords("") {
		actual.named[name] = string(value)
	}
	for key, state := range expected.states {
		for _, fragment := range state.Fragments {
			require.True(t, actual.states[key].GetHeld(fragment.Version).Contains(fragment.Index), "key=%q", key)
		}
	}
	for key, state := range actual.states {
		requireRebuiltReservation(t, key, state, expected.states[key])
	}
	for _, m := range []*model{expected, actual} {
		for key, state := range m.states {
			state.Fragments, state.Complete, state.Confirmed = nil, false, state.State.ID
			if state.IsEmpty() {
				delete(m.states, key)
			}
		}
	}
	require.Equal(t, expected, actual)
}

// requireRebuiltReservation requires that actual has the reserved version of expected, which may be nil, or a higher one that a
// land has reserved. It then removes the reserved version from both.
func requireRebuiltReservation(t *testing.T, key string, actual, expected *protocol.KeyState) {
	t.Helper()
	takeVersion := func(state *protocol.KeyState) (version protocol.Version) {
		if state == nil || state.GetMergedConsensus() == nil {
			return version
		}
		remaining := *state.GetMergedConsensus()
		version, remaining.Reserved.Write.Version = remaining.Reserved.Write.Version, protocol.Version{}
		state.Consensus = &remaining
		if remaining == (protocol.Consensus{}) {
			state.Consensus = nil
		}
		return version
	}
	actualVersion, expectedVersion := takeVersion(actual), takeVersion(expected)
	if actualVersion != expectedVersion {
		require.Positive(t, actualVersion.Compare(expectedVersion), "key=%q", key)
		require.Equal(t, newVersionID(actualVersion.Timestamp.Nanos()), actualVersion.ID, "key=%q", key)
	}
}

func TestRebuildThatMayHaveLostAChangeDropsTheNamedRecords(t *testing.T) {
	fileSystem := vfs.NewCrashableMem()
	s := openStore(t, newManualOptions(fileSystem))
	require.NoError(t, putRecord(s, "cursor", "1"))
	writeVersion(t, s, "checkpointed", 1, 100)
	requestCheckpoint(t, s)
	for number := range uint64(4) {
		writeVersion(t, s, fmt.Sprint("tail", number), number+2, 100<<10)
	}
	statePath, copyPath := s.states.Log.GetFilePath(0), s.states.Log.GetPath(checkpointCopyFileName)
	tailPath := s.primary.getPath(getState(t, s, "tail1").Fragments[0].Location.Segment)
	for name, injectDamage := range map[string]func(vfs.FS){
		"corrupt state record": func(image vfs.FS) { flipBit(t, image, statePath, 30, 0) },
		"missing state file":   func(image vfs.FS) { require.NoError(t, image.Remove(statePath)) },
		"corrupt dictionary":   func(image vfs.FS) { flipBit(t, image, s.states.Log.GetPath(statelog.DictionaryFileName), 5, 0) },
		"corrupt copy":         func(image vfs.FS) { flipBit(t, image, copyPath, 10, 0) },
		"missing copy":         func(image vfs.FS) { require.NoError(t, image.Remove(copyPath)) },
		"missing tail segment": func(image vfs.FS) { require.NoError(t, image.Remove(tailPath)) },
	} {
		image := cloneSynced(fileSystem)
		injectDamage(image)
		require.NoError(t, image.RemoveAll(s.index.Directory))
		for range 2 {
			rebuilt := openStoppedStore(t, newManualOptions(image))
			require.Nil(t, rebuilt.GetRecord("cursor"), name)
			require.NoError(t, errors.Join(rebuilt.Close(), requestRebuild(rebuilt.root, ErrCorrupt)))
		}
	}
}

func TestCheckpointCopyNeedsFormat3AndIsRemovedAfterAFailedWrite(t *testing.T) {
	var isFailing atomic.Bool
	options := newManualOptions(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isFailing.Load() && operation.Kind == errorfs.OpCreate && strings.Contains(operation.Path, checkpointCopyFileName) {
			return syscall.ENOSPC
		}
		return nil
	})))
	options.InitialFormat = format.Version2
	s := openStore(t, options)
	hasCopy := func() bool {
		_, err := readCheckpointCopy(&s.states.Log)
		return err == nil
	}
	require.False(t, hasCopy())
	require.NoError(t, s.RaiseFormat(format.Version3))
	waitUntil(t, "the first copy", hasCopy)
	isFailing.Store(true)
	requestCheckpoint(t, s)
	require.False(t, hasCopy())
}

func TestRebuildOfAFullDiskSurvivesACrashAtEveryFileOperation(t *testing.T) {
	t.Parallel()
	random, fileSystem := rand.New(rand.NewPCG(6, 6)), vfs.NewCrashableMem()
	s, expected := openStore(t, newTestOptions(fileSystem)), newModel()
	var clock uint64
	for stepIndex := 0; stepIndex < 400 || len(s.states.Log.GetFiles()) < 2; stepIndex++ {
		if s.isClosed.Load() {
			s = openStore(t, newManualOptions(fileSystem))
		}
		next := expected.generateStep(random, &clock)
		expected.apply(next)
		require.NoError(t, runStep(s, next))
		// Each boot begins a file of the state log.
		waitForBarrier(t, s)
		if stepIndex >= 396 {
			require.NoError(t, s.Close())
		}
	}
	require.NoError(t, requestRebuild(s.root, ErrCorrupt))
	fullDisk, recorder := vfs.DiskUsage{AvailBytes: 1, TotalBytes: 1 << 30}, &crashRecorder{random: random}
	fileSystem.TestingSetDiskUsage(fullDisk)
	// A crash image omits a removed file only after a sync of its directory.
	syncingRemovals := errorfs.Wrap(recorder.wrap(fileSystem), errorfs.InjectorFunc(func(errorfs.Op) error {
		_ = diskio.SyncDirectory(fileSystem, s.root.GetPath(salvagedStateDirectoryName))
		return diskio.SyncDirectory(fileSystem, testDirectory)
	}))
	require.NoError(t, openStoppedStore(t, newManualOptions(syncingRemovals)).Close())
	hasResumed := false
	for _, image := range recorder.acknowledge() {
		image.fileSystem.TestingSetDiskUsage(fullDisk)
		if _, err := image.fileSystem.Stat(s.root.GetPath(rebuildFileName)); err != nil {
			continue
		}
		rebuilt := openStoppedStore(t, newManualOptions(image.fileSystem))
		requireRebuiltModel(t, rebuilt, expected)
		hasResumed = hasResumed || rebuilt.GetRecovery().HasResumedRebuild
		require.NoError(t, rebuilt.Close())
	}
	require.True(t, hasResumed, "no crash point followed the removal of a state file")
}

// A resumed rebuild has loaded a sequence above that of the replaced checkpoint.
func TestSalvagedCheckpointDoesNotLowerTheSequence(t *testing.T) {
	fileSystem := vfs.NewCrashableMem()
	s := openStore(t, newManualOptions(fileSystem))
	writeVersion(t, s, "checkpointed", 1, 100)
	require.NoError(t, s.Close())
	s = openStoppedStore(t, newManualOptions(fileSystem))
	s.sequence += 1000
	resumedSequence := s.sequence
	resumed := opener{store: s}
	resumed.salvageCheckpoint(&s.states.Log, 0)
	require.NotNil(t, resumed.salvagedPosition)
	require.Equal(t, resumedSequence, s.sequence)
}

func TestRebuildOfASmallFullDiskWritesFewCheckpoints(t *testing.T) {
	d := newSmallDisk(t)
	d.fill()
	require.NoError(t, errors.Join(d.Close(), requestRebuild(d.root, ErrCorrupt)))
	options := d.options
	options.Boot = 0
	// One checkpoint frees each replaced state file, and one ends the rebuild.
	require.LessOrEqual(t, int(openStoppedStore(t, options).checkpointer.getDurableGeneration()), len(d.states.Log.GetFiles())+1)
}

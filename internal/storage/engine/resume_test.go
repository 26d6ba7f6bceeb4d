package engine

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"strconv"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"ecstore/internal/base/format"
	"ecstore/internal/protocol"
	"ecstore/internal/storage/engine/diskio"
)

const stateFileCount, keysPerStateFile = 3, 60

var fullDiskUsage = vfs.DiskUsage{AvailBytes: 1, TotalBytes: 1 << 30}

// writeStateFiles returns a closed store with a requested rebuild. It has the key "landed" with a fragment, and further
// markers that are in several files of the state log and in no segment.
func writeStateFiles(t *testing.T, fileSystem vfs.FS, version format.Version) *Store {
	options := newManualOptions(fileSystem)
	options.InitialFormat = version
	s := openStore(t, options)
	writeVersion(t, s, "landed", 1, 100)
	landed := getState(t, s, "landed")
	require.NoError(t, s.Close())
	// Each boot begins a file. With few keys, its padding would cause a compaction.
	for file := range stateFileCount {
		s = openStoppedStore(t, newManualOptions(fileSystem))
		for number := range keysPerStateFile {
			changeUnloggedState(t, s, fmt.Sprint("key", file*keysPerStateFile+number), func(state *protocol.KeyState) { restoreState(state, landed) })
		}
		require.NoError(t, s.Close())
	}
	require.NoError(t, requestRebuild(s.root, ErrCorrupt))
	return s
}

func changeUnloggedState(t *testing.T, s *Store, key string, change func(*protocol.KeyState)) {
	e, err := s.pinEntry(key)
	require.NoError(t, err)
	s.mutex.Lock()
	s.changeState(e, e.summary.Partition, 0, func(retired []protocol.Fragment) ([]protocol.Fragment, bool) {
		change(&e.state)
		return retired, true
	})
	s.mutex.Unlock()
	e.unpin()
}

func requireRebuiltKeys(t *testing.T, fileSystem vfs.FS) Recovery {
	t.Helper()
	rebuilt := openStoppedStore(t, newManualOptions(fileSystem))
	for number := range stateFileCount * keysPerStateFile {
		state := getState(t, rebuilt, fmt.Sprint("key", number))
		require.NotNil(t, state.State.Marker, "number=%d, recovery=%+v", number, rebuilt.GetRecovery())
	}
	require.Len(t, getState(t, rebuilt, "landed").Fragments, 1)
	require.NoError(t, rebuilt.Close())
	return rebuilt.GetRecovery()
}

// recordResumableImages rebuilds the index on a full disk, and returns the first, middle and last crash image with a progress file.
func recordResumableImages(t *testing.T, fileSystem *vfs.MemFS) (images []*vfs.MemFS) {
	recorder, salvaged := &crashRecorder{random: rand.New(rand.NewPCG(7, 7))}, getSalvagedDirectory(diskio.Directory{FS: fileSystem, Path: testDirectory})
	fileSystem.TestingSetDiskUsage(fullDiskUsage)
	// A crash image omits a removed file only after a sync of its directory.
	recovery := requireRebuiltKeys(t, errorfs.Wrap(recorder.wrap(fileSystem), errorfs.InjectorFunc(func(errorfs.Op) error {
		_ = errors.Join(diskio.SyncDirectory(fileSystem, salvaged.Path), diskio.SyncDirectory(fileSystem, getSalvagedDirectory(salvaged).Path))
		return nil
	})))
	require.False(t, recovery.MayLackMarkers, recovery.Damage)
	for _, image := range recorder.acknowledge() {
		if _, err := image.fileSystem.Stat(salvaged.GetPath(progressFileName)); err == nil {
			images = append(images, image.fileSystem)
		}
	}
	require.Greater(t, len(images), 3)
	return []*vfs.MemFS{images[0], images[len(images)/2], images[len(images)-1]}
}

func TestInterruptedRebuildKeepsItsMarkersWithoutItsIndex(t *testing.T) {
	t.Parallel()
	fileSystem := vfs.NewCrashableMem()
	s := writeStateFiles(t, fileSystem, format.Version3)
	images := recordResumableImages(t, fileSystem)
	middle := images[1]
	require.NoError(t, middle.RemoveAll(s.index.Directory))
	for index, image := range append([]*vfs.MemFS{images[0], images[2]}, recordResumableImages(t, middle)...) {
		switch index % 3 {
		case 0:
			require.NoError(t, image.RemoveAll(s.index.Directory))
		case 1:
			require.NoError(t, diskio.CreateDirectory(image, s.index.Directory))
			require.NoError(t, diskio.Directory{FS: image, Path: s.index.Directory}.WriteFile("marker.manifest.999999.MANIFEST-999999", ""))
		}
		recovery := requireRebuiltKeys(t, image)
		require.False(t, recovery.MayLackMarkers, "index=%d: %v", index, recovery.Damage)
	}
}

func TestInterruptedRebuildReportsTheLossOfItsStateLog(t *testing.T) {
	fileSystem := vfs.NewCrashableMem()
	s := writeStateFiles(t, fileSystem, format.Version3)
	images := recordResumableImages(t, fileSystem)
	image := images[0]
	require.NoError(t, errors.Join(image.RemoveAll(s.index.Directory), image.RemoveAll(s.states.Log.Path)))
	require.True(t, openStoppedStore(t, newManualOptions(image)).GetRecovery().MayLackMarkers)
}

// The release of format 2 ignores the progress file, and replaces the index with one that has replayed a part of the log.
func TestRebuildDoesNotResumeWithTheIndexOfAnEarlierRelease(t *testing.T) {
	fileSystem := vfs.NewMem()
	s := writeStateFiles(t, fileSystem, format.Version2)
	salvaged := getSalvagedDirectory(s.root)
	_, err := vfs.Clone(fileSystem, fileSystem, s.states.Log.Path, salvaged.Path)
	require.NoError(t, errors.Join(err, s.root.RemoveFile(rebuildFileName)))
	// Such an index lacks the fragments that the rebuild lands only after the replay.
	s = openStoppedStore(t, newManualOptions(fileSystem))
	files := s.states.Log.GetFiles()
	changeUnloggedState(t, s, "landed", func(state *protocol.KeyState) { state.Fragments = nil })
	require.NoError(t, errors.Join(s.Close(), requestRebuild(s.root, ErrCorrupt)))
	require.NoError(t, salvaged.WriteFile(progressFileName, strconv.FormatInt(files[len(files)-1].Start, 10)))
	require.True(t, requireRebuiltKeys(t, fileSystem).MayLackMarkers)
}

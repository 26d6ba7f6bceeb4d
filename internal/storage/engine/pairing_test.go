package engine

import (
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"ecstore/internal/base/format"
	"ecstore/internal/storage/engine/diskio"
)

// createUnpairedStore returns the image of a crashed store without a flash directory. It has an index and a log tail.
func createUnpairedStore(t *testing.T) (*vfs.MemFS, *model) {
	fileSystem, random, expected := vfs.NewCrashableMem(), rand.New(rand.NewPCG(4, 4)), newModel()
	s := openStore(t, newManualOptions(fileSystem))
	var clock uint64
	for stepIndex := range 120 {
		next := expected.generateStep(random, &clock)
		expected.apply(next)
		require.NoError(t, runStep(s, next))
		if stepIndex == 80 {
			requestCheckpoint(t, s)
		}
	}
	waitForBarrier(t, s)
	require.NoError(t, diskio.CreateDirectory(fileSystem, testFlashDirectory))
	return cloneSynced(fileSystem), expected.normalize()
}

// recordOpen returns an image before each change of the file system by the Open of a store with a flash directory.
func recordOpen(t *testing.T, fileSystem *vfs.MemFS) []crashImage {
	recorder := &crashRecorder{random: rand.New(rand.NewPCG(5, 5)), addsSyncedImage: true}
	s := openStoppedStore(t, newFlashOptions(t, recorder.wrap(fileSystem)))
	images := recorder.acknowledge()
	require.NoError(t, s.Close())
	require.Greater(t, len(images), 20)
	return images
}

func TestConversionSurvivesACrashAtEveryStep(t *testing.T) {
	t.Parallel()
	fileSystem, expected := createUnpairedStore(t)
	imageCounts := map[bool]int{}
	for _, image := range recordOpen(t, fileSystem) {
		// The image opens without the flash directory until the conversion is committed, and is refused afterwards.
		content, _, err := diskio.Directory{FS: image.fileSystem, Path: testDirectory}.ReadFile(formatFileName)
		require.NoError(t, err)
		imageCounts[content == pairedFormat]++
		if content == pairedFormat {
			requireRefusal(t, image.fileSystem, newManualOptions(image.fileSystem), "none is configured")
		} else {
			requireRecovery(t, crashImage{fileSystem: cloneSynced(image.fileSystem), operation: image.operation}, expected)
		}
		requireRecoveryWith(t, newFlashOptions(t, image.fileSystem), image, expected)
		names, err := image.fileSystem.List(testDirectory)
		require.NoError(t, err)
		require.Subset(t, []string{flashIDFileName, formatFileName, lockFileName, segmentDirectoryName}, names)
	}
	require.Len(t, imageCounts, 2)
}

func TestInterruptedConversionDoesNotKeepAStaleCopy(t *testing.T) {
	fileSystem, _ := createUnpairedStore(t)
	var image *vfs.MemFS
	for _, candidate := range recordOpen(t, fileSystem) {
		if candidate.operation.Path == testDirectory+"/"+formatFileName+diskio.TemporarySuffix && image == nil {
			image = candidate.fileSystem
		}
	}
	s := openStore(t, newManualOptions(image))
	writeVersion(t, s, "later", 1000, 100)
	require.NoError(t, s.Close())
	requireVersion(t, openStore(t, newFlashOptions(t, image)), "later", 1000, 100)
}

func TestCreationSurvivesACrashAtEveryStep(t *testing.T) {
	t.Parallel()
	for _, image := range recordOpen(t, vfs.NewCrashableMem()) {
		requireRecoveryWith(t, newFlashOptions(t, image.fileSystem), image, newModel())
	}
}

func TestConversionContinuesARequestedRebuild(t *testing.T) {
	t.Parallel()
	fileSystem, expected := createUnpairedStore(t)
	require.NoError(t, diskio.Directory{FS: fileSystem, Path: testDirectory}.WriteFile(rebuildFileName, ""))
	for index, image := range recordOpen(t, fileSystem) {
		s := openStore(t, newFlashOptions(t, image.fileSystem))
		require.False(t, s.GetRecovery().MayLackMarkers, "image=%d: %v", index, s.GetRecovery().Damage)
		require.True(t, s.HasReplacedIndex(), "image=%d", index)
		for key, state := range expected.states {
			require.Equal(t, state.State, getState(t, s, key).State, "image=%d key=%s", index, key)
		}
		require.NoError(t, s.Close())
	}
}

// requireRefusal requires that Open fails, and leaves every file as it is.
func requireRefusal(t *testing.T, fileSystem *vfs.MemFS, options Options, expectedMessage string) {
	t.Helper()
	before := fileSystem.String()
	options.FS = diskio.NewReadOnlyFS(options.FS).FS
	_, err := Open(options)
	require.ErrorIs(t, err, ErrPairing)
	require.ErrorContains(t, err, expectedMessage)
	require.Equal(t, before, fileSystem.String())
}

// createPairedStore returns a closed store with the key "large" on the hard disk, and the key "small" on flash.
func createPairedStore(t *testing.T) *vfs.MemFS {
	fileSystem := vfs.NewCrashableMem()
	s := openStore(t, newFlashOptions(t, fileSystem))
	require.NoError(t, landInPieces(s, "large", 1, largeFragmentBytes+10, largeFragmentBytes))
	commitAndConfirm(t, s, "large", newCommit(1))
	writeVersion(t, s, "small", 2, 100)
	waitForMoves(t, s)
	require.NoError(t, s.Close())
	return fileSystem
}

func TestWrongDirectoriesAreRefusedWithoutAChange(t *testing.T) {
	emptyDirectory := func(fileSystem vfs.FS, path string) {
		require.NoError(t, fileSystem.RemoveAll(path))
		require.NoError(t, fileSystem.MkdirAll(path, 0o700))
	}
	for _, test := range []struct {
		name, expectedMessage string
		change                func(vfs.FS, *Options)
	}{
		{"no flash directory is configured", "none is configured", func(_ vfs.FS, o *Options) { o.FlashDirectory, o.FlashQuotaBytes = "", 0 }},
		{"missing flash directory", "does not exist", func(_ vfs.FS, o *Options) { o.FlashDirectory = "/unmounted" }},
		{"empty flash directory", replaceFlashFileName, func(f vfs.FS, o *Options) { emptyDirectory(f, o.FlashDirectory) }},
		{"flash directory without its format", replaceFlashFileName, func(f vfs.FS, o *Options) { _ = f.Remove(o.FlashDirectory + "/" + formatFileName) }},
		{"missing data directory", "belongs to another", func(_ vfs.FS, o *Options) { o.Directory = "/unmounted/store" }},
		{"data directory without its format", "belongs to another", func(f vfs.FS, o *Options) { _ = f.Remove(o.Directory + "/" + formatFileName) }},
		{"swapped directories", "cannot be the data directory", func(_ vfs.FS, o *Options) { o.Directory, o.FlashDirectory = o.FlashDirectory, o.Directory }},
		{"flash directory of another store", "belongs to another", func(f vfs.FS, o *Options) {
			o.FlashDirectory = "/other/flash"
			other := *o
			other.Directory = "/other/store"
			emptyDirectory(f, o.FlashDirectory)
			require.NoError(t, openStore(t, other).Close())
			require.NoError(t, diskio.Directory{FS: f, Path: o.Directory}.WriteFile(replaceFlashFileName, ""))
		}},
		{"other files in the flash directory", "must be empty", func(_ vfs.FS, o *Options) { o.Directory, o.FlashDirectory = "/new", "/data" }},
		{"cluster version 3", "needs cluster version 4", func(f vfs.FS, o *Options) {
			emptyDirectory(f, o.FlashDirectory)
			o.Directory, o.InitialFormat = "/new", format.Version3
		}},
	} {
		t.Run(test.name, func(t *testing.T) {
			fileSystem := createPairedStore(t)
			options := newFlashOptions(t, fileSystem)
			test.change(fileSystem, &options)
			requireRefusal(t, fileSystem, options, test.expectedMessage)
		})
	}
}

func TestLostFlashIsReplacedWithoutLosingTheHardDisk(t *testing.T) {
	t.Parallel()
	fileSystem := createPairedStore(t)
	require.NoError(t, fileSystem.Rename(testFlashDirectory, "/lost"))
	require.NoError(t, errors.Join(diskio.SyncDirectory(fileSystem, "/"), diskio.SyncDirectory(fileSystem, "/flash")))
	require.NoError(t, diskio.Directory{FS: fileSystem, Path: testDirectory}.WriteFile(replaceFlashFileName, ""))
	for _, image := range recordOpen(t, fileSystem) {
		description := fmt.Sprintf("crash before operation=%+v", image.operation)
		s := openStore(t, newFlashOptions(t, image.fileSystem))
		requireVersion(t, s, "large", 1, largeFragmentBytes+10)
		require.Empty(t, findFragments(t, s, "small", 2), description)
		require.NoError(t, s.Close())
		_, err := image.fileSystem.Stat(testDirectory + "/" + replaceFlashFileName)
		require.ErrorIs(t, err, fs.ErrNotExist, description)
	}
	options := newFlashOptions(t, fileSystem)
	options.FlashDirectory = "/lost"
	requireRefusal(t, fileSystem, options, "belongs to another")
}

func TestStoreWithReplacedFlashCountsAsEmpty(t *testing.T) {
	fileSystem := createPairedStore(t)
	require.NoError(t, fileSystem.RemoveAll(testFlashDirectory))
	require.NoError(t, diskio.Directory{FS: fileSystem, Path: testDirectory}.WriteFile(replaceFlashFileName, ""))
	require.True(t, openStore(t, newFlashOptions(t, fileSystem)).GetRecovery().MayLackMarkers)
}

func TestPairedStoreOpensReadOnly(t *testing.T) {
	options := newFlashOptions(t, createPairedStore(t))
	options.FS, options.AllowsReadOnly = diskio.NewReadOnlyFS(options.FS).FS, true
	requireVersion(t, openStore(t, options), "large", 1, largeFragmentBytes+10)
}

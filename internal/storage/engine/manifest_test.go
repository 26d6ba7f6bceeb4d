package engine

import (
	"errors"
	"fmt"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/atomicfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"ecstore/internal/base/format"
	"ecstore/internal/protocol"
	"ecstore/internal/storage/engine/diskio"
	"ecstore/internal/storage/engine/indexdb"
)

func readManifest(t *testing.T, s *Store) (name, content string) {
	name, markerErr := atomicfs.ReadMarker(s.fs, s.index.Directory, "manifest")
	content, _, err := diskio.Directory{FS: s.fs, Path: s.index.Directory}.ReadFile(name)
	require.NoError(t, errors.Join(markerErr, err))
	return name, content
}

func TestCorruptManifestIsDistinguishedFromATornOne(t *testing.T) {
	options := newManualOptions(vfs.NewMem())
	options.InitialFormat = format.Version2
	s := openStoppedStore(t, options)
	_, earlier := readManifest(t, s)
	require.NoError(t, s.Close())
	name, content := readManifest(t, s)
	require.Greater(t, len(content), len(earlier))
	verifyContent := func(content string) error {
		require.NoError(t, diskio.Directory{FS: s.fs, Path: s.index.Directory}.WriteFile(name, content))
		return s.index.VerifyManifest()
	}
	require.NoError(t, verifyContent(earlier+strings.Repeat("\x00", len(content)-len(earlier))))
	for offset := range len(content) {
		require.NoError(t, verifyContent(content[:offset+1]), "offset=%d", offset)
		corrupt := []byte(content)
		corrupt[offset] ^= 1 << (offset % 8)
		require.ErrorIs(t, verifyContent(string(corrupt)), ErrCorrupt, "offset=%d", offset)
	}
	require.ErrorContains(t, openStoppedStore(t, options).GetRecovery().Damage, "invalid chunk")
}

// compactAndDeleteSegments moves the live records of the stopped store s to a compacted segment, and deletes the others.
func compactAndDeleteSegments(t *testing.T, s *Store) {
	for _, g := range s.segments.cloneIndex() {
		require.NoError(t, s.compactor.compactSegment(g))
	}
	require.NoError(t, s.checkpointer.writeCheckpoint())
	s.primary.freeEmptySegments(24 * time.Hour)
	s.primary.deleteFreeFiles(24 * time.Hour)
	require.Len(t, s.segments.byID, 1)
}

func TestTruncatedManifestLosesNoFragment(t *testing.T) {
	for name, test := range map[string]struct{ isFragmentInTail, hasEarlierGroup, deletesSegments bool }{
		"a segment with live bytes is deleted":     {deletesSegments: true},
		"the whole log tail is deleted":            {isFragmentInTail: true, deletesSegments: true},
		"the segment of the checkpoint is deleted": {isFragmentInTail: true, hasEarlierGroup: true, deletesSegments: true},
		"nothing is deleted, as after a crash":     {isFragmentInTail: true, hasEarlierGroup: true},
	} {
		for _, version := range []format.Version{format.Version2, format.Version3} {
			t.Run(fmt.Sprintf("%s/format=%d", name, version), func(t *testing.T) {
				fileSystem := vfs.NewCrashableMem()
				options := newManualOptions(fileSystem)
				options.InitialFormat = version
				s := openStore(t, options)
				if test.hasEarlierGroup {
					require.NoError(t, putRecord(s, "name", "value"))
					requestCheckpoint(t, s)
				}
				writeVersion(t, s, "key", 1, 1000)
				require.NoError(t, putRecord(s, "name", "follows the confirm"))
				if !test.isFragmentInTail {
					requestCheckpoint(t, s)
				}
				options.FS = tableKeepingFS{fileSystem.CrashClone(vfs.CrashCloneCfg{})}
				s = openStoppedStore(t, options)
				manifestName, earlier := readManifest(t, s)
				if test.deletesSegments {
					compactAndDeleteSegments(t, s)
				}
				require.NoError(t, s.Close())
				laterName, _ := readManifest(t, s)
				require.Equal(t, manifestName, laterName)
				require.NoError(t, diskio.Directory{FS: s.fs, Path: s.index.Directory}.WriteFile(manifestName, earlier))

				s = openStoppedStore(t, options)
				requireVersion(t, s, "key", 1, 1000)
				if version == format.Version3 {
					require.False(t, s.GetRecovery().MayLackMarkers)
				} else if !test.deletesSegments {
					require.NoError(t, s.GetRecovery().Damage)
				}
			})
		}
	}
}

func TestReadErrorInAnUnlistedTableRebuildsTheIndex(t *testing.T) {
	const tableName = "999999" + indexdb.IndexTableSuffix
	for _, version := range []format.Version{format.Version2, format.Version3} {
		options := newManualOptions(vfs.NewMem())
		options.InitialFormat = version
		s := openStore(t, options)
		writeVersion(t, s, "key", 1, 1000)
		require.NoError(t, s.Close())
		require.NoError(t, diskio.Directory{FS: s.fs, Path: s.index.Directory}.WriteFile(tableName, strings.Repeat("x", 4096)))
		options.FS = errorfs.Wrap(options.FS, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileReadAt && strings.HasSuffix(operation.Path, tableName) {
				return syscall.EIO
			}
			return nil
		}))

		s = openStoppedStore(t, options)
		require.ErrorContains(t, s.GetRecovery().Damage, tableName)
		requireVersion(t, s, "key", 1, 1000)
	}
}

// tableKeepingFS ignores the removal of index tables, which a busy store postpones for many checkpoints.
type tableKeepingFS struct{ vfs.FS }

func (f tableKeepingFS) Remove(path string) error {
	if strings.HasSuffix(path, indexdb.IndexTableSuffix) {
		return nil
	}
	return f.FS.Remove(path)
}

func TestIndexThatIsOlderThanTheStateLogIsRebuilt(t *testing.T) {
	fileSystem, backup := vfs.NewMem(), vfs.NewMem()
	s := openStore(t, newManualOptions(fileSystem))
	writeVersion(t, s, "landed", 1, 100)
	landed := getState(t, s, "landed")
	require.NoError(t, s.Close())
	for _, prefix := range []string{"earlier", "later"} {
		require.NoError(t, backup.RemoveAll(s.index.Directory))
		_, err := vfs.Clone(fileSystem, backup, s.index.Directory, s.index.Directory)
		require.NoError(t, err)
		s = openStoppedStore(t, newManualOptions(fileSystem))
		for number := range keysPerStateFile {
			changeUnloggedState(t, s, fmt.Sprint(prefix, number), func(state *protocol.KeyState) { restoreState(state, landed) })
		}
		require.NoError(t, s.Close())
	}
	require.NoError(t, fileSystem.RemoveAll(s.index.Directory))
	_, err := vfs.Clone(backup, fileSystem, s.index.Directory, s.index.Directory)
	require.NoError(t, err)
	s = openStoppedStore(t, newManualOptions(fileSystem))
	require.ErrorContains(t, s.GetRecovery().Damage, "older than")
	require.False(t, s.GetRecovery().MayLackMarkers)
	require.NotNil(t, getState(t, s, "later0").State.Marker)
}

package engine

import (
	"errors"
	"math/rand/v2"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"ecstore/internal/base/codec"
	"ecstore/internal/base/format"
	"ecstore/internal/storage/engine/diskio"
	"ecstore/internal/storage/engine/indexdb"
	"ecstore/internal/storage/engine/statelog"
)

// newUnconvertedStore returns a store whose index has the key states, with a log tail. The archive of
// test/compatibility has stores that the previous release itself wrote.
func newUnconvertedStore(t *testing.T) (*vfs.MemFS, *model) {
	random, fileSystem, expected := rand.New(rand.NewPCG(5, 5)), vfs.NewCrashableMem(), newModel()
	s := openStore(t, newManualOptions(fileSystem))
	var clock uint64
	for stepIndex := range 300 {
		next := expected.generateStep(random, &clock)
		expected.apply(next)
		require.NoError(t, runStep(s, next))
		waitForBarrier(t, s)
		if stepIndex == 250 {
			requestCheckpoint(t, s)
		}
	}
	fileSystem = cloneSynced(fileSystem)
	options := newManualOptions(fileSystem)
	s = newStore(options, diskio.Directory{FS: fileSystem, Path: testDirectory})
	defer s.closeFiles()
	var header checkpointRecord
	require.NoError(t, s.index.Open(false))
	_, err := s.index.Get([]byte{indexdb.TableCheckpoint}, header.decode)
	require.NoError(t, errors.Join(err, s.opener.loadSegments(), s.opener.loadTables()))
	require.NoError(t, s.states.Load(*header.states, s.keyCounts[FilterAll]))

	batch := indexdb.Batch{ClearedTables: []byte{indexdb.TableListable, indexdb.TableUnlisted, indexdb.TableUsage}}
	for number := range modelKeyCount {
		item, summary, err := s.readItem(formatModelKey(number))
		require.NoError(t, err)
		if summary.Exists() {
			table := map[bool]byte{true: formerTableListable, false: formerTableUnlisted}[summary.IsListable]
			batch.Put(indexdb.AppendKey(nil, table, item.Key), statelog.AppendKeyState(nil, s.states.Log.Boots, &item.State, &summary))
		}
	}
	for index, boot := range s.states.Log.Boots.GetBoots() {
		batch.Put(indexdb.FormatNumericKey(formerTableBootCode, uint64(index+1)), codec.AppendUint64(nil, uint64(boot)))
	}
	header.states = nil
	batch.Put([]byte{indexdb.TableCheckpoint}, header.encode())
	require.NoError(t, errors.Join(s.index.Write(&batch), fileSystem.RemoveAll(s.states.Log.Path), s.root.WriteFile(formatFileName, unconvertedFormat)))
	return fileSystem, expected.normalize()
}

// requireRefusedOrUnconverted checks what the previous release would find.
func requireRefusedOrUnconverted(t *testing.T, fileSystem vfs.FS) (isRefused bool) {
	s := newStore(newManualOptions(fileSystem), diskio.Directory{FS: fileSystem, Path: testDirectory})
	defer s.closeFiles()
	content, _, err := s.root.ReadFile(formatFileName)
	require.NoError(t, errors.Join(err, s.index.Open(true)))
	var header checkpointRecord
	_, err = s.index.Get([]byte{indexdb.TableCheckpoint}, header.decode)
	require.NoError(t, err)
	require.True(t, content != unconvertedFormat || header.states == nil)
	return content != unconvertedFormat
}

func TestConversionSurvivesACrashAtEveryFileOperation(t *testing.T) {
	t.Parallel()
	fileSystem, expected := newUnconvertedStore(t)
	segments := readFiles(t, fileSystem, segmentDirectoryName)
	recorder := &crashRecorder{random: rand.New(rand.NewPCG(2, 2))}
	options := newManualOptions(recorder.wrap(fileSystem))
	options.SegmentBytes = diskio.BlockBytes // The conversion then takes several batches.
	s, err := openStopped(options)
	require.NoError(t, err)
	require.Equal(t, format.Version1, s.GetFormat())
	require.NotZero(t, s.GetRecovery().ReplayedRecordCount)
	require.NoError(t, s.index.VisitTable(formerTableListable, func(_, _ []byte) error { return errors.New("a former state remains") }))
	require.NoError(t, s.Close())
	require.True(t, requireRefusedOrUnconverted(t, fileSystem))
	require.Equal(t, segments, readFiles(t, fileSystem, segmentDirectoryName))
	for _, image := range append(recorder.acknowledge(), crashImage{fileSystem: fileSystem}) {
		requireRefusedOrUnconverted(t, image.fileSystem)
		requireRecovery(t, image, expected)
	}
}

func TestConversionWithoutSpaceLeavesTheStoreUnconverted(t *testing.T) {
	fileSystem, expected := newUnconvertedStore(t)
	_, err := Open(newManualOptions(errorfs.Wrap(fileSystem, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileWriteAt && strings.HasSuffix(operation.Path, statelog.StateFileSuffix) {
			return syscall.ENOSPC
		}
		return nil
	}))))
	require.ErrorIs(t, err, syscall.ENOSPC)
	require.False(t, requireRefusedOrUnconverted(t, fileSystem))
	requireRecovery(t, crashImage{fileSystem: fileSystem}, expected)
}

package engine

// The tests of this file and of capacity_test.go use only the exported interface and the files.

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"ecstore/internal/base/format"
	"ecstore/internal/object"
	"ecstore/internal/protocol"
	"ecstore/internal/testutil/faultfs"
)

func readFiles(t *testing.T, fileSystem vfs.FS, directoryName string) map[string][]byte {
	contents := make(map[string][]byte)
	for _, path := range listFiles(t, fileSystem, directoryName) {
		file, err := fileSystem.Open(path)
		require.NoError(t, err)
		contents[path], err = io.ReadAll(file)
		require.NoError(t, errors.Join(err, file.Close()))
	}
	return contents
}

func replaceFile(t *testing.T, fileSystem vfs.FS, path string, content []byte) {
	file, err := fileSystem.Create(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.WriteAt(content, 0)
	require.NoError(t, errors.Join(err, file.Close()))
}

// writeSmallAndLarge writes one key of each kind of fragment, as versions 1 and 2.
func writeSmallAndLarge(t *testing.T, s *Store) {
	writeVersion(t, s, "small", 1, 1000)
	require.NoError(t, landInPieces(s, "large", 2, 10_000, 3000))
	commitAndConfirm(t, s, "large", newCommit(2))
}

func requireSmallAndLarge(t *testing.T, s *Store) {
	t.Helper()
	requireVersion(t, s, "small", 1, 1000)
	requireVersion(t, s, "large", 2, 10_000)
}

func TestReadErrorMarksFragmentAndKeepsIt(t *testing.T) {
	for name, read := range map[string]func(s *Store, key string, number uint64){
		"whole": func(s *Store, key string, number uint64) {
			_, err := readVersion(t, s, key, number)
			require.Error(t, err)
		},
		"range": func(s *Store, key string, number uint64) {
			_, err := openVersion(t, s, key, number).ReadAt(make([]byte, 10), 0)
			require.Error(t, err)
		},
		"scrub": func(s *Store, _ string, _ uint64) { require.NoError(t, s.Scrub(context.Background(), ScrubOptions{})) },
	} {
		for _, readErr := range []error{syscall.EIO, syscall.EBADMSG} {
			fileSystem := faultfs.New()
			s := openStore(t, newManualOptions(fileSystem))
			writeSmallAndLarge(t, s)
			fileSystem.SetReadError(segmentSuffix, readErr)
			read(s, "small", 1)
			read(s, "large", 2)
			fileSystem.SetReadError("", nil)
			require.EqualValues(t, 2, s.GetStats().DamagedFragmentCount, name)
			require.NoError(t, s.Close())

			s = openStore(t, newManualOptions(fileSystem))
			require.Equal(t, []string{"large", "small"}, listDamagedKeys(t, s), name)
			require.EqualValues(t, 2, s.GetStats().NeedsRepairCount)
			requireSmallAndLarge(t, s)
			writeSmallAndLarge(t, s)
			require.Empty(t, listDamagedKeys(t, s))
			require.Zero(t, s.GetStats().NeedsRepairCount)
		}
	}
}

func TestMissingSegmentIsFoundWithoutARead(t *testing.T) {
	for _, fault := range []string{"deleted", "truncated", "deleted while open"} {
		fileSystem := vfs.NewMem()
		s := openStore(t, newTestOptions(fileSystem))
		writeSmallAndLarge(t, s)
		if fault != "deleted while open" {
			require.NoError(t, s.Close())
		}
		for _, path := range listFiles(t, fileSystem, segmentDirectoryName) {
			require.NoError(t, fileSystem.Remove(path))
			if fault == "truncated" {
				replaceFile(t, fileSystem, path, nil)
			}
		}
		if fault != "deleted while open" {
			s = openStore(t, newTestOptions(fileSystem))
			require.GreaterOrEqual(t, s.GetStats().MissingBytes, int64(11_000), fault)
		}
		waitUntil(t, fault, func() bool { return s.GetStats().NeedsRepairCount == 2 })
		require.Equal(t, []string{"large", "small"}, listDamagedKeys(t, s))
		writeSmallAndLarge(t, s)
		waitUntil(t, fault, func() bool { return s.GetStats().MissingBytes == 0 })
		requireSmallAndLarge(t, s)
	}
}

func TestMissingDirectoryStopsTheStore(t *testing.T) {
	fileSystem, failures := vfs.NewMem(), make(chan error, 1)
	options := newManualOptions(fileSystem)
	options.OnFailure = func(cause error) { failures <- cause }
	s := openStore(t, options)
	writeSmallAndLarge(t, s)
	require.NoError(t, s.Close())
	s = openStore(t, options)
	fragment := findFragments(t, s, "small", 1)[0]
	require.NoError(t, fileSystem.Rename("/data", "/hidden"))
	_, err := s.ReadFragment(nil, "small", &fragment)
	require.ErrorIs(t, err, ErrDirectoryMissing)
	require.ErrorIs(t, <-failures, ErrDirectoryMissing)
	require.ErrorIs(t, s.CheckWrites(), ErrDirectoryMissing)
	require.ErrorIs(t, s.Apply("small", testPartition, newDelete(3), nil), ErrDirectoryMissing)
	require.ErrorIs(t, s.Close(), ErrDirectoryMissing)

	require.NoError(t, fileSystem.Rename("/hidden", "/data"))
	s = openStore(t, options)
	require.NoError(t, s.GetRecovery().Damage)
	require.Empty(t, listDamagedKeys(t, s))
	requireSmallAndLarge(t, s)
}

func TestUndecodableDataIsRefusedAndUnchanged(t *testing.T) {
	for name, change := range map[string]func(fileSystem vfs.FS, location protocol.Location){
		"record kind": func(fileSystem vfs.FS, location protocol.Location) {
			for path, content := range readFiles(t, fileSystem, segmentDirectoryName) {
				record, table := content[location.Offset:][:location.Length], crc32.MakeTable(crc32.Castagnoli)
				mask := binary.LittleEndian.Uint32(record) ^ crc32.Checksum(record[4:], table)
				record[8] = 200
				binary.LittleEndian.PutUint32(record, mask^crc32.Checksum(record[4:], table))
				replaceFile(t, fileSystem, path, content)
			}
		},
		"index value": func(fileSystem vfs.FS, _ protocol.Location) {
			db, err := pebble.Open(testDirectory+"/index", &pebble.Options{FS: fileSystem, DisableWAL: true})
			require.NoError(t, err)
			require.NoError(t, errors.Join(db.Set([]byte("c"), []byte{1}, pebble.NoSync), db.Flush(), db.Close()))
		},
		"Pebble version": func(fileSystem vfs.FS, _ protocol.Location) {
			replaceFile(t, fileSystem, testDirectory+"/index/marker.format-version.000999.999", nil)
		},
	} {
		original := vfs.NewCrashableMem()
		s := openStore(t, newManualOptions(original))
		writeSmallAndLarge(t, s)
		fileSystem := cloneSynced(original)
		change(fileSystem, findFragments(t, s, "small", 1)[0].Location)
		segments, index := readFiles(t, fileSystem, segmentDirectoryName), readFiles(t, fileSystem, indexDirectoryName)
		for range 2 {
			_, err := Open(newTestOptions(fileSystem))
			require.ErrorIs(t, err, ErrUnknownFormat, name)
		}
		require.Equal(t, segments, readFiles(t, fileSystem, segmentDirectoryName), name)
		require.Equal(t, index, readFiles(t, fileSystem, indexDirectoryName), name)
	}
}

func TestReadErrorInTheIndexIsNotDamage(t *testing.T) {
	fileSystem := faultfs.New()
	s := openStore(t, newManualOptions(fileSystem))
	require.NoError(t, errors.Join(putRecord(s, "cursor", "1"), s.Close()))
	for _, pathPart := range []string{".sst", "MANIFEST", "OPTIONS"} {
		fileSystem.SetReadError(pathPart, syscall.EIO)
		_, err := Open(newManualOptions(fileSystem))
		require.ErrorIs(t, err, syscall.EIO, pathPart)
	}
	fileSystem.SetReadError("", nil)
	require.Equal(t, "1", string(openStore(t, newManualOptions(fileSystem)).GetRecord("cursor")))
}

func TestIndexRebuildRecoversCompactedFragments(t *testing.T) {
	for _, initialFormat := range []format.Version{format.Version1, format.Version2} {
		const objectCount, size = 20, 6000
		fileSystem := vfs.NewMem()
		options := newTestOptions(fileSystem)
		options.InitialFormat = initialFormat
		s := openStore(t, options)
		for index := range uint64(objectCount) {
			number, key := 10*index+1, fmt.Sprint("b/composed", index)
			require.NoError(t, landInPieces(s, fmt.Sprint("large", index), number, size, size/5))
			var upload protocol.Upload
			for _, part := range []uint64{number + 1, number + 2} {
				source := protocol.Source{Key: object.FormatPartKey(key, fmt.Sprint(part)), Version: newVersionID(part)}
				require.NoError(t, landInPieces(s, source.Key, part, size, size/2))
				commitAndConfirm(t, s, source.Key, newCommit(part))
				upload.Sources = append(upload.Sources, source)
			}
			require.NoError(t, s.Apply(key, testPartition, newLand(number+3, 0), &upload))
			for _, source := range upload.Sources {
				commitAndConfirm(t, s, source.Key, newDelete(number+4))
			}
		}
		waitUntil(t, "compaction", func() bool { return s.GetStats().CompactedBytes > s.GetStats().LiveBytes*3/4 })
		if initialFormat == format.Version1 {
			require.NoError(t, s.RaiseFormat(format.Version2))
			require.Empty(t, scrubAll(t, s))
		}
		require.NoError(t, s.Close())
		for path, content := range readFiles(t, fileSystem, indexDirectoryName) {
			if strings.HasSuffix(path, ".sst") {
				flipBit(t, fileSystem, path, int64(len(content)-1), 0)
			}
		}

		s = openStore(t, options)
		require.ErrorIs(t, s.GetRecovery().Damage, ErrCorrupt)
		time.Sleep(5 * options.GracePeriod) // Whatever the rebuild has left unreferenced is freed.
		for index := range uint64(objectCount) {
			number := 10*index + 1
			requireVersion(t, s, fmt.Sprint("large", index), number, size)
			data, err := readVersion(t, s, fmt.Sprint("b/composed", index), number+3)
			require.NoError(t, err)
			require.Equal(t, append(generateBytes(newVersionID(number+1), 0, size), generateBytes(newVersionID(number+2), 0, size)...), data)
		}
		require.Empty(t, scrubAll(t, s))
		iterator, err := s.NewKeyIterator("")
		for _, key := range collectKeys(t, iterator, err) {
			for _, fragment := range getState(t, s, key).Fragments {
				require.NoError(t, s.Apply(key, testPartition, &protocol.Mutation{Kind: protocol.MutationDropFragment, Fragment: fragment}, nil))
			}
		}
		waitUntil(t, "release of all records", func() bool { return s.GetStats().LiveBytes == 0 })
	}
}

func TestRecoveryKeepsThePiecesAroundACorruptOne(t *testing.T) {
	for _, isIndexLost := range []bool{false, true} {
		original := vfs.NewCrashableMem()
		writeSmallAndLarge(t, openStore(t, newManualOptions(original)))
		fileSystem, expected := cloneSynced(original), generateBytes(newVersionID(2), 0, 10_000)
		for path, content := range readFiles(t, fileSystem, segmentDirectoryName) {
			// The byte before the data has the flags, so the record cannot be decoded.
			flipBit(t, fileSystem, path, int64(strings.Index(string(content), string(expected[3000:3100])))-1, 7)
		}
		if isIndexLost {
			require.NoError(t, fileSystem.RemoveAll(testDirectory+"/index"))
		}
		s := openStore(t, newManualOptions(fileSystem))
		require.Equal(t, []string{"large"}, listDamagedKeys(t, s))
		reader, piece := openVersion(t, s, "large", 2), make([]byte, 3000)
		for _, offset := range []int64{0, 6000} {
			_, err := reader.ReadAt(piece, offset)
			require.NoError(t, err)
			require.Equal(t, expected[offset:][:3000], piece)
		}
		_, err := reader.ReadAt(piece, 3000)
		require.Error(t, err)
	}
}

func TestRecoveryKeepsTheIntactBytesOfACorruptRecord(t *testing.T) {
	for _, test := range []struct {
		key          string
		number       uint64
		size, offset int64
	}{{"small", 1, 1000, 500}, {"large", 2, 10_000, 10}, {"large", 2, 10_000, 4000}, {"large", 2, 10_000, 9500}} {
		for _, isIndexLost := range []bool{false, true} {
			original := vfs.NewCrashableMem()
			writeSmallAndLarge(t, openStore(t, newManualOptions(original)))
			fileSystem, expected := cloneSynced(original), generateBytes(newVersionID(test.number), 0, test.size)
			for path, content := range readFiles(t, fileSystem, segmentDirectoryName) {
				flipBit(t, fileSystem, path, int64(strings.Index(string(content), string(expected[test.offset:][:100]))), 0)
			}
			expected[test.offset] ^= 1
			if isIndexLost {
				require.NoError(t, fileSystem.RemoveAll(testDirectory+"/index"))
			}
			s := openStore(t, newManualOptions(fileSystem))
			require.Equal(t, []string{test.key}, listDamagedKeys(t, s))
			requireRanges(t, openVersion(t, s, test.key, test.number), expected)
		}
	}
}

func TestDamageMarkIsDurableBeforeALaterRecord(t *testing.T) {
	fileSystem := vfs.NewCrashableMem()
	s := openStore(t, newManualOptions(fileSystem))
	writeSmallAndLarge(t, s)
	requestCheckpoint(t, s)
	damageRecord(t, fileSystem, s, findFragments(t, s, "small", 1)[0].Location)
	require.Equal(t, []string{"small"}, scrubAll(t, s))
	require.NoError(t, putRecord(s, "scrub", "completed"))
	require.Equal(t, []string{"small"}, listDamagedKeys(t, openStore(t, newManualOptions(cloneSynced(fileSystem)))))
}

package engine

import (
	"io"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"ecstore/internal/base/format"
	"ecstore/internal/erasure"
	"ecstore/internal/object"
	"ecstore/internal/protocol"
	"ecstore/internal/storage/engine/logrecord"
)

// landPiece lands the bytes from start to end of fragment 0 of version 1.
func landPiece(t *testing.T, s *Store, key string, start, end int64, hasMore bool) {
	t.Helper()
	upload := &protocol.Upload{Offset: start, Data: generateBytes(newVersionID(1), 0, end)[start:], More: hasMore}
	require.NoError(t, s.Apply(key, testPartition, newLand(1, 0), upload))
}

// linkPart writes version 2 of "key" as a composition of version 1 of partKey.
func linkPart(t *testing.T, s *Store, partKey string) {
	t.Helper()
	sources := []protocol.Source{{Key: partKey, Version: newVersionID(1)}}
	require.NoError(t, s.Apply("key", testPartition, newLand(2, 0), &protocol.Upload{Sources: sources}))
	commitAndConfirm(t, s, "key", newCommit(2))
}

func copyFragmentBlob(t *testing.T, s *Store, key string, number uint64) blob {
	t.Helper()
	b, err := s.copyBlob(logrecord.BlobID(findFragments(t, s, key, number)[0].Location.Segment))
	require.NoError(t, err)
	return b
}

// rebuildAfterCompaction copies the live records of s, and opens a store that has lost all else. Without keepsStates it has no marker.
func rebuildAfterCompaction(t *testing.T, s *Store, options Options, keepsStates bool) *Store {
	t.Helper()
	require.NoError(t, s.Close())
	s = openStoppedStore(t, options)
	originals := s.segments.cloneIndex()
	for _, g := range originals {
		require.NoError(t, s.compactor.compactSegment(g))
	}
	require.NoError(t, s.checkpointer.writeCheckpoint())
	require.NoError(t, s.Close())
	for _, g := range originals {
		require.NoError(t, options.FS.RemoveAll(g.getPath()))
	}
	require.NoError(t, options.FS.RemoveAll(s.index.Directory))
	if !keepsStates {
		require.NoError(t, options.FS.RemoveAll(s.states.Log.Path))
	}
	return openStore(t, options)
}

func TestRebuildKeepsABlobThatEndsWithAnEmptyPiece(t *testing.T) {
	commit := newCommit(1)
	commit.State.Marker.Size = 50_000
	size := new(erasure.NewLayout(commit.State.Marker)).GetFragmentSize()
	for name, test := range map[string]struct {
		format                format.Version
		keepsStates, isLinked bool
	}{
		"end record":  {format.Version5, false, false},
		"marker":      {format.Version4, true, false},
		"composition": {format.Version4, false, true},
	} {
		t.Run(name, func(t *testing.T) {
			options, key := newManualOptions(vfs.NewMem()), object.FormatPartKey("key", "1")
			options.InitialFormat = test.format
			s := openStore(t, options)
			landPiece(t, s, key, 0, size, true)
			landPiece(t, s, key, size, size, false)
			commitAndConfirm(t, s, key, commit)
			if test.isLinked {
				linkPart(t, s, key)
			}
			require.Equal(t, test.format == format.Version5, copyFragmentBlob(t, s, key, 1).endRecord.Length != 0)

			s = rebuildAfterCompaction(t, s, options, test.keepsStates)
			require.Empty(t, scrubAll(t, s))
			requireVersion(t, s, key, 1, size)
			require.NoError(t, s.Close())
			requireNoLeak(t, openStore(t, newTestOptions(options.FS)))
		})
	}
}

func TestBlobWithoutItsLastPieceFailsVerification(t *testing.T) {
	commit := newCommit(1)
	commit.State.Marker.Size = 50_000
	size := new(erasure.NewLayout(commit.State.Marker)).GetFragmentSize()
	for name, storedSize := range map[string]int64{"truncated": size - 1, "whole": size} {
		t.Run(name, func(t *testing.T) {
			options := newManualOptions(vfs.NewMem())
			s := openStore(t, options)
			landPiece(t, s, "key", 0, storedSize, true)
			require.NoError(t, s.Close())
			require.NoError(t, options.FS.RemoveAll(s.index.Directory))
			s = openStore(t, options)
			fragment := &findFragments(t, s, "key", 1)[0]
			require.ErrorIs(t, s.VerifyFragment("key", fragment), ErrCorrupt)

			require.NoError(t, s.Apply("key", testPartition, commit, nil))
			require.Equal(t, storedSize == size, s.VerifyFragment("key", fragment) == nil)
		})
	}
}

func TestReplayedCompositionInheritsTheDamageOfItsPart(t *testing.T) {
	for name, test := range map[string]struct{ pieceIndex, byteOffset int64 }{
		"corrupt piece":    {1, 1000},
		"lost first piece": {0, logrecord.HeaderBytes},
		"lost last piece":  {2, logrecord.HeaderBytes},
	} {
		t.Run(name, func(t *testing.T) {
			fileSystem, partKey := vfs.NewCrashableMem(), object.FormatPartKey("key", "1")
			s := openStore(t, newManualOptions(fileSystem))
			require.NoError(t, landInPieces(s, partKey, 1, 6000, 2000))
			commitAndConfirm(t, s, partKey, newCommit(1))
			linkPart(t, s, partKey)
			piece, crashed := copyFragmentBlob(t, s, partKey, 1).extents[test.pieceIndex].Location, cloneSynced(fileSystem)
			flipBit(t, crashed, s.primary.getPath(piece.Segment), int64(piece.Offset)+test.byteOffset, 7)

			s = openStore(t, newManualOptions(crashed))
			require.Contains(t, listDamagedKeys(t, s), "key")
			require.ErrorIs(t, s.VerifyFragment("key", &findFragments(t, s, "key", 2)[0]), ErrCorrupt)
		})
	}
}

// The release of format 4 stored such compositions without a mark.
func TestUnmarkedCompositionWithoutAPieceIsFound(t *testing.T) {
	scrub := func(t *testing.T, s *Store) { scrubAll(t, s) }
	readRange := func(t *testing.T, s *Store) {
		reader := openVersion(t, s, "key", 2)
		defer reader.Close()
		_, err := io.ReadAll(io.NewSectionReader(reader, 0, reader.Size()))
		require.ErrorIs(t, err, ErrCorrupt)
	}
	verify := func(t *testing.T, s *Store) {
		require.ErrorIs(t, s.VerifyFragment("key", &findFragments(t, s, "key", 2)[0]), ErrCorrupt)
	}
	for checkName, check := range map[string]func(*testing.T, *Store){"scrub": scrub, "range": readRange, "verification": verify} {
		for damageName, removeLastPiece := range map[string]func(*blob){
			"gap":       func(b *blob) { b.extents[2].Location = missingLocation },
			"short end": func(b *blob) { b.extents, b.isFinished = b.extents[:2], false },
		} {
			t.Run(checkName+"/"+damageName, func(t *testing.T) {
				s, partKey := openStore(t, newManualOptions(vfs.NewMem())), object.FormatPartKey("key", "1")
				require.NoError(t, landInPieces(s, partKey, 1, 6000, 2000))
				linkPart(t, s, partKey)
				partID := copyFragmentBlob(t, s, partKey, 1).id
				s.mutex.Lock()
				part := s.blobs[partID]
				s.space.removeLiveRecord(part.extents[2].Location)
				removeLastPiece(part)
				s.mutex.Unlock()
				check(t, s)
				require.Contains(t, listDamagedKeys(t, s), "key")
			})
		}
	}
}

func TestStartFindsATruncationThatIsShorterThanTheGarbage(t *testing.T) {
	options := newManualOptions(vfs.NewMem())
	s := openStore(t, options)
	writeVersion(t, s, "first", 1, 1000)
	writeVersion(t, s, "last", 2, 1000)
	last := findFragments(t, s, "last", 2)[0].Location
	require.NoError(t, s.Close())
	require.NoError(t, openStore(t, options).Close())

	file, err := options.FS.Open(s.primary.getPath(last.Segment))
	require.NoError(t, err)
	content := make([]byte, last.Offset+last.Length-1)
	_, err = io.ReadFull(file, content)
	require.NoError(t, err)
	require.NoError(t, file.Close())
	file, err = options.FS.Create(s.primary.getPath(last.Segment), vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.Write(content)
	require.NoError(t, err)
	require.NoError(t, file.Close())

	s = openStore(t, newTestOptions(options.FS))
	require.Positive(t, s.GetStats().MissingBytes)
	waitUntil(t, "the marks", func() bool { return len(listDamagedKeys(t, s)) == 2 })
}

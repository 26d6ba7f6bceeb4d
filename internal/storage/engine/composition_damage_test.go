package engine

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"ecstore/internal/object"
	"ecstore/internal/protocol"
	"ecstore/internal/storage/engine/logrecord"
)

func TestMissingCompositionRecordMarksItsFragment(t *testing.T) {
	fileSystem := vfs.NewMem()
	s := openStore(t, newManualOptions(fileSystem))
	source := protocol.Source{Key: object.FormatPartKey("key", "1"), Version: newVersionID(1)}
	require.NoError(t, landInPieces(s, source.Key, 1, 9000, 2000))
	commitAndConfirm(t, s, source.Key, newCommit(1))
	// A restart seals the segment of the part.
	require.NoError(t, s.Close())
	s = openStore(t, newManualOptions(fileSystem))
	require.NoError(t, s.Apply("key", testPartition, newLand(2, 0), &protocol.Upload{Sources: []protocol.Source{source}}))
	commitAndConfirm(t, s, "key", newCommit(2))
	composed, err := s.copyBlob(logrecord.BlobID(findFragments(t, s, "key", 2)[0].Location.Segment))
	require.NoError(t, err)
	path := s.primary.getPath(composed.endRecord.Segment)
	require.NoError(t, s.Close())
	require.NoError(t, fileSystem.Remove(path))

	s = openStore(t, newTestOptions(fileSystem))
	require.Positive(t, s.GetStats().MissingBytes)
	waitUntil(t, "the mark", func() bool { return len(listDamagedKeys(t, s)) > 0 })
	require.Equal(t, []string{"key"}, listDamagedKeys(t, s))
	writeVersion(t, s, "key", 3, 1000)
	waitUntil(t, "the release of the record", func() bool { return s.GetStats().MissingBytes == 0 })
}

package engine

import (
	"errors"
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"ecstore/internal/storage/engine/diskio"
	"ecstore/internal/storage/engine/logrecord"
	"ecstore/internal/tools/harddisk"
)

const scrubKeyCount = 400

// writeScrubKeys writes keys whose order differs from that of their records.
func writeScrubKeys(t *testing.T, s *Store, number uint64) {
	for index := range scrubKeyCount {
		writeVersion(t, s, fmt.Sprint("key", index*37%scrubKeyCount), number, 1000)
	}
}

func TestScrubSeeksOncePerSegmentDespiteOverwrites(t *testing.T) {
	disk := &harddisk.Disk{SkipsDelays: true}
	options := newManualOptions(disk.Wrap(vfs.NewMem(), testDirectory+"/"+segmentDirectoryName))
	options.SegmentBytes = 512 << 10
	s := openStoppedStore(t, options)
	s.startWriters()
	writeScrubKeys(t, s, 1)
	segmentCount, recordCount := len(s.segments.cloneIndex()), 0
	require.NoError(t, s.Scrub(t.Context(), ScrubOptions{Pace: func(_ string, byteCount int) error {
		require.NotZero(t, byteCount, "the scrub has searched the keys")
		// The first of these records has been verified, and the second has not.
		for _, index := range []int{recordCount, recordCount + 5} {
			if recordCount%10 == 0 {
				writeVersion(t, s, fmt.Sprint("key", index*37%scrubKeyCount), 2, 1000)
			}
		}
		recordCount++
		return nil
	}}))
	require.GreaterOrEqual(t, recordCount, scrubKeyCount*8/10)
	require.LessOrEqual(t, disk.GetCounters().ReadSeekCount, int64(segmentCount))
}

func TestScrubFindsRecordsThatLeaveNoTrace(t *testing.T) {
	fileSystem := vfs.NewMem()
	// Without compaction, the erased block has no other fragment.
	s := openStoppedStore(t, newManualOptions(fileSystem))
	s.startWriters()
	writeScrubKeys(t, s, 1)
	erased := getState(t, s, "key7").Fragments[0].Location
	file, err := fileSystem.OpenReadWrite(s.primary.getPath(erased.Segment), vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.WriteAt(make([]byte, diskio.BlockBytes), int64(erased.Offset-logrecord.GroupHeaderBytes)&^(diskio.BlockBytes-1))
	require.NoError(t, errors.Join(err, file.Close()))

	// Each scrub is interrupted, as by a restart, and the next one must not forget the suspect.
	var cursor string
	errStop, remainingCount := errors.New("stop"), scrubKeyCount-10
	require.ErrorIs(t, s.Scrub(t.Context(), ScrubOptions{Pace: func(current string, _ int) error {
		cursor, remainingCount = current, remainingCount-1
		if remainingCount == 0 {
			return errStop
		}
		return nil
	}}), errStop)
	require.Empty(t, listDamagedKeys(t, s))
	require.NoError(t, s.Scrub(t.Context(), ScrubOptions{Start: cursor}))
	require.Equal(t, []string{"key7"}, listDamagedKeys(t, s))
}

func TestScrubContinuesAtItsCursor(t *testing.T) {
	s := openStoppedStore(t, newManualOptions(vfs.NewMem()))
	s.startWriters()
	writeScrubKeys(t, s, 1)
	listCursors := func(start string) (cursors []string) {
		require.NoError(t, s.Scrub(t.Context(), ScrubOptions{Start: start, Pace: func(cursor string, _ int) error {
			cursors = append(cursors, cursor)
			return nil
		}}))
		return cursors
	}
	cursors := listCursors("the key of an earlier release")
	require.Len(t, cursors, scrubKeyCount)
	require.InDelta(t, scrubKeyCount/2+10, len(listCursors(cursors[scrubKeyCount/2])), 10)
}

func TestScrubDoesNotMarkTheReplacementOfADamagedBlob(t *testing.T) {
	fileSystem := vfs.NewMem()
	s := openStore(t, newManualOptions(fileSystem))
	require.NoError(t, landInPieces(s, "pieces", 1, 10<<10, 1<<10))
	// The pin keeps the records live, as a download or the grace period does.
	damaged, err := s.pinBlob(logrecord.BlobID(getState(t, s, "pieces").Fragments[0].Location.Segment))
	require.NoError(t, err)
	defer s.unpinBlob(damaged)
	damageRecord(t, fileSystem, s, damaged.extents[4].Location)
	require.Equal(t, []string{"pieces"}, scrubAll(t, s))
	require.NoError(t, landInPieces(s, "pieces", 1, 10<<10, 1<<10))
	require.Empty(t, scrubAll(t, s))
}

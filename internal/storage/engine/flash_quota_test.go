package engine

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"ecstore/internal/protocol"
)

const testQuotaBytes = 8 << 20

// openWithoutCompactors returns a store with a flash directory whose records never move, as with a stalled hard disk.
func openWithoutCompactors(t *testing.T) *Store {
	options := newFlashOptions(t, vfs.NewMem())
	options.FlashQuotaBytes = testQuotaBytes
	s := openStoppedStore(t, options)
	s.startWriters()
	return s
}

func TestAdmittedUploadLeavesFlashForSmallFragments(t *testing.T) {
	s := openWithoutCompactors(t)
	piece := protocol.Upload{Data: make([]byte, largeFragmentBytes), More: true}
	for s.Apply("large", testPartition, newLand(1, 0), &piece) == nil {
		piece.Offset += largeFragmentBytes
	}
	require.Greater(t, piece.Offset, int64(testQuotaBytes/2), "the backlog has ended an admitted upload")
	for index := range 10 {
		writeVersion(t, s, fmt.Sprint("small", index), 1, smallFragmentBytes)
	}
}

func TestFreeFilesAboveTheQuotaAreNoSpareSpace(t *testing.T) {
	s := openWithoutCompactors(t)
	s.mutex.Lock()
	s.primary.fileBytes = testQuotaBytes
	s.primary.free = []freeFile{{id: 1, fileBytes: testQuotaBytes / 2}}
	s.mutex.Unlock()
	s.capacity.checkFreeSpace()
	require.Negative(t, s.capacity.getUnclaimedBytes())
}

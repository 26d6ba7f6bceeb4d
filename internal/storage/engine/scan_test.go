package engine

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"ecstore/internal/protocol"
	"ecstore/internal/testutil/virtualtime"
	"ecstore/internal/tools/harddisk"
)

func TestScanPageOnAHardDiskEndsInTime(t *testing.T) {
	virtualtime.Test(t, func(t *testing.T) {
		const keyCount = 200
		options := newManualOptions(vfs.NewMem())
		options.Loops = nil
		s := openStore(t, options)
		for number := range uint64(keyCount) {
			writeVersion(t, s, fmt.Sprint("key-", number), number+1, 100)
		}
		require.NoError(t, s.Close())
		options.FS = new(harddisk.Disk).Wrap(options.FS, options.Directory)
		s = openStore(t, options)

		startTime := time.Now()
		page, err := s.ScanPartition(testPartition, FilterAll, Position{}, keyCount)
		require.NoError(t, err)
		require.Less(t, time.Since(startTime), 2*protocol.MaxPageTime)
		require.True(t, page.HasMore)
		remainingKeys, _ := scanKeys(t, s, testPartition, FilterAll, page.Next, keyCount)
		require.Len(t, remainingKeys, keyCount-len(page.Records))
	})
}

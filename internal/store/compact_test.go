package store

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestIdleStoreCompactsToATenthOfGarbage(t *testing.T) {
	const keyCount, fragmentBytes = 1000, 44 << 10
	options := newTestOptions(vfs.NewMem())
	options.SegmentBytes = 1 << 20
	s := openStore(t, options)
	// Each commit pads one block, so the segments begin with 10% to 20% of garbage.
	for number := range uint64(keyCount) {
		writeVersion(t, s, fmt.Sprint("key", number), number+1, fragmentBytes)
	}
	require.GreaterOrEqual(t, s.GetStats().LiveBytes, int64(keyCount*fragmentBytes))
	waitUntil(t, "compaction", func() bool {
		stats := s.GetStats()
		return stats.DiskBytes-s.counters.indexBytes.Load() <= stats.LiveBytes*11/10+options.SegmentBytes
	})
}

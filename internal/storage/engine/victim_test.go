package engine

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"ecstore/internal/storage/engine/indexdb"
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

// fixedUsageFS reports a constant amount of free space.
type fixedUsageFS struct {
	vfs.FS
	freeBytes uint64
}

func (f fixedUsageFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: f.freeBytes}, nil
}

func TestBusyStoreKeepsGarbageUpToItsLiveBytesIfTheDiskHasSpace(t *testing.T) {
	const keyCount, fragmentBytes = 400, 44 << 10
	for _, test := range []struct {
		freeBytes      uint64
		overwriteCount int
		shouldCompact  bool
	}{{1 << 40, 1, false}, {1 << 40, 3, true}, {16 << 20, 1, true}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			t.Parallel()
			options := newManualOptions(fixedUsageFS{vfs.NewMem(), test.freeBytes})
			options.SegmentBytes, options.GracePeriod = 256<<10, 10*time.Millisecond
			s, number := openStore(t, options), uint64(0)
			// Every segment keeps a live fragment, so only compaction can empty it.
			for index := range keyCount {
				for range 1 + index%2*test.overwriteCount {
					number++
					writeVersion(t, s, fmt.Sprint("key", index), number, fragmentBytes)
				}
			}
			if test.shouldCompact {
				waitUntil(t, "compaction", func() bool { return s.GetStats().CompactedBytes > 0 })
				return
			}
			// recentBytes decays, so it depends on the duration of the writes.
			waitUntil(t, "maintenance", func() bool {
				s.compactor.activity.mutex.Lock()
				defer s.compactor.activity.mutex.Unlock()
				return s.compactor.activity.bytesAtLastUpdate > keyCount/2*fragmentBytes*9/10
			})
			victim, _ := s.compactor.chooseVictim(s.getUptime(), false)
			require.Nil(t, victim)
			require.Zero(t, s.GetStats().CompactedBytes)
		})
	}
}

func TestBusyIndexPostponesCompactionsUpToALimit(t *testing.T) {
	s := openStore(t, newManualOptions(vfs.NewMem()))
	// The checkpointer must be idle, because only one goroutine may write the index.
	waitUntil(t, "the first checkpoint", func() bool { return s.checkpointer.getDurableGeneration() == 1 })
	getSublevelCount := func() int32 { return s.index.Current.DB.Metrics().Levels[0].Sublevels }
	writeBatches := func(count int) {
		for range count {
			var batch indexdb.Batch
			batch.Put(indexdb.AppendKey(nil, indexdb.TableNamed, "name"), []byte("value"))
			s.index.SetBusy(true)
			require.NoError(t, s.index.Write(&batch))
		}
	}
	writeBatches(indexdb.MinBusySublevelCount - 2)
	require.GreaterOrEqual(t, getSublevelCount(), int32(indexdb.MinBusySublevelCount-2))
	s.index.SetBusy(false)
	waitUntil(t, "compaction when idle", func() bool { return getSublevelCount() <= 1 })
	// Without a compaction these writes would wait forever.
	writeBatches(2 * indexdb.MaxSublevelCount)
	require.LessOrEqual(t, getSublevelCount(), int32(indexdb.MaxSublevelCount))
}

func TestCopiesWaitForACongestedDiskUnlessItNeedsSpace(t *testing.T) {
	s := openStoppedStore(t, newManualOptions(vfs.NewMem()))
	s.committer.pacer.isCongested.Store(true)
	done := make(chan struct{})
	go func() {
		s.delayCopies(3600 * congestedBytesPerSecond)
		close(done)
	}()
	select {
	case <-done:
		t.Fatal("the copies did not wait")
	case <-time.After(3 * congestedPollDelay):
	}
	s.capacity.disk.Store(&diskSpace{isLow: true})
	<-done
}

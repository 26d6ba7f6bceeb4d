package engine

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"ecstore/internal/base/format"
	"ecstore/internal/protocol"
)

const loadedFragmentBytes = 400

// loadKeys starts s, with the fragments of keyCount keys in its first group, and commits them.
func loadKeys(t *testing.T, s *Store, keyCount int) {
	t.Helper()
	for number := uint64(1); number <= uint64(keyCount); number++ {
		key, data := fmt.Sprint("key", number), generateBytes(newVersionID(number), 0, loadedFragmentBytes)
		require.NoError(t, s.Submit(key, testPartition, newLand(number, 0), &protocol.Upload{Data: data}, nil))
		require.NoError(t, s.Submit(key, testPartition, newCommit(number), nil, nil))
	}
	s.start()
	waitForBarrier(t, s)
}

func TestLoadedFragmentsAreCopiedOnlyInFormat1(t *testing.T) {
	for version, expectsCopies := range map[format.Version]bool{format.Version2: true, format.Version3: false} {
		options := newTestOptions(vfs.NewMem())
		options.InitialFormat, options.CacheBytes = version, 64<<20
		s := openStoppedStore(t, options)
		loadKeys(t, s, 3000)
		waitUntil(t, "release of the commits", func() bool {
			victim, _ := s.compactor.chooseVictim(time.Hour, true)
			stats := s.GetStats()
			return victim == nil && stats.DiskBytes-s.counters.indexBytes.Load() <= stats.LiveBytes*11/10+options.SegmentBytes
		})
		require.Equal(t, expectsCopies, s.GetStats().CompactedBytes != 0, "format=%d", version)
		requireVersion(t, s, "key7", 7, loadedFragmentBytes)
	}
}

func TestFaultsOfTheFragmentLogAreReported(t *testing.T) {
	fileSystem := vfs.NewCrashableMem()
	s := openStoppedStore(t, newManualOptions(fileSystem))
	loadKeys(t, s, defaultMinSeparatedCount)
	location := getState(t, s, "key2").Fragments[0].Location
	require.Equal(t, s.committer.fragmentLog.active.id, location.Segment)
	reopen := func(injectFault func(vfs.FS)) *Store {
		damaged := cloneSynced(fileSystem)
		injectFault(damaged)
		reopened := openStore(t, newManualOptions(damaged))
		// The group is the last of the log, but its references prove that the fragments were synced.
		require.ErrorIs(t, reopened.GetRecovery().Damage, ErrCorrupt)
		require.Equal(t, newStateID(2), getState(t, reopened, "key2").State.ID)
		return reopened
	}

	corrupt := reopen(func(damaged vfs.FS) { damageRecord(t, damaged, s, location) })
	require.Equal(t, []string{"key2"}, listDamagedKeys(t, corrupt))
	requireVersion(t, corrupt, "key3", 3, loadedFragmentBytes)

	missing := reopen(func(damaged vfs.FS) { require.NoError(t, damaged.Remove(s.primary.getPath(location.Segment))) })
	require.Empty(t, getState(t, missing, "key2").Fragments)

	rebuilt := reopen(func(damaged vfs.FS) { require.NoError(t, damaged.RemoveAll(s.index.Directory)) })
	requireVersion(t, rebuilt, "key2", 2, loadedFragmentBytes)
}

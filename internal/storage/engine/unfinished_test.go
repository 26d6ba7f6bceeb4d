package engine

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"ecstore/internal/protocol"
	"ecstore/internal/storage/engine/statelog"
)

func TestFailedWritesOfAKeyAreThrottledAndLeaveItWritable(t *testing.T) {
	options := newManualOptions(vfs.NewMem())
	s, number := openStore(t, options), uint64(0)
	landAt := func(uptime time.Duration) error {
		number++
		land := newLand(number, 0)
		land.Fragment.Landed.Uptime = uptime
		return s.Apply("key", testPartition, land, &protocol.Upload{Data: []byte("x")})
	}
	for range throttledFragmentCount + 1 {
		require.NoError(t, landAt(0), "concurrent writes have no limit")
	}
	for range maxRecentFragmentCount {
		require.NoError(t, landAt(2*options.GracePeriod))
	}
	require.ErrorIs(t, landAt(2*options.GracePeriod), ErrOverloaded)

	for range 2 * maxRecentFragmentCount {
		require.NoError(t, landAt(4*options.GracePeriod))
		commitAndConfirm(t, s, "key", newCommit(number))
	}
	require.Len(t, getState(t, s, "key").Fragments, throttledFragmentCount+1+maxRecentFragmentCount+1, "no unfinished fragment is dropped")
}

func TestStateRecordAboveTheLargestSizeClassIsRead(t *testing.T) {
	t.Parallel()
	const fragmentCount = 220_000
	options := newManualOptions(vfs.NewMem())
	s := openStore(t, options)
	writeVersion(t, s, "other", 1, 100)
	require.NoError(t, landInPieces(s, "key", 1, 100, 100))
	e, err := s.pinEntry("key")
	require.NoError(t, err)
	s.mutex.Lock()
	for number := uint64(2); number <= fragmentCount; number++ {
		fragment := e.state.Fragments[0]
		fragment.Version, fragment.Landed.Uptime = newVersionID(number), time.Hour
		e.state.Fragments = append(e.state.Fragments, fragment)
	}
	s.checkpointer.markEntryDirty(e, 0)
	s.mutex.Unlock()
	e.unpin()
	require.NoError(t, s.Close())
	require.Greater(t, s.states.Committed.LiveBytes, int64(statelog.MinReadBytes<<statelog.MaxSizeClass))

	s = openStore(t, options)
	require.NoError(t, s.GetRecovery().Damage)
	require.Equal(t, fragmentCount, len(getState(t, s, "key").Fragments))
	requireVersion(t, s, "other", 1, 100)
}

package engine

import (
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"ecstore/internal/storage/engine/diskio"
)

func TestStalledDiskGetsNoNonBlockingReads(t *testing.T) {
	var disk sync.RWMutex
	options := newManualOptions(vfs.Default)
	options.Directory = t.TempDir()
	options.InjectFault = func(FileOperation) error {
		disk.RLock()
		defer disk.RUnlock()
		return nil
	}
	s := openStore(t, options)
	writeVersion(t, s, "uncached", 1, 100)
	require.NoError(t, s.Close())
	s = openStore(t, options)
	item, _, err := s.readItem("uncached")
	require.NoError(t, err)
	require.NoError(t, s.VerifyFragment("uncached", &item.State.Fragments[0]))
	countReads := func() (count int) {
		if s.ViewState(new(s.ResolveKey("uncached")), new(ViewBuffer), 0) == nil {
			count++
		}
		if _, err := s.TryReadFragment(nil, "uncached", &item.State.Fragments[0]); err == nil {
			count++
		}
		return count
	}
	file := *s.segments.cloneIndex()[item.State.Fragments[0].Location.Segment].file.Load()
	if diskio.ReadWithoutWaiting(file.Fd(), make([]byte, 1), 0) < 0 {
		t.Skip("the file system of the temporary directory has no non-blocking reads")
	}
	waitUntil(t, "non-blocking reads", func() bool { return countReads() == 2 })

	func() {
		disk.Lock()
		defer disk.Unlock()
		require.NoError(t, s.Submit("other", testPartition, newCommit(2), nil, nil))
		waitUntil(t, "the end of non-blocking reads", func() bool { return countReads() == 0 })
	}()
	waitUntil(t, "non-blocking reads after the stall", func() bool { return countReads() == 2 })
}

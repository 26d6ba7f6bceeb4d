package engine

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"ecstore/internal/protocol"
)

// quotaFS refuses writes while the allocated blocks of the files below root reach capacityBytes.
type quotaFS struct {
	vfs.FS
	root          string
	capacityBytes atomic.Int64
}

func newQuotaFS(root string) *quotaFS {
	f := &quotaFS{root: root}
	f.FS = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if (operation.Kind == errorfs.OpFileWrite || operation.Kind == errorfs.OpFileWriteAt) && f.sumAllocatedBytes() >= f.capacityBytes.Load() {
			return syscall.ENOSPC
		}
		return nil
	}))
	return f
}

func (f *quotaFS) sumAllocatedBytes() (byteCount int64) {
	_ = filepath.WalkDir(f.root, func(path string, _ fs.DirEntry, _ error) error {
		if info, err := os.Stat(path); err == nil {
			byteCount += info.Sys().(*syscall.Stat_t).Blocks * 512
		}
		return nil
	})
	return byteCount
}

func (f *quotaFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	capacityBytes := f.capacityBytes.Load()
	return vfs.DiskUsage{TotalBytes: uint64(capacityBytes), AvailBytes: uint64(max(capacityBytes-f.sumAllocatedBytes(), 0))}, nil
}

func TestStoreWithoutSpaceForItsCheckpointRecoversAtOpen(t *testing.T) {
	t.Run("dead records before the checkpoint", func(t *testing.T) { checkRecoveryWithoutSpace(t, false) })
	t.Run("failed append to the state log", func(t *testing.T) { checkRecoveryWithoutSpace(t, true) })
}

func checkRecoveryWithoutSpace(t *testing.T, hasFailedAppend bool) {
	t.Parallel()
	const keyCount, fragmentBytes, tagBytes = 100, 20_000, 5000
	options := newManualOptions(vfs.NewMem())
	s := openStore(t, options)
	for index := range keyCount {
		writeVersion(t, s, fmt.Sprint("key", index), 1, fragmentBytes)
		if hasFailedAppend && index == 0 || !hasFailedAppend && index == keyCount-1 {
			requestCheckpoint(t, s)
		}
	}
	if hasFailedAppend {
		last := s.states.Log.GetFiles()[len(s.states.Log.GetFiles())-1]
		_, err := last.File.WriteAt(generateBytes(newVersionID(1), 0, 200<<10), s.states.GetCommitted().End-last.Start)
		require.NoError(t, err)
	}
	for index := range keyCount {
		require.NoError(t, s.Apply(fmt.Sprint("key", index), testPartition, newTagUpdate(1, 2, tagBytes), nil))
	}
	waitForBarrier(t, s)

	// The copy lacks a checkpoint of the tag updates, and fills its disk.
	disk := newQuotaFS(t.TempDir())
	options.Directory = filepath.Join(disk.root, "store")
	_, err := vfs.Clone(options.FS, vfs.Default, testDirectory, options.Directory)
	require.NoError(t, err)
	disk.capacityBytes.Store(disk.sumAllocatedBytes())
	options.FS, options.GracePeriod, options.CheckpointInterval = disk, 10*time.Millisecond, 50*time.Millisecond

	s = openStore(t, options)
	require.NoError(t, s.GetRecovery().Damage)
	for index := 0; index < keyCount; index += 2 {
		waitUntil(t, "a delete", func() bool { return s.Apply(fmt.Sprint("key", index), testPartition, newDelete(3), nil) == nil })
		waitUntil(t, "a confirm", func() bool { return s.Apply(fmt.Sprint("key", index), testPartition, newConfirm(3), nil) == nil })
	}
	waitUntil(t, "free space", func() bool { return disk.sumAllocatedBytes() < disk.capacityBytes.Load()*2/3 })

	disk.capacityBytes.Store(1 << 30)
	for _, rebuilds := range []bool{false, true} {
		require.NoError(t, s.Close())
		if rebuilds {
			require.NoError(t, requestRebuild(s.root, errors.New("test")))
		}
		s = openStore(t, options)
		require.Equal(t, rebuilds, s.GetRecovery().Damage != nil)
		for index := 1; index < keyCount; index += 2 {
			requireVersion(t, s, fmt.Sprint("key", index), 1, fragmentBytes)
			require.Len(t, getState(t, s, fmt.Sprint("key", index)).State.Values[protocol.RegisterTags], tagBytes)
		}
	}
}

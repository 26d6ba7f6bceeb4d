// Package faultfs gives a file system a capacity and injectable read errors.
package faultfs

import (
	"strings"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// FS is safe for concurrent use.
type FS struct {
	vfs.FS
	// CapacityBytes, if not 0, makes writes fail with ENOSPC once the files have that size. They are
	// measured at each sync of a directory and in GetDiskUsage.
	CapacityBytes atomic.Int64
	// RefusedWriteCount counts those failures.
	RefusedWriteCount atomic.Int64

	usedBytes atomic.Int64
	readFault atomic.Pointer[readFault]
}

type readFault struct {
	pathPart string
	err      error
}

// New returns an empty file system in memory.
func New() *FS { return Wrap(vfs.NewMem()) }

// Wrap returns an FS with the files of inner, and without faults.
func Wrap(inner vfs.FS) *FS {
	f := new(FS)
	f.FS = errorfs.Wrap(inner, errorfs.InjectorFunc(f.injectError))
	return f
}

// SetReadError makes reads of the files whose path contains pathPart return err, which may be nil.
func (f *FS) SetReadError(pathPart string, err error) { f.readFault.Store(&readFault{pathPart, err}) }

func (f *FS) injectError(operation errorfs.Op) error {
	switch operation.Kind {
	case errorfs.OpFileRead, errorfs.OpFileReadAt:
		if fault := f.readFault.Load(); fault != nil && strings.Contains(operation.Path, fault.pathPart) {
			return fault.err
		}
	case errorfs.OpOpenDir:
		_, _ = f.GetDiskUsage("")
	case errorfs.OpFileWrite, errorfs.OpFileWriteAt:
		if capacity := f.CapacityBytes.Load(); capacity != 0 && f.usedBytes.Load() >= capacity {
			f.RefusedWriteCount.Add(1)
			return syscall.ENOSPC
		}
	}
	return nil
}

// GetDiskUsage implements vfs.FS.
func (f *FS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	capacity := uint64(f.CapacityBytes.Load())
	if capacity == 0 {
		return vfs.DiskUsage{}, vfs.ErrUnsupported
	}
	used := min(f.sumFileSizes("/"), capacity)
	f.usedBytes.Store(int64(used))
	return vfs.DiskUsage{TotalBytes: capacity, UsedBytes: used, AvailBytes: capacity - used}, nil
}

// sumFileSizes skips the files that are deleted concurrently.
func (f *FS) sumFileSizes(path string) (byteCount uint64) {
	info, err := f.Stat(path)
	if err != nil {
		return 0
	}
	if !info.IsDir() {
		return uint64(info.Size())
	}
	names, _ := f.List(path)
	for _, name := range names {
		byteCount += f.sumFileSizes(f.PathJoin(path, name))
	}
	return byteCount
}

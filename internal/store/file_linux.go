package store

import (
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// tryReadCached fills buffer if the page cache holds all of it. Every failure is left to a blocking
// read to diagnose. A file without a descriptor is in memory.
func tryReadCached(file vfs.File, buffer []byte, offset int64) bool {
	var count int
	if descriptor := file.Fd(); descriptor == vfs.InvalidFd {
		count, _ = file.ReadAt(buffer, offset)
	} else {
		count, _ = unix.Preadv2(int(descriptor), [][]byte{buffer}, offset, unix.RWF_NOWAIT)
	}
	return count == len(buffer)
}

// startWriteback is a hint that does not wait. The following fdatasync reports any error.
func startWriteback(file vfs.File, offset, length int64) {
	if descriptor := file.Fd(); descriptor != vfs.InvalidFd {
		_ = unix.SyncFileRange(int(descriptor), offset, length, unix.SYNC_FILE_RANGE_WRITE)
	}
}

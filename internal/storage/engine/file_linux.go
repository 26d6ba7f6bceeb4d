package engine

import (
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// tryReadCached fills buffer if the page cache holds all of it. Every failure is left to a blocking
// read to diagnose. A file without a descriptor is in memory.
func tryReadCached(file *vfs.File, descriptor uintptr, buffer []byte, offset int64) bool {
	var count int
	if descriptor == vfs.InvalidFd {
		count, _ = (*file).ReadAt(buffer, offset)
	} else {
		count = readWithoutWaiting(descriptor, buffer, offset)
	}
	return count == len(buffer)
}

// readWithoutWaiting returns a negative count after an error. The call cannot block, so it bypasses
// the scheduler: an ordinary system call wakes the sysmon thread, which then polls every 20 µs.
func readWithoutWaiting(descriptor uintptr, buffer []byte, offset int64) int {
	vector := unix.Iovec{Base: unsafe.SliceData(buffer)}
	vector.SetLen(len(buffer))
	// Segment offsets fit in the low half of the offset argument on every architecture.
	count, _, _ := unix.RawSyscall6(unix.SYS_PREADV2, descriptor, uintptr(unsafe.Pointer(&vector)), 1, uintptr(offset), 0, unix.RWF_NOWAIT)
	return int(count)
}

// disableAccessTimes saves each read a look at the inode. It fails, harmlessly, on a file of another user.
func disableAccessTimes(file vfs.File) {
	if descriptor := file.Fd(); descriptor != vfs.InvalidFd {
		_, _ = unix.FcntlInt(descriptor, unix.F_SETFL, unix.O_NOATIME)
	}
}

// startWriteback is a hint that does not wait. The following fdatasync reports any error.
func startWriteback(file vfs.File, offset, length int64) {
	if descriptor := file.Fd(); descriptor != vfs.InvalidFd {
		_ = unix.SyncFileRange(int(descriptor), offset, length, unix.SYNC_FILE_RANGE_WRITE)
	}
}

// mapAnonymous returns zeroed memory outside the Go heap, or nil if there is none. Pages become
// resident when they are first written.
func mapAnonymous(size int) []byte {
	// Smaller mappings belong to the many small processes of a test cluster.
	const minHugePageMappingBytes = 32 << 20
	memory, err := unix.Mmap(-1, 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err == nil && size >= minHugePageMappingBytes {
		// A kernel without huge pages refuses, which costs only speed.
		_ = unix.Madvise(memory, unix.MADV_HUGEPAGE)
	}
	return memory
}

func unmapAnonymous(memory []byte) { _ = unix.Munmap(memory) }

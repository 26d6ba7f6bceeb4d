package diskio

import (
	"errors"
	"fmt"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// readCached returns the number of bytes that the page cache could supply. Every failure is left to a
// blocking read to diagnose. A file without a descriptor is in memory.
func readCached(file *vfs.File, descriptor uintptr, buffer []byte, offset int64) (count int) {
	if descriptor != vfs.InvalidFd {
		return max(0, ReadWithoutWaiting(descriptor, buffer, offset))
	}
	count, _ = (*file).ReadAt(buffer, offset)
	return count
}

// ReadWithoutWaiting returns a negative count after an error. It can block while the queue of the device is full,
// so it must not be a raw system call, which would stop the whole process at the next garbage collection.
func ReadWithoutWaiting(descriptor uintptr, buffer []byte, offset int64) int {
	vector := unix.Iovec{Base: unsafe.SliceData(buffer)}
	vector.SetLen(len(buffer))
	count, _, _ := unix.Syscall6(unix.SYS_PREADV2, descriptor, uintptr(unsafe.Pointer(&vector)), 1, uintptr(offset), uintptr(offset>>32), unix.RWF_NOWAIT)
	return int(count)
}

// DisableAccessTimes saves each read a look at the inode. It fails, harmlessly, on a file of another user.
func DisableAccessTimes(file vfs.File) {
	if descriptor := file.Fd(); descriptor != vfs.InvalidFd {
		_, _ = unix.FcntlInt(descriptor, unix.F_SETFL, unix.O_NOATIME)
	}
}

// DisableReadAhead makes each read take only its own range from the disk.
func DisableReadAhead(file vfs.File) {
	if descriptor := file.Fd(); descriptor != vfs.InvalidFd {
		_ = unix.Fadvise(int(descriptor), 0, 0, unix.FADV_RANDOM)
	}
}

// startWriteback is a hint that does not wait. The following fdatasync reports any error.
func startWriteback(file vfs.File, offset, length int64) {
	if descriptor := file.Fd(); descriptor != vfs.InvalidFd {
		_ = unix.SyncFileRange(int(descriptor), offset, length, unix.SYNC_FILE_RANGE_WRITE)
	}
}

// PunchHole deallocates a range of a file, which then reads as zeros.
func PunchHole(file vfs.File, offset, length int64) error {
	if file.Fd() == vfs.InvalidFd {
		return errors.ErrUnsupported
	}
	return unix.Fallocate(int(file.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, offset, length)
}

// MapAnonymous returns zeroed, resident memory outside the Go heap. Like make, it panics if there is none.
func MapAnonymous(size int) []byte {
	memory, err := unix.Mmap(-1, 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS|unix.MAP_POPULATE)
	if err != nil {
		panic(fmt.Sprintf("map byte_count=%d for a key table: %v", size, err))
	}
	return memory
}

func UnmapAnonymous(memory []byte) { _ = unix.Munmap(memory) }

package diskio

import (
	"os"
	"runtime"
	"syscall"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"ecstore/internal/base/cpuload"
)

// DefaultFS is vfs.Default, except that a sync, or a read that waits for the disk, first passes its processor to another thread.
// An ordinary system call keeps it until the runtime's monitor thread polls, which cpuload.SlowRuntimeMonitor makes rare.
var DefaultFS vfs.FS = yieldingFS{vfs.Default}

type yieldingFS struct{ vfs.FS }

// Create implements vfs.FS.
func (f yieldingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := f.FS.Create(name, category)
	return wrapFile(name, file, err)
}

// Open implements vfs.FS.
func (f yieldingFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.Open(name, options...)
	return wrapFile(name, file, err)
}

// OpenReadWrite implements vfs.FS.
func (f yieldingFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.OpenReadWrite(name, category, options...)
	return wrapFile(name, file, err)
}

// ReuseForWrite implements vfs.FS.
func (f yieldingFS) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := f.FS.ReuseForWrite(oldName, newName, category)
	return wrapFile(newName, file, err)
}

type yieldingFile struct {
	vfs.File
	name string
	// raw keeps the descriptor open during a call.
	raw syscall.RawConn
}

func wrapFile(name string, file vfs.File, err error) (vfs.File, error) {
	if provider, hasDescriptor := file.(syscall.Conn); err == nil && hasDescriptor {
		if raw, err := provider.SyscallConn(); err == nil {
			return &yieldingFile{file, name, raw}, nil
		}
	}
	return file, err
}

// ReadAt implements vfs.File. An ordinary read completes a short one, and so reports every error.
func (f *yieldingFile) ReadAt(buffer []byte, offset int64) (count int, err error) {
	_ = f.raw.Control(func(descriptor uintptr) {
		count = max(ReadWithoutWaiting(descriptor, buffer, offset), 0)
		if count < len(buffer) {
			vector := unix.Iovec{Base: &buffer[count]}
			vector.SetLen(len(buffer) - count)
			readCount, _ := callBlocking(unix.SYS_PREADV, descriptor, &vector, offset+int64(count))
			count += readCount
		}
	})
	if count == len(buffer) {
		return count, nil
	}
	remainderCount, err := f.File.ReadAt(buffer[count:], offset+int64(count))
	return count + remainderCount, err
}

// Sync implements vfs.File.
func (f *yieldingFile) Sync() error { return f.syncFile(unix.SYS_FSYNC) }

// SyncData implements vfs.File.
func (f *yieldingFile) SyncData() error { return f.syncFile(unix.SYS_FDATASYNC) }

// syncFile repeats only an interrupted call, because the kernel reports a failed write once.
func (f *yieldingFile) syncFile(trap uintptr) error {
	errno := unix.EINTR
	controlErr := f.raw.Control(func(descriptor uintptr) {
		for errno == unix.EINTR {
			_, errno = callBlocking(trap, descriptor, nil, 0)
		}
	})
	if controlErr != nil {
		return &os.PathError{Op: "sync", Path: f.name, Err: os.ErrClosed}
	}
	if errno != 0 {
		return &os.PathError{Op: "sync", Path: f.name, Err: errno}
	}
	return nil
}

// The runtime promises to keep these two functions for other modules (go.dev/issue/67401).

//go:linkname enterBlockingCall runtime.entersyscallblock
func enterBlockingCall()

//go:linkname exitBlockingCall runtime.exitsyscall
func exitBlockingCall()

// callBlocking has the arguments of preadv, all but the first of which a sync ignores. It returns a count of 0 with an error.
// The stack must not grow between the two calls into the runtime.
//
//go:nosplit
//go:norace
func callBlocking(trap, descriptor uintptr, vector *unix.Iovec, offset int64) (int, syscall.Errno) {
	cpuload.RestoreTimerSlack()
	enterBlockingCall()
	count, _, errno := syscall.RawSyscall6(trap, descriptor, uintptr(unsafe.Pointer(vector)), 1, uintptr(offset), uintptr(offset>>32), 0)
	exitBlockingCall()
	runtime.KeepAlive(vector)
	if errno != 0 {
		return 0, errno
	}
	return int(count), 0
}

package store

import (
	"encoding/binary"
	"io"
	"os"
	"runtime"
	"sync/atomic"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// syncRing is an io_uring for one synced write at a time. The caller waits in the network poller, so
// a commit needs no blocking system call, which would wake the sysmon thread of the runtime.
type syncRing struct {
	file          *os.File
	connection    syscall.RawConn
	descriptor    uintptr
	rings, entry  []byte
	parameters    ringParameters
}

// ringParameters is struct io_uring_params.
type ringParameters struct {
	submissionCount, completionCount, flags uint32
	_                                       [7]uint32
	submission                              struct {
		head, tail, mask, count, flags, dropped, array uint32
		_                                              [3]uint32
	}
	completion struct {
		head, tail, mask, count, overflow, entries uint32
		_                                          [4]uint32
	}
}

// newSyncRing returns nil if the kernel refuses.
func newSyncRing() *syncRing {
	const entriesOffset = 0x10000000
	r := new(syncRing)
	descriptor, _, errno := unix.Syscall(unix.SYS_IO_URING_SETUP, 1, uintptr(unsafe.Pointer(&r.parameters)), 0)
	if errno != 0 {
		return nil
	}
	_ = unix.SetNonblock(int(descriptor), true)
	r.file, r.descriptor = os.NewFile(descriptor, "io_uring"), descriptor
	r.connection, _ = r.file.SyscallConn()
	r.rings, _ = unix.Mmap(int(descriptor), 0, 4096, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	r.entry, _ = unix.Mmap(int(descriptor), entriesOffset, 64, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	return r
}

func (r *syncRing) getWord(offset uint32) *atomic.Uint32 {
	return (*atomic.Uint32)(unsafe.Pointer(&r.rings[offset]))
}

func (r *syncRing) writeSynced(descriptor uintptr, data []byte, offset int64) error {
	const operationWrite, flagAsync = 23, 1 << 4
	order, p := binary.NativeEndian, &r.parameters
	r.entry[0], r.entry[1] = operationWrite, flagAsync
	order.PutUint32(r.entry[4:], uint32(descriptor))
	order.PutUint64(r.entry[8:], uint64(offset))
	order.PutUint64(r.entry[16:], uint64(uintptr(unsafe.Pointer(unsafe.SliceData(data)))))
	order.PutUint32(r.entry[24:], uint32(len(data)))
	order.PutUint32(r.entry[28:], unix.RWF_DSYNC)
	r.getWord(p.submission.tail).Add(1)
	if _, _, errno := unix.RawSyscall6(unix.SYS_IO_URING_ENTER, r.descriptor, 1, 0, 0, 0, 0); errno != 0 {
		return errno
	}
	head := r.getWord(p.completion.head).Load()
	if err := r.connection.Read(func(uintptr) bool { return r.getWord(p.completion.tail).Load() != head }); err != nil {
		return err
	}
	runtime.KeepAlive(data)
	result := int32(r.getWord(p.completion.entries + head%p.completionCount*16 + 8).Load())
	r.getWord(p.completion.head).Add(1)
	switch {
	case result < 0:
		return syscall.Errno(-result)
	case int(result) != len(data):
		return io.ErrShortWrite
	}
	return nil
}

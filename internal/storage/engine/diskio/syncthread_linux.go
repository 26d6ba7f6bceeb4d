package diskio

import (
	"errors"
	"os"
	"runtime"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"

	"ecstore/internal/base/eventloop"
)

// SyncThread writes and syncs a file for one task of an event loop. To the runtime, its thread stays inside one system call, so
// a write involves neither a processor nor the scheduler. That costs as much as io_uring, which also passes a buffered write to
// another thread, and it works in every container. journal/event-loop.md has the measurements.
type SyncThread struct {
	task *eventloop.Task
	// requests and results are eventfds. A result is 1 plus the error number, plus syncFailed if the write had succeeded.
	requests, results int
	// The fields of the request are integers, because the thread must not write or load a pointer. A length of 0 ends it.
	descriptor, address, length, offset uintptr
	stopped                             chan struct{}
}

const syncFailed = 1 << 32

// StartSyncThread requires task.HasLoop.
func StartSyncThread(task *eventloop.Task) (*SyncThread, error) {
	t := &SyncThread{task: task, stopped: make(chan struct{})}
	var requestsErr, resultsErr error
	t.requests, requestsErr = unix.Eventfd(0, unix.EFD_CLOEXEC)
	t.results, resultsErr = unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)
	err := errors.Join(requestsErr, resultsErr)
	if err == nil {
		err = task.WatchDescriptor(t.results)
	}
	if err != nil {
		t.closeDescriptors()
		return nil, os.NewSyscallError("eventfd", err)
	}
	go func() {
		defer close(t.stopped)
		t.serveRequests()
	}()
	return t, nil
}

// WriteAndSync returns once data, which must not be empty, is durable at offset. The other tasks of the loop run meanwhile. It consumes
// the wake-ups of the task. data must be on the heap, and descriptor must stay open.
func (t *SyncThread) WriteAndSync(descriptor uintptr, data []byte, offset int64) error {
	t.descriptor, t.address, t.length, t.offset = descriptor, uintptr(unsafe.Pointer(&data[0])), uintptr(len(data)), uintptr(offset)
	eventloop.SignalEvent(t.requests, 1)
	var result uint64
	for result == 0 {
		t.task.Wait()
		if t.task.TakeInput() {
			result = eventloop.TakeEvent(t.results)
		}
	}
	runtime.KeepAlive(data)
	switch errno := syscall.Errno(uint32(result - 1)); {
	case errno == 0:
		return nil
	case result&syncFailed != 0:
		return os.NewSyscallError("fdatasync", errno)
	default:
		return os.NewSyscallError("pwrite", errno)
	}
}

// Stop ends the thread. No write may be in progress.
func (t *SyncThread) Stop() {
	t.length = 0
	eventloop.SignalEvent(t.requests, 1)
	<-t.stopped
	t.task.UnwatchDescriptor(t.results)
	t.closeDescriptors()
}

func (t *SyncThread) closeDescriptors() { _, _ = unix.Close(t.requests), unix.Close(t.results) }

// serveRequests and the functions that it calls must not grow the stack. The eventfds order the accesses to the request.
//
//go:nosplit
//go:norace
func (t *SyncThread) serveRequests() {
	enterBlockingCall()
	for {
		if eventloop.TakeEvent(t.requests) == 0 {
			continue
		}
		if t.length == 0 {
			break
		}
		eventloop.SignalEvent(t.results, 1+t.executeRequest())
	}
	exitBlockingCall()
}

// executeRequest repeats only an interrupted sync, because the kernel reports a failed write once.
//
//go:nosplit
//go:norace
func (t *SyncThread) executeRequest() (result uint64) {
	for position := uintptr(0); position < t.length; {
		count, _, errno := syscall.RawSyscall6(unix.SYS_PWRITE64, t.descriptor, t.address+position, t.length-position, t.offset+position, 0, 0)
		switch {
		case errno == unix.EINTR:
		case errno != 0:
			return uint64(errno)
		case count == 0:
			return uint64(unix.EIO)
		default:
			position += count
		}
	}
	for {
		switch _, _, errno := syscall.RawSyscall6(unix.SYS_FDATASYNC, t.descriptor, 0, 0, 0, 0, 0); errno {
		case unix.EINTR:
		case 0:
			return 0
		default:
			return syncFailed + uint64(errno)
		}
	}
}

package eventloop

import (
	"errors"
	"os"
	"runtime"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"ecstore/internal/base/cpuload"
)

const (
	// A loop becomes busy after a window in which its tasks have run for busyDuration, and idle below idleDuration. The runtime
	// preempts a goroutine that keeps its processor, which costs more wake-ups than it saves on a loop with little work.
	windowDuration             = 50 * time.Millisecond
	busyDuration, idleDuration = 4 * time.Millisecond, 2 * time.Millisecond
)

// poller waits for the edges of descriptors. While the loop is busy, it sleeps in a raw system call and keeps its processor, so
// that neither the scheduler nor the monitor thread of the runtime takes part. Otherwise it sleeps in the poller of the runtime.
type poller struct {
	descriptor int
	events     [128]unix.EpollEvent
	eventCount int

	// runDuration is the time of the window in which the loop was awake, up to runStart.
	windowEnd, runStart, runDuration time.Duration
	// idleFile is nil while the loop is busy. Otherwise it is a duplicate of descriptor, which the runtime polls.
	idleFile *os.File
	idleConn syscall.RawConn
	// pollCallback is bound once, because a closure per sleep would allocate.
	pollCallback func(uintptr) bool
}

func (p *poller) open() (err error) {
	p.pollCallback = func(uintptr) bool { return p.waitForEvents(0) }
	p.descriptor, err = unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err == nil {
		// os.NewFile registers only a non-blocking descriptor with the runtime.
		err = unix.SetNonblock(p.descriptor, true)
	}
	return err
}

func (p *poller) addDescriptor(descriptor int) error {
	return unix.EpollCtl(p.descriptor, unix.EPOLL_CTL_ADD, descriptor, &unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLRDHUP | unix.EPOLLET, Fd: int32(descriptor)})
}

func (p *poller) removeDescriptor(descriptor int) {
	_ = unix.EpollCtl(p.descriptor, unix.EPOLL_CTL_DEL, descriptor, nil) // The call fails only for a descriptor that was not added.
}

// poll may return no event even with mayWait. The result is valid until the next call.
func (p *poller) poll(mayWait bool) []unix.EpollEvent {
	switch {
	case !mayWait:
		p.waitForEvents(0)
		return p.events[:p.eventCount]
	case p.idleFile == nil:
		p.waitForEvents(noTimeout)
	default:
		_ = p.idleConn.Read(p.pollCallback) // The file is open, and has no deadline.
	}
	p.runStart = readClock()
	return p.events[:p.eventCount]
}

// prepareSleep returns the time at which the loop must wake up to give its processor back, or 0. A timeout of
// each sleep would program a timer each time, whereas this time changes once per window.
func (p *poller) prepareSleep() time.Duration {
	now := readClock()
	p.runDuration += now - p.runStart
	p.runStart = now
	if now >= p.windowEnd {
		p.beginWindow(now)
	}
	if p.idleFile != nil {
		return 0
	}
	return p.windowEnd + windowDuration
}

const noTimeout = -1

// waitForEvents also returns at a signal, by which the runtime preempts the goroutine.
func (p *poller) waitForEvents(timeoutMilliseconds int) (hasEvents bool) {
	count, _, errno := syscall.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(p.descriptor),
		uintptr(unsafe.Pointer(&p.events)), uintptr(len(p.events)), uintptr(timeoutMilliseconds), 0, 0)
	p.eventCount = int(count)
	if errno != 0 {
		p.eventCount = 0
	}
	return p.eventCount != 0
}

func (p *poller) beginWindow(now time.Duration) {
	threshold := idleDuration
	if p.idleFile != nil {
		threshold = busyDuration
	}
	// The last sleep may have prolonged the window.
	isBusy := float64(p.runDuration)/float64(now-p.windowEnd+windowDuration) >= float64(threshold)/float64(windowDuration)
	switch {
	case isBusy && p.idleFile != nil:
		p.leaveRuntimePoller()
	case !isBusy && p.idleFile == nil:
		// After an error the loop stays busy, which costs only processor time.
		p.idleFile, p.idleConn, _ = DuplicateForRuntime(p.descriptor)
	}
	p.windowEnd, p.runDuration = now+windowDuration, 0
	cpuload.RestoreTimerSlack()
}

// DuplicateForRuntime returns a duplicate of a non-blocking descriptor, which the runtime polls until file is closed.
func DuplicateForRuntime(descriptor int) (file *os.File, raw syscall.RawConn, _ error) {
	duplicate, err := unix.FcntlInt(uintptr(descriptor), unix.F_DUPFD_CLOEXEC, 0)
	if err != nil {
		return nil, nil, os.NewSyscallError("fcntl", err)
	}
	file = os.NewFile(uintptr(duplicate), "duplicate")
	raw, err = file.SyscallConn()
	// Only a file that the runtime polls accepts a deadline.
	if err = errors.Join(err, file.SetDeadline(time.Time{})); err != nil {
		return nil, nil, errors.Join(err, file.Close())
	}
	return file, raw, nil
}

// leaveRuntimePoller hands the work of this thread to others, for which the runtime would otherwise wait until the goroutine
// blocks. The system call of Close wakes the monitor thread, and Gosched wakes a thread that then polls the network and the timers.
func (p *poller) leaveRuntimePoller() {
	p.idleFile.Close()
	p.idleFile, p.idleConn = nil, nil
	runtime.Gosched()
}

// releaseThread precedes a sleep. An idle loop releases its thread anyway, and on busy processors it would wait long for another.
func (p *poller) releaseThread() {
	const maxUtilization = 0.5
	if p.idleFile == nil && cpuload.GetUtilization() < maxUtilization {
		runtime.Gosched()
	}
}

// SignalEvent adds value to an eventfd, by a raw system call. It may be called without a processor.
//
//go:nosplit
//go:norace
//go:nocheckptr
func SignalEvent(descriptor int, value uint64) {
	// The call blocks or fails only when the sum overflows.
	_, _, _ = syscall.RawSyscall6(unix.SYS_WRITE, uintptr(descriptor), uintptr(unsafe.Pointer(&value)), unsafe.Sizeof(value), 0, 0, 0)
}

// TakeEvent resets an eventfd, by a raw system call, and returns its value. It returns 0 if the descriptor is non-blocking and has
// no value, or after a signal. It may be called without a processor.
//
//go:nosplit
//go:norace
//go:nocheckptr
func TakeEvent(descriptor int) (value uint64) {
	_, _, _ = syscall.RawSyscall6(unix.SYS_READ, uintptr(descriptor), uintptr(unsafe.Pointer(&value)), unsafe.Sizeof(value), 0, 0, 0)
	return value
}

package eventloop

import (
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Short calls bypass the scheduler, which would otherwise wake another thread
// whenever one takes more than 20 µs.

// SleepThread blocks the whole loop, and its processor, for a short duration or until a
// signal arrives. Events that arrive meanwhile wake no thread and are then handled as a batch.
func SleepThread(duration time.Duration) {
	timespec := unix.NsecToTimespec(duration.Nanoseconds())
	_, _, _ = unix.RawSyscall(unix.SYS_NANOSLEEP, uintptr(unsafe.Pointer(&timespec)), 0, 0)
}

// collectEvents returns no event after a signal.
func (l *Loop) collectEvents(timeout time.Duration) []unix.EpollEvent {
	if timeout > 0 {
		count, _ := unix.EpollWait(l.epoll, l.events[:], int(timeout.Milliseconds()))
		return l.events[:max(count, 0)]
	}
	count, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(l.epoll), uintptr(unsafe.Pointer(&l.events[0])), uintptr(len(l.events)), 0, 0, 0)
	if errno != 0 {
		return nil
	}
	return l.events[:count]
}

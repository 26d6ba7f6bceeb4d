// Package finetimer sleeps for fractions of a millisecond. Go timers have a resolution of 1 ms while the process has no
// runnable goroutine, whereas a timerfd wakes the runtime's poller on time.
package finetimer

import (
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Timer serves one goroutine. The zero Timer is ready for use.
type Timer struct {
	file            *os.File
	descriptor      uintptr
	expirationCount [8]byte
}

// SleepFor suspends the goroutine, but not its thread. delay must be positive. It returns early on any error.
func (t *Timer) SleepFor(delay time.Duration) {
	if t.WakePollerAfter(delay) {
		t.file.Read(t.expirationCount[:])
	}
}

// WakePollerAfter ends the runtime's sleep after delay, so that a Go timer which is due by then fires on time. delay must be
// positive, and replaces the previous one.
func (t *Timer) WakePollerAfter(delay time.Duration) (isArmed bool) {
	if t.file == nil {
		descriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
		if err != nil {
			return false
		}
		t.descriptor, t.file = uintptr(descriptor), os.NewFile(uintptr(descriptor), "timerfd")
	}
	setting := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(delay))}
	_, _, errno := syscall.RawSyscall6(unix.SYS_TIMERFD_SETTIME, t.descriptor, 0, uintptr(unsafe.Pointer(&setting)), 0, 0, 0)
	return errno == 0
}

// Close releases the descriptor.
func (t *Timer) Close() {
	if t.file != nil {
		t.file.Close()
	}
}

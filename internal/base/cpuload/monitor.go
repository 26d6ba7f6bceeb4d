package cpuload

import (
	"runtime"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// monitorSlack is how long the kernel may prolong each sleep of the runtime's monitor thread.
const monitorSlack = 4 * time.Millisecond

// originalSlack is 0 until SlowRuntimeMonitor.
var originalSlack atomic.Int64

// SlowRuntimeMonitor makes the Go runtime's monitor thread poll about once per monitorSlack. Each system call wakes that thread,
// which otherwise polls every 20 µs, and a storage server makes calls for every read and sync. Call it once, at start-up.
// A blocked call then keeps its processor for up to twice that time, so calls that often wait must use diskio.DefaultFS.
//
// Only a privileged process may set the timer slack of another thread. So all threads raise theirs, and those that run
// goroutines undo that in RestoreTimerSlack. That also corrects the threads which the monitor starts later.
func SlowRuntimeMonitor() {
	// A blocked call would suspend a process that has only one processor.
	if runtime.GOMAXPROCS(0) > 1 {
		originalSlack.Store(int64(getTimerSlack()))
		// The call fails in a build with cgo, which costs only speed.
		_, _, _ = syscall.AllThreadsSyscall(syscall.SYS_PRCTL, unix.PR_SET_TIMERSLACK, uintptr(monitorSlack), 0)
	}
}

// RestoreTimerSlack keeps the timers and the scheduler prompt on the calling thread. It costs one trivial system call. Work that
// recurs on any thread calls it, such as each task of a worker.
func RestoreTimerSlack() {
	if slack := originalSlack.Load(); slack != 0 {
		_, _, _ = syscall.RawSyscall(syscall.SYS_PRCTL, unix.PR_SET_TIMERSLACK, uintptr(slack), 0)
	}
}

func getTimerSlack() time.Duration {
	slack, _ := unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0) // The call cannot fail.
	return time.Duration(slack)
}

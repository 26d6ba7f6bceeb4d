package main

import (
	"runtime"
	"syscall"
	"time"
)

// timerSlack is how long the kernel may postpone the end of a thread's sleep.
const timerSlack = time.Millisecond

// raiseTimerSlack slows the Go runtime's monitor thread. Each blocking system call wakes that thread, which then polls every
// 20 µs and takes the processors of further calls away. A storage server makes such a call for every read and sync.
//
// Only a privileged process may change the slack of a single other thread, so every thread sets its own, and later threads
// inherit it. Any timer can therefore expire timerSlack late. journal/commit-interval.md has the measurements.
func raiseTimerSlack() {
	// A blocked call keeps its processor until the monitor thread polls, which would suspend a process that has only one.
	if runtime.GOMAXPROCS(0) > 1 {
		// The call fails in a build with cgo, which costs only speed.
		_, _, _ = syscall.AllThreadsSyscall(syscall.SYS_PRCTL, syscall.PR_SET_TIMERSLACK, uintptr(timerSlack), 0)
	}
}

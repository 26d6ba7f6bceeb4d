package cpuload

import (
	"runtime"
	"runtime/metrics"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// monitorSlack is how long the kernel may prolong each sleep of the runtime's monitor thread.
const monitorSlack = time.Millisecond

// SlowRuntimeMonitor makes the Go runtime's monitor thread poll about once per monitorSlack. Each blocking system call wakes that
// thread, which otherwise polls every 20 µs, and a storage server makes such a call for every read and sync. Call it at start-up.
//
// Only a privileged process may set the timer slack of another thread. So all threads raise theirs, and those that can run
// goroutines then restore it, which keeps timers and the scheduler prompt. A thread that the monitor starts later inherits the slack.
func SlowRuntimeMonitor() {
	// A blocked call keeps its processor until the monitor polls, which would suspend a process that has only one.
	if runtime.GOMAXPROCS(0) == 1 {
		return
	}
	defaultSlack := getTimerSlack()
	// The call fails in a build with cgo, which costs only speed.
	if _, _, errno := syscall.AllThreadsSyscall(syscall.SYS_PRCTL, unix.PR_SET_TIMERSLACK, uintptr(monitorSlack), 0); errno != 0 {
		return
	}
	runOnEveryThread(func() { _ = unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(defaultSlack), 0, 0, 0) })
}

func getTimerSlack() time.Duration {
	slack, _ := unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0) // The call cannot fail.
	return time.Duration(slack)
}

// runOnEveryThread calls action on each thread that is free to run a goroutine. The runtime starts a thread only if it has no
// idle one, so it occupies threads until their number exceeds that of the start.
func runOnEveryThread(action func()) {
	threadCount := []metrics.Sample{{Name: "/sched/threads/total:threads"}}
	metrics.Read(threadCount)
	var occupied, finished sync.WaitGroup
	release := make(chan struct{})
	for range threadCount[0].Value.Uint64() {
		occupied.Add(1)
		finished.Go(func() {
			runtime.LockOSThread()
			defer runtime.UnlockOSThread()
			action()
			occupied.Done()
			<-release
		})
	}
	occupied.Wait()
	close(release)
	finished.Wait()
}

// Package eventloop runs blocking-style network code as coroutines on one
// goroutine, over its own epoll instance. It avoids the thread wake-ups that the
// Go scheduler pays per request; see journal/load-generator.md. Nothing in it is
// safe for concurrent use.
package eventloop

import (
	"fmt"
	"iter"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"ecstore/internal/base/prefetch"
	"ecstore/internal/base/rawsocket"
)

const (
	// deadlineResolution is the period at which the deadlines of tasks are checked.
	deadlineResolution = 5 * time.Millisecond
	// BatchInterval is the shortest sleep of a busy loop. It adds to the measured latency, and saves a
	// wake-up per request; see journal/load-generator.md.
	BatchInterval = 150 * time.Microsecond
	// From minBatchedTaskCount tasks on, one round through them takes much longer than BatchInterval.
	minBatchedTaskCount = 100
	// Run sleeps for the time in which 1/batchesPerRound of its tasks get an event, but at most maxBatchInterval. That adds
	// about half of this fraction to the latency, and makes the wake-ups per request independent of the request rate.
	batchesPerRound  = 16
	maxBatchInterval = 500 * time.Microsecond
)

// Loop multiplexes tasks and their connections.
type Loop struct {
	epoll   int
	events  [256]unix.EpollEvent
	vectors rawsocket.Vector
	// connections is indexed by descriptor.
	connections []*Connection
	tasks       map[*Task]struct{}
	// runnable holds the tasks that yielded or whose event has arrived.
	runnable []*Task
	// No task's wakeTime precedes earliestWakeTime, so the tasks are rarely scanned.
	earliestWakeTime, nextDeadlineCheck time.Time
}

// New returns a loop without tasks.
func New() (*Loop, error) {
	epoll, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("create epoll instance: %w", err)
	}
	return &Loop{epoll: epoll, tasks: map[*Task]struct{}{}}, nil
}

// Close closes the loop and its connections. No task may be running.
func (l *Loop) Close() error {
	for _, connection := range l.connections {
		if connection != nil {
			connection.Close()
		}
	}
	return unix.Close(l.epoll)
}

// Task is a coroutine. It runs until it waits, and the loop resumes it.
type Task struct {
	loop    *Loop
	resume  func() (struct{}, bool)
	suspend func(struct{}) bool
	// wakeTime is when the loop resumes the waiting task at the latest. It is zero outside waitUntil.
	wakeTime time.Time
	// These fields serve only prefetchState, so they may be stale.
	stackAddress, stateAddress, stateSize uintptr
}

// StartTask runs body until it first waits.
func (l *Loop) StartTask(body func(*Task)) {
	task := &Task{loop: l}
	l.tasks[task] = struct{}{}
	task.resume, _ = iter.Pull(func(suspend func(struct{}) bool) {
		task.suspend = suspend
		body(task)
		delete(l.tasks, task)
	})
	task.resume()
}

// Suspend returns after the loop's owner has called Resume.
func (t *Task) Suspend() {
	t.stackAddress = uintptr(unsafe.Pointer(&t))
	t.suspend(struct{}{})
}

// SetState names memory that the task uses whenever it is resumed.
func SetState[T any](t *Task, state *T) {
	t.stateAddress, t.stateSize = uintptr(unsafe.Pointer(state)), unsafe.Sizeof(*state)
}

func (t *Task) prefetchState() {
	const runtimeFrameBytes, callerFrameBytes = 256, 1280
	prefetch.LoadRange(t.stackAddress-runtimeFrameBytes, runtimeFrameBytes+callerFrameBytes)
	prefetch.LoadRange(t.stateAddress, t.stateSize)
}

// Resume continues a task that called Suspend, until it next waits.
func (t *Task) Resume() { t.resume() }

// Sleep waits for at least duration.
func (t *Task) Sleep(duration time.Duration) { t.waitUntil(time.Now().Add(duration)) }

// Yield lets the other tasks run.
func (t *Task) Yield() {
	t.loop.runnable = append(t.loop.runnable, t)
	t.Suspend()
}

// waitUntil returns false if wakeTime passed, and true if a connection's event came first.
func (t *Task) waitUntil(wakeTime time.Time) bool {
	t.wakeTime = wakeTime
	t.loop.noteWakeTime(wakeTime)
	t.Suspend()
	hasEvent := !t.wakeTime.IsZero()
	t.wakeTime = time.Time{}
	return hasEvent
}

// Run resumes tasks until all have returned.
func (l *Loop) Run() {
	for timeout, interval := time.Duration(0), BatchInterval; len(l.tasks) > 0; {
		eventCount := l.pollWithTimeout(timeout)
		timeout = 0
		if l.hasBacklog(eventCount) {
			continue
		} else if eventCount > 0 && len(l.tasks) >= minBatchedTaskCount {
			interval = adjustInterval(interval, eventCount*batchesPerRound < len(l.tasks))
			SleepThread(interval)
		} else {
			timeout = deadlineResolution
		}
	}
}

func adjustInterval(interval time.Duration, wasBatchSmall bool) time.Duration {
	if wasBatchSmall {
		return min(interval+interval/8, maxBatchInterval)
	}
	return max(interval-interval/8, BatchInterval)
}

// Poll resumes the tasks that can continue, without blocking. It reports
// whether there may be more to do at once.
func (l *Loop) Poll() bool { return l.hasBacklog(l.pollWithTimeout(0)) }

func (l *Loop) hasBacklog(eventCount int) bool {
	return len(l.runnable) > 0 || eventCount == len(l.events)
}

func (l *Loop) pollWithTimeout(timeout time.Duration) (eventCount int) {
	events := l.collectEvents(timeout)
	for _, event := range events {
		prefetch.OwnValue(l.connections[event.Fd])
	}
	// All connections are updated before any task runs, because a task can close
	// one and open another with the same descriptor.
	for _, event := range events {
		if connection := l.connections[event.Fd]; connection != nil {
			connection.recordEvents(event.Events)
		}
	}
	runnableCount := len(l.runnable)
	for index := range runnableCount {
		if index+1 < runnableCount {
			l.runnable[index+1].prefetchState()
		}
		l.runnable[index].resume()
	}
	l.runnable = append(l.runnable[:0], l.runnable[runnableCount:]...)
	if now := time.Now(); now.After(l.nextDeadlineCheck) && now.After(l.earliestWakeTime) && len(events) < len(l.events) {
		l.nextDeadlineCheck = now.Add(deadlineResolution)
		l.resumeExpiredTasks(now)
	}
	return len(events)
}

func (l *Loop) noteWakeTime(wakeTime time.Time) {
	if wakeTime.Before(l.earliestWakeTime) {
		l.earliestWakeTime = wakeTime
	}
}

func (l *Loop) resumeExpiredTasks(now time.Time) {
	l.earliestWakeTime = now.Add(time.Hour)
	for task := range l.tasks {
		switch {
		case task.wakeTime.IsZero():
		case now.After(task.wakeTime):
			task.wakeTime = time.Time{}
			task.resume()
		default:
			l.noteWakeTime(task.wakeTime)
		}
	}
}

// WaitForEvent blocks until a connection has an event, a signal arrives or
// timeout passes. Unlike the runtime's timers, it does not round up to a millisecond.
func (l *Loop) WaitForEvent(timeout time.Duration) {
	timespec := unix.NsecToTimespec(min(timeout, deadlineResolution).Nanoseconds())
	_, _ = unix.Ppoll([]unix.PollFd{{Fd: int32(l.epoll), Events: unix.POLLIN}}, &timespec, nil)
}

package eventloop

import (
	"fmt"
	"iter"
	"runtime/debug"
	"sync"
	"time"

	"ecstore/internal/base/cpuload"
)

// Task is a function that shares its thread with the other tasks of its loop. It must therefore wait only in Wait, Sleep
// and RunBlocking, or briefly for a mutex. While it calls those or Yield, it must hold no mutex that another task takes.
// Only the task itself may call a method, unless the comment says otherwise.
type Task struct {
	pool *Pool
	kind any
	// loop is nil if the task is an ordinary goroutine, which uses wakeups and timer instead.
	loop    *loop
	wakeups chan struct{}
	// timerMutex guards timer.
	timerMutex sync.Mutex
	timer      *time.Timer

	// next resumes the coroutine, and suspend returns from that.
	next    func() (struct{}, bool)
	suspend func(struct{}) bool
	// isOnLoop is false outside Run, and inside RunBlocking.
	isOnLoop bool
	// hasInput and hasHangUp record the events of the watched descriptors.
	hasInput, hasHangUp bool
	// blockingCalls passes functions to the caller of Run, and is closed when the task ends.
	blockingCalls chan func()

	// loop.mutex guards the remaining fields.
	// isWaiting says that the task is suspended in Wait, and isWoken that the next Wait returns without waiting.
	isWaiting, isWoken bool
	// wakeTime is the result of readClock at which the task is woken, or 0.
	wakeTime time.Duration
}

func (t *Task) initialize() {
	if t.loop == nil {
		t.wakeups = make(chan struct{}, 1)
	} else {
		t.blockingCalls = make(chan func(), 1)
	}
}

// HasLoop reports whether the task can use WatchDescriptor. Any goroutine may call it.
func (t *Task) HasLoop() bool { return t.loop != nil }

// IsOnLoop reports whether the caller runs on the thread of a loop, and so must not block.
func (t *Task) IsOnLoop() bool { return t.isOnLoop }

// Run runs body as the task, and returns when that has. It must be called exactly once.
func (t *Task) Run(body func()) {
	defer t.CancelTimer()
	if t.loop == nil {
		body()
		return
	}
	defer t.pool.releaseLoop(t.loop, t.kind)
	t.next, _ = iter.Pull(func(suspend func(struct{}) bool) {
		defer addStackToPanic()
		t.suspend, t.isOnLoop = suspend, true
		body()
		t.isOnLoop = false
		close(t.blockingCalls)
	})
	t.scheduleResume()
	for call := range t.blockingCalls {
		cpuload.RestoreTimerSlack()
		call()
		t.scheduleResume()
	}
}

// addStackToPanic keeps the stack of a task, whose panic iter.Pull repeats on the goroutine of the loop.
func addStackToPanic() {
	if value := recover(); value != nil {
		panic(fmt.Sprintf("%v\n\n%s", value, debug.Stack()))
	}
}

func (t *Task) resume() { t.next() }

// scheduleResume may precede the suspension, because only the loop resumes a task.
func (t *Task) scheduleResume() {
	t.loop.mutex.Lock()
	t.loop.ready = append(t.loop.ready, t)
	t.loop.unlockAndWake()
}

// RunBlocking runs call on the goroutine that has called Run, while the loop runs its other tasks. That costs two thread wake-ups.
// call must not use Wait. Inside another such call, outside Run, and on a nil t, it is an ordinary call.
func (t *Task) RunBlocking(call func()) {
	if t == nil || !t.isOnLoop {
		call()
		return
	}
	t.NoteHandOff()
	t.isOnLoop = false
	t.blockingCalls <- call
	t.suspend(struct{}{})
	t.isOnLoop = true
}

// NoteHandOff says that the task is making a goroutine runnable. It accepts a nil t. While processors are idle, the loop then leaves
// its thread to that goroutine before it sleeps, and continues on another one. So the loop waits for a wake-up, and not the goroutine.
func (t *Task) NoteHandOff() {
	if t != nil && t.isOnLoop {
		t.loop.hasHandedOff = true
	}
}

// Yield lets the loop poll, and run its other ready tasks.
func (t *Task) Yield() {
	if t.isOnLoop {
		t.scheduleResume()
		t.suspend(struct{}{})
	}
}

// Wait returns once the task has been woken since the previous Wait: by Wake, by its timer, or by a watched descriptor. Wake-ups
// coalesce, so the caller must check its condition in a loop. Like Yield, it always lets the other tasks run.
func (t *Task) Wait() {
	if t.loop == nil {
		<-t.wakeups
		return
	}
	t.loop.mutex.Lock()
	if t.isWoken {
		t.loop.ready = append(t.loop.ready, t)
	}
	t.isWaiting, t.isWoken = !t.isWoken, false
	t.loop.mutex.Unlock()
	t.suspend(struct{}{})
}

// Sleep returns after duration. It consumes the wake-ups until then, and the timer.
func (t *Task) Sleep(duration time.Duration) {
	if !t.isOnLoop {
		time.Sleep(duration)
		return
	}
	end := readClock() + duration
	for ; duration > 0; duration = end - readClock() {
		t.loop.mutex.Lock()
		t.loop.timers.setWakeTime(t, end)
		t.loop.mutex.Unlock()
		t.Wait()
	}
}

// Wake ends the present or the next Wait. Any goroutine may call it. From a task of the same loop, it needs no system call.
func (t *Task) Wake() {
	if t.loop == nil {
		select {
		case t.wakeups <- struct{}{}:
		default:
		}
		return
	}
	t.loop.mutex.Lock()
	t.wakeLocked()
	t.loop.unlockAndWake()
}

func (t *Task) wakeLocked() {
	if t.isWaiting {
		t.loop.ready = append(t.loop.ready, t)
	}
	t.isWaiting, t.isWoken = false, !t.isWaiting
}

// SetTimer has Wake called after delay, instead of at the time of an earlier call. Any goroutine may call it.
func (t *Task) SetTimer(delay time.Duration) {
	if t.loop != nil {
		t.setWakeTime(max(readClock()+delay, 1))
		return
	}
	t.timerMutex.Lock()
	defer t.timerMutex.Unlock()
	if t.timer == nil {
		t.timer = time.AfterFunc(delay, t.Wake)
	} else {
		t.timer.Reset(delay)
	}
}

// CancelTimer undoes SetTimer, unless the timer has expired. Any goroutine may call it.
func (t *Task) CancelTimer() {
	if t.loop != nil {
		t.setWakeTime(0)
		return
	}
	t.timerMutex.Lock()
	defer t.timerMutex.Unlock()
	if t.timer != nil {
		t.timer.Stop()
	}
}

func (t *Task) setWakeTime(wakeTime time.Duration) {
	l := t.loop
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.timers.setWakeTime(t, wakeTime)
	if l.isSleeping {
		l.timers.armAlarm(l.alarm)
	}
}

// WatchDescriptor wakes the task whenever descriptor gets new input, an error or its end. It requires HasLoop. Any goroutine may
// call it, and UnwatchDescriptor, which must precede the closing of descriptor.
func (t *Task) WatchDescriptor(descriptor int) error {
	t.loop.mutex.Lock()
	defer t.loop.mutex.Unlock()
	err := t.loop.poller.addDescriptor(descriptor)
	if err == nil {
		t.loop.watchers[int32(descriptor)] = t
	}
	return err
}

// TakeInput reports whether a watched descriptor has woken the task since the previous call. It stays true after the end of
// a stream, which causes no second event once the bytes before it have been read. It requires IsOnLoop.
func (t *Task) TakeInput() bool {
	hasInput := t.hasInput
	t.hasInput = t.hasHangUp
	return hasInput
}

// UnwatchDescriptor undoes WatchDescriptor.
func (t *Task) UnwatchDescriptor(descriptor int) {
	t.loop.mutex.Lock()
	defer t.loop.mutex.Unlock()
	t.loop.poller.removeDescriptor(descriptor)
	delete(t.loop.watchers, int32(descriptor))
}

// Package eventloop runs tasks as coroutines of one goroutine, which waits for their descriptors and timers itself.
//
// The Go scheduler wakes a second thread whenever a goroutine becomes runnable, and moves goroutines between threads. A switch
// between tasks does neither, so a message costs one wake-up, and the tasks share the cache of one core. journal/event-loop.md has the measurements.
package eventloop

import (
	"errors"
	"fmt"
	"sync"

	"golang.org/x/sys/unix"

	"ecstore/internal/base/cpuload"
)

// Pool holds the loops of a process, which run until it exits. The zero Pool has none. It is safe for concurrent use.
type Pool struct {
	mutex sync.Mutex
	loops []*loop
}

// Grow starts loops until the pool has loopCount. Each adds a processor to GOMAXPROCS, because a busy loop keeps its own.
func (p *Pool) Grow(loopCount int) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for len(p.loops) < loopCount {
		l, err := newLoop()
		if err != nil {
			return fmt.Errorf("start an event loop: %w", err)
		}
		p.loops = append(p.loops, l)
		cpuload.AddDedicatedProcessor()
		go l.run()
	}
	return nil
}

// NewTask returns a task on the loop with the fewest tasks of kind, which may be any comparable value. Without a loop, and
// on a nil Pool, the task runs as an ordinary goroutine, which virtual time requires.
func (p *Pool) NewTask(kind any) *Task {
	t := &Task{pool: p, kind: kind, loop: p.assignLoop(kind)}
	t.initialize()
	return t
}

func (p *Pool) assignLoop(kind any) (selected *loop) {
	if p == nil {
		return nil
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, l := range p.loops {
		if selected == nil || l.taskCounts[kind] < selected.taskCounts[kind] {
			selected = l
		}
	}
	if selected != nil {
		selected.taskCounts[kind]++
	}
	return selected
}

func (p *Pool) releaseLoop(l *loop, kind any) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	l.taskCounts[kind]--
}

type loop struct {
	poller poller
	// wakeup is an eventfd that ends the sleep of the loop, and alarm a timerfd that does.
	wakeup, alarm int
	// taskCounts is guarded by Pool.mutex.
	taskCounts map[any]int
	// resumed and hasHandedOff belong to the goroutine of the loop.
	resumed      []*Task
	hasHandedOff bool

	mutex sync.Mutex
	// isSleeping says that the loop needs wakeup to notice an addition to ready.
	isSleeping bool
	ready      []*Task
	watchers   map[int32]*Task
	timers     timerList
}

func newLoop() (*loop, error) {
	l := &loop{taskCounts: make(map[any]int), watchers: make(map[int32]*Task)}
	var wakeupErr, alarmErr error
	l.wakeup, wakeupErr = unix.Eventfd(0, unix.EFD_NONBLOCK|unix.EFD_CLOEXEC)
	l.alarm, alarmErr = unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	err := errors.Join(wakeupErr, alarmErr, l.poller.open())
	if err == nil {
		err = errors.Join(l.poller.addDescriptor(l.wakeup), l.poller.addDescriptor(l.alarm))
	}
	if err != nil {
		// The descriptor of a failed call is -1.
		_, _, _ = unix.Close(l.wakeup), unix.Close(l.alarm), unix.Close(l.poller.descriptor)
		return nil, err
	}
	return l, nil
}

// run resumes each ready task once between two polls, so that no task can starve another.
func (l *loop) run() {
	for {
		mayWait := l.prepareSleep()
		if mayWait && l.hasHandedOff {
			l.hasHandedOff = false
			l.poller.releaseThread()
		}
		l.collectEvents(l.poller.poll(mayWait))
		for _, t := range l.resumed {
			t.resume()
		}
		clear(l.resumed)
	}
}

// prepareSleep reports whether the next poll may wait.
func (l *loop) prepareSleep() bool {
	idleTime := l.poller.prepareSleep()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.isSleeping, l.timers.latestAlarmTime = len(l.ready) == 0, idleTime
	if l.isSleeping {
		l.timers.armAlarm(l.alarm)
	}
	return l.isSleeping
}

// collectEvents moves the ready tasks to l.resumed.
func (l *loop) collectEvents(events []unix.EpollEvent) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.isSleeping = false
	for index := range events {
		if t := l.watchers[events[index].Fd]; t != nil {
			t.hasInput, t.hasHangUp = true, t.hasHangUp || events[index].Events&^unix.EPOLLIN != 0
			t.wakeLocked()
		}
	}
	l.timers.expireTimers()
	l.resumed, l.ready = l.ready, l.resumed[:0]
}

// unlockAndWake follows an addition to l.ready.
func (l *loop) unlockAndWake() {
	needsWakeup := l.isSleeping && len(l.ready) != 0
	l.isSleeping = l.isSleeping && !needsWakeup
	l.mutex.Unlock()
	if needsWakeup {
		SignalEvent(l.wakeup, 1)
	}
}

package rpc

import (
	"os"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// Task is work for Client.Schedule.
type Task interface {
	// RunTask must not block.
	RunTask()
}

// wakeupID marks the eventfd among the events of a loop.
const wakeupID = 0

// loop is one goroutine that runs a client's tasks, delivers the replies of all its interactive
// connections and writes their queues. The state of a fan-out then stays in one core's cache, where
// a reader goroutine per connection moves it between cores with every reply. journal/proxy-loop.md
// has the measurements.
//
// It waits in system calls, not in the runtime's poller, so that it stays on its thread.
type loop struct {
	flusher
	epoll, wakeupEvent int
	// isParked is set while the loop may be blocked until an event.
	isParked atomic.Bool

	taskMutex   sync.Mutex
	tasks       []Task
	connections map[int32]*clientConnection
	lastID      int32
	isStopped   bool
}

func newLoop(deferDelay time.Duration) (*loop, error) {
	l := &loop{connections: map[int32]*clientConnection{}}
	l.deferDelay, l.wake = deferDelay, l.wakeLoop
	var err error
	if l.epoll, err = unix.EpollCreate1(unix.EPOLL_CLOEXEC); err != nil {
		return nil, os.NewSyscallError("epoll_create1", err)
	}
	if l.wakeupEvent, err = unix.Eventfd(0, unix.EFD_NONBLOCK|unix.EFD_CLOEXEC); err != nil {
		unix.Close(l.epoll)
		return nil, os.NewSyscallError("eventfd", err)
	}
	// With an edge trigger every write is an event, so the counter never needs to be read.
	return l, l.watchDescriptor(l.wakeupEvent, unix.EPOLLIN|unix.EPOLLET, wakeupID)
}

func (l *loop) watchDescriptor(descriptor int, events uint32, id int32) error {
	return os.NewSyscallError("epoll_ctl", unix.EpollCtl(l.epoll, unix.EPOLL_CTL_ADD, descriptor, &unix.EpollEvent{Events: events, Fd: id}))
}

// closeDescriptors requires that the loop and all its connections have ended.
func (l *loop) closeDescriptors() {
	unix.Close(l.epoll)
	unix.Close(l.wakeupEvent)
}

var eventIncrement = []byte{1, 0, 0, 0, 0, 0, 0, 0}

func (l *loop) wakeLoop() {
	if l.isParked.Load() && l.isParked.CompareAndSwap(true, false) {
		// The write fails only if the counter overflows.
		_, _ = unix.Write(l.wakeupEvent, eventIncrement)
	}
}

// scheduleTask returns false once the loop has stopped.
func (l *loop) scheduleTask(task Task) bool {
	l.taskMutex.Lock()
	isAccepted := !l.isStopped
	if isAccepted {
		l.tasks = append(l.tasks, task)
	}
	l.taskMutex.Unlock()
	l.wakeLoop()
	return isAccepted
}

func (l *loop) stopLoop() {
	l.taskMutex.Lock()
	l.isStopped = true
	l.taskMutex.Unlock()
	l.wakeLoop()
}

// serveConnection has the loop read c, and returns when c is closed.
func (l *loop) serveConnection(c *clientConnection) (err error) {
	l.taskMutex.Lock()
	l.lastID = max(l.lastID+1, wakeupID+1)
	id := l.lastID
	l.connections[id] = c
	l.taskMutex.Unlock()
	// Closing the socket removes it from the epoll set.
	if controlErr := c.socket.raw.Control(func(descriptor uintptr) { err = l.watchDescriptor(int(descriptor), unix.EPOLLIN, id) }); controlErr != nil {
		err = controlErr
	}
	if err == nil {
		<-c.lifetime.Done()
	}
	l.taskMutex.Lock()
	delete(l.connections, id)
	l.taskMutex.Unlock()
	return err
}

func (l *loop) runLoop() {
	events := make([]unix.EpollEvent, 128)
	var readable []*clientConnection
	var tasks []Task
	for isStopped := false; !isStopped; {
		eventCount := l.waitForEvents(events)
		l.taskMutex.Lock()
		for _, event := range events[:eventCount] {
			if connection := l.connections[event.Fd]; connection != nil {
				readable = append(readable, connection)
			}
		}
		tasks, l.tasks, isStopped = l.tasks, tasks[:0], l.isStopped
		l.taskMutex.Unlock()
		// Replies come first, so that a task that checks for a timeout sees those that have arrived.
		for _, connection := range readable {
			connection.pollReplies()
		}
		for _, task := range tasks {
			task.RunTask()
		}
		l.sweepLinks()
		clear(tasks)
		clear(readable)
		readable = readable[:0]
	}
}

// waitForEvents waits for the next sweep under load, and otherwise for any work.
func (l *loop) waitForEvents(events []unix.EpollEvent) int {
	timeout := 0
	if delay, isPaced := l.pacer.getSweepDelay(); isPaced {
		duration := unix.NsecToTimespec(int64(delay))
		// An interrupted sleep costs only batching.
		_ = unix.Nanosleep(&duration, nil)
	} else if l.isParked.Store(true); !l.hasWork() {
		timeout = -1
	}
	count, _ := unix.EpollWait(l.epoll, events, timeout) // The only possible error is EINTR.
	l.isParked.Store(false)
	return max(count, 0)
}

func (l *loop) hasWork() bool {
	l.taskMutex.Lock()
	defer l.taskMutex.Unlock()
	return len(l.tasks) > 0 || l.isStopped || l.hasScheduledLinks()
}

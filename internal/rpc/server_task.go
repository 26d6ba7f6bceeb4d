package rpc

import (
	"net"

	"ecstore/internal/base/eventloop"
	"ecstore/internal/base/rawsocket"
)

// createTask sets c.task, and moves socket to its event loop if it has one. The other lanes carry long messages, whose copying and
// encryption would delay the small requests of a loop.
func (c *serverConnection) createTask(socket *socket) error {
	var loops *eventloop.Pool
	tcp, isTCP := socket.tcp.(*net.TCPConn)
	if isTCP && c.lane == LaneInteractive {
		loops = c.dialed.config.Loops
	}
	c.task = loops.NewTask(c.lane)
	c.replies.task, socket.task = c.task, c.task
	if !c.task.HasLoop() {
		return nil
	}
	moved, err := rawsocket.MoveToTask(tcp, c.task, func() error {
		c.flushIfDue()
		return socket.fillReader()
	})
	if err == nil {
		socket.Stream, socket.closer, c.deferringTask = moved, moved, c.task
	}
	return err
}

// flushIfDue writes the frames of deferFlushAndUnlock, for which the timer of the task has woken it.
func (c *serverConnection) flushIfDue() {
	c.mutex.Lock()
	if c.dueTime != 0 && c.dueTime <= ReadClock() {
		c.dueTime = 0
		c.flushAndUnlock()
	} else {
		c.mutex.Unlock()
	}
}

// RunBlocking runs call, which may block, without delaying other connections. It accepts a nil b.
func (b *ReplyBatch) RunBlocking(call func()) {
	if b == nil {
		call()
	} else {
		b.task.RunBlocking(call)
	}
}

// NoteHandOff says that a request is passing to another goroutine, which can then start sooner. It accepts a nil b.
func (b *ReplyBatch) NoteHandOff() {
	if b != nil {
		b.task.NoteHandOff()
	}
}

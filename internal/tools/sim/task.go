package sim

import (
	"errors"
	"iter"
)

// errRunEnded unwinds a task that is still blocked at the end of a run.
var errRunEnded = errors.New("the run has ended")

// task runs blocking code on a coroutine. It only ever runs inside an event, so the simulation
// stays sequential. The task of a crashed process is never resumed.
type task struct {
	body   func(*task)
	resume func()
	stop   func()
	yield  func(struct{}) bool
}

// startTask runs body until it first blocks. Coroutines are reused, because their stacks are large.
func (c *cluster) startTask(body func(*task)) {
	if len(c.idleTasks) == 0 {
		c.idleTasks = append(c.idleTasks, c.newTask())
	}
	t := c.idleTasks[len(c.idleTasks)-1]
	c.idleTasks, t.body = c.idleTasks[:len(c.idleTasks)-1], body
	t.resume()
}

func (c *cluster) newTask() *task {
	t := new(task)
	next, stop := iter.Pull(func(yield func(struct{}) bool) {
		defer c.recoverPanic()
		for t.yield = yield; ; {
			t.body(t)
			c.idleTasks = append(c.idleTasks, t)
			if !yield(struct{}{}) {
				return
			}
		}
	})
	t.resume, t.stop = func() { next() }, stop
	c.tasks = append(c.tasks, t)
	return t
}

// stopTasks releases the coroutines of a finished run.
func (c *cluster) stopTasks() {
	for _, t := range c.tasks {
		t.stop()
	}
}

// block returns when an event has called t.resume.
func (t *task) block() {
	if !t.yield(struct{}{}) {
		panic(errRunEnded)
	}
}

// waitGroup blocks a task until a number of events have happened.
type waitGroup struct {
	task         *task
	pendingCount int
	isWaiting    bool
}

func (g *waitGroup) markDone() {
	g.pendingCount--
	if g.pendingCount == 0 && g.isWaiting {
		g.isWaiting = false
		g.task.resume()
	}
}

func (g *waitGroup) waitForAll() {
	g.isWaiting = g.pendingCount > 0
	if g.isWaiting {
		g.task.block()
	}
}

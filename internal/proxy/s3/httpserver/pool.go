package httpserver

import (
	"runtime"
	"slices"
	"sync"
	"time"

	"ecstore/internal/base/prefetch"
)

const (
	// tasksPerWakeup is the queue length for which one goroutine is being woken at a time.
	tasksPerWakeup = 16
	// workerIdleTimeout ends a goroutine that was not needed for that long.
	workerIdleTimeout = 2 * time.Second
)

// taskQueue is a FIFO queue, whose elements start at firstIndex.
type taskQueue[T any] struct {
	tasks      []*T
	firstIndex int
}

func (q *taskQueue[T]) getLength() int { return len(q.tasks) - q.firstIndex }

func (q *taskQueue[T]) pushTasks(tasks ...*T) {
	if q.firstIndex > len(q.tasks)/2 {
		q.tasks, q.firstIndex = slices.Delete(q.tasks, 0, q.firstIndex), 0
	}
	q.tasks = append(q.tasks, tasks...)
}

// popTask returns nil if the queue is empty. It prefetches the next task.
func (q *taskQueue[T]) popTask() *T {
	if q.getLength() == 0 {
		return nil
	}
	q.firstIndex++
	if q.getLength() > 0 {
		prefetch.OwnValue(q.tasks[q.firstIndex])
	}
	return q.tasks[q.firstIndex-1]
}

// workerPool runs the connections that have input, and the requests that have been resumed, on as few goroutines as possible.
// A goroutine takes the next task when its handler returns, and wakes its successor beforehand in case that handler blocks.
// A backlog thus costs one pointer per task, and goroutines are proportional to the requests that block.
// journal/http-workers.md has the measurements.
type workerPool struct {
	maxWakingCount int

	mutex sync.Mutex
	// resumed is served before connections, because its requests hold memory and permits.
	resumed     taskQueue[worker]
	connections taskQueue[connection]
	// wakingCount counts the goroutines that will look at the queues as soon as they run.
	wakingCount int
	// idle has a channel for each idle goroutine. It is a stack, because the last one's memory is most likely to be cached.
	// Its first unusedCount goroutines have not run since the last call of endUnusedWorkers.
	idle            []chan struct{}
	unusedCount     int
	isTrimScheduled bool
	isClosed        bool
}

func newWorkerPool() *workerPool { return &workerPool{maxWakingCount: runtime.GOMAXPROCS(0)} }

// submitConnections does not block.
func (p *workerPool) submitConnections(connections []*connection) {
	p.mutex.Lock()
	p.connections.pushTasks(connections...)
	p.wakeGoroutineAndUnlock()
}

// submitWorker queues a suspended request that may continue. It does not block.
func (p *workerPool) submitWorker(w *worker) {
	p.mutex.Lock()
	p.resumed.pushTasks(w)
	p.wakeGoroutineAndUnlock()
}

func (p *workerPool) countTasks() int { return p.resumed.getLength() + p.connections.getLength() }

// wakeGoroutineAndUnlock wakes or starts one goroutine, if the queues need another.
func (p *workerPool) wakeGoroutineAndUnlock() {
	if p.wakingCount*tasksPerWakeup >= p.countTasks() || p.wakingCount == p.maxWakingCount {
		p.mutex.Unlock()
		return
	}
	p.wakingCount++
	lastIndex := len(p.idle) - 1
	if lastIndex < 0 {
		p.mutex.Unlock()
		go p.runTasks(make(chan struct{}, 1))
		return
	}
	wakeup := p.idle[lastIndex]
	p.idle[lastIndex], p.idle, p.unusedCount = nil, p.idle[:lastIndex], min(p.unusedCount, lastIndex)
	p.mutex.Unlock()
	wakeup <- struct{}{}
}

func (p *workerPool) runTasks(wakeup chan struct{}) {
	for isWoken := true; isWoken; _, isWoken = <-wakeup {
		p.mutex.Lock()
		for p.wakingCount--; p.countTasks() > 0; p.mutex.Lock() {
			if w := p.resumed.popTask(); w != nil {
				p.wakeGoroutineAndUnlock()
				w.runUntilIdle()
			} else {
				c := p.connections.popTask()
				p.wakeGoroutineAndUnlock()
				serveConnection(c)
			}
		}
		if p.isClosed {
			close(wakeup)
		} else {
			p.idle = append(p.idle, wakeup)
			p.scheduleTrimLocked()
		}
		p.mutex.Unlock()
	}
}

func (p *workerPool) scheduleTrimLocked() {
	if !p.isTrimScheduled && len(p.idle) > 0 {
		p.isTrimScheduled = true
		time.AfterFunc(workerIdleTimeout, p.endUnusedWorkers)
	}
}

func (p *workerPool) endUnusedWorkers() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.endWorkersLocked(p.unusedCount)
	p.isTrimScheduled = false
	p.scheduleTrimLocked()
}

func (p *workerPool) endWorkersLocked(count int) {
	for _, wakeup := range p.idle[:count] {
		close(wakeup)
	}
	p.idle = slices.Delete(p.idle, 0, count)
	p.unusedCount = len(p.idle)
}

// endAllWorkers ends each goroutine once it is idle.
func (p *workerPool) endAllWorkers() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.isClosed = true
	p.endWorkersLocked(len(p.idle))
}

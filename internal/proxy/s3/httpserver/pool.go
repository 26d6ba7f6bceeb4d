package httpserver

import (
	"runtime"
	"slices"
	"sync"
	"time"

	"ecstore/internal/base/prefetch"
)

const (
	// connectionsPerWakeup is the queue length for which one worker is being woken at a time.
	connectionsPerWakeup = 16
	// workerIdleTimeout ends a worker that was not needed for that long.
	workerIdleTimeout = 2 * time.Second
)

// workerPool runs the connections that have input on as few goroutines as possible. A worker takes the next connection
// when it has answered, and wakes its successor beforehand in case its handler blocks. A backlog thus costs
// one pointer per connection, and goroutines are proportional to the requests that block. journal/http-workers.md has the measurements.
type workerPool struct {
	maxWakingCount int

	mutex sync.Mutex
	// queue has the connections that wait for a worker, from firstIndex on.
	queue      []*connection
	firstIndex int
	// wakingCount counts the workers that will look at the queue as soon as they run.
	wakingCount int
	// idle is a stack, because the last worker's memory is most likely to be cached. Its first unusedCount workers
	// have not run since the last call of endUnusedWorkers.
	idle            []*worker
	unusedCount     int
	isTrimScheduled bool
	isClosed        bool
}

func newWorkerPool() *workerPool { return &workerPool{maxWakingCount: runtime.GOMAXPROCS(0)} }

// submitConnections does not block.
func (p *workerPool) submitConnections(connections []*connection) {
	p.mutex.Lock()
	if p.firstIndex > len(p.queue)/2 {
		p.queue, p.firstIndex = slices.Delete(p.queue, 0, p.firstIndex), 0
	}
	p.queue = append(p.queue, connections...)
	p.wakeWorkerAndUnlock()
}

// wakeWorkerAndUnlock wakes or starts one worker, if the queue needs another.
func (p *workerPool) wakeWorkerAndUnlock() {
	if p.wakingCount*connectionsPerWakeup >= len(p.queue)-p.firstIndex || p.wakingCount == p.maxWakingCount {
		p.mutex.Unlock()
		return
	}
	prefetch.OwnValue(p.queue[p.firstIndex])
	p.wakingCount++
	lastIndex := len(p.idle) - 1
	if lastIndex < 0 {
		p.mutex.Unlock()
		go p.runWorker(&worker{wakeup: make(chan struct{}, 1)})
		return
	}
	w := p.idle[lastIndex]
	p.idle[lastIndex], p.idle, p.unusedCount = nil, p.idle[:lastIndex], min(p.unusedCount, lastIndex)
	p.mutex.Unlock()
	prefetch.OwnValue(w)
	w.wakeup <- struct{}{}
}

func (p *workerPool) runWorker(w *worker) {
	for isWoken := true; isWoken; _, isWoken = <-w.wakeup {
		p.mutex.Lock()
		for p.wakingCount--; p.firstIndex < len(p.queue); p.mutex.Lock() {
			c := p.queue[p.firstIndex]
			p.firstIndex++
			p.wakeWorkerAndUnlock()
			w.serveConnection(c)
		}
		if p.isClosed {
			close(w.wakeup)
		} else {
			p.idle = append(p.idle, w)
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
	for _, w := range p.idle[:count] {
		close(w.wakeup)
	}
	p.idle = slices.Delete(p.idle, 0, count)
	p.unusedCount = len(p.idle)
}

// endAllWorkers ends each worker once it is idle.
func (p *workerPool) endAllWorkers() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.isClosed = true
	p.endWorkersLocked(len(p.idle))
}

package storage

import "sync"

// task is work that may wait for the disk.
type task interface{ run() }

// workerPool runs tasks from a bounded queue. Workers start on demand and then stay, because a
// new goroutine would have to grow its stack again for every index lookup.
type workerPool struct {
	queue      chan task
	maxWorkers int
	workers    sync.WaitGroup

	mutex sync.Mutex
	// pendingCount counts the tasks that are queued or running.
	workerCount, pendingCount int
	isClosed                  bool
}

func newWorkerPool(maxWorkers, queueCapacity int) *workerPool {
	return &workerPool{queue: make(chan task, queueCapacity), maxWorkers: maxWorkers}
}

// trySubmit queues t without blocking, unless the pool is full or closed.
func (p *workerPool) trySubmit(t task) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.isClosed || len(p.queue) == cap(p.queue) {
		return false
	}
	p.queue <- t
	if p.pendingCount++; p.workerCount < min(p.pendingCount, p.maxWorkers) {
		p.workerCount++
		p.workers.Go(p.runTasks)
	}
	return true
}

func (p *workerPool) runTasks() {
	for t := range p.queue {
		t.run()
		p.mutex.Lock()
		p.pendingCount--
		p.mutex.Unlock()
	}
}

// close refuses new tasks and waits for the queued ones.
func (p *workerPool) close() {
	p.mutex.Lock()
	p.isClosed = true
	close(p.queue)
	p.mutex.Unlock()
	p.workers.Wait()
}

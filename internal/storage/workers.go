package storage

import (
	"sync"
	"sync/atomic"
	"time"

	"ecstore/internal/base/admission"
	"ecstore/internal/base/cpuload"
	"ecstore/internal/base/timeout"
	"ecstore/internal/object"
	"ecstore/internal/rpc"
	"ecstore/internal/rpc/wire"
)

const (
	maxWorkerCount    = 64
	busyDiskTaskCount = 8
	// defaultTimeout is when the transport fails an unanswered call.
	defaultTimeout = timeout.RPCCall
)

// queuePolicy ends a wait well before a read's reply timeout. journal/hedge-budget.md has the measurements.
var queuePolicy = admission.Policy{Target: 50 * time.Millisecond, Interval: 300 * time.Millisecond, MinLength: 64, MaxLength: 8192}

// getWorkerLimits bounds the tasks of each priority that are past the queue, where a read cannot overtake them.
// A listing is bound by CPU, so listings get at most half the processors.
func getWorkerLimits() [admission.PriorityCount]int {
	return [...]int{
		admission.PriorityInteractive: maxWorkerCount, admission.PriorityWrite: maxWorkerCount, admission.PriorityBulk: 16,
		admission.PriorityListing: min(max(cpuload.GetProcessorCount()/2, 1), 8), admission.PriorityBackground: 4,
	}
}

// getScheduling returns the header of a message, or the defaults of its lane.
func getScheduling(call rpc.Call, payload []byte) wire.Scheduling {
	if scheduling, isPresent := wire.GetScheduling(payload); isPresent {
		return scheduling
	}
	return wire.Scheduling{Priority: call.Lane().GetDefaultPriority(), Timeout: defaultTimeout}
}

// buildAdmissionRequest describes work on key for a message that has just arrived.
func buildAdmissionRequest(scheduling wire.Scheduling, key string) admission.Request {
	return admission.Request{Deadline: time.Now().Add(scheduling.Timeout), Tenant: object.GetTenant(key), Priority: scheduling.Priority}
}

// task is work that may wait for the disk. A workerPool calls exactly one of its methods.
type task interface {
	run()
	// shed answers the request without starting it, and does not block.
	shed()
}

// workerPool runs tasks in the order of an admission.Queue. Workers start on demand and then stay, because a
// new goroutine would have to grow its stack again for every index lookup.
type workerPool struct {
	limits [admission.PriorityCount]int
	// admitted has room for every running task.
	admitted chan admittedTask
	workers  sync.WaitGroup
	// isDiskBusy says that busyDiskTaskCount interactive tasks are running.
	isDiskBusy atomic.Bool

	mutex sync.Mutex
	queue *admission.Queue[admittedTask]
	// dropped holds the tasks to shed once the mutex is released.
	dropped                   []task
	runningCounts             [admission.PriorityCount]int
	workerCount, runningCount int
	isClosed                  bool
}

type admittedTask struct {
	task
	priority admission.Priority
}

func newWorkerPool(maxWorkers int, limits [admission.PriorityCount]int, policy admission.Policy) *workerPool {
	p := &workerPool{limits: limits, admitted: make(chan admittedTask, maxWorkers)}
	p.queue = admission.NewQueue(policy, func(t admittedTask, _ error) { p.dropped = append(p.dropped, t.task) })
	return p
}

// submitTask does not block.
func (p *workerPool) submitTask(t task, request admission.Request) {
	p.mutex.Lock()
	if p.isClosed || p.queue.Push(request, admittedTask{t, request.Priority}, time.Now()) != nil {
		p.dropped = append(p.dropped, t)
	}
	p.dispatchAndUnlock()
}

func (p *workerPool) isBelowLimit(request *admission.Request) bool {
	return p.runningCounts[request.Priority] < p.limits[request.Priority]
}

func (p *workerPool) dispatchAndUnlock() {
	for !p.isClosed && p.runningCount < cap(p.admitted) && p.queue.GetLength() > 0 {
		t, found := p.queue.PopEligible(time.Now(), p.isBelowLimit)
		if !found {
			break
		}
		p.admitted <- t
		p.runningCounts[t.priority]++
		p.runningCount++
		if p.workerCount < p.runningCount {
			p.workerCount++
			p.workers.Go(p.runTasks)
		}
	}
	p.isDiskBusy.Store(p.runningCounts[admission.PriorityInteractive] >= busyDiskTaskCount)
	dropped := p.dropped
	p.dropped = nil
	p.mutex.Unlock()
	for _, t := range dropped {
		t.shed()
	}
}

func (p *workerPool) runTasks() {
	for t := range p.admitted {
		cpuload.RestoreTimerSlack()
		t.run()
		p.mutex.Lock()
		p.runningCounts[t.priority]--
		p.runningCount--
		p.dispatchAndUnlock()
	}
}

// close sheds the queued tasks and all later ones, and waits for the running ones.
func (p *workerPool) close() {
	p.mutex.Lock()
	p.isClosed = true
	close(p.admitted)
	for p.queue.GetLength() > 0 {
		if t, found := p.queue.Pop(time.Now()); found {
			p.dropped = append(p.dropped, t.task)
		}
	}
	p.dispatchAndUnlock()
	p.workers.Wait()
}

package bench

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// Bounds of the dispatcher's sleep. The lower one trades schedule lateness
// against wake-ups; the upper one bounds the reaction to cancellation.
const (
	minDispatchSleep = 100 * time.Microsecond
	maxDispatchSleep = 50 * time.Millisecond
)

// generateLoad sends the workload for duration and waits for every response.
func (r *runner) generateLoad(ctx context.Context, name string, rate float64, duration time.Duration) {
	start := r.log.Now()
	label := fmt.Sprintf("%s, %.0f operations/s for %s", name, rate, duration)
	if r.config.ClientCount > 0 {
		label = fmt.Sprintf("%s, %d clients for %s", name, r.config.ClientCount, duration)
	}
	defer r.showProgress(label, func() float64 { return float64(r.log.Now()-start) / float64(duration) })()
	if r.config.ClientCount > 0 {
		r.sequenceBase += r.runClosedLoop(ctx, start+duration)
		return
	}
	loop := &openLoop{runner: r, ctx: ctx, start: start, interval: float64(time.Second) / rate,
		requestCount: uint64(rate * duration.Seconds())}
	loop.dispatch()
	r.sequenceBase += loop.requestCount
}

func (r *runner) runClosedLoop(ctx context.Context, end time.Duration) (requestCount uint64) {
	var nextIndex atomic.Uint64
	var clients sync.WaitGroup
	for range r.config.ClientCount {
		clients.Go(func() {
			session := r.client.NewSession()
			for r.log.Now() < end && ctx.Err() == nil {
				sequence := r.sequenceBase + nextIndex.Add(1) - 1
				_, _ = r.execute(session, r.sampler.DrawRequest(sequence), sequence, 0) // recorded
			}
		})
	}
	clients.Wait()
	return nextIndex.Load()
}

// openLoop sends request i at start + i × interval, whatever the responses do.
// The backlog is implicit in nextIndex, so it takes no memory. A worker that
// finishes takes the next request if it is due; the dispatcher wakes or creates
// workers for the rest.
type openLoop struct {
	*runner
	ctx          context.Context
	start        time.Duration
	interval     float64
	requestCount uint64
	nextIndex    atomic.Uint64

	mutex sync.Mutex
	// idleWorkers is a stack, so that the busy workers' buffers stay in cache.
	idleWorkers []chan uint64
}

func (l *openLoop) getScheduledTime(index uint64) time.Duration {
	return l.start + time.Duration(float64(index)*l.interval)
}

// claimDueRequest returns the index of the next request if it is due at now.
func (l *openLoop) claimDueRequest(now time.Duration) (uint64, bool) {
	for {
		index := l.nextIndex.Load()
		if index >= l.requestCount || l.getScheduledTime(index) > now {
			return 0, false
		}
		if l.nextIndex.CompareAndSwap(index, index+1) {
			return index, true
		}
	}
}

func (l *openLoop) dispatch() {
	var workers sync.WaitGroup
	var allWorkers []chan uint64
	for l.nextIndex.Load() < l.requestCount && l.ctx.Err() == nil {
		for now := l.log.Now(); ; {
			worker := l.popIdleWorker()
			if worker == nil && len(allWorkers) < l.config.MaxConnections {
				worker = make(chan uint64, 1)
				allWorkers = append(allWorkers, worker)
				workers.Go(func() { l.runWorker(worker) })
			}
			if worker == nil {
				break
			}
			index, isDue := l.claimDueRequest(now)
			if !isDue {
				l.pushIdleWorker(worker)
				break
			}
			worker <- index
		}
		sleepPrecisely(min(max(l.getScheduledTime(l.nextIndex.Load())-l.log.Now(), minDispatchSleep), maxDispatchSleep))
	}
	for _, worker := range allWorkers {
		close(worker)
	}
	workers.Wait()
}

// sleepPrecisely bypasses the runtime's timers, which round up to a millisecond
// in an idle process. A signal may end the sleep early.
func sleepPrecisely(duration time.Duration) {
	timespec := syscall.NsecToTimespec(duration.Nanoseconds())
	_ = syscall.Nanosleep(&timespec, nil)
}

func (l *openLoop) runWorker(assignments chan uint64) {
	session := l.client.NewSession()
	for index := range assignments {
		now := l.log.Now()
		for isDue := true; isDue; index, isDue = l.claimDueRequest(now) {
			sequence, scheduledTime := l.sequenceBase+index, l.getScheduledTime(index)
			if request := l.sampler.DrawRequest(sequence); now-scheduledTime > l.config.Timeout {
				l.drop(request, scheduledTime)
			} else {
				_, _ = l.execute(session, request, sequence, scheduledTime) // recorded
			}
			if l.ctx.Err() != nil {
				return
			}
			now = l.log.Now()
		}
		l.pushIdleWorker(assignments)
	}
}

func (l *openLoop) popIdleWorker() chan uint64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.idleWorkers) == 0 {
		return nil
	}
	worker := l.idleWorkers[len(l.idleWorkers)-1]
	l.idleWorkers = l.idleWorkers[:len(l.idleWorkers)-1]
	return worker
}

func (l *openLoop) pushIdleWorker(worker chan uint64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.idleWorkers = append(l.idleWorkers, worker)
}

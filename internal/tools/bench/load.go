package bench

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"ecstore/internal/tools/bench/client"
	"ecstore/internal/tools/bench/eventloop"
	"ecstore/internal/tools/bench/history"
	"ecstore/internal/tools/bench/workload"
)

const (
	// maxBatchSize bounds the requests that a thread sends before it reads responses.
	maxBatchSize = 32
	// An open loop has at least minOpenLoopThreads. Those that its rate does not need send only requests
	// that are standbyDelay late: beside a busy cluster, the kernel gives one thread a third of a CPU,
	// which would limit the load (journal/fault-runs.md).
	minOpenLoopThreads = 4
	standbyDelay       = 5 * time.Millisecond
	// A retry waits for a random part of firstBackoff, which doubles with each attempt.
	firstBackoff = 100 * time.Millisecond
)

// generateLoad sends the workload for duration and waits for every response.
func (r *runner) generateLoad(ctx context.Context, name string, rate float64, duration time.Duration, bursts []Burst) {
	r.limitConnectionUse(r.config.RequestsPerConnection)
	defer r.limitConnectionUse(0)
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
	loop := &openLoop{runner: r, ctx: ctx, schedule: newSchedule(start, duration, rate, bursts)}
	threadCount := r.chooseThreadCount(loop.peakRate * float64(1+r.config.RetryCount))
	loop.activeThreadCount.Store(int64(threadCount))
	r.runThreads(max(threadCount, min(minOpenLoopThreads, len(r.threads))), r.config.MaxConnections, loop.runThread)
	r.sequenceBase += loop.requestCount
}

func (r *runner) runClosedLoop(ctx context.Context, end time.Duration) (requestCount uint64) {
	var nextIndex atomic.Uint64
	r.runSessions(r.config.ClientCount, func(task *eventloop.Task, session *client.Session) {
		for r.log.Now() < end && ctx.Err() == nil {
			sequence := r.sequenceBase + nextIndex.Add(1) - 1
			if outcome := r.executeWithBackoff(task.Sleep, session, r.drawRequest(sequence), sequence, 0); outcome == history.Unreachable {
				task.Sleep(firstRetryDelay) // a failed dial may not have let the other tasks run
			}
		}
	})
	return nextIndex.Load()
}

// openLoop sends each request at its scheduled time, whatever the responses do.
// The backlog is implicit in nextIndex, so it takes no memory. Whichever thread
// is awake and has an idle worker takes the requests that are due.
type openLoop struct {
	*runner
	ctx context.Context
	schedule
	nextIndex atomic.Uint64
	// Threads from the index activeThreadCount on are on standby.
	activeThreadCount atomic.Int64
}

// updateStandby returns how late a request must be before the thread of pool sends it. The threads divide the connections, so each
// that runs out of them activates another. Otherwise every further request would be standbyDelay late, far below Config.MaxConnections.
func (l *openLoop) updateStandby(pool *workerPool, threadIndex int) time.Duration {
	if pool.freeConnections == 0 && !pool.wasExhausted {
		pool.wasExhausted = true
		l.activeThreadCount.Add(1)
	}
	if int64(threadIndex) >= l.activeThreadCount.Load() {
		return standbyDelay
	}
	return 0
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

// worker is a task that performs the request at index whenever it is resumed.
type worker struct {
	task    *eventloop.Task
	index   uint64
	stopped bool
}

// workerPool holds the workers of one thread.
type workerPool struct {
	thread
	all []*worker
	// idle is a stack, so that the busy workers' buffers stay in cache.
	idle []*worker
	// freeConnections is the limit less the workers that are neither idle nor waiting for a retry.
	freeConnections int
	// wasExhausted says that freeConnections has been 0.
	wasExhausted bool
}

func (l *openLoop) runThread(thread thread, threadIndex, maxConnections int) {
	pool := &workerPool{thread: thread, freeConnections: maxConnections}
	delay := l.updateStandby(pool, threadIndex)
	for l.nextIndex.Load() < l.requestCount && l.ctx.Err() == nil {
		sentCount := 0
		for now := l.log.Now(); sentCount < maxBatchSize && pool.freeConnections > 0; sentCount++ {
			index, isDue := l.claimDueRequest(now - delay)
			if !isDue {
				break
			}
			l.dispatchRequest(pool, index)
		}
		delay = l.updateStandby(pool, threadIndex)
		if !thread.loop.Poll() && sentCount < maxBatchSize {
			l.waitForWork(thread.loop, delay)
		}
	}
	for _, worker := range pool.all {
		worker.stopped = true
	}
	for _, worker := range pool.idle {
		worker.task.Resume()
	}
	thread.loop.Run()
}

// waitForWork returns at the latest about when the next request is delay late.
func (l *openLoop) waitForWork(loop *eventloop.Loop, delay time.Duration) {
	index := l.nextIndex.Load()
	untilNext := l.getScheduledTime(index) + delay - l.log.Now()
	if untilNext > eventloop.BatchInterval || untilNext > 0 && l.findSegment(index).interval > float64(eventloop.BatchInterval) {
		loop.WaitForEvent(untilNext)
	} else {
		eventloop.SleepThread(eventloop.BatchInterval)
		loop.Poll()
	}
}

func (l *openLoop) dispatchRequest(pool *workerPool, index uint64) {
	if last := len(pool.idle) - 1; last >= 0 {
		worker := pool.idle[last]
		pool.idle, worker.index = pool.idle[:last], index
		worker.task.Resume()
		return
	}
	pool.loop.StartTask(func(task *eventloop.Task) {
		worker, session := &worker{task: task, index: index}, pool.client.NewSession(task)
		pool.all = append(pool.all, worker)
		waitForRetry := func(backoff time.Duration) {
			pool.freeConnections++
			for task.Sleep(backoff); pool.freeConnections == 0; {
				task.Sleep(firstBackoff)
			}
			pool.freeConnections--
		}
		for !worker.stopped {
			pool.freeConnections--
			l.performRequest(waitForRetry, session, worker.index)
			pool.freeConnections++
			if !worker.stopped {
				pool.idle = append(pool.idle, worker)
				task.Suspend()
			}
		}
	})
}

func (l *openLoop) performRequest(sleep func(time.Duration), session *client.Session, index uint64) {
	sequence, scheduledTime := l.sequenceBase+index, l.getScheduledTime(index)
	if request := l.drawRequest(sequence); l.log.Now()-scheduledTime > l.config.Timeout {
		l.drop(request, scheduledTime)
	} else {
		l.executeWithBackoff(sleep, session, request, sequence, scheduledTime)
	}
}

// executeWithBackoff records each attempt as an operation of its own, and returns the outcome of the last.
func (r *runner) executeWithBackoff(sleep func(time.Duration), session *client.Session, request workload.Request, sequence uint64, scheduledTime time.Duration) history.Outcome {
	outcome, _ := r.execute(session, request, sequence, scheduledTime)
	for retryIndex := 0; retryIndex < r.config.RetryCount && outcome.IsRefusal(); retryIndex++ {
		sleep(rand.N(firstBackoff << retryIndex))
		outcome, _ = r.execute(session, request, sequence+uint64(retryIndex)+1, 0)
	}
	return outcome
}

func (r *runner) limitConnectionUse(requestCount int) {
	for _, thread := range r.threads {
		thread.client.RequestsPerConnection = requestCount
	}
}

package bench

import (
	"cmp"
	"math"
	"runtime"
	"sync"
	"time"

	"ecstore/internal/base/descriptor"
	"ecstore/internal/tools/bench/client"
	"ecstore/internal/tools/bench/eventloop"
)

// The automatic thread count keeps each event loop about half busy, by these
// estimates of its CPU time.
const (
	costPerRequest = 20 * time.Microsecond
	costPerMiB     = 400 * time.Microsecond
	// closedLoopThreadShare is the share of the CPUs that a closed loop uses for small objects. Further threads
	// would mostly sleep, and each wake-up takes processor time from a cluster on the same machine.
	closedLoopThreadShare = 0.18
)

// thread is an event loop with its connections, which persist across phases.
type thread struct {
	loop   *eventloop.Loop
	client *client.Client
}

func (r *runner) createThreads() error {
	descriptor.ReserveTable()
	for range cmp.Or(r.config.ThreadCount, runtime.GOMAXPROCS(0)) {
		threadClient, err := client.New(r.config.Cluster, &r.config.Workload.Dataset, r.log, r.config.Timeout)
		if err != nil {
			return err
		}
		loop, err := eventloop.New()
		if err != nil {
			return err
		}
		r.threads = append(r.threads, thread{loop, threadClient})
	}
	return nil
}

func (r *runner) closeThreads() {
	for _, thread := range r.threads {
		thread.loop.Close()
	}
	r.threads = nil
	if r.writers != nil {
		r.writers.closeThreads()
	}
}

// chooseThreadCount returns the number of threads for an open loop at rate, or
// for a closed loop if rate is 0.
func (r *runner) chooseThreadCount(rate float64) int {
	if r.config.ThreadCount > 0 {
		return r.config.ThreadCount
	}
	sizes := r.config.Workload.Sizes
	meanMiB := min(float64(sizes.Median)*math.Exp(sizes.Sigma*sizes.Sigma/2), float64(sizes.Max)) / (1 << 20)
	threadCount := 2 * rate * (costPerRequest.Seconds() + meanMiB*costPerMiB.Seconds())
	if rate == 0 {
		threadCount = float64(len(r.threads)) * closedLoopThreadShare * (1 + meanMiB)
	}
	return int(min(math.Ceil(threadCount), float64(len(r.threads))))
}

// runThreads divides taskCount among at most threadCount threads, and calls run on each concurrently.
func (r *runner) runThreads(threadCount, taskCount int, run func(thread thread, index, taskCount int)) {
	threadCount = min(threadCount, taskCount)
	var running sync.WaitGroup
	for index, thread := range r.threads[:threadCount] {
		running.Go(func() {
			for thread.loop.Poll() { // notices the connections that were closed since the last phase
			}
			run(thread, index, (taskCount+index)/threadCount)
		})
	}
	running.Wait()
}

// runSessions calls body with sessionCount concurrent sessions, and waits until all return.
func (r *runner) runSessions(sessionCount int, body func(*eventloop.Task, *client.Session)) {
	r.runThreads(r.chooseThreadCount(0), sessionCount, func(thread thread, _, taskCount int) {
		for range taskCount {
			thread.loop.StartTask(func(task *eventloop.Task) { body(task, thread.client.NewSession(task)) })
		}
		thread.loop.Run()
	})
}

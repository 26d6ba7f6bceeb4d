package admission

import (
	"cmp"
	"container/heap"
	"flag"
	"math/rand/v2"
	"sync"
	"testing/synctest"
	"time"
)

var modelSeed = flag.Uint64("model-seed", 1, "seed of the model's sampling, jitter and order of simultaneous events")

// modelScheduler makes a model deterministic. synctest runs goroutines with equal wake times concurrently, so this runs one task at a time.
// Tasks run at odd nanoseconds, the controllers at multiples of 4, and the test's own goroutines testTimeOffset after such a multiple.
type modelScheduler struct {
	// hasNewTask interrupts the wait for the earliest task.
	hasNewTask chan struct{}

	mutex    sync.Mutex
	random   *rand.Rand
	sleepers taskHeap
	// current is nil unless a task has run since the last time at which all goroutines were blocked.
	current *modelTask
}

const testTimeOffset = 2 * time.Nanosecond

type modelTask struct {
	wakeTime int64
	// rank orders the tasks with equal wakeTime.
	rank uint64
	wake chan struct{}
}

type taskHeap []*modelTask

func (h taskHeap) Len() int { return len(h) }
func (h taskHeap) Less(i, j int) bool {
	return cmp.Or(cmp.Compare(h[i].wakeTime, h[j].wakeTime), cmp.Compare(h[i].rank, h[j].rank)) < 0
}
func (h taskHeap) Swap(i, j int)  { h[i], h[j] = h[j], h[i] }
func (h *taskHeap) Push(task any) { *h = append(*h, task.(*modelTask)) }
func (h *taskHeap) Pop() (task any) {
	task, *h = (*h)[len(*h)-1], (*h)[:len(*h)-1]
	return task
}

func newModelScheduler() *modelScheduler {
	return &modelScheduler{random: rand.New(rand.NewPCG(*modelSeed, 0)), hasNewTask: make(chan struct{}, 1)}
}

// runTasks returns once done is closed.
func (s *modelScheduler) runTasks(done <-chan struct{}) {
	timer := time.NewTimer(0)
	defer timer.Stop()
	for {
		synctest.Wait()
		task, delay := s.popDueTask()
		if task != nil {
			task.wake <- struct{}{}
			continue
		}
		timer.Reset(delay)
		select {
		case <-timer.C:
		case <-s.hasNewTask:
		case <-done:
			return
		}
	}
}

// popDueTask returns the next task, or nil and the time until one is due.
func (s *modelScheduler) popDueTask() (*modelTask, time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.current = nil
	if len(s.sleepers) == 0 {
		return nil, time.Hour
	}
	if delay := time.Until(time.Unix(0, s.sleepers[0].wakeTime)); delay > 0 {
		return nil, delay
	}
	s.current = heap.Pop(&s.sleepers).(*modelTask)
	return s.current, 0
}

func (s *modelScheduler) drawRandom() uint64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.random.Uint64()
}

func (s *modelScheduler) getCurrentTask() *modelTask {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.current
}

func (s *modelScheduler) scheduleTask(task *modelTask, delay time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	task.wakeTime = time.Now().Add(delay).UnixNano() | 1
	heap.Push(&s.sleepers, task)
	if s.current == nil {
		select {
		case s.hasNewTask <- struct{}{}:
		default:
		}
	}
}

func (s *modelScheduler) startTask(group *sync.WaitGroup, action func()) {
	task := &modelTask{rank: s.drawRandom(), wake: make(chan struct{}, 1)}
	s.scheduleTask(task, 0)
	group.Go(func() {
		<-task.wake
		action()
	})
}

// suspendTask replaces time.Sleep in a task.
func (s *modelScheduler) suspendTask(delay time.Duration) {
	if task := s.getCurrentTask(); delay > 0 {
		s.scheduleTask(task, delay)
		<-task.wake
	}
}

// callBlocking calls action, which may wait in a Limiter. If it has waited, the task continues only when it is scheduled again.
func (s *modelScheduler) callBlocking(action func()) {
	task := s.getCurrentTask()
	action()
	if s.getCurrentTask() != task {
		s.scheduleTask(task, 0)
		<-task.wake
	}
}

package repair

import (
	"context"
	"fmt"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"ecstore/internal/protocol"
	"ecstore/internal/protocol/recovery"
)

// inventoryQueryCost is what one queried key is charged to the pacer: about its bytes from every slot.
const inventoryQueryCost = protocol.SlotCount * 256

// catchUpPrecedenceDeadlines is the uptime until which repair waits for catch-up.
const catchUpPrecedenceDeadlines = 4

// worker steps the recovery.Recovery of one partition, and is its recovery.Host. It has a goroutine
// only while the Recovery is not idle.
type worker struct {
	service  *Service
	id       protocol.PartitionID
	recovery *recovery.Recovery
	changed  chan struct{}
	// updateMutex serializes UpdatePartition.
	updateMutex sync.Mutex
	// defectExpiry is the uptime until which a recent write-back counts as a rebuild ahead.
	defectExpiry atomic.Int64

	// mutex guards the fields below.
	mutex     sync.Mutex
	isRunning bool
	progress  recovery.Progress
	// cancelWaits ends the waits for the pacer and the semaphores around the present step.
	cancelWaits context.CancelFunc
}

// getWorker returns the worker of a partition of the map.
func (s *Service) getWorker(id protocol.PartitionID) *worker {
	if w := s.workers[id].Load(); w != nil {
		return w
	}
	w := &worker{service: s, id: id, changed: make(chan struct{}, 1), progress: recovery.Progress{Rebuilding: true}}
	w.recovery = recovery.NewRecovery(w, s.Timing, id)
	s.workers[id].CompareAndSwap(nil, w)
	return s.workers[id].Load()
}

// wake makes the worker take a step that begins after the call.
func (w *worker) wake() {
	signal(w.changed)
	w.start(0)
}

// start gives an idle worker a goroutine, whose first step is after delay or a wake.
func (w *worker) start(delay time.Duration) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if !w.isRunning {
		w.isRunning = true
		w.service.startTask(func() { w.run(delay) })
	}
}

// getOffset returns the partition's point in a period over which a server with clients spreads the
// work of all its partitions, and 0 without clients. Done at once, that work occupies every processor,
// and the requests in progress wait for it (journal/restart-latency.md).
func (w *worker) getOffset(period time.Duration) time.Duration {
	if !w.service.pacer.hasClients() {
		return 0
	}
	// Multiples of the golden ratio are evenly spaced, and the node shifts them apart between servers.
	_, fraction := math.Modf(float64(w.id)*math.Phi + float64(w.service.Node)*math.Sqrt2)
	return time.Duration(fraction * float64(period))
}

func (w *worker) run(delay time.Duration) {
	for isIdle := false; !isIdle && w.service.waitFor(w.changed, delay); {
		delay, isIdle = w.takePacedStep()
	}
}

func (w *worker) takePacedStep() (delay time.Duration, isIdle bool) {
	ctx, cancel := context.WithCancel(w.service.ctx)
	defer cancel()
	w.mutex.Lock()
	w.cancelWaits = cancel
	w.mutex.Unlock()
	progress, err := w.takeStep(ctx)
	if err != nil {
		return 0, false
	}
	if isIdle = w.recordProgress(&progress); !isIdle {
		_ = w.service.pacer.wait(ctx, progress.ExaminedKeys*inventoryQueryCost) // It fails only when ctx ends.
	}
	return progress.Wait, isIdle
}

// interruptWaits makes a worker that waits for its turn look at the partition again.
func (w *worker) interruptWaits() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.cancelWaits != nil {
		w.cancelWaits()
	}
}

// takeStep fails only when ctx ends. Catch-up has a semaphore of its own, so that paced rebuilds never
// delay a vote. A join needs none, because requests are waiting for it.
func (w *worker) takeStep(ctx context.Context) (recovery.Progress, error) {
	step := func() recovery.Progress {
		select {
		case <-w.changed:
		default:
		}
		return w.recovery.Step()
	}
	s, view := w.service, w.GetPartition()
	if view.AwaitsJoin() {
		return step(), nil
	}
	steps, priority := s.repairStepSemaphore, w.getProgress().Backlog.LeastFragments
	if view != nil && view.IsHolder && !view.IsVoter() {
		if elapsed := w.Now().Uptime - s.Timing.GetDeadlineWait(); elapsed >= 0 && !s.waitFor(nil, w.getOffset(s.Timing.Deadline)-elapsed) {
			return recovery.Progress{}, s.ctx.Err()
		}
		// Partitions in the middle of catch-up go first. Taking turns, all would vote only at the end.
		if steps, priority = s.catchUpStepSemaphore, 0; w.getProgress().Wait > 0 {
			priority = 1
		}
	} else if !view.IsVoter() {
		priority = protocol.SlotCount // A copy or a drop adds no redundancy.
	} else if !s.waitForCatchUpSteps() {
		return recovery.Progress{}, s.ctx.Err()
	}
	return s.runStep(ctx, steps, priority, step)
}

// runStep calls step under the semaphore steps. A repair step keeps the semaphore for the slowdown
// times its duration, so that each partition gets fewer and larger passes, which cost less per key.
// Catch-up does not yield, because clients need its votes.
func (s *Service) runStep(ctx context.Context, steps *prioritySemaphore, priority int, step func() recovery.Progress) (recovery.Progress, error) {
	if err := steps.acquire(ctx, priority); err != nil {
		return recovery.Progress{}, err
	}
	var pause time.Duration
	defer func() { steps.releaseAfter(pause) }()
	if delay := s.congestion.getDelay(time.Now()); delay > 0 && !s.waitFor(nil, delay) {
		return recovery.Progress{}, s.ctx.Err()
	}
	start := time.Now()
	progress := step()
	if steps == s.repairStepSemaphore {
		pause = min(time.Duration(float64(time.Since(start))*(s.getSlowdown()-1)), s.Timing.GetRecoveryInterval())
	}
	return progress, nil
}

// waitForCatchUpSteps holds repair back while the catch-up of a start runs as many steps as it may,
// since both then compete for the processors and the disk. A long catch-up, as of an empty disk, loses
// that precedence. It returns false if the service closes.
func (s *Service) waitForCatchUpSteps() bool {
	for s.Server.Now().Uptime < catchUpPrecedenceDeadlines*s.Timing.Deadline && s.catchUpStepSemaphore.isExhausted() {
		if !s.waitFor(nil, s.Timing.GetRecoveryInterval()) {
			return false
		}
	}
	return true
}

// recordProgress publishes the outcome of a step, and reports whether the goroutine ends.
func (w *worker) recordProgress(progress *recovery.Progress) (isIdle bool) {
	s := w.service
	s.metrics.countProgress(progress)
	if progress.Err != nil {
		s.recordFailure(fmt.Sprintf("recovery of partition %d", w.id), progress.Err)
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	previous := &w.progress
	if progress.Joined != previous.Joined || progress.Copied != previous.Copied || progress.Clean != previous.Clean || progress.Epoch != previous.Epoch {
		defer signal(s.reportsDue)
	}
	w.progress = *progress
	w.isRunning = !progress.Idle || len(w.changed) > 0
	return !w.isRunning
}

// observeChange notices at once that a write-back has left the server without its fragment, so that
// the other servers hold back their queries before this one has made a pass.
func (w *worker) observeChange(state *protocol.KeyState) {
	if state.IsDefective(w.GetPartition().Slot) {
		w.defectExpiry.Store(int64(w.Now().Uptime + 3*w.service.Timing.GetRecoveryInterval()))
		signal(w.service.storeChanged)
	}
}

// IsRebuilding implements recovery.LocalHost.
func (w *worker) IsRebuilding() bool {
	return w.getProgress().Rebuilding || int64(w.Now().Uptime) < w.defectExpiry.Load()
}

// GetCleanEpoch implements recovery.LocalHost.
func (w *worker) GetCleanEpoch() protocol.Epoch { return w.getProgress().CleanEpoch }

func (w *worker) getProgress() recovery.Progress {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.progress
}

// listProgress yields the latest progress of every partition that has a worker.
func (s *Service) listProgress(yield func(protocol.PartitionID, recovery.Progress) bool) {
	for id := range s.workers {
		if w := s.workers[id].Load(); w != nil && !yield(w.id, w.getProgress()) {
			return
		}
	}
}

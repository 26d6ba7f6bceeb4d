package repair

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"ecstore/internal/protocol"
	"ecstore/internal/protocol/recovery"
	"ecstore/internal/storage/background"
)

// inventoryQueryCost is what one queried key is charged to the rate limit: about its bytes from every slot.
const inventoryQueryCost = protocol.SlotCount * 256

// worker steps the recovery.Recovery of one partition. It has a goroutine only while the Recovery is not idle.
type worker struct {
	service  *Service
	id       protocol.PartitionID
	recovery *recovery.Recovery
	// stepHost is the Host of recovery.
	stepHost taskHost
	changed  chan struct{}
	// updateSemaphore serializes UpdatePartition. Its holder waits for the disk, so it is not a mutex, whose
	// waiters would stop the virtual time of a test.
	updateSemaphore chan struct{}
	// defectExpiry is the uptime until which a recent write-back counts as a rebuild ahead.
	defectExpiry atomic.Int64
	heads        headCache

	// mutex guards the fields below.
	mutex     sync.Mutex
	isRunning bool
	progress  recovery.Progress
	// stepContext bounds the rebuilds of the present step, and the waits for the scheduler around it. cancelWaits ends it.
	stepContext context.Context
	cancelWaits context.CancelFunc
}

// getWorker returns the worker of a partition of the map.
func (s *Service) getWorker(id protocol.PartitionID) *worker {
	if w := s.workers[id].Load(); w != nil {
		return w
	}
	w := &worker{
		service: s, id: id, changed: make(chan struct{}, 1), updateSemaphore: make(chan struct{}, 1),
		progress: recovery.Progress{Rebuilding: true},
	}
	w.stepHost = w.newHost(background.CPUPriorityRepair)
	w.recovery = recovery.NewRecovery(w.stepHost, s.Timing, id)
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

func (w *worker) run(delay time.Duration) {
	for isIdle := false; !isIdle && w.service.waitFor(w.changed, delay); {
		delay, isIdle = w.takePacedStep()
	}
}

func (w *worker) takePacedStep() (delay time.Duration, isIdle bool) {
	ctx, cancel := context.WithCancel(w.service.ctx)
	defer cancel()
	w.mutex.Lock()
	w.stepContext, w.cancelWaits = ctx, cancel
	w.mutex.Unlock()
	progress, err := w.takeStep(ctx)
	if err != nil {
		return 0, false
	}
	isIdle = w.recordProgress(&progress)
	if !isIdle {
		_ = w.service.scheduler.ChargeBytes(ctx, progress.ExaminedKeys*inventoryQueryCost) // It fails only when ctx ends.
	}
	return progress.Wait, isIdle
}

// interruptWaits makes a worker that waits for its turn or for rebuilds look at the partition again.
func (w *worker) interruptWaits() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.cancelWaits != nil {
		w.cancelWaits()
	}
}

func (w *worker) getStepContext() context.Context {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.stepContext
}

// takeStep fails only when ctx ends. Catch-up has a class of its own, so that paced rebuilds never
// delay a vote. A join needs none, because requests are waiting for it.
func (w *worker) takeStep(ctx context.Context) (recovery.Progress, error) {
	step := func() recovery.Progress {
		select {
		case <-w.changed:
		default:
		}
		defer w.stepHost.processor.Release()
		return w.recovery.Step()
	}
	s, view := w.service, w.GetPartition()
	w.stepHost.processor.CPUPriority = background.CPUPriorityRepair
	if view != nil && view.IsHolder && !view.IsVoter() {
		w.stepHost.processor.CPUPriority = background.CPUPriorityCatchUp
	}
	if view.AwaitsJoin() {
		return step(), nil
	}
	task := background.Task{Class: background.ClassRepair, Priority: w.getProgress().Backlog.LeastFragments}
	if view != nil && view.IsHolder && !view.IsVoter() {
		offset := s.scheduler.GetOffset(s.Node, w.id, s.Timing.Deadline)
		if elapsed := w.Now().Uptime - s.Timing.GetDeadlineWait(); elapsed >= 0 && !s.waitFor(nil, offset-elapsed) {
			return recovery.Progress{}, s.ctx.Err()
		}
		// Partitions in the middle of catch-up go first. Taking turns, all would vote only at the end.
		task = (background.Task{Class: background.ClassCatchUp})
		if w.getProgress().Wait > 0 {
			task.Priority = 1
		}
		if view.ReplicaState == protocol.ReplicaEmpty {
			task.Class = background.ClassEmptyCatchUp
		}
	} else if !view.IsVoter() {
		task.Priority = background.LastPriority // A copy or a drop adds no redundancy.
	}
	grant, err := s.scheduler.Acquire(ctx, task)
	if err != nil {
		return recovery.Progress{}, err
	}
	defer grant.Release()
	progress := step()
	if progress.ExaminedKeys > 0 {
		s.refreshSlowdown()
	} else if progress.ScannedEntries > 0 {
		s.scheduler.RecordWork()
	}
	return progress, nil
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

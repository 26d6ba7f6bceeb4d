package engine

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"ecstore/internal/base/cpuload"
	"ecstore/internal/base/eventloop"
	"ecstore/internal/protocol"
	"ecstore/internal/storage/engine/diskio"
	"ecstore/internal/storage/engine/logrecord"
)

const (
	// lazyCommitDelay is how long confirms wait for another record to share an fsync with.
	lazyCommitDelay = 50 * time.Millisecond
	// failedCommitDelay bounds the rate at which a failing disk consumes segments.
	failedCommitDelay = 5 * time.Millisecond
	backlogPollDelay  = time.Millisecond
	// operationsPerTurn bounds the time for which applying a group delays the other tasks of its loop.
	operationsPerTurn = 256
)

// committer writes the queued operations to the log in groups, and applies each group once it is synced. Its task
// owns every field without a comment that says otherwise. That task may share its thread with the readers of connections and with
// the committers of other disks, so every call that can wait for the disk is inside task.RunBlocking, or on syncThread.
type committer struct {
	store *Store
	// task is nil during a replay.
	task *eventloop.Task
	// syncThread is nil without an event loop, and on a file system that is not that of the operating system.
	syncThread       *diskio.SyncThread
	log, fragmentLog logWriter
	// Any goroutine may use pacer.observeRead and pacer.isCongested.
	pacer    commitPacer
	flushers []Flusher
	// completedState is the copy that the current completion receives.
	completedState protocol.KeyState

	// applyMutex is held while a group is applied, so that a checkpoint begins between two groups.
	applyMutex sync.Mutex
	// isFailing tells any goroutine that the latest group or Store.CheckWrites has failed.
	isFailing atomic.Bool
	// stopped is closed when run returns.
	stopped chan struct{}
}

func (c *committer) initialize(s *Store) {
	c.store, c.stopped = s, make(chan struct{})
	c.log.committer, c.fragmentLog.committer = c, c
	c.fragmentLog.previous = logrecord.NoPredecessor
	c.pacer.minInterval, c.pacer.maxInterval = s.options.SharedCommitInterval, s.options.MaxCommitInterval
}

// run is the only function that appends to the log and calls deferred completions.
func (c *committer) run() {
	defer close(c.stopped)
	s := c.store
	c.task = s.options.Loops.NewTask(committerTaskKind{})
	if c.task.HasLoop() && s.options.usesDefaultFS {
		var err error
		if c.syncThread, err = diskio.StartSyncThread(c.task); err == nil {
			defer c.syncThread.Stop()
		} else {
			s.logFailure("cannot start the sync thread, so commits are slower", err)
		}
	}
	s.queue.setConsumer(c.task)
	c.task.Run(c.commitUntilClosed)
}

// committerTaskKind spreads the committers of a host over its loops.
type committerTaskKind struct{}

func (c *committer) commitUntilClosed() {
	s := c.store
	pacer := &c.pacer
	var batch queuedBatch
	for {
		status := c.waitForOperations()
		if status.isEmpty {
			c.applyMutex.Lock()
			c.sealLogSegments(true)
			c.applyMutex.Unlock()
			return
		}
		if status.byteCount < eagerQueueBytes {
			c.task.Sleep(max(pacer.getNextStart(cpuload.GetUtilization()), pacer.lastStart+s.options.MinCommitInterval) - s.getUptime())
		}
		batch = s.queue.take(batch)
		start, urgentCount := s.getUptime(), 0
		for _, o := range batch.operations {
			if !o.isLazy && o.Kind != 0 {
				urgentCount++
			}
		}
		// The sync thread would add two wake-ups to each change of a sequential writer, and copying a long batch would delay the other tasks.
		isSequential := urgentCount == 1 && pacer.lastCount <= 1
		pacer.observe(start, urgentCount)
		if isSequential && !s.options.staysOnLoop || batch.getRecordBytes() > writebackChunkBytes {
			c.commitBatchOffLoop(batch)
		} else {
			c.commitBatch(batch)
		}
		clear(batch.operations)
	}
}

func (c *committer) commitBatchOffLoop(batch queuedBatch) {
	c.task.RunBlocking(func() { c.commitBatch(batch) })
}

func (c *committer) commitBatch(batch queuedBatch) {
	for remaining := batch; !remaining.isEmpty(); {
		length := getGroupLength(remaining.operations)
		group := remaining
		group.operations = remaining.operations[:length]
		if length != len(remaining.operations) {
			group.number--
		}
		c.commitGroup(group)
		remaining.appliedRecords, remaining.operations = nil, remaining.operations[length:]
	}
}

// waitForOperations returns an empty status only when the queue is closed.
func (c *committer) waitForOperations() queueStatus {
	s := c.store
	var lazyDeadline time.Duration
	for {
		status := s.queue.getStatus()
		if status.isUrgent || status.isClosed || lazyDeadline != 0 && s.getUptime() >= lazyDeadline {
			if lazyDeadline != 0 {
				c.task.CancelTimer()
			}
			return status
		}
		if !status.isEmpty && lazyDeadline == 0 {
			lazyDeadline = s.getUptime() + lazyCommitDelay
			c.task.SetTimer(lazyCommitDelay)
		}
		c.task.Wait()
	}
}

func getGroupLength(operations []*operation) int {
	byteCount := 0
	for index, o := range operations {
		// A composition looks up its sources before its group is written, so it begins a group.
		if byteCount >= logrecord.TargetGroupBytes || (o.Kind == logrecord.KindComposition && index != 0) {
			return index
		}
		byteCount += len(o.encoded)
	}
	return len(operations)
}

// commitGroup takes a part of a batch, with the number of the latest batch that is complete with it.
func (c *committer) commitGroup(group queuedBatch) {
	s := c.store
	// The misses of queued changes are repeated only by a later group, so any stall of this one counts.
	call := s.monitor.BeginCall()
	operations, err := group.operations, error(nil)
	if s.checkpointer.isBacklogged.Load() {
		err = callBlocking(c.task, s.checkpointer.waitForCheckpoint)
	}
	if err == nil {
		s.prepareOperations(operations)
		s.refuseExcessFragments(operations)
		s.refuseExcessKeys(operations)
		s.capacity.refuseExcessBytes(operations)
		err = c.writeGroup(group.appliedRecords, operations)
	}
	s.monitor.EndCall(call)
	c.applyMutex.Lock()
	flushers, shouldSeal := c.applyGroup(operations, err)
	c.sealLogSegments(shouldSeal)
	c.applyMutex.Unlock()
	// This precedes the replies, which cause the confirms.
	s.queue.appliedBatch.Store(group.number)
	for _, flusher := range flushers {
		flusher.Flush()
	}
	clear(flushers)
	c.flushers = flushers[:0]
	if err != nil {
		s.counters.failedCommitCount.Add(1)
		s.logFailure("group commit failed", err)
		s.compactor.wakeup.notify()
		c.task.Sleep(failedCommitDelay)
	}
}

// sealLogSegments seals the full segments of the committer, or all of them. It requires committer.applyMutex.
func (c *committer) sealLogSegments(sealsAll bool) {
	for _, w := range [...]*logWriter{&c.log, &c.fragmentLog} {
		if sealsAll || int64(w.offset) >= c.store.options.SegmentBytes {
			c.store.sealSegment(w)
		}
	}
}

// waitForCheckpoint bounds the dirty state and the log tail. It fails if no checkpoint can be written.
func (cp *checkpointer) waitForCheckpoint() error {
	for cp.isBacklogged.Load() {
		if cp.isFailing.Load() {
			return fmt.Errorf("%w: checkpoints are failing", ErrOverloaded)
		}
		select {
		case <-time.After(backlogPollDelay):
		case <-cp.store.committer.stopped:
			return ErrClosed
		}
	}
	return nil
}

// callBlocking is task.RunBlocking for a call with a result.
func callBlocking(task *eventloop.Task, call func() error) (err error) {
	task.RunBlocking(func() { err = call() })
	return err
}

func (c *committer) writeGroup(appliedRecords []byte, operations []*operation) error {
	s := c.store
	recordCount := 0
	for range logrecord.SplitEncodings(appliedRecords) {
		recordCount++
	}
	for _, o := range operations {
		if o.needsRecord() {
			recordCount++
		}
	}
	if recordCount == 0 {
		return nil
	}
	start := s.getUptime()
	err := c.separateFragments(operations)
	logStart := s.getUptime()
	if err == nil {
		err = c.appendGroup(appliedRecords, operations)
	}
	c.isFailing.Store(err != nil)
	if err != nil {
		return err
	}
	s.counters.commitCount.Add(1)
	s.counters.commitRecordCount.Add(int64(recordCount))
	end := s.getUptime()
	s.counters.commitNanos.Add(int64(end - start))
	c.pacer.observeSync(end-logStart, len(c.log.buffer))
	return nil
}

// applyGroup applies, completes and releases operations. It requires committer.applyMutex.
func (c *committer) applyGroup(operations []*operation, writeErr error) (flushers []Flusher, shouldSeal bool) {
	s := c.store
	flushers = c.flushers
	now := s.getUptime()
	var queuedBytes int64
	for _, o := range operations {
		queuedBytes += o.queuedBytes
	}
	s.queue.releaseBytes(queuedBytes)
	for index, o := range operations {
		if index%operationsPerTurn == operationsPerTurn-1 {
			c.task.Yield()
		}
		prefetchOperations(operations[index:])
		var state *protocol.KeyState
		if o.needsRecord() {
			o.err = writeErr
			if writeErr == nil {
				state = s.applyOperation(o, now)
			}
		}
		if o.completion != nil {
			if flusher := o.completion.Complete(state, o.err); flusher != nil && !slices.Contains(flushers, flusher) {
				flushers = append(flushers, flusher)
			}
		}
		shouldSeal = shouldSeal || o.shouldSeal
		s.releaseOperation(o)
	}
	if c.log.active != nil && c.log.offset != 0 {
		s.advancePosition(logrecord.Position{Segment: c.log.active.id, Offset: c.log.offset})
	}
	return flushers, shouldSeal
}

// advancePosition records that the log is applied up to end. It requires committer.applyMutex.
func (s *Store) advancePosition(end logrecord.Position) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if end == s.applied.Position {
		return
	}
	s.checkpointer.dirty.logBytes += int64(end.Offset)
	if end.Segment == s.applied.Segment {
		s.checkpointer.dirty.logBytes -= int64(s.applied.Offset)
	}
	s.applied = appliedPosition{Position: end}
	s.checkpointer.scheduleCheckpoint()
}

package engine

import (
	"fmt"
	"slices"
	"time"

	"ecstore/internal/protocol"
)

const (
	// lazyCommitDelay is how long confirms wait for another record to share an fsync with.
	lazyCommitDelay = 50 * time.Millisecond
	// failedCommitDelay bounds the rate at which a failing disk consumes segments.
	failedCommitDelay = 5 * time.Millisecond
	backlogPollDelay  = time.Millisecond
)

// runCommitter is the only goroutine that appends to the log and calls deferred completions.
func (s *Store) runCommitter() {
	pacer := &s.pacer
	var batch queuedBatch
	for {
		status := s.waitForOperations()
		if status.isEmpty {
			s.applyMutex.Lock()
			s.sealLogSegments(true)
			s.applyMutex.Unlock()
			return
		}
		if status.byteCount < eagerQueueBytes {
			time.Sleep(max(pacer.getNextStart(), pacer.lastStart+s.options.MinCommitInterval) - s.getUptime())
		}
		batch = s.queue.take(batch)
		start, urgentCount := s.getUptime(), 0
		for _, o := range batch.operations {
			if !o.isLazy && o.kind != 0 {
				urgentCount++
			}
		}
		pacer.observe(start, urgentCount, s.segments.pinnedCount.Swap(0))
		for remaining := batch; !remaining.isEmpty(); {
			length := getGroupLength(remaining.operations)
			group := remaining
			if group.operations = remaining.operations[:length]; length != len(remaining.operations) {
				group.number--
			}
			s.commitGroup(group)
			remaining.appliedRecords, remaining.operations = nil, remaining.operations[length:]
		}
		clear(batch.operations)
	}
}

// waitForOperations returns an empty status only when the queue is closed.
func (s *Store) waitForOperations() queueStatus {
	var lazyDeadline <-chan time.Time
	for {
		status := s.queue.getStatus()
		if status.isUrgent || status.isClosed {
			return status
		}
		if !status.isEmpty && lazyDeadline == nil {
			s.lazyTimer.Reset(lazyCommitDelay)
			defer s.lazyTimer.Stop()
			lazyDeadline = s.lazyTimer.C
		}
		select {
		case <-s.queue.wakeup:
		case <-lazyDeadline:
			return status
		}
	}
}

func getGroupLength(operations []*operation) int {
	byteCount := 0
	for index, o := range operations {
		// A composition looks up its sources before its group is written, so it begins a group.
		if byteCount >= targetGroupBytes || (o.kind == recordComposition && index != 0) {
			return index
		}
		byteCount += len(o.encoded)
	}
	return len(operations)
}

// commitGroup takes a part of a batch, with the number of the latest batch that is complete with it.
func (s *Store) commitGroup(group queuedBatch) {
	// The misses of queued changes are repeated only by a later group, so any stall of this one counts.
	call := s.monitor.beginCall()
	operations, err := group.operations, s.waitForCheckpoint()
	if err == nil {
		s.prepareOperations(operations)
		s.refuseExcessFragments(operations)
		s.refuseExcessKeys(operations)
		s.refuseExcessBytes(operations)
		err = s.writeGroup(group.appliedRecords, operations)
	}
	s.monitor.endCall(call)
	s.applyMutex.Lock()
	flushers, shouldSeal := s.applyGroup(operations, err)
	s.sealLogSegments(shouldSeal)
	s.applyMutex.Unlock()
	// This precedes the replies, which cause the confirms.
	s.queue.appliedBatch.Store(group.number)
	for _, flusher := range flushers {
		flusher.Flush()
	}
	clear(flushers)
	s.flushers = flushers[:0]
	if err != nil {
		s.counters.failedCommitCount.Add(1)
		s.logFailure("group commit failed", err)
		s.maintenanceWakeup.notify()
		time.Sleep(failedCommitDelay)
	}
}

// sealLogSegments seals the full segments of the committer, or all of them. It requires s.applyMutex.
func (s *Store) sealLogSegments(sealsAll bool) {
	for _, w := range [...]*logWriter{&s.log, &s.fragmentLog} {
		if sealsAll || int64(w.offset) >= s.options.SegmentBytes {
			s.sealSegment(w)
		}
	}
}

// waitForCheckpoint bounds the dirty state and the log tail. It fails if no checkpoint can be written.
func (s *Store) waitForCheckpoint() error {
	for s.isBacklogged.Load() {
		if s.isCheckpointFailing.Load() {
			return fmt.Errorf("%w: checkpoints are failing", ErrOverloaded)
		}
		select {
		case <-time.After(backlogPollDelay):
		case <-s.committerStopped:
			return ErrClosed
		}
	}
	return nil
}

func (s *Store) writeGroup(appliedRecords []byte, operations []*operation) error {
	recordCount := 0
	for range splitEncodings(appliedRecords) {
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
	err := s.separateFragments(operations)
	logStart := s.getUptime()
	if err == nil {
		err = s.appendGroup(appliedRecords, operations)
	}
	if s.isCommitFailing.Store(err != nil); err != nil {
		return err
	}
	s.counters.commitCount.Add(1)
	s.counters.commitRecordCount.Add(int64(recordCount))
	end := s.getUptime()
	s.counters.commitNanos.Add(int64(end - start))
	s.pacer.observeSync(end-logStart, len(s.log.buffer))
	return nil
}

// applyGroup applies, completes and releases operations. It requires s.applyMutex.
func (s *Store) applyGroup(operations []*operation, writeErr error) (flushers []Flusher, shouldSeal bool) {
	flushers = s.flushers
	now := s.getUptime()
	var queuedBytes int64
	for _, o := range operations {
		queuedBytes += o.queuedBytes
	}
	s.queue.discharge(queuedBytes)
	s.prefetchPartitions(len(operations))
	for index, o := range operations {
		prefetchOperations(operations[index:])
		var state *protocol.KeyState
		if o.needsRecord() {
			if o.err = writeErr; writeErr == nil {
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
	if s.log.active != nil && s.log.offset != 0 {
		s.advancePosition(logPosition{s.log.active.id, s.log.offset})
	}
	return flushers, shouldSeal
}

// advancePosition records that the log is applied up to end. It requires s.applyMutex.
func (s *Store) advancePosition(end logPosition) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if end == s.applied.logPosition {
		return
	}
	s.dirty.logBytes += int64(end.offset)
	if end.segment == s.applied.segment {
		s.dirty.logBytes -= int64(s.applied.offset)
	}
	s.applied = appliedPosition{logPosition: end}
	s.scheduleCheckpoint()
}

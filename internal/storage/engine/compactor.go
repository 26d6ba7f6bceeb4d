package engine

import (
	"sync"
	"sync/atomic"
	"time"
)

// compactor frees the space of one tier in rounds of maintenance. It frees the empty segments, and copies the live records
// out of those that are mostly garbage. That of the primary tier also expires retired fragments and unfinished uploads.
type compactor struct {
	store *Store
	tier  *tier
	// mutex is held for a round, and guards output.
	mutex sync.Mutex
	// output receives the copies.
	output   logWriter
	activity activityMeter
	// noProgressRoundCount counts the rounds after which no space was about to be freed, and isExhausted says that the latest was one.
	isExhausted          atomic.Bool
	noProgressRoundCount atomic.Int64
	wakeup               signal
}

func (co *compactor) initialize(t *tier) {
	co.store, co.tier, co.output, co.wakeup = t.store, t, co.newOutput(t), newSignal()
}

// startCompactors starts a goroutine for each compactor.
func (s *Store) startCompactors() {
	s.background.Go(func() { s.compactor.runRounds(s.compactor.maintain) })
	if b := s.bulk; b != nil {
		s.background.Go(func() { b.compactor.runRounds(b.compactor.maintain) })
		s.background.Go(func() { b.mover.runRounds(b.moveRecords) })
	}
}

// runRounds calls runRound until the store closes. With nothing left to wait for it sleeps without a timer.
func (co *compactor) runRounds(runRound func(now time.Duration) (hasProgressed, isWaiting bool)) {
	s := co.store
	period := max(time.Millisecond, min(time.Second, s.options.GracePeriod/2, s.options.CheckpointInterval/2))
	timer := time.NewTimer(0)
	defer timer.Stop()
	for !s.isClosed.Load() {
		select {
		case <-timer.C:
		case <-co.wakeup:
		case <-s.closing:
			return
		}
		hasProgressed, isWaiting := runRound(s.getUptime())
		switch {
		case hasProgressed:
			timer.Reset(0)
		case isWaiting:
			timer.Reset(period)
		}
	}
}

// maintain does one round, which compacts at most one segment.
func (co *compactor) maintain(now time.Duration) (hasProgressed, isWaiting bool) {
	s, t := co.store, co.tier
	co.mutex.Lock()
	defer co.mutex.Unlock()
	if s.watchdog.getFailure() != nil {
		return false, false
	}
	hasExpiries := !t.isBulk() && s.expireRecords(now)
	s.sealIfMissing(&co.output)
	t.freeEmptySegments(now)

	// Under load, free files and some garbage are kept, because both make writes cheaper.
	isIdle := co.activity.isIdle(now, s.counters.commitBytes.Load(), s.counters.retiredBytes.Load(), s.options.CheckpointInterval)
	if isIdle || t.capacity.disk.Load().isLow || s.checkpointer.isFailing.Load() {
		if !t.isBulk() {
			s.index.SetBusy(false)
		}
		t.deleteFreeFiles(now)
	} else {
		t.deleteFreeFiles(now - 2*s.options.CheckpointInterval)
	}
	disk := t.capacity.checkFreeSpace()
	if t.isFlash() {
		if isIdle {
			s.sealIdleLog()
		}
		s.wakeBulkCompactors()
	}

	victim, isPostponed := co.chooseVictim(now, isIdle)
	if victim != nil {
		hasProgressed = s.checkCompaction(co.compactSegment(victim))
	} else if t.isBulk() {
		hasProgressed = s.bulk.promoteRecords(now)
	}
	hasProgressed = co.evacuateOpenRecords(now) || hasProgressed
	s.mutex.Lock()
	defer s.mutex.Unlock()
	// The mover can empty any flash segment, so only a full hard disk leaves no space to free.
	isExhausted := !hasProgressed && !t.hasUnpinnedEmptySegment() && (!t.isFlash() || disk.isFull)
	co.isExhausted.Store(isExhausted)
	if isExhausted {
		co.noProgressRoundCount.Add(1)
	}
	hasSegments := len(t.empty) != 0 || len(t.free) != 0 || victim != nil || isPostponed
	return hasProgressed, !isIdle || hasExpiries || hasSegments || disk.isLow
}

// expireRecords reports whether retired fragments, unfinished uploads or releases remain.
func (s *Store) expireRecords(now time.Duration) bool {
	hasRetired, hasUploads, hasReleases := s.retired.expire(now), s.uploads.expire(s.getUploadTime(now)), s.releaseBlobs(now)
	return hasRetired || hasUploads || hasReleases
}

// checkCompaction logs the result of a compaction, and reports whether that has succeeded.
func (s *Store) checkCompaction(err error) bool {
	if err != nil && err != errWriterBusy && !s.isClosed.Load() {
		s.logFailure("compaction failed", err)
	}
	return err == nil
}

package engine

import (
	"sync"
	"sync/atomic"
	"time"
)

// compactor frees space in rounds of maintenance. It expires retired fragments and unfinished uploads, frees the empty
// segments, and copies the live records out of those that are mostly garbage.
type compactor struct {
	store *Store
	// mutex is held for a round, and guards output.
	mutex sync.Mutex
	// output receives the copies.
	output   logWriter
	activity activityMeter
	// noProgressRoundCount counts the rounds after which no space was about to be freed.
	noProgressRoundCount atomic.Int64
	wakeup               signal
}

// run expires, frees and compacts. With nothing left to wait for it sleeps without a timer.
func (co *compactor) run() {
	s := co.store
	period := max(time.Millisecond, min(time.Second, s.options.GracePeriod/2, s.options.CheckpointInterval/2))
	timer := time.NewTimer(0)
	defer timer.Stop()
	for {
		select {
		case <-timer.C:
		case <-co.wakeup:
		case <-s.closing:
			return
		}
		hasProgressed, isWaiting := co.maintain(s.getUptime())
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
	s := co.store
	co.mutex.Lock()
	defer co.mutex.Unlock()
	if s.watchdog.getFailure() != nil {
		return false, false
	}
	hasRetired, hasUploads, hasReleases := s.retired.expire(now), s.uploads.expire(s.getUploadTime(now)), s.releaseBlobs(now)
	co.sealMissingOutput()
	s.space.freeEmptySegments(now)

	// Under load, free files and some garbage are kept, because both make writes cheaper.
	isIdle := co.activity.isIdle(now, s.counters.commitBytes.Load(), s.counters.retiredBytes.Load(), s.options.CheckpointInterval)
	if isIdle || s.capacity.disk.Load().isLow || s.checkpointer.isFailing.Load() {
		s.index.SetBusy(false)
		s.space.deleteFreeFiles(now)
	} else {
		s.space.deleteFreeFiles(now - 2*s.options.CheckpointInterval)
	}
	disk := s.capacity.checkFreeSpace()

	victim, isPostponed := co.chooseVictim(now, isIdle)
	if victim != nil {
		err := co.compactSegment(victim)
		hasProgressed = err == nil
		if err != nil && !s.isClosed.Load() {
			s.logFailure("compaction failed", err)
		}
	}
	hasProgressed = co.evacuateOpenRecords(now) || hasProgressed
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !hasProgressed && !s.space.hasUnpinnedEmptySegment() {
		co.noProgressRoundCount.Add(1)
	}
	hasSegments := len(s.space.empty) != 0 || len(s.space.free) != 0 || victim != nil || isPostponed
	return hasProgressed, !isIdle || hasRetired || hasUploads || hasReleases || hasSegments || disk.isLow
}

package engine

import (
	"math"
	"sync"
	"time"
)

// A store is busy while it writes busyBytesPerSecond, or busyBytes within one window. Below that it
// is idle, so that a trickle of changes, such as the cursors of repair, does not keep space allocated.
const (
	busyBytesPerSecond = 200 << 10
	busyBytes          = 1 << 20
	// churnPeriod is the time constant of activityMeter.recentBytes.
	churnPeriod = time.Minute
)

type activityMeter struct {
	mutex                 sync.Mutex
	windowStart, lastBusy time.Duration
	bytesAtWindowStart    int64
	// recentBytes is an exponentially decaying sum of the fragment bytes retired up to lastUpdate.
	recentBytes       float64
	lastUpdate        time.Duration
	bytesAtLastUpdate int64
}

func (m *activityMeter) getRecentBytes() int64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return int64(m.recentBytes)
}

// isIdle takes the bytes written and retired since Open, and reports whether a whole window has not been busy.
func (m *activityMeter) isIdle(now time.Duration, writtenBytes, retiredBytes int64, window time.Duration) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.recentBytes = m.recentBytes*math.Exp(-float64(now-m.lastUpdate)/float64(churnPeriod)) + float64(retiredBytes-m.bytesAtLastUpdate)
	m.lastUpdate, m.bytesAtLastUpdate = now, retiredBytes
	isBusy := writtenBytes-m.bytesAtWindowStart > min(busyBytes, int64(window.Seconds()*busyBytesPerSecond))
	if isBusy {
		m.lastBusy = now
	}
	if isBusy || now-m.windowStart >= window {
		m.windowStart, m.bytesAtWindowStart = now, writtenBytes
	}
	return now-m.lastBusy >= window
}

// runMaintenance expires, frees and compacts. With nothing left to wait for it sleeps without a timer.
func (s *Store) runMaintenance() {
	period := max(time.Millisecond, min(time.Second, s.options.GracePeriod/2, s.options.CheckpointInterval/2))
	timer := time.NewTimer(0)
	defer timer.Stop()
	for {
		select {
		case <-timer.C:
		case <-s.maintenanceWakeup:
		case <-s.closing:
			return
		}
		hasProgressed, isWaiting := s.maintain(s.getUptime())
		switch {
		case hasProgressed:
			timer.Reset(0)
		case isWaiting:
			timer.Reset(period)
		}
	}
}

// maintain does one round, which compacts at most one segment.
func (s *Store) maintain(now time.Duration) (hasProgressed, isWaiting bool) {
	s.maintenanceMutex.Lock()
	defer s.maintenanceMutex.Unlock()
	if s.getFailure() != nil {
		return false, false
	}
	hasRetired, hasUploads, hasReleases := s.retired.expire(now), s.uploads.expire(s.getUploadTime(now)), s.releaseBlobs(now)
	s.sealMissingOutput()
	s.freeEmptySegments(now)

	// Under load, free files and some garbage are kept, because both make writes cheaper.
	isIdle := s.activity.isIdle(now, s.counters.commitBytes.Load(), s.counters.retiredBytes.Load(), s.options.CheckpointInterval)
	if isIdle || s.disk.Load().isLow || s.isCheckpointFailing.Load() {
		s.index.setBusy(false)
		s.deleteFreeFiles(now)
	} else {
		s.deleteFreeFiles(now - 2*s.options.CheckpointInterval)
	}
	disk := s.checkFreeSpace()

	victim, isPostponed := s.chooseVictim(now, isIdle)
	if victim != nil {
		err := s.compactSegment(victim)
		if hasProgressed = err == nil; err != nil && !s.isClosed.Load() {
			s.logFailure("compaction failed", err)
		}
	}
	hasProgressed = s.evacuateOpenRecords(now) || hasProgressed
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !hasProgressed && !s.space.hasUnpinnedEmptySegment() {
		s.fruitlessRoundCount.Add(1)
	}
	hasSegments := len(s.space.empty) != 0 || len(s.space.free) != 0 || victim != nil || isPostponed
	return hasProgressed, !isIdle || hasRetired || hasUploads || hasReleases || hasSegments || disk.isLow
}

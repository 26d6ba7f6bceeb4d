package engine

import (
	"cmp"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"ecstore/internal/protocol"
	"ecstore/internal/storage/engine/diskio"
	"ecstore/internal/storage/engine/logrecord"
)

// Every record lands on flash, and the large ones then move to the hard disk. Small records follow only when the flash is
// short of space, and return when it has space again. Each move is a copy of compaction, so the original stays until a
// checkpoint has the new location. journal/flash-tier.md has the alternatives.

const (
	// maxSmallObjectBytes bounds the objects whose records belong on flash. The records have checksumSlackBytes per fragment more.
	maxSmallObjectBytes = 256 << 10
	checksumSlackBytes  = 64

	// bulkGroupBytes take 40 ms to write, so the two seeks of their sync cost little, and a read waits little.
	bulkGroupBytes = 8 << 20
	// A bulk segment is bulkSegmentFactor times Options.SegmentBytes, so that a disk of 20 TB has fewer than 100,000.
	bulkSegmentFactor = 8
	// With bulkGarbageShare, uniform overwrites write each byte 1.7 times. With busyGarbageShare they would write it 3.2 times.
	bulkGarbageShare = 0.5

	// The next two constants are shares of the flash capacity. Above spillShare, small records move to the hard disk. The
	// rest is for their garbage, for the segments that wait for a checkpoint, and for the large records that have yet to move.
	spillShare = 0.6
	// Below promotionShare, small records move from the hard disk to flash.
	promotionShare = 0.5

	// An idle store seals a log segment that has 1/idleSealDivisor of its size in live bytes, so that its large records move.
	idleSealDivisor = 32

	// While clients read the hard disk, its compaction or scrub pauses for yieldFactor times as long as it has worked, up to maxYieldDuration.
	yieldFactor      = 3
	minWorkDuration  = 50 * time.Millisecond
	maxYieldDuration = time.Second
)

// bulkTier is the hard disk of a store with a flash directory. Only the goroutines of its two compactors write to it.
type bulkTier struct {
	tier
	// compactor frees the garbage of the hard disk, and writes the small records that it moves to flash with promoted.
	compactor compactor
	promoted  logWriter
	// mover moves records from flash. It has its own goroutine, so that the backlog does not wait for a long compaction.
	mover compactor

	// readCount counts the blocking reads of fragments, and begunSegmentCount the segments that both writers have begun in this boot.
	readCount, begunSegmentCount atomic.Int64
	backlog                      moveBacklog
	// isFailing says that the latest write has failed.
	isFailing                 atomic.Bool
	movedBytes, promotedBytes atomic.Int64
}

func newBulkTier(s *Store) *bulkTier {
	b := &bulkTier{tier: tier{segmentBytes: s.options.bulkSegmentBytes, groupBytes: bulkGroupBytes}}
	b.initialize(s, s.options.Directory, new(capacityAccount), new(diskio.CallMonitor))
	b.compactor.initialize(&b.tier)
	b.promoted = b.compactor.newOutput(&s.primary)
	b.mover.initialize(&b.tier)
	return b
}

// isLargeRecord reports whether the fragment, piece or composition r belongs on the hard disk. Every record of a blob does,
// however short, so that the loss of the flash device leaves the blob whole.
func isLargeRecord(r *logrecord.Record) bool {
	return r.BelongsToBlob() || len(r.Data) > getSmallDataLimit(r.Mutation.Fragment.HasCopy)
}

// getSmallDataLimit returns the most fragment bytes of a small record.
func getSmallDataLimit(hasCopy bool) int {
	const limit = maxSmallObjectBytes/protocol.DataFragmentCount + checksumSlackBytes
	if hasCopy {
		return limit * protocol.DataFragmentCount
	}
	return limit
}

// IsOnHardDisk reports whether the store has a flash directory, and a read of fragment may wait for its hard disk.
func (s *Store) IsOnHardDisk(fragment *protocol.Fragment) bool {
	return s.bulk != nil && (logrecord.IsBlobLocation(fragment.Location) || s.segments.findTier(fragment.Location.Segment) == &s.bulk.tier)
}

// noteWrite returns err, the result of a write by a compaction.
func (t *tier) noteWrite(err error) error {
	if t.isBulk() {
		t.store.bulk.isFailing.Store(err != nil)
	}
	return err
}

// wakeBulkCompactors follows anything that may give them work.
func (s *Store) wakeBulkCompactors() {
	if s.bulk != nil {
		s.bulk.mover.wakeup.notify()
		s.bulk.compactor.wakeup.notify()
	}
}

// moveKind selects the records of its victims that a round of the mover takes.
type moveKind int

const (
	moveLarge moveKind = iota
	moveLive
	moveRetired
)

// moveRecords does one round of the mover, which fills at most about one group.
func (b *bulkTier) moveRecords(now time.Duration) (hasProgressed, isWaiting bool) {
	s, co := b.store, &b.mover
	co.mutex.Lock()
	defer co.mutex.Unlock()
	if s.watchdog.getFailure() != nil {
		return false, false
	}
	s.sealIfMissing(&co.output)
	b.capacity.checkFreeSpace()
	victims, kind := b.chooseMoverVictims(now)
	if len(victims) == 0 {
		return false, false
	}
	c := compaction{store: s, slice: s.beginTimeSlice(), output: &co.output, takesOnlyMisplaced: kind == moveLarge, copiesRetired: kind == moveRetired}
	err := c.compactSegments(victims...)
	b.movedBytes.Add(c.copiedBytes)
	s.capacity.checkFreeSpace()
	// The compactor wakes the mover in turn, which after a failure would retry without a delay.
	if err == nil {
		s.compactor.wakeup.notify()
	}
	return s.checkCompaction(err), true
}

// chooseMoverVictims returns nothing if the hard disk lacks the space for the copies and for its own compaction.
func (b *bulkTier) chooseMoverVictims(now time.Duration) (victims []*segment, kind moveKind) {
	s := b.store
	flash := &s.primary
	s.mutex.Lock()
	defer s.mutex.Unlock()
	disk := flash.capacity.disk.Load()
	spilledBytes := min(int64((disk.sortedShare-spillShare)*float64(disk.capacityBytes)), bulkGroupBytes)
	// The small records come first, because the pacing of uploads keeps a backlog for as long as the hard disk limits them.
	if spilledBytes > 0 {
		victims, kind = flash.findOldestSegments(flash.segments, now, spilledBytes), moveLive
	}
	if len(victims) == 0 {
		victims, kind = flash.findOldestSegments(flash.unsorted, now, bulkGroupBytes), moveLarge
	}
	if len(victims) == 0 {
		victims, kind = flash.findExcessRetiredSegments(now), moveRetired
	}
	// A flash tier that stays short of its headroom has no space to compact, as after a reduction of its quota.
	if len(victims) == 0 && disk.isLow && len(flash.empty) == 0 {
		victims, kind = flash.findOldestSegments(flash.segments, now, 1), moveLive
	}
	spareBytes := b.capacity.getUnclaimedBytes()
	for index, g := range victims {
		spareBytes -= g.getCopiedBytes(now, kind == moveRetired)
		if spareBytes < 0 {
			return victims[:index], kind
		}
	}
	return victims, kind
}

// findExcessRetiredSegments returns empty segments that wait for their grace period, if all of those take more space than is spare
// for new large fragments. The overwrites of one grace period could otherwise fill a small quota. The latest expiries come first, because
// their segments would stay longest. It requires Store.mutex.
func (t *tier) findExcessRetiredSegments(now time.Duration) (segments []*segment) {
	excessBytes := int64(firstPieceReserveShare*float64(t.capacity.disk.Load().capacityBytes)) - t.capacity.getUnclaimedBytes()
	for g := range t.empty {
		if g.readableUntil > now {
			segments, excessBytes = append(segments, g), excessBytes+g.fileBytes
		}
	}
	if excessBytes <= 0 {
		return nil
	}
	slices.SortFunc(segments, func(a, b *segment) int { return cmp.Compare(b.readableUntil, a.readableUntil) })
	return segments[:min(len(segments), maxVictimCount)]
}

// promoteRecords moves the small records of one unsorted bulk segment to flash, if that has space. It requires b.compactor.mutex.
func (b *bulkTier) promoteRecords(now time.Duration) (hasProgressed bool) {
	s := b.store
	s.sealIfMissing(&b.promoted)
	disk := s.capacity.disk.Load()
	if disk.isLow || disk.sortedShare >= promotionShare {
		return false
	}
	s.mutex.Lock()
	victims := b.findOldestSegments(b.unsorted, now, 1)
	hasSpace := len(victims) != 0 && disk.sortedShare+float64(victims[0].liveBytes)/float64(disk.capacityBytes) < spillShare
	s.mutex.Unlock()
	if !hasSpace {
		return false
	}
	c := compaction{store: s, slice: s.beginTimeSlice(), output: &b.promoted, takesOnlyMisplaced: true}
	err := c.compactSegments(victims...)
	b.promotedBytes.Add(c.copiedBytes)
	s.capacity.checkFreeSpace()
	return s.checkCompaction(err)
}

// sealIdleLog requires the mutex of the primary compactor.
func (s *Store) sealIdleLog() {
	s.mutex.Lock()
	isDue := false
	for g := range s.primary.unsorted {
		isDue = isDue || g.isActive && g.output == nil && g.liveBytes >= s.primary.segmentBytes/idleSealDivisor
	}
	s.mutex.Unlock()
	if !isDue {
		return
	}
	if err := s.requestSeal(); err != nil && !errors.Is(err, ErrClosed) {
		s.logFailure("cannot seal the log", err)
	}
}

// readYielder makes the scan of a bulk segment leave most of the disk's time to the reads of clients.
type readYielder struct {
	workStart time.Duration
	readCount int64
}

// yieldToReads does not pause while the disk lacks its headroom, because the mover then waits for the compaction.
func (y *readYielder) yieldToReads(t *tier) {
	s, b := t.store, t.store.bulk
	workDuration := s.getUptime() - y.workStart
	if !t.isBulk() || workDuration < minWorkDuration {
		return
	}
	if y.workStart != 0 && y.readCount != b.readCount.Load() && !b.capacity.disk.Load().isLow {
		select {
		case <-time.After(min(yieldFactor*workDuration, maxYieldDuration)):
		case <-s.closing:
		}
	}
	y.workStart, y.readCount = s.getUptime(), b.readCount.Load()
}

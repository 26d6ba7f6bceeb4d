package engine

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"ecstore/internal/storage/engine/diskio"
)

const (
	// Compaction runs while the garbage exceeds a share of the live bytes plus an allowance. The idle
	// share leaves room for the index within 1.3 times the size of the fragments (journal/fault-runs.md).
	busyGarbageShare = 0.2
	idleGarbageShare = 0.1
	// minGarbageShare applies while the disk lacks its headroom. It is below 1/garbageDivisor less 1/headroomDivisor.
	minGarbageShare = 0.025
	// reserveGarbageShare selects the victims while only deletes are admitted, however little garbage the store has.
	reserveGarbageShare = 0.01
	// victimShareFactor times that share is the least garbage of a victim. Some segment has more.
	victimShareFactor = 0.88
	// A busy store is also allowed churnFactor times its recently retired bytes as garbage, up to its
	// live bytes and a fraction of the free disk space. Otherwise uniform overwrites are copied twice
	// (journal/cold-keys.md). A load of new keys gets no allowance, so it leaves no compaction behind.
	churnFactor         = 2
	freeSpaceDivisor    = 32
	busyAllowanceFactor = 4
	idleAllowanceBytes  = 1 << 20
	// minVictimGarbageBytes exceeds the padding that the copies get, so every compaction gains space.
	minVictimGarbageBytes = 3 * diskio.BlockBytes
	victimSampleCount     = 1024
	// maxVictimCount bounds the segments that one compaction keeps pinned.
	maxVictimCount = 8
	// A flash tier requests a checkpoint when that would free 1/pendingFlashDivisor of it.
	pendingFlashDivisor = 16
	// damagedSegmentDelay postpones a segment with unreadable live records, which only repair removes.
	damagedSegmentDelay = 10 * time.Minute
)

// chooseVictim returns the emptiest of a sample of the segments, or nil if there is little garbage or
// no space for the copies. isPostponed says that a segment was passed over because its compaction has failed.
func (co *compactor) chooseVictim(now time.Duration, isIdle bool) (victim *segment, isPostponed bool) {
	s, t := co.store, co.tier
	disk := t.capacity.disk.Load()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	share, isDue := co.getGarbageShare(now, disk, isIdle)
	if !isDue {
		return nil, false
	}
	lowest, sampleCount, maxCopiedBytes := 1/(1+victimShareFactor*share), 0, t.capacity.getUnclaimedBytes()-disk.compactionFloor
	for g := range t.segments {
		sampleCount++
		if sampleCount > victimSampleCount && victim != nil {
			break
		}
		copiedBytes := g.getCopiedBytes(now, disk.isLow)
		utilization := float64(copiedBytes) / float64(g.fileBytes)
		switch {
		case g.isActive && !isIdle, !g.isActive && copiedBytes == 0, copiedBytes > maxCopiedBytes:
		case g.fileBytes-copiedBytes < minVictimGarbageBytes || utilization >= lowest || s.space.missing[g]:
		case g.nextCompaction > now:
			isPostponed = true
		default:
			victim, lowest = g, utilization
		}
	}
	return victim, isPostponed
}

// findOldestSegments returns the oldest of a sample of candidates that can be compacted, until they have targetBytes of live
// records. It requires Store.mutex.
func (t *tier) findOldestSegments(candidates map[*segment]struct{}, now time.Duration, targetBytes int64) []*segment {
	var sample []*segment
	for g := range candidates {
		if len(sample) == victimSampleCount {
			break
		}
		if !g.isActive && g.liveBytes != 0 && g.nextCompaction <= now && !t.store.space.missing[g] {
			sample = append(sample, g)
		}
	}
	slices.SortFunc(sample, func(a, b *segment) int { return cmp.Compare(a.id, b.id) })
	for index, g := range sample {
		targetBytes -= g.liveBytes
		if targetBytes <= 0 || index+1 == maxVictimCount {
			return sample[:index+1]
		}
	}
	return sample
}

// getCopiedBytes returns what a compaction of g would write. It requires Store.mutex.
func (g *segment) getCopiedBytes(now time.Duration, copiesRetired bool) int64 {
	if copiesRetired && g.readableUntil > now {
		return g.liveBytes + g.retired.getSum(now)
	}
	return g.liveBytes
}

// getGarbageShare returns the share of the live bytes that garbage is to be reduced to. Compaction
// consumes space until a checkpoint frees its victims, so with little space it requests one and waits.
// It requires Store.mutex.
func (co *compactor) getGarbageShare(now time.Duration, disk *diskSpace, isIdle bool) (share float64, isDue bool) {
	s, t := co.store, co.tier
	garbageBytes, pendingBytes, spareBytes := t.fileBytes-t.liveBytes, int64(0), t.capacity.spareBytes.Load()
	for g := range t.empty {
		if g.getCopiedBytes(now, disk.isLow) == 0 {
			garbageBytes -= g.fileBytes
		}
		if g.readableUntil <= now && g.generation > s.checkpointer.getDurableGeneration() {
			pendingBytes += g.fileBytes
		}
	}
	if t.isFlash() && pendingBytes > disk.capacityBytes/pendingFlashDivisor {
		s.checkpointer.due.notify()
	}
	if pendingBytes != 0 && spareBytes < disk.headroomBytes*3/4 {
		s.checkpointer.due.notify()
		if spareBytes < disk.headroomBytes/2 {
			return 0, false
		}
	}
	churnBytes := min(churnFactor*co.activity.getRecentBytes(), disk.availableBytes/freeSpaceDivisor, t.liveBytes)
	share, allowance := busyGarbageShare, busyAllowanceFactor*t.segmentBytes+churnBytes
	switch {
	case t.capacity.getUnclaimedBytes() < disk.getFloor(classRequired):
		return reserveGarbageShare, true
	case spareBytes+pendingBytes < disk.headroomBytes:
		share, allowance = minGarbageShare, 0
	case isIdle || disk.isLow:
		share, allowance = idleGarbageShare, min(t.segmentBytes, idleAllowanceBytes)
	}
	if t.isBulk() && !disk.isLow {
		share, allowance = bulkGarbageShare, min(allowance, t.segmentBytes)
	}
	return share, garbageBytes > int64(share*float64(t.liveBytes))+allowance
}

// requestSeal returns once the committer has sealed the active segment.
func (s *Store) requestSeal() error {
	var batch operationBatch
	o := newOperation(0)
	o.shouldSeal = true
	batch.submit(s, o)
	err := batch.wait()
	// The committer completes the operations of a group before it seals, and holds applyMutex during both.
	s.committer.applyMutex.Lock()
	defer s.committer.applyMutex.Unlock()
	return err
}

// errWriterBusy postpones the compaction of an active segment, because another compactor is in a round.
var errWriterBusy = errors.New("the writer of the segment is busy")

// sealActiveSegment never waits for another compactor, which may be waiting for a hard disk.
func (co *compactor) sealActiveSegment(g *segment) error {
	w := g.output
	if w == nil {
		return co.store.requestSeal()
	}
	if w.roundMutex != &co.mutex {
		if !w.roundMutex.TryLock() {
			return errWriterBusy
		}
		defer w.roundMutex.Unlock()
	}
	if w.active == g {
		co.store.sealSegment(w)
	}
	return nil
}

// compactSegment copies the live records of g, after which g is empty.
func (co *compactor) compactSegment(g *segment) error {
	s, capacity := co.store, co.tier.capacity
	s.mutex.Lock()
	isActive, copiedBytes := g.isActive, g.getCopiedBytes(s.getUptime(), capacity.disk.Load().isLow)
	s.mutex.Unlock()
	if isActive {
		return co.sealActiveSegment(g)
	}
	capacity.victimBytes.Store(copiedBytes)
	defer capacity.victimBytes.Store(0)
	c := compaction{store: s, slice: s.beginTimeSlice(), output: &co.output, copiesRetired: capacity.disk.Load().isLow}
	err := c.compactSegments(g)
	// The mover takes only sealed segments. Only the writer changes isUnsorted of an active one.
	if output := co.output.active; co.tier.isFlash() && output != nil && output.isUnsorted {
		s.sealSegment(&co.output)
	}
	return err
}

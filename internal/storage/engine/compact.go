package engine

import (
	"errors"
	"fmt"
	"time"

	"ecstore/internal/protocol"
)

const (
	// Compaction runs while the garbage exceeds a share of the live bytes plus an allowance. The idle
	// share leaves room for the index within 1.3 times the size of the fragments (journal/fault-runs.md).
	busyGarbageShare = 0.2
	idleGarbageShare = 0.1
	// minGarbageShare applies while the disk lacks its headroom. It is below 1/garbageDivisor less 1/headroomDivisor.
	minGarbageShare = 0.025
	// victimShareFactor times that share is the least garbage of a victim. Some segment has more.
	victimShareFactor = 0.88
	// A busy store is also allowed its recent writes as garbage, up to its live bytes and this
	// fraction of the free disk space. Otherwise uniform overwrites are copied twice (journal/cold-keys.md).
	freeSpaceDivisor    = 32
	busyAllowanceFactor = 4
	idleAllowanceBytes  = 1 << 20
	// minVictimGarbageBytes exceeds the padding that the copies get, so every compaction gains space.
	minVictimGarbageBytes = 3 * blockBytes
	victimSampleCount     = 1024
	// compactionBatchBytes bounds the bytes that a client's change can queue behind.
	compactionBatchBytes = 512 << 10
	// damagedSegmentDelay postpones a segment with unreadable live records, which only repair removes.
	damagedSegmentDelay = 10 * time.Minute
)

// chooseVictim returns the emptiest of a sample of the segments, or nil if there is little garbage or
// no space for the copies. isPostponed says that a segment was passed over because its compaction has failed.
func (s *Store) chooseVictim(now time.Duration, isIdle bool) (victim *segment, isPostponed bool) {
	disk := s.disk.Load()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	share, isDue := s.getGarbageShare(now, disk, isIdle)
	if !isDue {
		return nil, false
	}
	lowest, sampleCount := 1/(1+victimShareFactor*share), 0
	for _, g := range s.segments.byID {
		if sampleCount++; sampleCount > victimSampleCount && victim != nil {
			break
		}
		copiedBytes := g.getCopiedBytes(now, disk.isLow)
		utilization := float64(copiedBytes) / float64(g.fileBytes)
		switch {
		case g.isActive && !isIdle, !g.isActive && copiedBytes == 0, copiedBytes > disk.compactionBytes:
		case g.fileBytes-copiedBytes < minVictimGarbageBytes || utilization >= lowest || s.space.missing[g]:
		case g.nextCompaction > now:
			isPostponed = true
		default:
			victim, lowest = g, utilization
		}
	}
	return victim, isPostponed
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
// It requires s.mutex.
func (s *Store) getGarbageShare(now time.Duration, disk *diskSpace, isIdle bool) (share float64, isDue bool) {
	garbageBytes, pendingBytes, spareBytes := s.space.fileBytes-s.space.liveBytes, int64(0), s.spareBytes.Load()
	for g := range s.space.empty {
		if g.getCopiedBytes(now, disk.isLow) == 0 {
			garbageBytes -= g.fileBytes
		}
		if g.readableUntil <= now && g.generation > s.getDurableGeneration() {
			pendingBytes += g.fileBytes
		}
	}
	if pendingBytes != 0 && spareBytes < disk.headroomBytes*3/4 {
		if s.checkpointDue.notify(); spareBytes < disk.headroomBytes/2 {
			return 0, false
		}
	}
	churnBytes := min(s.activity.getRecentBytes(), disk.availableBytes/freeSpaceDivisor, s.space.liveBytes)
	share, allowance := busyGarbageShare, busyAllowanceFactor*s.options.SegmentBytes+churnBytes
	switch {
	case spareBytes+pendingBytes < disk.headroomBytes:
		share, allowance = minGarbageShare, 0
	case isIdle || disk.isLow:
		share, allowance = idleGarbageShare, min(s.options.SegmentBytes, idleAllowanceBytes)
	}
	return share, garbageBytes > int64(share*float64(s.space.liveBytes))+allowance
}

// requestSeal returns once the committer has sealed the active segment.
func (s *Store) requestSeal() error {
	var batch operationBatch
	o := newOperation(0)
	o.shouldSeal = true
	batch.submit(s, o)
	return batch.wait()
}

// compactSegment copies the live records of g to the end of the log, after which g is empty.
func (s *Store) compactSegment(g *segment) error {
	s.mutex.Lock()
	isActive := g.isActive
	s.mutex.Unlock()
	if isActive {
		return s.requestSeal()
	}
	c := compaction{store: s, copiesRetired: s.disk.Load().isLow}
	err := errors.Join(c.copyLiveRecords(g), c.batch.wait())
	if err != nil && !errors.Is(err, ErrCorrupt) {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if g.liveBytes != 0 {
		g.nextCompaction = s.getUptime() + damagedSegmentDelay
		return errors.Join(err, fmt.Errorf("%w: segment=%016x has unreadable live_bytes=%d", ErrCorrupt, g.id, g.liveBytes))
	}
	if c.copiesRetired {
		g.readableUntil = 0
	}
	return nil
}

type compaction struct {
	store      *Store
	batch      operationBatch
	batchBytes int
	viewBuffer ViewBuffer
	// copiesRetired includes the records in their grace period, so that the segment need not outlast it.
	copiesRetired bool
}

func (c *compaction) copyLiveRecords(g *segment) error {
	// Only this goroutine frees segments, so g is still in the table.
	if _, err := c.store.segments.pin(g.id); err != nil {
		return err
	}
	defer g.unpin()
	file, err := c.store.segments.getFile(g)
	if err != nil {
		return err
	}
	reader := groupReader{file: file, segment: g.id}
	for offset := uint32(0); c.copiesRetired || c.hasLiveRecords(g); {
		header, isFound, err := reader.findHeader(offset)
		var group []byte
		if isFound {
			group, err = reader.read(header.start.offset, header.length)
		}
		if err != nil {
			// As a corrupt segment, an unreadable one is postponed, and so does not block the others.
			return fmt.Errorf("%w: %w", ErrCorrupt, err)
		}
		if !isFound {
			break
		}
		for location, encoded := range splitRecords(&header, group) {
			if err := c.copyIfLive(location, encoded); err != nil {
				return err
			}
		}
		offset = header.getEnd()
	}
	return nil
}

func (c *compaction) hasLiveRecords(g *segment) bool {
	c.store.mutex.Lock()
	defer c.store.mutex.Unlock()
	return g.liveBytes != 0
}

// copyIfLive verifies only the records that it copies, and marks the fragments of corrupt ones.
func (c *compaction) copyIfLive(location protocol.Location, encoded []byte) error {
	var r record
	if len(encoded) <= recordHeaderBytes {
		return nil
	}
	if r.kind = recordKind(encoded[recordHeaderBytes]); r.kind != recordFragment && !r.belongsToBlob() || r.decode(encoded) != nil {
		return nil
	}
	isLive, err := c.isRecordLive(&r, location)
	if !isLive {
		return err
	}
	if cause := verifyChecksum(encoded, location); cause != nil {
		state, err := c.store.GetState(r.key)
		if index := findSameFragment(state.Fragments, &r.mutation.Fragment); index >= 0 {
			err = c.store.MarkDamaged(r.key, &state.Fragments[index], cause)
		}
		return err
	}
	o := newOperation(len(r.key) + len(r.data))
	o.record, o.movedFrom = r, location
	c.batch.submit(c.store, o)
	c.store.counters.compactedBytes.Add(int64(len(encoded)))
	if c.batchBytes += len(encoded) + operationOverheadBytes; c.batchBytes < compactionBatchBytes {
		return nil
	}
	c.batchBytes = 0
	return c.batch.wait()
}

func (c *compaction) isRecordLive(r *record, location protocol.Location) (isLive bool, err error) {
	s := c.store
	if r.kind == recordFragment {
		visit := func(state *protocol.KeyState) { isLive = findFragmentAt(state, location) >= 0 }
		if !s.TryView(r.key, &c.viewBuffer, visit) {
			err = s.loadEntry(r.key, false, func(e *entry) { visit(&e.state) })
		}
		return isLive || c.copiesRetired && s.retired.getExpiry(r.key, r.mutation.Fragment.Version, location) > s.getUptime(), err
	}
	b, err := s.pinBlob(r.blobID)
	if errors.Is(err, ErrNotFound) {
		return false, nil
	}
	if err != nil {
		return false, err
	}
	defer s.unpinBlob(b)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	current := b.findRecord(r)
	return current != nil && *current == location, nil
}

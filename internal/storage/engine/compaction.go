package engine

import (
	"errors"
	"fmt"
	"sync"
	"time"

	"ecstore/internal/protocol"
	"ecstore/internal/storage/engine/logrecord"
	"ecstore/internal/storage/engine/statelog"
)

const (
	// compactionGroupBytes of copies share one sync.
	compactionGroupBytes = 2 << 20
	// On a congested disk, compaction copies congestedCopyFactor times the bytes that are logged, or
	// congestedBytesPerSecond if that is more. If it falls behind, its victims get emptier, and so cheaper.
	congestedCopyFactor     = 3
	congestedBytesPerSecond = 2 << 20
	congestedPollDelay      = 20 * time.Millisecond
)

// compaction copies the live records of segments to output. Its segments hold nothing
// short-lived, so a fragment is not copied again because of its neighbours. A move has no log record:
// it is durable with the next checkpoint, and the original stays until then.
type compaction struct {
	store   *Store
	slice   timeSlice
	output  *logWriter
	yielder readYielder
	// group holds the copies that are not yet written, and moves their locations.
	group []byte
	moves []recordMove
	// copiesRetired includes the records in their grace period, so that the segment need not outlast it.
	copiesRetired bool
	// takesOnlyMisplaced leaves the records that do not belong in the tier of output.
	takesOnlyMisplaced bool
	// isGroupUnsorted says that group has such a record.
	isGroupUnsorted bool
	copiedBytes     int64
}

// groupReaders keeps the windows, which can be as large as a segment.
var groupReaders = sync.Pool{New: func() any { return new(logrecord.GroupReader) }}

type recordMove struct{ source, destination protocol.Location }

// compactSegments leaves each of the sealed victims empty, or sorted with takesOnlyMisplaced. It postpones one that it cannot read.
func (c *compaction) compactSegments(victims ...*segment) (err error) {
	s, causes := c.store, make(map[*segment]error)
	for _, g := range victims {
		// The compactor of the victim's tier may have freed it meanwhile.
		if _, err := s.segments.pin(g.id); err != nil {
			continue
		}
		defer g.unpin()
		causes[g] = c.copyLiveRecords(g)
		if causes[g] != nil && !errors.Is(causes[g], ErrCorrupt) {
			return errors.Join(causes[g], c.flush())
		}
	}
	flushErr := c.flush()
	if flushErr != nil && !errors.Is(flushErr, ErrCorrupt) {
		return flushErr
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for g, cause := range causes {
		switch cause := errors.Join(cause, flushErr); {
		case c.takesOnlyMisplaced && cause == nil:
			s.space.setUnsorted(g, false)
		case g.liveBytes != 0:
			g.nextCompaction = s.getUptime() + damagedSegmentDelay
			err = errors.Join(err, cause, fmt.Errorf("%w: segment=%016x has unreadable live_bytes=%d", ErrCorrupt, g.id, g.liveBytes))
		case c.copiesRetired:
			g.readableUntil = 0
		}
	}
	return err
}

// copyLiveRecords requires that g is pinned.
func (c *compaction) copyLiveRecords(g *segment) error {
	file, err := c.store.segments.getFile(g)
	if err != nil {
		return err
	}
	reader := groupReaders.Get().(*logrecord.GroupReader)
	defer groupReaders.Put(reader)
	*reader = logrecord.GroupReader{File: file, Segment: g.id, Window: reader.Window[:0]}
	for offset := uint32(0); c.copiesRetired || c.hasLiveRecords(g); {
		if c.store.isClosed.Load() {
			return ErrClosed
		}
		c.yielder.yieldToReads(g.tier)
		header, group, isFound, err := reader.ReadGroup(offset)
		if err != nil {
			// As a corrupt segment, an unreadable one is postponed, and so does not block the others.
			return fmt.Errorf("%w: %w", ErrCorrupt, err)
		}
		if !isFound {
			break
		}
		ahead := c.newLookahead()
		for location, encoded := range logrecord.SplitRecords(&header, group) {
			ahead.Advance(group[min(int(location.Offset-header.Start.Offset), len(group)):])
			if err := c.copyIfLive(location, encoded); err != nil {
				return err
			}
			c.slice.advance(1 + len(encoded)/bytesPerStep)
		}
		offset = header.GetEnd()
	}
	return nil
}

func (c *compaction) newLookahead() statelog.Lookahead {
	return statelog.Lookahead{Index: c.store.states, Kind: byte(logrecord.KindFragment), Alignment: 1}
}

func (c *compaction) hasLiveRecords(g *segment) bool {
	c.store.mutex.Lock()
	defer c.store.mutex.Unlock()
	return g.liveBytes != 0
}

// copyIfLive verifies only the records that it copies, and marks the fragments of corrupt ones.
func (c *compaction) copyIfLive(location protocol.Location, encoded []byte) error {
	var r logrecord.Record
	if !decodeLand(&r, encoded) {
		return nil
	}
	isMisplaced := c.store.bulk != nil && isLargeRecord(&r) != c.output.outputTier.isBulk()
	if isMisplaced && c.takesOnlyMisplaced {
		return nil
	}
	if isLive, err := c.isRecordLive(&r, location); !isLive {
		return err
	}
	if cause := logrecord.VerifyChecksum(encoded, location); cause != nil {
		return c.store.markRecordDamaged(&r, cause)
	}
	c.isGroupUnsorted = c.isGroupUnsorted || isMisplaced
	_, err := c.copyRecord(location, encoded)
	return err
}

// decodeLand decodes an unverified record, and reports whether it is of a kind that can be live.
func decodeLand(r *logrecord.Record, encoded []byte) bool {
	if len(encoded) <= logrecord.HeaderBytes {
		return false
	}
	kind := logrecord.Kind(encoded[logrecord.HeaderBytes])
	return (kind == logrecord.KindFragment || kind == logrecord.KindPiece || kind == logrecord.KindComposition) && r.Decode(encoded) == nil
}

// markRecordDamaged marks the fragment that the corrupt record r names, if its key has that. The records of a blob stay
// live for a while after its fragment has been rebuilt, and then say nothing about the new one.
func (s *Store) markRecordDamaged(r *logrecord.Record, cause error) error {
	state, err := s.GetState(r.Key)
	index := findSameFragment(state.Fragments, &r.Mutation.Fragment)
	if index >= 0 && (!r.BelongsToBlob() || state.Fragments[index].Location == r.BlobID.GetLocation()) {
		err = s.MarkDamaged(r.Key, &state.Fragments[index], cause)
	}
	return err
}

// copyRecord adds a verified record to the copies, and returns its location after the next flush.
func (c *compaction) copyRecord(location protocol.Location, encoded []byte) (protocol.Location, error) {
	s, w := c.store, c.output
	if len(c.moves) == 0 {
		if err := w.outputTier.noteWrite(s.ensureRecentSegment(w)); err != nil {
			return protocol.Location{}, err
		}
		c.group = w.beginGroup()
	}
	start := len(c.group)
	move := recordMove{source: location}
	c.group, move.destination = w.appendRecord(c.group, encoded)
	logrecord.BindChecksum(c.group[start:], location) // Binding twice removes the mask of the source.
	c.moves = append(c.moves, move)
	if len(c.group) < w.outputTier.groupBytes && int64(w.offset)+int64(len(c.group)) < w.outputTier.segmentBytes {
		return move.destination, nil
	}
	return move.destination, c.flush()
}

// flush writes the copies, and then makes them the live records.
func (c *compaction) flush() error {
	s, w, moves := c.store, c.output, c.moves
	c.moves = moves[:0]
	if len(moves) == 0 {
		return nil
	}
	t := w.outputTier
	if !t.isBulk() {
		s.delayCopies(int64(len(c.group)))
	}
	if err := errors.Join(s.watchdog.getFailure(), s.checkpointer.waitForCheckpoint()); err != nil {
		return err
	}
	start, group := w.offset, w.finishGroup(c.group)
	if err := t.noteWrite(s.writeToSegment(w, group)); err != nil {
		return err
	}
	t.capacity.victimBytes.Store(max(t.capacity.victimBytes.Load()-int64(len(group)), 0))
	if c.isGroupUnsorted {
		c.isGroupUnsorted = false
		s.mutex.Lock()
		s.space.setUnsorted(w.active, true)
		s.mutex.Unlock()
	}
	var o operation
	ahead := c.newLookahead()
	for _, move := range moves {
		o.location = move.destination
		ahead.Advance(group[o.location.Offset-start:])
		err := o.Decode(group[o.location.Offset-start:][:o.location.Length])
		o.MovedFrom = move.source
		if err == nil && (o.Kind != logrecord.KindFragment || !s.compactor.moveTableFragment(&o)) {
			err = s.loadDependencies(&o)
			if err == nil {
				s.applyOperation(&o, s.getUptime())
			}
			s.unpinDependencies(&o)
		}
		if err != nil {
			return err
		}
		s.counters.compactedBytes.Add(int64(o.location.Length))
		c.copiedBytes += int64(o.location.Length)
		c.slice.advance(1)
	}
	if int64(w.offset) >= t.segmentBytes {
		s.sealSegment(w)
	}
	return nil
}

// delayCopies waits until a congested disk can take byteCount bytes of copies, unless writes wait for them.
func (s *Store) delayCopies(byteCount int64) {
	deadline := s.getUptime() + time.Duration(byteCount)*time.Second/congestedBytesPerSecond
	dueBytes := s.counters.commitBytes.Load() + byteCount/congestedCopyFactor
	for s.committer.pacer.isCongested.Load() && !s.capacity.disk.Load().isLow && !s.checkpointer.isBacklogged.Load() && !s.isClosed.Load() &&
		s.getUptime() < deadline && s.counters.commitBytes.Load() < dueBytes {
		time.Sleep(congestedPollDelay)
	}
}

// moveTableFragment is moveFragment without the key state. It returns false if the table does not have
// the fragment, if a change of the key is on its way there, or while a scan reads the table.
func (co *compactor) moveTableFragment(o *operation) bool {
	s, key := co.store, co.store.ResolveKey(o.Key)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	e := s.cache.table.find(key.Hash, key.Name)
	if e != nil && e.isDirty() {
		return false
	}
	recordBytes := s.states.TryMoveFragment(&key, statelog.GetAddress(o.MovedFrom), statelog.GetAddress(o.location))
	if recordBytes == 0 {
		return false
	}
	if e != nil {
		e.state.Fragments[0].Location = o.location
	}
	s.checkpointer.dirty.memoryBytes += heapFactor * int64(recordBytes)
	s.space.addLiveRecord(o.location)
	s.space.removeLiveRecord(o.MovedFrom)
	s.checkpointer.scheduleCheckpoint()
	return true
}

func (c *compaction) isRecordLive(r *logrecord.Record, location protocol.Location) (isLive bool, err error) {
	s := c.store
	if r.Kind == logrecord.KindFragment {
		isLive, err = c.isFragmentLive(r.Key, location)
		return isLive || c.copiesRetired && s.retired.getExpiry(r.Key, r.Mutation.Fragment.Version, location) > s.getUptime(), err
	}
	b, err := s.pinBlob(r.BlobID)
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

// isFragmentLive reads a state only if its key has several fragments.
func (c *compaction) isFragmentLive(key string, location protocol.Location) (isLive bool, err error) {
	s, resolved, needsState := c.store, c.store.ResolveKey(key), false
	s.mutex.Lock()
	if e := s.cache.table.find(resolved.Hash, key); e != nil {
		isLive = findFragmentAt(&e.state, location) >= 0
	} else {
		for _, candidate := range resolved.GetCandidates() {
			isLive, needsState = isLive || candidate.Fragment == statelog.GetAddress(location), needsState || candidate.Fragment == statelog.SeveralFragments
		}
	}
	s.mutex.Unlock()
	if needsState {
		state, err := s.GetState(key)
		return findFragmentAt(&state, location) >= 0, err
	}
	return isLive, nil
}

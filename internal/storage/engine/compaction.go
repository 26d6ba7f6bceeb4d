package engine

import (
	"errors"
	"fmt"
	"math"
	"sync"
	"time"

	"ecstore/internal/protocol"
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

// noPredecessor is the groupHeader.previous of a segment outside the log: one of compaction or of the fragment log.
var noPredecessor = logPosition{segment: math.MaxUint64}

// compaction copies the live records of one segment to compactor.output. Those segments hold nothing
// short-lived, so a fragment is not copied again because of its neighbours. A move has no log record:
// it is durable with the next checkpoint, and the original stays until then.
type compaction struct {
	store *Store
	slice timeSlice
	// group holds the copies that are not yet written, and moves their locations.
	group []byte
	moves []recordMove
	// copiesRetired includes the records in their grace period, so that the segment need not outlast it.
	copiesRetired bool
}

// groupReaders keeps the windows, which can be as large as a segment.
var groupReaders = sync.Pool{New: func() any { return new(groupReader) }}

type recordMove struct{ source, destination protocol.Location }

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
	reader := groupReaders.Get().(*groupReader)
	defer groupReaders.Put(reader)
	*reader = groupReader{file: file, segment: g.id, window: reader.window[:0]}
	for offset := uint32(0); c.copiesRetired || c.hasLiveRecords(g); {
		header, isFound, err := reader.findGroup(offset)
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
		ahead := c.newLookahead()
		for location, encoded := range splitRecords(&header, group) {
			ahead.advance(group[min(int(location.Offset-header.start.offset), len(group)):])
			if err := c.copyIfLive(location, encoded); err != nil {
				return err
			}
			c.slice.advance(1)
		}
		offset = header.getEnd()
	}
	return nil
}

func (c *compaction) newLookahead() lookahead {
	return lookahead{index: c.store.states, prefetchCache: c.store.cache.prefetchSlots, kind: byte(recordFragment), alignment: 1}
}

func (c *compaction) hasLiveRecords(g *segment) bool {
	c.store.mutex.Lock()
	defer c.store.mutex.Unlock()
	return g.liveBytes != 0
}

// copyIfLive verifies only the records that it copies, and marks the fragments of corrupt ones.
func (c *compaction) copyIfLive(location protocol.Location, encoded []byte) error {
	if len(encoded) <= recordHeaderBytes {
		return nil
	}
	if kind := recordKind(encoded[recordHeaderBytes]); kind != recordFragment && kind != recordPiece && kind != recordComposition {
		return nil
	}
	var r record
	if r.decode(encoded) != nil {
		return nil
	}
	s := c.store
	if isLive, err := c.isRecordLive(&r, location); !isLive {
		return err
	}
	if cause := verifyChecksum(encoded, location); cause != nil {
		state, err := s.GetState(r.key)
		if index := findSameFragment(state.Fragments, &r.mutation.Fragment); index >= 0 {
			err = s.MarkDamaged(r.key, &state.Fragments[index], cause)
		}
		return err
	}
	_, err := c.copyRecord(location, encoded)
	return err
}

// copyRecord adds a verified record to the copies, and returns its location after the next flush.
func (c *compaction) copyRecord(location protocol.Location, encoded []byte) (protocol.Location, error) {
	s, w := c.store, &c.store.compactor.output
	if len(c.moves) == 0 {
		if err := s.ensureSegment(w); err != nil {
			return protocol.Location{}, err
		}
		c.group = w.beginGroup()
	}
	start := len(c.group)
	move := recordMove{source: location}
	c.group, move.destination = w.appendRecord(c.group, encoded)
	bindChecksum(c.group[start:], location) // Binding twice removes the mask of the source.
	if c.moves = append(c.moves, move); len(c.group) < compactionGroupBytes && int64(w.offset)+int64(len(c.group)) < s.options.SegmentBytes {
		return move.destination, nil
	}
	return move.destination, c.flush()
}

// flush writes the copies, and then makes them the live records.
func (c *compaction) flush() error {
	s, w, moves := c.store, &c.store.compactor.output, c.moves
	if c.moves = moves[:0]; len(moves) == 0 {
		return nil
	}
	s.delayCopies(int64(len(c.group)))
	if err := errors.Join(s.watchdog.getFailure(), s.checkpointer.waitForCheckpoint()); err != nil {
		return err
	}
	start, group := w.offset, w.finishGroup(c.group)
	if err := s.writeToSegment(w, group); err != nil {
		return err
	}
	var o operation
	ahead := c.newLookahead()
	for _, move := range moves {
		o.location = move.destination
		ahead.advance(group[o.location.Offset-start:])
		err := o.decode(group[o.location.Offset-start:][:o.location.Length])
		if o.movedFrom = move.source; err == nil && (o.kind != recordFragment || !s.compactor.moveTableFragment(&o)) {
			if err = s.loadDependencies(&o); err == nil {
				s.applyOperation(&o, s.getUptime())
			}
			s.unpinDependencies(&o)
		}
		if err != nil {
			return err
		}
		s.counters.compactedBytes.Add(int64(o.location.Length))
		c.slice.advance(1)
	}
	if int64(w.offset) >= s.options.SegmentBytes {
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
// the fragment, or if a change of the key is on its way there.
func (co *compactor) moveTableFragment(o *operation) bool {
	s := co.store
	shard, hash := s.findShard(o.key)
	r := stateRecord{kind: stateRecordMove, key: o.key, source: getAddress(o.movedFrom), fragment: getAddress(o.location)}
	table := s.states.findTable(o.key)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	e := shard.table.find(hash, o.key)
	if e != nil && e.pinCount.Load() != 0 || !table.moveFragment(getFingerprint(hash), r.source, r.fragment) {
		return false
	}
	if e != nil {
		e.state.Fragments[0].Location = o.location
	}
	s.checkpointer.dirty.moveRecords = r.appendTo(s.checkpointer.dirty.moveRecords, s.states.log.salt)
	s.checkpointer.dirty.memoryBytes += heapFactor * int64(r.getLiveBytes())
	s.space.addLiveRecord(o.location)
	s.space.removeLiveRecord(o.movedFrom)
	s.checkpointer.scheduleCheckpoint()
	return true
}

func (c *compaction) isRecordLive(r *record, location protocol.Location) (isLive bool, err error) {
	s := c.store
	if r.kind == recordFragment {
		isLive, err = c.isFragmentLive(r.key, location)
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

// isFragmentLive reads a state only if its key has several fragments.
func (c *compaction) isFragmentLive(key string, location protocol.Location) (isLive bool, err error) {
	s, needsState := c.store, false
	shard, hash := s.findShard(key)
	shard.mutex.Lock()
	if e := shard.table.find(hash, key); e != nil {
		isLive = findFragmentAt(&e.state, location) >= 0
	} else {
		var storage [2]tableEntry
		for _, candidate := range s.states.appendCandidates(storage[:0], hash, key) {
			isLive, needsState = isLive || candidate.fragment == getAddress(location), needsState || candidate.fragment == severalFragments
		}
	}
	shard.mutex.Unlock()
	if needsState {
		err = s.loadEntry(key, false, func(e *entry) { isLive = findFragmentAt(&e.state, location) >= 0 })
	}
	return isLive, err
}

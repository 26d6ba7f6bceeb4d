package engine

import (
	"cmp"
	"errors"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"

	"ecstore/internal/protocol"
)

// salvageMarkers begins a rebuild with the key states in the valid records of the replaced state logs. It
// takes no fragment from there, because the scan of the segments finds where those are now.
func (op *opener) salvageMarkers() error {
	for _, salvaged := range slices.Backward(op.salvagedLogs) {
		if err := op.salvageStateLog(salvaged); err != nil {
			return err
		}
	}
	return nil
}

func (op *opener) salvageStateLog(salvaged salvagedLog) error {
	s := op.store
	var replaced stateLog
	replaced.initialize(salvaged.directory, 0)
	defer replaced.close()
	if err := replaced.open(math.MaxInt64); err != nil {
		s.options.Logger.Warn("cannot open all of the replaced state log", "directory", replaced.path, "error", err)
	}
	committed := op.salvageCheckpoint(&replaced, salvaged.progress)
	lacksSpace := op.salvagedLogs[0].progress != 0 || op.lacksRebuildSpace(&replaced)
	if lacksSpace {
		if err := s.RemoveReplacedIndex(); err != nil {
			return err
		}
	}
	var r stateRecord
	reader := stateReader{log: &replaced, position: committed.start}
	for _, file := range replaced.getFiles() {
		reader.position, reader.window = max(reader.position, file.start), nil
		for hasMore := true; hasMore && reader.position < committed.end; {
			if lacksSpace && findFile(replaced.getFiles(), reader.position) > 0 {
				if err := op.removeSalvagedFiles(&replaced, reader.position); err != nil {
					return err
				}
			}
			switch err := reader.readRecord(&r); {
			case errors.Is(err, ErrUnknownFormat):
				return err
			case err != nil:
				op.salvagedPosition = nil
				op.noteDamage("%v", err)
				if hasMore = errors.Is(err, ErrCorrupt) && len(reader.window) != 0; hasMore {
					reader.skipBytes(stateAlignment)
				}
			case r.kind == stateRecordPut || r.kind == stateRecordRemoval:
				if err := op.salvageMarker(&r, replaced.boots); err != nil {
					return err
				}
			}
		}
	}
	if !lacksSpace {
		return nil
	}
	if err := op.checkpointSalvagedMarkers(); err != nil {
		return err
	}
	replaced.close()
	defer s.capacity.checkFreeSpace()
	if err := s.root.retireSalvagedStates(salvaged.directory); err != nil {
		return err
	}
	return s.RemoveReplacedIndex()
}

// checkpointSalvagedMarkers precedes the removal of replaced state files.
func (op *opener) checkpointSalvagedMarkers() error {
	s := op.store
	if err := s.checkpointer.writeCheckpoint(); err != nil || !s.recovery.MayLackMarkers {
		return err
	}
	// A restart would not find the damage in those files again.
	return s.root.getSalvagedDirectory().removeCheckpointCopy()
}

// removeSalvagedFiles deletes the files of replaced that end at or before position, once a restart would continue from there.
func (op *opener) removeSalvagedFiles(replaced *stateLog, position int64) error {
	if err := op.checkpointSalvagedMarkers(); err != nil {
		return err
	}
	if err := replaced.writeFile(progressFileName, strconv.FormatInt(position, 10)); err != nil {
		return err
	}
	defer op.store.capacity.checkFreeSpace()
	return replaced.removeCompactedFiles(position)
}

// salvageCheckpoint takes the named records and the log position from the checkpointCopy of replaced, and returns the
// range of its state records from progress. Without a copy, that range is unlimited.
func (op *opener) salvageCheckpoint(replaced *stateLog, progress int64) stateLogRange {
	s := op.store
	c, err := replaced.readCheckpointCopy()
	if err == nil {
		c.header.states.start = max(c.header.states.start, progress)
		err = replaced.checkCoverage(*c.header.states)
	}
	if err != nil {
		op.noteDamage("cannot verify that the state log is complete: %v", err)
		op.salvagedPosition = nil
		return stateLogRange{end: math.MaxInt64}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	// Named records contain sequences, and so do the keys of a resumed rebuild. The boots are not kept, because the keys get new ones.
	op.salvagedPosition, s.sequence = &c.header.position, max(s.sequence, c.header.boots[len(c.header.boots)-1].Sequence)
	for name, value := range c.named {
		s.setNamedRecord(name, value)
	}
	return *c.header.states
}

// lacksRebuildSpace reports whether the disk cannot hold a new state log, its garbage and its reserve beside replaced. The
// rebuild then deletes each replaced file once a checkpoint has its markers.
func (op *opener) lacksRebuildSpace(replaced *stateLog) bool {
	const spaceFactor = 3
	var replacedBytes int64
	for _, f := range replaced.getFiles() {
		if info, err := f.file.Stat(); err == nil {
			replacedBytes += info.Size()
		}
	}
	op.store.capacity.checkFreeSpace()
	return op.store.capacity.spareBytes.Load() < spaceFactor*replacedBytes
}

func (op *opener) salvageMarker(r *stateRecord, boots *bootTable) error {
	s := op.store
	e, err := s.pinEntry(r.key)
	if err != nil {
		return err
	}
	defer e.unpin()
	state, summary := protocol.KeyState{}, e.summary
	if r.kind == stateRecordPut {
		if state, summary, err = decodeKeyState(r.value, boots); err != nil {
			return err
		}
	}
	s.mutex.Lock()
	s.changeState(e, summary.partition, 0, func(retired []protocol.Fragment) ([]protocol.Fragment, bool) {
		restoreState(&e.state, state)
		return retired, true
	})
	s.mutex.Unlock()
	if s.checkpointer.dirty.isDue {
		return s.checkpointer.writeCheckpoint()
	}
	return nil
}

// restoreState sets all of state but its fragments. A live state is not complete until repair has seen its fragment.
func restoreState(state *protocol.KeyState, source protocol.KeyState) {
	source.Fragments, source.Complete = state.Fragments, source.Complete && !source.State.IsLive()
	*state = source
}

// applyToFragments applies a mutation that the salvaged state already includes, to retire the fragments that it has retired.
// Its other effects could undo a later mutation whose segment is gone. It requires Store.mutex.
func (op *opener) applyToFragments(o *operation) {
	op.store.changeState(o.entry, o.partition, 0, func(retired []protocol.Fragment) (_ []protocol.Fragment, isChanged bool) {
		salvaged := o.entry.state
		retired, isChanged = o.entry.state.Apply(&o.mutation, retired)
		restoreState(&o.entry.state, salvaged)
		return retired, isChanged
	})
}

// salvageFragments calls scan with op.salvagesOnlyFragments set.
func (op *opener) salvageFragments(scan func() error) error {
	op.salvagesOnlyFragments = true
	defer func() { op.salvagesOnlyFragments = false }()
	return scan()
}

// replayCheckpointedLog replays what remains of the log before op.salvagedPosition.
func (op *opener) replayCheckpointedLog() error {
	spans, err := op.findReplaySpans(op.store.applied)
	if err != nil {
		return err
	}
	end := op.salvagedPosition
	spans = slices.DeleteFunc(spans, func(span replaySpan) bool { return span.segment > end.segment })
	if last := len(spans) - 1; last >= 0 && spans[last].segment == end.segment {
		spans[last].end = end.offset
	}
	return op.replaySpans(spans)
}

// salvageCompactedSegments lands the records of the segments that compaction has written, and of the fragment log.
func (op *opener) salvageCompactedSegments() error {
	for _, id := range slices.Sorted(maps.Keys(op.store.segments.byID)) {
		err := op.withGroupReader(id, func(reader *groupReader) error {
			for offset := uint32(0); ; {
				header, isFound, err := reader.findGroup(offset)
				if !isFound || header.previous != noPredecessor {
					return err
				}
				if err := op.replayGroup(reader, &header, true); err != nil {
					return err
				}
				offset = header.getEnd()
			}
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// salvagedBlob collects the records of one blob while the index is rebuilt. Compaction leaves them
// in any order, so blobs are assembled after the replay.
type salvagedBlob struct {
	// land is the latest valid record, without its bytes, and location where it is.
	land     record
	location protocol.Location
	pieces   []salvagedPiece
	// size is that of the whole blob, if hasEnd.
	size   int64
	hasEnd bool

	// blob is nil until assembleBlob has set hasBytes and isComplete.
	blob                 *blob
	hasBytes, isComplete bool
}

type salvagedPiece struct {
	start int64
	extent
	isCorrupt bool
}

// salvageRecord takes a piece or a composition.
func (op *opener) salvageRecord(o *operation) {
	b := op.salvaged[o.blobID]
	if b == nil {
		b = new(salvagedBlob)
		op.salvaged[o.blobID] = b
	}
	if b.land.kind == 0 || !o.isCorrupt {
		b.land, b.location = o.record, o.location
		b.land.key, b.land.data = strings.Clone(o.key), nil
	}
	end := o.pieceOffset + int64(len(o.data))
	if len(o.data) != 0 {
		b.pieces = append(b.pieces, salvagedPiece{o.pieceOffset, extent{end, o.location}, o.isCorrupt})
	}
	if !o.hasMore && !o.isCorrupt {
		b.size, b.hasEnd = end, true
	}
}

// assembleBlob gives b its extents, with missingLocation for each gap.
func (op *opener) assembleBlob(b *salvagedBlob) {
	if b.blob != nil {
		return
	}
	b.blob = &blob{id: b.land.blobID, isFinished: true, extents: b.land.children}
	b.hasBytes, b.isComplete = len(b.pieces) != 0, b.hasEnd
	for index, e := range b.land.children {
		if child := op.salvaged[e.getBlobID()]; child == nil {
			b.blob.extents[index].location = missingLocation
		} else {
			op.assembleBlob(child)
			b.hasBytes, b.isComplete = b.hasBytes || child.hasBytes, b.isComplete && child.isComplete
		}
	}
	slices.SortFunc(b.pieces, func(x, y salvagedPiece) int {
		return cmp.Or(cmp.Compare(x.start, y.start), cmp.Compare(packFlag(x.isCorrupt, 1), packFlag(y.isCorrupt, 1)))
	})
	for index, piece := range b.pieces {
		// The offset or the length of a corrupt piece may be wrong, and must not displace the next one.
		if next := b.pieces[min(index+1, len(b.pieces)-1)]; piece.isCorrupt && piece.start < next.start && next.start < piece.end {
			continue
		}
		if b.blob.appendGap(piece.start); b.blob.getSize() == piece.start {
			b.blob.extents, b.isComplete = append(b.blob.extents, piece.extent), b.isComplete && !piece.isCorrupt
		}
	}
	b.blob.appendGap(b.size)
	b.pieces, b.isComplete = nil, b.isComplete && !b.blob.hasGap()
}

// landSalvagedBlobs lands the complete blobs, and then as damaged fragments the others that have any
// bytes. Repair collects those that had been retired.
func (op *opener) landSalvagedBlobs() error {
	blobs := slices.Collect(maps.Values(op.salvaged))
	for _, b := range blobs {
		op.assembleBlob(b)
	}
	getRank := func(b *salvagedBlob) uint8 { return packFlag(!b.isComplete, 2) | packFlag(!b.hasEnd, 1) }
	slices.SortFunc(blobs, func(x, y *salvagedBlob) int { return cmp.Compare(getRank(x), getRank(y)) })
	for _, b := range blobs {
		if !b.isComplete && !b.hasBytes {
			continue
		}
		if err := op.landSalvagedBlob(b); err != nil {
			return err
		}
		if op.store.checkpointer.dirty.isDue {
			if err := op.store.checkpointer.writeCheckpoint(); err != nil {
				return err
			}
		}
	}
	op.salvaged = nil
	return nil
}

func (op *opener) landSalvagedBlob(b *salvagedBlob) (err error) {
	s := op.store
	o := operation{record: b.land}
	if o.entry, err = s.pinEntry(o.key); err != nil {
		return err
	}
	defer o.entry.unpin()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if findSameFragment(o.entry.state.Fragments, &o.mutation.Fragment) < 0 {
		op.referenceSalvagedBlob(b)
		o.mutation.Fragment.IsDamaged = !b.isComplete
		s.landFragment(&o, b.blob.id.getLocation(), b.blob.getSize(), 0)
	}
	return nil
}

// referenceSalvagedBlob makes the records of b live with its first reference. It requires Store.mutex.
func (op *opener) referenceSalvagedBlob(b *salvagedBlob) {
	s := op.store
	b.blob.referenceCount++
	if s.checkpointer.markBlobDirty(b.blob); b.blob.referenceCount > 1 {
		return
	}
	if b.land.kind == recordComposition {
		s.keepCompositionRecord(b.blob, b.location)
	}
	for _, e := range b.blob.extents {
		if isBlobLocation(e.location) {
			op.referenceSalvagedBlob(op.salvaged[e.getBlobID()])
		} else if e.location != missingLocation {
			s.space.addLiveRecord(e.location)
		}
	}
}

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
	"ecstore/internal/storage/engine/diskio"
	"ecstore/internal/storage/engine/logrecord"
	"ecstore/internal/storage/engine/statelog"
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
	var replaced statelog.Log
	replaced.Initialize(salvaged.Directory, 0)
	defer replaced.Close()
	if err := replaced.Open(math.MaxInt64); err != nil {
		s.options.Logger.Warn("cannot open all of the replaced state log", "directory", replaced.Path, "error", err)
	}
	committed := op.salvageCheckpoint(&replaced, salvaged.progress)
	lacksSpace := op.salvagedLogs[0].progress != 0 || op.lacksRebuildSpace(&replaced)
	if lacksSpace {
		if err := s.RemoveReplacedIndex(); err != nil {
			return err
		}
	}
	var r statelog.Record
	reader := statelog.Reader{Log: &replaced, Position: committed.Start}
	for _, file := range replaced.GetFiles() {
		reader.Position, reader.Window = max(reader.Position, file.Start), nil
		for hasMore := true; hasMore && reader.Position < committed.End; {
			if lacksSpace && statelog.FindFile(replaced.GetFiles(), reader.Position) > 0 {
				if err := op.removeSalvagedFiles(&replaced, reader.Position); err != nil {
					return err
				}
			}
			switch err := reader.ReadRecord(&r); {
			case errors.Is(err, ErrUnknownFormat):
				return err
			case err != nil:
				op.salvagedPosition = nil
				op.noteDamage("%v", err)
				hasMore = errors.Is(err, ErrCorrupt) && len(reader.Window) != 0
				if hasMore {
					reader.SkipBytes(statelog.StateAlignment)
				}
			case r.Kind == statelog.KindPut || r.Kind == statelog.KindRemoval:
				if err := op.salvageMarker(&r, replaced.Boots); err != nil {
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
	replaced.Close()
	defer s.capacity.checkFreeSpace()
	if err := retireSalvagedStates(s.root, salvaged.Directory); err != nil {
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
	return removeCheckpointCopy(getSalvagedDirectory(s.root))
}

// removeSalvagedFiles deletes the files of replaced that end at or before position, once a restart would continue from there.
func (op *opener) removeSalvagedFiles(replaced *statelog.Log, position int64) error {
	if err := op.checkpointSalvagedMarkers(); err != nil {
		return err
	}
	if err := replaced.WriteFile(progressFileName, strconv.FormatInt(position, 10)); err != nil {
		return err
	}
	defer op.store.capacity.checkFreeSpace()
	return replaced.RemoveCompactedFiles(position)
}

// salvageCheckpoint takes the named records and the log position from the checkpointCopy of replaced, and returns the
// range of its state records from progress. Without a copy, that range is unlimited.
func (op *opener) salvageCheckpoint(replaced *statelog.Log, progress int64) statelog.Range {
	s := op.store
	c, err := readCheckpointCopy(replaced)
	if err == nil {
		c.header.states.Start = max(c.header.states.Start, progress)
		err = replaced.CheckCoverage(*c.header.states)
	}
	if err != nil {
		op.noteDamage("cannot verify that the state log is complete: %v", err)
		op.salvagedPosition = nil
		return statelog.Range{End: math.MaxInt64}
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
func (op *opener) lacksRebuildSpace(replaced *statelog.Log) bool {
	const spaceFactor = 3
	var replacedBytes int64
	for _, f := range replaced.GetFiles() {
		if info, err := f.File.Stat(); err == nil {
			replacedBytes += info.Size()
		}
	}
	op.store.capacity.checkFreeSpace()
	return op.store.capacity.spareBytes.Load() < spaceFactor*replacedBytes
}

func (op *opener) salvageMarker(r *statelog.Record, boots *statelog.BootTable) error {
	s := op.store
	e, err := s.pinEntry(r.Key)
	if err != nil {
		return err
	}
	defer e.unpin()
	state, summary := protocol.KeyState{}, e.summary
	if r.Kind == statelog.KindPut {
		if state, summary, err = statelog.DecodeKeyState(r.Value, boots); err != nil {
			return err
		}
	}
	s.mutex.Lock()
	s.changeState(e, summary.Partition, 0, func(retired []protocol.Fragment) ([]protocol.Fragment, bool) {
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
	op.store.changeState(o.entry, o.Partition, 0, func(retired []protocol.Fragment) (_ []protocol.Fragment, isChanged bool) {
		salvaged := o.entry.state
		retired, isChanged = o.entry.state.Apply(&o.Mutation, retired)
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
	spans = slices.DeleteFunc(spans, func(span replaySpan) bool { return span.segment > end.Segment })
	if last := len(spans) - 1; last >= 0 && spans[last].segment == end.Segment {
		spans[last].end = end.Offset
	}
	return op.replaySpans(spans)
}

// salvageCompactedSegments lands the records of the segments that compaction has written, and of the fragment log.
func (op *opener) salvageCompactedSegments() error {
	for _, id := range slices.Sorted(maps.Keys(op.store.segments.byID)) {
		err := op.withGroupReader(id, func(reader *logrecord.GroupReader) error {
			for offset := uint32(0); ; {
				header, isFound, err := reader.FindGroup(offset)
				if !isFound || header.Previous != logrecord.NoPredecessor {
					return err
				}
				if err := op.replayGroup(reader, &header, true); err != nil {
					return err
				}
				offset = header.GetEnd()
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
	// land is the latest valid record, without its bytes.
	land      logrecord.Record
	endRecord protocol.Location
	pieces    []salvagedPiece
	// size is that of the whole blob, if hasEnd.
	size   int64
	hasEnd bool

	// blob is nil until assembleBlob has set hasBytes and isComplete.
	blob                 *blob
	hasBytes, isComplete bool
}

type salvagedPiece struct {
	start int64
	logrecord.Extent
	isCorrupt bool
}

// salvageRecord takes a piece or a composition.
func (op *opener) salvageRecord(o *operation) {
	b := op.salvaged[o.BlobID]
	if b == nil {
		b = new(salvagedBlob)
		op.salvaged[o.BlobID] = b
	}
	if b.land.Kind == 0 || !o.isCorrupt {
		// Only the last piece has the reservation.
		reserved := b.land.Mutation.Fragment.Reserved.Max(o.Mutation.Fragment.Reserved)
		b.land = o.Record
		b.land.Mutation.Fragment.Reserved = reserved
		b.land.Key, b.land.Data = strings.Clone(o.Key), nil
	}
	end := o.PieceOffset + int64(len(o.Data))
	if len(o.Data) != 0 {
		b.pieces = append(b.pieces, salvagedPiece{o.PieceOffset, logrecord.Extent{End: end, Location: o.location}, o.isCorrupt})
	}
	if !o.HasMore && !o.isCorrupt {
		b.size, b.hasEnd = end, true
		if len(o.Data) == 0 {
			b.endRecord = o.location
		}
	}
}

// inferBlobEnds takes the size of a blob without its last record from a composition or from its marker. Before format 5,
// compaction dropped that record if it was empty.
func (op *opener) inferBlobEnds() error {
	for _, b := range op.salvaged {
		composed := blob{extents: b.land.Children}
		for index, e := range composed.extents {
			if child := op.salvaged[e.GetBlobID()]; child != nil && !child.hasEnd {
				child.size, child.hasEnd = composed.getLength(index), true
			}
		}
	}
	for _, b := range op.salvaged {
		if b.hasEnd || len(b.pieces) == 0 {
			continue
		}
		state, err := op.store.GetState(b.land.Key)
		if err != nil {
			return err
		}
		size := slices.MaxFunc(b.pieces, func(x, y salvagedPiece) int { return cmp.Compare(x.End, y.End) }).End
		if hasMarkerSize(&state.State, b.land.Mutation.Fragment.Version, size) {
			b.size, b.hasEnd = size, true
		}
	}
	return nil
}

// assembleBlob gives b its extents, with missingLocation for each gap.
func (op *opener) assembleBlob(b *salvagedBlob) {
	if b.blob != nil {
		return
	}
	b.blob = &blob{id: b.land.BlobID, isFinished: true, extents: b.land.Children}
	b.hasBytes, b.isComplete = len(b.pieces) != 0, b.hasEnd
	for index, e := range b.land.Children {
		if child := op.salvaged[e.GetBlobID()]; child == nil {
			b.blob.extents[index].Location = missingLocation
		} else {
			op.assembleBlob(child)
			b.hasBytes, b.isComplete = b.hasBytes || child.hasBytes, b.isComplete && child.isComplete
		}
	}
	slices.SortFunc(b.pieces, func(x, y salvagedPiece) int {
		return cmp.Or(cmp.Compare(x.start, y.start), cmp.Compare(diskio.PackFlag(x.isCorrupt, 1), diskio.PackFlag(y.isCorrupt, 1)))
	})
	for index, piece := range b.pieces {
		// The offset or the length of a corrupt piece may be wrong, and must not displace the next one.
		if next := b.pieces[min(index+1, len(b.pieces)-1)]; piece.isCorrupt && piece.start < next.start && next.start < piece.End {
			continue
		}
		b.blob.appendGap(piece.start)
		if b.blob.getSize() == piece.start {
			b.blob.extents, b.isComplete = append(b.blob.extents, piece.Extent), b.isComplete && !piece.isCorrupt
		}
	}
	b.blob.appendGap(b.size)
	b.pieces, b.isComplete = nil, b.isComplete && !b.blob.hasGap()
}

// landSalvagedBlobs lands the complete blobs, and then as damaged fragments the others that have any
// bytes. Repair collects those that had been retired.
func (op *opener) landSalvagedBlobs() error {
	if err := op.inferBlobEnds(); err != nil {
		return err
	}
	blobs := slices.Collect(maps.Values(op.salvaged))
	for _, b := range blobs {
		op.assembleBlob(b)
	}
	getRank := func(b *salvagedBlob) uint8 { return diskio.PackFlag(!b.isComplete, 2) | diskio.PackFlag(!b.hasEnd, 1) }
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
	o := operation{Record: b.land}
	if o.entry, err = s.pinEntry(o.Key); err != nil {
		return err
	}
	defer o.entry.unpin()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if findSameFragment(o.entry.state.Fragments, &o.Mutation.Fragment) < 0 {
		op.referenceSalvagedBlob(b)
		o.Mutation.Fragment.IsDamaged = !b.isComplete
		s.landFragment(&o, b.blob.id.GetLocation(), b.blob.getSize(), 0)
	}
	return nil
}

// referenceSalvagedBlob makes the records of b live with its first reference. It requires Store.mutex.
func (op *opener) referenceSalvagedBlob(b *salvagedBlob) {
	s := op.store
	b.blob.referenceCount++
	s.checkpointer.markBlobDirty(b.blob)
	if b.blob.referenceCount > 1 {
		return
	}
	if b.endRecord.Length != 0 {
		s.keepEndRecord(b.blob, b.land.Kind, b.endRecord)
	}
	for _, e := range b.blob.extents {
		if logrecord.IsBlobLocation(e.Location) {
			op.referenceSalvagedBlob(op.salvaged[e.GetBlobID()])
		} else if e.Location != missingLocation {
			s.space.addLiveRecord(e.Location)
		}
	}
}

package engine

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"ecstore/internal/object"
	"ecstore/internal/protocol"
	"ecstore/internal/storage/engine/logrecord"
)

// unknownEnd is the end of a segment that has no successor to tell it.
const unknownEnd = math.MaxUint32

// replaySpan is the part of one segment that follows the checkpoint.
type replaySpan struct {
	segment    uint64
	start, end uint32
}

// noteDamage records that any acknowledged change may be lost, and keeps the first evidence of that.
func (op *opener) noteDamage(format string, arguments ...any) {
	s := op.store
	if s.recovery.MayLackMarkers || op.salvagesOnlyFragments {
		return
	}
	earlier := s.recovery.Damage
	s.recovery.Damage, s.recovery.MayLackMarkers = nil, true
	op.noteFragmentDamage(format, arguments...)
	if earlier != nil {
		s.recovery.Damage = fmt.Errorf("%w; %w", earlier, s.recovery.Damage)
	}
}

// noteFragmentDamage is noteDamage for evidence that concerns only fragments.
func (op *opener) noteFragmentDamage(format string, arguments ...any) {
	if op.store.recovery.Damage == nil {
		op.store.recovery.Damage = fmt.Errorf("%w: %s", ErrCorrupt, fmt.Sprintf(format, arguments...))
	}
}

// replayLog applies the groups after Store.applied. No other goroutine is running yet.
func (op *opener) replayLog() error {
	op.isReplaying = true
	defer func() { op.isReplaying, op.targetReader = false, logrecord.GroupReader{} }()
	spans, err := op.findReplaySpans(*cmp.Or(op.salvagedPosition, &op.store.applied))
	if err != nil {
		return err
	}
	if op.puncher != nil {
		op.startPuncher()
	}
	if op.salvagedPosition != nil {
		if err := op.salvageFragments(op.replayCheckpointedLog); err != nil {
			return err
		}
	}
	if err := op.replaySpans(spans); err != nil {
		return err
	}
	op.store.applied.isSealed = true
	if !op.isRebuilding {
		op.advancePuncher(true)
		return nil
	}
	if err := op.salvageFragments(op.salvageCompactedSegments); err != nil {
		return err
	}
	return op.landSalvagedBlobs()
}

func (op *opener) replaySpans(spans []replaySpan) error {
	for _, span := range spans {
		err := op.withGroupReader(span.segment, func(reader *logrecord.GroupReader) error { return op.replaySegment(reader, span) })
		if err != nil {
			return err
		}
	}
	return nil
}

// withGroupReader syncs the segment first: after a process crash the page cache can hold a group
// that the disk does not, and the replay is about to report it as durable.
func (op *opener) withGroupReader(id uint64, use func(*logrecord.GroupReader) error) error {
	return op.withSegmentFile(id, func(file vfs.File) error {
		if err := file.SyncData(); err != nil && !op.store.isReadOnly() {
			return fmt.Errorf("sync segment=%016x: %w", id, err)
		}
		return use(&logrecord.GroupReader{File: file, Segment: id})
	})
}

// withSegmentFile notes a missing segment as damage, without calling use.
func (op *opener) withSegmentFile(id uint64, use func(vfs.File) error) error {
	g, err := op.store.segments.pin(id)
	if err == nil {
		defer g.unpin()
		var file vfs.File
		file, err = op.store.segments.getFile(g)
		if err == nil {
			return use(file)
		}
	}
	if errors.Is(err, ErrNotFound) || errors.Is(err, ErrCorrupt) {
		op.noteDamage("segment=%016x of the log tail is missing", id)
		return nil
	}
	return err
}

// findReplaySpans follows the links from the newest segment back to the checkpoint. They give the
// exact end of every segment but the newest, and bypass segments whose only write failed.
func (op *opener) findReplaySpans(checkpoint appliedPosition) (spans []replaySpan, err error) {
	expected, isLinked := logrecord.Position{}, false
	for _, id := range slices.Backward(slices.Sorted(maps.Keys(op.store.segments.byID))) {
		if id <= checkpoint.Segment {
			break
		}
		// After the checkpoint, only a segment outside the log can have live records yet.
		if isLinked && id > expected.Segment || op.store.segments.byID[id].liveBytes != 0 {
			continue
		}
		var header logrecord.GroupHeader
		var isFound bool
		if err := op.withGroupReader(id, func(reader *logrecord.GroupReader) (err error) {
			header, isFound, err = reader.FindHeader(0)
			return err
		}); err != nil {
			return nil, err
		}
		if isFound && header.Previous == logrecord.NoPredecessor {
			continue
		}
		end := uint32(unknownEnd)
		if isLinked && id == expected.Segment && isFound {
			end = expected.Offset
		} else if isLinked {
			op.noteDamage("segment=%016x of the log tail is missing or unreadable", expected.Segment)
		}
		isLinked = isFound
		if isFound {
			spans, expected = append(spans, replaySpan{id, 0, end}), header.Previous
		}
	}
	last := replaySpan{checkpoint.Segment, checkpoint.Offset, unknownEnd}
	if isLinked && expected.Segment == checkpoint.Segment {
		last.end = expected.Offset
	} else if isLinked {
		op.noteDamage("segment=%016x of the log tail is missing", expected.Segment)
	}
	if !checkpoint.isSealed {
		spans = append(spans, last)
	}
	slices.Reverse(spans)
	return spans, nil
}

func (op *opener) replaySegment(reader *logrecord.GroupReader, span replaySpan) error {
	s := op.store
	g := s.segments.byID[span.segment]
	if g.fileBytes < int64(span.start) {
		op.noteDamage("segment=%016x is truncated to size=%d, before the checkpoint", g.id, g.fileBytes)
	}
	// The segment must stay until a checkpoint is past it, even if it has no live record.
	defer s.space.adjustLiveBytes(g, 0)
	s.applied = appliedPosition{Position: logrecord.Position{Segment: span.segment, Offset: span.start}}
	findGroup := reader.FindHeader
	if op.isRebuilding {
		findGroup = reader.FindGroup
	}
	for offset := span.start; offset < span.end; {
		header, isFound, err := findGroup(offset)
		if err != nil {
			return err
		}
		isFound = isFound && header.Start.Offset < span.end
		if (isFound && header.Start.Offset != offset) || (!isFound && span.end != unknownEnd) {
			op.noteDamage("segment=%016x has no valid group at offset=%d", span.segment, offset)
		}
		if !isFound {
			return nil
		}
		if err := op.replayGroup(reader, &header, span.end != unknownEnd); err != nil {
			return err
		}
		op.advancePuncher(false)
		offset = header.GetEnd()
	}
	return nil
}

// replayGroup discards a group with an invalid record if it is the last of the log, because then it
// is a torn write. Any other group was synced, so its valid records are salvaged.
func (op *opener) replayGroup(reader *logrecord.GroupReader, header *logrecord.GroupHeader, isKnownSynced bool) error {
	s := op.store
	operations, cause, err := decodeGroup(reader, header)
	defer func() {
		for _, o := range operations {
			s.releaseOperation(o)
		}
	}()
	if err == nil && cause != nil && !isKnownSynced {
		_, isKnownSynced, err = reader.FindHeader(header.GetEnd())
		if !isKnownSynced {
			return err
		}
	}
	if err != nil {
		return err
	}
	if cause != nil && hasOnlyCorruptFragments(header, operations) {
		op.noteFragmentDamage("a fragment of a synced group is damaged: %v", cause)
	} else if cause != nil {
		op.noteDamage("a synced group is damaged: %v", cause)
	}
	if operations, err = op.resolveReferences(operations); err != nil {
		return err
	}
	// A composition begins a group, so its children exist before the group is prepared.
	s.prepareOperations(operations)
	for _, o := range operations {
		if o.isCorrupt {
			o.Partition = protocol.PartitionID(object.GetPartitionIndex(o.Key, s.options.PartitionCount))
		}
		if o.err == nil {
			s.applyOperation(o, 0)
		} else if !errors.Is(o.err, ErrNotFound) {
			return o.err
		}
	}
	s.recovery.ReplayedRecordCount += len(operations)
	if header.Previous != logrecord.NoPredecessor {
		s.advancePosition(logrecord.Position{Segment: header.Start.Segment, Offset: header.GetEnd()})
	}
	if op.isRebuilding && s.checkpointer.dirty.isDue {
		return s.checkpointer.writeCheckpoint()
	}
	return nil
}

// hasOnlyCorruptFragments reports whether a damaged group has lost no marker and no named record: operations cover it, and
// each corrupt one was written as a fragment or a piece of that length.
func hasOnlyCorruptFragments(header *logrecord.GroupHeader, operations []*operation) bool {
	length := uint32(logrecord.GroupHeaderBytes)
	for _, o := range operations {
		length += o.location.Length
		if o.isCorrupt && hidesOtherRecord(o.encoded, o.location) {
			return false
		}
	}
	return length == header.Length
}

// hidesOtherRecord reports whether a corrupt record is valid with another kind, or has a valid record within its length.
func hidesOtherRecord(encoded []byte, location protocol.Location) bool {
	candidate := slices.Clone(encoded)
	for kind := logrecord.KindMutation; kind.IsKnown(); kind++ {
		candidate[logrecord.HeaderBytes] = byte(kind)
		if logrecord.VerifyChecksum(candidate, location) == nil {
			return true
		}
	}
	for offset := logrecord.HeaderBytes; offset+logrecord.HeaderBytes < len(encoded); offset++ {
		rest := encoded[offset:]
		inner := protocol.Location{Segment: location.Segment, Offset: location.Offset + uint32(offset), Length: logrecord.GetLength(rest)}
		if logrecord.Kind(rest[logrecord.HeaderBytes]).IsKnown() && int64(inner.Length) <= int64(len(rest)) && logrecord.VerifyChecksum(rest[:inner.Length], inner) == nil {
			return true
		}
	}
	return false
}

// decodeGroup returns the valid records of a group, and in cause what is wrong with the others. It also
// returns the corrupt fragments and pieces that it can decode. Their chunks have checksums that name
// the object, so the intact ones remain sources for repair, and a wrong key or version is harmless.
func decodeGroup(reader *logrecord.GroupReader, header *logrecord.GroupHeader) (operations []*operation, cause, err error) {
	group, err := reader.Read(header.Start.Offset, header.Length)
	if err != nil {
		return nil, nil, err
	}
	for location, encoded := range logrecord.SplitRecords(header, group) {
		o, invalid, err := decodeOperation(encoded, location)
		if err != nil {
			return operations, nil, err
		}
		cause = cmp.Or(cause, invalid)
		if o != nil {
			operations = append(operations, o)
		}
	}
	return operations, cause, nil
}

// decodeOperation is decodeGroup for one record. It returns nil for a record that is to be discarded.
func decodeOperation(encoded []byte, location protocol.Location) (_ *operation, cause, err error) {
	cause, o := logrecord.VerifyChecksum(encoded, location), newOperation(len(encoded))
	o.encoded, o.location, o.isCorrupt = append(o.encoded, encoded...), location, cause != nil
	switch err := o.Decode(o.encoded); {
	case err != nil && !o.isCorrupt:
		return nil, nil, fmt.Errorf("segment=%016x offset=%d: %w", location.Segment, location.Offset, err)
	case err == nil && (!o.isCorrupt || o.HasFragmentBytes()):
		return o, cause, nil
	}
	return nil, cause, nil
}

// admitCorruptRecord reports whether to apply o, which must displace nothing. It requires Store.mutex.
func (op *opener) admitCorruptRecord(o *operation) bool {
	// A corrupt timestamp could postdate the key by centuries.
	o.Mutation.Fragment.Reserved = protocol.DataTimestamp{}
	if o.Kind == logrecord.KindPiece && op.isRebuilding {
		return true
	}
	if b := cmp.Or(op.store.blobs[o.BlobID], new(blob)); o.IsMove() && !op.isRebuilding || b.getSize() != o.PieceOffset {
		return false
	}
	if o.entry == nil {
		return true
	}
	o.Mutation.Fragment.IsDamaged, o.MovedFrom = true, protocol.Location{}
	return findSameFragment(o.entry.state.Fragments, &o.Mutation.Fragment) < 0
}

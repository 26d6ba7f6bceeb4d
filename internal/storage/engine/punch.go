package engine

import (
	"cmp"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"ecstore/internal/storage/engine/diskio"
	"ecstore/internal/storage/engine/logrecord"
)

// A disk without the space for the next checkpoint frees no segment. Open then replays the log in steps: it deallocates
// the blocks of the records that are dead as of the last checkpoint, writes a checkpoint that fits in those, and repeats.

// maxPunchedSegmentCount bounds what one step reads.
const maxPunchedSegmentCount = 256

// holePuncher is the progress of such a replay.
type holePuncher struct {
	// offsets has the offset up to which each segment has been examined.
	offsets map[uint64]uint32
	// err ends the steps. The rest of the log is then replayed as usual.
	err error
}

// lacksCheckpointSpace reports whether the next checkpoint would leave compaction no space.
func (op *opener) lacksCheckpointSpace() bool {
	s := op.store
	s.measureIndex()
	return s.capacity.checkFreeSpace().capacityBytes != 0 && s.capacity.getUnclaimedBytes() < s.capacity.disk.Load().compactionFloor+s.options.SegmentBytes
}

// startPuncher precedes the replay.
func (op *opener) startPuncher() {
	s := op.store
	s.measureIndex()
	op.puncher.err = s.states.Log.PunchFailedAppends(s.states.Committed.End)
	if op.puncher.err != nil {
		s.logFailure("cannot deallocate the garbage of the state log", op.puncher.err)
	}
	op.punchSegments(false)
}

// advancePuncher follows each replayed group, and with isFinal the last. A damaged log gets no checkpoint before
// finishRecovery has recorded the damage.
func (op *opener) advancePuncher(isFinal bool) {
	s := op.store
	p := op.puncher
	if p == nil || p.err != nil || s.recovery.Damage != nil || !isFinal && s.capacity.checkpointBytes.Load() < s.capacity.disk.Load().availableBytes {
		return
	}
	p.err = s.checkpointer.writeCheckpoint()
	if p.err != nil {
		s.checkpointer.isFailing.Store(true)
		s.logFailure("cannot free space for a checkpoint", p.err)
		return
	}
	op.punchSegments(isFinal)
}

// punchSegments requires that nothing has changed since the last checkpoint. Until isReplayed, it leaves the segments
// outside the log alone, because the rest of the log may refer to their records.
func (op *opener) punchSegments(isReplayed bool) {
	s := op.store
	p := op.puncher
	segments := slices.DeleteFunc(slices.Collect(maps.Keys(s.primary.segments)), func(g *segment) bool {
		return !isReplayed && g.id > s.applied.Segment || s.space.missing[g] || p.offsets[g.id] == unknownEnd || g.fileBytes-g.liveBytes < diskio.BlockBytes
	})
	slices.SortFunc(segments, func(a, b *segment) int { return cmp.Compare(b.fileBytes-b.liveBytes, a.fileBytes-a.liveBytes) })
	for _, g := range segments[:min(len(segments), maxPunchedSegmentCount)] {
		s.capacity.checkFreeSpace()
		if p.err != nil || s.capacity.getReleasableBytes() > 0 {
			break
		}
		p.err = diskio.WithPunchedFile(s.fs, g.getPath(), func(file vfs.File) error { return op.punchSegment(file, g, isReplayed) })
		if p.err != nil {
			s.logFailure("cannot deallocate the garbage of a segment", p.err)
		}
	}
	s.capacity.checkFreeSpace()
}

func (op *opener) punchSegment(file vfs.File, g *segment, isReplayed bool) error {
	reader, offsets := logrecord.GroupReader{File: file, Segment: g.id}, op.puncher.offsets
	for {
		header, isFound, err := reader.FindHeader(offsets[g.id])
		if !isFound {
			offsets[g.id] = unknownEnd
			return err
		}
		if !isReplayed && (header.Previous == logrecord.NoPredecessor || g.id == op.store.applied.Segment && header.GetEnd() > op.store.applied.Offset) {
			return nil
		}
		if err := op.punchGroup(file, &reader, &header); err != nil {
			return err
		}
		offsets[g.id] = header.GetEnd()
	}
}

// punchGroup deallocates a group without a live record. In another, it keeps each block with the header of a record,
// which leads a reader to the next one.
func (op *opener) punchGroup(file vfs.File, reader *logrecord.GroupReader, header *logrecord.GroupHeader) error {
	group, err := reader.Read(header.Start.Offset, header.Length)
	if err != nil {
		return err
	}
	type hole struct{ start, end uint32 }
	var holes []hole
	hasLiveRecord, c := false, compaction{store: op.store}
	for location, encoded := range logrecord.SplitRecords(header, group) {
		var r logrecord.Record
		isLive := logrecord.VerifyChecksum(encoded, location) != nil || r.Decode(encoded) != nil
		if !isLive && (r.Kind == logrecord.KindFragment || r.BelongsToBlob()) {
			if isLive, err = c.isRecordLive(&r, location); err != nil {
				return err
			}
		}
		hasLiveRecord = hasLiveRecord || isLive
		if !isLive {
			holes = append(holes, hole{diskio.AlignToBlock(location.Offset + logrecord.HeaderBytes), (location.Offset + location.Length) &^ (diskio.BlockBytes - 1)})
		}
	}
	if !hasLiveRecord {
		holes = []hole{{header.Start.Offset, header.GetEnd()}}
	}
	for _, h := range holes {
		if h.start < h.end {
			if err := diskio.PunchHole(file, int64(h.start), int64(h.end-h.start)); err != nil {
				return err
			}
		}
	}
	return nil
}

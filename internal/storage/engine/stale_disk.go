package engine

import (
	"slices"

	"ecstore/internal/storage/engine/logrecord"
)

// The hard disk may be an older copy than the index on flash. The segments that were begun after that copy are then missing, but
// one that was active lacks only its end, and its size proves nothing, because it may have garbage or be a recycled file. The index
// therefore has the last record of each bulk segment. Only recent segments are appended to, so Open reads that record of only a few.

const (
	// A bulk segment is sealed once recentSegmentCount others have been begun after it.
	recentSegmentCount = 8
	// verifiedSegmentCount also allows for the segments that the other writer begins during one group.
	verifiedSegmentCount = 2 * recentSegmentCount
)

// ensureRecentSegment is ensureSegment for a writer of compaction.
func (s *Store) ensureRecentSegment(w *logWriter) error {
	if !w.outputTier.isBulk() {
		return s.ensureSegment(w)
	}
	if s.bulk.begunSegmentCount.Load()-w.segmentNumber >= recentSegmentCount {
		s.sealSegment(w)
	}
	if w.active != nil {
		return nil
	}
	err := s.ensureSegment(w)
	w.segmentNumber = s.bulk.begunSegmentCount.Add(1)
	return err
}

// verifySegmentEnds notes the newest bulk segments as missing if they lack their last record. ids are those of the files of the hard disk.
func (op *opener) verifySegmentEnds(ids []uint64) {
	s := op.store
	slices.Sort(ids)
	for _, id := range ids[max(0, len(ids)-verifiedSegmentCount):] {
		g := s.segments.byID[id]
		if g.lastRecord.Length == 0 || s.space.missing[g] {
			continue
		}
		g.pinCount.Add(1)
		err := s.readRecord(new(logrecord.Record), make([]byte, g.lastRecord.Length), g, g.lastRecord, true)
		g.unpin()
		if err != nil {
			s.space.noteMissingSegment(g)
		}
	}
}

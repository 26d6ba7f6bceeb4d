package engine

import (
	"github.com/cockroachdb/pebble/v2/vfs"

	"ecstore/internal/base/format"
	"ecstore/internal/protocol"
	"ecstore/internal/storage/engine/logrecord"
)

// defaultMinSeparatedCount fragments of new keys justify a second sync. Those of overwrites do not: they
// may be overwritten again before compaction copies them (journal/fragment-log.md).
const defaultMinSeparatedCount = 32

// separateFragments writes and syncs the fragments of a group with many new keys in c.fragmentLog, so that the log
// needs only references to them. Its other records are garbage after the next checkpoint, and compaction
// would copy every fragment that lay between them.
func (c *committer) separateFragments(operations []*operation) error {
	s := c.store
	newKeyCount := 0
	for _, o := range operations {
		if o.isNewKey && o.needsRecord() {
			newKeyCount++
		}
	}
	if newKeyCount < s.options.minSeparatedCount || s.GetFormat() < format.Version3 {
		return nil
	}
	w := &c.fragmentLog
	if err := s.ensureSegment(w); err != nil {
		return err
	}
	group := w.beginGroup()
	for index, o := range operations {
		prefetchRecords(operations[index:])
		if o.needsRecord() && o.HasFragmentBytes() {
			group, o.location = w.appendRecord(group, o.encoded)
			o.isSeparated = true
		}
	}
	group = w.finishGroup(group)
	if err := s.writeToSegment(w, group); err != nil {
		return err
	}
	s.counters.commitBytes.Add(int64(len(group)))
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.checkpointer.dirty.logBytes += int64(len(group)) // A replay reads them too.
	return nil
}

// appendReference is appendRecord for a reference to target.
func (w *logWriter) appendReference(group []byte, target protocol.Location) []byte {
	start := len(group)
	w.reference.Kind, w.reference.Target = logrecord.KindReference, target
	group = w.reference.AppendTo(group)
	w.bindRecord(group, start)
	return group
}

// resolveReferences replaces the references of a replayed group by their targets. A target was synced
// before its reference was written, so an invalid one is damage and not a torn write.
func (op *opener) resolveReferences(operations []*operation) (resolved []*operation, err error) {
	for _, o := range operations {
		if o.Kind != logrecord.KindReference {
			resolved = append(resolved, o)
			continue
		}
		target := o.Target
		// A rebuild scans the segments that remain of the fragment log.
		op.store.releaseOperation(o)
		if op.isRebuilding {
			continue
		}
		if o, err = op.readTarget(target); err != nil {
			return resolved, err
		}
		if o == nil || o.isCorrupt {
			op.noteFragmentDamage("segment=%016x has no valid record at offset=%d, to which the log refers", target.Segment, target.Offset)
		}
		if o != nil {
			resolved = append(resolved, o)
		}
	}
	return resolved, nil
}

// readTarget is decodeOperation for the record at target, whose segment may be missing or truncated.
func (op *opener) readTarget(target protocol.Location) (o *operation, err error) {
	reader := &op.targetReader
	err = op.withSegmentFile(target.Segment, func(file vfs.File) error {
		reader.File = file
		if reader.Segment != target.Segment {
			reader.Segment, reader.Window = target.Segment, reader.Window[:0]
		}
		encoded, err := reader.Read(target.Offset, target.Length)
		if err == nil {
			o, _, err = decodeOperation(encoded, target)
		}
		return err
	})
	return o, err
}

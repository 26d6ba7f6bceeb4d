package engine

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"ecstore/internal/protocol"
	"ecstore/internal/storage/engine/diskio"
	"ecstore/internal/storage/engine/logrecord"
)

const (
	writebackChunkBytes = 512 << 10
	// A group of up to maxExtendingGroupBytes that grows its file is followed by zeros: 1/extensionDivisor of
	// the file, up to writebackChunkBytes. The next groups then overwrite allocated blocks, so that their syncs
	// write no metadata. That writes every byte twice, which exceeds the metadata if the mean of the last
	// groupSampleCount groups or so is above maxExtendingMeanBytes.
	maxExtendingGroupBytes = 64 << 10
	maxExtendingMeanBytes  = 16 << 10
	groupSampleCount       = 16
	extensionDivisor       = 8
)

// logWriter appends groups to segments. Each has one goroutine.
type logWriter struct {
	// committer is nil in a writer of compaction.
	committer *committer
	// outputTier is that of a writer of compaction. It is nil for those of the committer, which write to the primary tier.
	outputTier *tier
	// roundMutex is the compactor.mutex that guards a writer of compaction.
	roundMutex *sync.Mutex
	// active is nil until the next group needs a segment. A segment is never appended to after a
	// restart or a failed write, so nothing valid can follow a torn group.
	active *segment
	file   vfs.File
	offset uint32
	// segmentNumber is bulkTier.begunSegmentCount as of the beginning of active, if that is a bulk segment.
	segmentNumber int64
	// previous is where the log ended when active was begun, or NoPredecessor.
	previous logrecord.Position
	buffer   []byte
	// meanGroupBytes is an exponential moving average.
	meanGroupBytes int
	// overlays replace parts of the group that is being built.
	overlays []diskio.Overlay
	// reference is scratch space for appendReference.
	reference logrecord.Record
}

func (co *compactor) newOutput(t *tier) logWriter {
	return logWriter{outputTier: t, roundMutex: &co.mutex, previous: logrecord.NoPredecessor}
}

// appendGroup writes and syncs appliedRecords and the records of operations, and sets their locations.
func (c *committer) appendGroup(appliedRecords []byte, operations []*operation) error {
	s := c.store
	if err := s.ensureSegment(&c.log); err != nil {
		return err
	}
	group := c.log.buildGroup(appliedRecords, operations)
	if err := s.writeToSegment(&c.log, group); err != nil {
		return err
	}
	s.counters.commitBytes.Add(int64(len(group)))
	return nil
}

// writeToSegment writes and syncs a result of finishGroup.
func (s *Store) writeToSegment(w *logWriter, group []byte) error {
	w.meanGroupBytes += (min(len(group), maxExtendingGroupBytes) - w.meanGroupBytes) / groupSampleCount
	data := append(group, make([]byte, s.getExtensionBytes(w, len(group)))...)
	w.buffer = data[:len(group)]
	t := w.active.tier
	t.growSegment(w.getTask(), w.active, int64(w.offset)+int64(len(data)))
	call := t.monitor.BeginCall()
	err := w.writeAndSync(data)
	t.monitor.EndCall(call)
	w.overlays = nil
	if err != nil {
		err = fmt.Errorf("append to segment=%016x at offset=%d: %w", w.active.id, w.offset, err)
		w.getTask().RunBlocking(func() {
			// After a failed fsync the page cache can hold a group that the disk does not. Erasing its
			// header keeps a restart from reporting it as durable.
			_, _ = w.file.WriteAt(make([]byte, logrecord.GroupHeaderBytes), int64(w.offset))
			s.sealFailedSegment(w)
		})
		return err
	}
	t.capacity.spareBytes.Add(-int64(len(group)))
	w.offset += uint32(len(group))
	return nil
}

// getExtensionBytes returns the length of the zeros that follow the next group of w.
func (s *Store) getExtensionBytes(w *logWriter, groupBytes int) int64 {
	end, disk := int64(w.offset)+int64(groupBytes), s.capacity.disk.Load()
	// Only the writer changes fileBytes of an active segment.
	if w != &s.committer.log || groupBytes > maxExtendingGroupBytes || w.meanGroupBytes > maxExtendingMeanBytes || end <= w.active.fileBytes || disk.isLow {
		return 0
	}
	return max(0, min(end/extensionDivisor, writebackChunkBytes-int64(groupBytes), s.options.SegmentBytes-end)) &^ (diskio.BlockBytes - 1)
}

func (w *logWriter) buildGroup(appliedRecords []byte, operations []*operation) []byte {
	group := w.beginGroup()
	for encoded := range logrecord.SplitEncodings(appliedRecords) {
		group, _ = w.appendRecord(group, encoded)
	}
	for index, o := range operations {
		prefetchRecords(operations[index:])
		if o.isSeparated {
			group = w.appendReference(group, o.location)
		} else if o.needsRecord() && len(o.encoded) >= 3*directAlignment {
			group, o.location = w.appendLongRecord(group, o.encoded)
		} else if o.needsRecord() {
			group, o.location = w.appendRecord(group, o.encoded)
		}
	}
	return w.finishGroup(group)
}

func (w *logWriter) beginGroup() []byte {
	return append(w.buffer[:0], make([]byte, logrecord.GroupHeaderBytes)...)
}

// appendRecord binds the checksum of the record to the location that it returns.
func (w *logWriter) appendRecord(group, encoded []byte) ([]byte, protocol.Location) {
	start := len(group)
	group = append(group, encoded...)
	return group, w.bindRecord(group, start)
}

// bindRecord takes the index of the last record of group.
func (w *logWriter) bindRecord(group []byte, start int) protocol.Location {
	location := protocol.Location{Segment: w.active.id, Offset: w.offset + uint32(start), Length: uint32(len(group) - start)}
	logrecord.BindChecksum(group[start:], location)
	return location
}

func (w *logWriter) finishGroup(group []byte) []byte {
	header := logrecord.GroupHeader{Start: logrecord.Position{Segment: w.active.id, Offset: w.offset}, Length: uint32(len(group)), Previous: w.previous}
	header.Encode(group)
	w.buffer = append(group, make([]byte, diskio.AlignToBlock(header.Length)-header.Length)...)
	return w.buffer
}

func (s *Store) ensureSegment(w *logWriter) error {
	if w.active != nil {
		return nil
	}
	if err := callBlocking(w.getTask(), func() error { return s.beginSegment(w) }); err != nil {
		return fmt.Errorf("begin a segment: %w", err)
	}
	return nil
}

// beginSegment prefers a free file, because overwriting allocated blocks needs no journal commit.
func (s *Store) beginSegment(w *logWriter) error {
	counter := s.lastSegmentCounter.Add(1)
	// A replay would skip a segment whose counter has wrapped. The highest counter is that of logrecord.NoPredecessor.
	if counter >= math.MaxUint32 {
		return fmt.Errorf("segment_counter=%d is exhausted; replace the server", counter)
	}
	g := &segment{id: counter<<32 | uint64(rand.Uint32()), isActive: true}
	if w.outputTier != nil {
		g.tier, g.output = w.outputTier, w
	} else {
		g.tier, g.isUnsorted = &s.primary, s.bulk != nil
	}
	t, path := g.tier, g.getPath()
	if free, isFound := t.takeFreeFile(); isFound {
		defer t.finishReuse(free)
		if s.fs.Rename(t.getPath(free.id), path) == nil {
			g.fileBytes = free.fileBytes
		} else {
			t.deleteFile(free.id)
		}
	}
	t.capacity.checkFreeSpace()
	file, err := s.fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err == nil {
		if err = diskio.SyncDirectory(s.fs, t.directory); err != nil {
			err = errors.Join(err, file.Close())
		}
	}
	if err != nil {
		t.deleteFile(g.id)
		return errors.Join(err, s.watchdog.checkDirectory())
	}
	g.pinCount.Add(1)
	if w.file, err = s.segments.attachFile(g, file); err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.space.registerSegment(g)
	w.active, w.offset = g, 0
	if w == &s.committer.log {
		w.previous = s.applied.Position
	}
	return nil
}

// sealSegment ends the active segment, all of whose synced groups must have been applied.
func (s *Store) sealSegment(w *logWriter) {
	if w.active == nil {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	w.active.isActive = false
	if w == &s.committer.log {
		s.applied.isSealed = true
	}
	// The segment can be freed only after a checkpoint whose position is past it.
	s.space.adjustLiveBytes(w.active, 0)
	if w.active.isUnsorted {
		s.bulk.mover.wakeup.notify()
	}
	w.active.unpin()
	w.active, w.file = nil, nil
}

// sealFailedSegment also deletes the active segment if it has no synced group, because no checkpoint
// or later segment can refer to it. A failing disk would otherwise gain a file per group.
func (s *Store) sealFailedSegment(w *logWriter) {
	g := w.active
	s.sealSegment(w)
	s.mutex.Lock()
	isUnused := w.offset == 0 && s.segments.byID[g.id] == g && s.space.tryUnregisterSegment(g)
	s.mutex.Unlock()
	if isUnused {
		g.tier.deleteFile(g.id)
	}
}

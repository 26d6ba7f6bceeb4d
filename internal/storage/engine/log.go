package engine

import (
	"errors"
	"fmt"
	"math/rand/v2"

	"github.com/cockroachdb/pebble/v2/vfs"

	"ecstore/internal/protocol"
)

const writebackChunkBytes = 512 << 10

// logWriter is the append side of the log. Only the committer uses it.
type logWriter struct {
	// active is nil until the next group needs a segment. A segment is never appended to after a
	// restart or a failed write, so nothing valid can follow a torn group.
	active *segment
	file   vfs.File
	offset uint32
	// previous is where the log ended when active was begun.
	previous logPosition
	// lastCounter is the upper half of the highest segment ID so far.
	lastCounter uint64
	buffer      []byte
}

// appendGroup writes and syncs the records of operations, and sets their locations.
func (s *Store) appendGroup(operations []*operation) error {
	w := &s.log
	if w.active == nil {
		if err := s.beginSegment(); err != nil {
			return fmt.Errorf("begin a segment: %w", err)
		}
	}
	group := w.buildGroup(operations)
	err := w.writeAndSync(group)
	s.mutex.Lock()
	if growth := int64(w.offset) + int64(len(group)) - w.active.fileBytes; growth > 0 {
		w.active.fileBytes += growth
		s.space.fileBytes += growth
	}
	s.mutex.Unlock()
	if err != nil {
		err = fmt.Errorf("append to segment=%016x at offset=%d: %w", w.active.id, w.offset, err)
		// After a failed fsync the page cache can hold a group that the disk does not. Erasing its
		// header keeps a restart from reporting it as durable.
		_, _ = w.file.WriteAt(make([]byte, groupHeaderBytes), int64(w.offset))
		s.sealFailedSegment()
		return err
	}
	s.spareBytes.Add(-int64(len(group)))
	w.offset += uint32(len(group))
	s.counters.commitBytes.Add(int64(len(group)))
	return nil
}

// writeAndSync starts the writeback of each chunk of a large group while it copies the next one.
func (w *logWriter) writeAndSync(group []byte) error {
	for offset := int64(w.offset); ; offset += writebackChunkBytes {
		chunk := group[:min(len(group), writebackChunkBytes)]
		if _, err := w.file.WriteAt(chunk, offset); err != nil {
			return err
		}
		if group = group[len(chunk):]; len(group) == 0 {
			return w.file.SyncData()
		}
		startWriteback(w.file, offset, writebackChunkBytes)
	}
}

func (w *logWriter) buildGroup(operations []*operation) []byte {
	group := append(w.buffer[:0], make([]byte, groupHeaderBytes)...)
	for _, o := range operations {
		if !o.needsRecord() {
			continue
		}
		start := len(group)
		group = append(group, o.encoded...)
		o.location = protocol.Location{Segment: w.active.id, Offset: w.offset + uint32(start), Length: uint32(len(o.encoded))}
		bindChecksum(group[start:], o.location)
	}
	header := groupHeader{logPosition{w.active.id, w.offset}, uint32(len(group)), w.previous}
	header.encode(group)
	w.buffer = append(group, make([]byte, alignToBlock(header.length)-header.length)...)
	return w.buffer
}

// beginSegment prefers a free file, because overwriting allocated blocks needs no journal commit.
func (s *Store) beginSegment() error {
	w := &s.log
	w.lastCounter++
	g := &segment{id: w.lastCounter<<32 | uint64(rand.Uint32()), isActive: true}
	path := s.segments.getPath(g.id)
	if free, isFound := s.takeFreeFile(); isFound {
		if s.fs.Rename(s.segments.getPath(free.id), path) == nil {
			g.fileBytes = free.fileBytes
		} else {
			s.deleteSegmentFile(free.id)
		}
	}
	s.checkFreeSpace()
	file, err := s.fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err == nil {
		if err = syncDirectory(s.fs, s.segments.directory); err != nil {
			err = errors.Join(err, file.Close())
		}
	}
	if err != nil {
		s.deleteSegmentFile(g.id)
		return errors.Join(err, s.checkDirectory())
	}
	g.pinCount.Add(1)
	if w.file, err = s.segments.attachFile(g, file); err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.registerSegment(g)
	w.active, w.offset, w.previous = g, 0, s.applied.logPosition
	return nil
}

// sealSegment ends the active segment, all of whose synced groups must have been applied.
func (s *Store) sealSegment() {
	w := &s.log
	if w.active == nil {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	w.active.isActive, s.applied.isSealed = false, true
	// The segment can be freed only after a checkpoint whose position is past it.
	s.adjustLiveBytes(w.active, 0)
	w.active.unpin()
	w.active, w.file = nil, nil
}

// sealFailedSegment also deletes the active segment if it has no synced group, because no checkpoint
// or later segment can refer to it. A failing disk would otherwise gain a file per group.
func (s *Store) sealFailedSegment() {
	g := s.log.active
	s.sealSegment()
	s.mutex.Lock()
	isUnused := s.log.offset == 0 && s.segments.byID[g.id] == g && s.tryUnregisterSegment(g)
	s.mutex.Unlock()
	if isUnused {
		s.deleteSegmentFile(g.id)
	}
}

func syncDirectory(fileSystem vfs.FS, path string) error {
	directory, err := fileSystem.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

package engine

import (
	"errors"
	"fmt"
	"io"
	"slices"

	"ecstore/internal/base/cpuload"
	"ecstore/internal/erasure"
	"ecstore/internal/protocol"
	"ecstore/internal/storage/engine/logrecord"
)

// ReadOverheadBytes bounds the bytes of a log record other than its key and its fragment bytes.
const ReadOverheadBytes = 96

// ReadFragment appends the verified bytes of a whole fragment of key to buffer. It does not
// allocate if buffer has a spare capacity of fragment.Size + len(key) + ReadOverheadBytes. With an
// error it returns buffer at its original length. Like every blocking read, it marks a fragment that
// it cannot read as damaged.
func (s *Store) ReadFragment(buffer []byte, key string, fragment *protocol.Fragment) ([]byte, error) {
	extended := buffer
	err := s.followMoves(key, fragment, func(current protocol.Fragment) (err error) {
		extended = buffer
		if !logrecord.IsBlobLocation(current.Location) {
			extended, err = s.readSingleRecord(buffer, key, &current, true)
			return err
		}
		return s.visitPieces(logrecord.BlobID(current.Location.Segment), current.Size, func(data []byte) error {
			extended = append(extended, data...)
			return nil
		})
	})
	if err != nil {
		return buffer, s.handleReadError(key, fragment, err)
	}
	return extended, nil
}

// VerifyFragment returns nil if a fragment is intact, which means that valid records cover its whole length. It takes bounded memory.
func (s *Store) VerifyFragment(key string, fragment *protocol.Fragment) error {
	if !logrecord.IsBlobLocation(fragment.Location) {
		_, err := s.ReadFragment(nil, key, fragment)
		return err
	}
	// A rebuild lands a blob that has lost its last pieces as a shorter, damaged one.
	if fragment.IsDamaged {
		state, err := s.GetState(key)
		if err != nil {
			return err
		}
		if !hasMarkerSize(&state.State, fragment.Version, fragment.Size) {
			return fmt.Errorf("%w: no marker confirms size=%d of the damaged fragment", ErrCorrupt, fragment.Size)
		}
	}
	return s.handleReadError(key, fragment, s.visitPieces(logrecord.BlobID(fragment.Location.Segment), fragment.Size, func([]byte) error { return nil }))
}

// hasMarkerSize reports whether state is that of version, and each of its fragments has size bytes.
func hasMarkerSize(state *protocol.State, version protocol.VersionID, size int64) bool {
	return state.IsLive() && state.ID.Version.ID == version && new(erasure.NewLayout(state.Marker)).GetFragmentSize() == size
}

// TryReadFragment is ReadFragment that returns ErrWouldBlock instead of waiting for the disk, and
// instead of any other error.
func (s *Store) TryReadFragment(buffer []byte, key string, fragment *protocol.Fragment) ([]byte, error) {
	if !logrecord.IsBlobLocation(fragment.Location) {
		if extended, err := s.readSingleRecord(buffer, key, fragment, false); err == nil {
			return extended, nil
		}
	}
	return buffer, ErrWouldBlock
}

// followMoves calls read with fragment, and again with its current location while compaction has freed
// the previous one.
func (s *Store) followMoves(key string, fragment *protocol.Fragment, read func(current protocol.Fragment) error) error {
	for current := *fragment; ; {
		readErr := read(current)
		if !errors.Is(readErr, ErrNotFound) {
			return readErr
		}
		state, err := s.GetState(key)
		fragments := s.AppendFragments(nil, key, &state, current.Version)
		index := findSameFragment(fragments, &current)
		if index < 0 || fragments[index].Location == current.Location {
			return errors.Join(readErr, err)
		}
		current = fragments[index]
	}
}

func (s *Store) readSingleRecord(buffer []byte, key string, fragment *protocol.Fragment, mayBlock bool) ([]byte, error) {
	g, err := s.segments.pin(fragment.Location.Segment)
	if err != nil {
		return buffer, err
	}
	defer g.unpin()
	buffer = slices.Grow(buffer, int(fragment.Location.Length))
	var r logrecord.Record
	if err := s.readRecord(&r, buffer[len(buffer):], g, fragment.Location, mayBlock); err != nil {
		return buffer, err
	}
	stored := &r.Mutation.Fragment
	if r.Kind != logrecord.KindFragment || r.Key != key || stored.Version != fragment.Version || stored.Index != fragment.Index {
		return buffer, fmt.Errorf("%w: the record in segment=%016x at offset=%d belongs to another fragment",
			ErrCorrupt, g.id, fragment.Location.Offset)
	}
	return append(buffer, r.Data...), nil
}

// readRecord reads, verifies and decodes a record of the pinned segment g, in the capacity of buffer.
func (s *Store) readRecord(r *logrecord.Record, buffer []byte, g *segment, location protocol.Location, mayBlock bool) error {
	buffer = buffer[:location.Length]
	if mayBlock {
		if err := s.readSegment(g, buffer, int64(location.Offset)); err != nil {
			return err
		}
	} else if file := g.file.Load(); file == nil || g.tier.monitor.ReadCached(file, g.descriptor.Load(), buffer, int64(location.Offset)) != len(buffer) {
		return ErrWouldBlock
	}
	if err := logrecord.VerifyChecksum(buffer, location); err != nil {
		return err
	}
	return r.Decode(buffer)
}

// readSegment fills buffer from the pinned segment g. A truncated file is ErrCorrupt.
func (s *Store) readSegment(g *segment, buffer []byte, offset int64) error {
	file, err := s.segments.getFile(g)
	if err != nil {
		return err
	}
	start, call := s.getUptime(), g.tier.monitor.BeginCall()
	count, err := file.ReadAt(buffer, offset)
	g.tier.monitor.EndCall(call)
	if g.tier.isBulk() {
		s.bulk.readCount.Add(1)
	} else {
		s.committer.pacer.observeRead(s.getUptime()-start, len(buffer), cpuload.GetUtilization())
	}
	if count == len(buffer) {
		return nil
	}
	if errors.Is(err, io.EOF) {
		return fmt.Errorf("%w: read segment=%016x at offset=%d: %v", ErrCorrupt, g.id, offset, err)
	}
	return fmt.Errorf("read segment=%016x at offset=%d: %w", g.id, offset, err)
}

// pinnedExtent is an extent of a blob. If it is a piece, segment is pinned.
type pinnedExtent struct {
	logrecord.Extent
	start   int64
	segment *segment
}

// pinExtent returns the extent of the pinned blob b that contains offset, or ErrCorrupt if its record is lost.
// Looking it up and pinning its segment is atomic, so compaction cannot come in between.
func (s *Store) pinExtent(b *blob, offset int64) (pinned pinnedExtent, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	index := b.findExtent(offset)
	if index == len(b.extents) || b.extents[index].Location == missingLocation {
		return pinned, fmt.Errorf("%w: blob=%016x has no piece at offset=%d", ErrCorrupt, uint64(b.id), offset)
	}
	pinned.Extent, pinned.start = b.extents[index], b.getStart(index)
	if !logrecord.IsBlobLocation(pinned.Location) {
		pinned.segment, err = s.segments.pin(pinned.Location.Segment)
	}
	return pinned, err
}

// visitPieces calls visit with the verified bytes of each piece of a blob of size bytes, in order.
func (s *Store) visitPieces(id logrecord.BlobID, size int64, visit func(data []byte) error) error {
	b, err := s.pinBlob(id)
	if err != nil {
		return err
	}
	defer s.unpinBlob(b)
	for offset := int64(0); offset < size; {
		pinned, err := s.pinExtent(b, offset)
		switch {
		case err != nil:
		case pinned.segment == nil:
			err = s.visitPieces(pinned.GetBlobID(), pinned.End-pinned.start, visit)
		default:
			err = s.visitPiece(id, pinned, visit)
		}
		if err != nil {
			return err
		}
		offset = pinned.End
	}
	return nil
}

func (s *Store) visitPiece(id logrecord.BlobID, piece pinnedExtent, visit func(data []byte) error) error {
	scratch := newOperation(int(piece.Location.Length))
	defer s.releaseOperation(scratch)
	r := &scratch.Record
	err := s.readRecord(r, scratch.encoded, piece.segment, piece.Location, true)
	piece.segment.unpin()
	if err != nil {
		return err
	}
	if r.Kind != logrecord.KindPiece || r.BlobID != id || r.PieceOffset != piece.start {
		return fmt.Errorf("%w: the record in segment=%016x at offset=%d belongs to another blob",
			ErrCorrupt, piece.Location.Segment, piece.Location.Offset)
	}
	return visit(r.Data)
}

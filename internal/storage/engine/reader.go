package engine

import (
	"errors"
	"fmt"
	"io"
	"strings"
	"sync"

	"ecstore/internal/protocol"
	"ecstore/internal/storage/engine/logrecord"
)

// FragmentReader reads byte ranges of one fragment, which stays readable until Close.
type FragmentReader struct {
	store    *Store
	key      string
	fragment protocol.Fragment

	// mutex is held for reading by each ReadAt, so Close waits for them.
	mutex sync.RWMutex
	// Either record or blob is set, until Close.
	record pinnedExtent
	blob   *blob
}

// OpenFragment pins a fragment of key. It may read the disk.
func (s *Store) OpenFragment(key string, fragment *protocol.Fragment) (*FragmentReader, error) {
	reader := &FragmentReader{store: s, key: strings.Clone(key)}
	err := s.followMoves(key, fragment, func(current protocol.Fragment) (err error) {
		reader.fragment = current
		if logrecord.IsBlobLocation(current.Location) {
			reader.blob, err = s.pinBlob(logrecord.BlobID(current.Location.Segment))
		} else {
			reader.mutex.Lock()
			defer reader.mutex.Unlock()
			err = reader.pinRecord(current.Location)
		}
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("open a fragment of key=%q: %w", key, err)
	}
	return reader, nil
}

// TryOpenFragment is OpenFragment that returns ErrWouldBlock for a blob, whose extents may be on the disk, and instead of any other error.
func (s *Store) TryOpenFragment(key string, fragment *protocol.Fragment) (*FragmentReader, error) {
	if logrecord.IsBlobLocation(fragment.Location) {
		return nil, ErrWouldBlock
	}
	reader := &FragmentReader{store: s, key: strings.Clone(key), fragment: *fragment}
	reader.mutex.Lock()
	defer reader.mutex.Unlock()
	if reader.pinRecord(fragment.Location) != nil {
		return nil, ErrWouldBlock
	}
	return reader, nil
}

// MarkDamaged is Store.MarkDamaged for the open fragment.
func (r *FragmentReader) MarkDamaged(cause error) error {
	return r.store.MarkDamaged(r.key, &r.fragment, cause)
}

// Size returns the length of the fragment.
func (r *FragmentReader) Size() int64 { return r.fragment.Size }

// ReadAt implements io.ReaderAt. It does not verify the bytes, which carry their own checksums.
func (r *FragmentReader) ReadAt(buffer []byte, offset int64) (int, error) {
	count, err := r.readRange(buffer, offset)
	if err == io.EOF || errors.Is(err, ErrInvalid) {
		return count, err
	}
	return count, r.store.handleReadError(r.key, &r.fragment, err)
}

func (r *FragmentReader) readRange(buffer []byte, offset int64) (count int, err error) {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	switch {
	case offset < 0:
		return 0, fmt.Errorf("%w: offset=%d is negative", ErrInvalid, offset)
	case r.blob == nil && r.record.segment == nil:
		return 0, fmt.Errorf("%w: the fragment reader is closed", ErrInvalid)
	case offset >= r.fragment.Size:
	case r.blob != nil:
		count, err = r.store.readBlobRange(r.blob, buffer[:min(int64(len(buffer)), r.fragment.Size-offset)], offset)
	default:
		count, err = r.store.readRecordRange(r.record, buffer[:min(int64(len(buffer)), r.fragment.Size-offset)], offset)
	}
	if err == nil && count < len(buffer) {
		err = io.EOF
	}
	return count, err
}

// Close unpins the fragment. It can be called more than once.
func (r *FragmentReader) Close() error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.blob != nil {
		r.store.unpinBlob(r.blob)
	}
	r.unpinRecord()
	r.blob = nil
	return nil
}

// moveRecord points r at a copy of its record, unless it is closed.
func (r *FragmentReader) moveRecord(destination protocol.Location) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.record.segment == nil {
		return nil
	}
	return r.pinRecord(destination)
}

// pinRecord replaces r.record. It requires r.mutex, as does unpinRecord.
func (r *FragmentReader) pinRecord(location protocol.Location) error {
	g, err := r.store.segments.pin(location.Segment)
	if err != nil {
		return err
	}
	r.unpinRecord()
	r.record = pinnedExtent{Extent: logrecord.Extent{End: r.fragment.Size, Location: location}, segment: g}
	r.store.mutex.Lock()
	defer r.store.mutex.Unlock()
	if g.readers == nil {
		g.readers = make(map[*FragmentReader]protocol.Location)
	}
	g.readers[r] = location
	return nil
}

func (r *FragmentReader) unpinRecord() {
	g := r.record.segment
	r.record.segment = nil
	if g == nil {
		return
	}
	r.store.mutex.Lock()
	defer r.store.mutex.Unlock()
	delete(g.readers, r)
	if len(g.readers) == 0 {
		g.readers = nil
	}
	g.unpin()
}

func (s *Store) readBlobRange(b *blob, buffer []byte, offset int64) (total int, err error) {
	for total < len(buffer) {
		pinned, err := s.pinExtent(b, offset)
		if err != nil {
			return total, err
		}
		window := buffer[total:][:min(int64(len(buffer)-total), pinned.End-offset)]
		var count int
		if pinned.segment == nil {
			count, err = s.readChildRange(pinned.GetBlobID(), window, offset-pinned.start)
		} else {
			count, err = s.readRecordRange(pinned, window, offset)
			pinned.segment.unpin()
		}
		total, offset = total+count, offset+int64(count)
		if err != nil {
			return total, err
		}
	}
	return total, nil
}

func (s *Store) readChildRange(id logrecord.BlobID, buffer []byte, offset int64) (int, error) {
	child, err := s.pinBlob(id)
	if err != nil {
		return 0, err
	}
	defer s.unpinBlob(child)
	return s.readBlobRange(child, buffer, offset)
}

// readRecordRange relies on the fragment bytes being the last bytes of their record.
func (s *Store) readRecordRange(piece pinnedExtent, buffer []byte, offset int64) (int, error) {
	recordEnd := int64(piece.Location.Offset) + int64(piece.Location.Length)
	if err := s.readSegment(piece.segment, buffer, recordEnd-(piece.End-offset)); err != nil {
		return 0, err
	}
	return len(buffer), nil
}

package statelog

import (
	"errors"
	"fmt"
	"io"
	"slices"

	"ecstore/internal/storage/engine/logrecord"
)

// Reader reads the state log sequentially. No file may be removed while it does.
type Reader struct {
	Log      *Log
	Position int64
	// Window holds the bytes from position on, within memory.
	Window, memory []byte
}

// ReadRecord advances by one record, unless it returns an error. r is valid until the next call.
func (s *Reader) ReadRecord(r *Record) error {
	err := s.fillWindow(logrecord.HeaderBytes + 1)
	if err == nil && len(s.Window) > logrecord.HeaderBytes &&
		(logrecord.GetLength(s.Window) <= readAheadBytes || Kind(s.Window[logrecord.HeaderBytes]).isKnown()) {
		err = s.fillWindow(int(logrecord.GetLength(s.Window)))
	}
	if err != nil {
		return err
	}
	length, err := r.Decode(s.Window, s.Log.Salt)
	if length == 0 {
		return newStateCorruption(s.Position)
	}
	if err == nil {
		s.SkipBytes(length)
	}
	return err
}

func (s *Reader) SkipBytes(count int) {
	s.Position, s.Window = s.Position+int64(count), s.Window[min(count, len(s.Window)):]
}

// fillWindow extends the window to length bytes, or to the end of its file.
func (s *Reader) fillWindow(length int) error {
	if len(s.Window) >= length {
		return nil
	}
	files := s.Log.GetFiles()
	index := FindFile(files, s.Position)
	if index < 0 {
		return nil
	}
	if length > readAheadBytes {
		if isInside, err := containsRange(files[index].File, s.Position-files[index].Start, int64(length)); !isInside {
			return err
		}
	}
	length = max(length, readAheadBytes)
	if index+1 < len(files) {
		length = int(min(int64(length), files[index+1].Start-s.Position))
	}
	s.memory = slices.Grow(s.memory[:0], length)
	count, err := files[index].File.ReadAt(s.memory[:length], s.Position-files[index].Start)
	s.Window = s.memory[:count]
	if err != nil && !errors.Is(err, io.EOF) {
		return fmt.Errorf("read the state log at position=%d: %w", s.Position, err)
	}
	return nil
}

const readAheadBytes = 1 << 20

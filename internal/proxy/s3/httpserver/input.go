package httpserver

import (
	"bufio"
	"io"
	"sync"
)

// firstReadLength covers a typical request without object data.
const firstReadLength = 1536

var readers = sync.Pool{New: func() any { return bufio.NewReaderSize(nil, MaxHeadLength) }}

// input buffers what a client sends. It borrows a full-size reader only while there is input to parse, so
// that a connection that waits, for its client or for the store, takes little memory.
type input struct {
	stream io.Reader
	// Input is consumed from reader, which may be nil, then from pending, which is a part of first.
	reader  *bufio.Reader
	pending []byte
	first   [firstReadLength]byte
}

// waitForData returns once a byte is buffered.
func (in *input) waitForData() error {
	if in.releaseEmptyReader(); in.hasData() {
		return nil
	}
	count, err := io.ReadAtLeast(in.stream, in.first[:], 1)
	in.pending = in.first[:count]
	return err
}

func (in *input) hasData() bool {
	return len(in.pending) > 0 || in.reader != nil && in.reader.Buffered() > 0
}

// getReader returns a reader that is valid until releaseEmptyReader or waitForData.
func (in *input) getReader() *bufio.Reader {
	if in.reader == nil {
		in.reader = readers.Get().(*bufio.Reader)
		in.reader.Reset((*inputSource)(in))
	}
	return in.reader
}

func (in *input) releaseEmptyReader() {
	if in.reader != nil && in.reader.Buffered() == 0 {
		in.reader.Reset(nil)
		readers.Put(in.reader)
		in.reader = nil
	}
}

// inputSource fills the reader of an input.
type inputSource input

func (s *inputSource) Read(destination []byte) (int, error) {
	if len(s.pending) == 0 {
		return s.stream.Read(destination)
	}
	count := copy(destination, s.pending)
	s.pending = s.pending[count:]
	return count, nil
}

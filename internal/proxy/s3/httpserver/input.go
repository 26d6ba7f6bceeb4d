package httpserver

import (
	"bufio"
	"bytes"
	"io"
	"sync"
)

// pooledReaderSize holds nearly every head. A longer one gets a reader of its own.
const pooledReaderSize = 16 << 10

var readers = sync.Pool{New: func() any { return bufio.NewReaderSize(nil, pooledReaderSize) }}

// input buffers what a client sends. It borrows a reader only while there is input to parse, so that a request
// that waits for the store holds no buffer, and a processor keeps using the one that is in its cache.
type input struct {
	stream io.Reader
	// reader may be nil.
	reader *bufio.Reader
}

// fillBuffer reads stream unless a byte is buffered.
func (in *input) fillBuffer() error {
	_, err := in.getReader().Peek(1)
	in.releaseEmptyReader()
	return err
}

// readUnbuffered reads no further than destination, and waits without a reader.
func (in *input) readUnbuffered(destination []byte) (int, error) {
	if !in.hasData() {
		return in.stream.Read(destination)
	}
	defer in.releaseEmptyReader()
	return in.reader.Read(destination)
}

func (in *input) hasData() bool { return in.reader != nil && in.reader.Buffered() > 0 }

// getReader returns a reader that is valid until releaseEmptyReader or fillBuffer.
func (in *input) getReader() *bufio.Reader {
	if in.reader == nil {
		in.reader = readers.Get().(*bufio.Reader)
		in.reader.Reset(in.stream)
	}
	return in.reader
}

// growReader replaces the reader by one of MaxHeadLength bytes with the same buffered input.
func (in *input) growReader() *bufio.Reader {
	buffered, _ := in.reader.Peek(in.reader.Buffered())
	in.reader = bufio.NewReaderSize(io.MultiReader(bytes.NewReader(buffered), in.stream), MaxHeadLength)
	in.reader.Peek(len(buffered))
	return in.reader
}

func (in *input) releaseEmptyReader() {
	if in.reader != nil && in.reader.Buffered() == 0 {
		if in.reader.Size() == pooledReaderSize {
			in.reader.Reset(nil)
			readers.Put(in.reader)
		}
		in.reader = nil
	}
}

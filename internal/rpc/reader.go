package rpc

import (
	"ecstore/internal/base/buffer"
)

const readBufferSize = 64 << 10

// frameReader splits a byte stream into frames. It holds a buffer only while
// the buffer contains unconsumed bytes, so an idle connection holds none.
type frameReader struct {
	// data[offset:] is received and not yet consumed.
	data   []byte
	offset int
	// nextFrameSize is a lower bound on the size of the frame at offset.
	nextFrameSize int
}

// takeFrame returns the next buffered frame, whose payload is valid until the
// next call of fillBuffer. ok is false if no complete frame is buffered.
func (r *frameReader) takeFrame() (next frame, ok bool, err error) {
	next, size, err := decodeFrame(r.data[r.offset:])
	if err != nil || size > len(r.data)-r.offset {
		r.nextFrameSize = size
		return frame{}, false, err
	}
	r.offset += size
	return next, true, nil
}

// fillBuffer calls read once. takeFrame must have consumed all complete frames.
func (r *frameReader) fillBuffer(read func([]byte) (int, error)) error {
	// A read for a large frame stops after the following header. The next
	// payload is then read directly into a buffer that fits it, with no copy.
	limit := max(readBufferSize, r.nextFrameSize+headerSize)
	unconsumed := r.data[r.offset:]
	if cap(r.data) < limit {
		grown := append(buffer.Get(limit)[:0], unconsumed...)
		buffer.Put(r.data)
		r.data = grown
	} else if r.offset > 0 {
		r.data = r.data[:copy(r.data, unconsumed)]
	}
	r.offset = 0
	count, err := read(r.data[len(r.data):limit])
	r.data = r.data[:len(r.data)+count]
	if len(r.data) == 0 {
		buffer.Put(r.data)
		r.data = nil
	}
	return err
}

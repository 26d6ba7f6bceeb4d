package rpc

import (
	"encoding/binary"

	"ecstore/internal/base/buffer"
)

const (
	defaultReadSize = 64 << 10
	// serverReadSize holds a whole sweep of a busy client, so that its reads are found before its changes are handled.
	serverReadSize = 256 << 10
)

// frameReader splits a byte stream into frames. It holds a buffer only while
// the buffer contains unconsumed bytes, so an idle connection holds none.
type frameReader struct {
	// data[offset:] is received and not yet consumed.
	data   []byte
	offset int
	// nextGroupSize is a lower bound on the size of the incomplete group at offset.
	nextGroupSize int
	// verifiedSize is the remainder of the current group.
	verifiedSize int
	// readSize may raise the length of a read above defaultReadSize.
	readSize int
}

// takeFrame sets next to the next buffered frame, whose payload is valid until the
// next call of fillBuffer. ok is false if no complete frame is buffered.
func (r *frameReader) takeFrame(next *frame) (ok bool, err error) {
	data := r.data[r.offset:]
	startsGroup := r.verifiedSize == 0
	if startsGroup {
		r.nextGroupSize, err = verifyGroup(data)
		if err != nil || r.nextGroupSize > len(data) {
			return false, err
		}
		r.verifiedSize = r.nextGroupSize
	}
	if !isValidHeader(data, r.verifiedSize) {
		return false, explainHeader(data)
	}
	size := getFrameSize(data)
	r.offset, r.verifiedSize = r.offset+size, r.verifiedSize-size
	next.kind, next.callID, next.payload = getFrameKind(data), binary.LittleEndian.Uint64(data[callIDOffset:]), data[headerSize:size:size]
	next.ownChecksum = 0
	if size >= minAttachSize && startsGroup && r.verifiedSize == 0 {
		next.ownChecksum = binary.LittleEndian.Uint32(data[checksumOffset:])
	}
	return true, nil
}

// fillBuffer calls read once. takeFrame must have consumed all complete frames.
func (r *frameReader) fillBuffer(read func([]byte) (int, error)) error {
	// A read for a large frame stops after the following header. The next
	// payload is then read directly into a buffer that fits it, with no copy.
	limit := max(defaultReadSize, r.readSize, r.nextGroupSize+headerSize)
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

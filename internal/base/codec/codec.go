// Package codec has the integers, strings and bounds checks from which the wire and disk formats are built.
package codec

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"math/bits"
)

// ErrMalformed matches every decoding error.
var ErrMalformed = errors.New("malformed encoding")

// Reader decodes values from a buffer. After the first error every read returns a zero value, so a
// decoder checks once, with Finish.
type Reader struct {
	data []byte
	// offset exceeds len(data) after a read past the end. Such a read makes no call, so that it can be inlined.
	offset uint
	err    error
}

// NewReader returns a Reader at the start of data.
func NewReader(data []byte) Reader { return Reader{data: data} }

// Reset is NewReader in place.
func (r *Reader) Reset(data []byte) { r.data, r.offset, r.err = data, 0, nil }

// Fail records an error, unless there is one already.
func (r *Reader) Fail(format string, arguments ...any) {
	if r.Err() == nil {
		r.offset, r.err = uint(len(r.data)), fmt.Errorf("%w: %s", ErrMalformed, fmt.Sprintf(format, arguments...))
	}
}

var errTruncated = fmt.Errorf("%w: input ends inside a fixed-size field", ErrMalformed)

// Err returns the first error.
func (r *Reader) Err() error {
	if r.err == nil && r.offset > uint(len(r.data)) {
		return errTruncated
	}
	return r.err
}

// Len returns the number of unread bytes.
func (r *Reader) Len() int { return max(len(r.data)-int(r.offset), 0) }

// Finish returns the first error. Unread bytes are an error.
func (r *Reader) Finish() error {
	if r.offset == uint(len(r.data)) {
		return r.err
	}
	return r.failAtEnd()
}

func (r *Reader) failAtEnd() error {
	if r.Len() != 0 {
		r.Fail("trailing_byte_count=%d", r.Len())
	}
	return r.Err()
}

func (r *Reader) getUnread() []byte { return r.data[min(r.offset, uint(len(r.data))):] }

// ReadRaw returns the next length bytes, which alias the buffer, or no bytes after an error.
func (r *Reader) ReadRaw(length int) []byte {
	start, end := r.offset, r.offset+uint(length)
	if start > end || end > uint(len(r.data)) {
		return r.failLength(length)
	}
	r.offset = end
	return r.data[start:end:end]
}

// The failures have functions of their own, so that the others need not save registers for the formatting.

//go:noinline
func (r *Reader) failLength(length int) []byte {
	r.Fail("length=%d exceeds remaining_bytes=%d", length, r.Len())
	return nil
}

//go:noinline
func (r *Reader) failLimit(name string, value, limit uint64) uint64 {
	r.Fail("%s=%d exceeds limit=%d", name, value, limit)
	return 0
}

// ReadUint8 reads one byte.
func (r *Reader) ReadUint8() (value uint8) {
	if r.offset < uint(len(r.data)) {
		value = r.data[r.offset]
	}
	r.offset++
	return value
}

// ReadEnum reads one byte that must not exceed highest.
func (r *Reader) ReadEnum(name string, highest uint8) uint8 {
	value := r.ReadUint8()
	if value > highest {
		return uint8(r.failLimit(name, uint64(value), uint64(highest)))
	}
	return value
}

// AppendBool appends 0 or 1.
func AppendBool(buffer []byte, value bool) []byte { return append(buffer, PackFlags(value)) }

// ReadBool reverses AppendBool.
func (r *Reader) ReadBool() bool { return r.ReadEnum("boolean", 1) == 1 }

// AppendUint64 appends 8 little-endian bytes.
func AppendUint64(buffer []byte, value uint64) []byte {
	return binary.LittleEndian.AppendUint64(buffer, value)
}

// ReadUint64 reverses AppendUint64.
func (r *Reader) ReadUint64() uint64 {
	r.offset += 8
	if r.offset > uint(len(r.data)) {
		return 0
	}
	return binary.LittleEndian.Uint64(r.data[r.offset-8 : r.offset])
}

// AppendUvarint appends value in 1 to 10 bytes.
func AppendUvarint(buffer []byte, value uint64) []byte { return binary.AppendUvarint(buffer, value) }

const (
	maxOneByteVarint = 0x7f
	// continuationBits has the bit of each byte of a word that says that another byte follows.
	continuationBits = 0x8080808080808080
)

// ReadUvarint reverses AppendUvarint.
func (r *Reader) ReadUvarint() uint64 { return r.ReadBounded("", math.MaxUint64) }

// ReadBounded reads a varint that must not exceed limit. name appears in the error.
func (r *Reader) ReadBounded(name string, limit uint64) uint64 {
	offset := r.offset
	if offset < uint(len(r.data)) && uint64(r.data[offset]) <= min(limit, maxOneByteVarint) {
		r.offset++
		return uint64(r.data[offset])
	}
	if offset+8 <= uint(len(r.data)) {
		// A varint of up to eight bytes needs no branch on its length.
		word := binary.LittleEndian.Uint64(r.data[offset : offset+8])
		ends := ^word & continuationBits
		word &= (ends ^ (ends - 1)) &^ continuationBits
		word = word&0x007f007f007f007f | word&0x7f007f007f007f00>>1
		word = word&0x00003fff00003fff | word&0x3fff00003fff0000>>2
		word = word&0x000000000fffffff | word&0x0fffffff00000000>>4
		if ends != 0 && word <= limit {
			r.offset = offset + uint(bits.TrailingZeros64(ends))/8 + 1
			return word
		}
	}
	return r.readLongVarint(name, limit)
}

// readLongVarint is ReadBounded for any input.
func (r *Reader) readLongVarint(name string, limit uint64) uint64 {
	value, length := binary.Uvarint(r.getUnread())
	switch {
	case length <= 0:
		r.Fail("varint is truncated or exceeds 64 bits")
		return 0
	case value > limit:
		return r.failLimit(name, value, limit)
	}
	r.offset += uint(length)
	return value
}

// ReadUvarint32 reads a varint that fits 32 bits.
func (r *Reader) ReadUvarint32() uint32 { return uint32(r.ReadBounded("uint32", math.MaxUint32)) }

// ReadSize reads a varint that is a non-negative int64.
func (r *Reader) ReadSize() int64 { return int64(r.ReadBounded("size", math.MaxInt64)) }

// ReadCount reads the length of a list. Every element takes at least one byte, so the input bounds
// the memory that a decoder allocates.
func (r *Reader) ReadCount(name string, limit int) int {
	return int(r.ReadBounded(name, uint64(min(limit, r.Len()))))
}

// AppendBytes appends value with its length.
func AppendBytes(buffer, value []byte) []byte {
	return append(AppendUvarint(buffer, uint64(len(value))), value...)
}

// ReadBytes reverses AppendBytes and AppendString. The result aliases the buffer.
func (r *Reader) ReadBytes(limit int) []byte {
	if offset := r.offset; offset < uint(len(r.data)) {
		length := uint(r.data[offset])
		if end := offset + 1 + length; length <= min(uint(limit), maxOneByteVarint) && end <= uint(len(r.data)) {
			r.offset = end
			return r.data[offset+1 : end : end]
		}
	}
	return r.ReadRaw(int(r.ReadBounded("byte_length", uint64(limit))))
}

// AppendString appends value with its length.
func AppendString(buffer []byte, value string) []byte {
	return append(AppendUvarint(buffer, uint64(len(value))), value...)
}

// ReadString reverses AppendString. The result is a copy.
func (r *Reader) ReadString(limit int) string { return string(r.ReadBytes(limit)) }

// SkipByte consumes the next byte and returns true if it equals value.
func (r *Reader) SkipByte(value byte) bool {
	isNext := r.offset < uint(len(r.data)) && r.data[r.offset] == value
	if isNext {
		r.offset++
	}
	return isNext
}

// PackFlags sets bit i if flags[i] is true.
func PackFlags(flags ...bool) (packed byte) {
	for i, flag := range flags {
		if flag {
			packed |= 1 << i
		}
	}
	return packed
}

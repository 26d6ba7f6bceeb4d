package transfer

import (
	"io"
	"math"

	"github.com/minio/crc64nvme"

	"ecstore/internal/base/buffer"
)

// MaxUnbudgetedDocument is the length up to which a Document is in memory without being pinned.
const MaxUnbudgetedDocument = relayLength

// Document holds a request or response body of unknown length while a client sends or reads it: in
// pinned memory, or else in a spool.
type Document struct {
	account Account
	// The content is in data, of which pinnedSize bytes are pinned, unless spool is not nil.
	data       []byte
	pinnedSize int
	spool      *spool
}

// NewDocument returns an empty Document, which the caller must close.
func (a Account) NewDocument() *Document { return &Document{account: a} }

// Write appends data.
func (d *Document) Write(data []byte) (_ int, err error) {
	if d.spool == nil && d.ensureCapacity(len(d.data)+len(data)) {
		d.data = append(d.data, data...)
		return len(data), nil
	}
	if d.spool == nil {
		d.spool, err = openSpool(d.account, math.MaxInt64)
		if err == nil {
			err = d.spool.appendContent(d.data)
		}
		d.releaseMemory()
	}
	if err == nil {
		err = d.spool.appendContent(data)
	}
	if err != nil {
		return 0, err
	}
	return len(data), nil
}

func (d *Document) ensureCapacity(length int) bool {
	if length <= cap(d.data) {
		return true
	}
	capacity, pinnedSize := max(length, 2*cap(d.data)), 0
	if length <= MaxUnbudgetedDocument {
		capacity = min(capacity, MaxUnbudgetedDocument)
	} else {
		pinnedSize = capacity
		if !d.account.pin(pinnedSize) {
			return false
		}
	}
	grown := append(buffer.Get(capacity)[:0], d.data...)
	d.releaseMemory()
	d.data, d.pinnedSize = grown, pinnedSize
	return true
}

func (d *Document) releaseMemory() {
	buffer.Put(d.data)
	if d.pinnedSize > 0 {
		d.account.Unpin(d.pinnedSize)
	}
	d.data, d.pinnedSize = nil, 0
}

// GetLength returns the number of bytes written.
func (d *Document) GetLength() int64 {
	if d.spool != nil {
		return d.spool.length
	}
	return int64(len(d.data))
}

// CopyTo writes the content to destination, with one call if it is in memory.
func (d *Document) CopyTo(destination io.Writer) error {
	if d.spool != nil {
		return d.spool.WriteRange(destination, 0, d.spool.length)
	}
	_, err := destination.Write(d.data)
	return err
}

// Close frees the content.
func (d *Document) Close() {
	d.releaseMemory()
	if d.spool != nil {
		d.spool.Close()
	}
}

func (s *spool) appendContent(data []byte) error {
	if _, err := s.file.WriteAt(data, s.length); err != nil {
		return wrapSpoolError(err)
	}
	for len(data) > 0 {
		blockIndex, blockOffset := s.length/relayLength, int(s.length%relayLength)
		if blockOffset == 0 {
			s.checksums = append(s.checksums, 0)
		}
		count := min(len(data), relayLength-blockOffset)
		s.checksums[blockIndex] = crc64nvme.Update(s.checksums[blockIndex], data[:count])
		s.length, data = s.length+int64(count), data[count:]
	}
	return nil
}

// MemoryPermit is the working memory of a request, which must be released before the request waits for
// its client. The zero Reservation holds nothing.
type MemoryPermit struct {
	account Account
	size    int
}

// NewReservation waits for size bytes, and fails with object.ErrOverloaded if they stay in use.
func (a Account) NewReservation(size int) (MemoryPermit, error) {
	if err := a.reserve(size, false); err != nil {
		return MemoryPermit{}, err
	}
	return MemoryPermit{a, size}, nil
}

// Release may be called more than once.
func (r *MemoryPermit) Release() {
	// A size of 0 is charged too.
	if r.account.budget != nil {
		r.account.release(r.size)
		*r = MemoryPermit{}
	}
}

package transfer

import (
	"fmt"
	"io"

	"github.com/minio/crc64nvme"

	"ecstore/internal/buffer"
	"ecstore/internal/erasure"
	"ecstore/internal/protocol"
)

// stripesPerPiece makes a typical 2 MB layer one message and one disk record per fragment.
const stripesPerPiece = 4

// Encoder turns a body into consecutive pieces of its 14 fragments. It is the coordinator.Attacher
// of the Runs that land them.
type Encoder struct {
	budget *Budget
	body   io.Reader
	layout erasure.Layout
	// next is the first stripe of the next piece, if more.
	next erasure.Stripe
	more bool

	// Checksum is the CRC64NVME of the bytes read so far.
	Checksum uint64
	memory   []byte
	// data holds one stripe of the body, and fragments the current piece, from offset.
	data      []byte
	fragments erasure.Chunks
	offset    int64
}

// Open reserves the buffers for a body with the given layout. If it succeeds, Close must follow.
func (e *Encoder) Open(budget *Budget, layout erasure.Layout, body io.Reader) error {
	first := layout.GetFirstStripe()
	pieceLength := int(min(layout.GetFragmentSize(), stripesPerPiece*int64(first.GetStoredLength())))
	size := first.Length + protocol.SlotCount*pieceLength
	if err := budget.reserve(size); err != nil {
		return err
	}
	*e = Encoder{budget: budget, body: body, layout: layout, next: first, more: true, memory: buffer.Get(size)}
	e.data = e.memory[:first.Length]
	for index := range e.fragments {
		e.fragments[index] = e.memory[first.Length+index*pieceLength:][:0:pieceLength]
	}
	return nil
}

// Close frees the buffers.
func (e *Encoder) Close() {
	e.budget.release(len(e.memory))
	buffer.Put(e.memory)
	*e = Encoder{}
}

// HasMore reports whether another piece follows the current one.
func (e *Encoder) HasMore() bool { return e.more }

// GetLastStripe returns the bytes read last, which are the whole of an inline object.
func (e *Encoder) GetLastStripe() []byte { return e.data }

// EncodePiece reads and encodes the next piece. It returns the body's own error, wrapped.
func (e *Encoder) EncodePiece() error {
	e.offset = e.next.FragmentOffset
	for index := range e.fragments {
		e.fragments[index] = e.fragments[index][:0]
	}
	for count := 0; count < stripesPerPiece && e.more; count++ {
		e.data = e.data[:e.next.Length]
		if _, err := io.ReadFull(e.body, e.data); err != nil {
			if err == io.EOF {
				err = io.ErrUnexpectedEOF
			}
			return fmt.Errorf("reading the body at offset %d: %w", e.next.ObjectOffset, err)
		}
		e.Checksum = crc64nvme.Update(e.Checksum, e.data)
		e.next.Encode(&e.fragments, e.data)
		e.next, e.more = e.layout.GetNextStripe(e.next)
	}
	return nil
}

// Attach implements coordinator.Attacher.
func (e *Encoder) Attach(request *protocol.Request) {
	if request.Kind == protocol.RequestLand {
		upload := &request.Fragment
		upload.Offset, upload.Data, upload.More = e.offset, e.fragments[upload.Index], e.more
	}
}

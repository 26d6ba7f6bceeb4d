package transfer

import (
	"fmt"
	"io"

	"github.com/minio/crc64nvme"

	"ecstore/internal/base/buffer"
	"ecstore/internal/erasure"
	"ecstore/internal/protocol"
)

// stripesPerPiece makes a typical 2 MB layer one message and one disk record per fragment.
const stripesPerPiece = 4

// Encoder turns a body into consecutive pieces of its 14 fragments. It is the coordinator.Attacher
// of the Runs that land them.
type Encoder struct {
	account Account
	body    io.Reader
	layout  erasure.Layout
	// next is the first stripe of the next piece, if more.
	next erasure.Stripe
	more bool
	// repeatsPiece and endsWithEmptyPiece are the effects of RepeatPiece that EncodePiece has yet to apply.
	repeatsPiece, endsWithEmptyPiece bool

	// Checksum is the CRC64NVME of the bytes read so far.
	Checksum      uint64
	encodedLength int64
	// slowSlots holds the slots that the upload has given up as slow. LandLeadingPieces hands their fragments off.
	slowSlots protocol.SlotSet
	// WaitsForSlowSlots keeps slowSlots empty, for an upload that cannot Rewind.
	WaitsForSlowSlots bool
	// pipeline is nil unless it has sent every piece before the current one.
	pipeline *pipeline
	// rewoundBodies holds the readers that Rewind has prepended to body.
	rewoundBodies []*io.PipeReader

	spool  *spool
	memory []byte
	// data holds one stripe of the body, and fragments the current piece, from offset.
	data      []byte
	fragments erasure.Chunks
	offset    int64
}

// Open prepares e for a body with the given layout. Close must follow.
func (e *Encoder) Open(account Account, layout erasure.Layout, body io.Reader) {
	*e = Encoder{account: account, body: body, layout: layout, next: layout.GetFirstStripe(), more: true}
}

// Close frees the buffers.
func (e *Encoder) Close() {
	e.releaseMemory()
	if e.spool != nil {
		e.spool.Close()
	}
	for _, reader := range e.rewoundBodies {
		reader.Close()
	}
	*e = Encoder{}
}

func (e *Encoder) reserveMemory(hasProgress bool) error {
	// e.next may be the short last stripe of a part, which longer ones follow.
	longest := e.layout.GetFirstStripe()
	pieceLength := int(min(e.layout.GetFragmentSize(), stripesPerPiece*int64(longest.GetStoredLength())))
	size := longest.Length + protocol.SlotCount*pieceLength
	if err := e.account.reserve(size, hasProgress); err != nil {
		return err
	}
	e.memory = buffer.Get(size)
	fragmentBytes := size - longest.Length
	e.fragments, e.data = erasure.SplitChunks(e.memory[:fragmentBytes]), e.memory[fragmentBytes:]
	return nil
}

func (e *Encoder) releaseMemory() {
	if e.memory != nil {
		e.account.release(len(e.memory))
		buffer.Put(e.memory)
		e.memory, e.data, e.fragments = nil, nil, erasure.Chunks{}
	}
}

// HasMore reports whether another piece follows the current one.
func (e *Encoder) HasMore() bool { return e.more }

// GetPieceLength returns the length of the current piece of each fragment.
func (e *Encoder) GetPieceLength() int { return len(e.fragments[0]) }

// GetLastStripe returns the bytes read last, which are the whole of an inline object.
func (e *Encoder) GetLastStripe() []byte { return e.data }

// RepeatPiece returns e to the start of a body of one piece. With endsWithEmptyPiece, that becomes a leading piece,
// which has no deadline while the servers make progress.
func (e *Encoder) RepeatPiece(endsWithEmptyPiece bool) {
	e.repeatsPiece, e.endsWithEmptyPiece, e.more = true, endsWithEmptyPiece, endsWithEmptyPiece
}

// EncodePiece reads and encodes the next piece. It returns the body's own error, wrapped.
func (e *Encoder) EncodePiece() error {
	if e.repeatsPiece {
		e.repeatsPiece = false
		return nil
	} else if e.endsWithEmptyPiece {
		e.offset, e.endsWithEmptyPiece, e.more = e.layout.GetFragmentSize(), false, false
		return e.encodeFrom(nil)
	}
	e.offset = e.next.FragmentOffset
	if e.memory == nil {
		if err := e.reserveMemory(false); err != nil {
			return err
		}
	}
	if !e.account.pin(len(e.memory)) {
		return e.encodeThroughSpool()
	}
	defer e.account.Unpin(len(e.memory))
	return e.encodeFrom(e.body)
}

// encodeThroughSpool holds no reserved memory while it waits for the body.
func (e *Encoder) encodeThroughSpool() (err error) {
	e.releaseMemory()
	if e.spool == nil {
		if e.spool, err = openSpool(e.account, protocol.DataFragmentCount*e.layout.GetFragmentSize()); err != nil {
			return err
		}
	}
	var length int64
	for count, stripe, exists := 0, e.next, true; count < stripesPerPiece && exists; count++ {
		length += int64(stripe.Length)
		stripe, exists = e.layout.GetNextStripe(stripe)
	}
	if err := e.spool.replaceContent(e.body, e.next.ObjectOffset, length); err != nil {
		return err
	}
	if err := e.reserveMemory(true); err != nil {
		return err
	}
	return e.encodeFrom(e.spool)
}

func (e *Encoder) encodeFrom(source io.Reader) error {
	for index := range e.fragments {
		e.fragments[index] = e.fragments[index][:0]
	}
	for count := 0; count < stripesPerPiece && e.more; count++ {
		e.data = e.data[:e.next.Length]
		if err := readBody(source, e.data, e.next.ObjectOffset); err != nil {
			return err
		}
		e.Checksum = crc64nvme.Update(e.Checksum, e.data)
		e.encodedLength += int64(len(e.data))
		e.next.Encode(&e.fragments, e.data)
		e.next, e.more = e.layout.GetNextStripe(e.next)
	}
	return nil
}

// readBody fills data with the bytes at objectOffset.
func readBody(body io.Reader, data []byte, objectOffset int64) error {
	_, err := io.ReadFull(body, data)
	if err == io.EOF {
		err = io.ErrUnexpectedEOF
	}
	if err != nil {
		return fmt.Errorf("reading the body at offset %d: %w", objectOffset, err)
	}
	return nil
}

// Attach implements coordinator.Attacher.
func (e *Encoder) Attach(request *protocol.Request) {
	if request.Kind == protocol.RequestLand {
		upload := &request.Fragment
		upload.Offset, upload.Data, upload.More = e.offset, e.fragments[upload.Index], e.more
		if upload.HasCopy {
			upload.Data = e.memory[:protocol.DataFragmentCount*len(upload.Data)]
		}
	}
}

package transfer

import (
	"fmt"
	"io"

	"github.com/minio/crc64nvme"

	"ecstore/internal/base/buffer"
	"ecstore/internal/coordinator"
	"ecstore/internal/erasure"
	"ecstore/internal/protocol"
	"ecstore/internal/rpc"
	"ecstore/internal/rpc/wire"
)

// Encoder turns a body into consecutive pieces of its 14 fragments. It is the coordinator.Attacher
// of the Runs that land them.
//
// It reads one block at a time, or several short ones, directly to the positions of their chunks. A piece is some or all of
// their stripes. If memory is scarce, the blocks are in a spool and only the piece is in memory.
type Encoder struct {
	account Account
	body    io.Reader
	layout  erasure.Layout
	// blocks is what was read last. It is zero at the start of the body.
	blocks    erasure.Span
	isSpooled bool
	// The current piece is at offset in each of its fragments. It ends before the stripe with the index pieceEnd in blocks.
	fragments erasure.Chunks
	offset    int64
	pieceEnd  int
	// maxPieceStripes bounds the next piece.
	maxPieceStripes int
	// more says that another piece follows, and endsWithEmptyPiece that an empty one follows those with the body.
	more, endsWithEmptyPiece bool
	// drainsPieces makes the empty piece wait for the acknowledgements of all others.
	drainsPieces bool

	// Checksum is the CRC64NVME of the bytes read so far.
	Checksum uint64
	// slowSlots holds the slots that the upload has given up as slow. LandLeadingPieces hands their fragments off.
	slowSlots protocol.SlotSet
	// WaitsForSlowSlots keeps slowSlots empty, for an upload that cannot Rewind.
	WaitsForSlowSlots bool
	// pipeline is nil unless it has sent every piece before the current one.
	pipeline *pipeline
	// rewoundBodies holds the readers that Rewind has prepended to body.
	rewoundBodies []*io.PipeReader

	digest digester

	spool *spool
	// reservedSize is the memory for the stored runs of inMemory, which is blocks or, if that isSpooled, the piece.
	reservedSize int
	inMemory     erasure.Span
	// runs has a buffer for each of them, which is allocated at its first use and never changed once the transport or digest shares it.
	runs [protocol.SlotCount]*buffer.Shared
	// For a body of one stripe, inlineMemory replaces runs. It has the 14 fragments, and then the body, which is inline.
	inlineMemory, inline []byte
	// encodedEnd is the index in blocks of the first stripe that has no parity yet.
	encodedEnd int
}

// Open prepares e for a body with the given layout. Close must follow.
func (e *Encoder) Open(account Account, layout erasure.Layout, body io.Reader) {
	*e = Encoder{account: account, body: body, layout: layout, more: true, maxPieceStripes: maxShortStripes}
}

// SetDigest precedes the first piece. hash gets each byte of the body once, and has them all after AwaitDigest.
func (e *Encoder) SetDigest(hash io.Writer) { e.digest.hash = hash }

// AwaitDigest returns once the hash has the bytes that were read.
func (e *Encoder) AwaitDigest() { e.digest.awaitQueue() }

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

// LimitPieces lets the following pieces be as long as the links to the servers of key allow. A run that arrives in one piece is
// contiguous on its disk.
func (e *Encoder) LimitPieces(cluster *coordinator.Cluster, key string) {
	if e.layout.HasLongBlocks() {
		length := min(cluster.GetPieceLimit(key), e.account.budget.getMaxPieceLength())
		e.maxPieceStripes = max(length/erasure.MaxChunkLength, maxShortStripes)
	}
}

// HasMore reports whether another piece follows the current one.
func (e *Encoder) HasMore() bool { return e.more }

// GetPieceLength returns the length of the current piece of each fragment.
func (e *Encoder) GetPieceLength() int { return len(e.fragments[0]) }

// GetLastStripe returns the whole of an inline object.
func (e *Encoder) GetLastStripe() []byte { return e.inline }

// RepeatPiece returns e to the start of a body that was one piece. With endsWithEmptyPiece, all its bytes are in leading pieces,
// which have no deadline while the servers make progress.
func (e *Encoder) RepeatPiece(endsWithEmptyPiece bool) {
	e.pieceEnd, e.endsWithEmptyPiece, e.drainsPieces, e.more = 0, endsWithEmptyPiece, true, true
}

// EncodePiece reads and encodes the next piece. It returns the body's own error, wrapped.
func (e *Encoder) EncodePiece() error {
	if e.pieceEnd == e.blocks.StripeCount {
		if e.hasReadBody() {
			e.offset, e.fragments, e.more, e.endsWithEmptyPiece = e.layout.GetFragmentSize(), erasure.Chunks{}, false, false
			return nil
		}
		if err := e.readBlocks(); err != nil {
			return err
		}
	}
	piece := e.blocks.GetSubspan(e.pieceEnd, e.pieceEnd+e.maxPieceStripes)
	if e.isSpooled {
		if err := e.loadSpooledPiece(&piece); err != nil {
			return err
		}
	}
	for index := range protocol.AllSlots.All() {
		e.fragments[index] = e.getStoredRun(index)[piece.FragmentOffset-e.inMemory.FragmentOffset:][:piece.GetStoredLength()]
	}
	e.offset, e.pieceEnd = piece.FragmentOffset, e.pieceEnd+piece.StripeCount
	if e.pieceEnd > e.encodedEnd {
		piece.EncodeRuns(&e.fragments)
		e.encodedEnd = e.pieceEnd
	}
	hasMoreBytes := e.pieceEnd < e.blocks.StripeCount || !e.hasReadBody()
	// The last piece waits for the digest, and shares its deadline with the commit, so it is never a long one.
	e.endsWithEmptyPiece = e.endsWithEmptyPiece || !hasMoreBytes && piece.StripeCount > maxShortStripes
	e.more = hasMoreBytes || e.endsWithEmptyPiece
	return nil
}

func (e *Encoder) hasReadBody() bool {
	return e.blocks.FragmentOffset+int64(e.blocks.GetStoredLength()) == e.layout.GetFragmentSize()
}

// readBlocks replaces e.blocks by its successor.
func (e *Encoder) readBlocks() error {
	first := e.layout.GetFirstStripe()
	if e.blocks.StripeCount > 0 {
		first, _ = e.layout.GetNextStripe(e.blocks.GetStripe(e.blocks.StripeCount - 1))
	}
	e.blocks, e.pieceEnd, e.isSpooled = e.layout.GetBlocks(first, maxShortStripes), 0, false
	isReserved, err := e.reserveBlocks()
	if err != nil {
		return err
	}
	if !isReserved || !e.account.pin(e.reservedSize) {
		return e.spoolBlocks()
	}
	defer e.account.Unpin(e.reservedSize)
	return e.fillRuns(&e.blocks, 0, func(data []byte, offset int) error {
		return readBody((*checksummedBody)(e), data, e.blocks.ObjectOffset+int64(offset))
	})
}

// reserveBlocks reports whether reservedSize suffices for e.blocks. A long block takes only spare memory, and keeps it only while
// that is plentiful, since a few of them would leave none for other transfers.
func (e *Encoder) reserveBlocks() (isReserved bool, _ error) {
	size := e.getMemorySize(&e.blocks)
	if size <= e.reservedSize && (e.reservedSize <= maxShortMemory || !e.account.budget.IsUnderPressure()) {
		return true, nil
	}
	e.releaseMemory()
	if size <= maxShortMemory {
		return true, e.reserveMemory(size, e.blocks.FragmentOffset > 0)
	}
	isReserved = e.account.reserveSpare(size)
	if isReserved {
		e.reservedSize = size
	}
	return isReserved, nil
}

// maxShortMemory is the memory of maxShortStripes stripes.
const maxShortMemory = protocol.SlotCount * maxShortStripes * (erasure.MaxChunkLength + erasure.ChecksumLength)

// spoolBlocks holds no reserved memory while it waits for the body.
func (e *Encoder) spoolBlocks() (err error) {
	e.releaseMemory()
	if e.spool == nil {
		if e.spool, err = openSpool(e.account, protocol.DataFragmentCount*e.layout.GetFragmentSize()); err != nil {
			return err
		}
	}
	e.isSpooled = true
	body := &digestedBody{(*checksummedBody)(e), &e.digest, e.blocks.ObjectOffset}
	return e.spool.replaceContent(body, e.blocks.ObjectOffset, int64(e.blocks.Length))
}

// loadSpooledPiece gives up the memory of the previous piece, so that uploads take turns.
func (e *Encoder) loadSpooledPiece(piece *erasure.Span) error {
	e.releaseMemory()
	if err := e.reserveMemory(e.getMemorySize(piece), true); err != nil {
		return err
	}
	return e.fillRuns(piece, e.pieceEnd, func(data []byte, offset int) error { return e.spool.readRange(data, int64(offset)) })
}

// fillRuns makes span, which begins with the stripe firstStripe of e.blocks, inMemory. read gets ascending offsets in e.blocks.
func (e *Encoder) fillRuns(span *erasure.Span, firstStripe int, read func(data []byte, offset int) error) error {
	e.releaseRuns()
	e.inMemory, e.encodedEnd = *span, firstStripe
	if e.isInline() {
		return e.fillInlineRuns(read)
	}
	// unhashed is the consecutive chunks of one run that e.digest has not been given.
	var unhashed digestItem
	for chunk := range e.blocks.DataChunks() {
		stripeIndex := chunk.StripeIndex - firstStripe
		if stripeIndex < 0 || stripeIndex >= span.StripeCount {
			continue
		}
		stored := e.getStoredRun(chunk.Index)[stripeIndex*(erasure.MaxChunkLength+erasure.ChecksumLength):]
		clear(stored[chunk.Length:][:chunk.PaddingLength])
		if err := read(stored[:chunk.Length], chunk.Offset); err != nil {
			return err
		}
		if unhashed.owner == nil {
			unhashed = digestItem{owner: e.runs[chunk.Index], storedRun: stored}
		}
		unhashed.length += chunk.Length
		if chunk.EndsRun && !e.isSpooled {
			e.digest.enqueueItem(span.ObjectOffset+int64(chunk.Offset+chunk.Length-unhashed.length), unhashed, protocol.DataFragmentCount)
			unhashed = digestItem{}
		}
	}
	return nil
}

// fillInlineRuns reads the body at once, which costs less than ten short reads, and keeps it for the proxy's cache.
func (e *Encoder) fillInlineRuns(read func(data []byte, offset int) error) error {
	e.inlineMemory = buffer.Get(e.reservedSize)
	e.inline = e.inlineMemory[protocol.SlotCount*e.blocks.GetStoredLength():][:e.blocks.Length]
	if err := read(e.inline, 0); err != nil {
		return err
	}
	e.digest.writeBytes(0, e.inline)
	for chunk := range e.blocks.DataChunks() {
		stored := e.getStoredRun(chunk.Index)
		clear(stored[copy(stored[:chunk.Length], e.inline[chunk.Offset:]):][:chunk.PaddingLength])
	}
	return nil
}

func (e *Encoder) isInline() bool {
	return e.blocks.StripeCount == 1 && e.blocks.FragmentOffset == 0 && e.hasReadBody()
}

// getStoredRun returns the memory for the run that fragment index has of e.inMemory.
func (e *Encoder) getStoredRun(index protocol.Slot) []byte {
	length := e.inMemory.GetStoredLength()
	if e.inlineMemory != nil {
		return e.inlineMemory[int(index)*length:][:length]
	}
	if e.runs[index] == nil {
		e.runs[index] = buffer.WrapShared(buffer.Get(length))
	}
	return e.runs[index].GetBytes()
}

func (e *Encoder) getMemorySize(span *erasure.Span) int {
	size := protocol.SlotCount * span.GetStoredLength()
	if e.isInline() {
		size += span.Length
	}
	return size
}

func (e *Encoder) reserveMemory(size int, hasProgress bool) error {
	err := e.account.reserve(size, hasProgress)
	if err == nil {
		e.reservedSize = size
	}
	return err
}

func (e *Encoder) releaseMemory() {
	e.digest.awaitQueue()
	if e.reservedSize > 0 {
		e.releaseRuns()
		e.account.release(e.reservedSize)
		e.reservedSize = 0
	}
}

// releaseRuns also drops the current piece, because the budget no longer counts the buffers that it would keep from the collector.
func (e *Encoder) releaseRuns() {
	e.fragments = erasure.Chunks{}
	if e.inlineMemory != nil {
		buffer.Put(e.inlineMemory)
		e.inlineMemory, e.inline = nil, nil
	}
	for index, run := range &e.runs {
		if run != nil {
			run.Release()
			e.runs[index] = nil
		}
	}
}

// digestedBody passes what it reads, from offset on, to digest.
type digestedBody struct {
	body   io.Reader
	digest *digester
	offset int64
}

func (b *digestedBody) Read(data []byte) (int, error) {
	count, err := b.body.Read(data)
	b.digest.writeBytes(b.offset, data[:count])
	b.offset += int64(count)
	return count, err
}

// checksummedBody reads the body of an Encoder, and updates its Checksum.
type checksummedBody Encoder

func (b *checksummedBody) Read(data []byte) (int, error) {
	count, err := b.body.Read(data)
	b.Checksum = crc64nvme.Update(b.Checksum, data[:count])
	return count, err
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
			upload.Data = e.inlineMemory[:protocol.DataFragmentCount*len(upload.Data)]
		}
	}
}

// AttachPiece implements coordinator.PieceAttacher. A queue would hold more memory than it is charged for with a part of a run.
func (e *Encoder) AttachPiece(prefix []byte, land *protocol.Request) *rpc.Attachment {
	index, data := land.Fragment.Index, land.Fragment.Data
	if len(data) < rpc.MinAttachmentSize || len(data) != len(e.runs[index].GetBytes()) {
		return nil
	}
	attachment := &rpc.Attachment{Data: data, Owner: e.runs[index], Checksum: e.inMemory.DeriveChecksum(0, index, data)}
	attachment.Prefix, attachment.Suffix = wire.SplitLand(prefix, land)
	return attachment
}

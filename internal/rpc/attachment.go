package rpc

import (
	"encoding/binary"
	"hash/crc32"
	"unsafe"

	"ecstore/internal/base/buffer"
	"ecstore/internal/base/crc"
)

// MinAttachmentSize is the length of Attachment.Data from which an Attachment costs less than a copy.
const MinAttachmentSize = minAttachSize

// Attachment is an Encoder for the payload Prefix, Data, Suffix. The transport neither copies nor reads Data before it
// writes it to the socket, except in a ReplyBatch and on a connection that is being established.
type Attachment struct {
	Prefix, Suffix []byte
	// Data is in Owner, of which the transport takes a reference of its own. It must not be much shorter, because a queue is charged only for Data.
	Data  []byte
	Owner *buffer.Shared
	// Checksum is the CRC32C of Data. If it is wrong, the receiver closes the connection.
	Checksum uint32
}

// AppendTo implements Encoder.
func (a *Attachment) AppendTo(destination []byte) []byte {
	return append(append(append(destination, a.Prefix...), a.Data...), a.Suffix...)
}

func (a *Attachment) getSize() int { return len(a.Prefix) + len(a.Data) + len(a.Suffix) }

// encodeDraft returns a frame that refers to a, and so must be queued before the caller of the transport continues.
func (a *Attachment) encodeDraft() pendingFrame {
	checksum := crc.Castagnoli.Combine(uint64(crc32.Checksum(a.Prefix, castagnoliTable)), uint64(a.Checksum), int64(len(a.Data)))
	head := append(buffer.Get(headerSize + len(a.Prefix))[:headerSize], a.Prefix...)
	return pendingFrame{data: head, payloadChecksum: crc32.Update(uint32(checksum), castagnoliTable, a.Suffix), attachment: a}
}

// finishHead returns the header and the prefix of a frame with an attachment.
func (d pendingFrame) finishHead(kind frameKind, callID uint64) []byte {
	writeSizedHeader(d.data, kind, callID, d.attachment.getSize())
	binary.LittleEndian.PutUint32(d.data[checksumOffset:], crc32.Update(d.payloadChecksum, castagnoliTable, d.data[:checksumOffset]))
	return d.data
}

// flattenFrame is finishFrame for a frame with an attachment.
func (d pendingFrame) flattenFrame(kind frameKind, callID uint64) []byte {
	frameData := append(buffer.Grow(d.finishHead(kind, callID), len(d.attachment.Data)+len(d.attachment.Suffix)), d.attachment.Data...)
	return append(frameData, d.attachment.Suffix...)
}

// borrowedChunk is a chunk of a link that is not a pooled buffer of its own.
type borrowedChunk struct {
	start *byte
	owner *buffer.Shared
}

// enqueueAttachmentLocked is enqueueLocked for a frame with an attachment.
func (l *link) enqueueAttachmentLocked(draft pendingFrame, kind frameKind, callID uint64) {
	// Before the handshake has ended, absorbConnection may move the frames, and needs each in one chunk.
	if l.socket == nil || l.isClosed {
		l.attachChunkLocked(draft.flattenFrame(kind, callID))
		return
	}
	a := draft.attachment
	l.attachChunkLocked(draft.finishHead(kind, callID))
	l.queue, l.borrowedQueue = append(l.queue, a.Data), append(l.borrowedQueue, borrowedChunk{unsafe.SliceData(a.Data), a.Owner.Retain(1)})
	if len(a.Suffix) > 0 {
		l.queue = append(l.queue, append(buffer.Get(len(a.Suffix))[:0], a.Suffix...))
	}
	l.queuedSize.Add(int64(len(a.Data) + len(a.Suffix)))
}

// releaseChunk frees the first chunk of the batch that the writer has not freed yet.
func (l *link) releaseChunk(chunk []byte) {
	if len(l.borrowedBatch) == 0 || l.borrowedBatch[0].start != unsafe.SliceData(chunk) {
		buffer.Put(chunk)
		return
	}
	l.borrowedBatch[0].owner.Release()
	l.borrowedBatch[0] = borrowedChunk{}
	l.borrowedBatch = l.borrowedBatch[1:]
}

// ChecksumReceiver is a Receiver that can verify a long payload by what the transport has computed, without reading it again.
type ChecksumReceiver interface {
	Receiver
	// ReceiveWithChecksum replaces Receive for some successful calls.
	ReceiveWithChecksum(token uint32, payload []byte, checksum PayloadChecksum)
}

// PayloadChecksum stands for the CRC32C of a payload as it is in memory.
type PayloadChecksum struct{ frame *frame }

// Equals reports whether checksum is that CRC32C. It may be called until ReceiveWithChecksum returns.
func (c PayloadChecksum) Equals(checksum uint32) bool {
	var header [checksumOffset]byte
	writeSizedHeader(header[:], c.frame.kind, c.frame.callID, len(c.frame.payload))
	return crc32.Update(checksum, castagnoliTable, header[:]) == c.frame.ownChecksum
}

// deliverReply calls the receiver of a reply that is no BatchReceiver.
func deliverReply(reply *receivedReply) {
	if receiver, acceptsChecksum := reply.receiver.(ChecksumReceiver); acceptsChecksum && reply.ownChecksum != 0 && reply.kind == kindReply {
		receiver.ReceiveWithChecksum(reply.token, reply.payload, PayloadChecksum{&reply.frame})
	} else {
		reply.receiver.Receive(reply.token, reply.payload, replyErrors[reply.kind])
	}
}

package rpc

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"time"
	"unsafe"

	"ecstore/internal/base/buffer"
)

// Frame header layout. The checksum covers the payload and then the rest of
// the header, so that a large payload is checksummed before the lock that assigns
// the call id is taken.
const (
	sizeOffset     = 0 // 24 bits
	kindOffset     = 3
	callIDOffset   = 4
	checksumOffset = 12
	headerSize     = 16
)

// Consecutive frames may form a group with one checksum, which is in the last frame and
// first covers all bytes of the others. The first frame then has groupFlag in its kind, and the offset of the last
// instead of a checksum. Any other frame is a group of one.
const groupFlag = 0x80

type frameKind uint8

const (
	kindRequest frameKind = iota + 1
	kindNotification
	kindReply
	// The following kinds have no payload and replace a reply that the server discarded.
	kindReplyTooLarge
	kindReplyQueueFull
	// kindChannelClosed says that the Server of the frame's channel has stopped.
	kindChannelClosed
)

// channelID selects one boot of one Server of a Host. It is the top of a call id.
type channelID uint16

// dialedChannel stands for the Server that accepted the connection.
const dialedChannel channelID = 0

const channelShift = 48

// The 4 bits below the channelID are the milliseconds for which the reply to a
// change may wait to share a write. From wire version 4 on, a reply has the server's utilization there, in sixteenths.
const (
	replyDelayShift = channelShift - 4
	replyDelayMask  = 0xf
	maxReplyDelay   = replyDelayMask * time.Millisecond
)

func encodeReplyDelay(delay time.Duration) uint64 {
	return uint64(min(delay, maxReplyDelay)/time.Millisecond) << replyDelayShift
}

func decodeReplyDelay(callID uint64) time.Duration {
	return time.Duration(callID>>replyDelayShift&replyDelayMask) * time.Millisecond
}

func replaceReplyDelay(callID uint64, utilization float64) uint64 {
	return callID&^(replyDelayMask<<replyDelayShift) | uint64(min(int(utilization*(replyDelayMask+1)), replyDelayMask))<<replyDelayShift
}

func decodeUtilization(callID uint64) float64 {
	return float64(callID>>replyDelayShift&replyDelayMask) / (replyDelayMask + 1)
}

func getChannelID(callID uint64) channelID { return channelID(callID >> channelShift) }

func (id channelID) tagCallID(callID uint64) uint64 { return uint64(id)<<channelShift | callID }

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// frame is a decoded message. payload aliases the read buffer.
type frame struct {
	kind frameKind
	// ownChecksum is the checksum of a frame of at least minAttachSize bytes that is a group of its own, and otherwise 0.
	ownChecksum uint32
	callID      uint64
	payload     []byte
}

// pendingFrame is an encoded payload after an unwritten header.
type pendingFrame struct {
	data []byte
	// payloadChecksum is valid from minAttachSize bytes of data on.
	payloadChecksum uint32
	// With an attachment, data ends with its prefix, and payloadChecksum is always valid.
	attachment *Attachment
}

// appendDraft appends an unwritten header and the payload of encoder, which may be nil.
func appendDraft(destination []byte, encoder Encoder) ([]byte, error) {
	payloadOffset := len(destination) + headerSize
	destination = append(destination, make([]byte, headerSize)...)
	if encoder != nil {
		destination = encoder.AppendTo(destination)
	}
	if size := len(destination) - payloadOffset; size > MaxMessageSize {
		return destination, fmt.Errorf("%w: size=%d exceeds limit=%d", ErrMessageTooLarge, size, MaxMessageSize)
	}
	return destination, nil
}

// appendPooledDraft is appendDraft for a pooled buffer, which it recycles if the result is another.
func appendPooledDraft(destination []byte, encoder Encoder) ([]byte, error) {
	data, err := appendDraft(destination, encoder)
	if unsafe.SliceData(data) != unsafe.SliceData(destination) {
		buffer.Put(destination)
	}
	return data, err
}

// frameList holds consecutive frames without a checksum in a pooled buffer. The last starts at lastOffset.
type frameList struct {
	data              []byte
	lastOffset, count int
}

// encodeDraft runs encoder, which may be nil, in a pooled buffer of at least capacity bytes.
func encodeDraft(encoder Encoder, capacity int) (pendingFrame, error) {
	data, err := appendPooledDraft(buffer.Get(capacity)[:0], encoder)
	if len(data) < minAttachSize || err != nil {
		return pendingFrame{data: data}, err
	}
	return pendingFrame{data: data, payloadChecksum: crc32.Checksum(data[headerSize:], castagnoliTable)}, nil
}

// writeHeader writes all fields of frameData but the checksum.
func writeHeader(frameData []byte, kind frameKind, callID uint64) {
	writeSizedHeader(frameData, kind, callID, len(frameData)-headerSize)
}

func writeSizedHeader(header []byte, kind frameKind, callID uint64, payloadSize int) {
	binary.LittleEndian.PutUint32(header[sizeOffset:], uint32(payloadSize)|uint32(kind)<<24)
	binary.LittleEndian.PutUint64(header[callIDOffset:], callID)
}

// finishFrame returns the complete frame, as a group of its own.
func (d pendingFrame) finishFrame(kind frameKind, callID uint64) []byte {
	if d.attachment != nil {
		return d.flattenFrame(kind, callID)
	}
	writeHeader(d.data, kind, callID)
	if len(d.data) < minAttachSize {
		finishGroup(d.data, 0)
	} else {
		binary.LittleEndian.PutUint32(d.data[checksumOffset:], crc32.Update(d.payloadChecksum, castagnoliTable, d.data[:checksumOffset]))
	}
	return d.data
}

// finishGroup writes the checksum of the frames in group, the last of which starts at lastOffset.
func finishGroup(group []byte, lastOffset int) {
	if lastOffset > 0 {
		group[kindOffset] |= groupFlag
		binary.LittleEndian.PutUint32(group[checksumOffset:], uint32(lastOffset))
	}
	binary.LittleEndian.PutUint32(group[lastOffset+checksumOffset:], computeChecksum(group, lastOffset))
}

func computeChecksum(group []byte, lastOffset int) (checksum uint32) {
	if lastOffset > 0 {
		checksum = crc32.Checksum(group[:lastOffset], castagnoliTable)
	}
	last := group[lastOffset:]
	return crc32.Update(crc32.Update(checksum, castagnoliTable, last[headerSize:]), castagnoliTable, last[:checksumOffset])
}

func getFrameSize(header []byte) int {
	return headerSize + int(binary.LittleEndian.Uint32(header[sizeOffset:])&(1<<24-1))
}

// verifyGroup verifies the group at the start of data and returns its size. A size above len(data)
// means that the group is incomplete and needs at least that many bytes.
func verifyGroup(data []byte) (size int, err error) {
	if len(data) < headerSize {
		return headerSize, nil
	}
	lastOffset := 0
	if data[kindOffset]&groupFlag != 0 {
		lastOffset = int(binary.LittleEndian.Uint32(data[checksumOffset:]))
		if lastOffset < getFrameSize(data) || lastOffset > MaxMessageSize {
			return 0, fmt.Errorf("%w: invalid frame group with last_offset=%d first_size=%d", ErrProtocol, lastOffset, getFrameSize(data))
		}
		if len(data) < lastOffset+headerSize {
			return lastOffset + headerSize, nil
		}
	}
	last := data[lastOffset:]
	if !isValidHeader(last, headerSize+MaxMessageSize) {
		return 0, explainHeader(last)
	}
	size = lastOffset + getFrameSize(last)
	if size > len(data) {
		return size, nil
	}
	if actual, expected := computeChecksum(data[:size], lastOffset), binary.LittleEndian.Uint32(last[checksumOffset:]); actual != expected {
		return 0, fmt.Errorf("%w: frame checksum=%08x, expected %08x", ErrProtocol, actual, expected)
	}
	return size, nil
}

func getFrameKind(header []byte) frameKind { return frameKind(header[kindOffset] &^ groupFlag) }

func isValidHeader(header []byte, maxSize int) bool {
	return len(header) >= headerSize && getFrameSize(header) <= maxSize && getFrameKind(header)-kindRequest <= kindChannelClosed-kindRequest
}

// explainHeader returns the error for a header that has failed isValidHeader.
func explainHeader(header []byte) error {
	if len(header) < headerSize {
		return fmt.Errorf("%w: frame group ends with header_size=%d", ErrProtocol, len(header))
	}
	return fmt.Errorf("%w: invalid frame header with kind=%d payload_size=%d", ErrProtocol, getFrameKind(header), getFrameSize(header)-headerSize)
}

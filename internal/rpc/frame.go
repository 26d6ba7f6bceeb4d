package rpc

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"time"

	"ecstore/internal/base/buffer"
)

// Frame header layout. The checksum covers the payload and then the rest of
// the header, so that the payload is checksummed before the lock that assigns
// the call id is taken.
const (
	sizeOffset     = 0 // 24 bits
	kindOffset     = 3
	callIDOffset   = 4
	checksumOffset = 12
	headerSize     = 16
)

type frameKind uint8

const (
	kindRequest frameKind = iota + 1
	kindNotification
	kindReply
	// The following kinds have no payload and replace a reply that the server discarded.
	kindReplyTooLarge
	kindReplyQueueFull
	// kindChannelClosed says that the Server of the frame's channel has stopped. Wire version 1 lacks it.
	kindChannelClosed
)

// channelID selects one boot of one Server of a Host. From wire version 2 on, it is the top of a call id.
type channelID uint16

// dialedChannel stands for the Server that accepted the connection.
const dialedChannel channelID = 0

const channelShift = 48

// From wire version 2 on, the 4 bits below the channelID are the milliseconds for which the reply to a
// change may wait to share a write.
const (
	replyDelayShift = channelShift - 4
	maxReplyDelay   = 15 * time.Millisecond
)

func encodeReplyDelay(delay time.Duration) uint64 {
	return uint64(min(delay, maxReplyDelay)/time.Millisecond) << replyDelayShift
}

func decodeReplyDelay(callID uint64) time.Duration {
	return time.Duration(callID>>replyDelayShift&0xf) * time.Millisecond
}

func getChannelID(callID uint64) channelID { return channelID(callID >> channelShift) }

func (id channelID) tagCallID(callID uint64) uint64 { return uint64(id)<<channelShift | callID }

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// frame is a decoded message. payload aliases the read buffer.
type frame struct {
	kind    frameKind
	callID  uint64
	payload []byte
}

// draftFrame is an encoded payload in a pooled buffer, after an unwritten header.
type draftFrame struct {
	data            []byte
	payloadChecksum uint32
}

// encodeDraft runs encoder, which may be nil, in a buffer of at least capacity bytes.
func encodeDraft(encoder Encoder, capacity int) (draftFrame, error) {
	initial := buffer.Get(capacity)[:headerSize]
	if encoder == nil {
		return draftFrame{data: initial}, nil
	}
	data := encoder.AppendTo(initial)
	if &data[0] != &initial[0] {
		buffer.Put(initial)
	}
	if size := len(data) - headerSize; size > MaxMessageSize {
		return draftFrame{}, fmt.Errorf("%w: size=%d exceeds limit=%d", ErrMessageTooLarge, size, MaxMessageSize)
	}
	return draftFrame{data, crc32.Checksum(data[headerSize:], castagnoliTable)}, nil
}

// finishFrame writes the header and returns the complete frame.
func (d draftFrame) finishFrame(kind frameKind, callID uint64) []byte {
	binary.LittleEndian.PutUint32(d.data[sizeOffset:], uint32(len(d.data)-headerSize)|uint32(kind)<<24)
	binary.LittleEndian.PutUint64(d.data[callIDOffset:], callID)
	binary.LittleEndian.PutUint32(d.data[checksumOffset:], crc32.Update(d.payloadChecksum, castagnoliTable, d.data[:checksumOffset]))
	return d.data
}

// decodeFrame decodes the frame at the start of data and returns its encoded
// size. A size above len(data) means that the frame is incomplete and needs at
// least that many bytes.
func decodeFrame(data []byte) (decoded frame, size int, err error) {
	if len(data) < headerSize {
		return frame{}, headerSize, nil
	}
	payloadSize := getPayloadSize(data)
	kind := frameKind(data[kindOffset])
	if payloadSize > MaxMessageSize || kind < kindRequest || kind > kindChannelClosed {
		return frame{}, 0, fmt.Errorf("%w: invalid frame header with kind=%d payload_size=%d", ErrProtocol, kind, payloadSize)
	}
	size = headerSize + payloadSize
	if len(data) < size {
		return frame{}, size, nil
	}
	payload := data[headerSize:size:size]
	actual := crc32.Update(crc32.Checksum(payload, castagnoliTable), castagnoliTable, data[:checksumOffset])
	if expected := binary.LittleEndian.Uint32(data[checksumOffset:]); actual != expected {
		return frame{}, 0, fmt.Errorf("%w: frame checksum=%08x, expected %08x", ErrProtocol, actual, expected)
	}
	return frame{kind, binary.LittleEndian.Uint64(data[callIDOffset:]), payload}, size, nil
}

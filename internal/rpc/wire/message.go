// Package wire is the binary encoding of the messages between proxies and storage servers.
// docs/formats/wire.md describes the bytes.
//
// Append functions extend a buffer and cannot fail. Decoders check every length, count and slot, so
// a decoded value is safe to pass to package protocol.
package wire

import "ecstore/internal/base/codec"

// MessageType is the first byte of every message, after its Scheduling header.
type MessageType uint8

// The values are part of the format.
const (
	MessageRequest MessageType = iota + 1
	MessageReply
	MessagePing
	MessagePingReply
	MessageStreamWindow
	MessageStreamData
	MessageStreamClose
	MessageList
	MessageListReply
	// messageScheduling begins a Scheduling header.
	messageScheduling MessageType = 63
	// FirstRepairMessage and all higher values belong to package repair.
	FirstRepairMessage MessageType = 64
)

// Limits that decoders enforce.
const (
	// MaxKeyLength covers a bucket prefix, an S3 key and the suffix of a part.
	MaxKeyLength = 4096
	// MaxValueLength bounds Marker.Attributes and each metadata register.
	MaxValueLength = 1 << 20
	// MaxParts bounds the parts of a marker and the sources of a Land.
	MaxParts = 10000
	// MaxInlineFragment is one chunk with its checksum. A larger fragment is read as a stream.
	MaxInlineFragment = 65540
)

// ErrMalformed matches every decoding error.
var ErrMalformed = codec.ErrMalformed

// GetMessageType returns the type of payload, or 0 if payload is empty.
func GetMessageType(payload []byte) MessageType {
	payload = skipScheduling(payload)
	if len(payload) == 0 {
		return 0
	}
	return MessageType(payload[0])
}

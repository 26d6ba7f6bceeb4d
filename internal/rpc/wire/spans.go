package wire

import (
	"ecstore/internal/base/codec"
	"ecstore/internal/protocol"
	"ecstore/internal/protocol/quorum"
)

// The messages with which a storage server fetches fragments in bulk.
const (
	MessageSpanRequest = MessageRecoveryScanReply + 1 + iota
	MessageSpanReply
)

const (
	// MaxSpanCount and MaxSpanBytes bound the spans of one request and the sum of their lengths.
	MaxSpanCount = 1024
	MaxSpanBytes = 2 << 20
)

// Span is a range of whole chunks of one fragment, with their checksums.
type Span struct {
	Key     string
	Version protocol.VersionID
	// Marker needs only the fields of the layout.
	Marker *protocol.Marker
	Index  protocol.Slot
	Offset int64
	Length int
	// Sources are the fragments from which a server that lacks Index may decode it.
	Sources []quorum.FragmentSource
}

// AppendSpanRequest appends a request for the bytes of spans.
func AppendSpanRequest(buffer []byte, spans []Span) []byte {
	buffer = codec.AppendUvarint(append(buffer, byte(MessageSpanRequest)), uint64(len(spans)))
	for i := range spans {
		span := &spans[i]
		buffer = appendMarker(AppendVersionID(codec.AppendString(buffer, span.Key), span.Version), span.Marker)
		buffer = codec.AppendUvarint(append(buffer, byte(span.Index)), uint64(span.Offset))
		buffer = codec.AppendUvarint(codec.AppendUvarint(buffer, uint64(span.Length)), uint64(len(span.Sources)))
		for _, source := range span.Sources {
			buffer = AppendSlotSet(codec.AppendUvarint(buffer, uint64(source.Node)), source.Indexes)
		}
	}
	return buffer
}

// DecodeSpanRequest reverses AppendSpanRequest. The result shares no memory with payload.
func DecodeSpanRequest(payload []byte) ([]Span, error) {
	r := NewMessageReader(payload, MessageSpanRequest)
	spans, remainingBytes := make([]Span, r.ReadCount("span_count", MaxSpanCount)), MaxSpanBytes
	for i := range spans {
		span := &spans[i]
		span.Key, span.Version = r.ReadString(MaxKeyLength), r.ReadVersionID()
		span.Marker = r.readMarker(nil)
		if span.Marker == nil || span.Marker.Deleted {
			r.Fail("span has no live marker")
		}
		span.Index, span.Offset = r.ReadSlot(), int64(r.ReadBounded("span_offset", maxObjectSize))
		span.Length = int(r.ReadBounded("span_length", uint64(remainingBytes)))
		remainingBytes -= span.Length
		if count := r.ReadCount("source_count", protocol.MaxSourceCount); count > 0 {
			span.Sources = make([]quorum.FragmentSource, count)
		}
		for j := range span.Sources {
			span.Sources[j] = quorum.FragmentSource{Node: r.readNodeID(), Indexes: r.ReadSlotSet()}
		}
	}
	return spans, r.Finish()
}

// AppendSpanReply appends the bytes of each span of a request, or none for a span that the server cannot supply.
func AppendSpanReply(buffer []byte, data [][]byte) []byte {
	buffer = codec.AppendUvarint(append(buffer, byte(MessageSpanReply)), uint64(len(data)))
	for _, bytes := range data {
		buffer = codec.AppendBytes(buffer, bytes)
	}
	return buffer
}

// DecodeSpanReply reverses AppendSpanReply. The result aliases payload.
func DecodeSpanReply(payload []byte) ([][]byte, error) {
	r := NewMessageReader(payload, MessageSpanReply)
	data := make([][]byte, r.ReadCount("span_count", MaxSpanCount))
	for i := range data {
		data[i] = r.ReadBytes(MaxSpanBytes)
	}
	return data, r.Finish()
}

package wire

import (
	"ecstore/internal/base/codec"
	"ecstore/internal/base/timeout"
	"ecstore/internal/protocol"
)

const (
	// MaxWindowLength bounds StreamWindow.Length. Servers of format 3 accept half of it, which only the runs of blocks exceed.
	MaxWindowLength = 2 << 20
	// StreamDataOverhead is the length of an encoded StreamData without its Data.
	StreamDataOverhead = 2
	// StreamIdleTimeout is how long a server keeps a stream that gets no window.
	StreamIdleTimeout = timeout.StreamIdle
)

// StreamWindow asks for a range of a fragment that a reply opened as a stream. It is flow control of
// that reply, and selects no version.
type StreamWindow struct {
	Stream  protocol.StreamID
	Version protocol.VersionID
	Index   protocol.Slot
	Offset  int64
	// Length is 0 in a window that only keeps the stream open.
	Length int
}

// StreamData answers a StreamWindow.
type StreamData struct {
	// Status is StatusExpired if the fragment is not open under that stream, and StatusFailed if the
	// range is outside the fragment or unreadable.
	Status protocol.Status
	// Data has exactly the requested length if Status is StatusOK.
	Data []byte
}

// AppendStreamWindow appends window.
func AppendStreamWindow(buffer []byte, window StreamWindow) []byte {
	buffer = codec.AppendUint64(append(buffer, byte(MessageStreamWindow)), uint64(window.Stream))
	buffer = append(AppendVersionID(buffer, window.Version), byte(window.Index))
	return codec.AppendUvarint(codec.AppendUvarint(buffer, uint64(window.Offset)), uint64(window.Length))
}

// DecodeStreamWindow reverses AppendStreamWindow.
func DecodeStreamWindow(payload []byte) (StreamWindow, error) {
	r := NewMessageReader(payload, MessageStreamWindow)
	window := StreamWindow{
		Stream:  protocol.StreamID(r.ReadUint64()),
		Version: r.ReadVersionID(),
		Index:   r.ReadSlot(),
		Offset:  int64(r.ReadBounded("window_offset", maxObjectSize)),
		Length:  int(r.ReadBounded("window_length", MaxWindowLength)),
	}
	return window, r.Finish()
}

// AppendStreamData appends data. Its bytes come last and have no length prefix, so a server can
// append an empty StreamData and read from the disk directly behind it.
func AppendStreamData(buffer []byte, data StreamData) []byte {
	return append(append(buffer, byte(MessageStreamData), byte(data.Status)), data.Data...)
}

// DecodeStreamData reverses AppendStreamData. Data aliases payload.
func DecodeStreamData(payload []byte) (StreamData, error) {
	r := NewMessageReader(payload, MessageStreamData)
	data := StreamData{Status: r.ReadStatus()}
	data.Data = r.ReadRaw(min(r.Len(), MaxWindowLength))
	return data, r.Finish()
}

// AppendStreamClose appends the one-way message that releases every fragment open under stream.
func AppendStreamClose(buffer []byte, stream protocol.StreamID) []byte {
	return codec.AppendUint64(append(buffer, byte(MessageStreamClose)), uint64(stream))
}

// DecodeStreamClose reverses AppendStreamClose.
func DecodeStreamClose(payload []byte) (protocol.StreamID, error) {
	r := NewMessageReader(payload, MessageStreamClose)
	stream := protocol.StreamID(r.ReadUint64())
	return stream, r.Finish()
}

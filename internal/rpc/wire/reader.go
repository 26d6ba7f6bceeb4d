package wire

import "ecstore/internal/base/codec"

// Reader adds the values of package protocol to a codec.Reader.
type Reader struct{ codec.Reader }

// NewReader returns a Reader at the start of data.
func NewReader(data []byte) Reader { return Reader{codec.NewReader(data)} }

// NewMessageReader returns a Reader behind the type byte of payload, which must be expected.
func NewMessageReader(payload []byte, expected MessageType) (r Reader) {
	r.beginMessage(payload, expected)
	return r
}

func (r *Reader) beginMessage(payload []byte, expected MessageType) {
	r.Reset(skipScheduling(payload))
	if actual := MessageType(r.ReadUint8()); actual != expected {
		r.Fail("message_type=%d, expected %d", actual, expected)
	}
}

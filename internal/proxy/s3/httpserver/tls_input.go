package httpserver

import (
	"bytes"
	"crypto/tls"
	"reflect"

	"ecstore/internal/base/buffer"
)

// tlsInputSize is twice a record with its read-ahead. A bytes.Buffer that is more than half full reallocates.
const tlsInputSize = 40 << 10

// keyUpdateLength is the length of the only handshake message that a client may send after the handshake.
const keyUpdateLength = 5

// tlsInput lends a tls.Conn its input buffer only while there is input to decrypt. By itself crypto/tls
// keeps 40 KiB for every connection that has had an upload, and it has no method that releases them.
type tlsInput struct {
	stream *tls.Conn
	// records and plaintext, which aliases it, are fields of stream. If either is nil, stream keeps its own buffer.
	records   *bytes.Buffer
	plaintext *bytes.Reader
	// messages is the field of stream with an incomplete handshake message. It may be nil.
	messages *bytes.Buffer
	// memory is pooled, and backs records.
	memory []byte
}

// newTLSInput must follow the handshake.
func newTLSInput(stream *tls.Conn) *tlsInput {
	in := &tlsInput{
		stream: stream, records: findField[bytes.Buffer](stream, "rawInput"), plaintext: findField[bytes.Reader](stream, "input"),
		messages: findField[bytes.Buffer](stream, "hand"),
	}
	if in.messages != nil && in.messages.Len() == 0 {
		*in.messages = bytes.Buffer{}
	}
	return in
}

// findField returns nil if this version of Go has no such field. TestWaitingTLSConnectionHoldsOnlyItsPartialRecord then fails.
func findField[T any](stream *tls.Conn, name string) *T {
	if field := reflect.ValueOf(stream).Elem().FieldByName(name); field.IsValid() && field.Type() == reflect.TypeFor[T]() {
		return (*T)(field.Addr().UnsafePointer())
	}
	return nil
}

func (in *tlsInput) canMoveRecords() bool {
	return in.records != nil && in.plaintext != nil && in.plaintext.Len() == 0
}

// readAvailable returns syscall.EAGAIN instead of waiting.
func (in *tlsInput) readAvailable(destination []byte) (int, error) {
	if cap(in.memory) < tlsInputSize && in.canMoveRecords() {
		in.moveRecords(tlsInputSize)
	}
	count, err := in.stream.Read(destination)
	if in.messages != nil && in.messages.Len() > keyUpdateLength {
		count, err = 0, errLongHandshake
	}
	if in.canMoveRecords() && (in.records.Len() == 0 || err != nil) {
		in.moveRecords(in.records.Len())
	}
	return count, err
}

func (in *tlsInput) moveRecords(capacity int) {
	var memory []byte
	if capacity > 0 {
		memory = append(buffer.Get(capacity)[:0], in.records.Bytes()...)
	}
	in.plaintext.Reset(nil)
	buffer.Put(in.memory)
	*in.records, in.memory = *bytes.NewBuffer(memory), memory
}

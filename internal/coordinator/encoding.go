package coordinator

import (
	"bytes"
	"fmt"
	"unsafe"

	"ecstore/internal/base/invariants"
	"ecstore/internal/protocol"
	"ecstore/internal/rpc"
	"ecstore/internal/rpc/wire"
)

// The requests of a fan-out mostly differ only in their deadlines, and then share one encoding.

// requestTemplate describes the last request of an event that was not a repetition.
type requestTemplate struct {
	// isRepeatable says that the other fields are set.
	isRepeatable bool
	patch        rpc.Patch
	request      protocol.Request
	// encoding is kept only for the invariants.
	encoding []byte
}

// matchesRequest compares memory, which is quickest. That includes pointers, whose targets an Operation must therefore not modify
// between the requests of one event.
func (t *requestTemplate) matchesRequest(request *protocol.Request) bool {
	type memory = [unsafe.Sizeof(*request)]byte
	t.request.Deadline = request.Deadline
	return *(*memory)(unsafe.Pointer(&t.request)) == *(*memory)(unsafe.Pointer(request))
}

// AppendTo implements rpc.Encoder.
func (e *event) AppendTo(buffer []byte) []byte {
	payloadStart, t := len(buffer), &e.template
	buffer = wire.AppendScheduling(buffer, e.scheduling)
	requestStart := len(buffer)
	buffer = wire.AppendRequest(buffer, e.request)
	offset, isKnown := wire.LocateDeadline(e.request, len(buffer)-requestStart)
	t.isRepeatable, t.patch.Offset = isKnown && e.request.Assignment == nil && len(buffer)-payloadStart <= maxRepeatedLength, 0
	if t.isRepeatable {
		t.request = *e.request
		if offset != 0 {
			t.patch.Offset = uint16(requestStart - payloadStart + offset)
		}
		if invariants.Enabled {
			t.encoding = append(t.encoding[:0], buffer[payloadStart:]...)
		}
	}
	return buffer
}

// maxRepeatedLength keeps an offset within rpc.Patch.
const maxRepeatedLength = 1<<16 - 1

// sendRequest queues e.request, which encoder encodes in about size bytes.
func (e *event) sendRequest(peer *rpc.Peer, lane rpc.Lane, encoder rpc.Encoder, size int, receiver rpc.Receiver, token uint32) error {
	t := &e.template
	if !t.isRepeatable || !t.matchesRequest(e.request) {
		t.isRepeatable = false
		return e.batch.Send(peer, lane, encoder, size, receiver, token)
	}
	wire.AppendInstant(t.patch.Data[:0], e.request.Deadline)
	if invariants.Enabled {
		e.checkRepetition()
	}
	return e.batch.Repeat(peer, lane, encoder, size, &t.patch, receiver, token)
}

// checkRepetition panics unless the patched template is the encoding of e.request.
func (e *event) checkRepetition() {
	t := &e.template
	if t.patch.Offset != 0 {
		copy(t.encoding[t.patch.Offset:], t.patch.Data[:])
	}
	if expected := wire.AppendRequest(wire.AppendScheduling(nil, e.scheduling), e.request); !bytes.Equal(t.encoding, expected) {
		panic(fmt.Sprintf("request=%+v has encoding=%x, but its repetition=%x", e.request, expected, t.encoding))
	}
}

package repair

import (
	"context"
	"sync"
	"time"

	"ecstore/internal/base/buffer"
	"ecstore/internal/base/fault"
	"ecstore/internal/erasure"
	"ecstore/internal/protocol"
	"ecstore/internal/rpc/wire"
)

// Spans are the bulk path of rebuilds: many keys in one request, decoded by the peer that gets it. The path
// makes one attempt. What it does not deliver is left to package fetch, which tries every source.

// spanCall asks node for a span. data is the unverified answer, or empty.
type spanCall struct {
	wire.Span
	node protocol.NodeID
	data []byte
}

func isIntact(span *wire.Span, data []byte) bool {
	return len(data) == span.Length && new(erasure.NewLayout(span.Marker)).VerifyRange(span.Index, span.Offset, data)
}

// spanExchange holds the pooled memory behind the spans that one task reads, fetches and decodes.
type spanExchange struct {
	service *Service
	faults  *fault.Injector

	mutex   sync.Mutex
	buffers [][]byte
}

// allocateBuffer returns an empty slice that is valid until releaseBuffers.
func (e *spanExchange) allocateBuffer(capacity int) []byte {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.buffers = append(e.buffers, buffer.Get(capacity))
	return e.buffers[len(e.buffers)-1][:0]
}

func (e *spanExchange) releaseBuffers() {
	for _, memory := range e.buffers {
		buffer.Put(memory)
	}
}

// fetchSpans sends one request to each node of calls, and waits up to timeout. It reads those of this server until ctx ends.
func (e *spanExchange) fetchSpans(ctx context.Context, calls []spanCall, timeout time.Duration) {
	callsByNode := make(map[protocol.NodeID][]*spanCall)
	for i := range calls {
		callsByNode[calls[i].node] = append(callsByNode[calls[i].node], &calls[i])
	}
	var pending sync.WaitGroup
	for node, calls := range callsByNode {
		pending.Go(func() {
			spans := make([]wire.Span, len(calls))
			for i, call := range calls {
				spans[i] = call.Span
			}
			var data [][]byte
			if node == e.service.Node {
				data = e.readSpans(ctx, spans)
			} else {
				data = e.requestSpans(node, spans, timeout)
			}
			for i := range min(len(data), len(calls)) {
				calls[i].data = data[i]
			}
		})
	}
	pending.Wait()
}

// requestSpans returns nil if node gives no valid reply.
func (e *spanExchange) requestSpans(node protocol.NodeID, spans []wire.Span, timeout time.Duration) [][]byte {
	payload, err := e.service.exchangeMessage(node, spanEncoder(spans), timeout, true)
	if err != nil {
		return nil
	}
	e.mutex.Lock()
	e.buffers = append(e.buffers, payload)
	e.mutex.Unlock()
	data, err := wire.DecodeSpanReply(payload)
	if err != nil {
		return nil
	}
	for _, bytes := range data {
		e.service.metrics.fetchedBytes.Add(int64(len(bytes)))
	}
	return data
}

type spanEncoder []wire.Span

// AppendTo implements rpc.Encoder.
func (spans spanEncoder) AppendTo(destination []byte) []byte {
	return wire.AppendSpanRequest(destination, spans)
}

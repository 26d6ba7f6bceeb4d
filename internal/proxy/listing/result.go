package listing

import (
	"sync"

	"ecstore/internal/protocol"
	"ecstore/internal/rpc/wire"
)

// result is the outcome of one call. The strings of reply.Entries share the memory of payload, which is empty after a failure.
type result struct {
	node    protocol.NodeID
	payload []byte
	reply   protocol.ListReply
}

// resultPool saves about 2 MB of garbage per page, whose collection would delay reads.
var resultPool = sync.Pool{New: func() any { return new(result) }}

// Receive implements rpc.Receiver. It leaves the decoding to the listing's goroutine.
func (r *round) Receive(token uint32, payload []byte, err error) {
	if err != nil {
		payload = nil
	}
	outcome := resultPool.Get().(*result)
	outcome.node, outcome.payload = protocol.NodeID(token), append(outcome.payload[:0], payload...)
	r.results <- outcome
}

// decodeReply returns a reply that is valid until releaseResults. That of a failed call has StatusFailed.
func (r *round) decodeReply(outcome *result) *protocol.ListReply {
	r.decoded = append(r.decoded, outcome)
	if wire.DecodeListReply(outcome.payload, &r.keys, &outcome.reply) != nil {
		outcome.reply = protocol.ListReply{Status: protocol.StatusFailed}
	}
	return &outcome.reply
}

func (r *round) releaseResults() {
	for _, outcome := range r.decoded {
		resultPool.Put(outcome)
	}
}

package listing

import (
	"cmp"
	"sync"

	"ecstore/internal/base/buffer"
	"ecstore/internal/protocol"
	"ecstore/internal/rpc/wire"
)

// A request bounds only the number of entries, each of which can have 10 KiB. Every round may hold roundReplyBytes, divided
// among the servers by their slots. Longer replies share spareReplyBytes, and are truncated once that is used up.
const roundReplyBytes, spareReplyBytes = 4 << 20, 32 << 20

// result is the outcome of one call. The strings of reply.Entries share the memory of payload, which is empty after a failure.
type result struct {
	node    protocol.NodeID
	payload []byte
	reply   protocol.ListReply
	// isTruncated says that payload has only the first entries that the server sent.
	isTruncated bool
}

// resultPool saves garbage, whose collection would delay reads.
var resultPool = sync.Pool{New: func() any { return new(result) }}

// Receive implements rpc.Receiver. It leaves the decoding to the listing's goroutine.
func (r *round) Receive(token uint32, payload []byte, err error) {
	if err != nil {
		payload = nil
	}
	r.lister.receivedBytes.Add(int64(len(payload)))
	node := protocol.NodeID(token)
	share := roundReplyBytes * len(r.holdings[node]) / (protocol.SlotCount * len(r.partitions))
	fitsBudget, isAwaited := r.chargeSpareBytes(max(len(payload)-share, 0))
	if !isAwaited {
		return
	}
	outcome := resultPool.Get().(*result)
	outcome.node, outcome.isTruncated = node, !fitsBudget
	if fitsBudget {
		outcome.payload = append(buffer.Get(len(payload))[:0], payload...)
	} else {
		outcome.payload = truncateReply(payload, &r.keys, share, &outcome.reply)
	}
	r.results <- outcome
}

func (r *round) chargeSpareBytes(byteCount int) (fitsBudget, isAwaited bool) {
	l := r.lister
	l.spareMutex.Lock()
	defer l.spareMutex.Unlock()
	fitsBudget = !r.isReleased && byteCount <= l.spareBytes
	if fitsBudget {
		l.spareBytes -= byteCount
		r.chargedBytes += byteCount
	}
	return fitsBudget, !r.isReleased
}

// truncateReply returns the reply of a server that stops once its entries exceed maxBytes, or nil if payload is invalid.
func truncateReply(payload []byte, keys *protocol.KeyRange, maxBytes int, scratch *protocol.ListReply) []byte {
	defer func() { clear(scratch.Entries) }()
	if wire.DecodeListReply(payload, keys, scratch) != nil {
		return nil
	}
	entries, entryCount := buffer.Get(2 * maxBytes)[:0], 0
	for ; entryCount < len(scratch.Entries) && len(entries) <= maxBytes; entryCount++ {
		entries = wire.AppendListEntry(entries, &scratch.Entries[entryCount])
	}
	defer buffer.Put(entries)
	if entryCount < len(scratch.Entries) {
		scratch.End = protocol.Bound(scratch.Entries[entryCount].Key)
	}
	header := wire.AppendListReplyHeader(nil, scratch, entryCount)
	return append(append(buffer.Get(len(header) + len(entries))[:0], header...), entries...)
}

// decodeReply returns a reply that is valid until releaseResults. That of a failed call has StatusFailed.
func (r *round) decodeReply(outcome *result) *protocol.ListReply {
	r.decoded = append(r.decoded, outcome)
	if wire.DecodeListReply(outcome.payload, &r.keys, &outcome.reply) != nil {
		outcome.reply = protocol.ListReply{Status: protocol.StatusFailed}
	}
	return &outcome.reply
}

// getNextServerLimit returns the maxServerLimit of the following round, which would otherwise fetch entries only to drop them.
func (r *round) getNextServerLimit() int {
	keptCount := 0
	for _, outcome := range r.decoded {
		if outcome.isTruncated {
			keptCount = max(keptCount, len(outcome.reply.Entries))
		}
	}
	return cmp.Or(keptCount, min(2*r.maxServerLimit, wire.MaxListEntries))
}

func (r *round) releaseResults() {
	for _, outcome := range r.decoded {
		buffer.Put(outcome.payload)
		clear(outcome.reply.Entries)
		outcome.payload = nil
		resultPool.Put(outcome)
	}
	r.lister.spareMutex.Lock()
	defer r.lister.spareMutex.Unlock()
	r.lister.spareBytes += r.chargedBytes
	r.isReleased = true
}

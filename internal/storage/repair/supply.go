package repair

import (
	"context"
	"encoding/binary"
	"fmt"
	"slices"

	"ecstore/internal/erasure"
	"ecstore/internal/protocol"
	"ecstore/internal/protocol/quorum"
	"ecstore/internal/rpc"
	"ecstore/internal/rpc/wire"
	"ecstore/internal/storage/background"
	"ecstore/internal/storage/engine"
)

// handleSpans supplies the spans that a peer requests: from a stored fragment, from a whole copy, or by
// decoding, so that the link of a server that rebuilds carries each byte once and not ten times.
func (s *Service) handleSpans(call rpc.Call, payload []byte) {
	refuse := func() { call.Reply(rpc.Bytes(wire.AppendSpanReply(nil, nil))) }
	spans, err := wire.DecodeSpanRequest(payload)
	if err != nil {
		s.recordFailure("a request for spans by "+call.ClientName(), err)
		refuse()
		return
	}
	replyBytes := binary.MaxVarintLen32
	for i := range spans {
		replyBytes += spans[i].Length + binary.MaxVarintLen32
	}
	task := background.Task{Class: background.ClassPeerCopy, MemoryBytes: 2 * replyBytes}
	if slices.ContainsFunc(spans, func(span wire.Span) bool { return len(span.Sources) > 0 }) {
		task = background.Task{Class: background.ClassPeerDecode, MemoryBytes: (protocol.DataFragmentCount + 2) * replyBytes}
	}
	// A slow disk answers in part rather than late, since a timeout would make the server count as down.
	s.servePeer(task, s.Timing.GetReplyTimeout()/2, func(ctx context.Context) {
		e := spanExchange{service: s, faults: call.GetFaults()}
		defer e.releaseBuffers()
		data := e.readSpans(ctx, spans)
		e.decodeMissingSpans(ctx, spans, data)
		call.Reply(rpc.Bytes(wire.AppendSpanReply(e.allocateBuffer(replyBytes), data)))
	}, refuse)
}

// readSpans returns the bytes of those spans that the local disk yields before ctx ends.
func (e *spanExchange) readSpans(ctx context.Context, spans []wire.Span) [][]byte {
	data := make([][]byte, len(spans))
	grant, err := e.service.scheduler.Acquire(ctx, background.Task{Class: background.ClassPeerRead})
	if err != nil {
		return data
	}
	defer grant.Release()
	store := e.service.store
	var view engine.ViewBuffer
	var fragments []protocol.Fragment
	for i := 0; i < len(spans) && ctx.Err() == nil; i++ {
		span := &spans[i]
		err := store.ViewState(new(store.ResolveKey(span.Key)), &view, engine.ViewMayBlock)
		if err == nil {
			fragments = store.AppendFragments(fragments[:0], span.Key, &view.State, span.Version)
		}
		if index := slices.IndexFunc(fragments, func(f protocol.Fragment) bool { return f.Index == span.Index || f.HasCopy }); err == nil && index >= 0 {
			data[i], err = e.readSpan(span, &fragments[index])
		}
		if err != nil {
			e.service.recordFailure("a read for a peer", err)
		}
	}
	return data
}

// readSpan marks a fragment that it cannot read as damaged.
func (e *spanExchange) readSpan(span *wire.Span, fragment *protocol.Fragment) ([]byte, error) {
	store := e.service.store
	e.faults.WaitForDiskRead()
	if fragment.HasCopy {
		wholeCopy, err := store.ReadFragment(e.allocateBuffer(int(fragment.Size)+len(span.Key)+engine.ReadOverheadBytes), span.Key, fragment)
		if err != nil {
			return nil, err
		}
		var sources [protocol.DataFragmentCount]spanCall
		for index := range protocol.Slot(len(sources)) {
			sources[index] = spanCall{Span: *span, data: protocol.ExtractFragment(wholeCopy, index)}
			sources[index].Index = index
		}
		return e.decodeSpan(span, sources[:]), nil
	}
	reader, err := store.OpenFragment(span.Key, fragment)
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	data := e.allocateBuffer(span.Length)[:span.Length]
	if _, err := reader.ReadAt(data, span.Offset); err != nil {
		return nil, err
	}
	if !isIntact(span, data) {
		return nil, reader.MarkDamaged(fmt.Errorf("the span at offset=%d has a chunk that fails its checksum", span.Offset))
	}
	return data, nil
}

// decodeMissingSpans fills in the empty elements of data whose spans have enough sources.
func (e *spanExchange) decodeMissingSpans(ctx context.Context, spans []wire.Span, data [][]byte) {
	var calls []spanCall
	var missing []int
	for i := range spans {
		if data[i] == nil && quorum.FindIndexes(spans[i].Sources).Count() >= protocol.DataFragmentCount {
			calls, missing = appendSourceCalls(calls, &spans[i], e.service.Node), append(missing, i)
		}
	}
	if len(missing) == 0 || ctx.Err() != nil {
		return
	}
	e.fetchSpans(ctx, calls, e.service.Timing.GetReplyTimeout())
	for _, i := range missing {
		data[i], calls = e.decodeSpan(&spans[i], calls[:protocol.DataFragmentCount]), calls[protocol.DataFragmentCount:]
	}
}

// appendSourceCalls adds one call for each of DataFragmentCount indexes. Starting at the decoding server's own
// fragment saves a transfer, and spreads the reads as evenly as the decoding.
func appendSourceCalls(calls []spanCall, span *wire.Span, decoder protocol.NodeID) []spanCall {
	first := max(slices.IndexFunc(span.Sources, func(source quorum.FragmentSource) bool { return source.Node == decoder }), 0)
	var selected protocol.SlotSet
	for offset := range span.Sources {
		source := span.Sources[(first+offset)%len(span.Sources)]
		for index := range (source.Indexes &^ selected).All() {
			call := spanCall{Span: *span, node: source.Node}
			call.Index, call.Sources = index, nil
			calls = append(calls, call)
			selected.Add(index)
			if selected.Count() == protocol.DataFragmentCount {
				return calls
			}
		}
	}
	return calls
}

// decodeSpan computes span from the same range of other indexes. It returns nil unless all are intact.
func (e *spanExchange) decodeSpan(span *wire.Span, sources []spanCall) []byte {
	layout := erasure.NewLayout(span.Marker)
	var result erasure.Chunks
	result[span.Index] = e.allocateBuffer(span.Length)
	for stripe, exists := layout.FindStripeInFragment(span.Offset); len(result[span.Index]) < span.Length; stripe, exists = layout.GetNextStripe(stripe) {
		start := len(result[span.Index])
		end := start + stripe.GetStoredLength()
		if !exists || stripe.FragmentOffset != span.Offset+int64(start) || end > span.Length {
			return nil
		}
		var chunks erasure.Chunks
		var verified protocol.SlotSet
		for i := range sources {
			if source := &sources[i]; end <= len(source.data) && stripe.VerifyChunk(source.Index, source.data[start:end]) {
				chunks[source.Index] = source.data[start:end]
				verified.Add(source.Index)
			}
		}
		if stripe.Rebuild(&result, 1<<span.Index, &chunks, verified) != nil {
			return nil
		}
	}
	return result[span.Index]
}

package repair

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"ecstore/internal/base/admission"
	"ecstore/internal/fetch"
	"ecstore/internal/protocol"
	"ecstore/internal/protocol/quorum"
	"ecstore/internal/rpc"
	"ecstore/internal/rpc/wire"
	"ecstore/internal/storage/background"
)

// maxStreamOpens bounds the restarts of one source that a rebuild outlasts.
const maxStreamOpens = 1024

// rebuildSources is the fetch.Transport of the fetcher of one rebuild.
type rebuildSources struct {
	service *Service
	// sources is indexed by the slots of the fetcher.
	sources    []quorum.FragmentSource
	fetcher    *fetch.Fetcher
	isStreamed bool
	// requestCount counts the requests that the rate limit has not been charged for.
	requestCount atomic.Int64
}

func (r *rebuilder) openSources() *rebuildSources {
	s := &rebuildSources{service: r.worker.service, sources: slices.Clone(r.Sources), isStreamed: r.layout.GetFragmentSize() > wire.MaxInlineFragment}
	// A random order spreads decoding over the servers.
	rand.Shuffle(len(s.sources), func(i, j int) { s.sources[i], s.sources[j] = s.sources[j], s.sources[i] })
	config := fetch.Config{
		Transport: s, Latency: s, Partition: r.worker.id, Epoch: r.assignment.Epoch, Key: r.Key,
		Version: r.State.ID.Version.ID, Stream: protocol.StreamID(rand.Uint64() | 1),
		Header: wire.AppendScheduling(nil, wire.Scheduling{Priority: admission.PriorityBackground, Timeout: s.service.Timing.Deadline}),
	}
	for slot := range protocol.Slot(min(len(s.sources), protocol.MaxSourceCount)) {
		indexes := s.sources[slot].Indexes
		config.Sources[slot] = fetch.Source{Listed: indexes, Excluded: protocol.AllSlots &^ indexes, RemainingOpens: 1}
		config.Slots.Add(slot)
		if s.isStreamed {
			config.Sources[slot].RemainingOpens = maxStreamOpens
		}
	}
	s.fetcher = fetch.NewFetcher(&config)
	return s
}

// appendStripes appends the fragment from r.offset to end, each stripe from any sources that have intact chunks.
func (r *rebuilder) appendStripes(piece []byte, end int64, grant *background.Grant) (_ []byte, err error) {
	if r.sources == nil {
		r.sources = r.openSources()
	}
	s, needed := r.sources, protocol.SlotSet(1)<<r.Index
	if r.VerifyOnly {
		needed = protocol.AllSlots
	}
	var queue []*fetch.SpanFetch
	for next, hasNext := r.layout.FindStripeInFragment(r.offset); ; queue = queue[1:] {
		for ; err == nil && hasNext && next.FragmentOffset < end && len(queue) < maxFetchedStripes; next, hasNext = r.layout.GetNextStripe(next) {
			queue = append(queue, s.fetcher.StartStripe(next, needed))
		}
		if len(queue) == 0 {
			return piece, r.classifyFailure(err)
		}
		if err == nil {
			err = s.waitForStripe(r.ctx, queue[0], grant)
		}
		if err == nil && !r.VerifyOnly {
			piece, err = queue[0].AppendChunk(piece, r.Index)
		}
		queue[0].Release()
	}
}

func (s *rebuildSources) waitForStripe(ctx context.Context, stripe *fetch.SpanFetch, grant *background.Grant) error {
	// A failure of the first stripe wastes no work, and is left to the next pass of repair.
	fetchErr := stripe.Wait(ctx, stripe.Span.FragmentOffset != 0)
	byteCount := s.fetcher.TakeFetchedBytes()
	s.service.metrics.fetchedBytes.Add(int64(byteCount))
	if err := grant.ChargeBytes(ctx, byteCount+int(s.requestCount.Swap(0))*requestCost); err != nil {
		return err
	}
	return fetchErr
}

// CallOpen implements fetch.Transport.
func (s *rebuildSources) CallOpen(source protocol.Slot, message rpc.Bytes, receiver rpc.Receiver, token uint32) bool {
	return s.CallWindow(source, message, receiver, token)
}

// CallWindow implements fetch.Transport.
func (s *rebuildSources) CallWindow(source protocol.Slot, message rpc.Bytes, receiver rpc.Receiver, token uint32) bool {
	s.requestCount.Add(1)
	go func() {
		payload, err := s.service.callPeer(s.sources[source].Node, message, s.service.Timing.Deadline)
		receiver.Receive(token, payload, err)
	}()
	return true
}

// CloseStream implements fetch.Transport.
func (s *rebuildSources) CloseStream(stream protocol.StreamID, sources protocol.SlotSet) {
	if !s.isStreamed {
		return
	}
	for source := range sources.All() {
		if node, err := s.service.findPeer(s.sources[source].Node); err == nil {
			// A server that misses the message closes the stream after its idle timeout.
			_ = node.Peer.Notify(rpc.LaneRepair, rpc.Bytes(wire.AppendStreamClose(nil, stream)))
		}
	}
}

// GetHedgeDelay implements fetch.LatencyModel. An early hedge would add load to congested servers.
func (s *rebuildSources) GetHedgeDelay() time.Duration { return s.service.Timing.GetReplyTimeout() }

// ClaimHedge implements fetch.LatencyModel.
func (*rebuildSources) ClaimHedge(protocol.SlotSet, time.Duration) bool { return true }

// ObserveLatency implements fetch.LatencyModel.
func (*rebuildSources) ObserveLatency(protocol.Slot, time.Duration) {}

package repair

import (
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"ecstore/internal/base/admission"
	"ecstore/internal/erasure"
	"ecstore/internal/fetch"
	"ecstore/internal/protocol"
	"ecstore/internal/rpc"
	"ecstore/internal/rpc/wire"
)

// maxStreamOpens bounds the restarts of one source that a rebuild outlasts.
const maxStreamOpens = 1024

// rebuildSources fetches the stripes of one rebuild in order. It is the fetch.Transport of its fetcher.
type rebuildSources struct {
	service *Service
	// sources is indexed by the slots of the fetcher.
	sources    []protocol.FragmentSource
	fetcher    *fetch.Fetcher
	isStreamed bool
	// requestCount counts the requests that the rate limit has not been charged for.
	requestCount atomic.Int64

	layout *erasure.Layout
	needed protocol.SlotSet
	// next follows the stripes in queue, if hasNext. current is the latest result of fetchNextStripe.
	queue   []*fetch.StripeFetch
	current *fetch.StripeFetch
	next    erasure.Stripe
	hasNext bool
}

func (r *rebuilder) openSources(layout *erasure.Layout) *rebuildSources {
	s := &rebuildSources{
		service: r.worker.service, sources: slices.Clone(r.Sources), isStreamed: layout.GetFragmentSize() > wire.MaxInlineFragment,
		layout: layout, needed: 1 << r.Index, next: layout.GetFirstStripe(), hasNext: true,
	}
	if r.VerifyOnly {
		s.needed = protocol.AllSlots
	}
	// A random order spreads decoding over the servers.
	rand.Shuffle(len(s.sources), func(i, j int) { s.sources[i], s.sources[j] = s.sources[j], s.sources[i] })
	config := fetch.Config{
		Transport: s, Latency: s, Partition: r.worker.id, Epoch: r.assignment.Epoch, Key: r.Key,
		Version: r.State.ID.Version.ID, Stream: protocol.StreamID(rand.Uint64() | 1),
		Header: s.service.cluster.AppendScheduling(nil, wire.Scheduling{Priority: admission.PriorityBackground, Timeout: s.service.Timing.Deadline}),
	}
	for slot := range protocol.Slot(min(len(s.sources), protocol.MaxSourceCount)) {
		indexes := s.sources[slot].Indexes
		config.Sources[slot] = fetch.Source{Listed: indexes, Excluded: protocol.AllSlots &^ indexes, RemainingOpens: 1}
		if config.Slots.Add(slot); s.isStreamed {
			config.Sources[slot].RemainingOpens = maxStreamOpens
		}
	}
	s.fetcher = fetch.NewFetcher(&config)
	return s
}

// fetchNextStripe returns a result that is valid until the next call.
func (s *rebuildSources) fetchNextStripe() (*fetch.StripeFetch, error) {
	if s.current != nil {
		s.current.Release()
		s.queue = s.queue[1:]
	}
	for ; s.hasNext && len(s.queue) < maxFetchedStripes; s.next, s.hasNext = s.layout.GetNextStripe(s.next) {
		s.queue = append(s.queue, s.fetcher.StartStripe(s.next, s.needed))
	}
	s.current = s.queue[0]
	// A failure of the first stripe wastes no work, and is left to the next pass of repair.
	fetchErr := s.current.Wait(s.service.ctx, s.current.Stripe.FragmentOffset != 0)
	byteCount := s.fetcher.TakeFetchedBytes()
	s.service.metrics.fetchedBytes.Add(int64(byteCount))
	if err := s.service.scheduler.ChargeBytes(s.service.ctx, byteCount+int(s.requestCount.Swap(0))*requestCost); err != nil {
		return nil, err
	}
	return s.current, fetchErr
}

func (s *rebuildSources) close() {
	for _, stripe := range s.queue {
		stripe.Release()
	}
	s.fetcher.Close()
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

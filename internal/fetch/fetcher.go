// Package fetch gathers verified chunks of one version from storage servers, span by span, for
// downloads, rebuilds and verification. Each span chooses its own sources, so a damaged fragment
// still supplies its intact chunks.
package fetch

import (
	"errors"
	"sync"
	"time"

	"ecstore/internal/base/timeout"
	"ecstore/internal/protocol"
	"ecstore/internal/rpc"
	"ecstore/internal/rpc/wire"
)

const (
	// SpareOpenDelay is when a Fetcher opens the spare slots, before an overwrite can make them drop the
	// version. Shorter downloads do not need them.
	SpareOpenDelay    = timeout.SpareOpen
	keepAliveInterval = timeout.StreamKeepAlive
)

// ErrSourceUnavailable accompanies protocol.ErrFewFragments if a call has failed for a reason that says
// nothing about a fragment, so that a retry may succeed.
var ErrSourceUnavailable = errors.New("a source is unavailable")

// ErrNoMemory means that a span has to be decoded, and that SpanFetch.ReserveDecoding has refused the memory.
var ErrNoMemory = errors.New("no memory to decode a span")

// Transport reaches the sources, which are numbered like those of a read.Read. The receiver of
// a call that was sent gets exactly one outcome, on another goroutine.
type Transport interface {
	CallOpen(source protocol.Slot, message rpc.Bytes, receiver rpc.Receiver, token uint32) (isSent bool)
	CallWindow(source protocol.Slot, message rpc.Bytes, receiver rpc.Receiver, token uint32) (isSent bool)
	CloseStream(stream protocol.StreamID, sources protocol.SlotSet)
}

// LatencyModel decides when a source is slow.
type LatencyModel interface {
	GetHedgeDelay() time.Duration
	// ClaimHedge reports whether a span that has waited for age may replace the late sources.
	ClaimHedge(late protocol.SlotSet, age time.Duration) bool
	ObserveLatency(source protocol.Slot, latency time.Duration)
}

// Source is what a Fetcher knows about one server.
type Source struct {
	// Open holds the indexes that the stream is known to have. It can have others, because a read
	// passes on one copy of each index, and no reply after the tenth index.
	Open protocol.SlotSet
	// Listed holds the indexes that the first open is expected to find, and Excluded those never to use.
	Listed, Excluded protocol.SlotSet
	// RemainingOpens bounds the read requests to the server. It must be positive with Listed.
	RemainingOpens uint16
	// generation counts the opens that have ended. Each one outdates the failures of earlier windows.
	generation uint8
}

// Config configures a Fetcher.
type Config struct {
	Transport Transport
	Latency   LatencyModel
	Partition protocol.PartitionID
	Epoch     protocol.Epoch
	Key       string
	Version   protocol.VersionID
	Stream    protocol.StreamID
	// Header begins every open and window. It is empty, or a wire.Scheduling header.
	Header []byte
	// Slots selects the elements of Sources that exist. A lower one is preferred.
	Slots   protocol.SlotSet
	Sources [protocol.MaxSourceCount]Source
	// Contacted holds the slots that may have opened Stream.
	Contacted protocol.SlotSet
	// Slow holds the slots to avoid from the start.
	Slow protocol.SlotSet
	// DecodingDelay is added to the hedge delay of a fetch of one run.
	DecodingDelay time.Duration
	// OnCorruptChunk, if set, is called for each window that fails its checksum. It must not block.
	OnCorruptChunk func()
}

// Fetcher keeps the streams of one version open until Close. One goroutine uses it at a time.
type Fetcher struct {
	Config
	// wake tells that goroutine that a reply arrived.
	wake chan struct{}

	// mutex guards Sources, Contacted, the fields below and every SpanFetch.
	mutex sync.Mutex
	// slow holds the slots to avoid, and opening those whose reply to an open is outstanding.
	slow, opening protocol.SlotSet
	// first is the fetch of the first span. It takes the fragments that are small enough to be in the
	// reply to an open.
	first                                         *SpanFetch
	keepAlive                                     *time.Timer
	fetchedBytes                                  int
	hasOpenedSpares, hasUnavailableSource, closed bool
	// pendingChunkCount counts the chunks of the outstanding windows. chunkLatency is the latency per chunk of the last prompt one, or 0.
	pendingChunkCount int
	chunkLatency      time.Duration
}

// NewFetcher takes over the streams that config.Sources have open.
func NewFetcher(config *Config) *Fetcher {
	f := &Fetcher{Config: *config, slow: config.Slow, wake: make(chan struct{}, 1)}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.keepAlive = time.AfterFunc(SpareOpenDelay, f.keepStreamsOpen)
	return f
}

// Close may be called more than once.
func (f *Fetcher) Close() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if !f.closed {
		f.closed = true
		f.keepAlive.Stop()
		f.Transport.CloseStream(f.Stream, f.Contacted)
	}
}

// SetHeader replaces Config.Header.
func (f *Fetcher) SetHeader(header []byte) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.Header = header
}

// GetPromptIndexes returns the indexes that a source which is not slow is expected to supply.
func (f *Fetcher) GetPromptIndexes() (indexes protocol.SlotSet) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for slot := range (f.Slots &^ f.slow).All() {
		indexes |= f.Sources[slot].Open | f.Sources[slot].Listed
	}
	return indexes
}

// TakeFetchedBytes returns the number of fragment bytes received since the previous call.
func (f *Fetcher) TakeFetchedBytes() (byteCount int) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	byteCount, f.fetchedBytes = f.fetchedBytes, 0
	return byteCount
}

func (f *Fetcher) signalReply() {
	select {
	case f.wake <- struct{}{}:
	default:
	}
}

// recordOutcome counts a failure of the source's disk as permanent, so that such a disk can be drained.
func (f *Fetcher) recordOutcome(status protocol.Status, err error) {
	f.hasUnavailableSource = f.hasUnavailableSource || err != nil || status == protocol.StatusOverloaded
}

// windowCall identifies a window in its RPC token.
type windowCall struct {
	slot, index protocol.Slot
	generation  uint8
}

func unpackWindowCall(token uint32) windowCall {
	return windowCall{protocol.Slot(token), protocol.Slot(token >> 8), uint8(token >> 16)}
}

func (f *Fetcher) beginMessage() []byte {
	const windowMessageSize = 48
	return append(make([]byte, 0, windowMessageSize), f.Header...)
}

func (f *Fetcher) callWindow(slot, index protocol.Slot, offset int64, length int, receiver rpc.Receiver) (isSent bool) {
	window := wire.StreamWindow{Stream: f.Stream, Version: f.Version, Index: index, Offset: offset, Length: length}
	token := uint32(slot) | uint32(index)<<8 | uint32(f.Sources[slot].generation)<<16
	return f.Transport.CallWindow(slot, wire.AppendStreamWindow(f.beginMessage(), window), receiver, token)
}

// decodeWindowReply turns an error into protocol.StatusFailed.
func (f *Fetcher) decodeWindowReply(payload []byte, err error) (reply wire.StreamData) {
	if err == nil {
		reply, err = wire.DecodeStreamData(payload)
	}
	f.recordOutcome(reply.Status, err)
	if err != nil {
		reply.Status = protocol.StatusFailed
	}
	return reply
}

// recordWindowStatus updates the source of call. A server that answers but has no stream, as after a
// restart, is asked to open one.
func (f *Fetcher) recordWindowStatus(call windowCall, status protocol.Status) {
	source := &f.Sources[call.slot]
	switch {
	case status == protocol.StatusOK:
		source.Open |= 1 << call.index &^ source.Excluded
	case status != protocol.StatusExpired || call.generation != source.generation:
	case source.Open == 0 || source.Open.Contains(call.index):
		source.Open = 0
		f.openSlot(call.slot)
	}
}

// keepStreamsOpen runs while the Fetcher is open, however slowly the client reads.
func (f *Fetcher) keepStreamsOpen() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if !f.closed {
		f.sendKeepAlives(f.Slots &^ f.openSpareSlots())
		f.keepAlive.Reset(keepAliveInterval)
	}
}

// sendKeepAlives sends an empty window to each of slots.
func (f *Fetcher) sendKeepAlives(slots protocol.SlotSet) {
	for slot := range slots.All() {
		index := slot % protocol.SlotCount
		if open := f.Sources[slot].Open; open != 0 {
			index = open.GetLowest()
		}
		f.callWindow(slot, index, 0, 0, rpc.ReceiverFunc(f.receiveKeepAlive))
	}
}

func (f *Fetcher) receiveKeepAlive(token uint32, payload []byte, err error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.recordWindowStatus(unpackWindowCall(token), f.decodeWindowReply(payload, err).Status)
	f.signalReply()
}

// openSpareSlots asks the slots without a known stream for one, once per Fetcher, and returns them. A slot
// that the read has asked first gets a keep-alive: if its stream is open, its last request remains for a restart.
func (f *Fetcher) openSpareSlots() (slots protocol.SlotSet) {
	if f.hasOpenedSpares {
		return 0
	}
	f.hasOpenedSpares = true
	for slot := range f.Slots.All() {
		if f.Sources[slot].Open == 0 {
			slots.Add(slot)
		}
	}
	for slot := range (slots &^ f.Contacted).All() {
		f.openSlot(slot)
	}
	f.sendKeepAlives(slots &^ f.opening)
	return slots
}

// openSlot is the only sender of requests that count toward protocol.MaxReadRequests.
func (f *Fetcher) openSlot(slot protocol.Slot) {
	if f.closed || f.opening.Contains(slot) || f.Sources[slot].RemainingOpens == 0 {
		return
	}
	message := wire.AppendRequest(f.beginMessage(), &protocol.Request{
		Kind: protocol.RequestRead, Partition: f.Partition, Epoch: f.Epoch, Key: f.Key,
		Fetch: protocol.Fetch{Mode: protocol.FetchTarget, Version: f.Version, Stream: f.Stream},
	})
	if f.Transport.CallOpen(slot, message, rpc.ReceiverFunc(f.receiveOpen), uint32(slot)) {
		f.Sources[slot].RemainingOpens--
		f.opening.Add(slot)
		f.Contacted.Add(slot)
	} else {
		f.Sources[slot].Listed = 0
	}
}

func (f *Fetcher) receiveOpen(token uint32, payload []byte, err error) {
	var reply protocol.Reply
	if err == nil {
		err = wire.DecodeReply(payload, &reply)
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	slot, source := protocol.Slot(token), &f.Sources[token]
	f.recordOutcome(reply.Status, err)
	if err == nil && reply.FragmentVersion == f.Version {
		for _, fragment := range reply.Fragments {
			// An open does not read the disk, so it says nothing about Slow.
			f.slow &^= 1 << slot &^ f.Slow
			switch {
			case source.Excluded.Contains(fragment.Index):
			case len(fragment.Data) == 0:
				source.Open.Add(fragment.Index)
			case f.first != nil:
				f.first.acceptInline(slot, &fragment)
			}
		}
	}
	f.opening.Remove(slot)
	source.Listed = 0
	source.generation++
	f.signalReply()
}

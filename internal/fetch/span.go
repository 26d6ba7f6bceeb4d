package fetch

import (
	"context"
	"fmt"
	"hash/crc32"
	"time"

	"ecstore/internal/base/buffer"
	"ecstore/internal/erasure"
	"ecstore/internal/protocol"
	"ecstore/internal/rpc"
)

// A span whose known sources have failed broadcasts its windows up to maxBroadcastCount times before it
// fails. The interval lets a queued open or a reconnection finish.
const (
	maxBroadcastCount = 3
	broadcastInterval = 500 * time.Millisecond
)

// slotWindows holds the indexes that one span has asked one slot for.
type slotWindows struct {
	// requested applies to this generation of the source.
	requested, pending protocol.SlotSet
	generation         uint8
}

// SpanFetch gathers some runs of one span, each in one window, or else enough others to compute them. A window with a damaged
// chunk counts as missing, so a caller that lacks runs may still get each stripe by itself.
type SpanFetch struct {
	Span erasure.Span
	// ReserveDecoding, if set before Start, is asked for the memory of the runs that are not needed before the first of them is requested.
	// It must not block. If it refuses, the fetch does without hedges while it can, and otherwise fails with ErrNoMemory.
	ReserveDecoding func(size int) bool
	fetcher         *Fetcher
	started         time.Time

	// memory has the needed runs in the order of their indexes. Each other element of runs is nil, or a buffer of its own. All are
	// allocated at their first use, when the pool's latest buffer is still in the processor's cache.
	memory []byte
	runs   erasure.Chunks
	// lacksMemory says that the last call of requestRuns has stopped at ReserveDecoding.
	lacksMemory bool

	// needed holds the runs to return, and verified those that have arrived.
	needed, verified protocol.SlotSet
	windows          [protocol.MaxSourceCount]slotWindows
	// pendingSlots have an outstanding window, and verifiedSlots have delivered a chunk.
	pendingSlots, verifiedSlots protocol.SlotSet
	// firstSlots owe the reply to a window that was sent at started.
	firstSlots     protocol.SlotSet
	broadcastCount int
	// copying holds the indexes whose replies are writing to the buffer without the mutex. Once sealed, no
	// further reply does, so a late one cannot touch a buffer that is being read or was reused.
	copying protocol.SlotSet
	sealed  bool
}

// NewSpan prepares to fetch the runs with the indexes in needed. Start and Release must follow.
func (f *Fetcher) NewSpan(span erasure.Span, needed protocol.SlotSet) *SpanFetch {
	return &SpanFetch{Span: span, fetcher: f, needed: needed}
}

// StartStripe begins to fetch the chunks of one stripe with the indexes in needed. Release must follow.
func (f *Fetcher) StartStripe(stripe erasure.Stripe, needed protocol.SlotSet) *SpanFetch {
	s := f.NewSpan(stripe.GetSpan(), needed)
	s.Start()
	return s
}

// GetRun returns the memory of a needed run, which has no checksums. It must not be called between Start and the end of Wait.
func (s *SpanFetch) GetRun(index protocol.Slot) []byte { return s.allocateRun(index) }

// AddRun precedes Start. It says that the caller has filled GetRun with chunks that were verified earlier.
func (s *SpanFetch) AddRun(index protocol.Slot) { s.verified.Add(index) }

// Start asks for the missing runs.
func (s *SpanFetch) Start() {
	f := s.fetcher
	f.mutex.Lock()
	defer f.mutex.Unlock()
	s.started = time.Now()
	if s.Span.FragmentOffset == 0 {
		f.first = s
	}
	s.requestRuns()
	s.firstSlots = s.pendingSlots
}

func (s *SpanFetch) isSufficient(indexes protocol.SlotSet) bool {
	return s.needed&^indexes == 0 || indexes.Count() >= protocol.DataFragmentCount
}

// requestRuns asks for runs until those from prompt sources suffice, or no known source is left.
func (s *SpanFetch) requestRuns() {
	f := s.fetcher
	s.lacksMemory = false
	for {
		expected, candidates := s.verified|s.copying, protocol.SlotSet(0)
		for slot := range (f.Slots &^ f.slow).All() {
			candidates |= s.findUnrequested(slot)
			expected |= s.windows[slot].pending&f.Sources[slot].Open | s.windows[slot].requested&f.Sources[slot].Listed
		}
		if s.isSufficient(expected) {
			return
		}
		missing, lastResorts := protocol.AllSlots&^expected, protocol.SlotSet(0)
		switch {
		case s.needed&missing&^candidates == 0:
			missing &= s.needed
		case !s.ensureDecodingMemory():
			s.lacksMemory = true
			return
		case (expected | candidates).Count() < protocol.DataFragmentCount:
			f.openSpareSlots()
			lastResorts = f.slow
		}
		if !s.requestAnyRun(f.Slots&^f.slow, missing) && !s.requestAnyRun(lastResorts, missing) {
			return
		}
	}
}

// ensureDecodingMemory reports whether runs that are not needed may be requested.
func (s *SpanFetch) ensureDecodingMemory() bool {
	if s.ReserveDecoding != nil && s.ReserveDecoding((protocol.SlotCount-s.needed.Count())*s.Span.RunLength) {
		s.ReserveDecoding = nil
	}
	return s.ReserveDecoding == nil
}

// findUnrequested returns the indexes that slot has open or listed, and has not been asked for since its last open.
func (s *SpanFetch) findUnrequested(slot protocol.Slot) protocol.SlotSet {
	source, windows := &s.fetcher.Sources[slot], &s.windows[slot]
	if windows.generation != source.generation {
		windows.generation, windows.requested = source.generation, 0
	}
	return (source.Open | source.Listed) &^ windows.requested &^ windows.pending
}

// requestAnyRun asks one of slots for one of indexes, and reports whether there was such a pair.
func (s *SpanFetch) requestAnyRun(slots, indexes protocol.SlotSet) bool {
	for slot := range slots.All() {
		if candidates := s.findUnrequested(slot) & indexes; candidates != 0 {
			s.requestRun(slot, candidates.GetLowest())
			return true
		}
	}
	return false
}

func (s *SpanFetch) requestRun(slot, index protocol.Slot) {
	s.windows[slot].requested.Add(index)
	if s.fetcher.Sources[slot].Listed != 0 {
		s.fetcher.openSlot(slot)
	} else if s.fetcher.callWindow(slot, index, s.Span.FragmentOffset, s.Span.GetStoredLength(), s) {
		s.windows[slot].pending.Add(index)
		s.pendingSlots.Add(slot)
		s.fetcher.pendingChunkCount += s.Span.StripeCount
	} else {
		s.fetcher.slow.Add(slot)
	}
}

// broadcastWindows asks every slot for every missing index. That repeats the failed windows, and finds
// the copies and the restarts that the Fetcher does not know of. Only a slot with a copy sends bytes.
func (s *SpanFetch) broadcastWindows() {
	s.broadcastCount++
	s.fetcher.sendKeepAlives(s.verifiedSlots)
	for slot := range s.fetcher.Slots.All() {
		for index := range (protocol.AllSlots &^ s.verified &^ s.windows[slot].pending &^ s.fetcher.Sources[slot].Excluded).All() {
			s.requestRun(slot, index)
		}
	}
}

// Receive implements rpc.Receiver.
func (s *SpanFetch) Receive(token uint32, payload []byte, err error) {
	s.receiveWindow(token, payload, err, s.Span.VerifyRun)
}

// ReceiveWithChecksum implements rpc.ChecksumReceiver. The payload has the checksum that the stored ones imply only if its chunks are intact.
func (s *SpanFetch) ReceiveWithChecksum(token uint32, payload []byte, checksum rpc.PayloadChecksum) {
	s.receiveWindow(token, payload, nil, func(index protocol.Slot, stored []byte) bool {
		prefixChecksum := crc32.Checksum(payload[:len(payload)-len(stored)], castagnoli)
		return len(stored) == s.Span.GetStoredLength() && checksum.Equals(s.Span.DeriveChecksum(prefixChecksum, index, stored))
	})
}

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// runVerifier reports whether stored is the run of fragment index.
type runVerifier func(index protocol.Slot, stored []byte) bool

func (s *SpanFetch) receiveWindow(token uint32, payload []byte, err error, verifyRun runVerifier) {
	f, call := s.fetcher, unpackWindowCall(token)
	f.mutex.Lock()
	defer f.mutex.Unlock()
	reply := f.decodeWindowReply(payload, err)
	f.fetchedBytes += len(reply.Data)
	f.pendingChunkCount -= s.Span.StripeCount
	if s.firstSlots.Contains(call.slot) && len(reply.Data) > 0 {
		latency := time.Since(s.started)
		f.Latency.ObserveLatency(call.slot, latency)
		if !f.slow.Contains(call.slot) {
			f.chunkLatency = max(latency/time.Duration(s.Span.StripeCount), 1)
		}
	}
	s.firstSlots.Remove(call.slot)
	f.recordWindowStatus(call, reply.Status)
	windows, isStored := &s.windows[call.slot], false
	switch {
	case reply.Status == protocol.StatusExpired:
	case reply.Status != protocol.StatusOK:
		f.slow.Add(call.slot)
	case s.copying.Contains(call.index):
		// The other copy can still fail its checksum.
		windows.requested.Remove(call.index)
	case !s.sealed && !s.verified.Contains(call.index):
		isStored = s.copyRun(call, reply.Data, verifyRun)
	}
	windows.pending.Remove(call.index)
	if windows.pending == 0 {
		s.pendingSlots.Remove(call.slot)
	}
	if !isStored || s.pendingSlots == 0 || s.isSufficient(s.verified) {
		f.signalReply()
	}
}

// copyRun releases the mutex while it verifies and copies stored.
func (s *SpanFetch) copyRun(call windowCall, stored []byte, verifyRun runVerifier) (isIntact bool) {
	f := s.fetcher
	s.copying.Add(call.index)
	run := s.allocateRun(call.index)
	f.mutex.Unlock()
	isIntact = verifyRun(call.index, stored)
	if isIntact {
		s.Span.CopyRun(run, stored)
	}
	f.mutex.Lock()
	s.copying.Remove(call.index)
	if isIntact {
		s.verified.Add(call.index)
		s.verifiedSlots.Add(call.slot)
	} else if f.OnCorruptChunk != nil {
		f.OnCorruptChunk()
	}
	return isIntact
}

func (s *SpanFetch) allocateRun(index protocol.Slot) []byte {
	switch length := s.Span.RunLength; {
	case s.runs[index] != nil:
	case s.needed.Contains(index):
		s.memory = buffer.Get(s.needed.Count() * length)
		rest := s.memory
		for neededIndex := range s.needed.All() {
			s.runs[neededIndex], rest = rest[:length], rest[length:]
		}
	default:
		s.runs[index] = buffer.Get(length)
	}
	return s.runs[index]
}

// acceptInline takes a whole fragment of one stripe.
func (s *SpanFetch) acceptInline(slot protocol.Slot, fragment *protocol.FragmentData) {
	if !s.sealed && !(s.verified | s.copying).Contains(fragment.Index) && s.Span.VerifyRun(fragment.Index, fragment.Data) {
		s.Span.CopyRun(s.allocateRun(fragment.Index), fragment.Data)
		s.verified.Add(fragment.Index)
		s.verifiedSlots.Add(slot)
	}
	if s.windows[slot].requested.Contains(fragment.Index) {
		s.fetcher.fetchedBytes += len(fragment.Data)
	}
}

// GetData follows Wait. It returns the needed runs in the order of their indexes, which are valid until Release.
func (s *SpanFetch) GetData() ([]byte, error) {
	if s.needed&^s.verified != 0 {
		s.allocateRun(s.needed.GetLowest())
		return s.memory, s.Span.DecodeRuns(&s.runs, s.needed, s.verified)
	}
	return s.memory, nil
}

// AppendChunk follows Wait for one stripe and the one needed index. It appends that chunk and its checksum to fragment.
func (s *SpanFetch) AppendChunk(fragment []byte, index protocol.Slot) ([]byte, error) {
	chunk, err := s.GetData()
	if err != nil {
		return fragment, err
	}
	stripe := s.Span.GetStripe(0)
	return stripe.AppendChunk(fragment, index, chunk), nil
}

// Wait returns once the verified runs suffice, or protocol.ErrFewFragments or ErrNoMemory. With shouldRetry, it
// broadcasts the windows before it fails.
func (s *SpanFetch) Wait(ctx context.Context, shouldRetry bool) error {
	f := s.fetcher
	hedgeDelay := f.Latency.GetHedgeDelay()
	hedge := time.NewTicker(hedgeDelay)
	defer hedge.Stop()
	// The keep-alives of openSpareSlots get hedgeDelay to make a broadcast unnecessary.
	nextBroadcast := time.Now().Add(hedgeDelay)
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for !s.isSufficient(s.verified) || s.copying != 0 {
		s.sealed = s.isSufficient(s.verified)
		if !s.sealed {
			s.requestRuns()
			// The transport ends every call, so a stalled server cannot hold the span for ever.
			switch {
			case s.lacksMemory:
				return ErrNoMemory
			case s.pendingSlots|f.opening != 0:
			case s.broadcastCount == maxBroadcastCount || !shouldRetry:
				return s.newFailure()
			case time.Now().After(nextBroadcast):
				s.broadcastWindows()
				nextBroadcast = time.Now().Add(broadcastInterval)
			}
		}
		f.mutex.Unlock()
		isLate := false
		select {
		case <-f.wake:
		case <-ctx.Done():
		case <-hedge.C:
			isLate = true
		}
		f.mutex.Lock()
		if err := ctx.Err(); err != nil {
			return err
		}
		late, age := (s.pendingSlots|f.opening)&^f.slow, time.Since(s.started)
		if isLate && late != 0 && s.justifiesHedge(late, age, hedgeDelay) && f.Latency.ClaimHedge(late, age) {
			f.slow |= late
		}
	}
	s.sealed = true
	f.slow &^= s.verifiedSlots
	return nil
}

// justifiesHedge reports whether other sources can be expected to be quicker than the late ones, for which s has waited for age.
func (s *SpanFetch) justifiesHedge(late protocol.SlotSet, age, hedgeDelay time.Duration) bool {
	if s.needed.Count() == 1 && s.fetcher.DecodingDelay > 0 && age < hedgeDelay+s.fetcher.DecodingDelay {
		return false
	}
	if s.ReserveDecoding == nil {
		// Only handoffs could replace more late sources than there are parity fragments.
		return late.Count() <= protocol.MaxUnavailableSlots || age >= protocol.DefaultTiming.GetReplyTimeout()
	}
	// This hedge costs ten long windows for one. On a slow link all windows are late, so the others of the Fetcher set the standard.
	f := s.fetcher
	expectedLatency := time.Duration(s.Span.StripeCount) * f.chunkLatency
	if f.chunkLatency == 0 {
		expectedLatency = time.Duration(f.pendingChunkCount) * hedgeDelay
	}
	delay := hedgeDelay + 2*expectedLatency
	return age >= delay && s.ensureDecodingMemory() || age >= protocol.HedgePostponement*delay
}

func (s *SpanFetch) newFailure() error {
	err := fmt.Errorf("%w: the stripe at offset %d has %d intact chunks", protocol.ErrFewFragments, s.Span.ObjectOffset, s.verified.Count())
	if s.fetcher.hasUnavailableSource {
		return fmt.Errorf("%w, and %w", err, ErrSourceUnavailable)
	}
	return err
}

// Release leaves a buffer that a reply is still writing to the garbage collector.
func (s *SpanFetch) Release() {
	f := s.fetcher
	f.mutex.Lock()
	defer f.mutex.Unlock()
	s.sealed = true
	if s.copying == 0 {
		buffer.Put(s.memory)
		for index := range (protocol.AllSlots &^ s.needed).All() {
			buffer.Put(s.runs[index])
		}
		s.memory, s.runs = nil, erasure.Chunks{}
	}
}

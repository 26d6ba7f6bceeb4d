package fetch

import (
	"context"
	"fmt"
	"time"

	"ecstore/internal/base/buffer"
	"ecstore/internal/erasure"
	"ecstore/internal/protocol"
)

// A stripe whose known sources have failed broadcasts its windows up to maxBroadcastCount times before it
// fails. The interval lets a queued open or a reconnection finish.
const (
	maxBroadcastCount = 3
	broadcastInterval = 500 * time.Millisecond
)

// slotWindows holds the indexes that one stripe has asked one slot for.
type slotWindows struct {
	// requested applies to this generation of the source.
	requested, pending protocol.SlotSet
	generation         uint8
}

// StripeFetch gathers some chunks of one stripe, or else enough others to compute them.
type StripeFetch struct {
	Buffer
	fetcher *Fetcher
	started time.Time

	// needed holds the chunks to return, and verified the chunks in the buffer.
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

// StartStripe begins to fetch the chunks with the indexes in needed. Release must follow.
func (f *Fetcher) StartStripe(stripe erasure.Stripe, needed protocol.SlotSet) *StripeFetch {
	s := f.NewStripe(stripe, needed)
	s.Start()
	return s
}

// NewStripe is StartStripe without Start.
func (f *Fetcher) NewStripe(stripe erasure.Stripe, needed protocol.SlotSet) *StripeFetch {
	return &StripeFetch{Buffer: NewBuffer(stripe), fetcher: f, needed: needed}
}

// AddChunk precedes Start. It copies a chunk that was verified earlier.
func (s *StripeFetch) AddChunk(index protocol.Slot, chunk []byte) {
	copy(s.GetChunk(index), chunk)
	s.verified.Add(index)
}

// Start asks for the missing chunks.
func (s *StripeFetch) Start() {
	f := s.fetcher
	f.mutex.Lock()
	defer f.mutex.Unlock()
	s.started = time.Now()
	if s.Stripe.FragmentOffset == 0 {
		f.first = s
	}
	s.requestChunks()
	s.firstSlots = s.pendingSlots
}

func (s *StripeFetch) isSufficient(indexes protocol.SlotSet) bool {
	return s.needed&^indexes == 0 || indexes.Count() >= protocol.DataFragmentCount
}

// requestChunks asks for chunks until those from prompt sources suffice, or no known source is left.
func (s *StripeFetch) requestChunks() {
	f := s.fetcher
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
		case (expected | candidates).Count() < protocol.DataFragmentCount:
			f.openSpareSlots()
			lastResorts = f.slow
		}
		if !s.requestAnyChunk(f.Slots&^f.slow, missing) && !s.requestAnyChunk(lastResorts, missing) {
			return
		}
	}
}

// findUnrequested returns the indexes that slot has open or listed, and has not been asked for since its last open.
func (s *StripeFetch) findUnrequested(slot protocol.Slot) protocol.SlotSet {
	source, windows := &s.fetcher.Sources[slot], &s.windows[slot]
	if windows.generation != source.generation {
		windows.generation, windows.requested = source.generation, 0
	}
	return (source.Open | source.Listed) &^ windows.requested &^ windows.pending
}

// requestAnyChunk asks one of slots for one of indexes, and reports whether there was such a pair.
func (s *StripeFetch) requestAnyChunk(slots, indexes protocol.SlotSet) bool {
	for slot := range slots.All() {
		if candidates := s.findUnrequested(slot) & indexes; candidates != 0 {
			s.requestChunk(slot, candidates.GetLowest())
			return true
		}
	}
	return false
}

func (s *StripeFetch) requestChunk(slot, index protocol.Slot) {
	s.windows[slot].requested.Add(index)
	if s.fetcher.Sources[slot].Listed != 0 {
		s.fetcher.openSlot(slot)
	} else if s.fetcher.callWindow(slot, index, s.Stripe.FragmentOffset, s.Stripe.GetStoredLength(), s) {
		s.windows[slot].pending.Add(index)
		s.pendingSlots.Add(slot)
	} else {
		s.fetcher.slow.Add(slot)
	}
}

// broadcastWindows asks every slot for every missing index. That repeats the failed windows, and finds
// the copies and the restarts that the Fetcher does not know of. Only a slot with a copy sends bytes.
func (s *StripeFetch) broadcastWindows() {
	s.broadcastCount++
	s.fetcher.sendKeepAlives(s.verifiedSlots)
	for slot := range s.fetcher.Slots.All() {
		for index := range (protocol.AllSlots &^ s.verified &^ s.windows[slot].pending &^ s.fetcher.Sources[slot].Excluded).All() {
			s.requestChunk(slot, index)
		}
	}
}

// Receive implements rpc.Receiver.
func (s *StripeFetch) Receive(token uint32, payload []byte, err error) {
	f, call := s.fetcher, unpackWindowCall(token)
	f.mutex.Lock()
	defer f.mutex.Unlock()
	reply := f.decodeWindowReply(payload, err)
	f.fetchedBytes += len(reply.Data)
	if s.firstSlots.Contains(call.slot) && len(reply.Data) > 0 {
		f.Latency.ObserveLatency(call.slot, time.Since(s.started))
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
		isStored = s.copyChunk(call, reply.Data)
	}
	windows.pending.Remove(call.index)
	if windows.pending == 0 {
		s.pendingSlots.Remove(call.slot)
	}
	if !isStored || s.pendingSlots == 0 || s.isSufficient(s.verified) {
		f.signalReply()
	}
}

// copyChunk releases the mutex while it verifies and copies stored.
func (s *StripeFetch) copyChunk(call windowCall, stored []byte) (isIntact bool) {
	f := s.fetcher
	s.copying.Add(call.index)
	f.mutex.Unlock()
	isIntact = s.StoreChunk(call.index, stored)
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

// acceptInline takes a whole fragment of one stripe.
func (s *StripeFetch) acceptInline(slot protocol.Slot, fragment *protocol.FragmentData) {
	if !s.sealed && !(s.verified | s.copying).Contains(fragment.Index) && s.StoreChunk(fragment.Index, fragment.Data) {
		s.verified.Add(fragment.Index)
		s.verifiedSlots.Add(slot)
	}
	if s.windows[slot].requested.Contains(fragment.Index) {
		s.fetcher.fetchedBytes += len(fragment.Data)
	}
}

// GetData follows Wait. It returns the object bytes of the stripe, of which those in the needed chunks
// are valid until Release.
func (s *StripeFetch) GetData() ([]byte, error) {
	if s.needed&^s.verified != 0 {
		return s.Decode(s.verified)
	}
	return s.Memory[:s.Stripe.Length], nil
}

// AppendChunk follows Wait. It appends a needed chunk and its checksum to fragment.
func (s *StripeFetch) AppendChunk(fragment []byte, index protocol.Slot) ([]byte, error) {
	if s.verified.Contains(index) {
		return s.Stripe.AppendChunk(fragment, index, s.GetChunk(index)), nil
	}
	var fragments erasure.Chunks
	fragments[index] = fragment
	err := s.Stripe.Rebuild(&fragments, 1<<index, new(s.getChunks()), s.verified)
	return fragments[index], err
}

// Wait returns once the verified chunks suffice, or protocol.ErrFewFragments. With shouldRetry, it
// broadcasts the windows before it fails.
func (s *StripeFetch) Wait(ctx context.Context, shouldRetry bool) error {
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
			s.requestChunks()
			// The transport ends every call, so a stalled server cannot hold the stripe for ever.
			switch {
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
		if late := (s.pendingSlots | f.opening) &^ f.slow; isLate && late != 0 && f.Latency.ClaimHedge(late, time.Since(s.started)) {
			f.slow |= late
		}
	}
	s.sealed = true
	f.slow &^= s.verifiedSlots
	return nil
}

func (s *StripeFetch) newFailure() error {
	err := fmt.Errorf("%w: the stripe at offset %d has %d intact chunks", protocol.ErrFewFragments, s.Stripe.ObjectOffset, s.verified.Count())
	if s.fetcher.hasUnavailableSource {
		return fmt.Errorf("%w, and %w", err, ErrSourceUnavailable)
	}
	return err
}

// Release leaves a buffer that a reply is still writing to the garbage collector.
func (s *StripeFetch) Release() {
	f := s.fetcher
	f.mutex.Lock()
	defer f.mutex.Unlock()
	s.sealed = true
	if s.copying == 0 {
		buffer.Put(s.Memory)
		s.Memory = nil
	}
}

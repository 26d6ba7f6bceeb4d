package transfer

import (
	"fmt"
	"time"

	"ecstore/internal/base/buffer"
	"ecstore/internal/erasure"
	"ecstore/internal/object"
	"ecstore/internal/protocol"
)

// A stripe whose known sources have failed broadcasts its windows up to maxBroadcastCount times before it
// aborts the download. The interval lets a queued open or a reconnection finish.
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

// stripeFetch gathers the chunks for the bytes from start to end of one stripe.
type stripeFetch struct {
	stripeBuffer
	download   *Download
	start, end int
	started    time.Time

	// needed holds the data chunks that contain the bytes, and verified the chunks in the buffer.
	needed, verified protocol.SlotSet
	windows          [protocol.SlotCount]slotWindows
	// pendingSlots have an outstanding window, and verifiedSlots have delivered a chunk.
	pendingSlots, verifiedSlots protocol.SlotSet
	broadcastCount              int
	// copying holds the indexes whose replies are writing to the buffer without the mutex. Once sealed, no
	// further reply does, so a late one cannot touch a buffer that is being read or was reused.
	copying protocol.SlotSet
	sealed  bool
}

func (d *Download) startFetch(stripe erasure.Stripe, start, end int) *stripeFetch {
	f := &stripeFetch{stripeBuffer: newStripeBuffer(stripe), download: d, start: start, end: end, started: time.Now()}
	for index := start / stripe.ChunkLength; index <= (end-1)/stripe.ChunkLength; index++ {
		f.needed.Add(protocol.Slot(index))
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	f.requestChunks()
	return f
}

func (f *stripeFetch) isSufficient(indexes protocol.SlotSet) bool {
	return f.needed&^indexes == 0 || indexes.Count() >= protocol.DataFragmentCount
}

// requestChunks asks for chunks until those from prompt sources suffice, or no known source is left.
func (f *stripeFetch) requestChunks() {
	d := f.download
	for {
		expected, candidates := f.verified|f.copying, protocol.SlotSet(0)
		for slot := range (protocol.AllSlots &^ d.slow).All() {
			expected, candidates = expected|f.windows[slot].pending&d.sources[slot].open, candidates|f.findUnrequested(slot)
		}
		if f.isSufficient(expected) {
			return
		}
		missing, lastResorts := protocol.AllSlots&^expected, protocol.SlotSet(0)
		switch {
		case f.needed&missing&^candidates == 0:
			missing &= f.needed
		case (expected | candidates).Count() < protocol.DataFragmentCount:
			d.openSpareSlots()
			lastResorts = d.slow
		}
		if !f.requestAnyChunk(protocol.AllSlots&^d.slow, missing) && !f.requestAnyChunk(lastResorts, missing) {
			return
		}
	}
}

// findUnrequested returns the indexes that slot has open and has not been asked for since its last open.
func (f *stripeFetch) findUnrequested(slot protocol.Slot) protocol.SlotSet {
	source, windows := &f.download.sources[slot], &f.windows[slot]
	if windows.generation != source.generation {
		windows.generation, windows.requested = source.generation, 0
	}
	return source.open &^ windows.requested &^ windows.pending
}

// requestAnyChunk asks one of slots for one of indexes, and reports whether there was such a pair.
func (f *stripeFetch) requestAnyChunk(slots, indexes protocol.SlotSet) bool {
	for slot := range slots.All() {
		if candidates := f.findUnrequested(slot) & indexes; candidates != 0 {
			f.requestChunk(slot, candidates.GetLowest())
			return true
		}
	}
	return false
}

func (f *stripeFetch) requestChunk(slot, index protocol.Slot) {
	f.windows[slot].requested.Add(index)
	if f.download.callWindow(slot, index, f.stripe.FragmentOffset, f.stripe.GetStoredLength(), f) {
		f.windows[slot].pending.Add(index)
		f.pendingSlots.Add(slot)
	} else {
		f.download.slow.Add(slot)
	}
}

// broadcastWindows asks every slot for every missing index. That repeats the failed windows, and finds
// the copies and the restarts that the Download does not know of. Only a slot with a copy sends bytes.
func (f *stripeFetch) broadcastWindows() {
	f.broadcastCount++
	f.download.sendKeepAlives(f.verifiedSlots)
	for slot := range protocol.AllSlots.All() {
		for index := range (protocol.AllSlots &^ f.verified &^ f.windows[slot].pending).All() {
			f.requestChunk(slot, index)
		}
	}
}

// Receive implements rpc.Receiver.
func (f *stripeFetch) Receive(token uint32, payload []byte, err error) {
	d, call, reply := f.download, unpackWindowCall(token), decodeWindowReply(payload, err)
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if f.broadcastCount == 0 {
		d.cluster.ObserveBulkLatency(time.Since(f.started))
	}
	d.recordWindowStatus(call, reply.Status)
	windows, isStored := &f.windows[call.slot], false
	switch {
	case reply.Status == protocol.StatusExpired:
	case reply.Status != protocol.StatusOK:
		d.slow.Add(call.slot)
	case f.copying.Contains(call.index):
		// The other copy can still fail its checksum.
		windows.requested.Remove(call.index)
	case !f.sealed && !f.verified.Contains(call.index):
		isStored = f.copyChunk(call, reply.Data)
	}
	if windows.pending.Remove(call.index); windows.pending == 0 {
		f.pendingSlots.Remove(call.slot)
	}
	if !isStored || f.pendingSlots == 0 || f.isSufficient(f.verified) {
		signal(d.wake)
	}
}

// copyChunk releases the mutex while it verifies and copies stored.
func (f *stripeFetch) copyChunk(call windowCall, stored []byte) (isIntact bool) {
	d := f.download
	f.copying.Add(call.index)
	d.mutex.Unlock()
	isIntact = f.storeChunk(call.index, stored)
	d.mutex.Lock()
	f.copying.Remove(call.index)
	if isIntact {
		f.verified.Add(call.index)
		f.verifiedSlots.Add(call.slot)
	} else {
		// The slot remains a last resort: its other chunks may be intact.
		d.slow.Add(call.slot)
	}
	return isIntact
}

// awaitFetch returns the bytes of f, which are valid until releaseFetch.
func (d *Download) awaitFetch(f *stripeFetch) ([]byte, error) {
	if err := f.awaitChunks(); err != nil {
		return nil, err
	}
	if f.needed&^f.verified != 0 {
		if _, err := f.decode(f.verified); err != nil {
			return nil, err
		}
	}
	return f.memory[f.start:f.end], nil
}

// awaitChunks seals f once its verified chunks suffice.
func (f *stripeFetch) awaitChunks() error {
	d := f.download
	hedgeDelay := d.cluster.GetBulkHedgeDelay()
	hedge := time.NewTicker(hedgeDelay)
	defer hedge.Stop()
	// The keep-alives of openSpareSlots get hedgeDelay to make a broadcast unnecessary.
	nextBroadcast := time.Now().Add(hedgeDelay)
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for !f.isSufficient(f.verified) || f.copying != 0 {
		if f.sealed = f.isSufficient(f.verified); !f.sealed {
			f.requestChunks()
			// The transport ends every call, so a stalled server cannot hold the stripe for ever.
			switch {
			case f.pendingSlots|d.opening != 0:
			case f.broadcastCount == maxBroadcastCount:
				return fmt.Errorf("%w: %w: the stripe at offset %d has %d intact chunks",
					object.ErrUnavailable, protocol.ErrFewFragments, f.stripe.ObjectOffset, f.verified.Count())
			case time.Now().After(nextBroadcast):
				f.broadcastWindows()
				nextBroadcast = time.Now().Add(broadcastInterval)
			}
		}
		d.mutex.Unlock()
		isLate := false
		select {
		case <-d.wake:
		case <-hedge.C:
			isLate = true
		}
		d.mutex.Lock()
		if isLate {
			d.slow |= f.pendingSlots
		}
	}
	f.sealed = true
	d.slow &^= f.verifiedSlots
	return nil
}

// releaseFetch leaves a buffer that a reply is still writing to the garbage collector.
func (d *Download) releaseFetch(f *stripeFetch) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if f.sealed = true; f.copying == 0 {
		buffer.Put(f.memory)
		f.memory = nil
	}
}

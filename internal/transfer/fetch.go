package transfer

import (
	"fmt"
	"time"

	"ecstore/internal/buffer"
	"ecstore/internal/erasure"
	"ecstore/internal/object"
	"ecstore/internal/protocol"
	"ecstore/internal/wire"
)

// stripeFetch gathers the chunks for the bytes from start to end of one stripe.
type stripeFetch struct {
	stripeBuffer
	download   *Download
	start, end int
	started    time.Time

	// needed holds the data chunks that contain the bytes.
	needed protocol.SlotSet
	// Each index is requested once. pending and verified are disjoint subsets of requested.
	requested, pending, verified protocol.SlotSet
	// retried holds the indexes that left requested, once, because their source had lost the stream
	// or another one has opened it.
	retried protocol.SlotSet
	// copying counts the replies that are writing to the buffer without the mutex. Once sealed, no
	// further reply does, so a late one cannot touch a buffer that is being read or was reused.
	copying int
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

// requestChunks asks for chunks until those from prompt sources suffice, or none is left.
func (f *stripeFetch) requestChunks() {
	d := f.download
	// A failure makes its index slow, so one that no longer is has a source that works again.
	recovered := f.requested &^ (f.pending | f.verified | f.retried | d.slow)
	f.requested, f.retried = f.requested&^recovered, f.retried|recovered
	for {
		expected := f.verified | f.pending&^d.slow
		if f.isSufficient(expected) {
			return
		}
		candidates := d.open &^ d.slow &^ f.requested
		switch {
		case f.needed&^expected&^candidates == 0:
			candidates &= f.needed
		case (expected | candidates).Count() < protocol.DataFragmentCount:
			d.openSpareSlots()
			candidates = d.open &^ f.requested
		}
		if candidates == 0 {
			return
		}
		index := candidates.GetLowest()
		f.requested.Add(index)
		if d.callWindow(d.sources[index], index, f.stripe.FragmentOffset, f.stripe.GetStoredLength(), f) == nil {
			f.pending.Add(index)
		} else {
			d.slow.Add(index)
			f.requestFromHome(d.sources[index], index)
		}
	}
}

// requestFromHome asks the home slot of index after failedSource, a handoff holder, did not deliver
// it. A read keeps one source of each index, although both may have opened it.
func (f *stripeFetch) requestFromHome(failedSource, index protocol.Slot) {
	d := f.download
	if failedSource != index && !f.sealed && d.streams.Contacted.Contains(index) &&
		d.callWindow(index, index, f.stripe.FragmentOffset, f.stripe.GetStoredLength(), f) == nil {
		f.pending.Add(index)
	}
}

// Receive implements rpc.Receiver.
func (f *stripeFetch) Receive(token uint32, payload []byte, err error) {
	d, source, index := f.download, protocol.Slot(token/protocol.SlotCount), protocol.Slot(token%protocol.SlotCount)
	var reply wire.StreamData
	if err == nil {
		reply, err = wire.DecodeStreamData(payload)
	}
	d.cluster.ObserveBulkLatency(time.Since(f.started))
	d.mutex.Lock()
	defer d.mutex.Unlock()
	isIntact := err == nil && reply.Status == protocol.StatusOK
	if isIntact && !f.sealed {
		f.copying++
		d.mutex.Unlock()
		isIntact = f.storeChunk(index, reply.Data)
		d.mutex.Lock()
		f.copying--
		if isIntact {
			f.verified.Add(index)
			d.sources[index] = source
		}
	}
	f.pending.Remove(index)
	// A source that failed once remains a last resort: its other chunks may be intact.
	if !isIntact {
		d.slow.Add(index)
	}
	if err == nil && reply.Status == protocol.StatusExpired && source == d.sources[index] && !f.retried.Contains(index) {
		f.retried.Add(index)
		f.requested.Remove(index)
		d.reopenSource(index)
	} else if !isIntact {
		f.requestFromHome(source, index)
	}
	if !isIntact || f.pending == 0 || f.isSufficient(f.verified) {
		signal(d.wake)
	}
}

// awaitFetch returns the bytes of f, which are valid until releaseFetch.
func (d *Download) awaitFetch(f *stripeFetch) ([]byte, error) {
	hedgeDelay := d.cluster.GetBulkHedgeDelay()
	hedge := time.NewTimer(hedgeDelay)
	defer hedge.Stop()
	d.mutex.Lock()
	for !f.isSufficient(f.verified) || f.copying > 0 {
		if f.sealed = f.isSufficient(f.verified); !f.sealed {
			// The transport ends every call, so a stalled server cannot hold the stripe for ever.
			if f.requestChunks(); f.pending|d.opening == 0 {
				d.mutex.Unlock()
				return nil, fmt.Errorf("%w: %w: the stripe at offset %d has %d intact chunks",
					object.ErrUnavailable, protocol.ErrFewFragments, f.stripe.ObjectOffset, f.verified.Count())
			}
		}
		d.mutex.Unlock()
		isLate := false
		select {
		case <-d.wake:
		case <-hedge.C:
			isLate = true
			hedge.Reset(hedgeDelay)
		}
		d.mutex.Lock()
		if isLate {
			d.slow |= f.pending
		}
	}
	f.sealed = true
	d.slow &^= f.verified
	d.mutex.Unlock()
	if f.needed&^f.verified != 0 {
		if _, err := f.decode(f.verified); err != nil {
			return nil, err
		}
	}
	return f.memory[f.start:f.end], nil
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

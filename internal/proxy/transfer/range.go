package transfer

import (
	"sync"
	"time"

	"ecstore/internal/base/buffer"
	"ecstore/internal/erasure"
	"ecstore/internal/protocol"
)

const (
	stripeMemory = protocol.SlotCount * erasure.MaxChunkLength
	// maxPrefetchStripes is how many stripes a Download has in flight.
	maxPrefetchStripes = 6
	maxReadAhead       = maxPrefetchStripes * erasure.MaxStripeLength
	// A range drops its fetches once its client has taken minStallDuration for one of them while
	// memory is scarce, or else maxStallDuration. It fetches their bytes again when the client continues.
	minStallDuration = 20 * time.Millisecond
	maxStallDuration = time.Second
)

// rangeWriter passes the verified bytes of one range to a client that may be arbitrarily slow.
type rangeWriter struct {
	download *Download
	consume  func(data []byte, isLast bool) error
	// The bytes from start to offset were consumed, and those from offset to next are in queue.
	start, offset, next, end int64
	// readAhead restarts from one chunk after a stall, which bounds the bytes that are fetched twice.
	readAhead  int64
	relay      []byte
	stallTimer *time.Timer

	// mutex guards the fields below while writeStart is not zero, when stallTimer may use them.
	mutex sync.Mutex
	// queue holds fetches of stripeMemory each. With isPinned, the client is reading the first one.
	queue                []*rangeFetch
	writeStart           time.Time
	isPinned, hasStalled bool
}

func (w *rangeWriter) writeRange() error {
	w.offset, w.next, w.readAhead = w.start, w.start, maxReadAhead
	w.stallTimer = time.AfterFunc(maxStallDuration, w.checkStall)
	defer func() {
		w.stallTimer.Stop()
		w.dropFetches(0)
		buffer.Put(w.relay)
	}()
	for w.offset < w.end {
		if err := w.fillQueue(); err != nil {
			return err
		}
		data, err := w.queue[0].awaitBytes(w.download.streams.GetHedgeDelay())
		if err == nil {
			err = w.writeFetch(data)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (w *rangeWriter) fillQueue() error {
	d := w.download
	reservedCount := len(w.queue)
	if reservedCount == 0 {
		reservedCount = w.countRequiredStripes()
		if err := d.account.reserve(reservedCount*stripeMemory, w.offset > w.start); err != nil {
			return err
		}
	}
	for w.next < min(w.end, w.offset+w.readAhead) && len(w.queue) < maxPrefetchStripes {
		if len(w.queue) >= reservedCount && !d.account.reserveSpare(stripeMemory) {
			break
		}
		stripe, _ := d.layout.FindStripe(w.next)
		start := int(w.next - stripe.ObjectOffset)
		chunkEnd := (start + int(w.readAhead) + stripe.ChunkLength - 1) / stripe.ChunkLength * stripe.ChunkLength
		end := min(w.end-stripe.ObjectOffset, int64(min(stripe.Length, chunkEnd)))
		fetch := d.startFetch(stripe, start, int(end), d.Cache.acceptsRange(w.end-w.start))
		w.queue, w.next = append(w.queue, fetch), stripe.ObjectOffset+end
	}
	if unusedCount := reservedCount - len(w.queue); unusedCount > 0 {
		d.account.release(unusedCount * stripeMemory)
	}
	return nil
}

// countRequiredStripes returns how many stripes an empty queue waits for. A short range is admitted as a whole:
// stripe by stripe, an overloaded proxy would start more ranges than it finishes.
func (w *rangeWriter) countRequiredStripes() (count int) {
	for offset := w.start; offset < w.end; count++ {
		if w.offset > w.start || count == maxPrefetchStripes {
			return 1
		}
		stripe, _ := w.download.layout.FindStripe(offset)
		offset = stripe.ObjectOffset + int64(stripe.Length)
	}
	return count
}

// writeFetch consumes data, the bytes of the first fetch, up to a stall. It then drops that fetch.
func (w *rangeWriter) writeFetch(data []byte) (err error) {
	account := w.download.account
	isPinned := w.readAhead >= erasure.MaxStripeLength && account.pin(stripeMemory)
	w.mutex.Lock()
	w.writeStart, w.isPinned, w.hasStalled = time.Now(), isPinned, false
	w.stallTimer.Reset(minStallDuration)
	w.mutex.Unlock()
	for len(data) > 0 && err == nil {
		piece := data
		if !isPinned {
			piece = w.copyToRelay(data)
			if piece == nil {
				break
			}
		}
		data, w.offset = data[len(piece):], w.offset+int64(len(piece))
		err = w.consume(piece, w.offset == w.end)
	}
	if isPinned {
		account.Unpin(stripeMemory)
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.stallTimer.Stop()
	w.writeStart = (time.Time{})
	if w.hasStalled {
		w.dropFetches(0)
		w.next, w.readAhead = w.offset, erasure.MaxChunkLength
	} else {
		w.dropFetch(w.queue[0])
		w.queue, w.readAhead = w.queue[1:], min(2*w.readAhead, maxReadAhead)
	}
	return err
}

// copyToRelay returns a copy of the start of data, or nil if a stall has dropped data.
func (w *rangeWriter) copyToRelay(data []byte) []byte {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.hasStalled {
		return nil
	}
	if w.relay == nil {
		w.relay = buffer.Get(relayLength)
	}
	return w.relay[:copy(w.relay, data)]
}

func (w *rangeWriter) checkStall() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	switch duration := time.Since(w.writeStart); {
	case w.writeStart.IsZero():
	case duration < minStallDuration || duration < maxStallDuration && !w.download.account.budget.IsUnderPressure():
		w.stallTimer.Reset(minStallDuration)
	case w.isPinned:
		w.hasStalled = true
		w.dropFetches(1)
	default:
		w.hasStalled = true
		w.dropFetches(0)
	}
}

// dropFetches shortens the queue to keptCount fetches.
func (w *rangeWriter) dropFetches(keptCount int) {
	for _, fetch := range w.queue[keptCount:] {
		w.dropFetch(fetch)
	}
	w.queue = w.queue[:keptCount]
}

func (w *rangeWriter) dropFetch(fetch *rangeFetch) {
	fetch.release()
	w.download.account.release(stripeMemory)
}

package transfer

import (
	"errors"
	"sync"
	"time"

	"ecstore/internal/base/buffer"
	"ecstore/internal/erasure"
	"ecstore/internal/fetch"
	"ecstore/internal/protocol"
)

const (
	stripeMemory = protocol.SlotCount * erasure.MaxChunkLength
	// A range starts with baseReadAhead bytes in flight. One of long blocks grows to maxReadAhead while it waits for its
	// servers, which keeps the disks of all ten data fragments busy.
	baseReadAhead = 6 * erasure.MaxStripeLength
	maxReadAhead  = erasure.MaxBlockLength + 2*erasure.MaxRunLength
	// maxWriteLength keeps the bytes in the processor's cache between the checksum of the object and the write.
	maxWriteLength = 512 << 10
	// maxQueueLength bounds the fetches of a range, which are short in an object of short parts.
	maxQueueLength = 16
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
	readAhead int64
	// Before the offset fallbackEnd, where a fetch has failed, a fetch has at most fallbackStripeCount stripes.
	fallbackEnd         int64
	fallbackStripeCount int
	relay               []byte
	stallTimer          *time.Timer

	// mutex guards the fields below while writeStart is not zero, when stallTimer may use them.
	mutex sync.Mutex
	// queue holds the fetches in the order of their bytes. With isPinned, the client is reading the first one.
	queue                []*rangeFetch
	writeStart           time.Time
	isPinned, hasStalled bool
}

func (w *rangeWriter) writeRange() error {
	w.offset, w.next, w.readAhead = w.start, w.start, baseReadAhead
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
		waitStart := time.Now()
		data, err := w.queue[0].awaitBytes(w.download.streams.GetHedgeDelay())
		if err == nil {
			err = w.writeFetch(data, time.Since(waitStart))
		} else if w.queue[0].span.StripeCount > 1 {
			w.beginFallback(err)
			continue
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// beginFallback drops the queue, whose first fetch has failed with err, and plans its bytes in shorter ones. Those need less memory
// for decoding, and single stripes also use the intact chunks of damaged runs.
func (w *rangeWriter) beginFallback(err error) {
	failed := w.queue[0]
	w.fallbackEnd, w.fallbackStripeCount = w.offset+int64(failed.end-failed.start), 1
	if errors.Is(err, fetch.ErrNoMemory) {
		w.fallbackStripeCount = maxShortStripes
	}
	w.dropFetches(0)
	w.next = w.offset
}

// fillQueue waits for memory only while the queue is empty.
func (w *rangeWriter) fillQueue() error {
	account := w.download.account
	for w.next < min(w.end, w.offset+w.readAhead) && len(w.queue) < maxQueueLength {
		plan, isOptional := w.planFetch(w.next, true)
		if (isOptional || len(w.queue) > 0) && account.reserveSpare(plan.memorySize) {
			w.startFetch(plan)
		} else if len(w.queue) > 0 {
			break
		} else if err := w.startRequiredFetches(); err != nil {
			return err
		}
	}
	return nil
}

// startRequiredFetches starts the next fetch, or all those of a short range. That is admitted as a whole:
// fetch by fetch, an overloaded proxy would start more ranges than it finishes.
func (w *rangeWriter) startRequiredFetches() error {
	isWhole := w.offset == w.start && w.end-w.start <= w.readAhead
	plans, memorySize := make([]fetchPlan, 0, 2), 0
	for offset := w.next; len(plans) == 0 || isWhole && offset < w.end && len(plans) < maxQueueLength; {
		plan, _ := w.planFetch(offset, false)
		plans, memorySize = append(plans, plan), memorySize+plan.memorySize
		offset += int64(plan.end - plan.start)
	}
	if err := w.download.account.reserve(memorySize, w.offset > w.start); err != nil {
		return err
	}
	for _, plan := range plans {
		w.startFetch(plan)
	}
	return nil
}

// startFetch takes over the reserved memory of plan.
func (w *rangeWriter) startFetch(plan fetchPlan) {
	d := w.download
	w.queue = append(w.queue, d.startFetch(plan, d.Cache.acceptsRange(w.end-w.start)))
	w.next += int64(plan.end - plan.start)
}

// writeFetch consumes data, the bytes of the first fetch, up to a stall. It then drops that fetch, for which it has waited for waitDuration.
func (w *rangeWriter) writeFetch(data []byte, waitDuration time.Duration) (err error) {
	account, memorySize, length := w.download.account, w.queue[0].memorySize, int64(len(data))
	isPinned := w.readAhead >= erasure.MaxStripeLength && account.pin(memorySize)
	start := time.Now()
	w.mutex.Lock()
	w.writeStart, w.isPinned, w.hasStalled = start, isPinned, false
	w.stallTimer.Reset(minStallDuration)
	w.mutex.Unlock()
	for timedEnd := w.offset + erasure.MaxStripeLength; len(data) > 0 && err == nil; {
		if w.offset >= timedEnd {
			timedEnd = w.offset + erasure.MaxStripeLength
			w.restartStallClock()
		}
		piece := data[:min(len(data), maxWriteLength)]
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
		account.Unpin(memorySize)
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.stallTimer.Stop()
	w.writeStart = time.Time{}
	if w.hasStalled {
		w.dropFetches(0)
		w.next, w.readAhead = w.offset, erasure.MaxChunkLength
	} else {
		w.dropFetch(w.queue[0])
		w.queue = w.queue[1:]
		w.adjustReadAhead(length, waitDuration > time.Since(start))
	}
	return err
}

// restartStallClock keeps a long fetch from stalling at a rate at which a short one does not.
func (w *rangeWriter) restartStallClock() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.writeStart = time.Now()
}

// adjustReadAhead follows a fetch of length bytes without a stall. isServerBound says that the servers were slower than the client.
func (w *rangeWriter) adjustReadAhead(length int64, isServerBound bool) {
	switch {
	case w.readAhead < baseReadAhead:
		w.readAhead = min(2*w.readAhead, baseReadAhead)
	case isServerBound && w.download.layout.HasLongBlocks():
		w.readAhead = min(2*w.readAhead, maxReadAhead)
	default:
		w.readAhead = max(w.readAhead-length/4, baseReadAhead)
	}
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
	for _, dropped := range w.queue[keptCount:] {
		w.dropFetch(dropped)
	}
	w.queue = w.queue[:keptCount]
}

func (w *rangeWriter) dropFetch(f *rangeFetch) {
	f.release()
	w.download.account.release(f.memorySize)
}

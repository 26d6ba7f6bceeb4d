package rpc

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"ecstore/internal/base/buffer"
	"ecstore/internal/base/eventloop"
	"ecstore/internal/base/prefetch"
)

const (
	minDraftCapacity = 16 << 10
	maxDraftCapacity = 2 << 20
	// A frame of at least minAttachSize bytes is queued without a copy.
	minAttachSize = 32 << 10
	// The first chunk is small because a client may have 1,000 links with one frame each.
	firstChunkSize = 4 << 10
	nextChunkSize  = 32 << 10
	// tailPrefetchSize covers the next few small frames.
	tailPrefetchSize = 256
	// A queue above maxSweepSize gets its own goroutine, so that copying it to
	// the kernel does not delay the flusher's other links.
	maxSweepSize = 256 << 10
)

// link is the part of a connection that clients and servers share: the send
// queue and the shutdown state.
type link struct {
	lane         Lane
	writeTimeout time.Duration
	// budget is nil on a server.
	budget *queueBudget
	// lifetime ends when the link is closed; its cause is the reason.
	lifetime    context.Context
	endLifetime context.CancelCauseFunc
	// draftCapacity tracks the largest frame of unknown size, so that encoders rarely reallocate.
	draftCapacity atomic.Int32
	// lastReplyID has the utilization bits of a recent reply, on a client. windowStartTime belongs to the pacer of flusher.
	lastReplyID     atomic.Uint64
	windowStartTime time.Duration
	// The padding separates the fields above, which rarely change, from those that every frame changes.
	_ [prefetch.LineBytes]byte

	// batch[batchIndex][batchOffset:] is the next data to write.
	batch       [][]byte
	batchIndex  int
	batchOffset int
	batchSize   int64
	// drained signals a decrease of queuedSize, or isClosed.
	drained sync.Cond
	// socket and flusher are nil until attachSocketLocked, and constant afterwards.
	socket  *socket
	flusher *flusher
	// deferringTask, unless it is nil, writes the deferred frames instead of flusher. It is constant too.
	deferringTask *eventloop.Task
	// queue holds the full chunks, which precede tail.
	queue [][]byte
	// borrowedBatch and borrowedQueue list the data of the attachments in batch and queue.
	borrowedBatch, borrowedQueue []borrowedChunk

	// mutex protects all fields from batch on.
	mutex sync.Mutex
	// tail is one group. Its last frame starts at lastOffset.
	tail       []byte
	lastOffset int
	// queuedSize is the length of batch, queue and tail. It may be read without mutex.
	queuedSize atomic.Int64
	frameCount int32
	// callCount counts the frames that have asked for the next sweep.
	callCount int32
	isClosed  bool
	// isScheduled and isDeferred record membership in the flusher's two lists.
	isScheduled bool
	isDeferred  bool
	// dueTime is the ReadClock value at which the deferred frames of the queue must be written, or 0.
	dueTime time.Duration
	// dueDelay is the argument of the deferFlushAndUnlock call that set dueTime.
	dueDelay time.Duration
	// isWriting grants one goroutine the batch fields and the socket's write side.
	isWriting bool
	// chargedSize is the part of queuedSize that budget counts.
	chargedSize int64
	// needsFlush records a flush request that arrived while isWriting was set.
	needsFlush bool
}

func (l *link) initializeLink(lane Lane, writeTimeout time.Duration) {
	l.lane, l.writeTimeout = lane, writeTimeout
	l.lifetime, l.endLifetime = context.WithCancelCause(context.Background())
	l.drained.L = &l.mutex
	l.draftCapacity.Store(minDraftCapacity)
}

// attachSocketLocked ends the handshake. The caller must flush what has been queued during it.
func (l *link) attachSocketLocked(socket *socket, flushers *flusherPool) {
	l.socket = socket
	if !l.isClosed {
		l.flusher = flushers.assignFlusher(l.lane)
		if socket.isInMemory() {
			l.flusher.pacer.usesRuntimeTimer.Store(true)
		}
	}
}

// encodeDraft takes an expectedSize of 0 as unknown.
func (l *link) encodeDraft(encoder Encoder, expectedSize int) (pendingFrame, error) {
	if a, isAttachment := encoder.(*Attachment); isAttachment && len(a.Data) >= MinAttachmentSize && a.getSize() <= MaxMessageSize {
		return a.encodeDraft(), nil
	}
	if expectedSize > 0 {
		return encodeDraft(encoder, headerSize+expectedSize)
	}
	capacity := int(l.draftCapacity.Load())
	draft, err := encodeDraft(encoder, capacity)
	if len(draft.data) > capacity {
		l.draftCapacity.Store(int32(min(len(draft.data), maxDraftCapacity)))
	}
	return draft, err
}

// isAttachable reports whether data is queued without a copy. The capacity condition keeps memory proportional to queuedSize.
func isAttachable(data []byte) bool { return len(data) >= minAttachSize && 4*len(data) >= cap(data) }

// enqueueLocked queues draft as a frame, and takes ownership of it.
func (l *link) enqueueLocked(draft pendingFrame, kind frameKind, callID uint64) {
	if draft.attachment != nil {
		l.enqueueAttachmentLocked(draft, kind, callID)
		return
	}
	if isAttachable(draft.data) {
		l.attachChunkLocked(draft.finishFrame(kind, callID))
		return
	}
	if l.isClosed {
		return
	}
	l.queuedSize.Add(int64(len(draft.data)))
	l.copyFramesLocked(frameList{draft.data, 0, 1})
	writeHeader(l.tail[l.lastOffset:], kind, callID)
	buffer.Put(draft.data)
}

// enqueueFramesAndLock takes ownership of frames, which may be empty, and returns with the mutex held.
func (l *link) enqueueFramesAndLock(frames frameList) {
	if isAttachable(frames.data) {
		finishGroup(frames.data, frames.lastOffset)
		l.mutex.Lock()
		l.attachChunkLocked(frames.data)
		return
	}
	l.mutex.Lock()
	if frames.count > 0 && !l.isClosed {
		l.queuedSize.Add(int64(len(frames.data)))
		l.copyFramesLocked(frames)
	}
	buffer.Put(frames.data)
}

// copyFramesLocked copies frames to the tail of an open link. The caller adds them to queuedSize.
func (l *link) copyFramesLocked(frames frameList) {
	copy(l.reserveTailLocked(len(frames.data)), frames.data)
	l.extendTailLocked(frames)
	prefetch.OwnRange(uintptr(unsafe.Pointer(unsafe.SliceData(l.tail)))+uintptr(len(l.tail)), uintptr(min(tailPrefetchSize, cap(l.tail)-len(l.tail))))
}

// reserveTailLocked returns size bytes behind the tail of an open link. extendTailLocked must follow.
func (l *link) reserveTailLocked(size int) []byte {
	if l.tail == nil {
		l.tail = buffer.Get(max(firstChunkSize, size))[:0]
	} else if cap(l.tail)-len(l.tail) < size {
		l.sealTailLocked()
		l.tail = buffer.Get(max(nextChunkSize, size))[:0]
	}
	return l.tail[len(l.tail):][:size]
}

// extendTailLocked adds frames, which have been written to the start of the result of reserveTailLocked. They may be empty.
func (l *link) extendTailLocked(frames frameList) {
	if frames.count > 0 {
		l.frameCount += int32(frames.count)
		l.lastOffset, l.tail = len(l.tail)+frames.lastOffset, l.tail[:len(l.tail)+len(frames.data)]
	} else if len(l.tail) == 0 {
		buffer.Put(l.tail)
		l.tail = nil
	}
}

// attachChunkLocked takes ownership of chunk, a pooled buffer of complete groups.
func (l *link) attachChunkLocked(chunk []byte) {
	if !l.isClosed {
		l.queuedSize.Add(int64(len(chunk)))
		l.frameCount++
		l.sealTailLocked()
		l.queue = append(l.queue, chunk)
	}
}

func (l *link) sealTailLocked() {
	if l.tail == nil {
		return
	}
	finishGroup(l.tail, l.lastOffset)
	l.queue, l.tail = append(l.queue, l.tail), nil
}

func (l *link) hasFramesLocked() bool { return l.frameCount > 0 }

func (l *link) discardFramesLocked() {
	l.queue, l.borrowedQueue, l.tail, l.frameCount = nil, nil, nil, 0
}

// scheduleFlushAndUnlock arranges for the queue to be written soon.
func (l *link) scheduleFlushAndUnlock() {
	if !l.lane.isBatched() || l.flusher == nil {
		l.startWriterAndUnlock()
		return
	}
	wasScheduled := l.isScheduled
	l.isScheduled = true
	l.mutex.Unlock()
	if !wasScheduled {
		l.flusher.scheduleLink(l)
	}
}

// deferFlushAndUnlock arranges for the queue to be written within twice delay,
// unless other traffic flushes it earlier.
func (l *link) deferFlushAndUnlock(delay time.Duration) {
	if !l.isScheduled && l.hasFramesLocked() && l.flusher != nil && (l.dueTime == 0 || delay < l.dueDelay) {
		// The rounding lets the links of a flusher share the expirations of its timer.
		if dueTime := (ReadClock() + 2*delay).Truncate(delay); l.dueTime == 0 || dueTime < l.dueTime {
			l.dueTime, l.dueDelay = dueTime, delay
			if l.deferringTask != nil {
				l.deferringTask.SetTimer(dueTime - ReadClock())
			} else {
				l.flusher.deferLinkLocked(l)
			}
		}
	}
	l.mutex.Unlock()
}

// flushScheduled is the flusher's entry point. It returns the counts of the frames flushed, as in traffic.
func (l *link) flushScheduled() (frameCount, callCount int) {
	l.mutex.Lock()
	l.isScheduled = false
	frameCount, callCount, l.callCount = int(l.frameCount), int(l.callCount), 0
	if l.queuedSize.Load() > maxSweepSize {
		l.startWriterAndUnlock()
	} else {
		l.flushAndUnlock()
	}
	return frameCount, callCount
}

// flushAndUnlock writes the queue on the calling goroutine without blocking.
// A new goroutine writes whatever the socket does not accept.
func (l *link) flushAndUnlock() {
	hasBatch := l.takeBatchLocked()
	l.mutex.Unlock()
	if hasBatch && (!l.writeBatch(0) || l.finishBatch()) {
		go l.runWriter()
	}
}

func (l *link) startWriterAndUnlock() {
	hasBatch := l.takeBatchLocked()
	l.mutex.Unlock()
	if hasBatch {
		go l.runWriter()
	}
}

// runWriter writes the current batch, and every batch that is requested meanwhile.
func (l *link) runWriter() {
	for l.writeBatch(l.writeTimeout) && l.finishBatch() {
	}
}

// takeBatchLocked moves the queue to the batch and reports whether the caller
// has become the writer.
func (l *link) takeBatchLocked() bool {
	l.needsFlush = l.isWriting
	if l.isWriting || l.isClosed || l.socket == nil || !l.hasFramesLocked() {
		return false
	}
	if l.dueTime != 0 && l.deferringTask != nil {
		l.deferringTask.CancelTimer()
	}
	l.isWriting, l.dueTime = true, 0
	l.sealTailLocked()
	l.batch, l.queue = l.queue, l.batch[:0]
	l.borrowedBatch, l.borrowedQueue = l.borrowedQueue, nil
	l.batchIndex, l.batchSize, l.frameCount = 0, l.queuedSize.Load(), 0
	return true
}

// finishBatch reports whether the caller remains the writer, with a new batch.
func (l *link) finishBatch() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.queuedSize.Add(-l.batchSize)
	l.chargeQueueLocked()
	l.drained.Broadcast()
	l.isWriting = false
	return l.needsFlush && l.takeBatchLocked()
}

// writeBatch reports whether it wrote the whole batch. An error closes the link.
func (l *link) writeBatch(timeout time.Duration) (isComplete bool) {
	for l.batchIndex < len(l.batch) {
		count, err := l.socket.WriteChunks(l.batch[l.batchIndex:], l.batchOffset, timeout)
		if err != nil {
			l.closeLink(wrapConnectionError(err))
		}
		if count == 0 {
			return false
		}
		l.batchOffset += count
		for l.batchIndex < len(l.batch) && l.batchOffset >= len(l.batch[l.batchIndex]) {
			l.batchOffset -= len(l.batch[l.batchIndex])
			l.releaseChunk(l.batch[l.batchIndex])
			l.batch[l.batchIndex] = nil
			l.batchIndex++
		}
	}
	return true
}

// closeLink closes the link. The cause of the first call is retained.
func (l *link) closeLink(cause error) {
	l.mutex.Lock()
	l.closeAndUnlock(cause)
}

func (l *link) closeAndUnlock(cause error) {
	socket := l.socket
	if l.flusher != nil && !l.isClosed {
		l.flusher.countLink(l.lane, -1)
	}
	l.isClosed = true
	l.discardFramesLocked()
	l.chargeQueueLocked()
	l.endLifetime(cause)
	l.drained.Broadcast()
	l.mutex.Unlock()
	if socket != nil {
		socket.closer.Close()
	}
}

func wrapConnectionError(err error) error {
	return fmt.Errorf("%w: %w", ErrConnectionLost, err)
}

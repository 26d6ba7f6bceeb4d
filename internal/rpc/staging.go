package rpc

import (
	"sync"
	"sync/atomic"
	"unsafe"

	"ecstore/internal/base/buffer"
	"ecstore/internal/base/prefetch"
)

// stagingQueue holds the messages that a flusher has yet to queue on their connections.
type stagingQueue struct {
	mutex   sync.Mutex
	pending messageList
	// isClosed changes under both mutexes.
	isClosed bool
	_        [prefetch.LineBytes]byte
	// drainCount changes under both mutexes too, when pending is taken.
	drainCount atomic.Uint64
	_          [prefetch.LineBytes]byte

	// drainMutex protects the fields below and the stagedChain of each connection, and keeps the messages in order.
	drainMutex sync.Mutex
	drained    messageList
	// connections holds those with a message in drained.
	connections []*clientConnection
	// rejected holds the indexes of the messages that have to be sent one by one.
	rejected []uint32
}

// stagedChain links the messages of one connection in stagingQueue.drained.
type stagedChain struct {
	firstIndex, lastIndex   uint32
	messageCount, byteCount int
}

// maxChainSize keeps the frames of a chain within the size of one group.
const maxChainSize = MaxMessageSize / 2

func (f *flusher) stageMessages(list *messageList) Receipt {
	q := &f.staging
	q.mutex.Lock()
	isFirst, isClosed, receipt := len(q.pending.messages) == 0, q.isClosed, Receipt{q, q.drainCount.Load()}
	q.pending.messages, q.pending.data = append(q.pending.messages, list.messages...), append(buffer.Grow(q.pending.data, len(list.data)), list.data...)
	q.mutex.Unlock()
	if isClosed {
		q.drainMessages()
	} else if isFirst {
		f.requestSweep()
	}
	return receipt
}

// drainMessages queues the pending messages on their connections, with one lock for each of those.
func (q *stagingQueue) drainMessages() {
	q.drainMutex.Lock()
	defer q.drainMutex.Unlock()
	q.mutex.Lock()
	q.pending, q.drained = q.drained, q.pending
	q.drainCount.Add(1)
	q.mutex.Unlock()
	q.chainMessages()
	for _, connection := range q.connections {
		q.enqueueChain(connection)
	}
	for _, index := range q.rejected {
		q.resendMessage(&q.drained.messages[index])
	}
	clear(q.connections)
	q.connections, q.rejected = q.connections[:0], q.rejected[:0]
	q.drained.clearMessages()
}

// chainMessages first prefetches the drafts, since other processors have written them.
func (q *stagingQueue) chainMessages() {
	messages, offset := q.drained.messages, uint32(0)
	prefetch.LoadRange(uintptr(unsafe.Pointer(unsafe.SliceData(q.drained.data))), uintptr(len(q.drained.data)))
	for index := range uint32(len(messages)) {
		message := &messages[index]
		if !message.isRepetition {
			offset += message.size
		}
		message.offset = offset - message.size
		connection := message.channel.connection
		chain := &connection.staged
		if chain.messageCount == 0 {
			chain.firstIndex, q.connections = index, append(q.connections, connection)
		} else {
			messages[chain.lastIndex].nextIndex = index
		}
		chain.lastIndex, chain.messageCount, chain.byteCount = index, chain.messageCount+1, chain.byteCount+int(message.size)
	}
}

// copyDraft fills frameData, which has the size of message.
func (q *stagingQueue) copyDraft(frameData []byte, message *stagedMessage) {
	copy(frameData, q.drained.data[message.offset:])
	if patch := &message.patch; patch.Offset != 0 {
		*(*[PatchLength]byte)(frameData[headerSize+int(patch.Offset):]) = patch.Data
	}
}

// enqueueChain checks the connection once for all its messages. Those from the first that needs any other treatment are rejected.
func (q *stagingQueue) enqueueChain(connection *clientConnection) {
	chain, messages := connection.staged, q.drained.messages
	connection.staged = stagedChain{}
	connection.mutex.Lock()
	index, queuedCount, callCount := chain.firstIndex, 0, 0
	if connection.acceptsChainLocked(chain) {
		connection.prepareCallsLocked(chain.messageCount)
		maxChannelCalls, replyDelay := connection.config.MaxOutstandingCalls/2, connection.encodeReplyDelayLocked()
		space, offset, lastOffset := connection.reserveTailLocked(chain.byteCount), 0, 0
		for ; queuedCount < chain.messageCount; queuedCount++ {
			message := &messages[index]
			channel, kind, callID := message.channel, kindNotification, uint64(0)
			if channel.failure.Load() != nil || channel.callCount >= maxChannelCalls || channel.blocker.hasDroppedOutbound.Load() {
				break
			}
			if message.receiver != nil {
				kind, callID, callCount = kindRequest, channel.addCallLocked(message.receiver, message.token)|replyDelay, callCount+1
			}
			frameData := space[offset:][:message.size]
			q.copyDraft(frameData, message)
			writeHeader(frameData, kind, channel.id.tagCallID(callID))
			index, lastOffset, offset = message.nextIndex, offset, offset+len(frameData)
		}
		connection.extendTailLocked(frameList{space[:offset], lastOffset, queuedCount})
		connection.queuedSize.Add(int64(offset))
		connection.chargeQueueLocked()
	}
	connection.requestFlushAndUnlock(callCount)
	for range chain.messageCount - queuedCount {
		q.rejected, index = append(q.rejected, index), messages[index].nextIndex
	}
}

// acceptsChainLocked reports whether c is open, has no injected block, and is below half of its limits.
func (c *clientConnection) acceptsChainLocked(chain stagedChain) bool {
	return !c.isClosed && !c.config.Faults.HasBlocks() && chain.byteCount <= maxChainSize &&
		!c.exceedsSizeLimitLocked(2) && 2*(c.calls.countCalls()+chain.messageCount) < maxCallCount
}

// prepareCallsLocked precedes up to count calls of addCallLocked.
func (c *clientConnection) prepareCallsLocked(count int) {
	c.lastUseTick = c.tick
	c.calls.prefetchFreeSlots(count)
}

// resendMessage replaces the channel of message if that is closed, which it may have been for a long time.
func (q *stagingQueue) resendMessage(message *stagedMessage) {
	channel, draft := message.channel, buffer.Get(int(message.size))
	defer buffer.Put(draft)
	q.copyDraft(draft, message)
	err := channel.peer.sendMessage(channel.connection.lane, Bytes(draft[headerSize:]), len(draft), message.receiver, message.token)
	if err == nil || message.receiver == nil {
		return
	}
	// The receiver gets a new goroutine, because the caller may hold a lock that it needs.
	receiver, token := message.receiver, message.token
	deliverError := func() { receiver.Receive(token, nil, err) }
	if q.isClosed {
		go deliverError()
	} else {
		channel.peer.client.goroutines.Go(deliverError)
	}
}

// closeQueue follows the closing of the connections. It fails the pending messages, and makes Flush fail later ones.
func (q *stagingQueue) closeQueue() {
	for isClosed := false; !isClosed; {
		q.drainMessages()
		q.drainMutex.Lock()
		q.mutex.Lock()
		isClosed = q.isClosed || len(q.pending.messages) == 0
		q.isClosed = isClosed
		q.mutex.Unlock()
		q.drainMutex.Unlock()
	}
}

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
	// rejected holds the indexes of the messages that their connection has not accepted.
	rejected []uint32
}

// stagedChain links the messages of one connection in stagingQueue.drained.
type stagedChain struct {
	isUsed                bool
	firstIndex, lastIndex uint32
}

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

// chainMessages also prefetches the drafts in the order of their addresses, since other processors have written them.
func (q *stagingQueue) chainMessages() {
	messages, offset := q.drained.messages, uint32(0)
	for index := range uint32(len(messages)) {
		message := &messages[index]
		prefetch.LoadRange(uintptr(unsafe.Pointer(&q.drained.data[offset])), uintptr(message.size))
		message.offset, offset = offset, offset+message.size
		connection := message.channel.connection
		if chain := &connection.staged; chain.isUsed {
			messages[chain.lastIndex].nextIndex, chain.lastIndex = index, index
		} else {
			*chain, q.connections = stagedChain{true, index, index}, append(q.connections, connection)
		}
	}
}

func (q *stagingQueue) getDraft(message *stagedMessage) []byte {
	return q.drained.data[message.offset:][:message.size]
}

func (q *stagingQueue) enqueueChain(connection *clientConnection) {
	callCount, byteCount := 0, 0
	connection.staged.isUsed = false
	connection.mutex.Lock()
	for index, hasNext := connection.staged.firstIndex, true; hasNext; {
		message := &q.drained.messages[index]
		if channel := message.channel; channel.admitMessageLocked(message.receiver) != nil {
			q.rejected = append(q.rejected, index)
		} else {
			kind, callID := channel.registerCallLocked(message.receiver, message.token)
			if kind == kindRequest {
				callCount++
			}
			if !channel.blocker.shouldDropOutbound() {
				connection.copyFramesLocked(frameList{q.getDraft(message), 0, 1})
				writeHeader(connection.tail[connection.lastOffset:], kind, callID)
				byteCount += int(message.size)
			}
		}
		index, hasNext = message.nextIndex, message.nextIndex != 0
	}
	// One atomic addition serves all frames, because each would wait for the stores before it.
	connection.queuedSize.Add(int64(byteCount))
	connection.chargeQueueLocked()
	connection.requestFlushAndUnlock(callCount)
}

// resendMessage replaces the channel of message if that is closed, which it may have been for a long time.
func (q *stagingQueue) resendMessage(message *stagedMessage) {
	channel, draft := message.channel, q.getDraft(message)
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

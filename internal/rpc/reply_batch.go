package rpc

import (
	"time"

	"ecstore/internal/base/buffer"
	"ecstore/internal/base/eventloop"
)

// replyBufferSize lets every reply below minAttachSize be encoded without a reallocation.
const replyBufferSize = 2 * minAttachSize

// ReplyBatch sends a burst of replies from the calling goroutine. It encodes them without a lock, and needs one lock
// and one system call per connection. The zero value is ready for use, by one goroutine at a time.
type ReplyBatch struct {
	lists []replyList
	// isOfReader is set in the batch that HandleBatch gets, which ignores the reply delay of the client.
	isOfReader bool
	// task is that of the reader, or nil.
	task *eventloop.Task
}

// replyList holds the replies of a ReplyBatch to one connection.
type replyList struct {
	connection *serverConnection
	frames     frameList
	// delay is the lowest reply delay of the calls.
	delay time.Duration
}

// AddReply is like call.Reply, but the reply may be held until Flush. Outside HandleBatch, the reply to a client that
// paces its writes waits for the replies to the next of them instead.
func (b *ReplyBatch) AddReply(call Call, encoder Encoder) {
	if call.GetFaults().GetReplyDelay() > 0 {
		call.Reply(encoder)
		return
	}
	if call.IsOneWay() || call.channel.blocker.shouldDropOutbound() {
		return
	}
	list := b.findList(call.channel.connection)
	list.delay = min(list.delay, decodeReplyDelay(call.id))
	list.appendReply(call, encoder)
	if len(list.frames.data) >= minAttachSize {
		list.enqueueRepliesAndLock()
		if list.connection.queuedSize.Load() >= maxSweepSize {
			list.connection.flushAndUnlock()
		} else {
			list.connection.mutex.Unlock()
		}
	}
}

func (b *ReplyBatch) findList(connection *serverConnection) *replyList {
	// The replies to one connection are mostly consecutive, so the search starts at the end.
	for index := len(b.lists) - 1; index >= 0; index-- {
		if b.lists[index].connection == connection {
			return &b.lists[index]
		}
	}
	b.lists = append(b.lists, replyList{connection: connection, delay: maxReplyDelay})
	return &b.lists[len(b.lists)-1]
}

func (l *replyList) appendReply(call Call, encoder Encoder) {
	frames := &l.frames
	if frames.data == nil {
		frames.data = buffer.Get(replyBufferSize)[:0]
	}
	kind, offset := kindReply, len(frames.data)
	if call.channel.isQueueFull() {
		kind, encoder = kindReplyQueueFull, nil
	}
	data, err := appendPooledDraft(frames.data, encoder)
	if err != nil {
		kind, data = kindReplyTooLarge, data[:offset+headerSize]
	}
	writeHeader(data[offset:], kind, call.getReplyID())
	frames.data, frames.lastOffset, frames.count = data, offset, frames.count+1
}

// enqueueRepliesAndLock returns with the mutex of the connection held.
func (l *replyList) enqueueRepliesAndLock() {
	l.connection.enqueueFramesAndLock(l.frames)
	l.frames = frameList{}
}

// Flush sends the added replies without blocking, and empties the batch.
func (b *ReplyBatch) Flush() {
	for index := range b.lists {
		list := &b.lists[index]
		list.enqueueRepliesAndLock()
		switch connection := list.connection; {
		case b.isOfReader && connection.lane != LaneInteractive:
			// The reader handles the next request meanwhile, whose reply may share the following write.
			connection.startWriterAndUnlock()
		case b.isOfReader || list.delay == 0:
			connection.flushAndUnlock()
		default:
			connection.deferFlushAndUnlock(list.delay)
		}
	}
	clear(b.lists)
	b.lists = b.lists[:0]
}

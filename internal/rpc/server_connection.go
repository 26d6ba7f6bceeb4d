package rpc

import (
	"slices"
	"sync/atomic"
	"time"

	"ecstore/internal/base/format"
)

// Call identifies a received message. It may be copied and retained.
type Call struct {
	channel *serverChannel
	// id is 0 for a notification.
	id uint64
}

// Lane returns the lane on which the message arrived.
func (c Call) Lane() Lane { return c.channel.connection.lane }

// IsOneWay reports whether the message was sent with Notify.
func (c Call) IsOneWay() bool { return c.id == 0 }

// GetVersion returns the wire version of the connection, which the reply must not exceed.
func (c Call) GetVersion() format.Version { return c.channel.connection.version }

// ClientName returns the sender's ClientConfig.Name.
func (c Call) ClientName() string { return c.channel.connection.clientName }

// Reply queues the reply. It may be called from any goroutine, during or after
// Handle, and never blocks. A reply made during its own Handle call may be held
// until that call returns. Reply does not run encoder if the message is
// one-way or the connection is closed. The client ignores a second reply.
func (c Call) Reply(encoder Encoder) {
	if !c.enqueueReplyAndLock(encoder) {
		return
	}
	if c.isFlushedByReader() {
		c.channel.connection.holdRepliesAndUnlock()
	} else {
		c.channel.connection.scheduleFlushAndUnlock()
	}
}

// holdRepliesAndUnlock leaves the queued replies to the reader, and has them sent even if its next Handle call blocks.
func (c *serverConnection) holdRepliesAndUnlock() {
	if c.hasMoreRequests.Load() {
		c.deferFlushAndUnlock(blockedHandlerFlushDelay)
	} else {
		c.mutex.Unlock()
	}
}

// isFlushedByReader must follow the queueing of the reply. The reader clears handledCallID before it
// reads queuedSize, and the caller has the opposite order, so at least one of them flushes.
func (c Call) isFlushedByReader() bool { return c.channel.connection.handledCallID.Load() == c.id }

// enqueueReplyAndLock reports whether it queued the reply. If so, it returns
// with the connection's mutex held and the caller must arrange a flush.
func (c Call) enqueueReplyAndLock(encoder Encoder) bool {
	connection := c.channel.connection
	if c.IsOneWay() || connection.lifetime.Err() != nil || c.channel.blocker.shouldDropOutbound() {
		return false
	}
	draft, kind := c.channel.encodeReply(encoder)
	if delay := c.channel.server.config.Faults.GetReplyDelay(); delay > 0 {
		c.channel.delayed.delayFrame(&connection.link, draft.finishFrame(kind, c.id), delay)
		return false
	}
	connection.mutex.Lock()
	connection.enqueueLocked(draft, kind, c.id)
	return true
}

// ReplyBatch sends a burst of replies, such as those of a group commit, from
// the calling goroutine, with one system call per connection and no goroutine
// wake-up. The zero value is ready for use, by one goroutine at a time.
type ReplyBatch struct {
	connections []*serverConnection
}

// AddReply is like call.Reply, but the reply may be held until Flush. For a client that
// paces its writes, it waits for the replies to the next of them instead.
func (b *ReplyBatch) AddReply(call Call, encoder Encoder) {
	if !call.enqueueReplyAndLock(encoder) {
		return
	}
	if delay := decodeReplyDelay(call.id); delay > 0 {
		call.channel.connection.deferFlushAndUnlock(delay)
		return
	}
	if call.isFlushedByReader() {
		call.channel.connection.holdRepliesAndUnlock()
		return
	}
	call.channel.connection.mutex.Unlock()
	if !slices.Contains(b.connections, call.channel.connection) {
		b.connections = append(b.connections, call.channel.connection)
	}
}

// Flush sends the added replies without blocking, and empties the batch.
func (b *ReplyBatch) Flush() {
	for _, connection := range b.connections {
		connection.mutex.Lock()
		connection.flushAndUnlock()
	}
	clear(b.connections)
	b.connections = b.connections[:0]
}

// serverConnection is an accepted, authenticated connection.
type serverConnection struct {
	link
	// dialed is the Server that accepted the connection.
	dialed     *Server
	clientName string
	version    format.Version
	// channels belongs to the reader goroutine.
	channels []channelEntry
	// handledCallID is the call inside Handle, or 0. The reader goroutine
	// flushes the reply to that call.
	handledCallID atomic.Uint64
	// holdStartTime is the readClock value of the reader's last read or flush.
	holdStartTime time.Duration
	// hasMoreRequests says that the reader calls Handle again before it flushes.
	hasMoreRequests atomic.Bool
	// requests holds those that the reader has prefetched.
	requests []receivedRequest
}

// encodeReply returns the reply frame, or a frame that fails the call.
func (c *serverChannel) encodeReply(encoder Encoder) (pendingFrame, frameKind) {
	failure := kindReplyQueueFull
	if c.connection.queuedSize.Load()+c.delayed.size.Load() < int64(c.server.config.MaxQueuedBytes) {
		draft, err := c.connection.encodeDraft(encoder, 0)
		if err == nil {
			return draft, kindReply
		}
		failure = kindReplyTooLarge
	}
	return pendingFrame{data: make([]byte, headerSize)}, failure
}

package rpc

import (
	"time"

	"ecstore/internal/base/cpuload"
	"ecstore/internal/base/eventloop"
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

// Reply queues the reply, which another goroutine then writes. It may be called from any goroutine, during or after
// Handle, and never blocks. It does not run encoder if the message is one-way or the connection is closed. The
// client ignores a second reply.
func (c Call) Reply(encoder Encoder) {
	connection := c.channel.connection
	if c.IsOneWay() || connection.lifetime.Err() != nil || c.channel.blocker.shouldDropOutbound() {
		return
	}
	draft, kind := c.channel.encodeReply(encoder)
	if delay := c.GetFaults().GetReplyDelay(); delay > 0 {
		c.channel.delayed.delayFrame(&connection.link, draft.finishFrame(kind, c.getReplyID()), delay)
		return
	}
	connection.mutex.Lock()
	connection.enqueueLocked(draft, kind, c.getReplyID())
	connection.callCount++
	connection.scheduleFlushAndUnlock()
}

// getReplyID returns the call ID of the reply frame.
func (c Call) getReplyID() uint64 {
	if c.GetVersion() < format.Version4 {
		return c.id
	}
	return replaceReplyDelay(c.id, cpuload.GetUtilization())
}

// serverConnection is an accepted, authenticated connection.
type serverConnection struct {
	// dialed is the Server that accepted the connection.
	dialed     *Server
	clientName string
	version    format.Version
	link
	// task runs the reader, which the comments call its goroutine.
	task *eventloop.Task

	// The other fields belong to the reader goroutine.
	channels []channelEntry
	// requests holds those of the last read, and deferred the deferrable ones among them.
	requests, deferred []Request
	backlog            requestBacklog
	replies            ReplyBatch
	// holdStartTime is the ReadClock value at which replies first waited for another batch, or 0.
	holdStartTime time.Duration
}

func (c *serverChannel) isQueueFull() bool {
	return c.connection.queuedSize.Load()+c.delayed.size.Load() >= int64(c.server.config.MaxQueuedBytes)
}

// encodeReply returns the reply frame, or a frame that fails the call.
func (c *serverChannel) encodeReply(encoder Encoder) (pendingFrame, frameKind) {
	failure := kindReplyQueueFull
	if !c.isQueueFull() {
		draft, err := c.connection.encodeDraft(encoder, 0)
		if err == nil {
			return draft, kindReply
		}
		failure = kindReplyTooLarge
	}
	return pendingFrame{data: make([]byte, headerSize)}, failure
}

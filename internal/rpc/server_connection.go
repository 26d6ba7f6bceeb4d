package rpc

import (
	"context"
	"fmt"
	"sync/atomic"

	"ecstore/internal/buffer"
)

// readPauseSize is the size of unsent replies at which a connection stops
// handling requests, which passes back-pressure to a client that reads slowly.
const readPauseSize = 4 << 20

// Call identifies a received message. It may be copied and retained.
type Call struct {
	connection *serverConnection
	// id is 0 for a notification.
	id uint64
}

// Lane returns the lane on which the message arrived.
func (c Call) Lane() Lane { return c.connection.lane }

// IsOneWay reports whether the message was sent with Notify.
func (c Call) IsOneWay() bool { return c.id == 0 }

// ClientName returns the sender's ClientConfig.Name.
func (c Call) ClientName() string { return c.connection.clientName }

// Reply queues the reply. It may be called from any goroutine, during or after
// Handle, and never blocks. A reply made during its own Handle call may be held
// until that call returns. Reply does not run encoder if the message is
// one-way or the connection is closed. The client ignores a second reply.
func (c Call) Reply(encoder Encoder) {
	if !c.IsOneWay() && c.connection.lifetime.Err() == nil {
		c.connection.sendReply(c.id, encoder)
	}
}

// serverConnection is an accepted, authenticated connection.
type serverConnection struct {
	link
	server     *Server
	clientName string
	blocker    blocker
	delayed    delayQueue
	// handledCallID is the call inside Handle, or 0. The reader goroutine
	// flushes the reply to that call.
	handledCallID atomic.Uint64
}

func (c *serverConnection) receiveRequests() error {
	return c.socket.receiveContinuously(func() error {
		if err := c.handleBufferedRequests(); err != nil {
			return err
		}
		if c.queuedSize.Load() > 0 {
			c.mutex.Lock()
			c.flushAndUnlock()
		}
		return nil
	})
}

func (c *serverConnection) handleBufferedRequests() error {
	isDropped := c.blocker.shouldDropInbound()
	for {
		request, ok, err := c.socket.reader.takeFrame()
		if !ok {
			return err
		}
		if request.kind > kindNotification || (request.kind == kindNotification) != (request.callID == 0) {
			return fmt.Errorf("%w: client sent frame kind=%d call_id=%d", ErrProtocol, request.kind, request.callID)
		}
		if isDropped {
			continue
		}
		if err := c.prepareForHandler(); err != nil {
			return err
		}
		c.handledCallID.Store(request.callID)
		c.server.handler.Handle(Call{c, request.callID}, request.payload)
		c.handledCallID.Store(0)
	}
}

// prepareForHandler ensures that queued replies are sent even if the next
// Handle call blocks, and waits while too many are unsent.
func (c *serverConnection) prepareForHandler() error {
	queuedSize := c.queuedSize.Load()
	if queuedSize == 0 {
		return nil
	}
	c.mutex.Lock()
	if queuedSize < maxSweepSize {
		c.deferFlushAndUnlock()
		return nil
	}
	c.flushAndUnlock()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for c.queuedSize.Load() >= readPauseSize && !c.isClosed {
		c.drained.Wait()
	}
	return context.Cause(c.lifetime)
}

func (c *serverConnection) sendReply(callID uint64, encoder Encoder) {
	if c.blocker.shouldDropOutbound() {
		return
	}
	data := c.encodeReply(callID, encoder)
	if delay := c.server.config.Faults.GetReplyDelay(); delay > 0 {
		c.delayed.delayFrame(&c.link, data, delay)
		return
	}
	c.mutex.Lock()
	if c.isClosed {
		c.mutex.Unlock()
		buffer.Put(data)
		return
	}
	c.enqueueLocked(data)
	// The reader clears handledCallID before it reads queuedSize, and this
	// goroutine has the opposite order, so at least one of them flushes.
	if c.handledCallID.Load() == callID {
		c.mutex.Unlock()
	} else {
		c.scheduleFlushAndUnlock()
	}
}

// encodeReply returns the reply frame, or a frame that fails the call.
func (c *serverConnection) encodeReply(callID uint64, encoder Encoder) []byte {
	failure := kindReplyQueueFull
	if c.queuedSize.Load()+c.delayed.size.Load() < int64(c.server.config.MaxQueuedBytes) {
		draft, err := c.encodeDraft(encoder)
		if err == nil {
			return draft.finishFrame(kindReply, callID)
		}
		failure = kindReplyTooLarge
	}
	return draftFrame{data: buffer.Get(headerSize)}.finishFrame(failure, callID)
}

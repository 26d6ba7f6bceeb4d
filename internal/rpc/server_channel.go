package rpc

import (
	"slices"
	"sync"

	"ecstore/internal/base/buffer"
	"ecstore/internal/base/format"
	"ecstore/internal/base/invariants"
)

// serverChannel is the part of a connection that leads to one Server.
type serverChannel struct {
	id         channelID
	connection *serverConnection
	server     *Server
	blocker    blocker
	delayed    delayQueue

	// mutex is held during each call of handler, which is nil once the Server is closed.
	mutex   sync.Mutex
	handler Handler
	// batchHandler is handler, if that implements it.
	batchHandler BatchHandler
	// batch belongs to the reader goroutine, which handles it at maxBatchLength requests.
	batch          []Request
	maxBatchLength int
}

// channelEntry repeats the id of channel, so that a search loads no other channel.
type channelEntry struct {
	id      channelID
	channel *serverChannel
}

// findChannel returns the channel that callID addresses, or nil. Only the reader goroutine calls it.
func (c *serverConnection) findChannel(callID uint64) *serverChannel {
	id := c.resolveChannelID(callID)
	for _, entry := range c.channels {
		if entry.id == id {
			return entry.channel
		}
	}
	channel := c.dialed.host.openChannel(c, id)
	if channel != nil {
		c.channels = append(slices.DeleteFunc(c.channels, channelEntry.isClosed), channelEntry{id, channel})
	}
	return channel
}

func (c *serverConnection) resolveChannelID(callID uint64) channelID {
	if id := getChannelID(callID); id != dialedChannel {
		return id
	}
	return c.dialed.channelID
}

// announceClosedChannel makes the client fail the calls of channel id, and stop using it.
func (c *serverConnection) announceClosedChannel(id channelID) {
	c.mutex.Lock()
	c.enqueueLocked(pendingFrame{data: make([]byte, headerSize)}, kindChannelClosed, id.tagCallID(0))
	c.flushAndUnlock()
}

func (e channelEntry) isClosed() bool { return e.channel.server.lifetime.Err() != nil }

func (c *serverChannel) setHandler(handler Handler) {
	c.handler, c.maxBatchLength = handler, 1
	c.batchHandler, _ = handler.(BatchHandler)
	// The replies on the other lanes can be large, so back-pressure applies after each request.
	if c.batchHandler != nil && c.connection.lane == LaneInteractive {
		c.maxBatchLength = MaxBatchLength
	}
}

// handleBatch consumes c.batch. It reports false if the Server is closed.
func (c *serverChannel) handleBatch(replies *ReplyBatch) (isOpen bool) {
	requests := c.batch
	c.batch = c.batch[:0]
	defer clear(requests)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.handler == nil || c.blocker.shouldDropInbound() {
		return c.handler != nil
	}
	if c.connection.version < format.Latest {
		c.server.oldClient.Store(&c.connection.clientName)
	}
	if c.batchHandler != nil {
		c.batchHandler.HandleBatch(requests, replies)
	} else {
		replies.RunBlocking(func() { c.handler.Handle(requests[0].Call, requests[0].Payload) })
	}
	if invariants.Enabled {
		// A handler that has retained a part of a payload then fails at once, and not only when the read buffer is reused.
		for _, request := range requests {
			buffer.FillWithPoison(request.Payload)
		}
	}
	return true
}

// detachHandler waits for a running call of the handler, and prevents later ones.
func (c *serverChannel) detachHandler() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.handler, c.batchHandler = nil, nil
}

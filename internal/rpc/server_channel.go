package rpc

import (
	"slices"
	"sync"

	"ecstore/internal/base/format"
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
	// nextPayloads is the argument of Prefetch. It belongs to the reader goroutine.
	nextPayloads [][]byte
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

// prefetchPayloads consumes nextPayloads.
func (c *serverChannel) prefetchPayloads() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if prefetcher, isPrefetcher := c.handler.(Prefetcher); isPrefetcher {
		prefetcher.Prefetch(c.nextPayloads)
	}
	clear(c.nextPayloads)
	c.nextPayloads = c.nextPayloads[:0]
}

// handleRequest reports false if the Server is closed. callID is 0 for a notification.
func (c *serverChannel) handleRequest(callID uint64, payload []byte) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.handler != nil && !c.blocker.shouldDropInbound() {
		if c.connection.version < format.Latest {
			c.server.oldClient.Store(&c.connection.clientName)
		}
		c.connection.handledCallID.Store(callID)
		c.handler.Handle(Call{c, callID}, payload)
		c.connection.handledCallID.Store(0)
	}
	return c.handler != nil
}

// detachHandler waits for a running call of the handler, and prevents later ones.
func (c *serverChannel) detachHandler() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.handler = nil
}

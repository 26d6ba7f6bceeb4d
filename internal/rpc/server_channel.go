package rpc

import (
	"slices"
	"sync"

	"ecstore/internal/base/buffer"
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
}

// findChannel returns the channel that callID addresses, or nil. Only the reader goroutine calls it.
func (c *serverConnection) findChannel(callID uint64) *serverChannel {
	id := c.resolveChannelID(callID)
	for _, channel := range c.channels {
		if channel.id == id {
			return channel
		}
	}
	channel := c.dialed.host.openChannel(c, id)
	if channel != nil {
		c.channels = append(slices.DeleteFunc(c.channels, (*serverChannel).isClosed), channel)
	}
	return channel
}

func (c *serverConnection) resolveChannelID(callID uint64) channelID {
	if id := getChannelID(callID); id != dialedChannel && c.version >= format.Version2 {
		return id
	}
	return c.dialed.channelID
}

// announceClosedChannel makes the client fail the calls of channel id, and stop using it.
func (c *serverConnection) announceClosedChannel(id channelID) {
	data := draftFrame{data: buffer.Get(headerSize)}.finishFrame(kindChannelClosed, id.tagCallID(0))
	c.mutex.Lock()
	c.enqueueLocked(data)
	c.flushAndUnlock()
}

func (c *serverChannel) isClosed() bool { return c.server.lifetime.Err() != nil }

// handleRequest reports false if the Server is closed. callID is 0 for a notification.
func (c *serverChannel) handleRequest(callID uint64, payload []byte) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.handler != nil && !c.blocker.shouldDropInbound() {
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

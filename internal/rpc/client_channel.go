package rpc

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"ecstore/internal/base/format"
	"ecstore/internal/base/prefetch"
)

var errServerClosed = fmt.Errorf("%w: the server has stopped", ErrConnectionLost)

// clientChannel is one stripe of one lane of a Peer. The channels to the servers of one Host share a connection.
// The fields from id on change under the mutex of the connection.
type clientChannel struct {
	peer       *Peer
	connection *clientConnection

	// failure is set if the channel was closed without its connection.
	failure atomic.Pointer[error]
	// stagingFlusher is set while the channel is batched, connected and below half of its limits.
	stagingFlusher atomic.Pointer[flusher]

	// id is dialedChannel, incarnation is 0 and blocker is inactive until bindRouteLocked.
	id          channelID
	incarnation uint64
	blocker     blocker
	// The padding puts the fields that every call changes on a cache line of their own.
	_         [prefetch.LineBytes]byte
	callCount int
	// waitingSince is the ReadClock value of the last reply or the first outstanding call, whichever is later.
	waitingSince time.Duration
	_            [24]byte
}

// getError returns why the channel is closed, or nil.
func (c *clientChannel) getError() error {
	if failure := c.failure.Load(); failure != nil {
		return *failure
	}
	if c.connection.lifetime.Err() == nil {
		return nil
	}
	return context.Cause(c.connection.lifetime)
}

func (c *clientChannel) bindRouteLocked(target route) {
	c.id, c.incarnation = target.Channel, target.Incarnation
	c.blocker.initializeBlocker(&c.connection.link, c.connection.config.Faults, target.name)
}

// enqueueMessage takes ownership of draft unless it returns an error.
func (c *clientChannel) enqueueMessage(draft pendingFrame, receiver Receiver, token uint32) error {
	connection := c.connection
	connection.mutex.Lock()
	if err := c.admitMessageLocked(receiver); err != nil {
		connection.mutex.Unlock()
		return err
	}
	c.appendMessageLocked(draft, receiver, token)
	callCount := 0
	if receiver != nil {
		callCount = 1
	}
	connection.requestFlushAndUnlock(callCount)
	return nil
}

// admitMessageLocked returns why the channel accepts no message for receiver, or nil. It updates stagingFlusher.
func (c *clientChannel) admitMessageLocked(receiver Receiver) error {
	err := c.getError()
	var stagingFlusher *flusher
	switch {
	case err != nil:
	case c.connection.lane.isBatched() && !c.exceedsLimitsLocked(2):
		stagingFlusher = c.connection.flusher
	case c.exceedsLimitsLocked(1) && (receiver != nil || c.connection.exceedsSizeLimitLocked(1)):
		err = ErrQueueFull
	}
	if c.stagingFlusher.Load() != stagingFlusher {
		c.stagingFlusher.Store(stagingFlusher)
	}
	return err
}

// requestFlushAndUnlock follows the queueing of callCount calls, and of any notifications.
func (c *clientConnection) requestFlushAndUnlock(callCount int) {
	if callCount == 0 && c.queuedSize.Load() < maxSweepSize {
		c.deferFlushAndUnlock(notificationDelay)
	} else {
		c.callCount += int32(callCount)
		c.scheduleFlushAndUnlock()
	}
}

// exceedsSizeLimitLocked reports whether factor times the queued bytes reach their limit.
func (c *clientConnection) exceedsSizeLimitLocked(factor int) bool {
	return factor*int(c.queuedSize.Load()) >= c.getQueueLimit()*len(c.channels)
}

// exceedsLimitsLocked is exceedsSizeLimitLocked that also covers the outstanding calls.
func (c *clientChannel) exceedsLimitsLocked(factor int) bool {
	return c.connection.exceedsSizeLimitLocked(factor) || factor*c.callCount >= c.connection.config.MaxOutstandingCalls || factor*c.connection.calls.countCalls() >= maxCallCount
}

func (c *clientChannel) appendMessageLocked(draft pendingFrame, receiver Receiver, token uint32) {
	connection, kind, callID := c.connection, kindNotification, uint64(0)
	connection.prepareCallsLocked(slotPrefetchCount)
	if receiver != nil {
		kind, callID = kindRequest, c.addCallLocked(receiver, token)|connection.encodeReplyDelayLocked()
	}
	if !c.blocker.shouldDropOutbound() {
		connection.enqueueLocked(draft, kind, c.id.tagCallID(callID))
		connection.chargeQueueLocked()
	}
}

// addCallLocked returns the ID of a new call, without its channel and its reply delay.
func (c *clientChannel) addCallLocked(receiver Receiver, token uint32) (callID uint64) {
	connection := c.connection
	c.callCount++
	if c.callCount == 1 {
		c.waitingSince = ReadClock()
		if connection.calls.countCalls() == 0 {
			connection.restartSilenceLocked(c.waitingSince)
		}
	}
	call, callID := connection.calls.addCall(receiver)
	call.channel, call.token, call.startTick, call.earliestStart = c, token, connection.tick, connection.silentSince
	return callID
}

// encodeReplyDelayLocked returns the part of a call ID that lets the reply wait for the next sweep.
func (c *clientConnection) encodeReplyDelayLocked() uint64 {
	if c.flusher == nil || !c.lane.isBatched() {
		return 0
	}
	return encodeReplyDelay(c.flusher.pacer.getInterval())
}

// addChannelLocked returns a new channel to peer, which the caller binds and publishes.
func (c *clientConnection) addChannelLocked(peer *Peer) *clientChannel {
	channel := &clientChannel{peer: peer, connection: c}
	c.channels = append(c.channels, channel)
	return channel
}

// closeChannelsLocked closes the matching channels of connection and fails their calls. The caller holds
// the mutex of the Client.
func (c *Client) closeChannelsLocked(connection *clientConnection, cause error, matches func(*clientChannel) bool) {
	connection.mutex.Lock()
	defer connection.mutex.Unlock()
	connection.channels = slices.DeleteFunc(connection.channels, func(channel *clientChannel) bool {
		if !matches(channel) {
			return false
		}
		err := fmt.Errorf("node_id=%d address=%s: %w", channel.peer.id, channel.peer.address, cause)
		channel.failure.Store(&err)
		calls := connection.calls.takeCalls(func(call *pendingCall) bool { return call.channel == channel })
		c.goroutines.Go(func() { failCalls(calls, err) })
		return true
	})
}

// dropRoute handles a frame of kindChannelClosed.
func (c *Client) dropRoute(connection *clientConnection, id channelID) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	connection.routes = slices.DeleteFunc(connection.routes, func(known route) bool { return known.Channel == id })
	c.closeChannelsLocked(connection, errServerClosed, func(channel *clientChannel) bool { return channel.id == id })
}

// shareConnectionLocked returns a channel to peer on an established connection, or nil.
func (c *Client) shareConnectionLocked(peer *Peer, lane Lane, stripe int) *clientChannel {
	connection, known := c.findRouteLocked(peer, lane, stripe)
	if connection == nil {
		return nil
	}
	connection.mutex.Lock()
	defer connection.mutex.Unlock()
	channel := connection.addChannelLocked(peer)
	channel.bindRouteLocked(known)
	return channel
}

// findRouteLocked returns an established connection that reaches peer, or nil. The route must
// have the peer's host name and port, so that a copy of the server at another address stays unused.
func (c *Client) findRouteLocked(peer *Peer, lane Lane, stripe int) (*clientConnection, route) {
	for connection := range c.connections {
		if !connection.isShareable(peer, lane, stripe) {
			continue
		}
		for _, known := range connection.routes {
			if known.NodeID == peer.id && known.Port == peer.port && !isSuperseded(known.Incarnation, c.incarnations[peer.id]) {
				c.observeIncarnationLocked(peer.id, known.Incarnation)
				return connection, known
			}
		}
	}
	return nil, route{}
}

// shareDial waits for earlier, a dial of the same machine, and returns errMerged if a connection then reaches the
// peer of connection. That saves all handshakes with a Host but one.
func (c *Client) shareDial(connection *clientConnection, earlier *pendingDial) error {
	select {
	case <-earlier.done:
	case <-time.After(earlier.expiry - ReadClock()):
	case <-connection.lifetime.Done():
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if established, known := c.findRouteLocked(connection.dialed.peer, connection.lane, connection.stripe); established != nil && established.absorbConnection(connection, known) {
		return errMerged
	}
	return nil
}

func (c *clientConnection) isShareable(peer *Peer, lane Lane, stripe int) bool {
	return c.hostID != 0 && c.lane == lane && c.stripe == stripe && c.dialed.peer.hostName == peer.hostName && c.lifetime.Err() == nil
}

// admitConnection starts to use connection, whose handshake has returned server. If the client already
// has a connection to that Host, it moves the queued messages there instead and returns errMerged.
func (c *Client) admitConnection(connection *clientConnection, socket *socket, server hello) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	peer := connection.dialed.peer
	if server.version < c.minVersion {
		return fmt.Errorf("%w: server %q has wire_version=%d, below cluster_version=%d: upgrade it", ErrProtocol, server.name, server.version, c.minVersion)
	}
	if isSuperseded(server.Incarnation, c.incarnations[peer.id]) {
		return ErrSuperseded
	}
	c.observeIncarnationLocked(peer.id, server.Incarnation)
	dialed := route{routeHeader{Channel: server.Channel, Incarnation: server.Incarnation}, server.name}
	for established := range c.connections {
		if established.hostID == server.HostID && established.isShareable(peer, connection.lane, connection.stripe) && established.absorbConnection(connection, dialed) {
			established.routes = server.routes
			return errMerged
		}
	}
	connection.hostID, connection.routes = server.HostID, server.routes
	connection.reportsUtilization = server.version >= format.Version4
	connection.mutex.Lock()
	connection.attachSocketLocked(socket, &c.flushers)
	connection.dialed.bindRouteLocked(dialed)
	if connection.dialed.blocker.shouldDropOutbound() {
		connection.discardFramesLocked()
		connection.queuedSize.Store(0)
		connection.chargeQueueLocked()
	}
	connection.startWriterAndUnlock()
	return nil
}

// absorbConnection takes over the channel and the messages of redundant, which has sent nothing, and
// closes it. Both mutexes are held throughout, which keeps the messages in order.
func (c *clientConnection) absorbConnection(redundant *clientConnection, dialed route) (isAbsorbed bool) {
	redundant.mutex.Lock()
	c.mutex.Lock()
	if c.isClosed || redundant.isClosed {
		c.mutex.Unlock()
		redundant.mutex.Unlock()
		return false
	}
	channel := c.addChannelLocked(redundant.dialed.peer)
	channel.bindRouteLocked(dialed)
	redundant.sealTailLocked()
	for _, chunk := range redundant.queue {
		reader := frameReader{data: chunk}
		var message frame
		for ok, _ := reader.takeFrame(&message); ok; ok, _ = reader.takeFrame(&message) {
			// The payload has passed the size check before.
			draft, _ := encodeDraft(Bytes(message.payload), headerSize+len(message.payload))
			call := redundant.calls.takeCall(message.callID)
			channel.appendMessageLocked(draft, call.receiver, call.token)
		}
	}
	channel.peer.getChannelSlot(c.lane, c.stripe).Store(channel)
	c.scheduleFlushAndUnlock()
	redundant.closeAndUnlock(errMerged)
	return true
}

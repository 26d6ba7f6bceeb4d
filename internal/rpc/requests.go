package rpc

import (
	"context"
	"fmt"
	"time"
)

const (
	// readPauseSize is the size of unsent replies at which a connection stops
	// handling requests, which passes back-pressure to a client that reads slowly.
	readPauseSize = 4 << 20
	// maxReplyHoldTime limits how long the reader accumulates inline replies. It is checked between
	// Handle calls: on LaneInteractive, once per requestsPerClockRead.
	maxReplyHoldTime     = time.Millisecond
	requestsPerClockRead = 16
	// blockedHandlerFlushDelay is the same limit while a Handle call blocks. It
	// needs a timer, which wakes a thread at this period on a busy server.
	blockedHandlerFlushDelay = 10 * time.Millisecond
)

// receivedRequest is a verified request or notification.
type receivedRequest struct {
	call    Call
	payload []byte
}

func (c *serverConnection) receiveRequests() error {
	for {
		if err := c.socket.WaitAndRead(); err != nil {
			return err
		}
		c.holdStartTime = readClock()
		if err := c.handleBufferedRequests(); err != nil {
			return err
		}
		if c.queuedSize.Load() > 0 {
			c.mutex.Lock()
			c.flushAndUnlock()
		}
	}
}

func (c *serverConnection) handleBufferedRequests() error {
	for {
		frameErr := c.takeRequests()
		isFull := len(c.requests) == maxPrefetchCount
		c.prefetchRequests()
		for index, request := range c.requests {
			if err := c.limitHeldReplies(c.lane != LaneInteractive || index%requestsPerClockRead == 0); err != nil {
				return err
			}
			if hasMore := isFull || index+1 < len(c.requests); hasMore != c.hasMoreRequests.Load() {
				c.hasMoreRequests.Store(hasMore)
			}
			if channel := request.call.channel; !channel.handleRequest(request.call.id, request.payload) {
				c.announceClosedChannel(channel.id)
			}
		}
		clear(c.requests)
		c.requests = c.requests[:0]
		if frameErr != nil || !isFull {
			return frameErr
		}
	}
}

// takeRequests appends up to maxPrefetchCount buffered frames to c.requests. Those before an error are valid.
func (c *serverConnection) takeRequests() error {
	for len(c.requests) < maxPrefetchCount {
		request, ok, err := c.socket.reader.takeFrame()
		if !ok {
			return err
		}
		callID := request.callID
		if request.kind == kindNotification {
			callID -= getChannelID(callID).tagCallID(0)
		}
		if request.kind > kindNotification || (request.kind == kindNotification) != (callID == 0) {
			return fmt.Errorf("%w: client sent frame kind=%d call_id=%d", ErrProtocol, request.kind, request.callID)
		}
		if channel := c.findChannel(request.callID); channel != nil {
			c.requests = append(c.requests, receivedRequest{Call{channel, callID}, request.payload})
		} else {
			c.announceClosedChannel(c.resolveChannelID(request.callID))
		}
	}
	return nil
}

// prefetchRequests passes the payloads of c.requests to the Prefetcher of their channel, in one call per channel.
func (c *serverConnection) prefetchRequests() {
	if len(c.requests) < 2 {
		return
	}
	for _, request := range c.requests {
		request.call.channel.nextPayloads = append(request.call.channel.nextPayloads, request.payload)
	}
	for _, request := range c.requests {
		if channel := request.call.channel; len(channel.nextPayloads) > 0 {
			channel.prefetchPayloads()
		}
	}
}

// limitHeldReplies flushes the queued replies if they are large or, with checksAge, old. It waits while too many are unsent.
func (c *serverConnection) limitHeldReplies(checksAge bool) error {
	queuedSize := c.queuedSize.Load()
	if queuedSize == 0 || queuedSize < maxSweepSize && (!checksAge || readClock()-c.holdStartTime < maxReplyHoldTime) {
		return nil
	}
	c.holdStartTime = readClock()
	c.mutex.Lock()
	c.flushAndUnlock()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for c.queuedSize.Load() >= readPauseSize && !c.isClosed {
		c.drained.Wait()
	}
	return context.Cause(c.lifetime)
}

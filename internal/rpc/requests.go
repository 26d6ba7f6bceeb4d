package rpc

import (
	"cmp"
	"context"
	"fmt"
	"time"
)

const (
	// MaxBatchLength limits the requests of one HandleBatch call.
	MaxBatchLength = 64
	// readPauseSize is the size of unsent replies at which a connection stops
	// handling requests, which passes back-pressure to a client that reads slowly.
	readPauseSize = 4 << 20
	// maxReplyHoldTime limits how long the reader accumulates replies, and delays the other tasks of its loop. It is checked between batches.
	maxReplyHoldTime = time.Millisecond
)

func (c *serverConnection) receiveRequests() error {
	c.replies.isOfReader = true
	if c.lane == LaneInteractive {
		c.socket.reader.readSize = serverReadSize
	}
	for {
		if err := c.readRequests(); err != nil {
			return err
		}
		frameErr := c.takeRequests()
		urgent, deferred := c.separateRequests()
		err := c.handleRequests(urgent)
		if err == nil {
			err = c.handleDeferredRequests(deferred)
		}
		clear(c.requests)
		clear(deferred)
		if err != nil || frameErr != nil {
			return cmp.Or(err, frameErr)
		}
	}
}

// readRequests waits for input only while the backlog is empty, and reads none while that is full.
func (c *serverConnection) readRequests() error {
	if len(c.backlog.requests) == 0 {
		return c.socket.WaitAndRead()
	}
	c.task.Yield()
	if c.backlog.size < maxBacklogSize {
		return c.socket.readWithoutWaiting()
	}
	return nil
}

// takeRequests replaces c.requests with the buffered frames. Those before an error are valid.
func (c *serverConnection) takeRequests() error {
	c.requests = c.requests[:0]
	var request frame
	for {
		if ok, err := c.socket.reader.takeFrame(&request); !ok {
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
			// The fields are set in place, because the copy of a new value would stall on its recent stores.
			c.requests = append(c.requests, Request{})
			last := &c.requests[len(c.requests)-1]
			last.Call.channel, last.Call.id, last.Payload = channel, callID, request.payload
		} else {
			c.announceClosedChannel(c.resolveChannelID(request.callID))
		}
	}
}

// handleRequests passes requests to their Servers in batches, and sends the replies.
func (c *serverConnection) handleRequests(requests []Request) error {
	if len(requests) == 0 {
		return nil
	}
	c.holdStartTime = 0
	for _, request := range requests {
		channel := request.Call.channel
		channel.batch = append(channel.batch, request)
		if len(channel.batch) == channel.maxBatchLength {
			if err := c.handleBatch(channel); err != nil {
				return err
			}
		}
	}
	for _, request := range requests {
		if channel := request.Call.channel; len(channel.batch) > 0 {
			if err := c.handleBatch(channel); err != nil {
				return err
			}
		}
	}
	c.replies.Flush()
	return nil
}

func (c *serverConnection) handleBatch(channel *serverChannel) error {
	if err := c.limitHeldReplies(); err != nil {
		return err
	}
	if !channel.handleBatch(&c.replies) {
		c.announceClosedChannel(channel.id)
	}
	return nil
}

// limitHeldReplies precedes each batch. It flushes the replies that must not wait for it, and waits while too many are unsent.
func (c *serverConnection) limitHeldReplies() error {
	if len(c.replies.lists) > 0 {
		now := ReadClock()
		c.holdStartTime = cmp.Or(c.holdStartTime, now)
		if c.lane != LaneInteractive || now-c.holdStartTime >= maxReplyHoldTime {
			c.holdStartTime = 0
			c.replies.Flush()
			c.task.Yield()
		}
	}
	if c.queuedSize.Load() < readPauseSize {
		return nil
	}
	c.mutex.Lock()
	c.flushAndUnlock()
	c.task.RunBlocking(c.waitUntilDrained)
	return context.Cause(c.lifetime)
}

func (c *serverConnection) waitUntilDrained() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for c.queuedSize.Load() >= readPauseSize && !c.isClosed {
		c.drained.Wait()
	}
}

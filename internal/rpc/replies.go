package rpc

import (
	"ecstore/internal/base/prefetch"
	"fmt"
	"time"
)

// maxPrefetchCount bounds the replies whose memory is prefetched together.
const maxPrefetchCount = 64

// replyErrors maps the kinds of frame that answer a call to its error.
var replyErrors = [...]error{
	kindReply:          nil,
	kindReplyTooLarge:  fmt.Errorf("%w: the server discarded the reply", ErrMessageTooLarge),
	kindReplyQueueFull: fmt.Errorf("%w: the server discarded the reply", ErrQueueFull),
	kindChannelClosed:  errServerClosed,
}

// receivedReply is a frame with the receiver of the call that it answers, if that is still pending.
type receivedReply struct {
	frame
	receiver Receiver
	token    uint32
	// batchReceiver is receiver, if that implements it.
	batchReceiver BatchReceiver
}

func (c *clientConnection) receiveReplies() (err error) {
	var replies []receivedReply
	for err == nil {
		if len(replies) < maxPrefetchCount {
			if err := c.socket.WaitAndRead(); err != nil {
				return err
			}
		}
		replies, err = c.takeReplies(replies[:0])
		arrived := ReadClock()
		c.takeCalls(replies, arrived)
		c.deliverReplies(replies, arrived)
		clear(replies)
	}
	return err
}

// takeReplies appends up to maxPrefetchCount buffered frames to replies. Those before an error are valid.
func (c *clientConnection) takeReplies(replies []receivedReply) ([]receivedReply, error) {
	for len(replies) < maxPrefetchCount {
		count := len(replies)
		replies = append(replies, receivedReply{})
		reply := &replies[count].frame
		if ok, err := c.socket.reader.takeFrame(reply); !ok {
			return replies[:count], err
		}
		if reply.kind < kindReply {
			return replies[:count], fmt.Errorf("%w: server sent frame kind=%d", ErrProtocol, reply.kind)
		}
	}
	return replies, nil
}

// takeCalls also records that bytes have arrived, so it is called even without a complete reply.
func (c *clientConnection) takeCalls(replies []receivedReply, now time.Duration) {
	var addresses [maxPrefetchCount]uintptr
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for index := range replies {
		addresses[index] = c.calls.locateSlot(replies[index].callID)
	}
	prefetch.OwnLines(addresses[:len(replies)])
	hasBlocks := c.config.Faults.HasBlocks()
	hasReceived := len(replies) == 0 && !c.dialed.blocker.shouldDropInbound()
	for index := range replies {
		reply := &replies[index]
		if call := c.calls.findCall(reply.callID); call == nil {
			hasReceived = true
		} else if blocker := &call.channel.blocker; !hasBlocks && !blocker.hasDroppedInbound.Load() || !blocker.shouldDropInbound() {
			call.channel.waitingSince, c.answeredCallTime = now, max(c.answeredCallTime, call.earliestStart)
			reply.receiver, reply.token, hasReceived = call.receiver, call.token, true
			c.calls.removeCall(call)
		}
	}
	if len(replies) > 0 && c.reportsUtilization {
		c.recordUtilization(replies[len(replies)-1].callID)
	}
	if hasReceived {
		c.lastUseTick = c.tick
		c.restartSilenceLocked(now)
	}
	if c.lane == LaneInteractive && c.config.MaxReplyRate > 0 {
		if depthChange := c.load.recordReplies(len(replies), c.config.MaxReplyRate, now); depthChange != 0 {
			c.restripeLocked(depthChange)
		}
	}
}

// recordUtilization writes only on a change, so that the cache line stays shared.
func (c *clientConnection) recordUtilization(replyID uint64) {
	if decodeUtilization(replyID) != decodeUtilization(c.lastReplyID.Load()) {
		c.lastReplyID.Store(replyID)
	}
}

// BatchReceiver is a Receiver that shares work with the other replies of one read.
type BatchReceiver interface {
	// LocateReceive returns the addresses of three cache lines that ReceiveAt will write. They are prefetched for all
	// replies together, so that the cache misses overlap.
	LocateReceive(token uint32) (first, second, third uintptr)
	// ReceiveAt replaces Receive for a reply. arrived is a ReadClock value from after the read.
	ReceiveAt(token uint32, payload []byte, err error, arrived time.Duration)
}

func (c *clientConnection) deliverReplies(replies []receivedReply, arrived time.Duration) {
	addresses := make([]uintptr, 0, 3*maxPrefetchCount)
	for index := range replies {
		reply := &replies[index]
		reply.batchReceiver, _ = reply.receiver.(BatchReceiver)
		if reply.batchReceiver != nil {
			first, second, third := reply.batchReceiver.LocateReceive(reply.token)
			addresses = append(addresses, first, second, third)
		}
	}
	prefetch.OwnLines(addresses)
	for index := range replies {
		switch reply := &replies[index]; {
		case reply.batchReceiver != nil:
			reply.batchReceiver.ReceiveAt(reply.token, reply.payload, replyErrors[reply.kind], arrived)
		case reply.receiver != nil:
			deliverReply(reply)
		case reply.kind == kindChannelClosed:
			c.dialed.peer.client.dropRoute(c, getChannelID(reply.callID))
		}
	}
}

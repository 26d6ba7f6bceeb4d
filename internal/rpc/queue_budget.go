package rpc

import "sync/atomic"

const (
	// The connections of one lane of a Client share totalQueueFactor times ClientConfig.MaxQueuedBytes.
	totalQueueFactor = 4
	// minQueueLimit is what a peer may queue when the others have used that up.
	minQueueLimit = 512 << 10
)

// queueBudget counts the unsent bytes of the connections of one lane that have more than minQueueLimit.
type queueBudget struct{ used atomic.Int64 }

// getQueueShare returns the unsent bytes that one peer should have at most. That is what is left of the budget, so any
// number of slow peers get equal shares, and leave as much to each of the others.
func (c *clientConnection) getQueueShare() int {
	limit := c.config.MaxQueuedBytes
	return min(limit, max(totalQueueFactor*limit-int(c.budget.used.Load()), minQueueLimit))
}

// getQueueLimit returns the unsent bytes per peer at which a call gets ErrQueueFull. The senders on other lanes than
// LaneInteractive can wait, and so ask HasBacklog instead.
func (c *clientConnection) getQueueLimit() int {
	if c.lane.getWireLane() != LaneInteractive {
		return c.config.MaxQueuedBytes
	}
	return c.getQueueShare()
}

// HasBacklog reports whether the unsent bytes of lane have reached half of the peer's share.
func (p *Peer) HasBacklog(lane Lane) bool {
	channel := p.loadChannel(lane)
	if channel == nil || channel.connection.queuedSize.Load() <= minQueueLimit {
		return false
	}
	connection := channel.connection
	connection.mutex.Lock()
	defer connection.mutex.Unlock()
	return !connection.isClosed && 2*int(connection.queuedSize.Load()) >= connection.getQueueShare()*len(connection.channels)
}

// chargeQueueLocked follows a change of queuedSize or isClosed.
func (l *link) chargeQueueLocked() {
	size := l.queuedSize.Load()
	if size <= minQueueLimit || l.isClosed {
		size = 0
	}
	if size != l.chargedSize && l.budget != nil {
		l.budget.used.Add(size - l.chargedSize)
		l.chargedSize = size
	}
}

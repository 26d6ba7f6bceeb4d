package rpc

import (
	"fmt"
	"time"
)

// CountUnsentBytes returns the bytes of lane that wait for room on the network. It makes a system call.
func (p *Peer) CountUnsentBytes(lane Lane) int {
	channel := p.loadChannel(lane)
	if channel == nil {
		return 0
	}
	connection := channel.connection
	connection.mutex.Lock()
	socket := connection.socket
	connection.mutex.Unlock()
	if socket == nil {
		return 0
	}
	if socket.faults.IsLinkLimited() {
		return int(connection.queuedSize.Load())
	}
	count, _ := socket.CountUnsent() // A closed socket has no backlog.
	return count
}

// MarkLateReplies makes HasLateReplies true until the ReadClock value end, for all peers that share the connection of lane.
func (p *Peer) MarkLateReplies(lane Lane, end time.Duration) {
	if channel := p.loadChannel(lane); channel != nil {
		channel.connection.lateReplyEnd.Store(int64(end))
	}
}

// HasLateReplies reports whether a mark of MarkLateReplies applies to the connection of lane at the ReadClock value now.
func (p *Peer) HasLateReplies(lane Lane, now time.Duration) bool {
	channel := p.loadChannel(lane)
	return channel != nil && int64(now) < channel.connection.lateReplyEnd.Load()
}

// DiscardBacklog closes the connection of lane, and so discards the replies that queue in its socket and in the server.
// The outstanding calls fail with ErrConnectionLost, and the next call dials again.
func (p *Peer) DiscardBacklog(lane Lane) {
	if channel := p.loadChannel(lane); channel != nil {
		channel.connection.closeLink(fmt.Errorf("%w: the replies of node_id=%d arrive after their deadlines", ErrConnectionLost, p.id))
	}
}

package sim

import (
	"slices"
	"time"

	"ecstore/internal/protocol"
	"ecstore/internal/protocol/quorum"
)

// ping is what the refusal check needs to know about one protocol.RequestPing.
type ping struct {
	sentAt time.Duration
	// isLate says that it was sent after the first replyTimeout of its operation, and isResolved that it had a reply or an error.
	isLate, isResolved bool
}

// hasLostLatePing reports whether a ping that was sent too late to give up on has had no outcome within maxPromptLatency.
func (d *driver) hasLostLatePing() bool {
	return slices.ContainsFunc(d.pings, func(p *ping) bool {
		return p.isLate && !p.isResolved && d.owner.cluster.now-p.sentAt > maxPromptLatency
	})
}

// sendPing is Send for a protocol.RequestPing. A ping names no key, so it is none of d.calls.
func (d *driver) sendPing(slot protocol.Slot, tag quorum.Tag, s *server) {
	owner, c := d.owner, d.owner.cluster
	sent := &ping{sentAt: c.now, isLate: owner.getUptime() >= d.deadline-timing.Deadline+replyTimeout}
	d.pings = append(d.pings, sent)
	handleOutcome := func(reply *protocol.Reply) {
		isRerouted := c.getServer(d.getSourceNode(slot)) != s
		if sent.isResolved || isRerouted || owner.incarnation != d.incarnation || !d.admitEvent() {
			return
		}
		sent.isResolved = true
		c.log("%v <- %v %s ping is_answered=%t", owner, s, d.name, reply != nil)
		if reply == nil {
			d.operation.HandleError(slot, tag)
		} else {
			d.operation.HandleReply(slot, tag, reply)
		}
		d.reportResult()
	}
	refuse := func() { owner.runWhenAwake(func() { handleOutcome(nil) }) }
	c.counters.add("read: suspect pinged")
	c.transmit(&message{from: owner, to: &s.process, refuse: refuse, deliver: func() {
		reply := &protocol.Reply{Status: protocol.StatusPingReply, Clock: s.getInstant()}
		c.transmit(&message{from: &s.process, to: owner, isReply: true, deliver: func() { handleOutcome(reply) }})
	}})
}

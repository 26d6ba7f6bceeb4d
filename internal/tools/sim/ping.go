package sim

import (
	"ecstore/internal/protocol"
	"ecstore/internal/protocol/quorum"
)

// sendPing is Send for a protocol.RequestPing. A ping names no key, so it is none of d.calls.
func (d *driver) sendPing(slot protocol.Slot, tag quorum.Tag, s *server) {
	owner, c, isResolved := d.owner, d.owner.cluster, false
	handleOutcome := func(reply *protocol.Reply) {
		isRerouted := c.getServer(d.getSourceNode(slot)) != s
		if isResolved || isRerouted || owner.incarnation != d.incarnation || !d.admitEvent() {
			return
		}
		isResolved = true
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

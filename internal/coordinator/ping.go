package coordinator

import (
	"ecstore/internal/protocol"
	"ecstore/internal/protocol/quorum"
	"ecstore/internal/rpc"
	"ecstore/internal/rpc/wire"
)

// classPing marks the call of a protocol.RequestPing. It is no index, because such a call has no latency statistics.
const classPing = trafficClassCount

// sendPing is Send for a protocol.RequestPing.
func (r *Run) sendPing(slot protocol.Slot, tag quorum.Tag) bool {
	token := packCallToken(slot, tag, classPing, r.reroutes[slot])
	r.event.template.isRepeatable = false
	if err := r.event.batch.Send(r.Nodes[slot].Peer, rpc.LaneInteractive, &pingMessage, len(pingMessage), r, token); err != nil {
		return false
	}
	r.references++
	r.postponeHedge(r.cluster.getFirstHedgeDelay(classRead))
	return true
}

// handlePingOutcome is handleOutcome for a call of sendPing.
func (r *Run) handlePingOutcome(token callToken, payload []byte, err error) {
	if r.operation == nil {
		return
	}
	var ping wire.PingReply
	if err == nil {
		ping, err = wire.DecodePingReply(payload)
	}
	switch {
	case r.checkDeadline():
		r.operation.HandleTimer(quorum.TimerDeadline)
	case err != nil:
		r.operation.HandleError(token.getSlot(), token.getTag())
	default:
		r.operation.HandleReply(token.getSlot(), token.getTag(), &protocol.Reply{Status: protocol.StatusPingReply, Clock: ping.Clock})
	}
	r.checkFinished()
}

package coordinator

import (
	"time"

	"ecstore/internal/protocol"
	"ecstore/internal/protocol/quorum"
	"ecstore/internal/rpc"
	"ecstore/internal/rpc/wire"
)

// callToken identifies a call of a Run.
type callToken uint32

func packCallToken(slot protocol.Slot, tag quorum.Tag, class trafficClass, reroutes uint8) uint32 {
	return uint32(slot) | uint32(tag)<<8 | uint32(class)<<16 | uint32(reroutes)<<24
}

func (t callToken) getSlot() protocol.Slot { return protocol.Slot(t) }
func (t callToken) getTag() quorum.Tag     { return quorum.Tag(t >> 8) }
func (t callToken) getClass() trafficClass { return trafficClass(t >> 16) }
func (t callToken) getReroutes() uint8     { return uint8(t >> 24) }

// Send implements quorum.Sender.
func (r *Run) Send(slot protocol.Slot, tag quorum.Tag, request *protocol.Request) bool {
	node := r.Nodes[slot]
	if node == nil {
		return false
	}
	if request.Kind == protocol.RequestPing {
		return r.sendPing(slot, tag)
	}
	if request.NeedsDeadline() {
		switch {
		case request.Kind == protocol.RequestLand:
			// Its deadline limits only its reservation, which a discard withdraws.
		case request.Kind == protocol.RequestBallot && request.Consensus.Accepted == (protocol.Ballot{}):
			// The prepare of a conditional change accompanies its lands, and cannot make it take effect.
			r.schedule.hasSentDeadline, r.schedule.limitsOnlyQueuedLands = true, true
		default:
			r.schedule.hasSentDeadline, r.schedule.landingEnd = true, 0
		}
		var isValid bool
		request.Deadline, isValid = node.translateDeadline(r.schedule.deadline)
		if !isValid {
			return false
		}
	}
	if r.Attacher != nil {
		r.Attacher.Attach(request)
	}
	e, size := r.event, wire.EstimateRequestSize(request)
	if scheduling := (wire.Scheduling{Priority: r.priority, Timeout: r.schedule.deadline - r.now}); scheduling != e.scheduling {
		e.scheduling, e.template.isRepeatable = scheduling, false
	}
	lane := r.chooseConnection(slot, request)
	e.request = request
	if request.Kind.IsOneWay() {
		return e.sendRequest(node.Peer, lane, e, size, nil, 0) == nil
	}
	class := classifyRequest(r.lane, request)
	var receiver rpc.Receiver = r
	if r.permit != nil && request.Kind == protocol.RequestLand {
		if r.permit.skipped.Contains(slot) {
			return false
		}
		receiver = r.permit.TrackCall(slot, node, r)
	}
	if err := e.sendRequest(node.Peer, lane, r.chooseEncoder(size), size, receiver, packCallToken(slot, tag, class, r.reroutes[slot])); err != nil {
		if call, isTracked := receiver.(*PieceCall); isTracked {
			call.Cancel()
		}
		r.recordError(node, err)
		return false
	}
	r.references++
	e.lastKind, e.lastTag, e.callCount = request.Kind, tag, e.callCount+1
	r.sentAt[slot] = r.now
	r.contacted.Add(slot)
	r.outstanding[class].Add(slot)
	if r.schedule.isCharged {
		r.cluster.hedges.usedTokens.Add(r.cluster.getHedgeCost(class))
	}
	if class == classFetch && r.outstanding[classRead] != 0 {
		class = classRead // findFetchHedge extends the delay if the votes arrive in time.
	}
	r.postponeHedge(r.cluster.getFirstHedgeDelay(class))
	return true
}

// Receive implements rpc.Receiver.
func (r *Run) Receive(token uint32, payload []byte, err error) {
	r.ReceiveAt(token, payload, err, getUptime())
}

// ReceiveAt implements rpc.BatchReceiver.
func (r *Run) ReceiveAt(packed uint32, payload []byte, err error, arrived time.Duration) {
	token := callToken(packed)
	r.mutex.Lock()
	// A refusal is not held, because the Operation may have to replace its request.
	isEarly := err == nil && !wire.IsRefusal(payload) && r.hold.countReply(token)
	if isEarly && r.holdReply(token, payload, arrived) {
		r.mutex.Unlock()
		return
	}
	if r.operation != nil {
		r.prefetchEvent()
	}
	if r.postponeOutcome(token, payload, err) {
		r.mutex.Unlock()
		return
	}
	r.references++
	defer r.dropReference()
	if r.operation == nil && token.getClass() != classFetch {
		// Only the latency of this reply matters.
		r.now = max(r.now, arrived)
		r.handleOutcome(token, payload, err, arrived)
		return
	}
	r.beginEvent()
	if !isEarly {
		r.releaseHeldReplies()
	}
	r.handleOutcome(token, payload, err, arrived)
	r.endEvent()
}

// handleOutcome ends a call, whose reply or error came at the time arrived.
func (r *Run) handleOutcome(token callToken, payload []byte, err error, arrived time.Duration) {
	slot := token.getSlot()
	r.references--
	if token.getReroutes() != r.reroutes[slot] {
		return
	}
	class := token.getClass()
	if class == classPing {
		r.handlePingOutcome(token, payload, err)
		return
	}
	r.outstanding[class].Remove(slot)
	var reply *protocol.Reply
	if err == nil && (r.operation != nil || class == classFetch) {
		reply = &r.event.reply
		err = wire.DecodeSimilarReply(payload, reply, &r.described)
	}
	if err == nil {
		r.recordLatency(slot, class, reply, max(arrived-r.sentAt[slot], 0))
	}
	if r.operation == nil {
		return
	}
	switch {
	case r.checkDeadline():
		r.operation.HandleTimer(quorum.TimerDeadline)
	case err != nil:
		r.recordError(r.Nodes[slot], err)
		r.operation.HandleError(slot, token.getTag())
	case class == classFetch && reply.Status == protocol.StatusOverloaded && !r.resultSent && !r.operation.IsDone() && !r.claimRetry():
		r.schedule.isShed = true
		r.operation.HandleTimer(quorum.TimerDeadline)
	default:
		if reply.State.Marker != nil || reply.State.Values != [protocol.RegisterCount]string{} {
			r.described = reply.State
		}
		reply.IsBootKnown = r.Nodes[slot].clock.Load().HasSeenBoot(reply.Clock.Boot, r.schedule.start)
		r.Nodes[slot].clockHistory.CompleteReply(reply)
		r.Nodes[slot].clockHistory.RecordReading(reply.Clock, r.now)
		r.recordReply(slot, reply)
		r.operation.HandleReply(slot, token.getTag(), reply)
	}
	r.checkFinished()
}

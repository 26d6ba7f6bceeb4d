package coordinator

import (
	"time"

	"ecstore/internal/base/prefetch"
	"ecstore/internal/protocol"
	"ecstore/internal/protocol/quorum"
	"ecstore/internal/rpc"
)

// The replies to one fan-out arrive on as many goroutines, and each would move the Operation's
// memory to its processor. So short replies wait in the Run until enough have come for the Operation
// to make progress. To the Operation that is a network delay. journal/proxy-hot-path.md has the gain.

// replyHold says which of Run.heldReplies are in use.
type replyHold struct {
	slots protocol.SlotSet
	// quota is the number of further replies that cannot complete a quorum.
	quota int16
	// If isCommit is set, only the replies with tag count toward the quorum. The others are of an earlier step.
	isCommit bool
	tag      quorum.Tag
}

func (h *replyHold) isOfEarlierStep(token callToken) bool {
	return h.isCommit && token.getTag() != h.tag
}

// countReply reports whether the reply to the call token leaves the quorum incomplete.
func (h *replyHold) countReply(token callToken) (isEarly bool) {
	if h.isOfEarlierStep(token) {
		return true
	}
	isEarly = h.quota > 0
	if isEarly {
		h.quota--
	}
	return isEarly
}

// maxHeldSize admits a reply with a marker and typical metadata, but none with fragments worth their copy.
const maxHeldSize = 512

// heldReply has the size of two cache lines. That suffices for a reply without a marker or fragments.
type heldReply struct {
	arrived time.Duration
	token   callToken
	length  uint16
	// longOffset is the position of the payload in Run.longReplies, if it exceeds payload.
	longOffset uint16
	payload    [112]byte
}

// setReplyQuota ends the event e.
func (r *Run) setReplyQuota(e *event) {
	switch {
	case e.lastKind == protocol.RequestRead && e.callCount >= protocol.CommitQuorum && e.request.ProposedNanos != 0:
		r.hold.quota = protocol.CommitQuorum - 1
	case e.lastKind == protocol.RequestRead && e.callCount >= protocol.VoteQuorum && r.contacted.Count() == e.callCount:
		r.hold.quota = protocol.VoteQuorum - 1
	case e.lastKind == protocol.RequestLand && e.callCount == protocol.SlotCount && r.lane == rpc.LaneInteractive && !r.hasSlowSlots:
		// Without handoffs, a write needs the fragments of all slots.
		r.hold, r.isCommitting = replyHold{quota: protocol.SlotCount - 1}, false
	case e.lastKind != protocol.RequestRead && e.callCount >= protocol.SlotCount:
		r.isCommitting = e.lastKind == protocol.RequestCommit
		r.hold = replyHold{quota: protocol.CommitQuorum - 1, isCommit: r.isCommitting, tag: e.lastTag}
	case e.callCount == 0 && r.isCommitting && !r.resultSent && !r.hasSlowSlots && r.operation.IsDone():
		// The confirm waits for the last reply. The caller and this event hold the other two references.
		unansweredCount := r.references - 2 - r.hold.slots.Count()
		r.hold.quota, r.hold.isCommit = int16(unansweredCount-1), false
	}
}

// holdReply reports whether it kept the reply for releaseHeldReplies.
func (r *Run) holdReply(token callToken, payload []byte, arrived time.Duration) bool {
	slot := token.getSlot()
	if r.hold.isOfEarlierStep(token) {
		slot = protocol.Slot(protocol.SlotCount + (r.hold.slots &^ protocol.AllSlots).Count())
	}
	if int(slot) >= len(r.heldReplies) || r.hold.slots.Contains(slot) || len(payload) > maxHeldSize {
		return false
	}
	r.hold.slots.Add(slot)
	reply := &r.heldReplies[slot]
	reply.arrived, reply.token, reply.length = arrived, token, uint16(len(payload))
	if len(payload) <= len(reply.payload) {
		copy(reply.payload[:], payload)
	} else {
		reply.longOffset, r.longReplies = uint16(len(r.longReplies)), append(r.longReplies, payload...)
	}
	return true
}

// releaseHeldReplies delivers the held replies, and holds no more until the next fan-out.
func (r *Run) releaseHeldReplies() {
	held := r.hold.slots
	r.hold = replyHold{}
	for slot := range held.All() {
		prefetch.LoadValue(&r.heldReplies[slot])
	}
	for slot := range held.All() {
		reply := &r.heldReplies[slot]
		payload := reply.payload[:]
		if int(reply.length) > len(payload) {
			payload = r.longReplies[reply.longOffset:]
		}
		r.handleOutcome(reply.token, payload[:reply.length], nil, reply.arrived)
	}
	r.longReplies = r.longReplies[:0]
}

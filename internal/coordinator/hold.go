package coordinator

import (
	"time"

	"ecstore/internal/base/prefetch"
	"ecstore/internal/protocol"
)

// The replies to one fan-out arrive on as many goroutines, and each would move the Operation's
// memory to its processor. So short replies wait in the Run until enough have come for the Operation
// to make progress. To the Operation that is a network delay. journal/proxy-hot-path.md has the gain.

// replyHold says which of Run.heldReplies are in use.
type replyHold struct {
	slots protocol.SlotSet
	// quota is the number of further replies that cannot complete a quorum.
	quota int32
}

// heldReply has the size of two cache lines. That suffices for a reply without a marker or fragments.
type heldReply struct {
	arrived time.Duration
	token   callToken
	length  uint8
	payload [115]byte
}

// setReplyQuota ends the event e.
func (r *Run) setReplyQuota(e *event) {
	switch {
	case e.lastKind == protocol.RequestRead && e.callCount >= protocol.VoteQuorum && r.contacted.Count() == e.callCount:
		r.hold.quota = protocol.VoteQuorum - 1
	case e.lastKind != protocol.RequestRead && e.callCount >= protocol.SlotCount:
		r.hold.quota = protocol.CommitQuorum - 1
	}
}

// holdReply reports whether it kept the reply for releaseHeldReplies.
func (r *Run) holdReply(token callToken, payload []byte) bool {
	slot := token.getSlot()
	if !(protocol.AllSlots &^ r.hold.slots).Contains(slot) || len(payload) > len(heldReply{}.payload) {
		return false
	}
	r.hold.slots.Add(slot)
	reply := &r.heldReplies[slot]
	reply.arrived, reply.token, reply.length = getUptime(), token, uint8(copy(reply.payload[:], payload))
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
		r.handleOutcome(reply.token, reply.payload[:reply.length], nil, reply.arrived)
	}
}

// PrefetchReceive implements rpc.ReceiverPrefetcher.
func (r *Run) PrefetchReceive(token uint32) {
	prefetch.OwnValue(&r.hold)
	prefetch.OwnValue(&r.heldReplies[callToken(token).getSlot()%protocol.SlotCount])
}

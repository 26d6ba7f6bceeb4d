package read

import (
	"ecstore/internal/base/mutation"
	"ecstore/internal/protocol"
	"ecstore/internal/protocol/quorum"
)

// A reply with a Digest stands for a full reply, which a Read can restore once another slot has described
// the same state. Until then it counts as not yet arrived, so no rule of the result knows about digests.

// maxDigestCount bounds the requests with AllowsDigest. Each may have to be repeated, out of the budget that
// 14 first requests and 10 follow-ups leave.
const maxDigestCount = protocol.MaxReadRequests - protocol.SlotCount - protocol.DataFragmentCount

// digestReply is the content of a Reply with a Digest.
type digestReply struct {
	digest    protocol.Digest
	clock     protocol.Instant
	reclaimed protocol.DataTimestamp
	epoch     protocol.Epoch
	held      protocol.SlotSet
}

// digestTable holds the digests of one Read.
type digestTable struct {
	// allowed holds the slots whose first request had AllowsDigest, and unmatched those with an entry in replies.
	allowed, unmatched protocol.SlotSet
	replies            [maxDigestCount]digestReply
}

func (t *digestTable) getReply(slot protocol.Slot) *digestReply {
	return &t.replies[(t.allowed & (1<<slot - 1)).Count()]
}

// chooseDigestSlots returns the slots of the first batch that get AllowsDigest. One slot always describes its state.
// Each former holder may need one of the requests that a repetition would, and so may the read of another key that follows an accepted state.
func (r *Read) chooseDigestSlots(batch *requestBatch) protocol.SlotSet {
	if r.isBudgetTight() || r.options.AcceptsUncommitted != nil || batch.sources.Count() >= protocol.DataFragmentCount {
		return 0
	}
	digestCount := maxDigestCount - len(r.Assignment.GetFormerHolders())
	return r.ChooseSlots(batch.sources&^batch.fetching, min(digestCount, batch.sources.Count()-1))
}

func (r *Read) recordDigest(slot protocol.Slot, reply *protocol.Reply) {
	r.digests.unmatched.Add(slot)
	*r.digests.getReply(slot) = digestReply{reply.Digest, reply.Clock, reply.Reclaimed, reply.Epoch, reply.Held}
}

// resolveDigests delivers the replies whose state has been described. If no prompt description is to come,
// the other slots become unasked again.
func (r *Read) resolveDigests() {
	s := &r.sources
	for slot := range r.digests.unmatched.All() {
		d := r.digests.getReply(slot)
		switch state := r.findDescribed(&d.digest); {
		case state != nil:
			r.digests.unmatched.Remove(slot)
			if s.byState[sourceUnasked].Contains(slot) {
				s.setState(1<<slot, sourcePending)
			}
			r.receiveReply(slot, quorum.TagFirst, &protocol.Reply{
				Clock: d.clock, Epoch: d.epoch, Reclaimed: d.reclaimed, Held: d.held, State: *state, Confirmed: state.ID, IsVerified: true,
			})
		case s.isAwaited(slot, quorum.TagFirst) && s.byState[sourcePending]&^r.digests.allowed == 0:
			s.setState(1<<slot, sourceUnasked)
			if mutation.IsDisabled("a slot whose digest matches no state is asked again") {
				s.setState(1<<slot, sourceFailed)
			}
		}
	}
}

func (r *Read) findDescribed(digest *protocol.Digest) *protocol.State {
	var rejected *protocol.StateID
	for slot := range r.Replied.All() {
		state := &r.First[slot]
		if (rejected == nil || *rejected != state.ID) && digest.Matches(r.Key, &state.ID) {
			return state
		}
		rejected = &state.ID
	}
	return nil
}

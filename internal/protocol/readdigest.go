package protocol

import "ecstore/internal/base/mutation"

// A reply with a Digest stands for a full reply, which a Read can restore once another slot has described
// the same state. Until then it counts as not yet arrived, so no rule of the result knows about digests.

// maxDigestCount bounds the requests with AllowsDigest. Each may have to be repeated, out of the budget that
// 14 first requests and 10 follow-ups leave.
const maxDigestCount = MaxReadRequests - SlotCount - DataFragmentCount

// digestReply is the content of a Reply with a Digest.
type digestReply struct {
	digest    Digest
	clock     Instant
	reclaimed DataTimestamp
	epoch     Epoch
	held      SlotSet
}

// digestTable holds the digests of one Read.
type digestTable struct {
	// allowed holds the slots whose first request had AllowsDigest, and unmatched those with an entry in replies.
	allowed, unmatched SlotSet
	replies            [maxDigestCount]digestReply
}

func (t *digestTable) getReply(slot Slot) *digestReply {
	return &t.replies[(t.allowed & (1<<slot - 1)).Count()]
}

// maySpeculate reports whether first requests may leave out the state or the bytes, at the risk of being repeated.
// Former holders need the same part of the budget.
func (r *Read) maySpeculate() bool {
	return len(r.Assignment.GetFormerHolders()) == 0
}

// chooseDigestSlots returns the slots of the first batch that get AllowsDigest. One slot always describes its state.
func (r *Read) chooseDigestSlots(batch *requestBatch) SlotSet {
	if !r.maySpeculate() || batch.sources.Count() >= DataFragmentCount {
		return 0
	}
	return r.chooseSlots(batch.sources&^batch.fetching, min(maxDigestCount, batch.sources.Count()-1))
}

func (r *Read) recordDigest(slot Slot, reply *Reply) {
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
			r.receiveReply(slot, tagFirst, &Reply{
				Clock: d.clock, Epoch: d.epoch, Reclaimed: d.reclaimed, Held: d.held, State: *state, Confirmed: state.ID, IsVerified: true,
			})
		case s.isAwaited(slot, tagFirst) && s.byState[sourcePending]&^r.digests.allowed == 0:
			s.setState(1<<slot, sourceUnasked)
			if mutation.IsDisabled("a slot whose digest matches no state is asked again") {
				s.setState(1<<slot, sourceFailed)
			}
		}
	}
}

func (r *Read) findDescribed(digest *Digest) *State {
	var rejected *StateID
	for slot := range r.replied.All() {
		state := &r.first[slot]
		if (rejected == nil || *rejected != state.ID) && digest.matches(r.Key, &state.ID) {
			return state
		}
		rejected = &state.ID
	}
	return nil
}

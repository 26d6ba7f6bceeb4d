package read

import (
	"slices"

	"ecstore/internal/base/mutation"
	"ecstore/internal/protocol"
)

// bindFormerHolders adds the former holders as sources, the latest first. A server that holds a slot again is asked only
// as that slot, because a request to its other source would return the same fragments.
func (r *Read) bindFormerHolders() {
	if !mutation.IsDisabled("a former holder that returns to a slot is asked once") {
		r.sources.excludeSlotHolders(&r.Assignment.Nodes)
	}
	for _, node := range slices.Backward(r.Assignment.GetFormerHolders()) {
		if source, isNew := r.sources.addFormerHolder(node); isNew && r.Sender.BindSource(source, node) && !mutation.IsDisabled("a read asks former holders") {
			r.sources.setState(1<<source, sourceUnasked)
		}
	}
}

// followEpoch follows ApplyReplyEpoch. Each slot whose holder is no longer the one in previous loses its vote and
// is asked anew. What that server has said about its fragments passes to its source as a former holder.
// The result is the source that now stands for the server of replying.
func (r *Read) followEpoch(previous *[protocol.SlotCount]protocol.NodeID, replying protocol.Slot) protocol.Slot {
	s := &r.sources
	r.bindFormerHolders()
	for slot := range r.Reroute().All() {
		former, isListed := s.findFormerHolder(previous[slot])
		var moved protocol.SlotSet
		if isListed && s.byState[sourceUnasked].Contains(former) && (slot == replying || s.reported.Contains(slot)) {
			moved, r.Reports[former], s.requestCounts[former] = 1<<former, r.Reports[slot], 1
			s.setState(moved, sourceReady)
			if slot == replying {
				s.setState(moved, sourcePending)
				replying = former
			}
		}
		moveSource(slot, moved, &s.reported, &s.fetching, &s.writing, &r.Verified)
		s.readOnly.Remove(slot)
		r.pings.endPing(slot)
		if !mutation.IsDisabled("the digest of a replaced server is discarded") {
			r.digests.unmatched.Remove(slot)
		}
		for i := range r.candidates {
			r.candidates[i].describers.Remove(slot)
			moveSource(slot, moved, &r.candidates[i].delivered, &r.candidates[i].queried)
		}
		r.DiscardVotes(1 << slot)
		r.endRequest(slot, sourceUnasked)
	}
	return replying
}

// moveSource replaces source by replacement in each of sets that contains it.
func moveSource(source protocol.Slot, replacement protocol.SlotSet, sets ...*protocol.SlotSet) {
	for _, set := range sets {
		if set.Contains(source) {
			*set = *set&^(1<<source) | replacement
		}
	}
}

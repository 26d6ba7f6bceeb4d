package protocol

import "ecstore/internal/base/mutation"

// Placements holds the fragment indexes of one version, by slot.
type Placements [SlotCount]SlotSet

// SurvivesTwoLosses reports whether the fragments are on a commit quorum of servers, and rebuild
// their version after the loss of any two of them.
func (p *Placements) SurvivesTwoLosses() bool {
	var servers SlotSet
	for slot, indexes := range p {
		if indexes != 0 {
			servers.Add(Slot(slot))
		}
	}
	homes := p.findHomes()
	if homes.Count() >= DataFragmentCount+ToleratedLossCount || mutation.IsDisabled("landing tolerates two losses") && homes.Count() >= DataFragmentCount {
		return true
	}
	if servers.Count() < CommitQuorum || servers == homes && p.findUnion(servers) == homes {
		return false
	}
	for first := range servers.All() {
		for second := range (servers >> (first + 1) << (first + 1)).All() {
			if p.findUnion(servers&^(1<<first|1<<second)).Count() < DataFragmentCount {
				return false
			}
		}
	}
	return true
}

// IsRebuildable reports whether the fragments suffice to decode their version.
func (p *Placements) IsRebuildable() bool { return p.findUnion(AllSlots).Count() >= DataFragmentCount }

// GetInsufficientLanding returns the acknowledged fragments of a failed Write if they were too few to commit, and
// otherwise none. Such a Write has sent no marker.
func (w *Write) GetInsufficientLanding() Placements {
	if w.committing || w.hasLanded() {
		return Placements{}
	}
	return w.landed
}

// GetInsufficientLanding is Write.GetInsufficientLanding for a change that has no undecided proposal.
func (c *ConditionalChange) GetInsufficientLanding() Placements {
	if c.own != nil {
		return Placements{}
	}
	return c.write.GetInsufficientLanding()
}

// matchHandoffs relies on each slot for its home fragment and at most one other. It returns the
// indexes that this leaves missing, and the slots that could take one of them.
func (p *Placements) matchHandoffs() (missing, free SlotSet) {
	missing = AllSlots &^ p.findHomes()
	for slot, indexes := range p {
		if needed := indexes & missing; needed != 0 {
			missing.Remove(needed.GetLowest())
		} else {
			free.Add(Slot(slot))
		}
	}
	return missing, free
}

// findHomes returns the slots that hold their home fragment.
func (p *Placements) findHomes() (homes SlotSet) {
	for slot, indexes := range p {
		homes |= indexes & (1 << slot)
	}
	return homes
}

// findUnion returns the indexes that slots hold.
func (p *Placements) findUnion(slots SlotSet) (indexes SlotSet) {
	for slot := range slots.All() {
		indexes |= p[slot]
	}
	return indexes
}

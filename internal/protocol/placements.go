package protocol

import "ecstore/internal/base/mutation"

// Placements holds the fragment indexes of one version, by slot.
type Placements [SlotCount]SlotSet

// SurvivesFourLosses is the condition for a commit: the fragments are on a commit quorum of servers, and rebuild
// their version after the loss of any four of them.
func (p *Placements) SurvivesFourLosses() bool {
	if mutation.IsDisabled("landing tolerates four losses") {
		return p.survivesLosses(ParityFragmentCount - 1)
	}
	return p.survivesLosses(ParityFragmentCount)
}

// SurvivesTwoLosses is SurvivesFourLosses for any two servers.
func (p *Placements) SurvivesTwoLosses() bool { return p.survivesLosses(ToleratedLossCount) }

func (p *Placements) survivesLosses(lossCount int) bool {
	if p.findHomes().Count() >= DataFragmentCount+lossCount {
		return true
	}
	servers := p.FindServers()
	return servers.Count() >= CommitQuorum && !p.hasFatalLosses(servers, lossCount, 0)
}

// hasFatalLosses reports whether servers, without some lossCount of them, add too few indexes to surviving.
func (p *Placements) hasFatalLosses(servers SlotSet, lossCount int, surviving SlotSet) bool {
	if surviving.Count() >= DataFragmentCount || servers == 0 || lossCount == 0 {
		return (surviving | p.findUnion(servers)).Count() < DataFragmentCount
	}
	slot := servers.GetLowest()
	servers.Remove(slot)
	return p.hasFatalLosses(servers, lossCount-1, surviving) || p.hasFatalLosses(servers, lossCount, surviving|p[slot])
}

// FindServers returns the slots that hold any fragment.
func (p *Placements) FindServers() SlotSet { return p.findHolders(AllSlots) }

// findHolders returns the slots that hold one of indexes.
func (p *Placements) findHolders(indexes SlotSet) (holders SlotSet) {
	for slot, held := range p {
		if held&indexes != 0 {
			holders.Add(Slot(slot))
		}
	}
	return holders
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

package quorum

import (
	"ecstore/internal/base/mutation"
	"ecstore/internal/protocol"
)

// Placements holds the fragment indexes of one version, by slot.
type Placements [protocol.SlotCount]protocol.SlotSet

// SurvivesFourLosses is the condition for a commit: the fragments are on a commit quorum of servers, and rebuild
// their version after the loss of any four of them.
func (p *Placements) SurvivesFourLosses() bool {
	if mutation.IsDisabled("landing tolerates four losses") {
		return p.survivesLosses(protocol.ParityFragmentCount - 1)
	}
	return p.survivesLosses(protocol.ParityFragmentCount)
}

// SurvivesTwoLosses is SurvivesFourLosses for any two servers.
func (p *Placements) SurvivesTwoLosses() bool { return p.survivesLosses(protocol.ToleratedLossCount) }

func (p *Placements) survivesLosses(lossCount int) bool {
	if p.FindHomes().Count() >= protocol.DataFragmentCount+lossCount {
		return true
	}
	servers := p.FindServers()
	return servers.Count() >= protocol.CommitQuorum && (p.hasEnoughCopies(lossCount) || !p.hasFatalLosses(servers, lossCount, 0))
}

// hasEnoughCopies implies that no lossCount losses are fatal, and holds for the usual handoffs. A write with handoffs
// asks after each reply, and hasFatalLosses takes microseconds to find nothing.
func (p *Placements) hasEnoughCopies(lossCount int) bool {
	// exceeding[count] holds the indexes with more than count copies.
	var exceeding [protocol.ParityFragmentCount + 1]protocol.SlotSet
	for _, indexes := range p {
		for count := lossCount; count > 0; count-- {
			exceeding[count] |= exceeding[count-1] & indexes
		}
		exceeding[0] |= indexes
	}
	maxLossPerServer := 0
	for _, indexes := range p {
		maxLossPerServer = max(maxLossPerServer, (indexes &^ exceeding[lossCount]).Count())
	}
	return exceeding[0].Count()-lossCount*maxLossPerServer >= protocol.DataFragmentCount
}

// hasFatalLosses reports whether servers, without some lossCount of them, add too few indexes to surviving.
func (p *Placements) hasFatalLosses(servers protocol.SlotSet, lossCount int, surviving protocol.SlotSet) bool {
	if surviving.Count() >= protocol.DataFragmentCount || servers == 0 || lossCount == 0 {
		return (surviving | p.findUnion(servers)).Count() < protocol.DataFragmentCount
	}
	slot := servers.GetLowest()
	servers.Remove(slot)
	return p.hasFatalLosses(servers, lossCount-1, surviving) || p.hasFatalLosses(servers, lossCount, surviving|p[slot])
}

// FindServers returns the slots that hold any fragment.
func (p *Placements) FindServers() protocol.SlotSet { return p.FindHolders(protocol.AllSlots) }

// FindHolders returns the slots that hold one of indexes.
func (p *Placements) FindHolders(indexes protocol.SlotSet) (holders protocol.SlotSet) {
	for slot, held := range p {
		if held&indexes != 0 {
			holders.Add(protocol.Slot(slot))
		}
	}
	return holders
}

// IsRebuildable reports whether the fragments suffice to decode their version.
func (p *Placements) IsRebuildable() bool {
	return p.findUnion(protocol.AllSlots).Count() >= protocol.DataFragmentCount
}

// FindHomes returns the slots that hold their home fragment.
func (p *Placements) FindHomes() (homes protocol.SlotSet) {
	for slot, indexes := range p {
		homes |= indexes & (1 << slot)
	}
	return homes
}

// findUnion returns the indexes that slots hold.
func (p *Placements) findUnion(slots protocol.SlotSet) (indexes protocol.SlotSet) {
	for slot := range slots.All() {
		indexes |= p[slot]
	}
	return indexes
}

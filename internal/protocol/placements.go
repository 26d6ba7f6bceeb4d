package protocol

// Placements holds the fragment indexes of one version, by slot.
type Placements [SlotCount]SlotSet

// SurvivesTwoLosses reports whether the fragments are on a commit quorum of servers, and rebuild
// their version after the loss of any two of them.
func (p *Placements) SurvivesTwoLosses() bool {
	var servers, homes SlotSet
	for slot, indexes := range p {
		if indexes != 0 {
			servers.Add(Slot(slot))
			homes |= indexes & (1 << slot)
		}
	}
	if homes.Count() >= DataFragmentCount+2 {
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

// findUnion returns the indexes that slots hold.
func (p *Placements) findUnion(slots SlotSet) (indexes SlotSet) {
	for slot := range slots.All() {
		indexes |= p[slot]
	}
	return indexes
}

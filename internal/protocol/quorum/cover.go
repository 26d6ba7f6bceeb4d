package quorum

import "ecstore/internal/protocol"

// Demand is what a target lacks, and what each source can contribute to it.
type Demand struct {
	// Indexes must reach DataFragmentCount, and HolderCount further slots must store the target.
	Indexes     protocol.SlotSet
	HolderCount int
	Offers      [protocol.MaxSourceCount]protocol.SlotSet
	Writable    protocol.SlotSet
}

func (d *Demand) IsCovered() bool {
	return d.Indexes.Count() >= protocol.DataFragmentCount && d.HolderCount <= 0
}

// Cover is a greedy set cover. It reduces d by the source that contributes most, until none of sources
// contributes, and returns the chosen ones. preferred breaks ties.
func (d *Demand) Cover(sources, preferred protocol.SlotSet) (chosen protocol.SlotSet) {
	for !d.IsCovered() {
		best, bestScore := protocol.Slot(0), 1
		for source := range (sources &^ chosen).All() {
			score := 2 * min((d.Offers[source]&^d.Indexes).Count(), max(protocol.DataFragmentCount-d.Indexes.Count(), 0))
			if d.HolderCount > 0 && d.Writable.Contains(source) {
				score += 2
			}
			if preferred.Contains(source) {
				score++
			}
			if score > bestScore {
				best, bestScore = source, score
			}
		}
		if bestScore == 1 {
			break
		}
		chosen.Add(best)
		d.Indexes |= d.Offers[best]
		if d.Writable.Contains(best) {
			d.HolderCount--
		}
	}
	return chosen
}

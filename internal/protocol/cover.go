package protocol

// demand is what a target lacks, and what each source can contribute to it.
type demand struct {
	// indexes must reach DataFragmentCount, and holderCount further slots must store the target.
	indexes     SlotSet
	holderCount int
	offers      [MaxSourceCount]SlotSet
	writable    SlotSet
}

func (d *demand) isCovered() bool {
	return d.indexes.Count() >= DataFragmentCount && d.holderCount <= 0
}

// cover is a greedy set cover. It reduces d by the source that contributes most, until none of sources
// contributes, and returns the chosen ones. preferred breaks ties.
func (d *demand) cover(sources, preferred SlotSet) (chosen SlotSet) {
	for !d.isCovered() {
		best, bestScore := Slot(0), 1
		for source := range (sources &^ chosen).All() {
			score := 2 * min((d.offers[source]&^d.indexes).Count(), max(DataFragmentCount-d.indexes.Count(), 0))
			if d.holderCount > 0 && d.writable.Contains(source) {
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
		d.indexes |= d.offers[best]
		if d.writable.Contains(best) {
			d.holderCount--
		}
	}
	return chosen
}

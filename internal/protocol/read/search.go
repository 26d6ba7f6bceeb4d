package read

import (
	"cmp"
	"slices"

	"ecstore/internal/base/mutation"
	"ecstore/internal/protocol"
	"ecstore/internal/protocol/quorum"
)

// planSearch returns the fewest queries that can give t a completion on more than sources: those that verify a fragment,
// that reach another source, or that may find a home fragment which was not listed.
func (r *Read) planSearch(t *target, sources protocol.SlotSet, mayCommit bool) (_ plan, isSufficient bool) {
	s, need := &r.sources, quorum.Demand{Indexes: protocol.AllSlots}
	open := (s.getIdle() | s.getOutstanding()) &^ (t.queried &^ t.requested)
	if !t.isCommitted {
		readOnly := r.findReadOnly(t)
		holders := r.FindHolders(&t.state.ID) | sources&r.Replied&^readOnly
		need.HolderCount, need.Writable = protocol.CommitQuorum-holders.Count(), protocol.AllSlots&^holders&^readOnly
	}
	obtainable, unverified := t.received, protocol.SlotSet(0)
	for source := range (open | sources).All() {
		var held protocol.SlotSet
		if s.reported.Contains(source) {
			held = r.findHeld(source, t.candidate, true)
		}
		need.Offers[source] = held
		if (held == 0 || t.outdated.Contains(source)) && !t.delivered.Contains(source) && r.mayHoldUnlisted(source, t) {
			// For a former holder, this bit stands for an unknown index.
			need.Offers[source].Add(source)
		}
		if sources.Contains(source) {
			obtainable |= held
			if held != 0 {
				unverified.Add(source)
			}
		}
	}
	if t.lacksBytes {
		need.Indexes &= obtainable
	}
	if !mayCommit {
		need.Indexes &= r.findIntact(t, sources)
	}
	p := plan{requestBatch: r.buildBatch(t, 0), isSearch: true, risk: searchRisk}
	asked := s.getOutstanding() & (t.requested | ^sources)
	preferred := ^r.FindReporters(t.state.ID.Version) &^ r.findUnlikely(t)
	var promised protocol.SlotSet
	for _, tier := range [...]struct {
		sources protocol.SlotSet
		// risk is that of each chosen source. From SlotCount on, it outweighs the cost of any probes.
		risk int
	}{
		{asked & s.byState[sourcePending], 0},
		{unverified &^ asked, 0}, // Probes.
		{asked & sources, 0},     // Late probes.
		{t.outdated &^ asked, 2},
		{s.byState[sourceUnasked], protocol.SlotCount}, // Former holders and joining slots.
		{s.getIdle() &^ r.Replied, protocol.SlotCount}, // Resends.
		{asked & s.byState[sourceLate], 2},
		{^asked, 3 * protocol.SlotCount}, // Guesses.
		{asked, 3 * protocol.SlotCount},
	} {
		for source := range need.Cover(tier.sources&open&^p.sources, preferred).All() {
			p.sources.Add(source)
			p.risk, promised = p.risk+tier.risk, promised|need.Offers[source]
		}
	}
	completion, _ := r.planCompletion(t, sources, promised, true)
	p.cost, p.verifies = (p.sources&^asked).Count()+completion.cost, !mayCommit
	return p, need.IsCovered()
}

// findUnlikely returns the joining slots, or the former holders if only those have reported without a fragment of t. A
// version is on the first if it was written after the change of holders, and otherwise on the second.
func (r *Read) findUnlikely(t *target) protocol.SlotSet {
	empty := r.findEmpty(r.sources.reported, t.state.ID.Version.ID)
	if empty&^protocol.AllSlots != 0 && empty&r.Assignment.Joining == 0 && !mutation.IsDisabled("an empty former holder yields to joining slots") {
		return ^protocol.AllSlots
	}
	return r.Assignment.Joining
}

// mayHoldUnlisted reports whether source has yet to report, or a fragment of t may have been landing or retired
// at its report.
func (r *Read) mayHoldUnlisted(source protocol.Slot, t *target) bool {
	return !r.sources.reported.Contains(source) || source < protocol.SlotCount && r.Reports[source].Confirmed != t.state.ID.Version.ID
}

// planSearchStep returns the queries to send now, given that no target has an affordable completion.
func (r *Read) planSearchStep(targets []target, best *plan) requestBatch {
	s := &r.sources
	batch, limit := best.requestBatch, s.getBudget()
	followUps := s.getOutstanding() &^ s.byState[sourceOverdue] & (s.reported | ^protocol.AllSlots)
	switch isAffordable := best.cost <= limit; {
	case isAffordable && !r.isStalled(best):
		batch.sources &= s.getIdle()
		if r.mustAskAllFormerHolders() {
			batch.sources |= r.limitSources(s.byState[sourceUnasked]&^batch.sources, limit-best.cost)
		}
		return batch
	case followUps&s.getExpected() != 0 || s.byState[sourcePending] != 0:
		return requestBatch{}
	case isAffordable && followUps != 0 && !mutation.IsDisabled("outstanding follow-ups keep the budget of their next step"):
		limit -= best.cost
	}
	batch = r.planFallback(targets, best)
	batch.sources = r.limitSources(batch.sources&s.getIdle(), limit)
	return batch
}

// mustAskAllFormerHolders reports whether the time until the deadline may be too short to ask one former holder per hedge.
// After a pause of the coordinator, the first reply timeout can also be the last.
func (r *Read) mustAskAllFormerHolders() bool {
	s := &r.sources
	isFormerHolderLate := s.byState[sourceLate]&^protocol.AllSlots != 0
	isTimeShort := s.timeoutCount > 1 || s.timeoutCount == 1 && isFormerHolderLate
	return isTimeShort && !mutation.IsDisabled("a search near the deadline asks all former holders")
}

// planFallback returns requests that can bring new evidence, when no plan is affordable.
func (r *Read) planFallback(targets []target, unaffordable *plan) requestBatch {
	s := &r.sources
	if unanswered := s.getIdle() &^ s.reported & protocol.AllSlots; unanswered != 0 {
		return r.planVotes(targets, unanswered)
	}
	if r.Reconnected.Count() > protocol.MaxUnavailableSlots && s.getOutstanding()&^r.Reconnected&^s.byState[sourceOverdue] != 0 &&
		!mutation.IsDisabled("follow-ups leave the requests of resends") {
		// The other connections are likely to fail too, and their resends settle the read.
		return requestBatch{}
	}
	switch batch := r.planNewerVersion(); {
	case batch.sources != 0:
		return batch
	case unaffordable.sources&s.getIdle() != 0:
		// It commits a part of its target for the retry.
		return unaffordable.requestBatch
	case len(targets) == 0:
		return requestBatch{sources: r.findUnjoined()}
	}
	t := &targets[len(targets)-1]
	// A former holder may have several fragments, which no plan assumes. A slot may have got a newer version, which
	// then needs the budget, so those rounds begin small and double.
	batch := r.buildBatch(t, cmp.Or(s.byState[sourceUnasked], r.limitSources(s.getIdle()&^t.queried, r.getRequeryLimit(t))))
	batch.verifies = !r.mayCommit(t, s.reported)
	return batch
}

func (r *Read) getRequeryLimit(t *target) int {
	if r.sources.timeoutCount > 1 || mutation.IsDisabled("queries without a plan begin small") {
		return protocol.MaxSourceCount
	}
	return 2 + (t.queried & protocol.AllSlots).Count()
}

// findUnjoined returns the slots whose only reply came while they were joining.
func (r *Read) findUnjoined() (slots protocol.SlotSet) {
	for slot := range (r.sources.byState[sourceReady] & protocol.AllSlots &^ r.Replied).All() {
		if r.sources.requestCounts[slot] <= protocol.MaxRequestsPerSlot {
			slots.Add(slot)
		}
	}
	return slots
}

// planNewerVersion asks one slot for the marker of a version that only the reply to a write-back has shown.
func (r *Read) planNewerVersion() requestBatch {
	for i := range slices.Backward(r.candidates) {
		c := &r.candidates[i]
		for slot := range (r.sources.byState[sourceReady] & r.Replied).All() {
			if c.describers == 0 && r.Latest[slot].Version == c.described.ID.Version && !mutation.IsDisabled("a read asks for a version that a write-back has shown") {
				return r.buildBatch(&target{candidate: c, state: c.described, lacksBytes: r.options.Sink != nil}, 1<<slot)
			}
		}
	}
	return requestBatch{}
}

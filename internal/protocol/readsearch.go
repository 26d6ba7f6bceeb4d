package protocol

import (
	"cmp"
	"slices"

	"ecstore/internal/base/mutation"
)

// This file has the part of planRequests that runs only when all votes are in or have timed out, and
// no target has a completion.

// planSearch returns the requests that may still find a result when the reports show none.
func (r *Read) planSearch(targets []target) requestBatch {
	s := &r.sources
	var best plan
	followUps := s.getOutstanding() &^ s.byState[sourceOverdue] & (s.reported | ^AllSlots)
	if mutation.IsDisabled("outstanding follow-ups keep the budget of their next step") {
		followUps = 0
	}
	spareCount := s.getBudget()
	for i := range targets {
		if probes := followUps & s.reported; probes != 0 && targets[i].requested&probes == 0 {
			continue
		}
		switch p, isSufficient := r.planDiscovery(&targets[i]); {
		case !isSufficient:
		case p.sources&(s.getIdle()|s.getExpected()) != 0:
			r.keepBetterPlan(&best, &p)
		case followUps != 0 && p.cost <= s.getBudget():
			spareCount = min(spareCount, s.getBudget()-p.cost)
		}
	}
	if best.target != nil && best.cost <= s.getBudget() {
		if best.sources &= s.getIdle(); s.timeoutCount > 1 && !mutation.IsDisabled("the second reply timeout asks all former holders") {
			best.sources |= r.limitSources(s.byState[sourceUnasked]&^best.sources, s.getBudget()-best.cost)
		}
		return best.requestBatch
	}
	if followUps&s.getExpected() != 0 || s.byState[sourcePending] != 0 {
		return requestBatch{}
	}
	batch := r.planFallback(targets, &best)
	batch.sources = r.limitSources(batch.sources&s.getIdle(), spareCount)
	return batch
}

// planFallback returns requests that can bring new evidence, when no plan is affordable.
func (r *Read) planFallback(targets []target, unaffordable *plan) requestBatch {
	s := &r.sources
	if unanswered := s.getIdle() &^ s.reported & AllSlots; unanswered != 0 {
		return r.planVotes(targets, unanswered)
	}
	if r.reconnected.Count() > MaxUnavailableSlots && s.getOutstanding()&^r.reconnected&^s.byState[sourceOverdue] != 0 &&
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
	// A former holder may have several fragments, which no plan assumes.
	batch := r.buildBatch(t, cmp.Or(s.byState[sourceUnasked], ^t.queried))
	batch.verifies = !r.mayCommit(t, s.reported)
	return batch
}

// findUnjoined returns the slots whose only reply came while they were joining.
func (r *Read) findUnjoined() (slots SlotSet) {
	for slot := range (r.sources.byState[sourceReady] & AllSlots &^ r.replied).All() {
		if r.sources.requestCounts[slot] <= MaxRequestsPerSlot {
			slots.Add(slot)
		}
	}
	return slots
}

// planDiscovery returns the fewest queries that can give t a completion: those that verify a fragment, that reach
// another source, or that may find a home fragment which was not listed.
func (r *Read) planDiscovery(t *target) (_ plan, isSufficient bool) {
	s := &r.sources
	sources := r.getUsable() | s.byState[sourceDisconnected]&s.reported
	mayCommit := r.mayCommit(t, sources)
	if p, isSufficient := r.planCompletion(t, sources, 0, true); isSufficient && mayCommit {
		return p, true
	}
	need := demand{indexes: AllSlots}
	open := (s.getIdle() | s.getOutstanding()) &^ (t.queried &^ t.requested)
	if !t.isCommitted {
		holders := r.findHolders(&t.state.ID) | sources&r.replied&^s.readOnly
		need.holderCount, need.writable = CommitQuorum-holders.Count(), AllSlots&^holders&^s.readOnly
	}
	obtainable, unverified := t.received, SlotSet(0)
	for source := range (open | sources).All() {
		var held SlotSet
		if s.reported.Contains(source) {
			held = r.findHeld(source, t.candidate, true)
		}
		if need.offers[source] = held; (held == 0 || t.earlier.Contains(source)) && !t.delivered.Contains(source) && r.mayHoldUnlisted(source, t) {
			// For a former holder, this bit stands for an unknown index.
			need.offers[source].Add(source)
		}
		if sources.Contains(source) {
			if obtainable |= held; held != 0 {
				unverified.Add(source)
			}
		}
	}
	if t.lacksBytes {
		need.indexes &= obtainable
	}
	if !mayCommit {
		need.indexes &= r.findIntact(t, sources)
	}
	p := plan{requestBatch: r.buildBatch(t, 0)}
	asked := s.getOutstanding() & (t.requested | ^sources)
	earlier, preferred := t.earlier, ^r.findReporters(t.state.ID.Version)&^r.findUnlikely(t)
	if mutation.IsDisabled("slots that replied before the landing precede former holders") {
		earlier = 0
	}
	for risk, tier := range [...]SlotSet{
		asked & s.byState[sourcePending],
		unverified &^ asked, // Probes.
		earlier &^ asked,
		s.byState[sourceUnasked], // Former holders and joining slots.
		s.getIdle() &^ r.replied, // Resends.
		asked & s.byState[sourceLate],
		^asked, // Guesses.
		asked,
	} {
		if chosen := need.cover(tier&open&^p.sources, preferred); chosen != 0 {
			p.sources, p.risk = p.sources|chosen, risk
		}
	}
	var promised SlotSet
	for source := range p.sources.All() {
		promised |= need.offers[source]
	}
	completion, _ := r.planCompletion(t, sources, promised, true)
	p.cost, p.verifies = (p.sources&^asked).Count()+completion.cost, !mayCommit
	return p, need.isCovered()
}

// findUnlikely returns the joining slots, or the former holders if only those have reported without a fragment of t. A
// version is on the first if it was written after the change of holders, and otherwise on the second.
func (r *Read) findUnlikely(t *target) SlotSet {
	var empty SlotSet
	for source := range r.sources.reported.All() {
		if r.findListed(source, t.state.ID.Version.ID) == 0 {
			empty.Add(source)
		}
	}
	if empty&^AllSlots != 0 && empty&r.Assignment.Joining == 0 && !mutation.IsDisabled("an empty former holder yields to joining slots") {
		return ^AllSlots
	}
	return r.Assignment.Joining
}

// mayHoldUnlisted reports whether source has yet to report, or a fragment of t may have been landing or retired
// at its report.
func (r *Read) mayHoldUnlisted(source Slot, t *target) bool {
	return !r.sources.reported.Contains(source) || source < SlotCount && r.reports[source].confirmed != t.state.ID.Version.ID
}

// planNewerVersion asks one slot for the marker of a version that only the reply to a write-back has shown.
func (r *Read) planNewerVersion() requestBatch {
	for i := range slices.Backward(r.candidates) {
		c := &r.candidates[i]
		for slot := range (r.sources.byState[sourceReady] & r.replied).All() {
			if c.describers == 0 && r.latest[slot].Version == c.described.ID.Version && !mutation.IsDisabled("a read asks for a version that a write-back has shown") {
				return r.buildBatch(&target{candidate: c, state: c.described, lacksBytes: r.options.Sink != nil}, 1<<slot)
			}
		}
	}
	return requestBatch{}
}

package protocol

import "ecstore/internal/base/mutation"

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
	for i := range targets {
		if followUps != 0 && targets[i].requested&followUps == 0 {
			continue
		}
		if p, isSufficient := r.planDiscovery(&targets[i]); isSufficient && p.sources&(s.getIdle()|s.getExpected()) != 0 {
			r.keepBetterPlan(&best, &p)
		}
	}
	switch unanswered := s.byState[sourceDisconnected] &^ s.reported & AllSlots; {
	case best.target != nil && best.cost <= s.getBudget():
	case followUps != 0:
		return requestBatch{}
	case unanswered != 0:
		return r.planVotes(targets, unanswered)
	case r.reconnected.Count() > MaxUnavailableSlots && s.getOutstanding()&^r.reconnected&^s.byState[sourceOverdue] != 0 &&
		!mutation.IsDisabled("follow-ups leave the requests of resends"):
		// The other connections are likely to fail too, and their resends settle the read.
		return requestBatch{}
	default:
		if batch := r.planNewerVersion(); batch.sources != 0 {
			return batch
		}
		// An unaffordable plan commits a part of its target for the retry. Without one, anything new may help.
		switch {
		case best.sources&s.getIdle() != 0:
		case len(targets) == 0:
			best.sources = r.findUnjoined()
		case (s.reported | s.byState[sourceUnasked]).Count() >= CommitQuorum:
			t := &targets[len(targets)-1]
			best.requestBatch = r.buildBatch(t, ^t.queried)
			best.verifies = !r.mayCommit(t, s.reported)
		}
	}
	best.sources &= s.getIdle()
	return best.requestBatch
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
		if need.offers[source] = held; held == 0 && !t.delivered.Contains(source) && r.mayHoldUnlisted(source, t) {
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
	for risk, tier := range [...]SlotSet{
		asked & s.byState[sourcePending],
		unverified &^ asked,      // Probes.
		s.byState[sourceUnasked], // Former holders.
		s.getIdle() &^ r.replied, // Resends.
		asked & s.byState[sourceLate],
		^asked, // Guesses.
		asked,
	} {
		if chosen := need.cover(tier&open&^p.sources, ^r.findReporters(t.state.ID.Version)); chosen != 0 {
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

// mayHoldUnlisted reports whether source has yet to report, or a fragment of t may have been landing or retired
// at its report.
func (r *Read) mayHoldUnlisted(source Slot, t *target) bool {
	return !r.sources.reported.Contains(source) || source < SlotCount && r.reports[source].confirmed != t.state.ID.Version.ID
}

// planNewerVersion asks for the marker of a version that only the reply to a write-back has shown.
func (r *Read) planNewerVersion() (batch requestBatch) {
	for slot := range (r.sources.byState[sourceReady] & r.replied).All() {
		version := r.latest[slot].Version
		index, isFound := r.findCandidate(version)
		if (!isFound || r.candidates[index].describers == 0) && !mutation.IsDisabled("a read asks for a version that a write-back has shown") {
			// By now the slot may have a still newer version, or be back at its first one with a restored disk.
			if batch.sources, batch.fetch = 1<<slot, (Fetch{Mode: FetchDurable, Version: r.first[slot].ID.Version.ID}); r.options.Sink != nil {
				batch.fetching = AllSlots
			}
		}
	}
	return batch
}

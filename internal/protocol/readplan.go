package protocol

import (
	"cmp"

	"ecstore/internal/base/mutation"
)

// This file decides how a Read spends its MaxReadRequests. A bad plan can cause a refusal, but no wrong
// answer. No function changes the Read.

// requestBatch is one request to each of sources.
type requestBatch struct {
	// target is nil for requests that do not depend on the choice of a version.
	target *target
	// fetching holds the sources that get fetch, and writing those that get a write-back of target. The
	// others get a query: a read with Describe. Both sets may exceed sources.
	sources, fetching, writing SlotSet
	fetch                      Fetch
	verifies                   bool
}

// plan is a way to return one target.
type plan struct {
	// requestBatch is the next step, which may have to wait for sources that owe another reply.
	requestBatch
	// cost is the number of further requests, those of later steps included.
	cost int
	// risk ranks the plans of one function by what they rely on. Lower is better.
	risk int
	// spares holds the sources that can replace one of the batch.
	spares SlotSet
}

// planRequests returns the requests to send now.
func (r *Read) planRequests(targets []target) requestBatch {
	if batch, isPlanned := r.planCopyFetch(targets); isPlanned {
		return batch
	}
	s := &r.sources
	prompt := s.byState[sourcePending] &^ s.reported & AllSlots
	shortfall := r.countShortfall(targets)
	if !r.hasHedged && 0 < shortfall && shortfall <= prompt.Count() {
		return r.planListedFetches(targets)
	}
	completion := r.chooseCompletion(targets)
	t := completion.target
	// Prompt votes can make a write-back unnecessary, and they carry fragments.
	if t != nil && (prompt == 0 || s.timeoutCount > 0 || t.isCommitted && t.received.Count()+(prompt&s.fetching).Count() < DataFragmentCount) {
		if batch := r.addSpares(&completion); batch.sources != 0 {
			return batch
		}
	}
	unasked := s.byState[sourceUnasked] & AllSlots
	if unasked&r.Assignment.Joining != 0 && r.mayNeedProbes(targets) && !mutation.IsDisabled("joining slots leave the budget of probes") {
		unasked &^= r.Assignment.Joining
	}
	// A slot with an unmatched digest is asked last, because another may describe its state.
	healthy := cmp.Or(unasked&^r.Slow&^r.digests.unmatched, unasked&^r.Slow)
	switch missingCount := shortfall - prompt.Count(); {
	case unasked == 0:
	case s.requestCount == 0 && r.reliesOnCopy():
		copySlot := SlotSet(1) << r.wholeCopy.slot
		return r.planVotes(targets, copySlot|r.chooseSlots(unasked&^copySlot, shortfall-(copySlot&^r.NonVoters).Count()))
	case s.requestCount == 0:
		return r.planVotes(targets, r.chooseSlots(unasked, shortfall))
	case r.hasHedged:
		return r.planVotes(targets, unasked)
	case t != nil && t.isCommitted:
	case missingCount > 0 && healthy != 0 && !r.hasDisagreed && r.digests.unmatched&unasked == 0:
		return r.planVotes(targets, r.chooseSlots(healthy, missingCount))
	case missingCount > 0 && healthy != 0:
		// With all votes in hand, the oldest current state is always committed: it is the fifth
		// oldest of 14. Asking everybody is therefore quicker than a write-back and its fsync.
		return r.planVotes(targets, healthy)
	case t == nil && prompt == 0:
		return r.planVotes(targets, unasked)
	}
	switch {
	case t != nil:
		return requestBatch{}
	case r.isExhausted():
		return r.planSearch(targets)
	}
	return r.planEarlyFetches(targets)
}

// countShortfall returns the least number of further first replies that the oldest current version needs.
func (r *Read) countShortfall(targets []target) (count int) {
	var lacking *candidate
	switch options := &r.options; {
	case len(targets) > 0:
		if t := &targets[0]; !t.isCommitted {
			count = CommitQuorum - r.findHolders(&t.state.ID).Count()
		}
		if targets[0].lacksBytes {
			lacking = targets[0].candidate
		}
	case len(r.candidates) > 0:
		count = max(VoteQuorum-r.voters.Count(), 1)
		// One reply suffices to show that the cached version, or the client's, is outdated.
		if c := &r.candidates[0]; len(r.candidates) == 1 && r.lacksBytes(c, &c.described) {
			lacking = c
		}
	case options.Sink != nil && !options.KnownBytes && !options.Conditional && !r.reliesOnCopy():
		count = DataFragmentCount
	default:
		count = VoteQuorum + options.SpareVotes
	}
	if lacking == nil || r.reliesOnCopy() && (len(targets) == 0 || !targets[0].isCommitted) {
		return count
	}
	indexes := lacking.received
	for source := range (r.getUsable() &^ lacking.delivered).All() {
		indexes |= r.findHeld(source, lacking, true)
	}
	return max(count, DataFragmentCount-indexes.Count())
}

// getUsable returns the sources that have reported, and can be expected to reply again.
func (r *Read) getUsable() SlotSet {
	return r.sources.reported & (r.sources.byState[sourceReady] | r.sources.getExpected())
}

// mayNeedProbes reports whether the read may have to verify an unfinished version and write it back. That can take two
// follow-ups to each slot, more than the budget has. First requests therefore verify, and leave out joining slots.
func (r *Read) mayNeedProbes(targets []target) bool {
	// A hedge asks all slots, perhaps before any has shown the marker.
	isPossible := r.hasHedged && len(targets) == 0 && (r.verified == 0 || r.sources.reported&^r.verified != 0)
	for i := range r.candidates {
		if c := &r.candidates[i]; c.isRecent {
			isPossible = false
		} else if !r.mayWriteBack(&c.described, 0) {
			return len(targets) == 0 || !targets[0].isCommitted
		}
	}
	return isPossible
}

// lacksProbeBudget reports whether former holders can take the requests of probes, so that every vote must verify. One or two
// are common, and a verification can read much. The requests that mayNeedProbes saves pay for those.
func (r *Read) lacksProbeBudget() bool {
	return len(r.Assignment.GetFormerHolders()) > 2 && !mutation.IsDisabled("beside many former holders every vote verifies")
}

// planVotes returns first requests to slots. They ask for bytes unless no reply can be expected to need them.
func (r *Read) planVotes(targets []target, slots SlotSet) requestBatch {
	batch := requestBatch{sources: slots, fetch: Fetch{Mode: FetchDurable}, verifies: r.mayNeedProbes(targets) && !mutation.IsDisabled("later first requests verify")}
	if len(targets) > 0 && targets[0].isCommitted {
		return r.buildBatch(&targets[0], slots)
	}
	// Among several versions, the fragments that come with the votes keep the budget for a change of target.
	isMixed := len(r.candidates) > 1 || len(r.candidates) == 0 && r.digests.unmatched != 0
	needsBytes := !r.options.Conditional || len(r.candidates) == 0 && r.sources.requestCount > 0 || r.reconnected&slots != 0
	for i := range r.candidates {
		c := &r.candidates[i]
		mayHideVersion := !c.described.IsLive() && !mutation.IsDisabled("first requests fetch beside a tombstone")
		needsBytes, isMixed = needsBytes || mayHideVersion || r.lacksBytes(c, &c.described), isMixed || mayHideVersion
	}
	if r.options.Sink != nil && needsBytes && !(r.options.Conditional && mutation.IsDisabled("later first requests of a conditional read fetch")) {
		if batch.fetching = AllSlots; r.reliesOnCopy() && !isMixed {
			batch.fetching = 1 << r.wholeCopy.slot
		}
	}
	if r.options.KnownBytes {
		batch.fetch.Version = r.options.Known.ID.Version.ID
	}
	return batch
}

// planListedFetches saves a round trip while first requests are out for the remaining fragments of a committed
// target, the only version so far. It fetches those that earlier replies have only listed.
func (r *Read) planListedFetches(targets []target) requestBatch {
	if len(targets) == 0 || !targets[0].isCommitted || len(r.candidates) > 1 || !r.maySpeculate() {
		return requestBatch{}
	}
	t, listing := &targets[0], SlotSet(0)
	for source := range (r.sources.byState[sourceReady] &^ t.delivered).All() {
		if r.findHeld(source, t.candidate, false)&^t.received != 0 {
			listing.Add(source)
		}
	}
	return r.buildBatch(t, r.limitSources(listing, r.sources.getSpareBudget()))
}

// planEarlyFetches saves a round trip while votes are late. It leaves the budget for fetching another version.
func (r *Read) planEarlyFetches(targets []target) requestBatch {
	if !r.hasHedged || len(targets) == 0 || !targets[0].isCommitted || mutation.IsDisabled("a read fetches before late votes arrive") {
		return requestBatch{}
	}
	s := &r.sources
	spareCount := s.getBudget() - DataFragmentCount
	formerHolders := r.limitSources(s.byState[sourceUnasked], spareCount)
	return r.buildBatch(&targets[0], formerHolders|r.chooseSlots(s.getRepeatable(), spareCount-formerHolders.Count()))
}

// buildBatch returns queries about t, which fetch what sources have not delivered yet.
func (r *Read) buildBatch(t *target, sources SlotSet) requestBatch {
	batch := requestBatch{target: t, sources: sources, fetch: Fetch{Mode: FetchTarget, Version: t.state.ID.Version.ID}}
	if t.lacksBytes {
		if batch.fetching = ^t.delivered; mutation.IsDisabled("a source sends a version once") {
			batch.fetching = AllSlots
		}
	}
	return batch
}

// limitSources returns up to count of sources, former holders last.
func (r *Read) limitSources(sources SlotSet, count int) SlotSet {
	chosen := r.chooseSlots(sources&AllSlots, count)
	for source := range (sources &^ AllSlots).All() {
		if chosen.Count() < count {
			chosen.Add(source)
		}
	}
	return chosen
}

// chooseCompletion returns the best affordable plan that relies only on what the sources have reported. Its
// target is nil if there is none.
func (r *Read) chooseCompletion(targets []target) (best plan) {
	for i := range targets {
		t := &targets[i]
		if !r.mayCommit(t, r.getUsable()) {
			continue
		}
		p, isSufficient := r.planCompletion(t, r.getUsable(), 0, false)
		if !isSufficient {
			p, isSufficient = r.planCompletion(t, r.getUsable(), 0, true)
			p.risk = 2 // The slot list may name lost fragments.
		}
		if !t.isCommitted {
			p.risk++ // A write-back waits for an fsync.
		}
		if p.cost == 0 && (t.requested&^r.sources.byState[sourcePending] == 0 || mutation.IsDisabled("a late write-back yields to a committed target")) {
			p.risk = 0 // A plan that is under way continues until it is late.
		}
		if isSufficient && p.cost <= r.sources.getBudget() {
			r.keepBetterPlan(&best, &p)
		}
	}
	return best
}

// keepBetterPlan prefers an affordable plan, then the lower risk, then the lower cost.
func (r *Read) keepBetterPlan(best, other *plan) {
	budget := r.sources.getBudget()
	if best.target == nil || cmp.Or(max(other.cost, budget)-max(best.cost, budget), other.risk-best.risk, other.cost-best.cost) < 0 {
		*best = *other
	}
}

// mayCommit reports whether t is committed, or the fragments on sources allow its write-back.
func (r *Read) mayCommit(t *target, sources SlotSet) bool {
	return t.isCommitted || r.mayWriteBack(&t.state, r.findIntact(t, sources|r.sources.getOutstanding()&r.sources.reported))
}

// planCompletion returns the fewest fetches and write-backs to sources that make t the result, given
// that the indexes in promised arrive anyway.
func (r *Read) planCompletion(t *target, sources, promised SlotSet, trustsSlotList bool) (_ plan, isSufficient bool) {
	s := &r.sources
	p, need, inFlight := plan{requestBatch: r.buildBatch(t, 0)}, demand{indexes: AllSlots}, t.requested&sources
	if !t.isCommitted {
		holders := r.findHolders(&t.state.ID) | inFlight&s.writing
		need.holderCount, need.writable = CommitQuorum-holders.Count(), sources&r.replied&^holders&^s.readOnly
		p.writing, p.spares = need.writable, need.writable
	}
	if t.lacksBytes {
		need.indexes = t.received | promised
		for source := range sources.All() {
			if indexes := r.findHeld(source, t.candidate, trustsSlotList) &^ t.received; (inFlight & s.fetching).Contains(source) {
				need.indexes |= indexes
			} else if need.offers[source] = indexes; indexes != 0 {
				p.spares.Add(source)
			}
		}
	}
	p.sources = need.cover(p.spares, s.getIdle()&^r.Slow&AllSlots)
	p.cost = p.sources.Count() + max(need.holderCount, 0)
	return p, need.isCovered()
}

// addSpares returns the part of p that can be sent now. Spares get the rest of the budget, so that the slowest
// source does not matter.
func (r *Read) addSpares(p *plan) requestBatch {
	s, batch := &r.sources, p.requestBatch
	spares := p.spares &^ p.sources & s.getIdle()
	if p.target.requested&s.byState[sourceLate] == 0 {
		if spares &= AllSlots; p.cost == 0 {
			spares = 0
		}
	}
	batch.sources &= s.getIdle()
	reserved := p.cost + (s.byState[sourceUnasked] & AllSlots).Count()
	batch.sources |= r.limitSources(spares, s.getBudget()-reserved)
	return batch
}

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
		if d.indexes |= d.offers[best]; d.writable.Contains(best) {
			d.holderCount--
		}
	}
	return chosen
}

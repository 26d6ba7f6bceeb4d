package read

import (
	"cmp"

	"ecstore/internal/base/mutation"
	"ecstore/internal/protocol"
	"ecstore/internal/protocol/quorum"
)

// plan is a way to return one target.
type plan struct {
	// requestBatch is the next step, which may have to wait for sources that owe another reply.
	requestBatch
	// isSearch says that the step consists of queries, whose replies may or may not allow a completion.
	isSearch bool
	// cost is the number of further requests if all goes well, those of later steps included.
	cost int
	// risk is a surcharge on cost for what the plan relies on.
	risk int
	// spares holds the sources that can replace one of a completion.
	spares protocol.SlotSet
}

// Each of these risks outweighs the cost of a completion: a write-back waits for an fsync, the slot list may
// name lost fragments, and a search may find nothing.
const writeBackRisk, slotListRisk, searchRisk = protocol.SlotCount, 2 * protocol.SlotCount, 4 * protocol.SlotCount

// choosePlan prefers a plan that can proceed, then an affordable one, then the lowest sum of cost and risk. The target of the
// result is nil if there is none.
func (r *Read) choosePlan(targets []target) (best plan) {
	bestExcess := 0
	for i := range targets {
		p, isSufficient := r.planTarget(&targets[i])
		excess := max(p.cost-r.sources.getBudget(), 0)
		if p.isSearch && r.isStalled(&p) {
			excess = protocol.MaxReadRequests
		}
		if isSufficient && (best.target == nil || cmp.Or(excess-bestExcess, p.cost+p.risk-best.cost-best.risk) < 0) {
			best, bestExcess = p, excess
		}
	}
	return best
}

// isStalled reports whether all sources of the next step of p have timed out.
func (r *Read) isStalled(p *plan) bool {
	return p.sources&(r.sources.getIdle()|r.sources.getExpected()) == 0
}

// planTarget returns a completion of t if the reports show one, and otherwise, once no more votes can come, a search.
func (r *Read) planTarget(t *target) (p plan, isSufficient bool) {
	s, isExhausted := &r.sources, r.isExhausted()
	sources := s.getUsable()
	if isExhausted {
		sources |= s.byState[sourceDisconnected] & s.reported
	}
	mayCommit := r.mayCommit(t, sources)
	if mayCommit {
		p, isSufficient = r.planCompletion(t, sources, 0, false)
		if !isSufficient {
			p, isSufficient = r.planCompletion(t, sources, 0, true)
			p.risk = slotListRisk
		}
	}
	switch {
	case !isSufficient && isExhausted:
		return r.planSearch(t, sources, mayCommit)
	case p.cost == 0 && (t.requested&^s.byState[sourcePending] == 0 || mutation.IsDisabled("a late write-back yields to a committed target")):
		p.risk = 0 // A plan that is under way continues until it is late.
	case !t.isCommitted:
		p.risk += writeBackRisk
	}
	return p, isSufficient
}

// mayCommit reports whether t is committed, or the fragments on sources allow its write-back.
func (r *Read) mayCommit(t *target, sources protocol.SlotSet) bool {
	return t.isCommitted || r.MayWriteBack(&t.state, r.findIntact(t, sources|r.sources.getOutstanding()&r.sources.reported))
}

// findReadOnly returns the slots that would refuse a write-back of t.
func (r *Read) findReadOnly(t *target) protocol.SlotSet {
	return r.sources.readOnly | r.FindFencing(&t.state)
}

// planCompletion returns the fewest fetches and write-backs to sources that make t the result, given
// that the indexes in promised arrive anyway.
func (r *Read) planCompletion(t *target, sources, promised protocol.SlotSet, trustsSlotList bool) (_ plan, isSufficient bool) {
	s := &r.sources
	p, need, inFlight := plan{requestBatch: r.buildBatch(t, 0)}, quorum.Demand{Indexes: protocol.AllSlots}, t.requested&sources
	if !t.isCommitted {
		holders := r.FindHolders(&t.state.ID) | inFlight&s.writing
		need.HolderCount, need.Writable = protocol.CommitQuorum-holders.Count(), sources&r.Replied&^holders&^r.findReadOnly(t)
		p.writing, p.spares = need.Writable, need.Writable
	}
	if t.lacksBytes {
		need.Indexes = t.received | promised
		for source := range sources.All() {
			if indexes := r.findHeld(source, t.candidate, trustsSlotList) &^ t.received; (inFlight & s.fetching).Contains(source) {
				need.Indexes |= indexes
			} else {
				need.Offers[source] = indexes
				if indexes != 0 {
					p.spares.Add(source)
				}
			}
		}
	}
	p.sources = need.Cover(p.spares, s.byState[sourceReady]&^r.Slow&protocol.AllSlots)
	p.cost = p.sources.Count() + max(need.HolderCount, 0)
	return p, need.IsCovered()
}

// planCompletionStep returns the part of p that can be sent now. Spares get the rest of the budget, so that the slowest
// source does not matter.
func (r *Read) planCompletionStep(p *plan) requestBatch {
	s, batch := &r.sources, p.requestBatch
	// Prompt votes can make a write-back unnecessary, and they carry fragments.
	if t, prompt := p.target, s.getPromptVotes(); prompt != 0 && s.timeoutCount == 0 &&
		(!t.isCommitted || t.received.Count()+(prompt&s.fetching).Count() >= protocol.DataFragmentCount) {
		return requestBatch{}
	}
	spares := p.spares &^ p.sources & s.byState[sourceReady]
	if p.target.requested&s.byState[sourceLate] == 0 {
		spares &= protocol.AllSlots
		if p.cost == 0 {
			spares = 0
		}
	}
	batch.sources &= s.getIdle()
	reserved := p.cost + (s.byState[sourceUnasked] & protocol.AllSlots).Count()
	batch.sources |= r.limitSources(spares, s.getBudget()-reserved)
	return batch
}

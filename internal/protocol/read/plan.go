package read

import (
	"ecstore/internal/base/mutation"
	"ecstore/internal/protocol"
)

// The planner decides how a Read spends its requests. A bad plan can cause a refusal, but no wrong answer, and no
// function of the planner changes the Read. It has three stages:
//
//   - votes.go asks slots for their votes. Nearly every read ends there.
//   - target.go prices each current version, and completes the cheapest by fetches and write-backs.
//   - search.go sends queries, if the replies show no way to complete any.

// requestBatch is one request to each of sources.
type requestBatch struct {
	// target is nil for requests that do not depend on the choice of a version.
	target *target
	// fetching holds the sources that get fetch, and writing those that get a write-back of target. The
	// others get a query: a read with Describe. Both sets may exceed sources.
	sources, fetching, writing protocol.SlotSet
	fetch                      protocol.Fetch
	verifies                   bool
}

// planRequests returns the requests to send now.
func (r *Read) planRequests(targets []target) requestBatch {
	if batch, isPlanned := r.planCopyFetch(targets); isPlanned {
		return batch
	}
	missingCount := r.countMissingVotes(targets)
	if !r.hasHedged && 0 < missingCount && missingCount <= r.sources.getPromptVotes().Count() {
		return r.planListedFetches(targets)
	}
	best := r.choosePlan(targets)
	var completable *target
	if best.target != nil && !best.isSearch && best.cost <= r.sources.getBudget() {
		if batch := r.planCompletionStep(&best); batch.sources != 0 {
			return batch
		}
		completable = best.target
	}
	switch slots := r.chooseVoteSlots(targets, completable, missingCount); {
	case slots != 0:
		return r.planVotes(targets, slots)
	case completable != nil:
		return requestBatch{}
	case r.isExhausted():
		return r.planSearchStep(targets, &best)
	}
	return r.planEarlyFetches(targets)
}

// buildBatch returns queries about t, which fetch what sources have not delivered yet.
func (r *Read) buildBatch(t *target, sources protocol.SlotSet) requestBatch {
	batch := requestBatch{target: t, sources: sources, fetch: protocol.Fetch{Mode: protocol.FetchTarget, Version: t.state.ID.Version.ID}}
	if t.lacksBytes {
		batch.fetching = ^t.delivered
		if mutation.IsDisabled("a source sends a version once") {
			batch.fetching = protocol.AllSlots
		}
	}
	return batch
}

// limitSources returns up to count of sources, former holders last.
func (r *Read) limitSources(sources protocol.SlotSet, count int) protocol.SlotSet {
	chosen := r.ChooseSlots(sources&protocol.AllSlots, count)
	for source := range (sources &^ protocol.AllSlots).All() {
		if chosen.Count() < count {
			chosen.Add(source)
		}
	}
	return chosen
}

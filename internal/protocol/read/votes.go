package read

import (
	"cmp"

	"ecstore/internal/base/mutation"
	"ecstore/internal/protocol"
)

// countMissingVotes returns the least number of further first replies that the oldest current version needs.
func (r *Read) countMissingVotes(targets []target) (count int) {
	var lacking *candidate
	switch options := &r.options; {
	case len(targets) > 0:
		if t := &targets[0]; !t.isCommitted {
			count = protocol.CommitQuorum - r.FindHolders(&t.state.ID).Count()
		}
		if targets[0].lacksBytes {
			lacking = targets[0].candidate
		}
	case len(r.candidates) > 0:
		count = max(protocol.VoteQuorum-r.Voters.Count(), 1)
		// One reply suffices to show that the cached version, or the client's, is outdated.
		if c := &r.candidates[0]; len(r.candidates) == 1 && r.lacksBytes(c, &c.described) {
			lacking = c
		}
	case options.Sink != nil && !options.KnownBytes && !options.Conditional && !r.reliesOnCopy():
		count = protocol.DataFragmentCount
	default:
		count = protocol.VoteQuorum + options.SpareVotes
	}
	if lacking == nil || r.reliesOnCopy() && (len(targets) == 0 || !targets[0].isCommitted) {
		return count
	}
	indexes := lacking.received
	for source := range (r.sources.getUsable() &^ lacking.delivered).All() {
		indexes |= r.findHeld(source, lacking, true)
	}
	return max(count, protocol.DataFragmentCount-indexes.Count())
}

// chooseVoteSlots returns the slots that get their first request now. completable is the target that follow-ups can complete, or nil.
func (r *Read) chooseVoteSlots(targets []target, completable *target, missingCount int) protocol.SlotSet {
	s := &r.sources
	unasked, prompt := s.byState[sourceUnasked]&protocol.AllSlots, s.getPromptVotes()
	if unasked&r.Assignment.Joining != 0 && r.mayNeedProbes(targets) && !mutation.IsDisabled("joining slots leave the budget of probes") {
		unasked &^= r.Assignment.Joining
	}
	// A slot with an unmatched digest is asked last, because another may describe its state.
	healthy := cmp.Or(unasked&^r.Slow&^r.digests.unmatched, unasked&^r.Slow)
	missingCount -= prompt.Count()
	switch {
	case s.requestCount == 0 && r.reliesOnCopy():
		copySlot := protocol.SlotSet(1) << r.wholeCopy.slot
		return copySlot | r.ChooseSlots(unasked&^copySlot, missingCount-(copySlot&^r.NonVoters).Count())
	case s.requestCount == 0:
		return r.ChooseSlots(unasked, missingCount)
	case r.hasHedged:
		return unasked
	case completable != nil && completable.isCommitted:
	case missingCount > 0 && healthy != 0 && !r.HasDisagreed && r.digests.unmatched&unasked == 0:
		return r.ChooseSlots(healthy, missingCount)
	case missingCount > 0 && healthy != 0:
		// With all votes in hand, the oldest current state is always committed: it is the fifth
		// oldest of 14. Asking everybody is therefore quicker than a write-back and its fsync.
		return healthy
	case completable == nil && prompt == 0:
		return unasked
	}
	return 0
}

// planVotes returns first requests to slots. They ask for bytes unless no reply can be expected to need them.
func (r *Read) planVotes(targets []target, slots protocol.SlotSet) requestBatch {
	batch := requestBatch{sources: slots, fetch: protocol.Fetch{Mode: protocol.FetchDurable}, verifies: r.mayNeedProbes(targets) && !mutation.IsDisabled("later first requests verify")}
	if len(targets) > 0 && targets[0].isCommitted {
		return r.buildBatch(&targets[0], slots)
	}
	// Among several versions, the fragments that come with the votes keep the budget for a change of target.
	isMixed := len(r.candidates) > 1 || len(r.candidates) == 0 && r.digests.unmatched != 0
	needsBytes := !r.options.Conditional || len(r.candidates) == 0 && r.sources.requestCount > 0 || r.Reconnected&slots != 0 ||
		r.isBudgetTight() && !mutation.IsDisabled("beside many former holders every vote fetches")
	for i := range r.candidates {
		c := &r.candidates[i]
		mayHideVersion := !c.described.IsLive() && !mutation.IsDisabled("first requests fetch beside a tombstone")
		needsBytes, isMixed = needsBytes || mayHideVersion || r.lacksBytes(c, &c.described), isMixed || mayHideVersion
	}
	if r.options.Sink != nil && needsBytes && !(r.options.Conditional && mutation.IsDisabled("later first requests of a conditional read fetch")) {
		batch.fetching = protocol.AllSlots
		if r.reliesOnCopy() && !isMixed {
			batch.fetching = 1 << r.wholeCopy.slot
		}
	}
	if r.options.KnownBytes {
		batch.fetch.Version = r.options.Known.ID.Version.ID
	}
	return batch
}

// mayNeedProbes reports whether the read may have to verify an unfinished version and write it back. That can take two
// follow-ups to each slot, more than the budget has. First requests therefore verify, and leave out joining slots.
func (r *Read) mayNeedProbes(targets []target) bool {
	// A hedge asks all slots, perhaps before any has shown the marker. So does a read whose first slots are known to be slow.
	isHedge := r.hasHedged || r.sources.byState[sourceLate] != 0
	isPossible := isHedge && len(targets) == 0 && (r.Verified == 0 || r.sources.reported&^r.Verified != 0)
	for i := range r.candidates {
		if c := &r.candidates[i]; c.isRecent {
			isPossible = false
		} else if !r.MayWriteBack(&c.described, 0) {
			return len(targets) == 0 || !targets[0].isCommitted
		}
	}
	return isPossible
}

// isBudgetTight reports whether former holders can take the requests of follow-ups, so that every vote must fetch and verify.
// One or two are common, and a verification can read much. The requests that mayNeedProbes saves pay for those.
func (r *Read) isBudgetTight() bool { return len(r.Assignment.GetFormerHolders()) > 2 }

// planListedFetches saves a round trip while first requests are out for the remaining fragments of a committed
// target, the only version so far. It fetches those that earlier replies have only listed.
func (r *Read) planListedFetches(targets []target) requestBatch {
	if len(targets) == 0 || !targets[0].isCommitted || len(r.candidates) > 1 || len(r.Assignment.GetFormerHolders()) > 0 {
		return requestBatch{}
	}
	t, listing := &targets[0], protocol.SlotSet(0)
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
	spareCount := s.getBudget() - protocol.DataFragmentCount
	formerHolders := r.limitSources(s.byState[sourceUnasked], spareCount)
	if targets[0].outdated != 0 {
		formerHolders = 0
	}
	return r.buildBatch(&targets[0], formerHolders|r.ChooseSlots(s.getRepeatable(), spareCount-formerHolders.Count()))
}

package protocol

// assessment is what the evidence says about the oldest current state of one candidate.
type assessment struct {
	*candidate
	state State
	// needsBytes says that the state cannot be returned without more fragments.
	needsBytes   bool
	committed    bool
	mayWriteBack bool
	// counted holds the indexes that are received, or known to be on slots that can still be asked.
	counted SlotSet
	// isListed says that counted suffices without the slot list, which also names lost fragments. It is
	// computed only if there is a choice of candidates.
	isListed bool
	// intact holds the indexes that count for a write-back, and verifiable adds those that a probe can
	// make count. Both are empty for a committed state.
	intact, verifiable SlotSet
}

// isAttainable reports whether follow-ups make the state returnable, if they find what was reported.
func (a *assessment) isAttainable() bool {
	mayCommit := a.committed || a.mayWriteBack || a.verifiable.Count() >= DataFragmentCount
	return mayCommit && (!a.needsBytes || a.counted.Count() >= DataFragmentCount)
}

// isBetterTarget compares a with an older attainable state. A committed state needs no fsync.
func (a *assessment) isBetterTarget(older *assessment) bool {
	if a.committed && older.committed && a.isListed != older.isListed {
		return a.isListed
	}
	return a.committed && (!older.committed || a.received.Count() > older.received.Count())
}

// readPlan is the outcome of looking at all candidates.
type readPlan struct {
	// oldest is the oldest current state, if hasCurrent.
	oldest     assessment
	hasCurrent bool
	// target is an attainable state, if hasTarget.
	target    assessment
	hasTarget bool
	// fallback is the oldest current state that unlisted fragments could make attainable, or oldest.
	fallback    assessment
	hasFallback bool
	// wasExhausted is isExhausted at the time of the plan. Without it, the plan has counted on no probe.
	wasExhausted bool
}

// advance returns the result if the evidence allows one, and otherwise sends what can bring it
// closer. It fails the read once nothing is outstanding.
func (r *Read) advance() {
	for !r.done {
		var plan readPlan
		if r.buildPlan(&plan); r.done {
			return
		}
		firstSent := r.firstSent
		if r.reconnectSlots(r.findLastResorts(&plan)) {
			continue
		}
		if !r.extendFirstRound(&plan) || !r.startFollowUps(&plan) {
			continue // A send failed at once or added a candidate, which changes the plan.
		}
		switch {
		case r.followUpPending == r.stalled && r.reconnectSlots(r.disconnected&^r.findPostponed()):
		case r.firstPending|r.followUpPending != 0:
			return
		case firstSent != r.firstSent:
		case !plan.hasCurrent:
			r.finish(ErrNoQuorum)
		case plan.oldest.committed:
			r.finish(ErrFewFragments)
		default:
			r.finish(ErrUncommitted)
		}
	}
}

// findLastResorts returns the disconnected slots without which plan cannot succeed. Beside a target that
// merely lacks budget or holders, only joining slots are worth a request: the others may be down for every retry,
// and each retry has to commit a part of that target.
func (r *Read) findLastResorts(plan *readPlan) SlotSet {
	slots := r.disconnected &^ r.unjoined
	if !plan.hasTarget {
		return slots
	}
	if joining := slots & r.Assignment.Joining; joining != 0 && !(r.canReachQuorum(&plan.target) && r.canAffordProbes(&plan.target)) {
		return joining
	}
	return 0
}

// findPostponed returns the unjoined slots while a probe is outstanding. Even a stalled probe is more
// likely to be answered than they are to have joined, and its write-back needs the requests.
func (r *Read) findPostponed() SlotSet {
	for i := range r.candidates {
		if c := &r.candidates[i]; c.probing&^c.probed != 0 {
			return r.unjoined
		}
	}
	return 0
}

// reconnectSlots lets slots, which are disconnected, be asked again once no other can answer, and reports
// whether there were any. Doing so earlier would spend the budget on servers that are really down.
func (r *Read) reconnectSlots(slots SlotSet) bool {
	if slots == 0 || !r.isExhausted() {
		return false
	}
	r.failed, r.disconnected = r.failed&^slots, r.disconnected&^slots
	// The budget may not allow for a later fetch.
	r.options.Conditional = false
	return true
}

func (r *Read) getUnasked() SlotSet { return AllSlots &^ r.firstSent &^ r.failed }

// isExhausted reports whether no more first replies can be expected.
func (r *Read) isExhausted() bool {
	return r.getUnasked() == 0 && (r.firstPending == 0 || r.timedOut)
}

// buildPlan assesses the current candidates, oldest first, and finishes the read with the first one
// that meets all conditions.
func (r *Read) buildPlan(plan *readPlan) {
	exhausted := r.isExhausted()
	plan.wasExhausted = exhausted
	if !r.hasQuorum(exhausted) {
		return
	}
	floors := [RegisterCount]*State{r.findFloor(RegisterHeaders, exhausted), r.findFloor(RegisterTags, exhausted)}
	keepsTarget := false
	for i := range r.candidates {
		c := &r.candidates[i]
		if c.version.Compare(floors[0].ID.Version) < 0 || !r.hasState(c) {
			continue
		}
		if r.mayBeReclaimed(c.version) {
			if r.provesAbsence(c.version) {
				r.finish(nil)
				return
			}
			continue
		}
		a := assessment{candidate: c, state: r.assembleState(c.version, &floors, c.probedState)}
		if r.assess(&a); a.committed && !a.needsBytes {
			r.result = a.state
			r.finish(nil)
			return
		}
		if !plan.hasCurrent {
			plan.oldest, plan.fallback, plan.hasCurrent = a, a, true
		}
		if !r.canAfford(&a) {
			continue
		}
		if exhausted && !plan.hasFallback && r.mayHaveUnlisted(&a) {
			plan.fallback, plan.hasFallback = a, true
		}
		// Follow-ups stay with one target, because two targets would split their budget.
		isTarget := r.hasTarget && c.version == r.target
		if a.isAttainable() && !keepsTarget && (isTarget || !plan.hasTarget || a.isBetterTarget(&plan.target)) {
			plan.target, plan.hasTarget, keepsTarget = a, true, isTarget
		}
	}
}

func (r *Read) assess(a *assessment) {
	if r.options.versionOnly {
		a.committed = r.isCommitted(&StateID{Version: a.version})
	} else {
		a.committed = r.isCommitted(&a.state.ID)
	}
	a.needsBytes = r.lacksBytes(a.candidate, &a.state)
	if a.committed && !a.needsBytes {
		return
	}
	if a.state.IsLive() {
		a.counted = r.countObtainable(a.candidate, &a.state)
		a.isListed = len(r.candidates) > 1 && (a.received|r.countListed(r.getUsable()&^a.delivered, a.version.ID)).Count() >= DataFragmentCount
	}
	if a.committed {
		return
	}
	if a.state.IsLive() {
		a.intact = a.checksummed | r.countListed(r.verified&^r.failed, a.version.ID)&a.counted
		unprobed := r.countExpected(r.getUsable()&^a.probed, a.candidate, &a.state) & a.counted
		if a.isRecent {
			a.intact |= unprobed | r.countListed(a.probed&^r.failed, a.version.ID)&a.counted
		}
		// Probes use most of the budget, so they wait while a first reply can still make them unnecessary.
		if a.verifiable = a.intact; r.isExhausted() {
			a.verifiable |= unprobed
		}
	}
	a.mayWriteBack = r.mayWriteBack(&a.state, a.intact)
}

// mayHaveUnlisted reports whether a has enough indexes if each slot that reported another version has
// its home fragment too: one that has landed since, or one that is retired.
func (r *Read) mayHaveUnlisted(a *assessment) bool {
	indexes := a.counted
	for slot := range (r.getUsable() &^ a.delivered &^ a.probed).All() {
		if r.first[slot].ID.Version != a.version {
			indexes.Add(slot)
		}
	}
	return indexes.Count() >= DataFragmentCount
}

func (r *Read) lacksBytes(c *candidate, state *State) bool {
	return r.options.Sink != nil && state.IsLive() && c.received.Count() < DataFragmentCount && r.options.Sink.NeedsBytes(*state)
}

// countObtainable trusts a slot's listing of a fragment only until the slot has been asked for it.
func (r *Read) countObtainable(c *candidate, state *State) SlotSet {
	return c.received | r.countExpected(r.getUsable()&^c.delivered, c, state)
}

// findExpected returns the indexes of c, which has the live state, that a fetch from slot should deliver.
func (r *Read) findExpected(slot Slot, c *candidate, state *State) SlotSet {
	if r.latest[slot].Version == c.version && r.reports[slot].durable != c.version.ID {
		// A follow-up has shown what landed after the inventory. A listed fragment that has gone may be retired.
		return r.latestHeld[slot] | r.findListed(slot, c.version.ID)
	}
	// If no fragment is landing and none is retired, one that only the slot list names has been lost.
	if !c.isRecent && r.confirmed.Version.Compare(c.version) < 0 || c.probed.Contains(slot) {
		return r.findListed(slot, c.version.ID)
	}
	return r.findIndexes(slot, state)
}

// countExpected returns the union of findExpected for those of slots that replied.
func (r *Read) countExpected(slots SlotSet, c *candidate, state *State) (indexes SlotSet) {
	for slot := range (slots & r.replied).All() {
		indexes |= r.findExpected(slot, c, state)
	}
	return indexes
}

// extendFirstRound sends more first requests if the outstanding ones cannot suffice, and reports
// whether every request was sent.
func (r *Read) extendFirstRound(plan *readPlan) bool {
	unasked := r.getUnasked()
	if unasked == 0 {
		return true
	}
	expected := r.firstPending &^ r.Slow
	shortfall := r.findShortfall(plan) - expected.Count()
	healthy := unasked &^ r.Slow
	var slots SlotSet
	switch {
	case r.hedged:
		slots = unasked
	case shortfall > 0 && healthy != 0 && r.isUnanimous():
		slots = r.chooseSlots(healthy, shortfall)
	case shortfall > 0 && healthy != 0:
		// With all replies in hand, the oldest current state is always committed: it is the fifth
		// oldest of 14. Asking everybody is therefore quicker than a write-back and its fsync.
		slots = healthy
	case expected != 0 || r.followUpPending != 0:
	case !plan.hasTarget || !r.canAdvance(&plan.target):
		slots = unasked
	}
	var preferred *State
	if plan.hasCurrent && plan.oldest.committed && plan.oldest.needsBytes {
		preferred = &plan.oldest.state
	}
	return r.sendFirstRequests(slots, preferred)
}

// canAdvance reports whether the slots that have replied suffice to commit target.
func (r *Read) canAdvance(target *assessment) bool {
	return r.planFollowUps(target).slots != 0 && r.canReachQuorum(target)
}

func (r *Read) canReachQuorum(target *assessment) bool {
	return target.committed || (r.getUsable()|r.findHolders(&target.state.ID)).Count() >= CommitQuorum
}

// findShortfall returns the least number of further first replies that the read needs.
func (r *Read) findShortfall(plan *readPlan) int {
	if plan.hasTarget && plan.target.committed {
		return 0
	}
	if plan.hasCurrent {
		shortfall := 0
		if !plan.oldest.committed {
			shortfall = CommitQuorum - r.findHolders(&plan.oldest.state.ID).Count()
		}
		if plan.oldest.needsBytes {
			shortfall = max(shortfall, DataFragmentCount-plan.oldest.counted.Count())
		}
		return shortfall
	}
	shortfall := max(VoteQuorum-r.voters.Count(), 1)
	// Fragments are requested as soon as one reply shows that the cached version is outdated.
	if len(r.candidates) == 1 {
		if c := &r.candidates[0]; !r.options.Conditional && r.lacksBytes(c, &r.first[c.reporter]) {
			shortfall = max(shortfall, DataFragmentCount-r.countObtainable(c, &r.first[c.reporter]).Count())
		}
	}
	return shortfall
}

func (r *Read) isUnanimous() bool {
	if len(r.candidates) != 1 {
		return len(r.candidates) == 0
	}
	id := &r.first[r.candidates[0].reporter].ID
	for slot := range r.replied.All() {
		if r.first[slot].ID != *id {
			return false
		}
	}
	return true
}

// startFollowUps sends follow-ups unless prompt first replies can make them unnecessary, and
// reports whether plan is still valid.
func (r *Read) startFollowUps(plan *readPlan) bool {
	expected := (r.firstPending &^ r.Slow).Count()
	switch {
	case plan.hasTarget && plan.target.committed:
		if plan.target.received.Count()+expected >= DataFragmentCount {
			return true
		}
		return r.sendFollowUps(&plan.target)
	case plan.hasTarget && expected == 0:
		return r.sendFollowUps(&plan.target)
	case !plan.hasTarget && plan.hasCurrent && plan.wasExhausted:
		if !plan.hasFallback && plan.oldest.needsBytes {
			// No candidate has enough fragments, so a newer version has the first claim on the budget.
			if r.awaitsMarker() {
				return true
			}
			if r.probeNewerVersion() {
				return false
			}
		}
		// Inventories are bounded and fragments land late, so asking can still find enough.
		return r.sendFollowUps(&plan.fallback)
	}
	return true
}

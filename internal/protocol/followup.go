package protocol

import "cmp"

// followUps says what each of slots is asked after its first reply. The other sets may exceed slots.
type followUps struct {
	slots SlotSet
	// fetch asks for the bytes of the target, and probe for a new, verified inventory. No slot has
	// both probe and writeBack.
	fetch, probe, writeBack SlotSet
}

// getBudget returns how many requests the read may send besides the first ones.
func (r *Read) getBudget() int { return MaxReadRequests - r.requestCount - r.getUnasked().Count() }

// canAfford reports whether the budget may suffice to fetch the rest of a's fragments.
func (r *Read) canAfford(a *assessment) bool {
	budget := r.getBudget()
	if !a.needsBytes || budget >= DataFragmentCount {
		return true
	}
	expected := a.received | r.countExpected(a.fetched&r.followUpPending, a.candidate, &a.state)
	count := expected.Count() + budget
	for slot := range (r.getUsable() &^ a.fetched &^ a.delivered).All() {
		count += max((r.findExpected(slot, a.candidate, &a.state)&^expected).Count()-1, 0)
	}
	return count >= DataFragmentCount
}

// planFollowUps selects the requests that help target. None repeats one that was answered.
func (r *Read) planFollowUps(target *assessment) (f followUps) {
	if target.needsBytes {
		f.fetch = ^target.delivered
	}
	f.slots = f.fetch &^ r.findDispensable(target)
	switch behind := ^r.findHolders(&target.state.ID); {
	case target.committed:
		// Until enough fragments are known to exist, only the slots that may have the others are asked.
		if unlisted := f.fetch &^ target.counted & r.getUsable(); target.counted.Count() < DataFragmentCount && unlisted != 0 {
			f.slots = unlisted
		}
	case target.mayWriteBack:
		f.writeBack = behind
		f.slots |= behind
	default:
		f.probe = ^target.probed
		if probes := r.findProbes(target); probes != 0 {
			f.slots = r.limitProbes(target, probes&^r.followUpPending)
		} else {
			// Asking again still finds a commit or a fragment that has arrived since.
			f.slots |= (behind | ^target.counted) & f.probe
		}
		// Stalled probes that others cannot replace may still be answered, and then need their write-back.
		if target.probing&^target.probed&r.stalled&^r.overdue != 0 && !(target.isAttainable() && r.canAffordProbes(target)) {
			f.slots = r.chooseSlots(f.slots&r.getUsable()&^r.followUpPending, r.countSpareProbes(target))
		}
	}
	sources := f.slots & f.fetch &^ f.probe
	f.slots &= r.getUsable() &^ r.followUpPending
	// A slot that owes another reply gets its write-back or its fetch later.
	deferredCount := ((f.writeBack&^target.writtenBack | sources&^target.fetched) & r.getUsable() & r.followUpPending).Count()
	if budget := max(r.getBudget()-r.countReservedResends(target), 0); f.slots.Count()+deferredCount > budget {
		f.slots = r.chooseMostUseful(target, &f, budget, deferredCount)
	}
	return f
}

// countReservedResends returns the requests that follow-ups for target must leave to the slots without a
// first reply. Once a quorum takes resends, the other connections are likely to fail too, and the replies of all
// slots settle a read without a write-back. Only follow-ups that suffice for target may use those requests.
func (r *Read) countReservedResends(target *assessment) int {
	if r.reconnected.Count() <= MaxUnavailableSlots {
		return 0
	}
	expectedHolders := r.findHolders(&target.state.ID) | target.writtenBack&r.followUpPending
	canCommit := r.canReachQuorum(target) && r.canAffordProbes(target) && expectedHolders.Count()+r.getBudget() >= CommitQuorum
	if target.isAttainable() && r.canAfford(target) && (target.committed || canCommit) {
		return 0
	}
	return (r.disconnected&^r.replied | r.firstPending&^r.reconnected).Count()
}

// findProbes returns the slots whose probes can allow a write-back of target. Asking no others leaves
// the budget for that write-back.
func (r *Read) findProbes(target *assessment) (slots SlotSet) {
	unprobed := r.getUsable() &^ target.probed
	for slot := range unprobed.All() {
		if r.findExpected(slot, target.candidate, &target.state)&target.verifiable&^target.intact != 0 {
			slots.Add(slot)
		}
	}
	if target.verifiable.Count() >= DataFragmentCount {
		return slots
	}
	// The other fragments may have landed after the first replies.
	if late := unprobed &^ target.verifiable; (target.verifiable | late).Count() >= DataFragmentCount {
		return slots | late
	}
	return 0
}

// countSpareProbes returns how many probes leave a write-back for every slot that lacks target. A spare
// write-back is worth more than a spare probe: a reply does not show that the disk can sync.
func (r *Read) countSpareProbes(target *assessment) int {
	holders := r.findHolders(&target.state.ID)
	// The quorum may need a slot that has yet to reply.
	writeBackCount := max((r.getUsable() &^ holders).Count(), CommitQuorum-holders.Count())
	return r.getBudget() - writeBackCount
}

// limitProbes returns the necessary ones of slots, and others up to countSpareProbes in all.
func (r *Read) limitProbes(target *assessment, slots SlotSet) SlotSet {
	necessary := r.chooseFewestProbes(target, slots)
	limit := r.countSpareProbes(target)
	// A slot whose home index is verified elsewhere replaces no other, so it comes last.
	chosen := necessary | r.chooseSlots(slots&^necessary&^r.countExpected(necessary, target.candidate, &target.state), limit-necessary.Count())
	return chosen | r.chooseSlots(slots&^chosen, limit-chosen.Count())
}

// canAffordProbes reports whether the budget covers the probes that target needs, if any, and its write-back.
func (r *Read) canAffordProbes(target *assessment) bool {
	if target.committed || target.mayWriteBack {
		return true
	}
	probes := r.chooseFewestProbes(target, r.findProbes(target)&^r.followUpPending)
	return probes.Count()+CommitQuorum-r.findHolders(&target.state.ID).Count() <= r.getBudget()
}

// chooseFewestProbes returns as few of slots as can verify target.
func (r *Read) chooseFewestProbes(target *assessment, slots SlotSet) (chosen SlotSet) {
	expected := target.intact | r.countExpected(target.probing&r.followUpPending&^r.stalled, target.candidate, &target.state)&target.verifiable
	for minGain := 2; minGain >= 0; minGain-- {
		for slot := range (slots &^ chosen).All() {
			gain := r.findExpected(slot, target.candidate, &target.state) & target.verifiable &^ expected
			if expected.Count() < DataFragmentCount && gain.Count() >= minGain {
				chosen.Add(slot)
				expected |= gain
			}
		}
	}
	return chosen
}

// chooseMostUseful returns up to budget of f.slots: those that both deliver and commit, then as many as
// complete the fragments, then those that commit. The others leave deferredCount requests unused.
func (r *Read) chooseMostUseful(target *assessment, f *followUps, budget, deferredCount int) SlotSet {
	var sources SlotSet
	for slot := range (f.slots & f.fetch).All() {
		if r.findExpected(slot, target.candidate, &target.state)&^target.received != 0 {
			sources.Add(slot)
		}
	}
	chosen := r.chooseSlots(sources&f.writeBack, budget)
	expected := target.received | r.countExpected(chosen|target.fetched&r.followUpPending, target.candidate, &target.state)
	for sources &^= chosen; sources != 0 && chosen.Count() < budget && expected.Count() < DataFragmentCount; {
		eligible := sources
		if budget-chosen.Count() < DataFragmentCount-expected.Count() {
			eligible = cmp.Or(r.findMultipleSources(target, sources, expected), sources)
		}
		slot := r.chooseSlots(eligible, 1).GetLowest()
		sources.Remove(slot)
		// A handoff fragment can duplicate one that is already expected.
		if gain := r.findExpected(slot, target.candidate, &target.state) &^ expected; gain != 0 {
			chosen.Add(slot)
			expected |= gain
		}
	}
	chosen |= r.chooseSlots(f.slots&f.writeBack&^chosen, budget-chosen.Count())
	return chosen | r.chooseSlots(f.slots&^chosen, budget-deferredCount-chosen.Count())
}

// findMultipleSources returns those of slots that add more than one index of target to expected.
func (r *Read) findMultipleSources(target *assessment, slots, expected SlotSet) (sources SlotSet) {
	for slot := range slots.All() {
		if (r.findExpected(slot, target.candidate, &target.state) &^ expected).Count() > 1 {
			sources.Add(slot)
		}
	}
	return sources
}

// findDispensable returns the slots that are not known to hold a fragment of target, provided that
// the healthy slots have enough. That saves the budget, in case another target needs it.
func (r *Read) findDispensable(target *assessment) (slots SlotSet) {
	if !target.needsBytes {
		return 0
	}
	expected := target.received
	for slot := range (r.getUsable() &^ target.delivered).All() {
		indexes := r.findExpected(slot, target.candidate, &target.state)
		if indexes == 0 {
			slots.Add(slot)
		} else if !r.Slow.Contains(slot) {
			expected |= indexes
		}
	}
	if expected.Count() < DataFragmentCount {
		return 0
	}
	return slots
}

// sendFollowUps reports whether every request that it planned for target was sent.
func (r *Read) sendFollowUps(target *assessment) bool {
	f := r.planFollowUps(target)
	if f.slots != 0 {
		r.target, r.hasTarget = target.version, true
		r.sendPlanned(target, f)
	}
	return r.failed&f.slots == 0
}

func (r *Read) sendPlanned(target *assessment, f followUps) {
	target.fetched |= f.slots & f.fetch
	target.probing |= f.slots & f.probe
	target.writtenBack |= f.slots & f.writeBack
	for slot := range f.slots.All() {
		request := r.prepareRequest(RequestRead)
		if f.writeBack.Contains(slot) {
			request.Kind, request.State = RequestCommit, target.state
		} else if f.probe.Contains(slot) {
			request.Describe, request.Verify, request.Known = true, true, target.state.ID
		}
		if f.fetch.Contains(slot) {
			request.Fetch = Fetch{Mode: FetchTarget, Version: target.version.ID}
		}
		r.sendCounted(slot, tagFollowUp, &r.followUpPending)
	}
}

// probeNewerVersion asks for the marker of a version that only follow-ups have reported, if it is newer than
// every known state. It reports whether it chose a slot, which invalidates the plan.
func (r *Read) probeNewerVersion() bool {
	if r.getBudget() <= 0 {
		return false
	}
	var newest Version
	for i := range r.candidates {
		if c := &r.candidates[i]; r.hasState(c) {
			newest = c.version
		}
	}
	var chosen SlotSet
	for slot := range (r.getUsable() &^ r.followUpPending).All() {
		if version := r.latest[slot].Version; version.Compare(newest) > 0 {
			newest, chosen = version, 1<<slot
		}
	}
	if chosen == 0 {
		return false
	}
	// Without a state, the probe names nothing as known.
	target, f := assessment{candidate: r.addCandidate(newest)}, followUps{slots: chosen, probe: chosen}
	if r.options.Sink != nil {
		f.fetch = chosen &^ target.delivered
	}
	r.sendPlanned(&target, f)
	return true
}

// awaitsMarker reports whether the reply to probeNewerVersion can be expected.
func (r *Read) awaitsMarker() bool {
	for i := range r.candidates {
		if c := &r.candidates[i]; c.probing&^c.probed&^r.stalled != 0 && !r.hasState(c) {
			return true
		}
	}
	return false
}

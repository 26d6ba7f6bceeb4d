package protocol

import "ecstore/internal/base/mutation"

// This file has the rules on which the safety of a Read rests: what it may return, and what it may write
// back. No function changes the Read.

// target is the oldest current state of a candidate, which cannot be returned yet.
type target struct {
	*candidate
	state                   State
	isCommitted, lacksBytes bool
}

// decideResult sets result to the oldest state that is current, committed and rebuildable. If there is
// none, it appends the current states to targets, oldest first.
func (r *Read) decideResult(targets []target, result *State) (_ []target, isDecided bool) {
	isExhausted := r.isExhausted()
	if !r.hasQuorum(isExhausted) {
		return targets, false
	}
	watermarks := r.findWatermarks(isExhausted)
	for i := range r.candidates {
		c := &r.candidates[i]
		version := c.described.ID.Version
		if c.describers == 0 || version.Compare(watermarks[0].ID.Version) < 0 {
			continue
		}
		if r.mayBeReclaimed(version) && (c.described.IsLive() || !mutation.IsDisabled("a read does not write back a tombstone that may be reclaimed")) {
			if r.provesAbsence(version) && !mutation.IsDisabled("a read resolves a partly reclaimed tombstone") {
				return targets, true
			}
			continue
		}
		t := target{candidate: c, state: r.assembleState(version, &watermarks, &c.described)}
		if r.isFenced(&t.state) && !mutation.IsDisabled("a read returns no fenced version") {
			continue
		}
		if r.mayLackFence(i) && !mutation.IsDisabled("a read skips a version whose fences may have been replaced") {
			continue
		}
		id := t.state.ID
		if r.options.versionOnly {
			id = StateID{Version: version}
		}
		t.isCommitted, t.lacksBytes = r.isCommitted(&id) || mutation.IsDisabled("a read returns only committed states"), r.lacksBytes(c, &t.state)
		if t.isCommitted && !t.lacksBytes {
			*result = t.state
			return targets, true
		}
		if t.isCommitted || !r.mustNotSpread(version, watermarks[0]) {
			targets = append(targets, t)
		}
	}
	return targets, false
}

// isExhausted reports whether no more votes can be expected, except from joining slots that have not been asked.
func (r *Read) isExhausted() bool {
	s := &r.sources
	return s.byState[sourceUnasked]&AllSlots&^r.Assignment.Joining == 0 && (s.timeoutCount > 0 || s.getOutstanding()&AllSlots&^s.reported == 0)
}

func (r *Read) lacksBytes(c *candidate, state *State) bool {
	return r.options.Sink != nil && state.IsLive() && c.received.Count() < DataFragmentCount && r.options.Sink.NeedsBytes(*state)
}

// findIntact returns the indexes of t on sources that count for the write-back rule.
func (r *Read) findIntact(t *target, sources SlotSet) SlotSet {
	intact := t.checksummed
	isRecent := t.isRecent || mutation.IsDisabled("a read counts old fragments only after their verification")
	for source := range sources.All() {
		if isRecent || r.verified.Contains(source) {
			intact |= r.findHeld(source, t.candidate, isRecent)
		}
	}
	return intact
}

// findHeld returns the indexes of c that source, which has reported, should have. With trustsSlotList, that
// includes those that may have landed since its report, or have been retired before it.
func (r *Read) findHeld(source Slot, c *candidate, trustsSlotList bool) SlotSet {
	version := c.described.ID.Version
	indexes := r.findListed(source, version.ID)
	// If no fragment is landing and none is retired, one that only the slot list names has been lost.
	mayBeUnlisted := c.isRecent || r.confirmed.Version.Compare(version) >= 0 || mutation.IsDisabled("the slot list of an old unconfirmed version does not count")
	switch {
	case !r.replied.Contains(source) || !c.described.IsLive():
	case r.latest[source].Version == version && r.reports[source].durable != version.ID:
		// The reply to a write-back has shown the version, without verifying its fragments.
		if trustsSlotList {
			indexes |= r.latestHeld[source]
		}
	case trustsSlotList && mayBeUnlisted && !c.queried.Contains(source):
		indexes = r.findIndexes(source, &c.described)
	}
	if c.delivered.Contains(source) {
		return indexes & c.received
	}
	return indexes
}

func chooseRefusal(targets []target) Refusal {
	switch {
	case len(targets) == 0:
		return ErrNoQuorum
	case targets[0].isCommitted:
		return ErrFewFragments
	}
	return ErrUncommitted
}

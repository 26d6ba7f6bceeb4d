package read

import (
	"ecstore/internal/base/mutation"
	"ecstore/internal/protocol"
)

// This file has the rules on which the safety of a Read rests: what it may return, and what it may write
// back. No function changes the Read.

// target is the oldest current state of a candidate, which cannot be returned yet.
type target struct {
	*candidate
	state                   protocol.State
	isCommitted, lacksBytes bool
}

// decideResult sets result to the oldest state that is current, committed and rebuildable. If there is
// none, it appends the current states to targets, oldest first.
func (r *Read) decideResult(targets []target, result *protocol.State) (_ []target, isDecided bool) {
	isExhausted := r.isExhausted()
	if !r.HasQuorum(isExhausted) {
		return targets, false
	}
	watermarks := r.FindOldestCurrentStates(isExhausted)
	for i := range r.candidates {
		c := &r.candidates[i]
		version := c.described.ID.Version
		if c.describers == 0 || version.Compare(watermarks[0].ID.Version) < 0 {
			continue
		}
		if r.MayBeReclaimed(version) && (c.described.IsLive() || !mutation.IsDisabled("a read does not write back a tombstone that may be reclaimed")) {
			if r.ProvesAbsence(version) && !mutation.IsDisabled("a read resolves a partly reclaimed tombstone") {
				return targets, true
			}
			continue
		}
		t := target{candidate: c, state: r.AssembleState(version, &watermarks, &c.described)}
		if r.IsFenced(&t.state) && !mutation.IsDisabled("a read returns no fenced version") {
			continue
		}
		if r.mayLackFence(i) && !mutation.IsDisabled("a read skips a version whose fences may have been replaced") {
			continue
		}
		id := t.state.ID
		if r.options.VersionOnly {
			id = protocol.StateID{Version: version}
		}
		t.isCommitted, t.lacksBytes = r.IsCommitted(&id) || mutation.IsDisabled("a read returns only committed states"), r.lacksBytes(c, &t.state)
		if accepts := r.options.AcceptsUncommitted; t.isCommitted && !t.lacksBytes ||
			!t.isCommitted && accepts != nil && t.state.IsLive() && accepts(t.state, r.IsCommitted(&protocol.StateID{Version: version})) {
			*result = t.state
			return targets, true
		}
		if t.isCommitted || !r.MustNotSpread(version, watermarks[0]) && (isExhausted || !r.MayBeSettled(version)) {
			targets = append(targets, t)
		}
	}
	return targets, false
}

// isExhausted reports whether no more votes can be expected, except from joining slots that have not been asked.
func (r *Read) isExhausted() bool {
	s := &r.sources
	return s.byState[sourceUnasked]&protocol.AllSlots&^r.Assignment.Joining == 0 && (s.timeoutCount > 0 || s.getOutstanding()&protocol.AllSlots&^s.reported == 0)
}

func (r *Read) lacksBytes(c *candidate, state *protocol.State) bool {
	return r.options.Sink != nil && state.IsLive() && c.received.Count() < protocol.DataFragmentCount && r.options.Sink.NeedsBytes(*state)
}

// findIntact returns the indexes of t on sources that count for the write-back rule.
func (r *Read) findIntact(t *target, sources protocol.SlotSet) protocol.SlotSet {
	intact := t.checksummed
	isRecent := t.isRecent || mutation.IsDisabled("a read counts old fragments only after their verification")
	for source := range sources.All() {
		if isRecent || r.Verified.Contains(source) {
			intact |= r.findHeld(source, t.candidate, isRecent)
		}
	}
	return intact
}

// findHeld returns the indexes of c that source, which has reported, should have. With trustsSlotList, that
// includes those that may have landed since its report, or have been retired before it.
func (r *Read) findHeld(source protocol.Slot, c *candidate, trustsSlotList bool) protocol.SlotSet {
	version := c.described.ID.Version
	indexes := r.FindListed(source, version.ID)
	// If no fragment is landing and none is retired, one that only the slot list names has been lost.
	mayBeUnlisted := c.isRecent || r.Confirmed.Version.Compare(version) >= 0 || mutation.IsDisabled("the slot list of an old unconfirmed version does not count")
	switch {
	case !r.Replied.Contains(source) || !c.described.IsLive():
	case r.Latest[source].Version == version && r.Reports[source].Durable != version.ID:
		// The reply to a write-back has shown the version, without verifying its fragments.
		if trustsSlotList {
			indexes |= r.LatestHeld[source]
		}
	case trustsSlotList && mayBeUnlisted && !c.queried.Contains(source):
		indexes = r.FindIndexes(source, &c.described)
	}
	if c.delivered.Contains(source) {
		return indexes & c.received
	}
	return indexes
}

func chooseRefusal(targets []target) protocol.Refusal {
	switch {
	case len(targets) == 0:
		return protocol.ErrNoQuorum
	case targets[0].isCommitted:
		return protocol.ErrFewFragments
	}
	return protocol.ErrUncommitted
}

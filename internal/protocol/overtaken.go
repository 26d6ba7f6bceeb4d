package protocol

import "ecstore/internal/base/mutation"

// A conditional version sorts directly after its base, and so below an earlier PUT or DELETE that failed on a few
// servers. This file has the rules that keep such a version from replacing it. See docs/design/conditional-writes.md.

// overtakes reports whether id is a fence that was written after the unconditional version, and sorts below it.
func (id *StateID) overtakes(version Version) bool {
	return id.isFence() && version.Rank == 0 && id.Version.Compare(version) < 0 &&
		id.getWriteTime().Compare(version.Timestamp) >= 0 && !mutation.IsDisabled("an overtaken version is not written back")
}

// isOvertaken reports whether the votes prove that version was not committed, and show a possibly committed state that
// overtakes it. floor is a result of findFloor. If that is fenced, only a newer version can take its place.
func (e *evidence) isOvertaken(version Version, floor *State) bool {
	if floor == nil || version.Compare(floor.ID.Version) <= 0 || e.isFenced(floor) && !mutation.IsDisabled("an overtaken version is preferred to a fenced one") {
		return false
	}
	for slot := range e.replied.All() {
		if id := &e.first[slot].ID; id.Version.Compare(floor.ID.Version) <= 0 && id.overtakes(version) {
			return true
		}
	}
	return false
}

// findUnfinished returns the newest unconditional version above base that a slot has reported, unless that is overtaken.
// Only a voter is believed about a version that a reclaimed tombstone may have deleted.
func (r *ballotRound) findUnfinished(base *StateID) (_ Version, exists bool) {
	newest := base.Version
	for slot, id := range &r.states {
		isBelieved := r.voters.Contains(Slot(slot)) || id.Version.Timestamp.Compare(r.reclaimed) > 0
		if isBelieved && id.Version.Rank == 0 && id.Version.Compare(newest) > 0 {
			newest = id.Version
		}
	}
	exists = newest != base.Version && !base.overtakes(newest)
	for slot := range r.states {
		exists = exists && !r.states[slot].overtakes(newest)
	}
	return newest, exists
}

// yieldsToUnfinished reports whether c commits an unfinished version that its promises show. That would remove the object of a
// repeated completion, which therefore yields only if a fence could leave a read without VoteQuorum votes for it.
func (c *ConditionalChange) yieldsToUnfinished() bool {
	if !c.raisesFence() {
		return c.writesVersion()
	}
	unawareCount := 0
	for slot := range c.promises.granted.All() {
		if c.promises.versions[slot].Compare(c.base.ID.Version) <= 0 {
			unawareCount++
		}
	}
	return unawareCount < VoteQuorum+MaxUnavailableSlots
}

// commitUnfinished writes version back if the write-back rule allows that, and calls next in any case. A change that then
// keeps its base overtakes version.
func (c *ConditionalChange) commitUnfinished(version Version, next func()) {
	c.surveyFragments(fragmentSurvey{version: version, skipsSlowSlots: true}, func(survey *fragmentSurvey, err error) {
		if err != nil {
			next()
			return
		}
		c.commitOther(survey.state, func(error) { next() })
	})
}

package protocol

import "ecstore/internal/base/mutation"

// A conditional version sorts directly after its base, and so below an earlier PUT or DELETE that failed on a few
// servers. This file has the rules that keep such a version from replacing it. See docs/design/conditional-writes.md.

// overtakes reports whether id is a conditional version that was written after the unconditional version, and sorts below it.
func (id *StateID) overtakes(version Version) bool {
	return id.Version.Rank != 0 && version.Rank == 0 && id.Version.Compare(version) < 0 &&
		id.GetLatestTime().Compare(version.Timestamp) >= 0 && !mutation.IsDisabled("an overtaken version is not written back")
}

// isOvertaken reports whether the votes prove that version was not committed, and show a possibly committed state that
// overtakes it. floor is a result of findFloor.
func (v *votes) isOvertaken(version Version, floor *State) bool {
	if floor == nil || version.Compare(floor.ID.Version) <= 0 {
		return false
	}
	for slot := range v.replied.All() {
		if id := &v.first[slot].ID; id.Version.Compare(floor.ID.Version) <= 0 && id.overtakes(version) {
			return true
		}
	}
	return false
}

// findUnfinished returns the newest unconditional version above base that a voter has reported, unless that is overtaken.
func (r *ballotRound) findUnfinished(base *StateID) (_ Version, exists bool) {
	newest := base.Version
	for _, id := range &r.voterStates {
		if id.Version.Rank == 0 && id.Version.Compare(newest) > 0 {
			newest = id.Version
		}
	}
	exists = newest != base.Version && !base.overtakes(newest)
	for slot := range r.voterStates {
		exists = exists && !r.voterStates[slot].overtakes(newest)
	}
	return newest, exists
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

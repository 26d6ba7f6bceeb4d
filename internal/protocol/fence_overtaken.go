package protocol

import (
	"slices"

	"ecstore/internal/base/mutation"
)

// A conditional version of format 3 sorts directly after its base, and so below an earlier PUT or DELETE that failed on a few
// servers. This file has the rules that keep reads and repair from spreading such a version. See docs/formats/fences.md.

// overtakes reports whether id is conditional, was written after the unconditional version, and sorts below it.
//
// A version of format 4 sorts above every failed change that has a reservation. It overtakes only a version whose
// deadline had passed, which is what a change leaves that failed below cluster version 3, without a reservation.
func (id *StateID) overtakes(version Version) bool {
	if version.Rank != 0 || id.Version.Compare(version) >= 0 || mutation.IsDisabled("an overtaken version is not written back") {
		return false
	}
	if id.hasLineage() {
		return id.GetLatestTime().dataNanos > version.Timestamp.dataNanos+uint64(DefaultTiming.Deadline) &&
			!mutation.IsDisabled("a version of format 4 overtakes an unreserved one")
	}
	return id.isFence() && id.getWriteTime().Compare(version.Timestamp) >= 0
}

// isOvertaken reports whether the votes show a possibly committed state that overtakes version. floor is a result of
// findFloor, and older than version. If floor is fenced, only a newer version can take its place.
func (e *evidence) isOvertaken(version Version, floor *State) bool {
	if e.isFenced(floor) && !mutation.IsDisabled("an overtaken version is preferred to a fenced one") {
		return false
	}
	for slot := range e.replied.All() {
		if id := &e.first[slot].ID; id.Version.Compare(floor.ID.Version) <= 0 && id.overtakes(version) {
			return true
		}
	}
	return false
}

// showsOvertaker reports whether base, or the state of a slot that has replied, overtakes version.
func (r *ballotRound) showsOvertaker(base *StateID, version Version) bool {
	return base.overtakes(version) || slices.ContainsFunc(r.states[:], func(id StateID) bool { return id.overtakes(version) })
}

package protocol

import (
	"slices"

	"ecstore/internal/base/mutation"
)

// A conditional version of format 3 sorts directly after its base, and so below an earlier PUT or DELETE that failed on a few
// servers. This file has the rules that keep reads and repair from spreading such a version. See docs/formats/fences.md.

// invalidates reports whether id is conditional, was written after the unconditional version, and sorts below it.
//
// A version of format 4 sorts above every failed change that has a reservation. It invalidates only a version whose
// deadline had passed, which is what a change leaves that failed below cluster version 3, without a reservation.
func (id *StateID) invalidates(version Version) bool {
	if version.Rank != 0 || id.Version.Compare(version) >= 0 || mutation.IsDisabled("an invalidated version is not written back") {
		return false
	}
	if id.hasLineage() {
		return id.GetLatestTime().Nanos() > version.Timestamp.Nanos()+uint64(DefaultTiming.Deadline) &&
			!mutation.IsDisabled("a version of format 4 invalidates an unreserved one")
	}
	return id.isFence() && id.getWriteTime().Compare(version.Timestamp) >= 0
}

// isInvalidated reports whether the votes show a possibly committed state that invalidates version. watermark is a result of
// findWatermark, and older than version. If watermark is fenced, only a newer version can take its place.
func (e *evidence) isInvalidated(version Version, watermark *State) bool {
	if e.isFenced(watermark) && !mutation.IsDisabled("an invalidated version is preferred to a fenced one") {
		return false
	}
	for slot := range e.replied.All() {
		if id := &e.first[slot].ID; id.Version.Compare(watermark.ID.Version) <= 0 && id.invalidates(version) {
			return true
		}
	}
	return false
}

// showsInvalidator reports whether base, or the state of a slot that has replied, invalidates version.
func (r *ballotRound) showsInvalidator(base *StateID, version Version) bool {
	return base.invalidates(version) || slices.ContainsFunc(r.states[:], func(id StateID) bool { return id.invalidates(version) })
}

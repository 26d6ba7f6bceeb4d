package protocol

import "ecstore/internal/base/mutation"

// A conditional version of format 3 sorts directly after its base, and so below an earlier PUT or DELETE that failed on a few
// servers. The rules that use Invalidates keep reads and repair from spreading such a version. See docs/formats/fences.md.

// Invalidates reports whether id is conditional, was written after the unconditional version, and sorts below it.
//
// A version of format 4 sorts above every failed change that has a reservation. It invalidates only a version whose
// deadline had passed, which is what a change leaves that failed below cluster version 3, without a reservation.
func (id *StateID) Invalidates(version Version) bool {
	if version.Rank != 0 || id.Version.Compare(version) >= 0 || mutation.IsDisabled("an invalidated version is not written back") {
		return false
	}
	if id.HasLineage() {
		return id.GetLatestTime().Nanos() > version.Timestamp.Nanos()+uint64(DefaultTiming.Deadline) &&
			!mutation.IsDisabled("a version of format 4 invalidates an unreserved one")
	}
	return id.IsFence() && id.GetWriteTime().Compare(version.Timestamp) >= 0
}

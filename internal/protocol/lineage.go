package protocol

import "ecstore/internal/base/mutation"

// The lineage of a conditional version consists of its base, the base of that, and so on back to an unconditional version or a
// create. Each has the rank of its base plus 1. It also has the timestamp of its base, unless a settlement has moved it up
// to a write watermark. From format 4 a conditional version records the timestamp that it would have without those moves.

// LineageFlag marks the writer of the date's timestamp, which breaks no ties, as the first timestamp of the lineage.
const LineageFlag = 1 << 63

// HasLineage reports whether id is a conditional version of format 4.
func (id *StateID) HasLineage() bool { return id.Metadata[RegisterDate].writer&LineageFlag != 0 }

// GetUnmovedVersion returns the version of id at the position that it would have if no settlement had moved its lineage.
func (id *StateID) GetUnmovedVersion() Version {
	version := id.Version
	if id.HasLineage() {
		version.Timestamp = NewDataTimestamp(id.Metadata[RegisterDate].writer &^ LineageFlag)
	}
	return version
}

// HasPassed reports whether version is unconditional, and sorts below id only because a settlement has moved the lineage of id.
// It has then not taken effect before id, whose condition was checked against another version.
func (id *StateID) HasPassed(version Version) bool {
	return version.Rank == 0 && version.Compare(id.GetUnmovedVersion()) > 0 && version.Compare(id.Version) < 0
}

// passes reports whether p is a successor that a settlement has moved from below version to above it. A disk that returns
// during the ballot can make such a version current. p is then still the only successor of it.
func (p *Proposal) passes(version Version) bool {
	return version.Compare(p.Base.Version) > 0 && p.State.ID.HasPassed(version) && !mutation.IsDisabled("a proposal is pending on the versions that it passes")
}

package protocol

import "ecstore/internal/base/mutation"

// The lineage of a conditional version consists of its base, the base of that, and so on back to an unconditional version or a
// create. Each has the rank of its base plus 1. It also has the timestamp of its base, unless a settlement has moved it up
// to a write watermark. From format 4 a conditional version records the timestamp that it would have without those moves.

// lineageFlag marks the writer of the date's timestamp, which breaks no ties, as the first timestamp of the lineage.
const lineageFlag = 1 << 63

// hasLineage reports whether id is a conditional version of format 4.
func (id *StateID) hasLineage() bool { return id.Metadata[RegisterDate].writer&lineageFlag != 0 }

// getUnmovedVersion returns the version of id at the position that it would have if no settlement had moved its lineage.
func (id *StateID) getUnmovedVersion() Version {
	version := id.Version
	if id.hasLineage() {
		version.Timestamp = NewDataTimestamp(id.Metadata[RegisterDate].writer &^ lineageFlag)
	}
	return version
}

// hasPassed reports whether version is unconditional, and sorts below id only because a settlement has moved the lineage of id.
// It has then not taken effect before id, whose condition was checked against another version.
func (id *StateID) hasPassed(version Version) bool {
	return version.Rank == 0 && version.Compare(id.getUnmovedVersion()) > 0 && version.Compare(id.Version) < 0
}

// buildSuccessorID returns the ID of the own proposal, without its header timestamp. It sorts directly after the base,
// unless it must pass a settled version, or is a create that must pass the create watermark.
func (c *ConditionalChange) buildSuccessorID() StateID {
	ownID := c.write.options.Version
	version, unmoved := c.base.ID.Version.buildSuccessor(ownID), c.base.ID.getUnmovedVersion().buildSuccessor(ownID)
	if watermark := c.promises.createWatermark; !c.base.IsLive() && version.Timestamp.Compare(watermark) <= 0 {
		version.Timestamp, version.Rank = NewDataTimestamp(watermark.Nanos()+1), 1
		unmoved = version
	}
	if mutation.IsDisabled("a successor sorts directly after its base") {
		version.Timestamp = c.ballot.Round
	}
	if mutation.IsDisabled("a successor inherits the first timestamp of its lineage") {
		unmoved = version
	}
	if !mutation.IsDisabled("a conditional version sorts above the settled ones") {
		version.Timestamp = version.Timestamp.Max(c.settlement.minTimestamp)
	}
	id := StateID{Version: version}
	if c.write.origin.UsesFormat4 {
		id.Metadata[RegisterDate].SetWriter(lineageFlag | unmoved.Timestamp.Nanos())
	}
	return id
}

// passes reports whether p is a successor that a settlement has moved from below version to above it. A disk that returns
// during the ballot can make such a version current. p is then still the only successor of it.
func (p *Proposal) passes(version Version) bool {
	return version.Compare(p.Base.Version) > 0 && p.State.ID.hasPassed(version) && !mutation.IsDisabled("a proposal is pending on the versions that it passes")
}

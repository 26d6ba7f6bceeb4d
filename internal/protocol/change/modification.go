package change

import (
	"time"

	"ecstore/internal/base/mutation"
	"ecstore/internal/protocol"
	"ecstore/internal/protocol/quorum"
)

// maxPositionLead is how far the unambiguous date of a completion can precede its landing. It covers the claim of a retry.
const maxPositionLead = 8 * time.Second

// unfinishedVersions summarizes the inventories in the replies to the lands of one Write.
type unfinishedVersions struct {
	// version is one of them, or zero if there is none.
	version     protocol.VersionID
	hasMultiple bool
}

func (u *unfinishedVersions) addInventory(inventory []protocol.InventoryEntry) {
	for _, entry := range inventory {
		u.hasMultiple = u.hasMultiple || u.version != protocol.VersionID{} && u.version != entry.Version
		u.version = entry.Version
	}
}

// isOverlapped reports whether another write may commit with a timestamp that w does not know.
func (w *Write) isOverlapped() bool {
	if w.unfinished.hasMultiple || w.unfinished.version == (protocol.VersionID{}) {
		return w.unfinished.hasMultiple
	}
	for slot := range w.Replied.All() {
		if w.First[slot].ID.Version.ID == w.unfinished.version {
			return false
		}
	}
	return true
}

// getModification also returns a number below minAmendmentStep that tells the results for one position apart.
func (w *Write) getModification(position VersionPosition) (_ protocol.Modification, rank uint64) {
	const second = uint64(time.Second)
	timestamp, highest := position.Timestamp.Nanos(), w.Highest.Nanos()
	// The timestamp is later than the time if the key was once changed under a clock that was ahead.
	date := min(timestamp, position.WallNanos)
	// A version above a position that was chosen before the landing has not seen that landing.
	if w.isOverlapped() || highest > timestamp {
		date, rank = date-min(date, second), 1
	}
	if attempt := w.options.attempt; attempt != nil && attempt.minDateNanos > date {
		// A write that sorts after the version also sorts after its predecessor, and so is not validated by the date of that.
		date, highest = attempt.minDateNanos, max(highest, attempt.minDateNanos)
	}
	if w.options.Position != nil && !mutation.IsDisabled("a completion that lands long after its date is ambiguous") {
		highest = max(highest, w.getConditionalDateBound())
	}
	modification := buildModification(date, timestamp, highest)
	return modification, 2*uint64(modification.AmbiguousSeconds) + rank
}

// getConditionalDateBound returns a time that no conditional write which has seen the landing of w is dated after.
func (w *Write) getConditionalDateBound() uint64 {
	return w.getTime() - min(w.getTime(), uint64(maxPositionLead+time.Second))
}

// buildModification dates a version with timestamp. No older version has reported a time after highest.
func buildModification(date, timestamp, highest uint64) protocol.Modification {
	const second = uint64(time.Second)
	modification := protocol.Modification{Time: time.Unix(0, int64(date))}
	if date/second < timestamp/second || highest/second >= timestamp/second {
		modification.AmbiguousSeconds = uint8(min(max(timestamp, highest)/second-date/second+1, protocol.AlwaysAmbiguous))
	}
	return modification
}

// getModification dates version by the time of its ballot, which every write that lands after the promises exceeds.
// A write that the promises show may sort after version with an earlier timestamp, so the date precedes that.
func (c *ConditionalChange) getModification(version protocol.Version, latest protocol.DataTimestamp) protocol.Modification {
	const second = uint64(time.Second)
	// A read after the promises has advanced wallNanos beyond the ballot.
	ballotTime := min(c.wallNanos, c.ballot.Round.Nanos())
	date := ballotTime
	// A server of format 2 also reports the age of expired fragments.
	if age := uint64(min(c.promises.unfinishedAge, protocol.DefaultTiming.GetDeadlineWait())); age != 0 {
		if !mutation.IsDisabled("a successor is dated before the claim of an unfinished completion") {
			age += uint64(maxPositionLead)
		}
		date -= min(date, age+second)
	}
	for _, other := range &c.promises.versions {
		if other.Compare(version) > 0 {
			date = min(date, other.Timestamp.Nanos()-min(other.Timestamp.Nanos(), second))
		}
	}
	// A write that sorts after version also sorts after the base, and so is not validated by the date of that.
	if getDate := c.check.GetDate; getDate != nil && c.base.IsLive() && !mutation.IsDisabled("a successor is not dated before its base") {
		date = max(date, min(convertDate(getDate(&c.base)), ballotTime))
	}
	return buildModification(date, ballotTime, latest.Nanos())
}

// hasMissedHeaderUpdate reports whether a reply to a land shows a header update of the base that the promises do not. That update
// may have seen no fragment, and so may have reported a date after the ballot.
func (c *ConditionalChange) hasMissedHeaderUpdate() bool {
	if c.ballotFollowsLanding || mutation.IsDisabled("a header update during the landing takes another ballot") {
		return false
	}
	for slot := range c.write.FindReporters(c.base.ID.Version).All() {
		if c.write.First[slot].ID.GetLatestTime().Compare(c.promises.latestTime) > 0 {
			return true
		}
	}
	return false
}

// convertDate returns the Unix nanoseconds of a result of Condition.GetDate, or 0 for the zero time.
func convertDate(date time.Time) uint64 {
	return uint64(max(date.UnixMilli(), 0)) * uint64(time.Millisecond)
}

// observeCommitReply notes a reply, among those that decide u, that shows another write or a guard.
func (u *Update) observeCommitReply(slot protocol.Slot, tag quorum.Tag, reply *protocol.Reply) {
	if !u.Done && tag == quorum.TagCommit && reply.Status == protocol.StatusOK {
		u.isOverlapped = u.isOverlapped || len(reply.Inventory) > 0 || reply.State.ID.Version != u.state.ID.Version
		u.isGuarded = u.isGuarded || reply.Consensus != nil && reply.Consensus.Guarded.Compare(u.state.ID.Version) >= 0
		u.recordClosedBallot(slot, reply)
	}
}

// GetReportableTime returns the time of a successful header update, and whether clients may be told
// of it, by a second Update that amends it. They may if every write that commits later
// has seen the update, which is so when 10 servers stored it before any fragment of that write.
func (u *Update) GetReportableTime() (_ time.Time, isReportable bool) {
	// Later writes exceed the times in the state. An amendment has the time of the update only as its stored time.
	return time.Unix(0, int64(u.getTime())), !u.isOverlapped && u.state.ID.GetLatestTime().Nanos() >= u.getTime()
}

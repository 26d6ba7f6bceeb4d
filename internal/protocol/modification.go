package protocol

import (
	"math"
	"time"

	"ecstore/internal/base/mutation"
)

// Modification is the time of a version or of a header update, for clients that identify what they
// have read by a time in whole seconds. If a client sends back the second of Time, it has not read an
// older version, unless AmbiguousSeconds is positive.
//
// Two writes that commit have landed on at least 6 common servers, so one of them saw the other's
// marker or fragment. If the later write saw it, that write is ambiguous. If only the earlier one did,
// it has reported a second that precedes its timestamp, and so that of every later write.
type Modification struct {
	Time time.Time
	// AmbiguousSeconds counts the seconds, from that of Time on, that an older version may have reported.
	AmbiguousSeconds uint8
	// StoredTime is StateID.GetStoredTime, which a reader adds. The dates before its second are ambiguous too.
	StoredTime time.Time
}

// alwaysAmbiguous is the value of AmbiguousSeconds that stands for any number of seconds.
const alwaysAmbiguous = math.MaxUint8

// maxPositionLead is how far the unambiguous date of a completion can precede its landing. It covers the claim of a retry.
const maxPositionLead = 8 * time.Second

func (m Modification) getUnambiguousSecond() int64 {
	if m.AmbiguousSeconds == alwaysAmbiguous {
		return math.MaxInt64
	}
	return m.Time.Unix() + int64(m.AmbiguousSeconds)
}

// MayBeModifiedSince reports whether a client that was sent date can have another version. By RFC 9110
// section 8.8.2.2, a date identifies a version only if no other has that second.
func (m Modification) MayBeModifiedSince(date time.Time) bool {
	return date.Unix() < max(m.getUnambiguousSecond(), m.StoredTime.Unix())
}

// AdvanceWithinSecond returns m after a header update whose own time is not known to be reportable.
func (m Modification) AdvanceWithinSecond() Modification {
	if next := m.Time.Add(time.Millisecond); next.Unix() == m.Time.Unix() {
		m.Time = next
	}
	return m
}

// AdvanceTo returns m after a header update with the given reportable time. Ambiguous seconds stay so.
func (m Modification) AdvanceTo(date time.Time) Modification {
	if date.Unix() <= m.Time.Unix() {
		return m
	}
	m.Time, m.AmbiguousSeconds = date, uint8(min(max(m.getUnambiguousSecond()-date.Unix(), 0), alwaysAmbiguous))
	return m
}

// reportUnfinished lists the fragments, other than those of the request, whose version can still
// replace the marker.
func (k *KeyState) reportUnfinished(request *Request, reply *Reply) {
	for i := len(k.Fragments) - 1; i >= 0 && len(reply.Inventory) < MaxInventory; i-- {
		if f := &k.Fragments[i]; k.isUnfinished(f, request) {
			reply.Inventory = append(reply.Inventory, InventoryEntry{f.Version, f.Index})
		}
	}
}

func (k *KeyState) isUnfinished(f *Fragment, request *Request) bool {
	return f.Version != request.Fragment.Version && (f.Timestamp.IsZero() || f.GetVersion().Compare(k.State.ID.Version) > 0)
}

// needsUnfinished reports whether the reply to r decides a Modification.
func (r *Request) needsUnfinished() bool {
	return r.Kind == RequestLand || r.Kind == RequestCommit && r.State.ID.Metadata[RegisterHeaders] != MetadataTimestamp{}
}

// recordHeaderTime keeps the next version from reporting an earlier time than a header update of
// reply's version. It only raises the next data timestamp, as a wall clock that is ahead does.
func (v *votes) recordHeaderTime(reply *Reply) {
	v.highest = v.highest.Max(reply.State.ID.GetLatestTime())
	if reply.Consensus != nil {
		// The round bounds the date of a conditional write in progress.
		v.highest = v.highest.Max(reply.Consensus.Promise.Round).Max(reply.Consensus.WriteWatermark)
	}
}

// GetLatestTime returns the latest time that clients may have been told for the key. Unlike the data timestamp,
// it is not earlier than the write of a conditional version.
func (id *StateID) GetLatestTime() DataTimestamp {
	return id.Version.Timestamp.Max(NewDataTimestamp(max(id.Metadata[RegisterHeaders].Nanos(), id.getStoredNanos())))
}

// inheritHeaderTime makes a tombstone keep a later time of the state that it has replaced. A delete lands
// nothing, so neither it nor a concurrent header update need have seen the other. The inherited
// timestamp spreads like that of an unfinished update.
func (s *State) inheritHeaderTime(replaced *StateID) {
	if s.IsLive() {
		return
	}
	latest := s.ID.GetLatestTime()
	for _, register := range [...]Register{RegisterHeaders, RegisterStoredTime} {
		if replaced.Metadata[register].Nanos() > latest.Nanos() {
			s.ID.Metadata[register] = replaced.Metadata[register]
		}
	}
}

// unfinishedVersions summarizes the inventories in the replies to the lands of one Write.
type unfinishedVersions struct {
	// version is one of them, or zero if there is none.
	version     VersionID
	hasMultiple bool
}

func (u *unfinishedVersions) addInventory(inventory []InventoryEntry) {
	for _, entry := range inventory {
		u.hasMultiple = u.hasMultiple || u.version != VersionID{} && u.version != entry.Version
		u.version = entry.Version
	}
}

// isOverlapped reports whether another write may commit with a timestamp that w does not know.
func (w *Write) isOverlapped() bool {
	if w.unfinished.hasMultiple || w.unfinished.version == (VersionID{}) {
		return w.unfinished.hasMultiple
	}
	for slot := range w.replied.All() {
		if w.first[slot].ID.Version.ID == w.unfinished.version {
			return false
		}
	}
	return true
}

// getModification also returns a number below minAmendmentStep that tells the results for one position apart.
func (w *Write) getModification(position VersionPosition) (_ Modification, rank uint64) {
	const second = uint64(time.Second)
	timestamp, highest := position.Timestamp.Nanos(), w.highest.Nanos()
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
func buildModification(date, timestamp, highest uint64) Modification {
	const second = uint64(time.Second)
	modification := Modification{Time: time.Unix(0, int64(date))}
	if date/second < timestamp/second || highest/second >= timestamp/second {
		modification.AmbiguousSeconds = uint8(min(max(timestamp, highest)/second-date/second+1, alwaysAmbiguous))
	}
	return modification
}

// getModification dates version by the time of its ballot, which every write that lands after the promises exceeds.
// A write that the promises show may sort after version with an earlier timestamp, so the date precedes that.
func (c *ConditionalChange) getModification(version Version, latest DataTimestamp) Modification {
	const second = uint64(time.Second)
	// A read after the promises has advanced wallNanos beyond the ballot.
	ballotTime := min(c.wallNanos, c.ballot.Round.Nanos())
	date := ballotTime
	// A server of format 2 also reports the age of expired fragments.
	if age := uint64(min(c.promises.unfinishedAge, DefaultTiming.GetDeadlineWait())); age != 0 {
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
	for slot := range c.write.findReporters(c.base.ID.Version).All() {
		if c.write.first[slot].ID.GetLatestTime().Compare(c.promises.latestTime) > 0 {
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
func (u *Update) observeCommitReply(slot Slot, tag Tag, reply *Reply) {
	if !u.done && tag == tagCommit && reply.Status == StatusOK {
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

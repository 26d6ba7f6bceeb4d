package protocol

import "time"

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
}

func (m Modification) getUnambiguousSecond() int64 { return m.Time.Unix() + int64(m.AmbiguousSeconds) }

// MayBeModifiedSince reports whether a client that was sent date can have another version. By RFC 9110
// section 8.8.2.2, a date identifies a version only if no other has that second.
func (m Modification) MayBeModifiedSince(date time.Time) bool {
	return date.Unix() < m.getUnambiguousSecond()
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
	return Modification{date, uint8(max(m.getUnambiguousSecond()-date.Unix(), 0))}
}

// reportUnfinished lists the fragments, other than those of the request, whose version can still
// replace the marker.
func (k *KeyState) reportUnfinished(request *Request, reply *Reply) {
	for i := len(k.Fragments) - 1; i >= 0 && len(reply.Inventory) < MaxInventory; i-- {
		f := &k.Fragments[i]
		isNewer := f.Timestamp.IsZero() || Version{f.Timestamp, f.Version}.Compare(k.State.ID.Version) > 0
		if isNewer && f.Version != request.Fragment.Version {
			reply.Inventory = append(reply.Inventory, InventoryEntry{f.Version, f.Index})
		}
	}
}

// needsUnfinished reports whether the reply to r decides a Modification.
func (r *Request) needsUnfinished() bool {
	return r.Kind == RequestLand || r.Kind == RequestCommit && r.State.ID.Metadata[RegisterHeaders] != MetadataTimestamp{}
}

// recordHeaderTime keeps the next version from reporting an earlier time than a header update of
// reply's version. It only raises the next data timestamp, as a wall clock that is ahead does.
func (v *votes) recordHeaderTime(reply *Reply) {
	v.highest = v.highest.Max(reply.State.ID.getLatestTime())
}

// getLatestTime returns the latest time that clients may have been told for the key.
func (id *StateID) getLatestTime() DataTimestamp {
	return id.Version.Timestamp.Max(DataTimestamp{id.Metadata[RegisterHeaders].metadataNanos})
}

// inheritHeaderTime makes a tombstone keep a later time of the state that it has replaced. A delete lands
// nothing, so neither it nor a concurrent header update need have seen the other. The inherited
// timestamp spreads like that of an unfinished update.
func (s *State) inheritHeaderTime(replaced *StateID) {
	if !s.IsLive() && replaced.getLatestTime().Compare(s.ID.getLatestTime()) > 0 {
		s.ID.Metadata[RegisterHeaders] = replaced.Metadata[RegisterHeaders]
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

func (w *Write) getModification(timestamp DataTimestamp) Modification {
	const second = uint64(time.Second)
	modification := Modification{Time: time.Unix(0, int64(timestamp.dataNanos))}
	if w.isOverlapped() {
		modification = Modification{Time: modification.Time.Add(-time.Second), AmbiguousSeconds: 2}
	} else if timestamp.dataNanos/second == w.highest.dataNanos/second {
		modification.AmbiguousSeconds = 1
	}
	return modification
}

// observeCommitReply notes a reply, among those that decide u, that shows another write.
func (u *Update) observeCommitReply(tag Tag, reply *Reply) {
	if !u.done && tag == tagCommit && reply.Status == StatusOK {
		u.isOverlapped = u.isOverlapped || len(reply.Inventory) > 0 || reply.State.ID.Version != u.state.ID.Version
	}
}

// GetReportableTime returns the time of a successful header update, and whether clients may be told
// of it, by a second Update with UpdateOptions.Amended. They may if every write that commits later
// has seen the update, which is so when 10 servers stored it before any fragment of that write.
func (u *Update) GetReportableTime() (_ time.Time, isReportable bool) {
	return time.Unix(0, int64(u.state.ID.Metadata[RegisterHeaders].metadataNanos)), !u.isOverlapped
}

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

// AlwaysAmbiguous is the value of AmbiguousSeconds that stands for any number of seconds.
const AlwaysAmbiguous = math.MaxUint8

func (m Modification) getUnambiguousSecond() int64 {
	if m.AmbiguousSeconds == AlwaysAmbiguous {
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
	m.Time, m.AmbiguousSeconds = date, uint8(min(max(m.getUnambiguousSecond()-date.Unix(), 0), AlwaysAmbiguous))
	return m
}

// reportUnfinished lists the fragments, other than those of the request, whose version can still
// replace the marker.
func (k *KeyState) reportUnfinished(request *Request, reply *Reply) {
	for i := len(k.Fragments) - 1; i >= 0 && len(reply.Inventory) < MaxInventory; i-- {
		// A header update has settled the write of an expired fragment, which repair keeps while a server is down.
		f := &k.Fragments[i]
		isSettled := request.Kind == RequestCommit && f.IsExpired(reply.Clock, DefaultTiming) && !mutation.IsDisabled("an expired fragment does not keep an update from its date")
		if k.isUnfinished(f, request) && !isSettled {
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

// GetLatestTime returns the latest time that clients may have been told for the key. Unlike the data timestamp,
// it is not earlier than the write of a conditional version.
func (id *StateID) GetLatestTime() DataTimestamp {
	return id.Version.Timestamp.Max(NewDataTimestamp(max(id.Metadata[RegisterHeaders].Nanos(), id.GetStoredNanos())))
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

package protocol

import (
	"cmp"
	"time"

	"ecstore/internal/base/mutation"
)

// A data timestamp orders a version, but does not always say when it was stored. A retried completion keeps the timestamp of
// its first attempt, and a write watermark that wrong clocks have raised postdates every write of the partition. RegisterStoredTime
// therefore holds the servers' time at which a request last stored the object. It has no value and only rises, so a
// request that sets it undoes nothing. It needs format 4. See docs/design/lifecycle.md.

// maxTimestampLead is how far the timestamps of a new version may lead the servers' time and still stand for it. Contention
// and the errors of right clocks stay far below it, so an ordinary write stores no further timestamp.
const maxTimestampLead = time.Minute

func (id *StateID) getStoredNanos() uint64 { return id.Metadata[RegisterStoredTime].Nanos() }

// GetStoredTime returns the time in RegisterStoredTime, or the zero time if that is not set.
func (id *StateID) GetStoredTime() time.Time {
	if id.getStoredNanos() == 0 {
		return time.Time{}
	}
	return time.Unix(0, int64(id.getStoredNanos()))
}

// GetAgeOrigin returns the time from which expiry counts the age of the object.
func (id *StateID) GetAgeOrigin() time.Time {
	return time.Unix(0, int64(cmp.Or(id.getStoredNanos(), id.GetLatestTime().Nanos())))
}

// recordStoredTime sets the stored time of s, a version that is written at wallNanos, if its timestamps are too far ahead to stand for it.
func (s *State) recordStoredTime(origin *Origin, wallNanos uint64) {
	isPostdated := s.ID.GetLatestTime().Nanos() > wallNanos+uint64(maxTimestampLead)
	if origin.UsesFormat4 && s.IsLive() && isPostdated && !mutation.IsDisabled("a postdated version stores its time") {
		s.ID.Metadata[RegisterStoredTime].SetNanos(wallNanos)
	}
}

// advanceStoredTime restarts the age of id, the state that u is about to commit. A proxy that has yet to learn of
// version 4 must advance an existing stored time too, because GetAgeOrigin prefers that to the header timestamp.
func (u *Update) advanceStoredTime(id *StateID) {
	if (u.origin.UsesFormat4 || id.getStoredNanos() != 0) && !mutation.IsDisabled("a self-copy advances the stored time") {
		id.Metadata[RegisterStoredTime] = u.chooseMetadataTimestamp(id, RegisterStoredTime, 0)
	}
}

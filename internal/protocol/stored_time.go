package protocol

import (
	"cmp"
	"time"
)

// A data timestamp orders a version, but does not always say when it was stored. A retried completion keeps the timestamp of
// its first attempt, and a write watermark that wrong clocks have raised postdates every write of the partition. RegisterStoredTime
// therefore holds the servers' time at which a request last stored the object. It has no value and only rises, so a
// request that sets it undoes nothing. It needs format 4. See docs/design/lifecycle.md.

// GetStoredNanos returns the time in RegisterStoredTime, or 0 if that is not set.
func (id *StateID) GetStoredNanos() uint64 { return id.Metadata[RegisterStoredTime].Nanos() }

// GetStoredTime returns the time in RegisterStoredTime, or the zero time if that is not set.
func (id *StateID) GetStoredTime() time.Time {
	if id.GetStoredNanos() == 0 {
		return time.Time{}
	}
	return time.Unix(0, int64(id.GetStoredNanos()))
}

// GetAgeOrigin returns the time from which expiry counts the age of the object.
func (id *StateID) GetAgeOrigin() time.Time {
	return time.Unix(0, int64(cmp.Or(id.GetStoredNanos(), id.GetLatestTime().Nanos())))
}

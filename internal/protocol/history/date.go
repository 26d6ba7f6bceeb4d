package history

import (
	"math"
	"time"

	"ecstore/internal/base/mutation"
	"ecstore/internal/protocol"
)

// The time in an ID is the date of its version. An ID also exceeds that of its predecessor, so after a write under clocks that were
// ahead, the next IDs of the key are postdated. The date in the headers then counts.

const (
	// maxIDLead is how far an ID may lead the date in the headers and still be the date. That date can be 15 s early.
	maxIDLead = time.Minute
	// postdatedRemainder is the fraction of a millisecond in a postdated ID, and successorRemainder that in every other ID after it.
	// An ID of an older release can have either by chance, which only keeps a version, or makes a listing at a time slower.
	postdatedRemainder, successorRemainder = 314_159, 271_829
)

// GetDate returns when the version with id and the date lastModified in its headers was written.
func GetDate(id protocol.HistoryID, lastModified time.Time) time.Time {
	if date := time.Unix(0, int64(id.Nanos)); !id.IsZero() && date.Sub(lastModified) <= maxIDLead {
		return date
	}
	return lastModified
}

// isPostdated reports whether the time in id may be far later than the write of its version.
func isPostdated(id protocol.HistoryID) bool {
	return id.Nanos%uint64(time.Millisecond) == postdatedRemainder
}

// mayFollowPostdatedID reports whether id or that of an older version of its key may be postdated.
func mayFollowPostdatedID(id protocol.HistoryID) bool {
	return isPostdated(id) || id.Nanos%uint64(time.Millisecond) == successorRemainder
}

// chooseIDNanos returns the time in the ID of a version that replaces the one with baseID at wallNanos.
func chooseIDNanos(baseID protocol.HistoryID, wallNanos uint64) uint64 {
	if mutation.IsDisabled("a version ID exceeds that of its predecessor") {
		return wallNanos
	}
	nanos := max(wallNanos, baseID.Nanos+1)
	millisecond := nanos - nanos%uint64(time.Millisecond)
	switch {
	case nanos-wallNanos > uint64(maxIDLead/2):
		nanos = millisecond + postdatedRemainder
	case mayFollowPostdatedID(baseID):
		nanos = millisecond + successorRemainder
	case mayFollowPostdatedID(protocol.HistoryID{Nanos: nanos}):
		// Every later ID of the key would inherit this accidental mark.
		nanos++
	}
	if nanos <= baseID.Nanos {
		nanos += uint64(time.Millisecond)
	}
	return nanos
}

// getMinDate is the change.Condition.GetDate of a write with versioning enabled, and makes its date the time of its ballot.
// An earlier date protects only against concurrent writes without a condition, which such a bucket does not have.
func getMinDate(*protocol.State) time.Time { return time.Unix(0, math.MaxInt64) }

package change

import (
	"time"

	"ecstore/internal/base/mutation"
	"ecstore/internal/protocol"
)

// maxTimestampLead is how far the timestamps of a new version may lead the servers' time and still stand for it. Contention
// and the errors of right clocks stay far below it, so an ordinary write stores no further timestamp.
const maxTimestampLead = time.Minute

// recordStoredTime sets the stored time of s, a version that is written at wallNanos, if its timestamps are too far ahead to stand for it.
func recordStoredTime(s *protocol.State, origin *Origin, wallNanos uint64) {
	isPostdated := s.ID.GetLatestTime().Nanos() > wallNanos+uint64(maxTimestampLead)
	if origin.UsesFormat4 && s.IsLive() && isPostdated && !mutation.IsDisabled("a postdated version stores its time") {
		s.ID.Metadata[protocol.RegisterStoredTime].SetNanos(wallNanos)
	}
}

// advanceStoredTime restarts the age of id, the state that u is about to commit. A proxy that has yet to learn of
// version 4 must advance an existing stored time too, because GetAgeOrigin prefers that to the header timestamp.
func (u *Update) advanceStoredTime(id *protocol.StateID) {
	if (u.origin.UsesFormat4 || id.GetStoredNanos() != 0) && !mutation.IsDisabled("a self-copy advances the stored time") {
		id.Metadata[protocol.RegisterStoredTime] = u.chooseMetadataTimestamp(id, protocol.RegisterStoredTime, 0)
	}
}

package protocol

import "time"

// A monotonic clock stops while its machine is suspended. An operation would then outlive its deadline
// without noticing, and commit a version whose fragments have been collected. So a coordinator compares
// its clock with each server's. If its own has stopped, the operations in progress send no more
// changes. If the server's has, the PeerClock starts again.

// minSuspension is the least difference between two clocks, beyond their drift, that counts.
const minSuspension = time.Second

// ClockReading is an instant that a server's clock showed between two local times.
type ClockReading struct {
	Remote           Instant
	Earliest, Latest time.Duration
}

// DetectSuspension reports which of the two clocks has stopped between r and next.
func (r ClockReading) DetectSuspension(next ClockReading) (isLocal, isRemote bool) {
	if r.Remote.Boot != next.Remote.Boot {
		return false, false
	}
	elapsed, shortest, longest := next.Remote.Uptime-r.Remote.Uptime, next.Earliest-r.Latest, next.Latest-r.Earliest
	return elapsed > longest+longest.Abs()/driftDivisor+minSuspension, elapsed < shortest-shortest.Abs()/driftDivisor-minSuspension
}

// ShortSuspension corrects the deadlines for one server after local suspensions that DetectSuspension misses. The server's
// later readings would otherwise extend the deadlines of the operations in progress by the length of the suspension.
type ShortSuspension struct {
	// bound is the reading that gives the lowest upper bound on the server's clock, plus the suspensions since.
	bound ClockReading
	// length applies to the local deadlines up to lastDeadline.
	length, lastDeadline time.Duration
}

// RecordReading counts as a suspension what next exceeds the upper bound by. Without a suspension, no reading does.
func (s *ShortSuspension) RecordReading(next ClockReading, timing Timing) {
	getUpperBound := func(local time.Duration) time.Duration {
		elapsed := local - s.bound.Earliest
		return s.bound.Remote.Uptime + elapsed + elapsed.Abs()/driftDivisor
	}
	if next.Remote.Boot != s.bound.Remote.Boot || next.Remote.Uptime < getUpperBound(next.Earliest) {
		s.bound = next
	} else if excess := next.Remote.Uptime - getUpperBound(next.Latest); excess > 0 {
		s.bound.Remote.Uptime += excess
		s.length, s.lastDeadline = s.GetCorrection(next.Latest)+excess, next.Latest+timing.Deadline
	}
}

// GetCorrection returns the duration to subtract from the local time deadline before it is translated.
func (s *ShortSuspension) GetCorrection(deadline time.Duration) time.Duration {
	if deadline > s.lastDeadline {
		return 0
	}
	return s.length
}

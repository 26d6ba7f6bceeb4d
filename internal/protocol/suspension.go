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

package listing

import "time"

const (
	// initialRunningListings lets the first pages with 1 KiB of metadata per key meet their deadline at 100 Mbit/s.
	initialRunningListings = 4
	// minCongestionBytes tells a listing that has waited for a link from one that has waited for servers.
	minCongestionBytes = 1 << 20
	// targetsPerDeadline puts the target above the duration of a round with a lag of 1 s, which no lower limit would shorten.
	targetsPerDeadline = 3
)

// chooseRunningLimit returns the next limit of running listings, after one has taken duration while the replies to all of them had
// receivedBytes. startLimit is the limit under which it started. Listings that share a slow link would otherwise all miss their deadline.
func (l *Lister) chooseRunningLimit(startLimit int64, duration time.Duration, receivedBytes int64) int64 {
	limit := l.running.GetCapacity()
	if l.running.GetWaiterCount() > 0 {
		limit = min(limit+1, maxRunningListings)
	}
	if receivedBytes >= minCongestionBytes {
		limit = min(limit, max(startLimit*int64(l.targetDuration)/int64(duration), 1))
	}
	return limit
}

package listing

import "time"

const (
	// initialRunningListings lets the first pages with 1 KiB of metadata per key meet their deadline at 100 Mbit/s.
	initialRunningListings = 4
	// minCongestionBytes tells a listing that has waited for a link from one that has waited for servers.
	minCongestionBytes = 1 << 20
)

// chooseRunningLimit returns the next limit of running listings, after one has taken duration while the replies to all of them had
// receivedBytes. startLimit is the limit under which it started. Listings that share a slow link would otherwise all miss their deadline.
func (l *Lister) chooseRunningLimit(startLimit int64, duration time.Duration, receivedBytes int64) int64 {
	limit := l.running.GetCapacity()
	switch {
	case duration > l.targetDuration && receivedBytes >= minCongestionBytes:
		return min(limit, max(startLimit*int64(l.targetDuration)/int64(duration), 1))
	case l.running.GetWaiterCount() > 0 && (2*duration < l.targetDuration || receivedBytes < minCongestionBytes):
		return min(limit+1, maxRunningListings)
	}
	return limit
}

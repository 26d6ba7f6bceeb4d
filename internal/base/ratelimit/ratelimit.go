// Package ratelimit limits the rate of events on paths that every request of an overloaded process takes.
// A refusal only reads memory, where the limiter of golang.org/x/time/rate takes a mutex.
package ratelimit

import (
	"sync/atomic"
	"time"
)

// Limiter allows one event per Interval, and Burst events, at least 1, at once after a pause. It never blocks.
type Limiter struct {
	Interval time.Duration
	Burst    int

	// refillTime is when the whole burst is available again.
	refillTime atomic.Int64
}

// AllowEvent counts an event at the monotonic time now, which must not be negative, if it is within the limit.
func (l *Limiter) AllowEvent(now time.Duration) bool {
	for {
		refillTime := l.refillTime.Load()
		if l.IsExhausted(now) {
			return false
		}
		if l.refillTime.CompareAndSwap(refillTime, max(refillTime, int64(now))+int64(l.Interval)) {
			return true
		}
	}
}

// IsExhausted reports whether AllowEvent would return false.
func (l *Limiter) IsExhausted(now time.Duration) bool {
	return time.Duration(l.refillTime.Load())-now > time.Duration(l.Burst-1)*l.Interval
}

// Package ratelimit limits the rate of events on paths that every request of an overloaded process takes.
// The limiter of golang.org/x/time/rate has a mutex, on which those requests form a convoy whenever
// the kernel preempts its holder; journal/admission.md has the measurements.
package ratelimit

import (
	"sync/atomic"
	"time"
)

// Limiter allows one event per Interval, and Burst events at once after a pause. It never blocks.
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
		next := max(time.Duration(refillTime), now) + l.Interval
		if next-now > time.Duration(l.Burst)*l.Interval {
			return false
		}
		if l.refillTime.CompareAndSwap(refillTime, int64(next)) {
			return true
		}
	}
}

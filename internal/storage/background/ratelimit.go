package background

import (
	"context"
	"time"

	"golang.org/x/time/rate"
)

// burstDuration is the time's worth of bytes that may go at once.
const burstDuration = 20 * time.Millisecond

// rateLimit is the operator's limit on the bytes of background work.
type rateLimit struct {
	limiter *rate.Limiter
	// turn admits one waiter to the limiter at a time, for at most one burst, so that a new rate
	// applies at once to those that already wait.
	turn chan struct{}
}

func newRateLimit() rateLimit { return rateLimit{rate.NewLimiter(rate.Inf, 1), make(chan struct{}, 1)} }

// SetRate sets the limit in bytes per second. 0 removes it.
func (l *rateLimit) SetRate(bytesPerSecond int64) {
	if bytesPerSecond <= 0 {
		l.limiter.SetLimit(rate.Inf)
		return
	}
	l.limiter.SetLimit(rate.Limit(bytesPerSecond))
	l.limiter.SetBurst(max(int(float64(bytesPerSecond)*burstDuration.Seconds()), 1))
}

// GetRate returns the argument of SetRate.
func (l *rateLimit) GetRate() int64 {
	if limit := l.limiter.Limit(); limit != rate.Inf {
		return int64(limit)
	}
	return 0
}

// ChargeBytes returns once byteCount more bytes are within the rate. It fails only if ctx ends.
func (l *rateLimit) ChargeBytes(ctx context.Context, byteCount int) error {
	for byteCount > 0 && l.limiter.Limit() != rate.Inf && ctx.Err() == nil {
		select {
		case l.turn <- struct{}{}:
		case <-ctx.Done():
			return ctx.Err()
		}
		// WaitN fails at once if the burst has just shrunk, and the next round uses the new one.
		if step := min(byteCount, l.limiter.Burst()); l.limiter.WaitN(ctx, step) == nil {
			byteCount -= step
		}
		<-l.turn
	}
	return ctx.Err()
}

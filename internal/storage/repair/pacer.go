package repair

import (
	"context"
	"sync"
	"time"

	"golang.org/x/time/rate"
)

const (
	// At halvingRequestRate client requests per second, repair gets half of its configured rate. It
	// never gets less than minShare, so that it finishes under any load.
	halvingRequestRate = 5000
	minShare           = 1.0 / 8
	// minClientRate is the requests per second from which a server has clients whose latency counts.
	minClientRate = 10
	// burstDuration is the time's worth of bytes that may go at once.
	burstDuration = 20 * time.Millisecond
)

// pacer spreads the bytes of background work over time.
type pacer struct {
	limiter *rate.Limiter
	// turn admits one waiter to the limiter at a time, for at most one burst, so that a new rate
	// applies at once to those that already wait.
	turn chan struct{}

	mutex                 sync.Mutex
	bytesPerSecond        int64
	requestRate, slowdown float64
	requestCount          uint64
	sampled               time.Time
}

func newPacer(bytesPerSecond int64) *pacer {
	p := &pacer{limiter: rate.NewLimiter(rate.Inf, 1), turn: make(chan struct{}, 1), slowdown: 1, sampled: time.Now()}
	p.setRate(bytesPerSecond)
	return p
}

// setRate sets the rate of an idle server. 0 turns pacing off.
func (p *pacer) setRate(bytesPerSecond int64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.bytesPerSecond = bytesPerSecond
	p.updateLimiter()
}

// recordLoad adapts the rate to the client requests that were answered since the previous call,
// and divides it by slowdown.
func (p *pacer) recordLoad(requestCount uint64, slowdown float64, now time.Time) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.requestRate = float64(requestCount-p.requestCount) / now.Sub(p.sampled).Seconds()
	p.requestCount, p.slowdown, p.sampled = requestCount, slowdown, now
	p.updateLimiter()
}

func (p *pacer) hasClients() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.requestRate >= minClientRate
}

func (p *pacer) updateLimiter() {
	if p.bytesPerSecond <= 0 {
		p.limiter.SetLimit(rate.Inf)
		return
	}
	limit := float64(p.bytesPerSecond) * max(1/(1+p.requestRate/halvingRequestRate)/p.slowdown, minShare)
	p.limiter.SetLimit(rate.Limit(limit))
	p.limiter.SetBurst(max(int(limit*burstDuration.Seconds()), 1))
}

// getRate returns the present limit in bytes per second, or 0 without pacing.
func (p *pacer) getRate() float64 {
	if limit := p.limiter.Limit(); limit != rate.Inf {
		return float64(limit)
	}
	return 0
}

// wait returns once byteCount more bytes are within the rate. It fails only if ctx ends.
func (p *pacer) wait(ctx context.Context, byteCount int) error {
	for byteCount > 0 && p.limiter.Limit() != rate.Inf && ctx.Err() == nil {
		p.turn <- struct{}{}
		// WaitN fails at once if the burst has just shrunk, and the next round uses the new one.
		if step := min(byteCount, p.limiter.Burst()); p.limiter.WaitN(ctx, step) == nil {
			byteCount -= step
		}
		<-p.turn
	}
	return ctx.Err()
}

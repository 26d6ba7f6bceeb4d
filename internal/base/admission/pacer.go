package admission

import (
	"sync/atomic"
	"time"
)

// maxPacingCredit is the unused time that a pacer makes up for, since timers fire late and requests arrive in batches.
const maxPacingCredit = 10 * time.Millisecond

// pacer spaces requests evenly by their cost, with the generic cell rate algorithm. A request that need not wait takes no lock.
type pacer struct {
	// rate is in cost per second. 0 means no limit.
	rate atomic.Int64
	// nextStart is the time since epoch at which the next request may start.
	nextStart atomic.Int64
	epoch     time.Time
	// turn is held by the oldest waiter. Only that one sleeps, so a new rate applies to the others.
	turn chan struct{}
}

func newPacer() *pacer { return &pacer{epoch: time.Now(), turn: make(chan struct{}, 1)} }

func (p *pacer) hasWaiters() bool { return len(p.turn) > 0 }

// waitForAdmission cannot fail if client, which may be nil, stays. Only the oldest waiter checks its
// client: one that has left is not charged, so those behind it follow at once.
func (p *pacer) waitForAdmission(cost int64, client Client) error {
	if !p.hasWaiters() && p.tryStart(cost) == 0 {
		return nil
	}
	p.turn <- struct{}{}
	defer func() { <-p.turn }()
	for client == nil || !client.IsCanceled() {
		delay := p.tryStart(cost)
		if delay == 0 {
			return nil
		}
		time.Sleep(delay)
	}
	return ErrExpired
}

// schedule returns the delay after which a request may start. It charges cost, unless that delay exceeds maxDelay.
// Up to credit of unused time counts.
func (p *pacer) schedule(cost int64, credit, maxDelay time.Duration) (delay time.Duration, isScheduled bool) {
	for rate := p.rate.Load(); rate > 0; {
		next, now := p.nextStart.Load(), int64(time.Since(p.epoch))
		delay = time.Duration(max(next-now, 0))
		if delay > maxDelay {
			return delay, false
		}
		if p.nextStart.CompareAndSwap(next, max(next, now-int64(credit))+cost*int64(time.Second)/rate) {
			break
		}
	}
	return delay, true
}

// tryStart charges cost and returns 0, or returns the time until a request may start.
func (p *pacer) tryStart(cost int64) time.Duration {
	delay, _ := p.schedule(cost, maxPacingCredit, 0)
	return delay
}

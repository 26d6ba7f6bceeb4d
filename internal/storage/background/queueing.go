package background

import (
	"sync"
	"time"
)

const (
	// The slowdown grows from 1 at targetQueueingDelay to maxSlowdown at maxQueueingDelay.
	targetQueueingDelay = 2 * time.Millisecond
	maxQueueingDelay    = 4 * time.Millisecond
	maxSlowdown         = 16
	// Each probe moves the estimate by 1/delaySmoothing of the difference.
	delaySmoothing = 16
	// probeInterval is the age of the estimate from which running work asks for a probe.
	probeInterval = 25 * time.Millisecond
	// estimateLifetime is how long an estimate outlasts its latest probe.
	estimateLifetime = 5 * time.Second
	// The base round trip grows by 1/baseDriftDivisor of the elapsed time, so that a longer route
	// does not count as a queue for ever.
	baseDriftDivisor = 50_000
)

// queueingMeter estimates how long messages wait for processors and the network, as LEDBAT does: by
// how much the round trips of probes exceed the shortest one. A probe uses no disk, and waits in the
// same queues as the requests of clients. journal/fault-runs.md has the measurements.
type queueingMeter struct {
	mutex                sync.Mutex
	baseRoundTrip, delay time.Duration
	sampled, claimed     time.Time
}

func (m *queueingMeter) claimProbe(now time.Time) (isDue bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if isDue = min(now.Sub(m.sampled), now.Sub(m.claimed)) >= probeInterval; isDue {
		m.claimed = now
	}
	return isDue
}

func (m *queueingMeter) recordProbe(roundTrip time.Duration, now time.Time) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	elapsed := now.Sub(m.sampled)
	if elapsed > estimateLifetime {
		m.delay = 0
	}
	m.baseRoundTrip, m.sampled = min(m.baseRoundTrip+elapsed/baseDriftDivisor, roundTrip), now
	// The bound on a sample keeps one long pause from counting as a lasting queue.
	m.delay += (min(roundTrip-m.baseRoundTrip, 2*maxQueueingDelay) - m.delay) / delaySmoothing
}

// getSlowdown returns the factor, from 1 to maxSlowdown, by which repair should yield to clients.
func (m *queueingMeter) getSlowdown(now time.Time) float64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if now.Sub(m.sampled) > estimateLifetime {
		return 1
	}
	excess := float64(m.delay-targetQueueingDelay) / float64(maxQueueingDelay-targetQueueingDelay)
	return 1 + (maxSlowdown-1)*min(max(excess, 0), 1)
}

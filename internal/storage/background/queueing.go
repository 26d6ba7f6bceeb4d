package background

import (
	"sync"
	"time"
)

const (
	// The slowdown grows from 1 at the target queueing delay to maxSlowdown at twice that. Within these
	// limits, the target lets a round trip take half again as long as it does without background work.
	minTargetDelay, maxTargetDelay = time.Millisecond, 12 * time.Millisecond
	maxSlowdown                    = 16
	// A probe measures the round trip without background work if none has run for idleTime. One is due
	// every idleTime until there are idleSampleCount, and then every idleProbeInterval.
	idleTime          = time.Second
	idleSampleCount   = 8
	idleProbeInterval = 10 * time.Second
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
	// idleRoundTrip is an average of idleSamples probes, which follows a decrease faster than an increase.
	idleRoundTrip time.Duration
	idleSamples   int
	lastWork      time.Time
}

func (m *queueingMeter) recordWork(now time.Time) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.lastWork = now
}

func (m *queueingMeter) isIdleProbeDue(now time.Time) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return now.Sub(m.lastWork) > idleTime && (m.idleSamples < idleSampleCount || now.Sub(m.sampled) >= idleProbeInterval)
}

// getTargetDelay requires m.mutex.
func (m *queueingMeter) getTargetDelay() time.Duration {
	return min(max(m.idleRoundTrip*3/2-m.baseRoundTrip, minTargetDelay), maxTargetDelay)
}

func (m *queueingMeter) claimProbe(now time.Time) (isDue bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.lastWork, isDue = now, min(now.Sub(m.sampled), now.Sub(m.claimed)) >= probeInterval
	if isDue {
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
	if now.Sub(m.lastWork) > idleTime {
		// The first probe also connects.
		m.idleSamples++
		if m.idleSamples == 2 {
			m.idleRoundTrip = roundTrip
		} else if roundTrip < m.idleRoundTrip {
			m.idleRoundTrip -= (m.idleRoundTrip - roundTrip) / 2
		} else if m.idleSamples > 2 {
			m.idleRoundTrip += min(roundTrip-m.idleRoundTrip, m.idleRoundTrip) / 4
		}
	}
	// The bound on a sample keeps one long pause from counting as a lasting queue.
	m.delay += (min(roundTrip-m.baseRoundTrip, 4*m.getTargetDelay()) - m.delay) / delaySmoothing
}

// getSlowdown returns the factor, from 1 to maxSlowdown, by which repair should yield to clients.
func (m *queueingMeter) getSlowdown(now time.Time) float64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if now.Sub(m.sampled) > estimateLifetime {
		return 1
	}
	excess := float64(m.delay)/float64(m.getTargetDelay()) - 1
	return 1 + (maxSlowdown-1)*min(max(excess, 0), 1)
}

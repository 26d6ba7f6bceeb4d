package protocol

import (
	"time"

	"ecstore/internal/base/mutation"
	"ecstore/internal/base/timeout"
)

// BootID is random, not 0, and new at every start of a storage server.
type BootID uint64

// Instant is a reading of one server's monotonic clock. It means nothing in another boot.
type Instant struct {
	Boot BootID
	// Uptime is the time since that boot began.
	Uptime time.Duration
}

// Timing holds the durations on which safety depends. All processes of a cluster share one Timing.
type Timing struct {
	// Deadline bounds an operation: after it the coordinator counts no reply, and servers refuse
	// its markers, metadata and confirms.
	Deadline time.Duration
	// ReclaimAge is how long a tombstone is kept after all slots hold it.
	ReclaimAge time.Duration
}

// DefaultTiming is the production Timing.
var DefaultTiming = Timing{Deadline: timeout.Deadline, ReclaimAge: timeout.ReclaimAge}

// driftDivisor bounds clock drift: the rates of two monotonic clocks differ by at most one part in
// driftDivisor.
const driftDivisor = 100

// GetReplyTimeout returns how long an operation waits for first replies.
func (t Timing) GetReplyTimeout() time.Duration { return t.Deadline * 2 / 5 }

// HedgePostponement is the factor by which an exhausted hedge budget prolongs the wait for a late server.
const HedgePostponement = 7

// GetLatestHedge returns the age of an operation up to which a driver may withhold a first TimerHedge that was due at age.
func (t Timing) GetLatestHedge(age time.Duration) time.Duration {
	return min(HedgePostponement*age, t.GetReplyTimeout()/2)
}

// RepeatReplyTimeout returns the time of the next reply timeout after one at now, or deadline if there is none.
// The second timeout covers the follow-ups that were sent after the first, and leaves time to replace them.
func (t Timing) RepeatReplyTimeout(now, deadline time.Duration) time.Duration {
	if second := deadline - t.Deadline*3/10; now < second && !mutation.IsDisabled("a second reply timeout follows") {
		return max(second, now+t.Deadline/10)
	}
	return deadline
}

// PostponeReplyTimeout returns the time of the reply timeout after a timer that was set for due has fired
// at now. A coordinator that was paused has yet to send some first requests, and to read some replies. If they
// counted as lost, a read would spend its budget on a version that only the earliest replies suggest.
func (t Timing) PostponeReplyTimeout(replyTimeout, due, now, deadline time.Duration) time.Duration {
	if now-due < t.Deadline/10 || mutation.IsDisabled("a pause postpones the reply timeout") {
		return replyTimeout
	}
	latest := deadline - t.Deadline/10
	if mutation.IsDisabled("a postponed reply timeout leaves time for a round trip") {
		latest = deadline
	}
	return max(replyTimeout, min(now+(deadline-now)/4, latest))
}

// GetDeadlineWait returns how long a server waits, on its own clock, to outlast the deadline of
// every operation that has already begun.
func (t Timing) GetDeadlineWait() time.Duration { return t.Deadline + 2*t.Deadline/driftDivisor }

// GetGracePeriod returns how long a server keeps a retired fragment readable.
func (t Timing) GetGracePeriod() time.Duration {
	if mutation.IsDisabled("retired fragments stay readable") {
		return -1
	}
	return t.Deadline * 6 / 5
}

// GetCacheExpiry returns how long a proxy keeps a cache entry that no read has validated.
func (t Timing) GetCacheExpiry() time.Duration { return t.ReclaimAge - 2*t.Deadline }

// PeerClock translates local deadlines into one server's clock. It keeps the sample that gives the
// best lower bound on that clock, so a translated deadline never passes later than the real one.
type PeerClock struct {
	remote Instant
	local  time.Duration
	// latestSentAt is when the latest request was sent that the boot of remote has answered.
	latestSentAt time.Duration
	// bootSeenAt is when the first reply from that boot arrived.
	bootSeenAt time.Duration
}

// Observe records that a reply stamped remote, to a request sent at the local monotonic time sentAt,
// had arrived by now. A late reply from before a restart does not bring its boot back.
func (c *PeerClock) Observe(remote Instant, sentAt, now time.Duration) {
	if remote.Boot != c.remote.Boot && sentAt < c.latestSentAt {
		return
	}
	c.latestSentAt = max(c.latestSentAt, sentAt)
	if remote.Boot != c.remote.Boot {
		c.bootSeenAt = now
	}
	if remote.Boot != c.remote.Boot || remote.Uptime > c.Translate(now).Uptime {
		c.remote, c.local = remote, now
	}
}

// HasSeenBoot reports whether a reply from boot had arrived by the local time start.
func (c *PeerClock) HasSeenBoot(boot BootID, start time.Duration) bool {
	return c.remote.Boot == boot && c.bootSeenAt <= start
}

// Translate returns an instant that the server's clock has reached by the local time deadline.
// Before the first sample it has boot 0, which every server refuses with a reply that is a sample.
func (c *PeerClock) Translate(deadline time.Duration) Instant {
	elapsed := deadline - c.local
	return Instant{c.remote.Boot, c.remote.Uptime + elapsed - elapsed.Abs()/driftDivisor}
}

package poller

import (
	"time"

	"ecstore/internal/base/cpuload"
)

const (
	// pacingWindow is the period over which the event rate is measured.
	pacingWindow = 10 * time.Millisecond
	// halfLoadInterval is the interval between polls while half of the processor time is in use.
	halfLoadInterval = 100 * time.Microsecond
	maxPollInterval  = 500 * time.Microsecond
	// A Poller waits for events instead, unless an interval has minEventsPerPoll of them. Fewer would not repay the timer, and
	// a few sequential clients would only lose time.
	minEventsPerPoll = 8
)

// pacer chooses the interval between the polls of a busy Poller. An event that wakes a thread costs both that thread and the
// sender several times as much as one in a batch. journal/request-batches.md has the measurements.
type pacer struct {
	windowStart time.Time
	eventCount  int
	// interval is 0 while each event is to be delivered at once.
	interval time.Duration
}

func (p *pacer) recordEvents(eventCount int, now time.Time, getUtilization func() float64) {
	p.eventCount += eventCount
	elapsed := now.Sub(p.windowStart)
	if elapsed < pacingWindow {
		return
	}
	p.interval = cpuload.ScaleInterval(getUtilization(), halfLoadInterval, maxPollInterval)
	if time.Duration(p.eventCount)*p.interval/minEventsPerPoll < elapsed {
		p.interval = 0
	}
	p.windowStart, p.eventCount = now, 0
}

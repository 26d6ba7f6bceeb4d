package protocol

import (
	"math/bits"
	"sync"
	"sync/atomic"
	"time"

	"ecstore/internal/base/mutation"
)

// clockHistoryInterval is the least time between two readings of a ClockHistory.
const clockHistoryInterval = 4 * time.Millisecond

// ClockHistory keeps readings of one server's clock at exponentially growing ages. It orders an event on that server before a local
// time by those readings alone, without a duration, so a suspension of either machine cannot mislead it. The zero value is
// empty, and the methods may be called concurrently.
type ClockHistory struct {
	// current is nil before the first reading.
	current atomic.Pointer[bootHistory]
	// mutex serializes the writers.
	mutex sync.Mutex
}

// bootHistory holds the readings of one boot. The reading with the number n replaces the one whose number has as many trailing zeros.
type bootHistory struct {
	boot BootID
	// latestArrival is the local time of the latest reading. readingCount is guarded by ClockHistory.mutex.
	latestArrival atomic.Int64
	readingCount  uint16
	// In each reading, the server's clock had reached uptime by the local time arrival. A writer raises arrival first, and a
	// reader loads it last, so that this also holds for a torn read.
	readings [17]struct{ uptime, arrival atomic.Int64 }
}

// RecordReading takes the clock of a reply that had arrived by the local time now.
func (h *ClockHistory) RecordReading(remote Instant, now time.Duration) {
	if !h.needsReading(remote.Boot, now) || !h.mutex.TryLock() {
		return
	}
	defer h.mutex.Unlock()
	if !h.needsReading(remote.Boot, now) {
		return
	}
	history := h.current.Load()
	if history == nil || history.boot != remote.Boot {
		history = &bootHistory{boot: remote.Boot}
		h.current.Store(history)
	}
	history.readingCount++
	reading := &history.readings[bits.TrailingZeros16(history.readingCount)]
	reading.arrival.Store(int64(now))
	reading.uptime.Store(int64(remote.Uptime))
	history.latestArrival.Store(int64(now))
}

func (h *ClockHistory) needsReading(boot BootID, now time.Duration) bool {
	history := h.current.Load()
	return history == nil || history.boot != boot || now-time.Duration(history.latestArrival.Load()) >= clockHistoryInterval
}

// FindLocalBound returns the earliest local time by which the server's clock is known to have passed event, or 0 if there is none.
func (h *ClockHistory) FindLocalBound(event Instant) (local time.Duration) {
	history := h.current.Load()
	if history == nil || history.boot != event.Boot {
		return 0
	}
	for index := range history.readings {
		reading := &history.readings[index]
		if uptime := time.Duration(reading.uptime.Load()); uptime > event.Uptime || uptime != 0 && mutation.IsDisabled("a local bound needs a later reading") {
			if arrival := time.Duration(reading.arrival.Load()); local == 0 || arrival < local {
				local = arrival
			}
		}
	}
	return local
}

// CompleteReply sets Reply.UncontendedSince of a reply from the server of h.
func (h *ClockHistory) CompleteReply(reply *Reply) {
	if reply.PreviousArrival != 0 {
		reply.UncontendedSince = h.FindLocalBound(Instant{reply.Clock.Boot, reply.PreviousArrival})
	}
}

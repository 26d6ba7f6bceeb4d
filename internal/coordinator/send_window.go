package coordinator

import (
	"time"

	"ecstore/internal/protocol"
)

// sendWindow bounds the unacknowledged bytes on one path by what it delivers in a target time. That is a tenth of the
// deadline, plus the latency without a queue up to an eighth of it, so the rounds of a change fit in its deadline.
type sendWindow struct {
	// earnedLimit applies if it is not 0, and otherwise the caller's initial limit.
	earnedLimit int64
	// delivered counts all acknowledged bytes.
	inFlight, delivered int64
	// baseLatency is the latency of the last charge that was alone in flight, or a lower one since.
	baseLatency time.Duration
	// lastProgress is the uptime of the last acknowledgement or, if that is later, of the first charge after an idle time.
	lastProgress, lastAcknowledgement time.Duration
	// isDraining says that the last acknowledgement took twice the target, as after a sudden loss of bandwidth.
	isDraining bool
	// isSilent says that no call has ended since charges were given up.
	isSilent bool
	// generation counts the times that the charges were given up.
	generation int
}

// windowCharge is bytes in a sendWindow. The zero windowCharge holds none.
type windowCharge struct {
	window *sendWindow
	size   int64
	start  time.Duration
	// previous is the state of window just before start.
	previous struct {
		inFlight, delivered int64
		lastProgress        time.Duration
		generation          int
	}
}

func (w *sendWindow) getTarget(timing protocol.Timing) time.Duration {
	return timing.Deadline/10 + min(w.baseLatency, timing.Deadline/8)
}

// hasCapacity ignores the size of the next charge, since small ones would otherwise starve the others.
func (w *sendWindow) hasCapacity(initialLimit, maxLimit int64, now time.Duration, timing protocol.Timing) bool {
	// An idle path may have become slower. The calls on a silent one may be lost, and fail only much later.
	if age := now - w.lastProgress; w.inFlight == 0 && age > w.getTarget(timing) || age > timing.Deadline {
		*w = sendWindow{delivered: w.delivered, isSilent: w.isSilent || w.inFlight > 0, lastProgress: now, lastAcknowledgement: w.lastAcknowledgement, generation: w.generation + 1}
	}
	limit := initialLimit
	if w.earnedLimit != 0 {
		limit = w.earnedLimit
	}
	return w.inFlight == 0 || !w.isDraining && w.inFlight < min(limit, maxLimit)
}

func (w *sendWindow) addCharge(size int64, now time.Duration) windowCharge {
	if w.inFlight == 0 {
		w.lastProgress = now
	}
	c := windowCharge{window: w, size: size, start: now}
	c.previous.inFlight, c.previous.delivered, c.previous.lastProgress, c.previous.generation = w.inFlight, w.delivered, w.lastProgress, w.generation
	w.inFlight += size
	return c
}

// recordAcknowledgement adjusts the limit.
func (c *windowCharge) recordAcknowledgement(now time.Duration, timing protocol.Timing) {
	w, latency := c.window, max(now-c.start, time.Microsecond)
	w.lastProgress, w.lastAcknowledgement = now, now
	if c.previous.inFlight == 0 || latency < w.baseLatency {
		w.baseLatency = latency
	}
	w.delivered += c.size
	target := w.getTarget(timing)
	// The limit is what the path delivers in the target time, and at most twice what it was seen to carry.
	interval := latency + c.start - c.previous.lastProgress
	limit := max(int64(float64(w.delivered-c.previous.delivered)*min(float64(target)/float64(interval), 2)), 1)
	if isLate := latency > target; w.earnedLimit == 0 || isLate == (limit < w.earnedLimit) {
		w.earnedLimit = limit
	}
	w.isDraining = latency > 2*target
}

// releaseCharge may be called more than once.
func (c *windowCharge) releaseCharge() {
	if c.window != nil && c.previous.generation == c.window.generation {
		c.window.inFlight -= c.size
	}
	*c = windowCharge{}
}

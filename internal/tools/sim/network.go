package sim

import (
	"time"

	"ecstore/internal/protocol"
)

// message is one request or reply in flight.
type message struct {
	from, to *process
	// call is nil for a message that is not about one key.
	call *call
	// scan is set for the request of a scan.
	scan    *protocol.ScanRequest
	isReply bool
	deliver func()
	// refuse, if set, runs when the connection fails visibly.
	refuse func()
}

// transmit subjects m to cuts, loss, duplication and delay. Messages overtake each other freely,
// which is harsher than TCP.
func (c *cluster) transmit(m *message) {
	c.checkRequestFormat(m)
	switch {
	case c.intercept != nil && c.intercept(m):
	case m.from.cutOff.contains(m.to):
		c.logLoss(m)
	case c.drawChance(c.config.lossRate):
		c.logLoss(m)
		if m.refuse != nil && c.drawChance(0.5) {
			c.schedule(c.drawLatency(m), m.refuse)
		}
	default:
		c.deliverAfter(c.drawLatency(m), m)
		if c.drawChance(c.config.duplicationRate) {
			c.deliverAfter(c.drawScale(time.Millisecond, 8*time.Second), m)
		}
	}
}

func (c *cluster) drawLatency(m *message) time.Duration {
	latency := c.config.baseLatency + c.drawDuration(0, c.config.jitter) + m.from.lag + m.to.lag
	if c.drawChance(c.config.stragglerRate) {
		latency += c.drawScale(time.Millisecond, c.config.maxStragglerDelay)
	}
	return latency
}

func (c *cluster) deliverAfter(delay time.Duration, m *message) {
	c.schedule(delay, func() {
		switch {
		case m.to.isUp:
			m.to.runWhenAwake(m.deliver)
		case m.refuse != nil && !m.to.isSilent:
			c.schedule(c.config.baseLatency, m.refuse)
		}
	})
}

func (c *cluster) logLoss(m *message) {
	if c.trace != nil {
		c.log("%v -> %v lost: %v", m.from, m.to, m.call)
	}
}

package sim

import (
	"time"

	"ecstore/internal/protocol"
)

// interruption is a fault between the phases of one request. Its commit or write-back arrives at
// once on reached, after delay on late, and never on the other slots.
type interruption struct {
	reached, late protocol.SlotSet
	delay         time.Duration
	crashesProxy  bool
	// rollsBack makes a slot in reached forget the commit after it has acknowledged it.
	rollsBack bool
}

func (c *cluster) drawInterruption() *interruption {
	switch {
	case c.drawChance(c.config.rollbackRate):
		lost := c.drawSlots(drawOne(c.random, 3, 4, 4))
		reached := c.drawSlots(1+c.random.IntN(4)) &^ lost
		return &interruption{reached: reached, late: ^reached &^ lost, rollsBack: reached != 0, delay: c.drawDuration(0, timing.Deadline*11/10)}
	case c.drawChance(0.5):
		return &interruption{reached: c.drawSlots(c.random.IntN(12)), crashesProxy: true}
	}
	return &interruption{reached: c.drawSlots(c.random.IntN(12)), late: protocol.AllSlots, delay: c.drawScale(time.Millisecond, 64*time.Second)}
}

// begin runs when r sends its first commit.
func (i *interruption) begin(r *clientRequest) {
	c := r.cluster
	if c.isHealing {
		return
	}
	c.counters.add("fault: commit interrupted")
	if i.crashesProxy {
		r.proxy.startTimer(0, r.proxy.crash)
		c.schedule(c.drawScale(time.Millisecond, 100*time.Millisecond), r.proxy.restart)
	}
	if i.rollsBack {
		c.schedule(2*c.drawExchangeTime(), func() {
			s, at := c.getHolder(i.reached.GetLowest()), drawOne(c.random, -1, r.started)
			s.crash(false)
			if c.tryLoseDisk(s, at) {
				s.replaceDisk(at)
			}
			s.restart()
		})
	}
}

// admitCommit reports whether m goes out now.
func (i *interruption) admitCommit(m *message) bool {
	c, slot := m.from.cluster, m.call.slot
	if !i.reached.Contains(slot) && i.late.Contains(slot) {
		c.schedule(i.delay, func() { c.transmit(m) })
	}
	return i.reached.Contains(slot)
}

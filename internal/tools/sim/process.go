package sim

import (
	"time"

	"ecstore/internal/protocol"
)

// maxDriftPerMillion bounds the error of one clock, so that two clocks differ by just under 1%.
const maxDriftPerMillion = 4950

// processSet is a set of process indexes. Servers come first, then proxies.
type processSet uint32

func (s processSet) contains(p *process) bool { return s>>p.index&1 != 0 }

func (s *processSet) put(p *process, isMember bool) {
	*s &^= 1 << p.index
	if isMember {
		*s |= 1 << p.index
	}
}

// process is what servers and proxies share: a lifetime, a monotonic clock and a view of peers.
type process struct {
	wallSkew time.Duration
	cluster  *cluster
	index    int
	name     string

	isUp bool
	// isSilent says that a stopped process drops packets instead of refusing connections.
	isSilent    bool
	incarnation uint32
	bootedAt    time.Duration
	pausedUntil time.Duration
	// ratePerMillion is the speed of the monotonic clock.
	ratePerMillion int64

	// lag delays every message to and from the process, and cutOff holds the destinations that its
	// messages do not reach.
	lag    time.Duration
	cutOff processSet

	peerClocks      []protocol.PeerClock
	clockHistories  []protocol.ClockHistory
	slow, nonVoters processSet
}

func (p *process) String() string { return p.name }

// boot begins a new incarnation, which knows nothing of its peers.
func (p *process) boot() {
	c := p.cluster
	p.isUp, p.bootedAt, p.slow, p.nonVoters = true, c.now, 0, 0
	p.incarnation++
	p.peerClocks = make([]protocol.PeerClock, protocol.SlotCount+c.config.spareCount)
	p.clockHistories = make([]protocol.ClockHistory, len(p.peerClocks))
	p.ratePerMillion = 1e6
	if c.config.hasDrift {
		p.ratePerMillion += drawOne[int64](c.random, -maxDriftPerMillion, 0, maxDriftPerMillion)
	}
}

// halt discards the pending events of the process.
func (p *process) halt(isSilent bool) {
	p.isUp, p.isSilent, p.pausedUntil = false, isSilent, 0
	p.incarnation++
}

func (p *process) pause(duration time.Duration) {
	if p.isUp {
		p.cluster.log("%v pauses for %v", p, duration)
		p.pausedUntil = max(p.pausedUntil, p.cluster.now+duration)
	}
}

// getUptime reads the monotonic clock.
func (p *process) getUptime() time.Duration {
	return (p.cluster.now - p.bootedAt) * time.Duration(p.ratePerMillion) / 1e6
}

// convertUptime returns the simulated time at which the monotonic clock reads uptime.
func (p *process) convertUptime(uptime time.Duration) time.Duration {
	return p.bootedAt + uptime*1e6/time.Duration(p.ratePerMillion)
}

// startTimer runs callback in this incarnation once its own clock has advanced by delay.
func (p *process) startTimer(delay time.Duration, callback func()) {
	at := p.cluster.now + delay*1e6/time.Duration(p.ratePerMillion) + 2
	p.cluster.queue.push(event{at: at, owner: p, incarnation: p.incarnation, run: callback})
}

// runWhenAwake runs callback now, or after the pause of the process.
func (p *process) runWhenAwake(callback func()) {
	if p.pausedUntil > p.cluster.now {
		p.startTimer(0, callback)
	} else {
		callback()
	}
}

// getHints returns the slots of assignment whose servers are in set.
func (p *process) getHints(set processSet, assignment *protocol.Assignment) (slots protocol.SlotSet) {
	for slot, node := range assignment.Nodes {
		if set.contains(&p.cluster.getServer(node).process) {
			slots.Add(protocol.Slot(slot))
		}
	}
	return slots
}

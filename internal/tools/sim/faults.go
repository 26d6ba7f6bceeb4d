package sim

import (
	"time"

	"ecstore/internal/protocol"
)

// fault begins one disturbance and returns the function that ends it, or nil if it needs none.
type fault struct {
	name   string
	inject func(c *cluster) (end func())
}

const (
	faultStoppedServers = iota
	faultMassRestart
	faultWipedDisks
	faultOldDisks
	faultReplacedServers
	faultMovedSlot
	faultLag
	faultFullDisks
	faultCutLinks
	faultPausedServers
	faultStalledFsyncs
	faultPausedProxy
	faultCrashedProxy
	faultWallClockStep
	faultCorruption
	faultKindCount
)

var faults = [faultKindCount]fault{
	faultStoppedServers: {"fault: servers stopped", func(c *cluster) func() { return c.stopServers(c.drawGroup(), nil) }},
	faultMassRestart: {"fault: most servers restarted", func(c *cluster) func() {
		restart := c.stopServers(c.drawServers(6+c.random.IntN(9)), nil)
		c.schedule(c.drawScale(time.Millisecond, time.Second), restart)
		return nil
	}},
	faultWipedDisks: {"fault: disks wiped", func(c *cluster) func() {
		return c.replaceDisks(-1)
	}},
	faultOldDisks: {"fault: old disks restored", func(c *cluster) func() {
		at := c.drawDuration(0, c.now)
		if len(c.requests) > 0 {
			at = drawOne(c.random, at, drawOne(c.random, c.requests...).started)
		}
		return c.replaceDisks(at)
	}},
	faultReplacedServers: {"fault: servers replaced", func(c *cluster) func() {
		for slot := range c.drawSlots(1 + c.random.IntN(3)).All() {
			c.tryChangeHolder(slot, c.drawSpare())
		}
		return nil
	}},
	faultMovedSlot: {"fault: slot moved", func(c *cluster) func() {
		c.planMove(c.drawSlots(1).GetLowest(), c.drawSpare())
		return nil
	}},
	faultLag: {"fault: servers lagged", func(c *cluster) func() {
		lag := c.drawScale(2*time.Millisecond, 4*time.Second)
		return c.toggleServers("lag "+lag.String(), func(s *server, isOn bool) {
			if s.lag = 0; isOn {
				s.lag = lag
			}
		})
	}},
	faultFullDisks: {"fault: disks full", func(c *cluster) func() {
		return c.toggleServers("full disk", func(s *server, isOn bool) { s.isDiskFull = isOn })
	}},
	faultCutLinks: {"fault: links cut", (*cluster).cutLinks},
	faultPausedServers: {"fault: servers paused", func(c *cluster) func() {
		for _, s := range c.drawGroup() {
			s.pause(c.drawPause())
		}
		return nil
	}},
	faultStalledFsyncs: {"fault: fsyncs stalled", func(c *cluster) func() {
		duration := c.drawPause()
		for _, s := range c.drawGroup() {
			c.log("%v stalls its fsyncs for %v", s, duration)
			s.stalledUntil = c.now + duration
		}
		return nil
	}},
	faultPausedProxy: {"fault: proxy paused", func(c *cluster) func() {
		drawOne(c.random, c.proxies...).pause(c.drawPause())
		return nil
	}},
	faultCrashedProxy: {"fault: proxy crashed", func(c *cluster) func() {
		p := drawOne(c.random, c.proxies...)
		p.crash()
		p.restart()
		return nil
	}},
	faultWallClockStep: {"fault: wall clock stepped", func(c *cluster) func() {
		drawOne(c.random, c.proxies...).wallSkew = c.drawDuration(-time.Hour, time.Hour)
		return nil
	}},
	faultCorruption: {"fault: fragments corrupted", func(c *cluster) func() {
		k, sparesCommitted := drawOne(c.random, c.keys...), c.drawChance(0.3)
		for _, s := range c.drawGroup() {
			if c.tryLoseFragments(s, func(other *key) *protocol.KeyState {
				if other == k {
					return new(protocol.KeyState)
				}
				return &s.records[other.index].KeyState
			}) {
				s.corruptFragments(k, func(f *protocol.Fragment) bool { return !sparesCommitted || f.Version != k.committed.ID })
			}
		}
		return nil
	}},
}

// drawPause is as often near the deadline, or far beyond it, as it is short.
func (c *cluster) drawPause() time.Duration {
	return drawOne(c.random, c.drawScale(time.Millisecond, 4*time.Second), c.drawDuration(timing.Deadline/2, 5*timing.Deadline))
}

// drawGroup returns a few servers, most often as many as the code just tolerates.
func (c *cluster) drawGroup() []*server {
	return c.drawServers(drawOne(c.random, 1, 1, 2, 2, 3, 3, 4, 4, 5))
}

func (c *cluster) drawServers(count int) (servers []*server) {
	for slot := range c.drawSlots(count).All() {
		servers = append(servers, c.getHolder(slot))
	}
	if destination := c.move.destination; destination != 0 && c.drawChance(0.3) {
		servers[0] = c.getServer(destination)
	}
	return servers
}

// stopServers crashes servers, and calls whileStopped on each unless it is nil.
func (c *cluster) stopServers(servers []*server, whileStopped func(*server)) (restart func()) {
	isSilent := c.drawChance(0.3)
	for _, s := range servers {
		if s.crash(isSilent); whileStopped != nil {
			whileStopped(s)
		}
	}
	return func() {
		for _, s := range servers {
			s.restart()
		}
	}
}

func (c *cluster) replaceDisks(at time.Duration) (restart func()) {
	return c.stopServers(c.drawGroup(), func(s *server) {
		if c.tryLoseDisk(s, at) {
			s.replaceDisk(at)
		}
	})
}

func (c *cluster) toggleServers(name string, set func(s *server, isOn bool)) (end func()) {
	servers := c.drawGroup()
	setAll := func(isOn bool) {
		c.log("%v %s: %t", servers, name, isOn)
		for _, s := range servers {
			set(s, isOn)
		}
	}
	setAll(true)
	return func() { setAll(false) }
}

// cutLinks separates a few servers from one proxy or from everybody, in one direction or both.
func (c *cluster) cutLinks() func() {
	peers := []*process{&drawOne(c.random, c.proxies...).process}
	if c.drawChance(0.4) {
		peers = c.getProcesses()
	}
	direction := drawOne(c.random, "in", "out", "both")
	return c.toggleServers("cut "+direction, func(s *server, isOn bool) {
		for _, peer := range peers {
			if direction != "in" && peer != &s.process {
				s.cutOff.put(peer, isOn)
			}
			if direction != "out" && peer != &s.process {
				peer.cutOff.put(&s.process, isOn)
			}
		}
	})
}

func (c *cluster) getProcesses() (processes []*process) {
	for _, s := range c.servers {
		processes = append(processes, &s.process)
	}
	for _, p := range c.proxies {
		processes = append(processes, &p.process)
	}
	return processes
}

func (s *server) corruptFragments(k *key, matches func(*protocol.Fragment) bool) {
	c := s.cluster
	c.log("%v has corrupt fragments of %s", s, k.name)
	for _, f := range s.records[k.index].Fragments {
		if offset := f.Location.Offset; matches(&f) && !isCorrupt(c.payloads[offset]) {
			c.payloads[offset], c.corruptedAt[offset] = corruptPayload, c.now
		}
	}
	if s.faultAt = c.now; s.isUp && !c.isScrubDisabled {
		s.startScrub()
	}
}

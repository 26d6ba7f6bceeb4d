package sim

import (
	"cmp"
	"slices"
	"time"

	"ecstore/internal/control/health"
	"ecstore/internal/placement"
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
	faultDestroyedServer
	faultLongOutage
	faultReassignedSlots
	faultRetiredServers
	faultMovedSlot
	faultNewLeader
	faultLag
	faultFullDisks
	faultCutLinks
	faultPausedServers
	faultStalledFsyncs
	faultPausedProxy
	faultCrashedProxy
	faultWallClockStep
	faultCorruption
	faultReadErrors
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
	faultDestroyedServer: {"fault: server destroyed for good", func(c *cluster) func() {
		s := c.drawServers(1)[0]
		s.crash(c.drawChance(0.5))
		if c.canRetire(s) && c.tryLoseDisk(s, -1) {
			s.replaceDisk(-1)
			s.isDestroyed = true
		}
		return s.restart
	}},
	faultLongOutage: {"fault: outage longer than the dead timeout and the reclaim age", func(c *cluster) func() {
		restart := c.stopServers(c.drawGroup(), nil)
		c.schedule(max(c.config.deadTimeout, timing.ReclaimAge)+c.drawDuration(time.Second, timing.ReclaimAge), restart)
		return nil
	}},
	faultReassignedSlots: {"fault: slots reassigned regardless of liveness", func(c *cluster) func() {
		for range 1 + c.random.IntN(3) {
			slots := cmp.Or(drawOne(c.random, c.assignment.Joining, 0), protocol.AllSlots)
			c.tryChangeHolder(drawOne(c.random, slices.Collect(slots.All())...), c.drawSpare())
		}
		return nil
	}},
	faultRetiredServers: {"fault: servers drained or removed", func(c *cluster) func() {
		for _, s := range c.drawServers(drawOne(c.random, 1, 1, 2, 3)) {
			c.retireServer(s, drawOne(c.random, placement.StateDraining, placement.StateRemoved))
		}
		return nil
	}},
	faultMovedSlot: {"fault: load unbalanced", func(c *cluster) func() {
		if destination := c.drawSpare(); destination != nil {
			c.unbalanceLoad(c.getHolder(c.drawSlots(1).GetLowest()), destination)
		}
		return nil
	}},
	faultNewLeader: {"fault: control plane elected a new leader", func(c *cluster) func() {
		c.controller.liveness = health.Liveness{}
		c.wakeController()
		return nil
	}},
	faultLag: {"fault: servers lagged", func(c *cluster) func() {
		lag := c.drawScale(2*time.Millisecond, 4*time.Second)
		return c.toggleServers("lag "+lag.String(), func(s *server, isOn bool) {
			s.lag = 0
			if isOn {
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
		c.wakeController()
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
	faultCorruption: {"fault: fragments corrupted", (*cluster).corruptServers},
	faultReadErrors: {"fault: transient read errors", func(c *cluster) func() {
		return c.toggleServers("read errors", (*server).setReadErrors)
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

// drawServers returns holders, former holders and the destination of the move.
func (c *cluster) drawServers(count int) (servers []*server) {
	for slot := range c.drawSlots(count).All() {
		servers = append(servers, c.getHolder(slot))
	}
	others := append([]protocol.NodeID{c.move.destination}, c.assignment.GetFormerHolders()...)
	for _, node := range others {
		if node != 0 && c.drawChance(0.3) {
			servers[c.random.IntN(count)] = c.getServer(node)
		}
	}
	return servers
}

// stopServers crashes servers, and calls whileStopped on each unless it is nil.
func (c *cluster) stopServers(servers []*server, whileStopped func(*server)) (restart func()) {
	isSilent := c.drawChance(0.3)
	for _, s := range servers {
		s.crash(isSilent)
		if whileStopped != nil {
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
		c.wakeController()
	}
	setAll(true)
	return func() { setAll(false) }
}

// cutLinks separates a few servers from one proxy, the control plane or everybody, in one direction or both.
func (c *cluster) cutLinks() func() {
	peers := []*process{&drawOne(c.random, c.proxies...).process}
	if c.drawChance(0.4) {
		peers = c.getProcesses()
	} else if c.drawChance(0.3) {
		peers = []*process{&c.controller.process}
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
		s.fetchMap()
	})
}

func (c *cluster) getProcesses() (processes []*process) {
	for _, s := range c.servers {
		processes = append(processes, &s.process)
	}
	for _, p := range c.proxies {
		processes = append(processes, &p.process)
	}
	return append(processes, &c.controller.process)
}

package sim

import (
	"fmt"
	"slices"
	"time"

	"ecstore/internal/base/admin"
	"ecstore/internal/control/health"
	"ecstore/internal/placement"
	"ecstore/internal/protocol"
	"ecstore/internal/protocol/recovery"
)

const (
	probeInterval = time.Second
	probeTimeout  = 3 * time.Second
)

// controller is the leader of the control plane. Its decisions are those of packages health and placement.
type controller struct {
	process
	liveness      health.Liveness
	isStepPending bool
}

// move plans to give slot to destination once it has a copy. The zero move is none.
type move struct {
	slot        protocol.Slot
	destination protocol.NodeID
}

// buildMap returns a map with one partition, in which node i+1 holds slot i.
func buildMap(serverCount int) *placement.Map {
	nodes := make([]placement.Node, serverCount)
	for index := range nodes {
		nodes[index] = placement.Node{Name: fmt.Sprint("s", index), Address: fmt.Sprint("s", index, ":1")}
	}
	m, err := placement.BuildMap(nodes, 1)
	if err != nil {
		panic(err)
	}
	for slot := range m.Partitions[0].Nodes {
		m.Partitions[0].Nodes[slot] = protocol.NodeID(slot + 1)
	}
	return m
}

func (c *cluster) drawMapDelay() time.Duration {
	return c.drawScale(100*time.Microsecond, c.config.maxMapDelay)
}

// updateMap is the only way in which the map changes. Every process gets the result, with independent delays.
func (c *cluster) updateMap(update func(m *placement.Map)) {
	m := c.clusterMap.Clone()
	update(m)
	if m.HasSameContent(c.clusterMap) {
		return
	}
	m.Version++
	if err := m.Validate(); err != nil {
		c.fail(CheckPanic, "the map is invalid: %v", err)
	}
	c.countMapChanges(m)
	for slot, node := range m.Partitions[0].Nodes {
		if node != c.assignment.Nodes[slot] {
			c.slotEpochs[slot] = m.Partitions[0].Epoch
		}
	}
	c.clusterMap, c.assignment, c.move = m, m.Partitions[0], move{}
	for _, planned := range m.Moves {
		c.move = move{planned.Slot, planned.Destination}
	}
	if c.trace != nil {
		c.log("control: %s", formatMap(m))
	}
	for _, k := range c.keys {
		c.checkRedundancy(k, "a change of the map")
	}
	for _, s := range c.servers {
		s.updateLostData()
		s.fetchMap()
	}
	for _, p := range c.proxies {
		c.schedule(c.drawMapDelay(), func() { p.learnAssignment(&m.Partitions[0]) })
	}
	c.wakeController()
}

func (c *cluster) countMapChanges(m *placement.Map) {
	next := &m.Partitions[0]
	c.counters.addIf(c.move != move{} && next.Nodes[c.move.slot] == c.move.destination, "membership: move completed")
	c.counters.addIf(c.assignment.Joining&^next.Joining != 0, "membership: server joined")
	c.counters.addIf(c.assignment.History != nil && next.History == nil, "membership: former holders left the map")
	for slot, node := range c.assignment.Nodes {
		c.counters.addIf(next.Nodes[slot] != node && m.GetNode(node).State == placement.StateDead, "membership: holder replaced after the dead timeout")
		c.counters.addIf(next.Nodes[slot] != node && c.clusterMap.GetNode(next.Nodes[slot]).State == placement.StateDead, "membership: returning server got a slot")
	}
}

// fetchMap makes a running server adopt the present map after a delay.
func (s *server) fetchMap() {
	c := s.cluster
	if !s.isUp || c.controller.cutOff.contains(&s.process) {
		return
	}
	assignment, move, version := c.assignment, c.move, c.clusterMap.Version
	s.startTimer(c.drawMapDelay(), func() {
		if s.mapAssignment == nil || s.mapAssignment.Epoch < assignment.Epoch {
			s.mapAssignment = &assignment
		}
		s.appendToLog(logEntry{apply: func() {
			if version >= s.knownMapVersion {
				s.editDisk().move, s.knownMapVersion = move, version
			}
			s.publishPartition(s.disk.partition.Adopt(s.node, &assignment))
			s.notifyChange()
			s.wakeRecovery()
		}})
	})
}

// wakeController stands in for the periodic probes, which would keep an idle cluster busy. It must follow
// every event that changes what a probe finds.
func (c *cluster) wakeController() {
	if !c.controller.isStepPending {
		c.controller.isStepPending = true
		c.schedule(c.drawScale(time.Millisecond, probeInterval), c.runControllerStep)
	}
}

func (c *cluster) runControllerStep() {
	leader := &c.controller
	leader.isStepPending = false
	observed := health.Assess(c.clusterMap, c.probeServers())
	getCondition := func(node protocol.NodeID) health.Condition {
		if int(node) > len(c.servers) {
			return health.ConditionUp
		}
		return observed.Nodes[node-1].Condition
	}
	leader.liveness.Observe(c.addOtherPartitions(c.clusterMap), getCondition, c.now)
	c.counters.addIf(leader.liveness.IsSuspended(), "membership: a probe suspended replacements")
	c.updateMap(func(m *placement.Map) { observed.AdvanceMap(m, &leader.liveness, c.config.deadTimeout) })
	// Only these two change the outcome of a later step without an event.
	awaitsTimer := slices.ContainsFunc(c.servers, func(s *server) bool {
		mayExpire := c.config.deadTimeout > 0 && !leader.liveness.IsSuspended() && !s.getNode().State.IsLost()
		return leader.liveness.IsDown(s.node) && (mayExpire || s.pausedUntil > c.now)
	})
	if awaitsTimer && !leader.isStepPending {
		leader.isStepPending = true
		c.schedule(max(probeInterval, c.config.deadTimeout/10), c.runControllerStep)
	}
}

// addOtherPartitions returns m as part of a larger cluster, in which more servers may time out together.
func (c *cluster) addOtherPartitions(m *placement.Map) *placement.Map {
	m = m.Clone()
	for range c.config.otherPartitionCount {
		var assignment protocol.Assignment
		for slot := range assignment.Nodes {
			assignment.Nodes[slot] = protocol.NodeID(len(m.Nodes) + 1)
			m.Nodes = append(m.Nodes, placement.Node{ID: assignment.Nodes[slot]})
		}
		m.Partitions = append(m.Partitions, assignment)
	}
	return m
}

// probeServers reports only what the planner depends on.
func (c *cluster) probeServers() []health.Probe {
	probes, leader := make([]health.Probe, len(c.servers)), &c.controller.process
	status := new(admin.StorageStatus)
	for index, s := range c.servers {
		if !s.isUp || s.pausedUntil >= c.now+probeTimeout || s.cutOff.contains(leader) || leader.cutOff.contains(&s.process) {
			continue
		}
		probes[index].Report = &health.Report{Status: status}
		if p := s.disk.partition; p != nil && p.Assignment.IsListed(s.node) {
			probes[index].Report.Slots = []health.SlotReport{{Slot: p.Slot, ReplicaState: p.ReplicaState}}
		}
	}
	return probes
}

func (s *server) getNode() *placement.Node { return s.cluster.clusterMap.GetNode(s.node) }

// handleReport applies what a recovery step of s has reported.
func (c *cluster) handleReport(s *server, report *recovery.Progress) {
	c.updateMap(func(m *placement.Map) {
		if report.Joined {
			m.MarkJoined(s.node, 0, report.Epoch)
		}
		if report.Clean {
			m.MarkClean(s.node, 0, report.Epoch)
		}
		if report.Copied {
			m.MarkCopied(s.node, 0, report.Epoch)
		}
	})
}

package sim

import (
	"slices"

	"ecstore/internal/placement"
	"ecstore/internal/protocol"
)

// The functions in this file change the map as an operator does, or a planner that ignores liveness.

// isInService reports whether s will be able to hold a slot once the faults have ended.
func (s *server) isInService() bool {
	state := s.getNode().State
	return !s.isDestroyed && (state == placement.StateActive || state == placement.StateDead)
}

// canRetire reports whether the servers in service fill the slots without s.
func (c *cluster) canRetire(s *server) bool {
	others := c.findServers(func(other *server) bool { return other != s && other.isInService() })
	return len(others) >= protocol.SlotCount
}

func (c *cluster) findServers(matches func(*server) bool) []*server {
	return slices.DeleteFunc(slices.Clone(c.servers), func(s *server) bool { return !matches(s) })
}

// retireServer drains or removes s, whether or not it runs.
func (c *cluster) retireServer(s *server, state placement.NodeState) {
	if c.canRetire(s) && s.getNode().State != placement.StateRemoved {
		c.updateMap(func(m *placement.Map) { m.GetNode(s.node).State = state })
	}
}

// drawSpare returns a server in service without a slot, which may have held one before, or nil.
func (c *cluster) drawSpare() *server {
	spares := c.findServers(func(s *server) bool { return s.isInService() && !slices.Contains(c.assignment.Nodes[:], s.node) })
	if len(spares) == 0 {
		return nil
	}
	return drawOne(c.random, spares...)
}

// unbalanceLoad has the effect that adding destination has on a cluster of many partitions: the planner
// finds source overloaded, and destination underloaded.
func (c *cluster) unbalanceLoad(source, destination *server) {
	c.updateMap(func(m *placement.Map) {
		for index := range m.Nodes {
			m.Nodes[index].Weight = placement.DefaultWeight
		}
		m.GetNode(source.node).Weight /= 2
		m.GetNode(destination.node).Weight *= 2
	})
}

// tryChangeHolder gives slot to destination in a new epoch, if the assignment permits that. Safety must not
// depend on any other choice of the planner.
func (c *cluster) tryChangeHolder(slot protocol.Slot, destination *server) bool {
	if destination == nil || !c.assignment.CanChangeHolder(slot, destination.node) {
		return false
	}
	c.updateMap(func(m *placement.Map) {
		m.Partitions[0].ChangeHolder(slot, destination.node)
		m.Moves = nil
	})
	return true
}

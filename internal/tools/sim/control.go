package sim

import (
	"time"

	"ecstore/internal/protocol"
)

// move plans to give slot to destination once it has a copy. The zero move is none.
type move struct {
	slot        protocol.Slot
	destination protocol.NodeID
}

func (c *cluster) drawMapDelay() time.Duration {
	return c.drawScale(100*time.Microsecond, c.config.maxMapDelay)
}

// publishMap sends the assignment and the move to every process, with independent delays.
func (c *cluster) publishMap() {
	c.log("control: %+v %+v", c.assignment, c.move)
	c.mapVersion++
	for _, s := range c.servers {
		s.fetchMap()
	}
	assignment := c.assignment
	for _, p := range c.proxies {
		c.schedule(c.drawMapDelay(), func() { p.learnAssignment(&assignment) })
	}
}

// fetchMap makes a running server adopt the present map after a delay.
func (s *server) fetchMap() {
	if !s.isUp {
		return
	}
	c := s.cluster
	assignment, move, version := c.assignment, c.move, c.mapVersion
	s.startTimer(c.drawMapDelay(), func() {
		s.appendToLog(logEntry{apply: func() {
			if version >= s.knownMapVersion {
				s.editDisk().move, s.knownMapVersion = move, version
			}
			s.publishPartition(s.disk.partition.Adopt(s.node, &assignment))
			s.notifyChange()
		}})
	})
}

// drawSpare returns a server without a slot, which may have held one before, or nil.
func (c *cluster) drawSpare() *server {
	var spares []*server
	for _, s := range c.servers {
		if _, isHolder := c.assignment.FindSlot(s.node); !isHolder {
			spares = append(spares, s)
		}
	}
	if len(spares) == 0 {
		return nil
	}
	return drawOne(c.random, spares...)
}

func (c *cluster) planMove(slot protocol.Slot, destination *server) {
	if destination != nil && c.move == (move{}) {
		c.move = move{slot, destination.node}
		c.publishMap()
	}
}

// tryChangeHolder gives slot to destination in a new epoch, whether or not the holder still runs.
// To the data that is the loss of a disk, so it has the same limits.
func (c *cluster) tryChangeHolder(slot protocol.Slot, destination *server) bool {
	holder := c.getHolder(slot)
	if destination == nil || (c.assignment.Joining|1<<slot).Count() > protocol.MaxJoiningSlots || !c.tryLoseDisk(holder, -1) {
		return false
	}
	c.assignment.Epoch++
	c.assignment.Nodes[slot] = destination.node
	c.assignment.Joining.Add(slot)
	c.slotEpochs[slot], c.move = c.assignment.Epoch, move{}
	holder.hasLostData, destination.hasLostData = false, true
	c.publishMap()
	return true
}

// handleReport completes a join or a move.
func (c *cluster) handleReport(s *server, report *protocol.Progress) {
	slot, isHolder := c.assignment.FindSlot(s.node)
	switch {
	case report.Epoch != c.assignment.Epoch:
	case report.Joined && isHolder && c.assignment.Joining.Contains(slot):
		c.assignment.Joining.Remove(slot)
		c.counters.add("membership: server joined")
		c.publishMap()
	case report.Copied && c.move.destination == s.node && c.assignment.Joining == 0:
		if c.tryChangeHolder(c.move.slot, s) {
			c.counters.add("membership: move completed")
		} else {
			c.move = move{}
			c.publishMap()
		}
	}
}

package sim

import "ecstore/internal/placement"

// Recovery does not yet keep the fragments of former holders, so a change of holder still counts as a lost disk.

func (c *cluster) tryLoseHolders(m *placement.Map) bool {
	m.Partitions[0].FinishJoins(^m.Partitions[0].Joining)
	for slot, node := range c.assignment.Nodes {
		if holder, next := c.getServer(node), m.Partitions[0].Nodes[slot]; next != node {
			if c.isHealing {
				c.config.exceedsTolerance = false
			}
			if !c.tryLoseDisk(holder, -1) {
				c.updateMap(func(m *placement.Map) {
					m.Moves = nil
					for index := range m.Nodes {
						m.Nodes[index].Weight = placement.DefaultWeight
					}
				})
				return false
			}
			c.destroyData(holder.listDiskLosses(), func() { c.slotEpochs[slot] = m.Partitions[0].Epoch })
			c.getServer(next).hasLostData, c.getServer(next).lossEpoch = true, m.Partitions[0].Epoch
		}
	}
	return true
}

func (c *config) omitReplacements() {
	c.deadTimeout, c.faultWeights[faultDestroyedServer], c.faultWeights[faultRetiredServers] = 0, 0, 0
}

package coordinator

import "ecstore/internal/protocol"

// GetPieceLimit returns the bytes of each fragment that the links to the healthy servers of key have recently delivered in the target time
// of a sendWindow. It is 0 after an idle time, and then doubles with each prompt piece.
func (c *Cluster) GetPieceLimit(key string) int {
	v, now := c.getView(), getUptime()
	healthy := make([]*Node, 0, protocol.SlotCount)
	for _, id := range c.findAssignment(v.clusterMap, v.clusterMap.GetPartition(key)).Nodes {
		if node := c.findNode(v, id); node != nil && node.checkConditions(now)&(conditionDown|conditionSlowWrites) == 0 {
			healthy = append(healthy, node)
		}
	}
	c.pieces.mutex.Lock()
	defer c.pieces.mutex.Unlock()
	getEarnedLimit := func(w *sendWindow) int64 {
		if w.isDraining || now-w.lastAcknowledgement > w.getTarget(c.config.Timing) {
			return 0
		}
		return w.earnedLimit
	}
	limit := getEarnedLimit(&c.pieces.shared) / protocol.SlotCount
	for _, node := range healthy {
		limit = min(limit, getEarnedLimit(&node.window))
	}
	return int(limit)
}

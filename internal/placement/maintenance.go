package placement

import "time"

// IsInMaintenance reports whether the dead-server timeout is off for the node.
func (n *Node) IsInMaintenance() bool { return !n.MaintenanceEnd.IsZero() }

// ExpireMaintenance ends the maintenance of the nodes that are removed, or whose MaintenanceEnd is not after now.
func (m *Map) ExpireMaintenance(now time.Time) {
	for index := range m.Nodes {
		if node := &m.Nodes[index]; node.State == StateRemoved || !node.MaintenanceEnd.After(now) {
			node.MaintenanceEnd = time.Time{}
		}
	}
}

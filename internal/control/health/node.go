package health

import (
	"time"

	"ecstore/internal/base/admin"
	"ecstore/internal/placement"
	"ecstore/internal/protocol"
)

// Condition is the worst thing that is known about a server.
type Condition string

// The values are part of the JSON output and of metric labels.
const (
	ConditionUp Condition = "up"
	// ConditionRebuilding servers vote in all their partitions, and lack fragments in some.
	ConditionRebuilding Condition = "rebuilding"
	ConditionCatchingUp Condition = "catching-up"
	// ConditionUnreachable servers answer the leader, and not some proxy.
	ConditionUnreachable Condition = "unreachable"
	ConditionFull        Condition = "full"
	// ConditionFailing servers respond, and cannot write to their disks.
	ConditionFailing Condition = "failing"
	// ConditionUnknown servers respond, and their state could not be read.
	ConditionUnknown Condition = "unknown"
	ConditionDown    Condition = "down"
	// ConditionUnused servers are removed, and no assignment lists them.
	ConditionUnused Condition = "unused"
)

// Conditions lists the conditions of servers that are in use, from the worst to the best.
var Conditions = []Condition{ConditionDown, ConditionUnknown, ConditionFailing, ConditionFull, ConditionUnreachable, ConditionCatchingUp, ConditionRebuilding, ConditionUp}

// Node is a node of the map, with what its server reports.
type Node struct {
	placement.Node
	Slots int `json:"slots"`
	// FormerSlots counts the partitions that list the server as a former holder.
	FormerSlots int       `json:"former_slots"`
	Condition   Condition `json:"condition"`
	// SafeToDestroy says that no object depends on the disk, and that the server gets no new slot.
	SafeToDestroy bool   `json:"safe_to_destroy"`
	MapVersion    uint64 `json:"map_version"`
	// Status is nil unless the server has reported it.
	Status *admin.StorageStatus `json:"status"`
	// Error explains ConditionDown, ConditionUnknown, ConditionFailing and ConditionUnreachable.
	Error string `json:"error,omitempty"`

	// syncDuration is Report.SyncDuration.
	syncDuration time.Duration
	// pendingSlotCount counts the slots that unpublished epochs give to the server.
	pendingSlotCount int
	// lostSlots holds the reported slots that the map gives to others.
	lostSlots map[protocol.PartitionID]protocol.Slot
}

// ListNodes returns the nodes of m before any probe, each with ConditionDown or ConditionUnused.
func ListNodes(m *placement.Map) []Node {
	nodes := make([]Node, len(m.Nodes))
	for partition := range m.Partitions {
		for _, id := range m.Partitions[partition].GetFormerHolders() {
			nodes[id-1].FormerSlots++
		}
	}
	slotCounts := m.CountSlots()
	for index := range nodes {
		n := &nodes[index]
		n.Node, n.Slots, n.Condition = m.Nodes[index], slotCounts[index+1], ConditionDown
		n.SafeToDestroy = n.Slots+n.FormerSlots == 0 && n.State != placement.StateActive
		if n.SafeToDestroy && n.State == placement.StateRemoved {
			n.Condition = ConditionUnused
		}
	}
	return nodes
}

// applyProbe sets what does not depend on the slots.
func (n *Node) applyProbe(probe Probe) {
	if probe.Err != nil {
		n.Error = probe.Err.Error()
	}
	report := probe.Report
	if report == nil {
		return
	}
	n.Status, n.MapVersion, n.syncDuration = report.Status, report.MapVersion, report.SyncDuration
	switch {
	case report.Status == nil:
		n.Condition = ConditionUnknown
	case report.DiskError != "":
		n.Condition, n.Error = ConditionFailing, report.DiskError
	case report.Status.Full:
		n.Condition = ConditionFull
	default:
		n.Condition = ConditionUp
	}
}

// IsWorking reports whether a server in condition c can store data. A full server works: replacing it would only fill others.
func (c Condition) IsWorking() bool {
	return c != ConditionDown && c != ConditionFailing && c != ConditionUnused
}

// IsWorking is Condition.IsWorking.
func (n *Node) IsWorking() bool { return n.Condition.IsWorking() }

func (n *Node) isNearFull() bool { return n.Status != nil && n.Status.NearFull }

// mayLackAnyFragment reports whether the server has a loss that it cannot attribute to keys.
func (n *Node) mayLackAnyFragment() bool {
	return n.Status == nil || n.Condition == ConditionFailing || n.Status.MissingBytes > 0
}

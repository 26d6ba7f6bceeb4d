package control

import (
	"context"
	"errors"
	"fmt"

	"ecstore/internal/base/admin"
	"ecstore/internal/placement"
	"ecstore/internal/protocol"
)

// NodeHealth is a node with what its server reports.
type NodeHealth struct {
	placement.Node
	Slots int `json:"slots"`
	// Status is nil, and Error is set, if the server is down or still starting.
	Status *admin.StorageStatus `json:"status"`
	Error  string               `json:"error,omitempty"`
}

// IsCaughtUp reports whether the server responds and votes in all of its partitions.
func (n *NodeHealth) IsCaughtUp() bool {
	return n.Status != nil && n.Status.VoterPartitions == n.Status.Partitions
}

// Health is the map together with the state of every server, as seen from the caller.
type Health struct {
	Map *placement.Map
	// Nodes is in the order of Map.Nodes.
	Nodes []NodeHealth
}

// ReadHealth reads the map and asks every server that is in use for its status.
func (o *Operator) ReadHealth(ctx context.Context) (*Health, error) {
	m, err := o.readMap(ctx)
	if err != nil {
		return nil, err
	}
	health, slotCounts := &Health{Map: m, Nodes: make([]NodeHealth, len(m.Nodes))}, m.CountSlots()
	runConcurrently(len(m.Nodes), func(index int) {
		node := NodeHealth{Node: m.Nodes[index], Slots: slotCounts[index+1]}
		var err error
		if node.isInUse() {
			node.Status, err = admin.GetStorageStatus(ctx, node.AdminAddress)
		}
		if err != nil {
			node.Error = err.Error()
		}
		health.Nodes[index] = node
	})
	return health, ctx.Err()
}

func (n *NodeHealth) isInUse() bool { return n.State != placement.StateRemoved || n.Slots > 0 }

// Summary is the totals of a Health. Nodes that are removed and empty do not count.
type Summary struct {
	Nodes           int   `json:"nodes"`
	DownNodes       int   `json:"down_nodes"`
	CatchingUpNodes int   `json:"catching_up_nodes"`
	UnsettledKeys   int64 `json:"unsettled_keys"`
	LiveBytes       int64 `json:"live_bytes"`
	DiskBytes       int64 `json:"disk_bytes"`
	Partitions      int   `json:"partitions"`
	// DegradedPartitions have a slot that is down or joining. In UnavailablePartitions there are
	// more than protocol.MaxUnavailableSlots such slots.
	DegradedPartitions    int `json:"degraded_partitions"`
	UnavailablePartitions int `json:"unavailable_partitions"`
	JoiningSlots          int `json:"joining_slots"`
	PendingMoves          int `json:"pending_moves"`
}

// Summarize returns the totals.
func (h *Health) Summarize() Summary {
	summary := Summary{Partitions: len(h.Map.Partitions), JoiningSlots: h.Map.CountJoiningSlots(), PendingMoves: len(h.Map.Moves)}
	for _, node := range h.Nodes {
		if !node.isInUse() {
			continue
		}
		summary.Nodes++
		if node.Status == nil {
			summary.DownNodes++
			continue
		}
		if !node.IsCaughtUp() {
			summary.CatchingUpNodes++
		}
		summary.UnsettledKeys += node.Status.UnsettledKeys
		summary.LiveBytes += node.Status.LiveBytes
		summary.DiskBytes += node.Status.DiskBytes
	}
	for _, assignment := range h.Map.Partitions {
		missing := assignment.Joining | h.selectSlots(assignment, func(node *NodeHealth) bool { return node.Status == nil })
		if missing != 0 {
			summary.DegradedPartitions++
		}
		if missing.Count() > protocol.MaxUnavailableSlots {
			summary.UnavailablePartitions++
		}
	}
	return summary
}

func (h *Health) selectSlots(assignment protocol.Assignment, matches func(*NodeHealth) bool) protocol.SlotSet {
	var slots protocol.SlotSet
	for slot, id := range assignment.Nodes {
		if matches(&h.Nodes[id-1]) {
			slots.Add(protocol.Slot(slot))
		}
	}
	return slots
}

// CheckStop returns nil if every partition of the stopping nodes would then have at most
// maxUnavailable slots that are stopped, down, catching up or joining.
func (h *Health) CheckStop(stopping map[protocol.NodeID]bool, maxUnavailable int) error {
	if maxUnavailable < 1 || maxUnavailable > protocol.MaxUnavailableSlots {
		return fmt.Errorf("the limit of unavailable slots is %d: expected 1 to %d", maxUnavailable, protocol.MaxUnavailableSlots)
	}
	if len(stopping) == 0 {
		return errors.New("no node is selected")
	}
	for partition, assignment := range h.Map.Partitions {
		stopped := h.selectSlots(assignment, func(node *NodeHealth) bool { return stopping[node.ID] })
		if stopped == 0 {
			continue
		}
		unavailable := stopped | assignment.Joining | h.selectSlots(assignment, func(node *NodeHealth) bool { return !node.IsCaughtUp() })
		if unavailable.Count() > maxUnavailable {
			return fmt.Errorf("partition %d would have %d unavailable servers %v, above the limit of %d",
				partition, unavailable.Count(), h.listNames(assignment, unavailable), maxUnavailable)
		}
		repairing := h.selectSlots(assignment, func(node *NodeHealth) bool { return node.Status != nil && node.Status.UnsettledKeys > 0 })
		if unavailable.Count() > protocol.ToleratedLossCount && repairing != 0 {
			return fmt.Errorf("partition %d would have %d unavailable servers while %v have unsettled keys, which may lack fragments",
				partition, unavailable.Count(), h.listNames(assignment, repairing))
		}
	}
	return nil
}

func (h *Health) listNames(assignment protocol.Assignment, slots protocol.SlotSet) []string {
	var names []string
	for slot := range slots.All() {
		names = append(names, h.Map.GetNode(assignment.Nodes[slot]).Name)
	}
	return names
}

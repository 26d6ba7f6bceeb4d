package health

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"ecstore/internal/placement"
	"ecstore/internal/protocol"
)

// Selection names servers one by one or by failure domain.
type Selection struct {
	Names []string `json:"names,omitempty"`
	Rack  string   `json:"rack,omitempty"`
	Host  string   `json:"host,omitempty"`
}

// FindNodes fails on a name, rack or host that matches nothing, so that a typo is not approved.
func (s Selection) FindNodes(m *placement.Map) (map[protocol.NodeID]bool, error) {
	selected := make(map[protocol.NodeID]bool)
	var err error
	selectMatches := func(kind, value string, getValue func(placement.Node) string) {
		matches := slices.DeleteFunc(slices.Clone(m.Nodes), func(node placement.Node) bool { return getValue(node) != value })
		if len(matches) == 0 {
			err = errors.Join(err, fmt.Errorf("no node has the %s %q", kind, value))
		}
		for _, node := range matches {
			selected[node.ID] = true
		}
	}
	for _, name := range s.Names {
		selectMatches("name", name, func(node placement.Node) string { return node.Name })
	}
	if s.Rack != "" {
		selectMatches("rack", s.Rack, func(node placement.Node) string { return node.Rack })
	}
	if s.Host != "" {
		selectMatches("host", s.Host, func(node placement.Node) string { return node.GetHost() })
	}
	if err == nil && len(selected) == 0 {
		err = errors.New("no node is selected")
	}
	return selected, err
}

// CheckStop returns nil if every partition that lists a stopping server would then have at most
// maxUnavailable slots that are not available, and at most as many listed servers that do not work.
func (c *Cluster) CheckStop(stopping map[protocol.NodeID]bool, maxUnavailable int) error {
	if maxUnavailable < 1 || maxUnavailable > protocol.MaxUnavailableSlots {
		return fmt.Errorf("the limit of unavailable slots is %d: expected 1 to %d", maxUnavailable, protocol.MaxUnavailableSlots)
	}
	for index := range c.Partitions {
		p, assignment := &c.Partitions[index], &c.Map.Partitions[index]
		listed := ListServers(assignment)
		if !slices.ContainsFunc(listed, func(id protocol.NodeID) bool { return stopping[id] }) {
			continue
		}
		var unavailable []protocol.NodeID
		for slot, id := range assignment.Nodes {
			if stopping[id] || !p.GetAvailable().Contains(protocol.Slot(slot)) {
				unavailable = append(unavailable, id)
			}
		}
		// A former holder and the new holder that lacks its fragments are one loss, so the counts are not added.
		stopped := slices.DeleteFunc(listed, func(id protocol.NodeID) bool { return !stopping[id] && c.Nodes[id-1].IsWorking() })
		if len(stopped) > len(unavailable) {
			unavailable = stopped
		}
		if len(unavailable) > maxUnavailable {
			return fmt.Errorf("partition %d would have %d unavailable servers, above the limit of %d: %s",
				index, len(unavailable), maxUnavailable, c.describeNodes(unavailable, stopping))
		}
		if len(unavailable) > protocol.ToleratedLossCount && p.Unsettled != 0 {
			return fmt.Errorf("partition %d would have %d unavailable servers while it has unsettled keys, which may lack fragments: %s",
				index, len(unavailable), c.describeNodes(unavailable, stopping))
		}
	}
	return nil
}

// CheckDestroy returns nil if every selected node is Node.SafeToDestroy.
func (c *Cluster) CheckDestroy(selected map[protocol.NodeID]bool) error {
	for _, n := range c.Nodes {
		if selected[n.ID] && !n.SafeToDestroy {
			if n.pendingSlotCount > 0 {
				return fmt.Errorf("%s is %s, holds %d slots and gets %d more in epochs that are not yet published", n.Name, n.State, n.Slots, n.pendingSlotCount)
			}
			return fmt.Errorf("%s is %s, holds %d slots and keeps fragments for %d others", n.Name, n.State, n.Slots, n.FormerSlots)
		}
	}
	return nil
}

func (c *Cluster) describeNodes(ids []protocol.NodeID, stopping map[protocol.NodeID]bool) string {
	descriptions := make([]string, len(ids))
	for index, id := range ids {
		condition := c.Nodes[id-1].Condition
		if stopping[id] {
			condition = "selected"
		}
		descriptions[index] = fmt.Sprintf("%s (%s)", c.Nodes[id-1].Name, condition)
	}
	return strings.Join(descriptions, ", ")
}

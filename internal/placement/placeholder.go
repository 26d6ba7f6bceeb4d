package placement

import (
	"fmt"

	"ecstore/internal/protocol"
)

// SkipToNodeID appends placeholders until the next node gets id.
func (m *Map) SkipToNodeID(id protocol.NodeID) error {
	if node := m.GetNode(id); node != nil {
		return fmt.Errorf("node %q has taken the reserved node_id=%d: repeat the command", node.Name, id)
	}
	for next := protocol.NodeID(len(m.Nodes) + 1); next < id; next++ {
		m.Nodes = append(m.Nodes, Node{ID: next, Name: fmt.Sprint("skipped-id-", next), Weight: DefaultWeight, State: StateRemoved})
	}
	return nil
}

// isPlaceholder reports whether n only stands for an ID that a failed addition or a copy of the control plane has reserved.
func (n *Node) isPlaceholder() bool { return n.State == StateRemoved && n.Address == "" }

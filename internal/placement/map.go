// Package placement defines the cluster map, which assigns each partition to 14 storage servers,
// and computes the first map and every later change. It performs no I/O.
package placement

import (
	"fmt"
	"slices"
	"time"

	"ecstore/internal/base/format"
	"ecstore/internal/object"
	"ecstore/internal/protocol"
)

// NodeState tells the planner what to do with the slots of a node. The data path ignores it: a node
// serves the slots that Map.Partitions gives it, in any state.
type NodeState uint8

const (
	// StateActive nodes receive slots.
	StateActive NodeState = iota
	// StateDraining nodes hand their slots over by planned moves, and then become StateRemoved.
	StateDraining
	// StateDead nodes exceeded the dead-server timeout. Their slots are rebuilt on other nodes, and
	// they become StateActive when they respond again.
	StateDead
	// StateRemoved nodes never receive a slot again. Slots that they still hold are rebuilt.
	StateRemoved
)

var stateNames = []string{"active", "draining", "dead", "removed"}

// String returns the name of the state.
func (s NodeState) String() string { return stateNames[s] }

// IsLost reports whether the cluster no longer counts on the node's data.
func (s NodeState) IsLost() bool { return s == StateDead || s == StateRemoved }

// MarshalText implements encoding.TextMarshaler.
func (s NodeState) MarshalText() ([]byte, error) { return []byte(s.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (s *NodeState) UnmarshalText(text []byte) error {
	index := slices.Index(stateNames, string(text))
	if index < 0 {
		return fmt.Errorf("node state %q is not one of %v", text, stateNames)
	}
	*s = NodeState(index)
	return nil
}

// Node is one storage server.
type Node struct {
	ID           protocol.NodeID `json:"id"`
	Name         string          `json:"name"`
	Address      string          `json:"address"`
	AdminAddress string          `json:"admin_address"`
	// Zone, Rack and Host are nested failure domains. Host has a default; see GetHost.
	Zone string `json:"zone,omitempty"`
	Rack string `json:"rack,omitempty"`
	Host string `json:"host,omitempty"`
	// Weight is the relative capacity. BuildMap and AddNodes replace 0 with DefaultWeight.
	Weight uint32    `json:"weight"`
	State  NodeState `json:"state"`
	// Group is the set of nodes with which this node shares partitions. It bounds the peer count.
	Group uint32 `json:"group"`
	// MaintenanceEnd is zero unless the node is in maintenance. It is in UTC, in whole seconds.
	MaintenanceEnd time.Time `json:"maintenance_end,omitzero"`
	// IsAbandoned says that an operator has confirmed that this removed server is stopped for good, and its disk lost.
	// It is never cleared, and needs format 4.
	IsAbandoned bool `json:"abandoned,omitempty"`
}

// Move is a planned change of one slot. The slot keeps its holder until Destination has copied it.
type Move struct {
	Partition   protocol.PartitionID `json:"partition"`
	Slot        protocol.Slot        `json:"slot"`
	Destination protocol.NodeID      `json:"destination"`
	// Copied is set once Destination has reported its copy, while the move waits for a down server.
	Copied bool `json:"copied"`
}

// Map is one version of the cluster map. A published Map is immutable: change a Clone.
type Map struct {
	Version   uint64
	ClusterID string
	// ClusterVersion is the highest version of the formats that processes may write. It never decreases.
	ClusterVersion format.Version
	// CommandSequence orders the maps of one generation before Version does. It rises by 1 only after a majority of the servers has
	// stored its previous value, and twice before a command reports success. It is 0 below format 4.
	CommandSequence uint64
	// Nodes holds every node that was ever added. Nodes[i].ID is i+1.
	Nodes []Node
	// Partitions is indexed by protocol.PartitionID. Its length never changes.
	Partitions []protocol.Assignment
	// Moves holds at most one move per partition.
	Moves []Move
}

// GetPartition returns the partition of a store key.
func (m *Map) GetPartition(key string) protocol.PartitionID {
	return protocol.PartitionID(object.GetPartitionIndex(key, len(m.Partitions)))
}

// GetNode returns the node with the given id, or nil.
func (m *Map) GetNode(id protocol.NodeID) *Node {
	if id == 0 || uint64(id) > uint64(len(m.Nodes)) {
		return nil
	}
	return &m.Nodes[id-1]
}

// FindNode returns the newest node with the given name, or nil. The name of a removed node can be
// used again.
func (m *Map) FindNode(name string) *Node {
	for index := len(m.Nodes) - 1; index >= 0; index-- {
		if m.Nodes[index].Name == name {
			return &m.Nodes[index]
		}
	}
	return nil
}

// CountSlots returns the number of slots that each node holds, indexed by protocol.NodeID.
func (m *Map) CountSlots() []int {
	counts := make([]int, len(m.Nodes)+1)
	for partition := range m.Partitions {
		for _, id := range m.Partitions[partition].Nodes {
			counts[id]++
		}
	}
	return counts
}

// ListHolders returns the nodes that hold a slot and are not removed. While all slots are with removed nodes, it returns those.
func (m *Map) ListHolders() []Node {
	var current, removed []Node
	for index, slotCount := range m.CountSlots()[1:] {
		if node := m.Nodes[index]; slotCount > 0 && node.State == StateRemoved {
			removed = append(removed, node)
		} else if slotCount > 0 {
			current = append(current, node)
		}
	}
	if len(current) == 0 {
		return removed
	}
	return current
}

// CountJoiningSlots returns the number of joining slots in all partitions.
func (m *Map) CountJoiningSlots() int {
	count := 0
	for partition := range m.Partitions {
		count += m.Partitions[partition].Joining.Count()
	}
	return count
}

// CountFormerHolders returns the number of former holders that all partitions list together.
func (m *Map) CountFormerHolders() int {
	count := 0
	for partition := range m.Partitions {
		count += len(m.Partitions[partition].GetFormerHolders())
	}
	return count
}

// GetMaxRelativeLoad returns the highest ratio of an active node's slots to its share by weight.
// It is well above 1 when failure domains of unequal size prevent an even placement.
func (m *Map) GetMaxRelativeLoad() float64 {
	slotCounts := m.CountSlots()
	var totalWeight, maxLoad float64
	for _, node := range m.Nodes {
		if node.State == StateActive {
			totalWeight += float64(node.Weight)
			maxLoad = max(maxLoad, float64(slotCounts[node.ID])/float64(node.Weight))
		}
	}
	return maxLoad * totalWeight / float64(len(m.Partitions)*protocol.SlotCount)
}

// Clone returns a copy that shares no mutable memory with m.
func (m *Map) Clone() *Map {
	return &Map{
		Version:         m.Version,
		ClusterID:       m.ClusterID,
		ClusterVersion:  m.ClusterVersion,
		CommandSequence: m.CommandSequence,
		Nodes:           slices.Clone(m.Nodes),
		Partitions:      slices.Clone(m.Partitions),
		Moves:           slices.Clone(m.Moves),
	}
}

// HasSameContent reports whether the maps have equal cluster versions, command sequences, nodes, partitions and moves.
func (m *Map) HasSameContent(other *Map) bool {
	return slices.Equal(m.Nodes, other.Nodes) && slices.EqualFunc(m.Partitions, other.Partitions, protocol.Assignment.Equal) &&
		slices.Equal(m.Moves, other.Moves) && m.ClusterVersion == other.ClusterVersion && m.CommandSequence == other.CommandSequence
}

// Validate checks the invariants on which users of a map rely.
func (m *Map) Validate() error {
	if len(m.Partitions) == 0 {
		return fmt.Errorf("map version %d has no partitions", m.Version)
	}
	for index, node := range m.Nodes {
		if int(node.ID) != index+1 || node.Weight == 0 || node.State > StateRemoved || node.IsAbandoned && node.State != StateRemoved {
			return fmt.Errorf("node at index %d is invalid: id=%d weight=%d state=%d abandoned=%t", index, node.ID, node.Weight, uint8(node.State), node.IsAbandoned)
		}
	}
	for partition := range m.Partitions {
		if err := m.validateAssignment(&m.Partitions[partition]); err != nil {
			return fmt.Errorf("partition %d: %w", partition, err)
		}
	}
	moving := make(map[protocol.PartitionID]bool, len(m.Moves))
	for _, move := range m.Moves {
		if uint64(move.Partition) >= uint64(len(m.Partitions)) || move.Slot >= protocol.SlotCount ||
			m.GetNode(move.Destination) == nil || moving[move.Partition] {
			return fmt.Errorf("move %+v is out of range or repeats a partition", move)
		}
		if _, holds := m.Partitions[move.Partition].FindSlot(move.Destination); holds {
			return fmt.Errorf("move %+v has a destination that already holds a slot", move)
		}
		moving[move.Partition] = true
	}
	return nil
}

func (m *Map) validateAssignment(assignment *protocol.Assignment) error {
	if assignment.Epoch == 0 || assignment.Joining&^protocol.AllSlots != 0 ||
		assignment.Joining.Count() > protocol.MaxJoiningSlots {
		return fmt.Errorf("epoch=%d or joining=%b is invalid", assignment.Epoch, assignment.Joining)
	}
	for slot, id := range assignment.Nodes {
		if m.GetNode(id) == nil || slices.Contains(assignment.Nodes[:slot], id) {
			return fmt.Errorf("slot %d has unknown or repeated node %d", slot, id)
		}
	}
	formerHolders := assignment.GetFormerHolders()
	for index, id := range formerHolders {
		if _, isHolder := assignment.FindSlot(id); isHolder || m.GetNode(id) == nil || slices.Contains(formerHolders[:index], id) {
			return fmt.Errorf("former holder %d is unknown or repeated", id)
		}
	}
	for _, predecessor := range assignment.GetPredecessors() {
		if !assignment.IsListed(predecessor.Node) || !assignment.Joining.Contains(predecessor.Slot) || predecessor.LostEpoch > assignment.Epoch {
			return fmt.Errorf("predecessor %+v is not listed, has no joining slot or has a future epoch", predecessor)
		}
	}
	return nil
}

// VersionsPerGeneration is the unit by which Map.Version increases when membership resumes after a restore.
const VersionsPerGeneration = 1 << 24

// GetGeneration returns a number that identifies the latest resume in the history of the map with mapVersion, or 0.
func GetGeneration(mapVersion uint64) uint64 { return mapVersion / VersionsPerGeneration }

// GetGeneration returns the generation of m.Version.
func (m *Map) GetGeneration() uint64 { return GetGeneration(m.Version) }
